//! What to order for each transaction.
//!
//! A bank refunds its customer on `RJCT`. But an earlier send of the transaction may be paid or under
//! way, and a later one may meet another directory or date. So a transaction that cannot be paid is
//! cancelled, and its status is whichever outcome the chain gives its reference first. One that no
//! order can name has no such outcome, so its whole message is refused.

use itertools::Itertools;
use jiff::ZonedDateTime;
use keyturn_chain::{Action, Amount, Details, Reference};
use keyturn_crypto::{Hash, ProtocolVersion};
use uuid::Uuid;

use crate::directory::{Agent, is_bic, normal};
use crate::instruction::Intent;
use crate::money::Decimal;
use crate::report::{Code, Fault};
use crate::scan::Fields;
use crate::summary::{Mark, Summary};
use crate::{Claim, Currency, Directory, Error, Instruction, Message, due};

/// How one account takes messages.
#[derive(Debug, Clone)]
pub struct Scheme<'a> {
    pub currency: &'a Currency,
    pub directory: &'a Directory,
    /// Settlement dates are in its zone.
    pub now: ZonedDateTime,
    pub version: ProtocolVersion,
    /// That of the network's genesis.
    pub first_version: ProtocolVersion,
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
        // A gateway of release 0.4.0 may reject the resend of a payment whose memo it would not have
        // written. It cannot follow a later version.
        let may_mark = self.version > ProtocolVersion::V5;
        let has_past = self.first_version <= ProtocolVersion::V5;
        let instruction = |(fields, reference): (&Fields, Reference)| {
            let agent = paid_agent(header, fields);
            let (amount, mark) = (self.amount(fields), Mark::of(fields));
            let summary = Summary::of(fields, &agent, may_mark.then(|| mark.clone()));
            let receiver = self.directory.account(&agent);
            let due = due::require(&self.now, header, fields);
            let payment = totals.clone().and_then(|()| {
                if uses[&reference] > 1 {
                    return Err(Code::Duplicate.because("the message has its UETR or TxId twice"));
                }
                let amount = amount.clone()?;
                due.clone()?;
                Ok(Action::Pay { receiver: receiver.clone()?, amount })
            });
            let memo = summary.as_ref().filter(|_| payment.is_ok()).map(Summary::memo);
            let has_uetr = fields.get("PmtId/UETR").is_some();
            let mut aliases = aliases(fields, reference);
            let lock = spelling(fields).map(|(agent, id)| hashed(agent, id));
            let lock = lock.filter(|it| aliases.contains(it)).map(Claim::lock);
            aliases.extend(quoted(fields).filter(|_| has_past));
            let marking = (has_past && !has_uetr)
                .then(|| Claim::marking(hashed("pacs.008 mark", &reference.to_string()), &mark));
            let unmarked = marking.clone().filter(|_| !may_mark && payment.is_ok());
            Instruction {
                reference,
                aliases,
                claims: lock.into_iter().chain(unmarked).collect(),
                marking,
                fault: payment.clone().err(),
                deadline: due.ok().flatten().filter(|_| payment.is_ok()),
                action: payment.unwrap_or(Action::Cancel),
                details: Details { created: None, memo: memo.unwrap_or_default() },
                intent: Intent {
                    namesakes: self.directory.namesakes(&agent),
                    summary,
                    mark,
                    has_uetr,
                    agent,
                    amount: amount.ok(),
                    receiver: receiver.ok(),
                },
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
}

/// `MsgId` changes on a resend and `EndToEndId` repeats, so neither names a payment.
fn reference(fields: &Fields) -> Result<Reference, &'static str> {
    if let Some(uetr) = fields.get("PmtId/UETR") {
        let uuid = Uuid::try_parse(uetr).ok().filter(|it| !it.is_nil());
        let uuid = uuid.ok_or("its UETR is no UUID")?;
        return Ok(Reference(uuid.into_bytes()));
    }
    match Agent::of(fields, "DbtrAgt").ids().next().zip(fields.provided("PmtId/TxId")) {
        Some((agent, id)) => Ok(hashed(agent, id)),
        None => Err("it needs a UETR, or a TxId and its debtor agent's BIC or member id"),
    }
}

/// The references of the message's own spelling of `AGENT/TXID`, and of those in one letter case.
fn aliases(fields: &Fields, own: Reference) -> Vec<Reference> {
    let Some((agent, id)) = spelling(fields) else { return Vec::new() };
    let (short, long) = (agent.to_ascii_uppercase(), normal(agent));
    let agents = [agent, &short, &short.to_ascii_lowercase(), &long.to_ascii_lowercase()];
    agents.iter().map(|agent| hashed(agent, id)).filter(|it| *it != own).unique().collect()
}

/// The reference of its name in quotes, which release 0.4.0 paid in JSON and from the command line.
fn quoted(fields: &Fields) -> Option<Reference> {
    let by_id = || spelling(fields).map(|(agent, id)| format!("{}/{id}", normal(agent)));
    let name = fields.get("PmtId/UETR").map(str::to_owned).or_else(by_id)?;
    Some(hashed_text(&format!("\"{}\"", name.replace('"', "\"\""))))
}

/// The debtor agent's id as the message spells it, and `TxId`, if those name the transaction. A head
/// office's BIC is given in eight letters, since a resend may have either form.
fn spelling(fields: &Fields) -> Option<(&str, &str)> {
    let agent = ["BICFI", "BIC", "ClrSysMmbId/MmbId"]
        .iter()
        .find_map(|id| fields.get(&format!("DbtrAgt/FinInstnId/{id}")))?;
    let agent = agent.get(..8).filter(|short| normal(short) == normal(agent)).unwrap_or(agent);
    let id = fields.get("PmtId/TxId")?;
    (reference(fields) == Ok(hashed(&normal(agent), id))).then_some((agent, id))
}

/// The reference of the transaction that `text` names as `AGENT/TXID`, however it spells the agent.
pub fn reference_of_text(text: &str) -> Option<Reference> {
    text.split_once('/').map(|(agent, id)| hashed(&normal(agent), id))
}

/// Whether [`reference_of_text`] has a head office's BIC, which no other name is likely to look like.
pub fn names_head_office(text: &str) -> bool {
    let agent = text.split_once('/').map(|(agent, _)| normal(agent));
    agent.is_some_and(|it| is_bic(&it) && &it[8..] == "XXX")
}

fn hashed(agent: &str, id: &str) -> Reference {
    hashed_text(&format!("{agent}/{id}"))
}

fn hashed_text(text: &str) -> Reference {
    let hash = Hash::raw(text.as_bytes());
    Reference(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// The instructed agent, or the creditor's if the message instructs none.
pub(crate) fn paid_agent(header: &Fields, fields: &Fields) -> Agent {
    let instructing = [fields, header].into_iter().find(|it| it.has_instructed_agent);
    instructing.map_or_else(|| Agent::of(fields, "CdtrAgt"), |it| Agent::of(it, "InstdAgt"))
}
