//! What to order for each transaction.
//!
//! A bank refunds its customer on `RJCT`. But an earlier send of the transaction may be paid or under
//! way, and a later one may meet another directory or date. So a transaction that cannot be paid is
//! cancelled, and its status is whichever outcome the chain gives its reference first. One that no
//! order can name has no such outcome, so its whole message is refused.

use itertools::Itertools;
use jiff::ZonedDateTime;
use keyturn_chain::{AccountId, Action, Amount, Details, Reference};
use keyturn_crypto::{MemberSecret, ProtocolVersion};
use keyturn_names::{Claim, KEPT_FOR_TERMS, ReferenceText, TransactionName, is_of_terms};
use uuid::Uuid;

use crate::directory::Agent;
use crate::instruction::Intent;
use crate::money::Decimal;
use crate::report::{Code, Fault};
use crate::scan::Fields;
use crate::summary::{Summary, mark_of, old_mark_of};
use crate::{Currency, Directory, Error, Instruction, Message, due};

/// What a commitment calls the message that it covers.
const KIND: &str = "pacs.008";

/// How one account takes messages.
#[derive(Debug, Clone)]
pub struct Scheme<'a> {
    pub account: AccountId,
    pub secret: &'a MemberSecret,
    pub currency: &'a Currency,
    pub directory: &'a Directory,
    /// Settlement dates are in its zone.
    pub now: ZonedDateTime,
    /// The protocol version of the network's genesis.
    pub first_version: ProtocolVersion,
}

impl Scheme<'_> {
    /// Each transaction's instruction. It fails if no order can name one of them.
    pub fn plan(&self, message: &Message) -> Result<Vec<Instruction>, Error> {
        let (header, transactions) = (&message.0.header, &message.0.transactions);
        let name = |(fields, number)| {
            Name::of(fields).map_err(|cause| Error::new(format!("transaction {number}: {cause}")))
        };
        let names: Vec<_> = transactions.iter().zip(1usize..).map(name).try_collect()?;
        let (uses, totals) = (names.iter().map(|it| it.reference).counts(), message.check_totals());
        let has_past = self.first_version <= ProtocolVersion::V5;
        let instruction = |(fields, Name { text, reference, by_id }): (&Fields, Name)| {
            let (agent, amount) = (paid_agent(header, fields), self.amount(fields));
            let content = fields.content.canonical(&header.content, by_id.is_none());
            let commitment = self.secret.salt(&self.account.0, &reference.0).commit(KIND, &content);
            let summary = Summary::of(fields, &agent, mark_of(commitment));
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
            let (old_mark, claimed) = (old_mark_of(fields), by_id.and_then(|it| it.claimed()));
            let mut spellings = by_id.map(|it| it.other_spellings()).unwrap_or_default();
            spellings.retain(|it| Some(*it) != claimed);
            Instruction {
                text,
                reference,
                spellings,
                claim: claimed.map(Claim::lock),
                commitment,
                marking: (has_past && by_id.is_some())
                    .then(|| Claim::marking(reference, &old_mark)),
                fault: payment.clone().err(),
                deadline: due.ok().flatten().filter(|_| payment.is_ok()),
                action: payment.unwrap_or(Action::Cancel),
                details: Details { created: None, memo: memo.unwrap_or_default() },
                intent: Intent {
                    namesakes: self.directory.namesakes(&agent),
                    summary,
                    old_mark,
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
struct Name<'a> {
    text: ReferenceText,
    reference: Reference,
    /// `None` if it has a UETR.
    by_id: Option<TransactionName<'a>>,
}

impl<'a> Name<'a> {
    fn of(fields: &'a Fields) -> Result<Self, &'static str> {
        let (text, by_id) = match fields.get("PmtId/UETR") {
            Some(uetr) => {
                let is_uuid = Uuid::try_parse(uetr).is_ok_and(|it| !it.is_nil());
                (uetr.parse().ok().filter(|_| is_uuid).ok_or("its UETR is no UUID")?, None)
            }
            None => {
                let agent = ["BICFI", "BIC", "ClrSysMmbId/MmbId"]
                    .iter()
                    .find_map(|id| fields.get(&format!("DbtrAgt/FinInstnId/{id}")));
                let name = agent.zip(fields.get("PmtId/TxId"));
                let name = name.and_then(|(agent, id)| TransactionName::new(agent, id));
                let name = name
                    .ok_or("it needs a UETR, or a TxId and its debtor agent's BIC or member id")?;
                (name.text(), Some(name))
            }
        };
        let reference =
            Some(text.reference()).filter(|it| !is_of_terms(*it)).ok_or(KEPT_FOR_TERMS)?;
        Ok(Self { text, reference, by_id })
    }
}

/// The instructed agent, or the creditor's if the message instructs none.
pub(crate) fn paid_agent(header: &Fields, fields: &Fields) -> Agent {
    let instructing = [fields, header].into_iter().find(|it| it.has_instructed_agent);
    instructing.map_or_else(|| Agent::of(fields, "CdtrAgt"), |it| Agent::of(it, "InstdAgt"))
}
