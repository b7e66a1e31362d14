//! References as people write them.

use std::str::FromStr;

use keyturn_chain::Reference;
use keyturn_crypto::Hash;

/// The lengths of a UUID's groups of hex digits.
const UUID_GROUPS: [usize; 5] = [8, 4, 4, 4, 12];
const URN: &str = "urn:uuid:";

/// A reference in text. 32 hex digits, or a UUID in any spelling, are those 16 bytes. Other ASCII
/// text stands for the first 16 bytes of its SHA-256.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReferenceText(Box<str>);

impl FromStr for ReferenceText {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = Some(text.trim()).filter(|text| !text.is_empty()).ok_or("it is empty")?;
        // Other letters have several spellings in bytes, so a file that was saved again could pay twice.
        if !text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) {
            return Err("a reference may hold only ASCII letters, digits, punctuation and spaces");
        }
        Ok(Self(text.into()))
    }
}

impl ReferenceText {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn reference(&self) -> Reference {
        self.literal().unwrap_or_else(|| hashed(&self.0))
    }

    /// Other references under which this payment may have been made. Release 0.1 hashed a UUID like
    /// any text, so each of its spellings was another reference.
    pub fn former(&self) -> Vec<Reference> {
        let Some(literal) = self.literal() else { return Vec::new() };
        let hex = literal.to_string();
        let mut digits = hex.as_str();
        let lower = UUID_GROUPS.map(|length| {
            let group;
            (group, digits) = digits.split_at(length);
            group
        });
        let lower = lower.join("-");
        let upper = lower.to_uppercase();
        let mut spellings = vec![
            format!("{{{lower}}}"),
            format!("{{{upper}}}"),
            format!("{URN}{lower}"),
            lower,
            upper,
        ];
        if self.0.len() != hex.len() && !spellings.iter().any(|known| *known == *self.0) {
            spellings.push(self.0.to_string());
        }
        spellings.iter().map(|spelling| hashed(spelling)).collect()
    }

    fn literal(&self) -> Option<Reference> {
        let text = self.0.to_ascii_lowercase();
        let braced = text.strip_prefix('{').and_then(|inner| inner.strip_suffix('}'));
        let uuid = braced.or(text.strip_prefix(URN)).unwrap_or(&text);
        let is_uuid = uuid.split('-').map(str::len).eq(UUID_GROUPS);
        if is_uuid { uuid.replace('-', "").parse().ok() } else { text.parse().ok() }
    }
}

fn hashed(text: &str) -> Reference {
    Reference(*Hash::raw(text.as_bytes()).0.first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(text: &str) -> ReferenceText {
        text.parse().unwrap()
    }

    #[test]
    fn every_spelling_of_a_uuid_is_its_bytes_and_finds_the_hashed_ones() {
        let lower = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";
        let (upper, plain) = (lower.to_uppercase(), lower.replace('-', ""));
        let (braced, urn) = (format!("{{{upper}}}"), format!("urn:uuid:{lower}"));
        let mixed = lower.replacen('f', "F", 1);
        for spelling in [lower, &upper, &plain, &plain.to_uppercase(), &braced, &urn, &mixed] {
            assert_eq!(text(spelling).reference().to_string(), plain, "{spelling}");
            let former = text(spelling).former();
            assert!([lower, &upper, &braced, &urn].iter().all(|it| former.contains(&hashed(it))));
        }
        assert!(text(&mixed).former().contains(&hashed(&mixed)));
    }

    #[test]
    fn other_text_is_hashed_as_it_is() {
        assert_eq!(text(" abc ").reference().to_string(), "ba7816bf8f01cfea414140de5dae2223");
        for other in [
            "INV-1",
            "f81d4fae7-dec-11d0-a765-00a0c91e6bf6",
            "g81d4fae-7dec-11d0-a765-00a0c91e6bf6",
        ] {
            assert_eq!((text(other).reference(), text(other).former()), (hashed(other), vec![]));
        }
    }
}
