//! A transaction's memo, by which any gateway tells a resend from another payment under its reference.

use std::fmt;

use keyturn_chain::Memo;
use keyturn_crypto::Hash;

use crate::directory::Agent;
use crate::elements::CUSTOMERS;
use crate::money::Decimal;
use crate::scan::Fields;

const OLD_DIGITS: usize = 8;
const COMMITMENT_DIGITS: usize = 32;

/// Such as `EUR 12.5 BNPAFRPPXXX ~6f1c22ab90e4d3577c08b1a4e2f95d30`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Summary {
    pub currency: String,
    pub sum: Decimal,
    pub agent: String,
    /// The last word, which tells two transactions under one reference apart.
    pub mark: Option<String>,
}

/// The start of a commitment. Release 0.4.1 takes a word after `~` for a mark that it cannot match, and
/// gives no status. After any other sign, it would call the transaction settled or rejected.
pub(crate) fn mark_of(commitment: Hash) -> String {
    format!("~{:.COMMITMENT_DIGITS$}", commitment.to_string())
}

/// The mark that release 0.4.1 gave a transaction: an unsalted hash of `EndToEndId`, or of the customers
/// if that tells nothing. It is only compared, and never sent.
pub(crate) fn old_mark_of(fields: &Fields) -> String {
    let has_uetr = fields.get("PmtId/UETR").is_some();
    let (sign, text) = match fields.provided("PmtId/EndToEndId") {
        Some(id) if has_uetr || Some(id) != fields.get("PmtId/TxId") => ('#', id.to_owned()),
        _ => ('~', CUSTOMERS.map(|path| fields.get(path).unwrap_or_default()).join("\n")),
    };
    format!("{sign}{:.OLD_DIGITS$}", Hash::raw(text.as_bytes()).to_string())
}

impl Summary {
    pub fn of(fields: &Fields, agent: &Agent, mark: String) -> Option<Self> {
        Some(Self {
            currency: fields.currency.clone(),
            sum: Decimal::parse(fields.get("IntrBkSttlmAmt")?)?,
            agent: agent.ids().next()?.to_owned(),
            mark: Some(mark),
        })
    }

    /// `None` unless a gateway could have written `memo` for a transaction.
    pub fn read(memo: &Memo) -> Option<Self> {
        let mut words = str::from_utf8(memo.as_bytes()).ok()?.split(' ');
        let is_code = |it: &&str| it.len() == 3 && it.bytes().all(|it| it.is_ascii_uppercase());
        let read = Self {
            currency: words.next().filter(is_code)?.to_owned(),
            sum: Decimal::parse(words.next()?)?,
            agent: words.next()?.to_ascii_uppercase(),
            mark: words.next().filter(|it| it.starts_with(['#', '~'])).map(str::to_owned),
        };
        (read.memo() == *memo).then_some(read)
    }

    /// It is empty for a transaction whose fields are too long to be paid.
    pub fn memo(&self) -> Memo {
        Memo::new(self.to_string().as_bytes()).unwrap_or_default()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.currency, self.sum, self.agent)?;
        self.mark.iter().try_for_each(|mark| write!(f, " {mark}"))
    }
}
