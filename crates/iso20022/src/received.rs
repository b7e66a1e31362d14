//! A message from another bank, which may be hostile. The chain checks nothing of what it says.

use std::sync::Arc;

use keyturn_chain::{AccountId, Amount, Annex, Details, Entry, Outcome, Purpose, Reference, Role};

use crate::directory::Agent;
use crate::tree::Document;
use crate::{
    Currency, Directory, Error, Ids, Kind, Message, Plaintext, Result, Return, Telling, plan,
    returns,
};

const ANOTHERS: &str =
    "the register gives the agents that it names as its sender to another account";

/// The bank that gets messages.
#[derive(Debug, Clone, Copy)]
pub struct Recipient<'a> {
    pub account: AccountId,
    pub currency: &'a Currency,
    pub directory: &'a Directory,
}

/// A message that agrees with its order.
#[derive(Debug, Clone)]
pub struct Received {
    document: Document,
    pub ids: Ids,
    /// The ids of the agents that it names as its sender.
    pub senders: Vec<String>,
    /// Why it may not be believed, though it can be read.
    pub doubt: Option<Error>,
    pub returned: Option<Returned>,
}

/// The payment that a return says it pays back. Only the chain can show that there was one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Returned {
    pub reference: Reference,
    pub created: Option<u64>,
    pub amount: Option<Amount>,
}

/// What a document says of its order.
struct Claims {
    role: Role,
    content: String,
    amount: Option<Amount>,
    is_named: bool,
    agent: Agent,
    ids: Ids,
    senders: Vec<String>,
    returned: Option<Returned>,
}

impl Recipient<'_> {
    /// The bytes to seal for it, with the `order` of this sender and reference. It fails unless its
    /// gateway would list them with no problem.
    pub fn pack(
        &self,
        plaintext: &Plaintext,
        (sender, reference): (AccountId, Reference),
        order: &keyturn_chain::Message,
    ) -> Result<Arc<[u8]>> {
        let (role, outcome) = match order.purpose {
            Purpose::Hold(_) => (Role::Creditor, Outcome::Held),
            Purpose::Pay(_) => (Role::Receiver, Outcome::Settled),
            Purpose::Tell => (Role::Told, Outcome::Delivered),
        };
        let (height, position, transfer, balance) = Default::default();
        let entry = Entry {
            height,
            position,
            transfer,
            reference,
            details: Details::NONE,
            annex: Some(Annex::Message(order.commitment).into()),
            role,
            counterparty: sender,
            amount: order.purpose.amount().unwrap_or_default(),
            outcome,
            balance,
        };
        let packed = plaintext.pack()?;
        let read = self.check(plaintext, &entry).and_then(|it| it.doubt.map_or(Ok(()), Err));
        read.map_err(|it| Error::new(format_args!("the other bank would refuse it: {it}")))?;
        Ok(packed)
    }

    /// Checks `plaintext` against the statement's `entry` for its order.
    pub fn check(&self, plaintext: &Plaintext, entry: &Entry) -> Result<Received> {
        let (kind, bytes) = (plaintext.known_kind()?, plaintext.document.as_bytes());
        let mut document = Document::parse(bytes, kind)?;
        document.conform()?;
        document.body.required(&header_of(kind).join("/"))?;
        let Claims { role, content, amount, is_named, agent, ids, senders, returned } = match kind {
            Kind::Transfer => self.of_transfer(&Message::parse(bytes)?, entry)?,
            Kind::Return => self.of_return(&document, entry)?,
            _ => self.of_telling(&document, entry)?,
        };
        let commitment = Annex::Message(plaintext.salt.commit(kind.name(), &content));
        let is_for_another = self.directory.denies(&agent, &self.account)
            || (kind == Kind::Transfer && agent.ids().next().is_none());
        let faults = [
            (
                entry.annex.as_deref() != Some(&commitment),
                "it does not give its order's commitment",
            ),
            (entry.role != role, "its order is of another kind"),
            // The end of such a hold would look like a payment with no message.
            (!entry.details.is_none(), "its order has a memo or a time"),
            (amount != Some(entry.amount), "its amount or currency is not its order's"),
            (!is_named, "its ids do not give its order's reference"),
            (is_for_another, "it instructs an agent that is not this account's"),
        ];
        if let Some((_, fault)) = faults.into_iter().find(|it| it.0) {
            return Err(Error::new(fault));
        }
        let (directory, from) = (self.directory, &entry.counterparty);
        let is_anothers =
            directory.is_anothers(from, &senders) && !directory.has_had(from, &senders);
        Ok(Received {
            document,
            ids,
            senders,
            doubt: is_anothers.then(|| Error::new(ANOTHERS)),
            returned,
        })
    }

    fn of_transfer(&self, message: &Message, entry: &Entry) -> Result<Claims> {
        let it = plan::only_transaction(message)?;
        message.objection().map_or(Ok(()), Err)?;
        message.check_totals().map_err(|fault| Error::new(fault.cause))?;
        Ok(Claims {
            role: Role::Creditor,
            content: it.content,
            amount: plan::amount(it.fields, self.currency).ok(),
            is_named: it.reference == entry.reference,
            agent: it.agent,
            ids: Ids::of(it.fields),
            senders: it.senders,
            returned: None,
        })
    }

    fn of_return(&self, document: &Document, entry: &Entry) -> Result<Claims> {
        require_one(document.body.all("TxInf").count())?;
        let it = Return::all_of(document.clone())?.remove(0);
        let returned = it.original.reference().and_then(|reference| {
            let is_attempt = |created: &Option<u64>| {
                let attempt =
                    |number| Reference::of_return(self.account, reference, *created, number);
                (1..=Return::MAX_ATTEMPTS).map(attempt).any(|it| it == entry.reference)
            };
            let created = [None, it.original.created].into_iter().find(is_attempt)?;
            Some(Returned { reference, created, amount: it.original.amount(self.currency) })
        });
        Ok(Claims {
            role: Role::Receiver,
            content: document.canonical(&returns::FREE),
            amount: it.sum.units(self.currency),
            is_named: returned.is_some(),
            senders: it.instructing.id_list(),
            agent: it.instructed,
            ids: it.original.ids,
            returned,
        })
    }

    fn of_telling(&self, document: &Document, entry: &Entry) -> Result<Claims> {
        require_one(Telling::count(document))?;
        let it = Telling::all_of(document.clone())?.remove(0);
        Ok(Claims {
            role: Role::Told,
            amount: Some(entry.amount),
            is_named: it.reference(self.account) == entry.reference,
            senders: it.assigner.id_list(),
            content: it.content,
            agent: it.assignee,
            ids: it.ids,
            returned: None,
        })
    }
}

/// It comes first, since each transaction would get a copy of all that they share.
fn require_one(transactions: usize) -> Result<()> {
    (transactions <= 1).then_some(()).ok_or_else(|| Error::new("it has more than one transaction"))
}

/// Where a message of this kind has its own id.
fn header_of(kind: Kind) -> [&'static str; 2] {
    match kind {
        Kind::Recall | Kind::Resolution => ["Assgnmt", "Id"],
        _ => ["GrpHdr", "MsgId"],
    }
}

impl Received {
    pub fn kind(&self) -> Kind {
        self.document.kind
    }

    /// Such as `pacs.008.001.08`.
    pub fn definition(&self) -> &str {
        &self.document.definition
    }

    /// The id that its sender gave the message.
    pub fn sent_as(&self) -> &str {
        self.document.body.required(&header_of(self.kind()).join("/")).expect("it was checked")
    }

    /// The document, with `id` in place of that.
    pub fn write(mut self, id: u128) -> String {
        let [header, field] = header_of(self.kind());
        let header = self.document.body.child_mut(header).expect("it was checked");
        header.set_text(field, format_args!("{id:032x}"));
        self.document.write()
    }
}
