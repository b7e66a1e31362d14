//! A transaction's memo, by which any gateway tells a resend from another payment under its reference.

use std::fmt;

use keyturn_chain::Memo;
use keyturn_crypto::Hash;

use crate::directory::Agent;
use crate::money::Decimal;
use crate::scan::Fields;

const MARK_DIGITS: usize = 8;

/// Such as `EUR 12.5 BNPAFRPPXXX #1f0c22ab`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Summary {
    pub currency: String,
    pub sum: Decimal,
    pub agent: String,
    /// A hash of `EndToEndId`, which shows a UETR that is used again.
    pub mark: Option<String>,
}

impl Summary {
    pub fn of(fields: &Fields, agent: &Agent, may_mark: bool) -> Option<Self> {
        let is_marked = may_mark && fields.get("PmtId/UETR").is_some();
        Some(Self {
            currency: fields.currency.clone(),
            sum: Decimal::parse(fields.get("IntrBkSttlmAmt")?)?,
            agent: agent.ids().next()?.to_owned(),
            mark: fields.provided("PmtId/EndToEndId").filter(|_| is_marked).map(mark),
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

pub(crate) fn mark(text: &str) -> String {
    Hash::raw(text.as_bytes()).to_string()[..MARK_DIGITS].to_owned()
}
