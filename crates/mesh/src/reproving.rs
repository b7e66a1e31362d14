//! When keys change, proves both ends of each link again, a few links at a time.

use keyturn_protocol::Peer;
use rand::seq::IteratorRandom;

use super::Mesh;
use super::fault::Fault;
use super::frame::Signal;
use super::identity::Proof;
use super::limits::{COSTLY_STEPS_A_TURN, REPROOF_TICKS};
use super::link::LinkId;
use super::signing::Purpose;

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
        self.due.prove = settled.into_iter().chain(pressing).map(|(id, _)| *id).collect();
    }

    pub(super) fn prove(&mut self) {
        for id in self.due.prove.split_off(self.due.prove.len().saturating_sub(COSTLY_STEPS_A_TURN))
        {
            self.step(id, Self::refresh_proofs);
        }
    }

    /// Proves this node's keys again if they changed, and tries the peer's kept proof.
    fn refresh_proofs(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let before = link.peer();
        let Some(session) = &mut link.session else { return Ok(()) };
        let end = session.own_end;
        session.identity.try_proof(&self.credentials, end.opposite())?;
        session.clearance.judge_anew();
        let owed = session.owed_proof(self.prover.as_ref()).cloned();
        let change = before.zip(link.peer()).filter(|(before, now)| before != now);
        if let Some(prover) = owed {
            self.sign_then(
                (prover, Purpose::Link(id)),
                move |by| by.prove(end),
                move |mesh, proof| mesh.step(id, |mesh, id| mesh.send_proof(id, proof)),
            );
        }
        if let Some((before, now)) = change {
            self.give_up_calls_to(id);
            self.reroute_renamed(id, before, now);
        }
        Ok(())
    }

    fn send_proof(&mut self, id: LinkId, proof: Option<Proof>) -> Result<(), Fault> {
        let link = self.link(id)?;
        if let (Some(session), Some(proof)) = (&mut link.session, proof) {
            session.own_keys = Some(proof.keys);
            link.signal(&Signal::Proof(proof));
        }
        Ok(())
    }
}
