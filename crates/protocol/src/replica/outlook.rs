//! What a shell needs to find out, with its peers, whether the chain has a block that this node lacks.

use keyturn_chain::{Ballot, Committee, Height, ValidatorId};
use keyturn_governance::Seats;

use super::Replica;

/// The chain and the validators, as this node has them now.
pub struct Outlook<'a> {
    /// Its last committed height.
    pub tip: Height,
    /// The committee that decides the block after `tip`.
    pub committee: &'a Committee,
    pub seats: &'a Seats,
    /// The validator that its peers take it for. A follower or a standby has none.
    pub validator: Option<ValidatorId>,
    /// As [`Replica::commit_bound`] gives it.
    pub commit_bound: Option<Height>,
    pub linked: Vec<ValidatorId>,
}

impl Replica {
    /// `None` until a height is open.
    pub fn outlook(&self) -> Option<Outlook<'_>> {
        let rounds = self.rounds.as_ref()?;
        let open = &rounds.vote_set;
        Some(Outlook {
            tip: open.height.back(1),
            committee: &open.committee,
            seats: &rounds.tip.seats,
            validator: self.cx.lane(),
            commit_bound: self.commit_bound(),
            linked: self.cx.peers.validators().map(|(id, _)| id).collect(),
        })
    }

    /// A height above which this validator has signed no commit. Only a process that votes can
    /// tell, since any other may have forgotten votes, or may stand beside the one that casts them.
    pub fn commit_bound(&self) -> Option<Height> {
        let core = &self.cx.core;
        let has_signed = core.statements().any(|it| matches!(it.ballot, Ballot::Commit(_)));
        let bound = if has_signed { core.height() } else { core.height().back(1) };
        (core.is_voting() && core.is_caught_up()).then_some(bound)
    }
}
