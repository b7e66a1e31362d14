//! A recall, camt.056, and its answer, camt.029. They move no money.

use itertools::Itertools;
use keyturn_chain::{AccountId, Action, Message, Purpose, Reference};
use keyturn_crypto::MemberSecret;

use crate::answer::each;
use crate::directory::Agent;
use crate::tree::{Document, Element, Node};
use crate::{Directory, Error, Ids, Kind, MAX_BYTES, Original, Plaintext, Result};

/// What a resend may change. No commitment covers these, and this list never changes.
pub(crate) const FREE: [&str; 3] = ["Assgnmt/Id", "Assgnmt/CreDtTm", "CtrlData"];

/// With the assignment's id, these name a transaction that has no id of its own.
const QUOTED: [&str; 5] =
    ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR", "OrgnlClrSysRef"];

/// The element that groups transactions, that of a transaction, and that of its id.
fn names(kind: Kind) -> [&'static str; 3] {
    match kind {
        Kind::Recall => ["Undrlyg", "TxInf", "CxlId"],
        _ => ["CxlDtls", "TxInfAndSts", "CxlStsId"],
    }
}

/// One transaction of such a message.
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
    pub(crate) assigner: Agent,
    pub(crate) assignee: Agent,
    /// The one that the transaction itself names, which may have no ids.
    own_assignee: Agent,
}

impl Telling {
    /// How many transactions `document` has.
    pub(crate) fn count(document: &Document) -> usize {
        let [outer, inner, _] = names(document.kind);
        document.body.all(outer).flat_map(|it| it.all(inner)).count()
    }

    pub(crate) fn all_of(document: Document) -> Result<Vec<Self>> {
        let [outer, inner, _] = names(document.kind);
        let lacks = || Error::new(format_args!("each {outer} needs a {inner}"));
        let count = Self::count(&document);
        if document.body.field("CtrlData/NbOfTxs")?.is_some_and(|it| it.parse() != Ok(count)) {
            return Err(Error::new(format_args!("NbOfTxs should be {count}")));
        } else if count == 0 {
            return if document.kind == Kind::Recall {
                Err(lacks())
            } else {
                Ok(vec![Self::of(document)?])
            };
        }
        let ((shell, groups), mut parts) = (document.split(outer), Vec::new());
        shell.require_copies(count)?;
        let groups = Vec::from_iter(groups.into_iter().map(|mut it| (it.take_all(inner), it)));
        for ((place, transactions), group) in &groups {
            if transactions.is_empty() {
                return Err(lacks());
            }
            parts.extend(transactions.iter().map(|it| (group, *place, it)));
        }
        let mut bytes = 0;
        let all = each(parts, |(group, place, transaction)| {
            let mut group = group.clone();
            group.nodes.insert(place, Node::Element(transaction.clone()));
            let mut document = shell.with(group);
            if count > 1 {
                document.body.remove("CtrlData");
            }
            let it = Self::of(document)?;
            bytes += it.xml.len();
            let too_long =
                || Error::new("each is delivered with all that they share, so send it in parts");
            (bytes <= 2 * MAX_BYTES).then_some(it).ok_or_else(too_long)
        })?;
        match all.iter().map(|it| &it.id).all_unique() {
            true => Ok(all),
            false => Err(Error::new("two of its transactions have the same ids")),
        }
    }

    /// `document` has one transaction, or none.
    fn of(mut document: Document) -> Result<Self> {
        let [outer, inner, own] = names(document.kind);
        let definition = document.definition.clone();
        let (xml, body, nothing) =
            (document.write_to_deliver()?, &document.body, Element::default());
        let transaction = body.all(outer).flat_map(|it| it.all(inner)).next().unwrap_or(&nothing);
        let assignment = body.required(FREE[0])?;
        let id = match transaction.field(own)? {
            Some(id) => id.to_owned(),
            None => {
                let quoted = QUOTED.iter().filter_map(|it| transaction.field(it).transpose());
                [Ok(assignment)]
                    .into_iter()
                    .chain(quoted)
                    .process_results(|mut it| it.join("\n"))?
            }
        };
        let assignee = Agent::at(body, "Assgnmt/Assgne/Agt")?;
        if assignee.ids().next().is_none() {
            return Err(Error::new("it needs a BIC or a member id in Assgnmt/Assgne/Agt"));
        }
        let own = if document.kind == Kind::Recall { "Assgne" } else { "Assgne/Agt" };
        Ok(Self {
            own_assignee: Agent::at(transaction, own).unwrap_or_default(),
            assigner: Agent::at(body, "Assgnmt/Assgnr/Agt").unwrap_or_default(),
            kind: document.kind,
            message: (assignment.to_owned(), definition),
            xml,
            content: document.canonical(&FREE),
            id,
            ids: Original::read(transaction, None)?.ids,
            assignee,
        })
    }

    /// The id and the version of its message.
    pub fn message(&self) -> (&str, &str) {
        (&self.message.0, &self.message.1)
    }

    /// The account that its assignee has now.
    pub fn receiver(&self, directory: &Directory) -> Result<AccountId> {
        let account = directory.account(&self.assignee).map_err(|fault| Error::new(fault.cause))?;
        match directory.account(&self.own_assignee).is_ok_and(|it| it != account) {
            true => Err(Error::new("a transaction's Assgne is another bank than its message's")),
            false => Ok(account),
        }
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
