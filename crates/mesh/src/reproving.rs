//! When keys change, proves both ends of each link again, a few links at a time.

use keyturn_protocol::Peer;
use rand::seq::IteratorRandom;

use super::Mesh;
use super::fault::Fault;
use super::limits::{COSTLY_STEPS_A_TURN, REPROOF_TICKS};
use super::link::LinkId;

impl Mesh {
    /// Runs once a tick and at a new committee, so that a peer's proofs cost one verification a tick
    /// at most. Old links to validators take turns, since their grace period covers the wait.
    pub(super) fn queue_proofs(&mut self) {
        let (credentials, prover) = (&self.credentials, self.prover.as_ref());
        let due = self.links.iter().filter(|(_, link)| link.has_proof_work(credentials, prover));
        let (settled, pressing): (Vec<_>, Vec<_>) = due.partition(|(_, link)| {
            link.age_ticks > REPROOF_TICKS && matches!(link.peer(), Some(Peer::Validator(_)))
        });
        let turns = self.links.len().div_ceil(REPROOF_TICKS as usize);
        let settled = settled.into_iter().sample(&mut rand::rng(), turns);
        self.to_prove = settled.into_iter().chain(pressing).map(|(id, _)| *id).collect();
    }

    pub(super) fn prove(&mut self) {
        for id in self.to_prove.split_off(self.to_prove.len().saturating_sub(COSTLY_STEPS_A_TURN)) {
            self.step(id, Self::refresh_proofs);
        }
    }

    fn refresh_proofs(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let before = link.peer();
        link.refresh_proofs(&self.credentials, self.prover.as_ref())?;
        if link.peer() != before {
            self.reroute();
        }
        Ok(())
    }
}
