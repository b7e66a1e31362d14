//! A message from another bank, which may be hostile. The chain checks nothing of what it says.

use itertools::Itertools;
use keyturn_chain::{AccountId, Annex, Entry, Reference, Role};

use crate::directory::Agent;
use crate::tree::Document;
use crate::{
    Currency, Directory, Error, Ids, Kind, Message, Plaintext, Result, Return, Telling, plan,
    returns,
};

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
}

impl Recipient<'_> {
    /// Checks `plaintext` against the statement's `entry` for its order.
    pub fn check(&self, plaintext: &Plaintext, entry: &Entry) -> Result<Received> {
        let (kind, bytes) = (plaintext.known_kind()?, plaintext.document.as_bytes());
        let mut document = Document::parse(bytes, kind)?;
        document.conform()?;
        document.body.required(&header_of(kind).join("/"))?;
        let (role, content, amount, is_named, agent, ids): (_, _, _, _, Agent, _) = match kind {
            Kind::Transfer => {
                let message = Message::parse(bytes)?;
                let it = plan::only_transaction(&message)?;
                message.objection().map_or(Ok(()), Err)?;
                message.check_totals().map_err(|fault| Error::new(fault.cause))?;
                let amount = plan::amount(it.fields, self.currency).ok();
                let is_named = it.reference == entry.reference;
                (Role::Creditor, it.content, amount, is_named, it.agent, Ids::of(it.fields))
            }
            Kind::Return => {
                let it = Return::all_of(document.clone())?.into_iter().exactly_one();
                let it = it.map_err(|_| Error::new("it has more than one transaction"))?;
                let is_attempt = |original| {
                    let attempts =
                        (1..=Return::MAX_ATTEMPTS).cartesian_product([None, it.original.created]);
                    attempts.into_iter().any(|(number, created)| {
                        Reference::of_return(self.account, original, created, number)
                            == entry.reference
                    })
                };
                let is_named = it.original.reference().is_some_and(is_attempt);
                let (content, amount) =
                    (document.canonical(&returns::FREE), it.sum.units(self.currency));
                (Role::Receiver, content, amount, is_named, it.instructed, it.original.ids)
            }
            _ => {
                let it = Telling::all_of(document.clone())?.into_iter().exactly_one();
                let it = it.map_err(|_| Error::new("it has more than one transaction"))?;
                let is_named = it.reference(self.account) == entry.reference;
                (Role::Told, it.content, Some(entry.amount), is_named, it.assignee, it.ids)
            }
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
        match faults.into_iter().find(|it| it.0) {
            Some((_, fault)) => Err(Error::new(fault)),
            None => Ok(Received { document, ids }),
        }
    }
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
