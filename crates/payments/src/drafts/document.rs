//! The file that travels to an offline signer and back. Its orders are built from its readable
//! fields each time, so what a person checks is what is signed.

use std::collections::HashSet;
use std::path::Path;

use keyturn_api::Encoded;
use keyturn_chain::control::GrantPath;
use keyturn_chain::{
    AccountId, Action, Amount, Details, Height, Life, Memo, Order, Reference, Rejection, Rekeying,
    Transfer,
};
use keyturn_client::{History, Light, Payment, Point, ProvedState, ReferenceText};
use keyturn_crypto::{Hash, Owner, Signatures};
use keyturn_files::files;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::act::Act;
use super::holders::{Approvals, Signing};
use crate::{Error, Expected, Payroll, Result, Row};

/// The file's `format`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u16", into = "u16")]
pub enum Form {
    /// Its orders are short, or follow its `after`. Only earlier releases write or sign it.
    Early = 1,
    /// Its orders are long in the way of protocol version 5, so they count only where the chain
    /// refuses a repeat.
    Version5 = 2,
    /// The same, for one line with an act. A reader that knows no acts would take that for a payment.
    Act = 3,
    /// The same, for lines that are one atomic bulk.
    Atomic = 4,
}

impl From<Form> for u16 {
    fn from(form: Form) -> Self {
        form as Self
    }
}

impl TryFrom<u16> for Form {
    type Error = Rejection;

    fn try_from(number: u16) -> Result<Self, Rejection> {
        let form = [Self::Early, Self::Version5, Self::Act, Self::Atomic]
            .into_iter()
            .find(|&it| it as u16 == number);
        form.ok_or(Rejection::UnknownFormat(number))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Kind {
    #[serde(rename = "keyturn-payments")]
    Payments,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Document {
    pub(super) kind: Kind,
    pub format: Form,
    /// The genesis hash.
    pub network: Hash,
    pub sender: AccountId,
    /// Where the drafter's search began. Only earlier releases wrote one above genesis.
    #[serde(default, skip_serializing_if = "is_genesis")]
    pub since: Height,
    /// By the drafter's word, none of the payments had an outcome up to this height.
    pub unpaid_through: Height,
    pub last_valid: Height,
    /// Makes the orders long under version 4: the hash of the sender's sent record at the drafting.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<Hash>,
    /// The most payments under one signature.
    pub bulk_size: usize,
    /// Whether it withdraws its payments, and makes none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancel: bool,
    pub payments: Vec<Line>,
    /// A change of the sender's keys, in place of payments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rekey: Option<Rekey>,
    /// In place of payments, a frozen account's claim of `keys`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<Claim>,
    /// Whose signatures it takes: the sender's keys when this was drafted, unless it is a claim.
    pub keys: Owner,
    /// Those of a joint account's holders on the orders.
    #[serde(default, skip_serializing_if = "Approvals::is_empty")]
    pub approvals: Approvals,
    /// One for each order, once a sole holder has signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<Encoded<Signatures>>,
    /// All that the account had sent before `after` or `proof`. Release 0.3 wrote it, for a signer
    /// with no network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<Encoded<History>>,
    /// The sender's state at the drafting, unless it has an `after`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Encoded<ProvedState>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rekey {
    pub reference: Reference,
    pub keys: Owner,
    /// Those of the new holders, who sign first.
    #[serde(default, skip_serializing_if = "Approvals::is_empty")]
    pub proofs: Approvals,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    pub reference: Reference,
    pub grant: Encoded<GrantPath>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    /// Its line in the file of payments.
    pub line: u64,
    pub to: AccountId,
    pub amount: Amount,
    pub reference: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub memo: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<u64>,
    /// What it orders in place of a payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub act: Option<Act>,
}

fn is_genesis(height: &Height) -> bool {
    *height == Height::GENESIS
}

impl Line {
    /// It fails for a memo that is no text, since its signers could not read that.
    pub fn of(row: &Row, Payment { details, action, .. }: &Payment) -> Result<Self> {
        let (&Row { line, to, amount, .. }, reference) = (row, row.reference.as_given().to_owned());
        let memo = str::from_utf8(details.memo.as_bytes());
        let memo = memo.map_err(|_| Error::bad_input("a draft's memo must be text"))?.to_owned();
        Ok(Self {
            line,
            to,
            amount,
            reference,
            memo,
            created_ms: details.created,
            act: Act::of(action),
        })
    }
}

impl Document {
    /// One that orders nothing yet, and lasts for most of a window.
    pub(super) fn empty(light: &Light, sender: AccountId, keys: Owner, height: Height) -> Self {
        Self {
            kind: Kind::Payments,
            format: Form::Version5,
            network: light.network(),
            sender,
            since: Height::GENESIS,
            unpaid_through: height,
            last_valid: light.last_valid(height),
            after: None,
            bulk_size: Order::MAX_MEMBERS,
            cancel: false,
            payments: Vec::new(),
            rekey: None,
            claim: None,
            approvals: Approvals::default(),
            keys,
            signatures: Vec::new(),
            history: None,
            proof: None,
        }
    }

    /// The document, and its payments.
    pub fn read(path: &Path) -> Result<(Self, Payroll)> {
        let document: Self = files::read_json(path, "a file from `payment draft`")?;
        document.payroll(path).map(|payroll| (document, payroll))
    }

    /// Its payments. An error names it as `path`.
    pub fn payroll(&self, path: &Path) -> Result<Payroll> {
        let bad = |cause: &str| Error::bad_input(format_args!("{}: {cause}", path.display()));
        if !(1..=Order::MAX_MEMBERS).contains(&self.bulk_size) {
            return Err(bad("bulk_size must be from 1 to 256"));
        }
        let kinds = [self.rekey.is_some(), self.claim.is_some(), !self.payments.is_empty()];
        if kinds.into_iter().filter(|&has| has).count() > 1 {
            return Err(bad("it has more than one of payments, a rekey and a claim"));
        }
        if self.history.as_ref().zip(self.after).is_some_and(|(it, after)| it.0.hash() != after) {
            return Err(bad("the file was changed: its history does not lead to its `after`"));
        }
        match self.keys.sole() {
            Some(_) if !self.approvals.is_empty() => {
                return Err(bad("only a joint account's draft has `approvals`"));
            }
            None if !self.signatures.is_empty() => {
                return Err(bad("a joint account's draft has no `signatures`"));
            }
            _ => {}
        }
        let has_details = |line: &Line| line.created_ms.is_some() || !line.memo.is_empty();
        let is_mixed = match self.format {
            Form::Early => self.cancel || self.payments.iter().any(has_details),
            Form::Version5 => self.after.is_some(),
            Form::Act => self.after.is_some() || self.cancel || self.payments.len() != 1,
            Form::Atomic => self.after.is_some() || self.cancel || self.new_keys().is_some(),
        };
        let is_misplaced = |line: &Line| line.act.is_some() != (self.format == Form::Act);
        if is_mixed
            || (self.format != Form::Atomic && self.payments.iter().any(is_misplaced))
            || (self.cancel && self.new_keys().is_some())
        {
            return Err(bad("the file was changed: it has fields that do not go together"));
        }
        let accepts = |line: &Line| matches!(line.act, Some(Act::Accept { .. }));
        let settles_terms = self.format == Form::Atomic && self.payments.iter().any(accepts);
        let parse = if settles_terms || self.cancel { str::parse } else { ReferenceText::ordinary };
        let (mut payroll, mut seen) = (Payroll::default(), HashSet::new());
        for &Line { line, to, amount, ref reference, ref memo, created_ms: created, ref act } in
            &self.payments
        {
            let text = parse(reference).map_err(bad)?;
            let row = Row { line, padded: text.padded(), reference: text, to, amount };
            if !seen.insert(row.reference.reference()) {
                return Err(bad(&format!("two payments have the reference {reference:?}")));
            }
            let memo = Memo::new(memo.as_bytes()).map_err(|error| bad(&error.to_string()))?;
            match act {
                _ if self.cancel => payroll.push_cancel(row, created),
                Some(act) => {
                    let action = act.clone().action(to, amount);
                    let reference = row.reference.reference();
                    let order = Order::new(self.sender, reference, self.last_valid, action);
                    let (_, party, moved) = order.effect();
                    if (party, moved) != (to, amount) {
                        return Err(bad(&format!(
                            "the file was changed: by its `act`, line {line} must have the `to` \
                             {party} and the `amount` {moved}"
                        )));
                    }
                    payroll.push_action(row, order.action, Details { created, memo });
                }
                None => payroll.push(row, Details { created, memo }),
            }
        }
        if self.format == Form::Atomic {
            payroll.make_atomic()?;
        }
        Ok(payroll)
    }

    /// It fails for a change of keys that too few of the new holders have signed.
    pub(super) fn orders(&self, payroll: &Payroll) -> Result<Vec<Order>> {
        let change = self.change_of_keys()?;
        let payments = payroll.payments.iter().chain(&change);
        let orders = match self.format {
            Form::Atomic => Vec::from_iter(payroll.atomic_order(self.sender, self.last_valid)),
            _ => Payment::orders(payments, self.sender, self.last_valid, self.bulk_size),
        };
        Ok(match (self.format, self.after) {
            (Form::Version5 | Form::Act | Form::Atomic, _) => {
                orders.into_iter().map(|it| Order { life: Life::Long, ..it }).collect()
            }
            (Form::Early, Some(sent)) => Order::in_a_row(sent, orders).collect(),
            (Form::Early, None) => orders,
        })
    }

    /// Whether its orders may live for more than a window.
    pub fn is_long(&self) -> bool {
        self.format != Form::Early || self.after.is_some()
    }

    pub fn change_of_keys(&self) -> Result<Option<Payment>> {
        if let Some(Claim { reference, grant }) = &self.claim {
            let action = Action::Claim { keys: self.keys.clone(), grant: grant.0.clone() };
            return Ok(Some(Payment::new(*reference, action)));
        }
        let Some(Rekey { reference, keys, proofs }) = &self.rekey else { return Ok(None) };
        let statements = &[Rekeying { account: self.sender, reference: *reference, keys }];
        let proof = Signing { owner: keys, network: self.network, statements }.join(proofs)?;
        let action = Action::Rekey { keys: keys.clone(), proof: proof[0].clone() };
        Ok(Some(Payment::new(*reference, action)))
    }

    /// What its first order follows, if that is long.
    pub fn start(&self) -> Option<Point> {
        self.after.map(|hash| Point { height: self.unpaid_through, hash })
    }

    /// Whether it is one payment, under a reference that the account cannot have used before version 5 left
    /// it the hash `frozen`.
    pub fn is_fresh(&self, payroll: &Payroll, frozen: Hash) -> bool {
        matches!(&payroll.payments[..], [only] if History::is_fresh(only.reference(), frozen))
    }

    /// A change of keys moves all the money, whatever figures are expected.
    pub fn check_expected(&self, expected: &Expected, payroll: &Payroll) -> Result<()> {
        if self.new_keys().is_some() && expected.is_given() {
            let cause = "payments are expected, and the file gives the account to other keys";
            return Err(Error::bad_input(cause));
        }
        expected.check(payroll)
    }

    pub fn is_empty(&self) -> bool {
        self.payments.is_empty() && self.new_keys().is_none()
    }

    /// The keys that the account is to get.
    pub fn new_keys(&self) -> Option<&Owner> {
        self.rekey.as_ref().map(|it| &it.keys).or(self.claim.as_ref().map(|_| &self.keys))
    }

    /// The account that it opens, and that account's keys.
    pub fn opening(&self) -> Option<(AccountId, &Owner)> {
        match &self.payments[..] {
            [Line { to, act: Some(Act::Open { keys, .. }), .. }] => Some((*to, keys)),
            _ => None,
        }
    }

    /// Fails if the file was changed after anyone signed it.
    pub fn check_signatures(&self, payroll: &Payroll) -> Result<()> {
        let network = self.network;
        if let Some(Rekey { reference, keys, proofs }) = &self.rekey {
            let statements = &[Rekeying { account: self.sender, reference: *reference, keys }];
            Signing { owner: keys, network, statements }.check(proofs)?;
        }
        if !self.approvals.is_empty() {
            let statements = &self.orders(payroll)?;
            Signing { owner: &self.keys, network, statements }.check(&self.approvals)?;
        }
        if self.signatures.is_empty() { Ok(()) } else { self.transfers(payroll).map(drop) }
    }

    /// The signed orders, if all signatures are there and valid.
    pub fn transfers(&self, payroll: &Payroll) -> Result<Vec<Transfer>> {
        let (network, orders) = (self.network, self.orders(payroll)?);
        let signatures = if self.keys.sole().is_some() || self.is_empty() {
            let signatures = Vec::from_iter(self.signatures.iter().map(|it| it.0.clone()));
            let is_valid = |(order, by)| self.keys.verify(&network, order, by).is_ok();
            let is_signed = orders.len() == signatures.len()
                && orders.par_iter().zip(&signatures).all(is_valid);
            is_signed.then_some(signatures).ok_or_else(|| {
                Error::bad_input("the file is not signed, or was changed afterwards")
            })?
        } else {
            Signing { owner: &self.keys, network, statements: &orders }.join(&self.approvals)?
        };
        let signed = orders.into_iter().zip(signatures);
        Ok(signed.map(|(order, signatures)| Transfer { order, signatures }).collect())
    }

    pub fn require_network(&self, network: Hash) -> Result<()> {
        let other = format!("the payments are for another network, {}", self.network);
        if self.network == network { Ok(()) } else { Err(Error::bad_input(other)) }
    }
}
