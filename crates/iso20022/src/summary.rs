//! A transaction's memo, by which any gateway tells a resend from another payment under its reference.

use std::fmt;

use keyturn_chain::{Action, Memo, Order};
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
    pub mark: Option<Mark>,
}

/// A short hash that shows a UETR or `TxId` which is used again. Payments keep their marks for ever, so
/// what it covers must never change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Mark {
    /// Of `EndToEndId`. It is written after `#`.
    Id(String),
    /// Of the customers' names and accounts, if `EndToEndId` tells nothing. It is written after `~`.
    Customers(String),
}

impl Mark {
    pub fn of(fields: &Fields) -> Self {
        let hash = |text: &str| Hash::raw(text.as_bytes()).to_string()[..MARK_DIGITS].to_owned();
        let has_uetr = fields.get("PmtId/UETR").is_some();
        match fields.provided("PmtId/EndToEndId") {
            Some(id) if has_uetr || Some(id) != fields.get("PmtId/TxId") => Self::Id(hash(id)),
            _ => {
                let customers = CUSTOMERS.map(|path| fields.get(path).unwrap_or_default());
                Self::Customers(hash(&customers.join("\n")))
            }
        }
    }

    fn read(word: &str) -> Option<Self> {
        match word.split_at_checked(1)? {
            ("#", hash) => Some(Self::Id(hash.to_owned())),
            ("~", hash) => Some(Self::Customers(hash.to_owned())),
            _ => None,
        }
    }
}

impl Summary {
    pub fn of(fields: &Fields, agent: &Agent, mark: Option<Mark>) -> Option<Self> {
        Some(Self {
            currency: fields.currency.clone(),
            sum: Decimal::parse(fields.get("IntrBkSttlmAmt")?)?,
            agent: agent.ids().next()?.to_owned(),
            mark,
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
            mark: words.next().and_then(Mark::read),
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

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(hash) => write!(f, "#{hash}"),
            Self::Customers(hash) => write!(f, "~{hash}"),
        }
    }
}

/// The currency's code in the memo of `order`, if that has a transaction's shape and the digits of its
/// amount.
pub fn currency_in_memo(order: &Order) -> Option<String> {
    let digits = |number: String| number.replace('.', "").trim_matches('0').to_owned();
    let Action::Pay { amount, .. } = &order.action else { return None };
    let it = Summary::read(&order.details.memo)?;
    (digits(it.sum.to_string()) == digits(amount.0.to_string())).then_some(it.currency)
}
