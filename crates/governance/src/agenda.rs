//! The proposals: open, approved and closed.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::view::{Delay, Ending, Summary};
use keyturn_chain::control::{Applicant, Change, Proposal, ProposalId, Replacement};
use keyturn_chain::{Epochs, Height, ValidatorId, Weight};
use keyturn_crypto::Keys;

/// The most closed proposals that the state keeps. All of them stay in the blocks.
const MAX_CLOSED: usize = 64;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Agenda {
    /// Oldest first, and at most one a validator.
    pub open: Vec<Motion>,
    pub slot: Option<Slot>,
    pub closed: Vec<Closed>,
    /// The first id that no validator has been given.
    next_id: ValidatorId,
}

/// A proposal that has not closed.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Motion {
    pub id: ProposalId,
    pub proposer: ValidatorId,
    pub proposal: Arc<Proposal>,
    /// The proposal's own height, until it is postponed.
    pub activation: Height,
    pub approvals: BTreeSet<ValidatorId>,
    pub cancellations: BTreeSet<ValidatorId>,
}

/// The one approved proposal.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    pub motion: Motion,
    /// The id of the first validator that it adds.
    first_id: ValidatorId,
    /// Who has reported ready for it since the last cut-off.
    pub reported: BTreeSet<ValidatorId>,
    /// Who counted as ready at the last cut-off.
    pub counted: BTreeSet<ValidatorId>,
    pub locked: bool,
    pub postponements: u64,
    pub delay: Option<Delay>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Closed {
    pub id: ProposalId,
    pub proposer: ValidatorId,
    pub summary: Summary,
    pub was_approved: bool,
    pub ending: Ending,
    pub height: Height,
}

impl Agenda {
    pub fn new(next_id: ValidatorId) -> Self {
        Self { open: Vec::new(), slot: None, closed: Vec::new(), next_id }
    }

    /// The approved proposal, then the open ones.
    pub fn live(&self) -> impl Iterator<Item = &Motion> {
        self.slot.iter().map(|slot| &slot.motion).chain(&self.open)
    }

    pub fn motion_mut(&mut self, id: ProposalId) -> Option<&mut Motion> {
        let approved = self.slot.iter_mut().map(|slot| &mut slot.motion);
        approved.chain(&mut self.open).find(|motion| motion.id == id)
    }

    /// The approved proposal, unless it has locked in.
    pub fn undecided(&self) -> Option<&Slot> {
        self.slot.as_ref().filter(|slot| !slot.locked)
    }

    pub fn locked(&self) -> Option<&Slot> {
        self.slot.as_ref().filter(|slot| slot.locked)
    }

    pub fn ending(&self, id: ProposalId) -> Option<Ending> {
        self.closed.iter().find(|closed| closed.id == id).map(|closed| closed.ending)
    }

    /// Moves the open proposal at `index` into the slot, to activate no sooner than `earliest`.
    pub fn seat(&mut self, index: usize, earliest: Height) {
        let mut slot = Slot {
            motion: self.open.remove(index),
            first_id: self.next_id,
            reported: BTreeSet::new(),
            counted: BTreeSet::new(),
            locked: false,
            postponements: 0,
            delay: None,
        };
        self.next_id.0 += slot.applicants().count() as u32;
        if slot.motion.activation < earliest {
            slot.postpone(earliest, Delay::LateApproval);
        }
        self.slot = Some(slot);
    }

    /// Seats the open proposal at `index` in place of the slot's, which goes back to the head of
    /// the open ones, to activate at least an epoch after it.
    pub fn displace(&mut self, index: usize, earliest: Height, epochs: Epochs) {
        let mut displaced = self.slot.take().expect("only a full slot is displaced").motion;
        let after = self.open[index].activation.max(earliest) + epochs.0;
        displaced.activation = displaced.activation.max(after);
        self.seat(index, earliest);
        self.open.insert(0, displaced);
    }

    /// Closes every proposal that `ends` picks.
    pub fn close(&mut self, ending: Ending, height: Height, ends: impl Fn(&Motion) -> bool) {
        let approved = self.slot.take_if(|slot| ends(&slot.motion)).map(|slot| (slot.motion, true));
        let open = self.open.extract_if(.., |motion| ends(motion)).map(|motion| (motion, false));
        for (Motion { id, proposer, proposal, .. }, was_approved) in
            approved.into_iter().chain(open)
        {
            if self.closed.len() >= MAX_CLOSED {
                // Unapproved proposals are forgotten first. One validator can make and close any
                // number of those, and must not push the approved ones out.
                let unapproved = self.closed.iter().position(|closed| !closed.was_approved);
                self.closed.remove(unapproved.unwrap_or(0));
            }
            let summary = proposal.change.summary();
            self.closed.push(Closed { id, proposer, summary, was_approved, ending, height });
        }
    }
}

impl Closed {
    /// The proposal among `all` whose activation voided this one.
    pub fn voider<'a>(&self, all: &'a [Self]) -> Option<&'a Self> {
        all.iter().find(|other| {
            (self.ending, other.ending) == (Ending::Voided, Ending::Activated)
                && other.height == self.height
        })
    }
}

impl Motion {
    pub fn replacement(&self) -> Option<&Replacement> {
        match &self.proposal.change {
            Change::Keys(replacement) => Some(replacement),
            _ => None,
        }
    }

    pub fn replaces(&self, validator: ValidatorId) -> bool {
        self.replacement().is_some_and(|new| new.validator == validator)
    }

    /// Whether it only gives new keys. From protocol version 3 such a proposal goes before a
    /// postponed one, and leaves the others open.
    pub fn renews_keys(&self) -> bool {
        match &self.proposal.change {
            Change::Access(change) => change.only_removes(),
            other => matches!(other, Change::Keys(_) | Change::Grants(_)),
        }
    }
}

impl Slot {
    pub fn change(&self) -> &Change {
        &self.motion.proposal.change
    }

    /// The validators that it adds, with their ids.
    pub fn applicants(&self) -> impl Iterator<Item = (ValidatorId, &Applicant)> {
        let added = match self.change() {
            Change::Members(members) => members.add.as_slice(),
            _ => &[],
        };
        (self.first_id.0..).map(ValidatorId).zip(added)
    }

    /// The validators to which it gives keys, with those keys.
    pub fn new_seats(&self) -> impl Iterator<Item = (ValidatorId, &Keys)> {
        let replaced = self.motion.replacement().map(|new| (new.validator, &new.keys));
        replaced.into_iter().chain(self.applicants().map(|(id, new)| (id, &new.keys)))
    }

    /// The keys that it gives to `validator`.
    pub fn keys_for(&self, validator: ValidatorId) -> Option<&Keys> {
        self.new_seats().find(|(id, _)| *id == validator).map(|(_, keys)| keys)
    }

    /// The ready weight that it takes to lock in, of a new committee that weighs `total`.
    pub fn needed(&self, total: Weight) -> Weight {
        self.motion.proposal.min_ready.gate(total)
    }

    pub fn postpone(&mut self, to: Height, delay: Delay) {
        self.motion.activation = to;
        self.postponements += 1;
        self.delay = Some(delay);
    }
}
