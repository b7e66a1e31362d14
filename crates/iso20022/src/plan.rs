//! What to order for each transaction, and what the chain's answer means for it.
//!
//! A bank refunds its customer on `RJCT`. But an earlier send of the transaction may be paid or under
//! way, and a later one may meet another directory or date. So a transaction that cannot be paid is
//! cancelled, and its status is whichever outcome the chain gives its reference first. One that no
//! order can name has no such outcome, so its whole message is refused.

use itertools::Itertools;
use jiff::{Timestamp, ZonedDateTime, civil};
use keyturn_chain::{
    AccountId, Action, Amount, Details, Height, Memo, Order, Outcome, Reason, Reference, TransferId,
};
use keyturn_crypto::Hash;
use uuid::Uuid;

use crate::directory::ids;
use crate::money::Decimal;
use crate::report::{Code, Fault, Status};
use crate::scan::Fields;
use crate::{Currency, Directory, Error, Message};

/// How one account takes messages.
#[derive(Debug, Clone)]
pub struct Scheme<'a> {
    pub currency: &'a Currency,
    pub directory: &'a Directory,
    /// Settlement dates are in its zone.
    pub now: ZonedDateTime,
}

/// The order that pays a transaction, or that cancels it. It is lasting in any account, since a resend
/// need keep no time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Instruction {
    pub reference: Reference,
    pub action: Action,
    pub details: Details,
    /// Why it is cancelled.
    fault: Option<Fault>,
    /// Its currency, amount and agent. As a payment's memo, they mark it under any directory.
    terms: Option<Memo>,
}

/// The outcome of an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Proved {
    pub id: TransferId,
    pub height: Height,
    pub outcome: Outcome,
}

/// What the chain has proved of an instruction's reference.
#[derive(Debug, Clone)]
pub enum Ending {
    Own(Proved),
    /// Another order has it. That order must be given if it has settled.
    Other(Proved, Option<Box<Order>>),
}

impl Scheme<'_> {
    /// Each transaction's instruction. It fails if no order can name one of them.
    pub fn plan(&self, message: &Message) -> Result<Vec<Instruction>, Error> {
        let (header, transactions) = (&message.0.header, &message.0.transactions);
        let name = |(fields, number): (&Fields, usize)| {
            reference(fields).map_err(|cause| Error::new(format!("transaction {number}: {cause}")))
        };
        let names: Vec<_> = transactions.iter().zip(1..).map(name).try_collect()?;
        let (uses, totals) = (names.iter().copied().counts(), message.check_totals());
        let instruction = |(fields, reference): (&Fields, Reference)| {
            let agent = paid_agent(header, fields);
            let terms = terms(fields, &agent);
            let payment = totals.clone().and_then(|()| {
                if uses[&reference] > 1 {
                    return Err(Code::Duplicate.because("the message has its UETR or TxId twice"));
                }
                let amount = self.amount(fields)?;
                self.require_due(header, fields)?;
                Ok(Action::Pay { receiver: self.receiver(&agent)?, amount })
            });
            let memo = terms.clone().filter(|_| payment.is_ok()).unwrap_or_default();
            let (fault, action) = (payment.clone().err(), payment.unwrap_or(Action::Cancel));
            Instruction {
                reference,
                action,
                details: Details { created: None, memo },
                fault,
                terms,
            }
        };
        Ok(transactions.iter().zip(names).map(instruction).collect())
    }

    fn amount(&self, fields: &Fields) -> Result<Amount, Fault> {
        let (code, decimals) = (self.currency.code(), self.currency.decimals());
        let unread =
            || Code::WrongAmount.because("IntrBkSttlmAmt is no positive amount like 1234.50");
        let sum = fields.get("IntrBkSttlmAmt").and_then(Decimal::parse).ok_or_else(unread)?;
        if fields.currency != code {
            return Err(Code::WrongCurrency.because(format_args!("this account pays only {code}")));
        }
        let too_fine =
            || Code::TooManyDecimals.because(format_args!("{code} has {decimals} decimals"));
        let units = self.currency.units(sum).ok_or_else(too_fine)?;
        u64::try_from(units).ok().filter(|&it| it > 0).map(Amount).ok_or_else(unread)
    }

    fn require_due(&self, header: &Fields, fields: &Fields) -> Result<(), Fault> {
        let today = self.now.date();
        let days = [header, fields].into_iter().filter_map(|it| it.get("IntrBkSttlmDt")).map(day);
        let days: Option<Vec<_>> = days.collect();
        let days = days.ok_or_else(|| Code::WrongDate.because("IntrBkSttlmDt is no day"))?;
        let day = days.into_iter().max().unwrap_or(today);
        if day > today {
            return Err(
                Code::WrongDate.because(format_args!("it is due on {day}, and today is {today}"))
            );
        }
        let Some(clock) = fields.get("SttlmTmReq/FrTm") else { return Ok(()) };
        let start = format!("{day}T{clock}");
        let local = || self.now.time_zone().to_timestamp(start.parse().ok()?).ok();
        match start.parse::<Timestamp>().ok().or_else(local) {
            Some(start) if start <= self.now.timestamp() => Ok(()),
            _ => Err(Code::WrongDate.because(format_args!("it is not due before {clock}"))),
        }
    }

    fn receiver(&self, agent: &[String]) -> Result<AccountId, Fault> {
        let accounts = agent.iter().filter_map(|id| self.directory.account(id)).dedup();
        let cause = match (accounts.at_most_one(), agent.join(" and ")) {
            (Ok(Some(account)), _) => return Ok(account),
            _ if agent.is_empty() => "the agent to be paid has no BIC and no member id".to_owned(),
            (Ok(None), ids) => format!("the directory lacks {ids}"),
            (Err(_), ids) => format!("{ids} have different accounts"),
        };
        Err(Code::UnknownAgent.because(cause))
    }
}

/// `MsgId` changes on a resend and `EndToEndId` repeats, so neither names a payment.
fn reference(fields: &Fields) -> Result<Reference, &'static str> {
    if let Some(uetr) = fields.get("PmtId/UETR") {
        let uuid = Uuid::try_parse(uetr).ok().filter(|it| !it.is_nil());
        let uuid = uuid.ok_or("its UETR is no UUID")?;
        return Ok(Reference(uuid.into_bytes()));
    }
    let id = fields.get("PmtId/TxId").filter(|it| !it.eq_ignore_ascii_case("NOTPROVIDED"));
    let Some((agent, id)) = ids(fields, "DbtrAgt").into_iter().next().zip(id) else {
        return Err("it needs a UETR, or a TxId and its debtor agent's BIC or member id");
    };
    let hash = Hash::raw(format!("{agent}/{id}").as_bytes());
    Ok(Reference(*hash.0.first_chunk().expect("a hash has 32 bytes")))
}

/// The ids of the instructed agent, or of the creditor's if the message instructs none.
fn paid_agent(header: &Fields, fields: &Fields) -> Vec<String> {
    let instructing = [fields, header].into_iter().find(|it| it.has_instructed_agent);
    instructing.map_or_else(|| ids(fields, "CdtrAgt"), |it| ids(it, "InstdAgt"))
}

fn terms(fields: &Fields, agent: &[String]) -> Option<Memo> {
    let sum = Decimal::parse(fields.get("IntrBkSttlmAmt")?)?;
    Memo::new(format!("{} {sum} {}", fields.currency, agent.first()?).as_bytes()).ok()
}

/// An `xs:date`, whose zone is not counted.
fn day(text: &str) -> Option<civil::Date> {
    let (day, zone) = text.split_at_checked("2027-01-31".len())?;
    day.parse().ok().filter(|_| zone.is_empty() || zone.starts_with(['Z', '+', '-']))
}

impl Instruction {
    pub fn status(&self, ending: Ending) -> Status {
        let (proved, cause) = match ending {
            Ending::Other(first, order) if first.outcome == Outcome::Settled => {
                if self.is_paid_by(&order.expect("a settled order is given")) {
                    return Status::Settled(first);
                }
                let cause = "another payment has settled under its UETR or TxId";
                return Status::Rejected(Code::Duplicate.because(cause), Some(first));
            }
            Ending::Own(proved) | Ending::Other(proved, _) => match proved.outcome {
                Outcome::Settled => return Status::Settled(proved),
                Outcome::Rejected(reason) => (Some(proved), refusal(reason, &ending)),
                Outcome::Held | Outcome::Declined | Outcome::Expired => {
                    (Some(proved), Code::Duplicate.because("a hold has used its UETR or TxId"))
                }
            },
        };
        Status::Rejected(self.fault.clone().unwrap_or(cause), proved)
    }

    /// An earlier send may have found another account for the agent, and `transfer` writes no terms.
    fn is_paid_by(&self, order: &Order) -> bool {
        Some(&order.details.memo) == self.terms.as_ref() || order.action == self.action
    }
}

fn refusal(reason: Reason, ending: &Ending) -> Fault {
    match (ending, reason) {
        (Ending::Other(..), _) => Code::Duplicate
            .because("its UETR or TxId was rejected before, so a new try needs a new one"),
        (_, Reason::InsufficientFunds) => Code::InsufficientFunds.because(reason),
        (_, Reason::UnknownReceiver) => Code::UnknownAgent.because(reason),
        _ => Code::Narrative.because(reason),
    }
}
