//! A recall, camt.056, and its answer, camt.029. They move no money.

use itertools::Itertools;
use keyturn_chain::{AccountId, Action, Message, Purpose, Reference};
use keyturn_crypto::MemberSecret;

use crate::directory::Agent;
use crate::tree::{Document, Element};
use crate::{Directory, Error, Ids, Kind, Original, Plaintext, Result};

/// What a resend may change. No commitment covers these, and this list never changes.
pub(crate) const FREE: [&str; 2] = ["Assgnmt/Id", "Assgnmt/CreDtTm"];

#[derive(Debug, Clone)]
pub struct Telling {
    kind: Kind,
    /// The id and the version of its message.
    message: (String, String),
    xml: String,
    pub(crate) content: String,
    /// With its kind and its receiver, this names it.
    id: String,
    pub ids: Ids,
    pub(crate) assignee: Agent,
}

impl Telling {
    /// `kind` is [`Kind::Recall`] or [`Kind::Resolution`].
    pub fn parse(bytes: &[u8], kind: Kind) -> Result<Self> {
        Self::of(&Document::parse(bytes, kind)?)
    }

    pub(crate) fn of(document: &Document) -> Result<Self> {
        let [outer, inner, own] = match document.kind {
            Kind::Recall => ["Undrlyg", "TxInf", "CxlId"],
            _ => ["CxlDtls", "TxInfAndSts", "CxlStsId"],
        };
        let (body, nothing) = (&document.body, Element::default());
        let transaction = body.all(outer).flat_map(|it| it.all(inner)).at_most_one();
        let transaction =
            transaction.map_err(|_| Error::new("it may have only one transaction"))?;
        if transaction.is_none() && document.kind == Kind::Recall {
            return Err(Error::new("it needs Undrlyg/TxInf"));
        }
        let (transaction, assignment) = (transaction.unwrap_or(&nothing), body.required(FREE[0])?);
        let id = transaction.field(own)?.unwrap_or(assignment).to_owned();
        let assignee = Agent::at(body, "Assgnmt/Assgne/Agt")?;
        if assignee.ids().next().is_none() {
            return Err(Error::new("it needs a BIC or a member id in Assgnmt/Assgne/Agt"));
        }
        let ids = Original::read(transaction, None)?.ids;
        let (message, content) =
            ((assignment.to_owned(), document.definition.clone()), document.canonical(&FREE));
        Ok(Self {
            kind: document.kind,
            message,
            xml: document.write_to_deliver()?,
            content,
            id,
            ids,
            assignee,
        })
    }

    /// The id and the version of its message.
    pub fn message(&self) -> (&str, &str) {
        (&self.message.0, &self.message.1)
    }

    /// The account that its assignee has now.
    pub fn receiver(&self, directory: &Directory) -> Result<AccountId> {
        directory.account(&self.assignee).map_err(|fault| Error::new(fault.cause))
    }

    /// The accounts to which an earlier send may have delivered it.
    pub fn receivers(&self, directory: &Directory) -> Vec<AccountId> {
        directory.accounts_ever(&self.assignee)
    }

    pub fn reference(&self, receiver: AccountId) -> Reference {
        Reference::of_telling(self.kind.name(), receiver, &self.id)
    }

    pub fn order(
        &self,
        sender: AccountId,
        receiver: AccountId,
        secret: &MemberSecret,
    ) -> (Action, Plaintext) {
        let salt = secret.salt(&sender.0, &self.reference(receiver).0);
        let commitment = salt.commit(self.kind.name(), &self.content);
        let message = Message { receiver, commitment, purpose: Purpose::Tell };
        (Action::Message(message.into()), Plaintext::of(salt, self.kind, self.xml.clone()))
    }
}
