//! All references under which one payment can have had an outcome, and which of those outcomes counts.
//!
//! Paying, cancelling and every look-up take both from here. Both clients are held to the cases in
//! `golden/names.json`.

use std::collections::HashSet;

use itertools::Itertools;
use keyturn_chain::{Entry, Outcome, Reference};
use keyturn_crypto::ProtocolVersion;

use crate::{ReferenceText, is_entry_of_transaction};

/// The names of one payment on one network.
#[derive(Debug, Clone, Copy)]
pub struct Names<'a> {
    own: Reference,
    text: Option<&'a ReferenceText>,
    more: &'a [Reference],
    /// The protocol version of the network's genesis, which tells what releases can have paid there.
    first_version: ProtocolVersion,
}

/// Of several outcomes under a payment's names, the greatest is its answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// This comes first, since money that has moved must never be reported as unpaid.
    has_taken_effect: bool,
    is_alike: bool,
    is_own: bool,
}

impl Rank {
    /// The order `is_alike` unless it is known to differ from the payment. It `is_own` if the chain answers a
    /// repeat with it, since it has the payment's own reference.
    pub fn of(outcome: Outcome, is_alike: bool, is_own: bool) -> Self {
        Self { has_taken_effect: !outcome.is_rejected(), is_alike, is_own }
    }
}

impl<'a> Names<'a> {
    /// The first version of a network on which every release can have paid.
    pub const ANY_NETWORK: ProtocolVersion = ProtocolVersion(1);

    pub fn of(text: &'a ReferenceText, first_version: ProtocolVersion) -> Self {
        Self { own: text.reference(), text: Some(text), more: &[], first_version }
    }

    /// Those of a payment that has no text, and so no other spelling.
    pub fn only(own: Reference) -> Self {
        Self { own, text: None, more: &[], first_version: ProtocolVersion::V7 }
    }

    /// With spellings that only its file or its message shows.
    pub fn and(self, more: &'a [Reference]) -> Self {
        Self { more, ..self }
    }

    /// The reference of its new orders.
    pub fn own(self) -> Reference {
        self.own
    }

    pub fn text(self) -> Option<&'a ReferenceText> {
        self.text
    }

    /// The other spellings that are few enough to ask a node for.
    pub fn usual(self) -> Vec<Reference> {
        self.with_more(self.text.map(ReferenceText::former).unwrap_or_default())
    }

    /// Those of [`Self::usual`] under which a release pays from protocol version 5 on. Release 0.4.0 took a text
    /// in quotes, and cannot run a network that began after version 5.
    pub fn usual_in_log(self) -> Vec<Reference> {
        let mut spellings = self.text.map(ReferenceText::other_spellings).unwrap_or_default();
        let quoted = self.text.filter(|_| self.first_version <= ProtocolVersion::V5);
        spellings.extend(quoted.map(ReferenceText::in_quotes));
        self.with_more(spellings)
    }

    fn with_more(self, mut spellings: Vec<Reference>) -> Vec<Reference> {
        spellings.extend(self.more);
        spellings.retain(|it| *it != self.own);
        spellings.sort_unstable();
        spellings.dedup();
        spellings
    }

    /// Whether it has [rare](Self::rare) spellings.
    pub fn has_rare(self) -> bool {
        self.first_version < ProtocolVersion::V7 && self.text.is_some_and(ReferenceText::has_bic)
    }

    /// Up to 2,367 more spellings of a BIC, under which releases up to 0.4.1 paid. A payer first finds out which
    /// of them its account has used.
    pub fn rare(self) -> impl Iterator<Item = Reference> + use<> {
        self.text
            .filter(|_| self.has_rare())
            .map(ReferenceText::rare_spellings)
            .into_iter()
            .flatten()
    }

    /// About a thousand with the spaces of a column. Only release 0.1 paid under those, and it knows no protocol
    /// version above 2.
    pub fn columns(self) -> impl Iterator<Item = Reference> + use<> {
        let text = self.text.filter(|_| self.first_version < ProtocolVersion::V3);
        text.map(ReferenceText::in_columns).into_iter().flatten()
    }

    /// The reference of the transaction that its text would name with a member id. An order there is this
    /// payment's only if it [is a transaction's](crate::is_of_transaction), or a [claim](crate::Claim) has the
    /// payment's own reference.
    pub fn namesake(self) -> Option<Reference> {
        self.text?.namesake()
    }

    /// The reference of the transaction that a claim under its own reference stands for. Such a claim is rejected
    /// whatever becomes of that transaction, so it is no outcome.
    pub fn claimant(self) -> Option<Reference> {
        Some(self.text?.transaction()?.reference()).filter(|it| *it != self.own)
    }

    /// Every reference that it can have, its own first and its [namesake](Self::namesake) last.
    pub fn all(self) -> Vec<Reference> {
        let many = self.rare().chain(self.columns()).chain(self.namesake());
        [self.own].into_iter().chain(self.usual()).chain(many).unique().collect()
    }

    /// Tells whether an entry of a statement has one of these names. It does not ask whose order that was.
    pub fn matcher(self) -> impl Fn(&Entry) -> bool + use<> {
        let (all, namesake) = (HashSet::<_>::from_iter(self.all()), self.namesake());
        let first_version = self.first_version;
        move |entry| match Some(entry.reference) == namesake {
            true => is_entry_of_transaction(entry, first_version),
            false => all.contains(&entry.reference),
        }
    }
}
