//! References as people write them.

use std::ops::Range;
use std::str::FromStr;

use keyturn_chain::Reference;

use crate::{TransactionName, hashed};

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
pub const KEPT_FOR_TERMS: &str =
    "a reference that begins with ff7465726d73 is kept for the settlement of terms";
pub const KEPT_FOR_MESSAGES: &str = "a reference that begins with ff616e737772, ff726574726e or \
                                     ff6e6f746573 is kept for answers, returns and recalls";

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
    pub(crate) fn unchecked(text: String) -> Self {
        Self(text.into())
    }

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

    /// The text to give in its place, if it may make no new payment. A retry could lose its quotes, and
    /// a transaction's own message would pay it again under the right spelling.
    pub fn right_spelling(&self) -> Option<String> {
        let mut bare = self.as_str();
        while let Some(inner) = bare.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
            bare = inner.trim();
        }
        let name = transaction_in(bare).filter(TransactionName::has_bic);
        let right = name.map_or(bare.to_owned(), |it| it.text().as_str().to_owned());
        (right != self.as_str()).then_some(right)
    }

    /// The transaction that it would name as `AGENT/TXID`. With no BIC, only a [claim](crate::Claim)
    /// or its [namesake](Self::namesake) shows that it does.
    pub fn transaction(&self) -> Option<TransactionName<'_>> {
        transaction_in(self.as_str())
    }

    /// The references of the other spellings of the transaction that it names with a BIC.
    pub fn other_spellings(&self) -> Vec<Reference> {
        let Some(name) = self.transaction().filter(TransactionName::has_bic) else {
            return Vec::new();
        };
        let (own, mut others) = (self.reference(), name.other_spellings());
        others.push(name.reference());
        others.retain(|it| *it != own);
        others
    }

    /// Whether it names a transaction with a BIC, in any spelling.
    pub fn has_bic(&self) -> bool {
        self.transaction().is_some_and(|it| it.has_bic())
    }

    /// The references of up to 2,367 more spellings of that transaction, which are too many to ask a node for.
    pub fn rare_spellings(&self) -> impl Iterator<Item = Reference> + use<> {
        let (own, name) = (self.reference(), self.transaction().filter(TransactionName::has_bic));
        name.map(|it| it.rare_spellings())
            .unwrap_or_default()
            .into_iter()
            .filter(move |it| *it != own)
    }

    /// The reference of the transaction that it would name with a member id, if that is not its own. An
    /// order there is this payment's only if it [is a transaction's](crate::is_of_transaction), since
    /// `inv/7` and `INV/7` are two payments.
    pub fn namesake(&self) -> Option<Reference> {
        let name = self.transaction().filter(|it| !it.has_bic())?;
        Some(name.reference()).filter(|it| *it != self.reference())
    }

    /// Whether it matters that this text names a payment, beside its [former](Self::former) references.
    pub fn is_special(&self) -> bool {
        let is_spelling = |it: TransactionName| it.has_bic() || it.reference() != self.reference();
        self.as_str().starts_with('"') || self.transaction().is_some_and(is_spelling)
    }

    /// The reference under which release 0.4.0 paid it in quotes.
    pub fn in_quotes(&self) -> Reference {
        hashed(quoted(self.as_str()))
    }

    /// Its counterpart among the references that are kept for the settlement of terms.
    pub fn kept_for_terms(&self) -> Self {
        let mut reference = self.reference();
        reference.0[..OF_TERMS.len()].copy_from_slice(OF_TERMS);
        reference.into()
    }

    /// Parses a reference that is not [kept for terms](Self::kept_for_terms) or for messages.
    pub fn ordinary(given: &str) -> Result<Self, &'static str> {
        let text = given.parse::<Self>()?;
        require_ordinary(text.reference()).map(|()| text)
    }

    /// Other references under which this payment may have been made. Release 0.1 hashed a UUID like
    /// any text, and its Python client also hashed the white space around a text. Earlier releases
    /// kept the quotes of a file's cell if a space came before them, and paid
    /// [other spellings](Self::other_spellings) of a transaction's name.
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
        let mut former: Vec<_> = spellings.iter().map(hashed).collect();
        former.extend(self.other_spellings());
        former.sort_unstable();
        former.dedup();
        former
    }

    /// Those of [`Self::former`] that need the white space around the text, if it has any.
    pub fn padded(&self) -> Vec<Reference> {
        match self.as_given() {
            given if given == self.as_str() => Vec::new(),
            given => vec![hashed(given), hashed(quoted(given))],
        }
    }

    /// The references under which release 0.3 paid a file's row before it lost its last separators.
    pub fn before_separators(&self) -> impl Iterator<Item = Reference> {
        SEPARATORS.iter().map(|end| hashed([self.as_str(), end].concat()))
    }

    /// Further former references: those of the text with spaces after it or before it, up to each
    /// width of a column, and with each end of a line. Only release 0.1 paid under those.
    pub fn in_columns(&self) -> impl Iterator<Item = Reference> + use<> {
        let (length, most) = (self.as_str().len(), MAX_COLUMN.saturating_sub(self.as_str().len()));
        let line = format!("{0:most$}{1}{0:most$}", "", self.as_str());
        let cells = move |spaces| [most..most + length + spaces, most - spaces..most + length];
        let rare =
            RARE_PADDINGS.map(|(before, after)| hashed([before, self.as_str(), after].concat()));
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

/// Whether it is [kept for terms](ReferenceText::kept_for_terms).
pub fn is_of_terms(reference: Reference) -> bool {
    reference.0.starts_with(OF_TERMS)
}

/// Fails if it is kept for terms or for messages.
pub fn require_ordinary(reference: Reference) -> Result<(), &'static str> {
    match reference {
        _ if is_of_terms(reference) => Err(KEPT_FOR_TERMS),
        _ if reference.is_reserved() => Err(KEPT_FOR_MESSAGES),
        _ => Ok(()),
    }
}

fn transaction_in(text: &str) -> Option<TransactionName<'_>> {
    text.split_once('/').and_then(|(agent, id)| TransactionName::new(agent, id))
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

pub(crate) fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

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
            let mut former: Vec<_> = case.former.iter().map(hashed).collect();
            former.sort_unstable();
            assert_eq!(parsed.map(|it| it.former()).unwrap_or_default(), former, "{:?}", case.text);
        }
    }

    #[test]
    fn the_rare_spellings_have_each_mix_of_cases_and_a_few_spaces() {
        let rare = |text: &str| {
            HashSet::<_>::from_iter(text.parse::<ReferenceText>().unwrap().rare_spellings())
        };
        let of_head_office = rare("AAAADEFFXXX/TX-1");
        assert_eq!(of_head_office.len(), 256 + 2048 + 4 * 16 - 1);
        for text in ["AaaaDEff/TX-1", "aAAADEFFxXx/TX-1", "aaaadeff   / TX-1", "\"AAAADEFF/TX-1\""]
        {
            assert!(of_head_office.contains(&hashed(text)), "{text}");
        }
        assert!(!of_head_office.contains(&hashed("AAAADEFF/tx-1")));
        assert_eq!(rare("AAAADE2F123/TX-1").len(), 128 + 2 * 16 - 1);
        assert!(rare("alder/TX-1").is_empty());
    }

    /// The Python client is held to this file too.
    const SPELLINGS: &str = include_str!("../../../golden/spellings.json");

    #[derive(Deserialize)]
    struct Spelling {
        text: String,
        right: Option<String>,
        others: Vec<String>,
    }

    #[test]
    fn each_text_has_the_right_spelling_and_the_others_that_the_cases_list() {
        for case in serde_json::from_str::<Vec<Spelling>>(SPELLINGS).unwrap() {
            let text = case.text.parse::<ReferenceText>().unwrap();
            assert_eq!(text.right_spelling(), case.right, "{}", case.text);
            let others = HashSet::<_>::from_iter(case.others.iter().map(hashed));
            assert_eq!(HashSet::from_iter(text.other_spellings()), others, "{}", case.text);
            assert!(text.is_special() || (case.right.is_none() && others.is_empty()));
            let right = case.right.and_then(|it| it.parse::<ReferenceText>().ok());
            assert_eq!(right.and_then(|it| it.right_spelling()), None, "{}", case.text);
        }
    }
}
