//! What to order for each transaction.
//!
//! A bank refunds its customer on `RJCT`. But an earlier send of the transaction may be paid or under
//! way, and a later one may meet another directory or date. So a transaction that cannot be paid is
//! cancelled, and its status is whichever outcome the chain gives its reference first. One that no
//! order can name has no such outcome, so its whole message is refused.

use std::time::Duration;

use itertools::Itertools;
use jiff::ZonedDateTime;
use keyturn_chain::{AccountId, Action, Amount, Details, Purpose, Reference};
use keyturn_crypto::{MemberSecret, ProtocolVersion, Salt};
use keyturn_names::{Claim, ReferenceText, TransactionName, require_ordinary};
use uuid::Uuid;

use crate::directory::Agent;
use crate::instruction::{Delivery, Intent};
use crate::money::Decimal;
use crate::report::{Code, Fault};
use crate::scan::Fields;
use crate::summary::{Summary, mark_of, old_mark_of};
use crate::tree::Document;
use crate::{
    Currency, Directory, Error, Instruction, Kind, Message, Plaintext, Reach, Recipient, due,
};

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
    /// How long the paid bank has to accept a credit transfer.
    pub answer_within: Duration,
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
            let (agent, amount) = (paid_agent(header, fields), amount(fields, self.currency));
            let content = fields.content.canonical(&header.content, by_id.is_none());
            let commitment = self.salt(reference).commit(Kind::Transfer.name(), &content);
            let summary = Summary::of(fields, &agent, mark_of(commitment));
            let receiver = self.directory.account(&agent);
            let reach = receiver.as_ref().map_or(Reach::Direct, |it| self.directory.reach(it));
            let due = due::require(&self.now, header, fields);
            let payment = totals.clone().and_then(|()| {
                if uses[&reference] > 1 {
                    return Err(Code::Duplicate.because("the message has its UETR or TxId twice"));
                }
                let amount = amount.clone()?;
                due.clone()?;
                let (receiver, purpose) = (receiver.clone()?, Purpose::Hold(amount));
                match reach {
                    Reach::Direct => Ok(Action::Pay { receiver, amount }),
                    Reach::Sealed(_) => {
                        let message = keyturn_chain::Message { receiver, commitment, purpose };
                        Ok(Action::Message(message.into()))
                    }
                    Reach::Shut => {
                        Err(Code::Offline.because("the paid bank has no usable message key"))
                    }
                }
            });
            let is_direct = matches!(payment, Ok(Action::Pay { .. }));
            let memo = summary.as_ref().filter(|_| is_direct).map(Summary::memo);
            let (old_mark, claimed) = (old_mark_of(fields), by_id.and_then(|it| it.claimed()));
            let mut spellings = by_id.map(|it| it.other_spellings()).unwrap_or_default();
            spellings.retain(|it| Some(*it) != claimed);
            let accounts = self.directory.accounts_ever(&agent);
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
                delivery: None,
                objection: None,
                intent: Intent {
                    reach,
                    has_mailbox: accounts
                        .iter()
                        .any(|it| self.directory.reach(it) != Reach::Direct),
                    accounts,
                    namesakes: self.directory.namesakes(&agent),
                    summary,
                    old_mark,
                    agent,
                    amount: amount.ok(),
                    receiver: receiver.ok(),
                },
            }
        };
        let mut plan = Vec::from_iter(transactions.iter().zip(names).map(instruction));
        if let Err(cause) = self.enclose(message, &mut plan) {
            plan[0].objection = Some(cause);
        }
        Ok(plan)
    }

    fn salt(&self, reference: Reference) -> Salt {
        self.secret.salt(&self.account.0, &reference.0)
    }

    /// Gives each credit transfer its document and its deadline.
    fn enclose(&self, message: &Message, plan: &mut [Instruction]) -> Result<(), Error> {
        if !plan.iter().any(|it| matches!(it.action, Action::Message(_))) {
            return Ok(());
        }
        let (shell, transactions) = message.document()?.split("CdtTrfTxInf");
        shell.document.loss.clone().map_or(Ok(()), Err)?;
        shell.require_copies(transactions.len())?;
        if transactions.len() != plan.len() {
            return Err(Error::new("a transaction is in another namespace than its message"));
        }
        for (at, (it, transaction)) in plan.iter_mut().zip(transactions).enumerate() {
            if let (Action::Message(order), Reach::Sealed(key)) = (&it.action, &it.intent.reach) {
                let mut document =
                    shell.around(transaction, ["IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"]);
                let delivery = document.write_to_deliver().and_then(|xml| {
                    let deadline = self.answer_by(&document)?;
                    let plaintext = Plaintext::of(self.salt(it.reference), Kind::Transfer, xml);
                    let Self { currency, directory, .. } = *self;
                    let recipient = Recipient { account: order.receiver, currency, directory };
                    let plaintext =
                        recipient.pack(&plaintext, (self.account, it.reference), order)?;
                    Ok(Delivery { key: key.clone(), plaintext, deadline })
                });
                it.delivery = Some(delivery.map_err(|cause| cause.in_transaction(at))?);
            }
        }
        Ok(())
    }

    /// An instant payment's time runs from when its payer's bank took it.
    fn answer_by(&self, Document { body, .. }: &Document) -> Result<u64, Error> {
        let own = body.find("CdtTrfTxInf/PmtTpInf")?.or(body.find("GrpHdr/PmtTpInf")?);
        let instrument = own.map(|it| it.field("LclInstrm/Cd")).transpose()?.flatten();
        let mut start = self.now.timestamp();
        if let (Some("INST"), Some(text)) = (instrument, body.field("CdtTrfTxInf/AccptncDtTm")?) {
            let taken = due::moment(text, &self.now);
            start = start.min(taken.ok_or_else(|| Error::new("AccptncDtTm is no time"))?);
        }
        let start = u64::try_from(start.as_millisecond()).unwrap_or(0);
        Ok(start.saturating_add(self.answer_within.as_millis() as u64))
    }
}

pub(crate) fn amount(fields: &Fields, currency: &Currency) -> Result<Amount, Fault> {
    let (code, decimals) = (currency.code(), currency.decimals());
    let unread = || Code::WrongAmount.because("IntrBkSttlmAmt is no positive amount like 1234.50");
    let sum = fields.get("IntrBkSttlmAmt").and_then(Decimal::parse).ok_or_else(unread)?;
    if fields.currency != code {
        return Err(Code::WrongCurrency.because(format_args!("this account pays only {code}")));
    }
    let too_fine = || Code::TooManyDecimals.because(format_args!("{code} has {decimals} decimals"));
    let units = currency.units(sum).ok_or_else(too_fine)?;
    u64::try_from(units).ok().filter(|&it| it > 0).map(Amount).ok_or_else(unread)
}

/// The transaction of a delivered message.
pub(crate) struct Delivered<'a> {
    pub fields: &'a Fields,
    pub reference: Reference,
    pub agent: Agent,
    pub senders: Vec<String>,
    /// What its commitment covers.
    pub content: String,
}

pub(crate) fn only_transaction(message: &Message) -> Result<Delivered<'_>, Error> {
    let (header, [fields]) = (&message.0.header, &message.0.transactions[..]) else {
        return Err(Error::new("it has more than one transaction"));
    };
    let Name { reference, by_id, .. } = Name::of(fields).map_err(Error::new)?;
    let content = fields.content.canonical(&header.content, by_id.is_none());
    Ok(Delivered {
        fields,
        reference,
        agent: paid_agent(header, fields),
        senders: senders(header, fields),
        content,
    })
}

pub(crate) fn reference_of(fields: &Fields) -> Option<Reference> {
    Some(Name::of(fields).ok()?.reference)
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
        let reference = text.reference();
        require_ordinary(reference)?;
        Ok(Self { text, reference, by_id })
    }
}

/// The ids of the agents that may have sent a transaction.
pub(crate) fn senders(header: &Fields, fields: &Fields) -> Vec<String> {
    [&header.senders[..], &fields.senders].concat()
}

/// The instructed agent, or the creditor's if the message instructs none.
pub(crate) fn paid_agent(header: &Fields, fields: &Fields) -> Agent {
    let instructing = [fields, header].into_iter().find(|it| it.has_instructed_agent);
    instructing.map_or_else(|| Agent::of(fields, "CdtrAgt"), |it| Agent::of(it, "InstdAgt"))
}
