//! Before protocol version 5 a change is final once it has locked in. So a new seat that the next
//! committee needs reports ready only if it reaches enough of that (journal/bugs/version-4-lost-its-guards.md).

use keyturn_chain::{Committee, ValidatorId};
use keyturn_crypto::Rule;

use crate::Governance;

/// The committee that the pending proposal would give, as one of its new seats must reach it.
#[derive(Debug)]
pub struct Colleagues {
    next: Committee,
    /// These cannot prove to each other who they are until they are seated, so a report stands in
    /// for the link.
    new_seats: Vec<ValidatorId>,
    /// Those that have reported ready, and the new seat that asks.
    ready: Vec<ValidatorId>,
    /// Whether the cut-off is so near that a member which has not reported is taken to be down.
    is_late: bool,
}

impl Colleagues {
    /// The members that a new seat does not reach, unless it is in a quorum without them.
    pub fn lacking(&self, reaches: impl Fn(ValidatorId) -> bool) -> Vec<ValidatorId> {
        let is_new = |id: &ValidatorId| self.new_seats.contains(id);
        let members = self.next.keyed().map(|member| member.id);
        let (mut reached, lacking): (Vec<_>, Vec<_>) =
            members.partition(|id| if is_new(id) { self.ready.contains(id) } else { reaches(*id) });
        // Of newcomers that need each other, one must report first. It may if it reaches all that are
        // ready, since those are a quorum if the proposal locks in.
        if self.is_late && !lacking.iter().any(|id| self.ready.contains(id)) {
            reached.extend(lacking.iter().copied().filter(is_new));
        }
        if self.next.is_quorum(self.next.weight_of(reached)) { Vec::new() } else { lacking }
    }
}

impl Governance {
    /// `None` unless `new_seat` gets all its keys from the pending proposal, those that are ready are
    /// no quorum without it, and the next committee will not be asked to accept.
    pub fn colleagues(&self, new_seat: ValidatorId) -> Option<Colleagues> {
        let slot = self.agenda.undecided().filter(|_| !self.has(Rule::AcceptedHandovers))?;
        slot.keys_for(new_seat)?;
        let next = self.plan(Some(slot));
        let others = next.keyed().filter(|it| it.id != new_seat);
        let mut ready = Vec::from_iter(
            others.filter(|it| self.is_ready(slot, it.id, &it.keys)).map(|it| it.id),
        );
        let is_needed = !next.is_quorum(next.weight_of(ready.iter().copied()));
        ready.push(new_seat);
        is_needed.then(|| Colleagues {
            new_seats: self.new_seats().map(|(id, _)| id).collect(),
            ready,
            is_late: self.is_near(self.epochs.cut_off_for(slot.motion.activation)),
            next,
        })
    }
}
