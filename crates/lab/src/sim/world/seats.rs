//! What the judge needs to know of a machine's seat, and the move of a validator to another machine.

use keyturn_chain::control::{Control, Word};
use keyturn_chain::{Height, SeatId, Vote};
use keyturn_protocol::{Done, Input, Released};

use super::{Simulation, trace};
use crate::sim::judge::{Signatory, Verdict};

/// A claim that has waited for this many blocks counts as a stall.
const CLAIM_BLOCKS: u64 = 20;

impl Simulation {
    /// Copies the home of `machine` to a new one, which is not started. Both stay honest.
    pub fn copy_home(&mut self, machine: usize) -> usize {
        let first = &self.machines[machine];
        let mut disk = first.disk.backup();
        disk.log.is_copy = true;
        let copy = self.add_machine(first.validator, first.keyring.clone());
        trace!(self, Story, "m{copy} gets a copy of the home of m{machine}");
        self.machines[copy].disk = disk;
        copy
    }

    /// Whether the chain names the process that runs on `machine`, or its signer.
    pub fn holds_seat(&self, machine: usize) -> bool {
        let named = self.judge.seats.id_at(self.machines[machine].validator, self.height().next());
        named.is_some() && named == self.starts_of(machine).pop()
    }

    /// Ends [`Setup::loses_claims`](crate::sim::Setup::loses_claims).
    pub fn let_claims_through(&mut self) {
        self.setup.loses_claims = false;
    }

    pub(super) fn lose_claims(&self, released: &mut Released) {
        let is_claim = |input: &Input| {
            let Input::Done(Done::Carry(bundle)) = input else { return false };
            let mut notices = bundle.controls.iter().filter_map(Control::notice);
            notices.any(|it| matches!(it.word, Word::Seat { .. }))
        };
        released.inputs.retain(|input| !(self.setup.loses_claims && is_claim(input)));
    }

    /// What the guard of `machine`, or of its signer, draws at its start.
    pub(super) fn new_id(&mut self, machine: usize) -> [u8; 16] {
        let id = (self.guard_starts.len() as u128 + 1).to_le_bytes();
        self.guard_starts.insert(SeatId(id), self.machines[machine].validator);
        id
    }

    /// Whether `height` belongs to an id that the validator of `machine` drew on another machine, or in a
    /// record that is lost.
    pub(super) fn is_stranger(&self, machine: usize, height: Height) -> bool {
        let validator = self.machines[machine].validator;
        self.judge.seats.id_at(validator, height).is_some_and(|id| {
            self.guard_starts.get(&id) == Some(&validator) && !self.starts_of(machine).contains(&id)
        })
    }

    /// Whether another machine has the same keys, and no signer stands between the two.
    pub(super) fn has_twin(&self, machine: usize) -> bool {
        let validator = self.machines[machine].validator;
        self.machines_that(|it| it.validator == validator && it.signer.is_none()).count() > 1
    }

    /// `vote` is new in the record of an honest machine, which may have it from a peer or its signer.
    pub(super) fn check_seat(&self, machine: usize, vote: &Vote) -> Verdict {
        let is_own = !self.judge.is_signed(vote);
        let Some(process) = self.process(machine).filter(|_| is_own) else { return Ok(()) };
        let has_waited = vote.statement.height >= process.chain_at_start + CLAIM_BLOCKS;
        let by = Signatory {
            starts: &self.starts_of(machine),
            has_stalled: process.resumed_in_stall || has_waited,
            is_overruled: process.is_overruled,
        };
        self.judge.seats.signed(vote, &by)
    }
}
