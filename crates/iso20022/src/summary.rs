//! A transaction's memo, by which any gateway tells a resend from another payment under its reference.

use std::fmt;

use keyturn_chain::Memo;
use keyturn_crypto::Hash;

use crate::directory::Agent;
use crate::elements::CUSTOMERS;
use crate::money::Decimal;
use crate::scan::Fields;

const MARK_DIGITS: usize = 8;

/// Such as `EUR 12.5 BNPAFRPPXXX #1f0c22ab`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Summary {
    pub currency: String,
    pub sum: Decimal,
    pub agent: String,
    /// A UETR names one payment for ever, but a bank may use a `TxId` again. So a transaction with no
    /// UETR is marked with a hash of what no resend changes.
    pub mark: Option<String>,
}

impl Summary {
    pub fn of(fields: &Fields, agent: &Agent) -> Option<Self> {
        Some(Self {
            currency: fields.currency.clone(),
            sum: Decimal::parse(fields.get("IntrBkSttlmAmt")?)?,
            agent: agent.ids().next()?.to_owned(),
            mark: fields.get("PmtId/UETR").is_none().then(|| mark(fields)),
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
            mark: words.next().map(|it| it.trim_start_matches('#').to_owned()),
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
        self.mark.iter().try_for_each(|mark| write!(f, " #{mark}"))
    }
}

/// Whether a pacs.008 has made the payment that has `memo`.
pub fn is_of_transaction(memo: &Memo) -> bool {
    Summary::read(memo).is_some()
}

/// Payments keep their marks for ever, so this rule must never change. A bank may mend a customer's
/// name before a resend, so customers count only if nothing else names the payment.
fn mark(fields: &Fields) -> String {
    let paths: &[_] = match fields.provided("PmtId/EndToEndId") {
        own @ Some(_) if own != fields.get("PmtId/TxId") => &["PmtId/EndToEndId"],
        _ => &CUSTOMERS,
    };
    let texts = ["PmtId/TxId"].iter().chain(paths).map(|it| fields.get(it).unwrap_or_default());
    Hash::raw(Vec::from_iter(texts).join("\n").as_bytes()).to_string()[..MARK_DIGITS].to_owned()
}
