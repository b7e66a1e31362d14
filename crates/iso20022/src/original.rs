//! How a later message names the transaction that it is about.

use keyturn_chain::{AccountId, Amount, Pledge, Reference};
use keyturn_names::TransactionName;
use uuid::Uuid;

use crate::directory::Agent;
use crate::money::Decimal;
use crate::scan::Fields;
use crate::tree::Element;
use crate::{Currency, Directory, Error, Result};

/// A transaction's own ids.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Ids {
    /// Those of [`Self::NAMES`].
    pub(crate) texts: [Option<String>; 3],
    pub(crate) uetr: Option<Uuid>,
}

impl Ids {
    pub(crate) const NAMES: [&str; 3] = ["InstrId", "EndToEndId", "TxId"];

    pub(crate) fn of(fields: &Fields) -> Self {
        Self {
            texts: ["PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId"]
                .map(|path| fields.get(path).map(str::to_owned)),
            uetr: fields.get("PmtId/UETR").and_then(|it| it.parse().ok()),
        }
    }

    /// All that is known of a transaction whose message cannot be read.
    pub fn of_reference(reference: Reference) -> Self {
        Self { uetr: Some(Uuid::from_bytes(reference.0)), ..Self::default() }
    }

    /// As a report on a return has them, whose own id is `id`.
    pub fn instructed_as(mut self, id: Option<String>) -> Self {
        self.texts[0] = id;
        self
    }

    fn quoted_in(transaction: &Element) -> Result<Self> {
        let text = |name| Ok(transaction.field(&format!("Orgnl{name}"))?.map(str::to_owned));
        let [instruction, end_to_end, own] = Self::NAMES.map::<_, Result<_>>(text);
        let uetr = transaction.field("OrgnlUETR")?.map(Uuid::try_parse).transpose();
        Ok(Self {
            texts: [instruction?, end_to_end?, own?],
            uetr: uetr.map_err(|_| Error::new("OrgnlUETR is no UUID"))?,
        })
    }
}

/// What a message says of the transaction that it answers, returns, recalls or asks about.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Original {
    /// Its `OrgnlMsgId` and `OrgnlMsgNmId`.
    pub message: Option<String>,
    pub definition: Option<String>,
    /// Its `OrgnlCreDtTm`, in milliseconds since 1970.
    pub(crate) created: Option<u64>,
    pub ids: Ids,
    /// The chain's reference, as a statement or the inbox gives it.
    clearing_reference: Option<Reference>,
    pub(crate) debtor_agent: Agent,
    sum: Option<Sum>,
}

/// An amount as a message gives it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Sum {
    pub currency: String,
    pub value: Decimal,
}

impl Sum {
    pub fn at(element: &Element, path: &str) -> Result<Option<Self>> {
        let Some((found, text)) = element.find(path)?.zip(element.field(path)?) else {
            return Ok(None);
        };
        let unread = || Error::new(format_args!("{path} is no amount like 1234.50 with a Ccy"));
        let (currency, value) =
            found.attribute("Ccy").zip(Decimal::parse(text)).ok_or_else(unread)?;
        Ok(Some(Self { currency: currency.to_owned(), value }))
    }

    /// `None` unless it is a positive amount that an account of this currency can pay.
    pub fn units(&self, currency: &Currency) -> Option<Amount> {
        let units = currency.units(self.value).filter(|_| self.currency == currency.code())?;
        u64::try_from(units).ok().filter(|&it| it > 0).map(Amount)
    }
}

impl Original {
    /// `group` has the ids of the original message, unless the transaction has them itself.
    pub(crate) fn read(transaction: &Element, group: Option<&Element>) -> Result<Self> {
        let group = transaction.find("OrgnlGrpInf")?.or(group);
        let of_group = |name| group.map_or(Ok(None), |it| Ok(it.field(name)?.map(str::to_owned)));
        let sum = Sum::at(transaction, "OrgnlIntrBkSttlmAmt")?;
        Ok(Self {
            message: of_group("OrgnlMsgId")?,
            definition: of_group("OrgnlMsgNmId")?,
            created: of_group("OrgnlCreDtTm")?.and_then(|it: String| {
                it.parse::<jiff::Timestamp>().ok()?.as_millisecond().try_into().ok()
            }),
            ids: Ids::quoted_in(transaction)?,
            clearing_reference: transaction.field("OrgnlClrSysRef")?.and_then(|it| it.parse().ok()),
            debtor_agent: Agent::at(transaction, "OrgnlTxRef/DbtrAgt")?,
            sum: sum.or(Sum::at(transaction, "OrgnlTxRef/IntrBkSttlmAmt")?),
        })
    }

    /// The reference that it gives outright.
    pub fn reference(&self) -> Option<Reference> {
        self.ids.uetr.map(|it| Reference(it.into_bytes())).or(self.clearing_reference)
    }

    /// The references that it may mean, if the account `payer` has sent the transaction.
    pub fn references(&self, directory: &Directory, payer: &AccountId) -> Vec<Reference> {
        if let Some(reference) = self.reference() {
            return vec![reference];
        }
        let [.., Some(id)] = &self.ids.texts else { return Vec::new() };
        let agents = match self.debtor_agent.ids().next() {
            Some(agent) => vec![agent],
            None => directory.ids_of(payer),
        };
        agents
            .into_iter()
            .filter_map(|it| Some(TransactionName::new(it, id)?.reference()))
            .collect()
    }

    /// The accounts that its debtor agent has, or has had.
    pub fn payers(&self, directory: &Directory) -> Vec<AccountId> {
        directory.accounts_ever(&self.debtor_agent)
    }

    pub fn has_amount(&self) -> bool {
        self.sum.is_some()
    }

    /// `None` also if it has one that an account of this currency cannot pay.
    pub fn amount(&self, currency: &Currency) -> Option<Amount> {
        self.sum.as_ref()?.units(currency)
    }

    /// Fails unless all that it quotes is that of `payment`, whose message has `ids` if it can be read.
    pub fn require_to_be(
        &self,
        payment: &Pledge,
        ids: Option<&Ids>,
        currency: &Currency,
    ) -> Result<()> {
        let differs =
            |name: &str| Error::new(format_args!("Orgnl{name} is not that of OrgnlMsgId"));
        if self.reference().is_some_and(|it| it != payment.reference) {
            return Err(differs(if self.ids.uetr.is_some() { "UETR" } else { "ClrSysRef" }));
        } else if self.sum.is_some() && self.amount(currency) != Some(payment.amount) {
            return Err(differs("IntrBkSttlmAmt"));
        }
        let pairs = ids.into_iter().flat_map(|own| self.ids.texts.iter().zip(&own.texts));
        let is_wrong = |(quoted, own): &(&Option<String>, &Option<String>)| {
            quoted.as_deref().is_some_and(|it| it != own.as_deref().unwrap_or("NOTPROVIDED"))
        };
        pairs.zip(Ids::NAMES).find(|it| is_wrong(&it.0)).map_or(Ok(()), |it| Err(differs(it.1)))
    }
}
