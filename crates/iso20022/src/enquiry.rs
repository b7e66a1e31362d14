//! A pacs.028, which asks what has become of payments.

use itertools::Itertools;
use keyturn_chain::AccountId;

use crate::answer::each;
use crate::directory::Agent;
use crate::tree::{Document, Element};
use crate::{Directory, Error, Kind, Original, Result};

/// One transaction of a pacs.028.
#[derive(Debug, Clone)]
pub struct Enquiry {
    pub original: Original,
    instructing: Agent,
    instructed: Agent,
}

/// Whose payment a bank asks about. One that passes a payment on has two under one UETR.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Asked {
    Own,
    /// One that any of these accounts has made to it.
    From(Vec<AccountId>),
    /// The same, unless it has an order of its own under that reference. It may then mean either.
    Either(Vec<AccountId>),
}

impl Enquiry {
    pub(crate) fn all_of(Document { body, .. }: &Document) -> Result<Vec<Self>> {
        let (groups, nothing) = (Vec::from_iter(body.all("OrgnlGrpInf")), Element::default());
        let read = |transaction: &Element, group| {
            Ok(Self {
                original: Original::read(transaction, group)?,
                instructing: Agent::inherited(transaction, body, "InstgAgt")?,
                instructed: Agent::inherited(transaction, body, "InstdAgt")?,
            })
        };
        let only = groups.iter().copied().exactly_one().ok();
        match &Vec::from_iter(body.all("TxInf"))[..] {
            [] => each(&groups, |group| read(&nothing, Some(group))),
            transactions => each(transactions, |it| read(it, only)),
        }
    }

    /// The kind that it asks about, if that only quotes a payment's ids and has a status of its own.
    pub fn other_kind(&self) -> Option<Kind> {
        let kind = Kind::within(&self.original.definition.as_ref()?.to_ascii_lowercase());
        kind.filter(|it| matches!(it, Kind::Return | Kind::Recall | Kind::Resolution))
    }

    /// What it means if `account` asks. The instructing agent may be that of the payment, or of the request.
    pub fn asked(&self, account: &AccountId, directory: &Directory) -> Result<Asked> {
        let is_own = |agent: &Agent| {
            agent.ids().any(|id| directory.may_be_of(account, id))
                || directory.accounts_ever(agent).contains(account)
        };
        let debtor = &self.original.debtor_agent;
        let (instructors, debtors) =
            (directory.accounts_ever(&self.instructing), directory.accounts_ever(debtor));
        let is_onward = || {
            let next = directory.accounts_ever(&self.instructed);
            !next.is_empty() && next.iter().all(|it| it != account && !debtors.contains(it))
        };
        let instructs = is_own(&self.instructing);
        // The paid bank has asked, and this one passes that request on as it came.
        let is_passed_on = debtor.ids().any(|id| directory.may_be_of(account, id))
            && (self.instructed.ids().next().is_none() || is_own(&self.instructed));
        Ok(if !instructs && !instructors.is_empty() && !is_passed_on {
            Asked::From(instructors)
        } else if debtor.ids().next().is_none() || is_own(debtor) || (instructs && is_onward()) {
            Asked::Own
        } else if !debtors.is_empty() {
            Asked::Either(debtors)
        } else if instructs || !directory.has_agent(account) {
            Asked::Own
        } else {
            return Err(Error::new(
                "DbtrAgt is not listed, so name the bank that paid in InstgAgt",
            ));
        })
    }
}
