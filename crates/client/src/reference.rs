//! References as people write them.

use std::ops::Range;
use std::str::FromStr;

use itertools::Itertools;
use keyturn_chain::{Height, Reference};
use keyturn_crypto::{Hash, ProtocolVersion};

use crate::Light;

/// The lengths of a UUID's groups of hex digits.
const UUID_GROUPS: [usize; 5] = [8, 4, 4, 4, 12];
const URN: &str = "urn:uuid:";
/// What a line or a cell of a file leaves before and after a text. These are searched for even if
/// they are not given, because a shell or the reader of a table may have dropped them.
const PADDINGS: [(&str, &str); 4] = [("", "\n"), ("", "\r\n"), ("", " "), (" ", "")];
/// The widest column whose padding is searched for. ISO 20022 gives a remittance text this much.
const MAX_COLUMN: usize = 140;
/// What may follow a column, since the last one of a line keeps that line's end.
const COLUMN_ENDS: [&str; 4] = ["", "\n", "\r\n", "\r"];
/// Further ones like [`PADDINGS`], which are searched for with those of columns.
const RARE_PADDINGS: [(&str, &str); 5] =
    [("", "\r"), ("", "\t"), ("\t", ""), (" ", " "), (" \"", "\"")];
/// What a spreadsheet takes for empty cells at the end of a text, and does not save.
const SEPARATORS: [&str; 8] = [";", ";;", ";;;", ";;;;", ",", ",,", ",,,", ",,,,"];
/// How the references of a settlement of terms begin. Clients sign no other order under those.
const OF_TERMS: &[u8; 6] = b"\xffterms";
pub(crate) const KEPT_FOR_TERMS: &str =
    "a reference that begins with ff7465726d73 is kept for the settlement of terms";

/// A reference in text. 32 hex digits, or a UUID in any spelling, are those 16 bytes. Other ASCII
/// text stands for the first 16 bytes of its SHA-256.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReferenceText(Box<str>);

impl FromStr for ReferenceText {
    type Err = &'static str;

    fn from_str(given: &str) -> Result<Self, Self::Err> {
        let text = Some(given.trim()).filter(|text| !text.is_empty()).ok_or("it is empty")?;
        // Other letters have several spellings in bytes, so a file that was saved again could pay twice.
        if !text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
            return Err("a reference may hold only ASCII letters, digits, punctuation and spaces");
        }
        Ok(Self(given.into()))
    }
}

impl From<Reference> for ReferenceText {
    fn from(reference: Reference) -> Self {
        Self(reference.to_string().into())
    }
}

impl ReferenceText {
    /// Without the white space around it.
    pub fn as_str(&self) -> &str {
        self.0.trim()
    }

    /// With that white space, which [`Self::former`] needs.
    pub fn as_given(&self) -> &str {
        &self.0
    }

    pub fn reference(&self) -> Reference {
        self.literal().unwrap_or_else(|| hashed(self.as_str()))
    }

    /// Whether it has the quotes that a shell or a table may take off on another day.
    pub fn is_quoted(&self) -> bool {
        self.as_str().strip_prefix('"').is_some_and(|rest| rest.ends_with('"'))
    }

    /// Its counterpart among the references that are kept for the settlement of terms.
    pub fn kept_for_terms(&self) -> Self {
        let mut reference = self.reference();
        reference.0[..OF_TERMS.len()].copy_from_slice(OF_TERMS);
        reference.into()
    }

    /// Parses a reference that is not [kept for terms](Self::kept_for_terms).
    pub fn ordinary(given: &str) -> Result<Self, &'static str> {
        Some(given.parse::<Self>()?).filter(|it| !is_of_terms(it.reference())).ok_or(KEPT_FOR_TERMS)
    }

    /// Other references under which this payment may have been made. Release 0.1 hashed a UUID like
    /// any text, and its Python client also hashed the white space around a text. Earlier releases
    /// kept the quotes of a file's cell if a space came before them.
    pub fn former(&self) -> Vec<Reference> {
        let text = self.as_str();
        let mut spellings =
            Vec::from(PADDINGS.map(|(before, after)| [before, text, after].concat()));
        spellings.extend([text, &self.0].map(quoted));
        spellings.extend((*self.0 != *text).then(|| self.0.to_string()));
        if let Some(literal) = self.literal() {
            spellings.extend(uuid_spellings(literal));
            // No release has hashed 32 bare hex digits.
            spellings.extend(text.parse::<Reference>().is_err().then(|| text.to_owned()));
        }
        let mut former: Vec<_> = spellings.iter().map(|it| hashed(it)).collect();
        former.sort_unstable();
        former.dedup();
        former
    }

    /// Those of [`Self::former`] that need the white space around the text, if it has any.
    pub fn padded(&self) -> Vec<Reference> {
        match self.as_given() {
            given if given == self.as_str() => Vec::new(),
            given => vec![hashed(given), hashed(&quoted(given))],
        }
    }

    /// The references under which release 0.3 paid a file's row before it lost its last separators.
    pub fn before_separators(&self) -> impl Iterator<Item = Reference> {
        SEPARATORS.iter().map(|end| hashed(&[self.as_str(), end].concat()))
    }

    /// Further former references: those of the text with spaces after it or before it, up to each
    /// width of a column, and with each end of a line. They matter only if [`Light::may_have_columns`].
    pub fn in_columns(&self) -> impl Iterator<Item = Reference> + use<> {
        let (length, most) = (self.as_str().len(), MAX_COLUMN.saturating_sub(self.as_str().len()));
        let line = format!("{0:most$}{1}{0:most$}", "", self.as_str());
        let cells = move |spaces| [most..most + length + spaces, most - spaces..most + length];
        let rare =
            RARE_PADDINGS.map(|(before, after)| hashed(&[before, self.as_str(), after].concat()));
        let mut spelling = String::new();
        let with_ends = move |cell: Range<usize>| {
            COLUMN_ENDS.map(|end| {
                spelling.clear();
                spelling.extend([&line[cell.clone()], end]);
                hashed(&spelling)
            })
        };
        (1..=most).flat_map(cells).flat_map(with_ends).chain(rare)
    }

    fn literal(&self) -> Option<Reference> {
        let text = self.as_str().to_ascii_lowercase();
        let braced = text.strip_prefix('{').and_then(|inner| inner.strip_suffix('}'));
        let uuid = braced.or(text.strip_prefix(URN)).unwrap_or(&text);
        let is_uuid = uuid.split('-').map(str::len).eq(UUID_GROUPS);
        if is_uuid { uuid.replace('-', "").parse().ok() } else { text.parse().ok() }
    }
}

impl Light {
    /// Whether the Python client of release 0.1 can have paid here. It knows no protocol version above 2.
    pub fn may_have_columns(&self) -> bool {
        self.genesis().version < ProtocolVersion::V3
    }

    /// A height by which all orders of release 0.1 have expired. They may have a former spelling, and
    /// the chain does not hold today's reference for those.
    pub(crate) fn end_of_early_orders(&self) -> Height {
        if !self.may_have_columns() {
            return Height::GENESIS;
        }
        let schedule = self.schedule();
        let too_new = schedule.committees().iter().find(|it| it.version >= ProtocolVersion::V3);
        too_new.map_or(Height(u64::MAX), |it| it.first_height + self.genesis().window_blocks)
    }

    /// The reference of `text`, and then its [former](Self::former) ones.
    pub fn spellings(&self, text: &ReferenceText) -> Vec<Reference> {
        [vec![text.reference()], self.former(text)].concat()
    }

    /// The one [former](Self::former) reference that a release can have paid under with protocol version
    /// 5 in force: 0.4.0 took a text in quotes. It cannot run a network that began with a later version.
    pub(crate) fn quoted(&self, text: &ReferenceText) -> Option<Reference> {
        (self.genesis().version <= ProtocolVersion::V5).then(|| hashed(&quoted(text.as_str())))
    }

    /// All other references under which the payment `text` may have been made on this network.
    pub fn former(&self, text: &ReferenceText) -> Vec<Reference> {
        let columns = self.may_have_columns().then(|| text.in_columns());
        text.former().into_iter().chain(columns.into_iter().flatten()).unique().collect()
    }
}

pub(crate) fn is_of_terms(reference: Reference) -> bool {
    reference.0.starts_with(OF_TERMS)
}

fn uuid_spellings(reference: Reference) -> [String; 5] {
    let hex = reference.to_string();
    let mut digits = hex.as_str();
    let groups = UUID_GROUPS.map(|length| {
        let group;
        (group, digits) = digits.split_at(length);
        group
    });
    let lower = groups.join("-");
    let upper = lower.to_uppercase();
    [format!("{{{lower}}}"), format!("{{{upper}}}"), format!("{URN}{lower}"), lower, upper]
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

fn hashed(text: &str) -> Reference {
    Reference(*Hash::raw(text.as_bytes()).0.first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    /// The Python client is held to the same file.
    const CASES: &str = include_str!("../../../golden/references.json");

    #[derive(Deserialize)]
    struct Case {
        text: String,
        /// None if the text is refused.
        reference: Option<Reference>,
        /// The texts whose hashes are searched for too.
        former: Vec<String>,
    }

    #[test]
    fn each_text_has_the_reference_and_the_former_spellings_that_the_cases_list() {
        for case in serde_json::from_str::<Vec<Case>>(CASES).unwrap() {
            let parsed = case.text.parse::<ReferenceText>().ok();
            let reference = parsed.as_ref().map(ReferenceText::reference);
            assert_eq!(reference, case.reference, "{:?}", case.text);
            let mut former: Vec<_> = case.former.iter().map(|text| hashed(text)).collect();
            former.sort_unstable();
            assert_eq!(parsed.map(|it| it.former()).unwrap_or_default(), former, "{:?}", case.text);
        }
    }
}
