//! The mesh's periodic work, and its door.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::time::Instant;

use super::Mesh;
use super::fault::Fault;
use super::frame::Signal;
use super::identity::{Credentials, Prover};
use super::limits::{ACCEPT_BURST, ACCEPTS_A_TICK, Allowance, DEAR_STEPS_A_TURN, TICK};
use super::link::{Link, LinkId};

impl Mesh {
    pub(super) fn accept(&mut self) {
        while self.has_callers && self.accepts_left > 0 {
            match self.listener.accept() {
                Ok((socket, remote)) => {
                    self.accepts_left -= 1;
                    self.open(socket, remote, None);
                    self.shed_handshakes();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.has_callers = false,
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    self.accepts_left = 0;
                }
            }
        }
    }

    pub(super) fn tick(&mut self) {
        self.next_tick = Instant::now() + TICK;
        self.accepts_left = (self.accepts_left + ACCEPTS_A_TICK).min(ACCEPT_BURST);
        let routed: HashSet<_> = self.routes.values().flatten().copied().collect();
        for id in self.links.keys().copied().collect::<Vec<_>>() {
            self.review(id, |link, credentials, _| link.tick(credentials));
            if !routed.contains(&id) {
                self.step(id, Self::retire);
            }
        }
        self.queue_proofs();
        self.shed_memory();
        let linked = self.linked();
        self.use_learned();
        self.gossip(&linked);
        self.dialer.tick(self.poll.registry(), &linked);
    }

    /// A peer's new proof waits for this, so that it costs one verification a tick at most.
    pub(super) fn queue_proofs(&mut self) {
        let (credentials, prover) = (&self.credentials, self.prover.as_ref());
        let due = self.links.iter().filter(|(_, link)| link.has_proof_work(credentials, prover));
        self.to_prove = due.map(|(id, _)| *id).collect();
    }

    pub(super) fn prove(&mut self) {
        for id in self.to_prove.split_off(self.to_prove.len().saturating_sub(DEAR_STEPS_A_TURN)) {
            self.review(id, Link::refresh_proofs);
        }
    }

    /// Takes a step that may change who the peer is.
    fn review(
        &mut self,
        id: LinkId,
        act: impl FnOnce(&mut Link, &Credentials, Option<&Prover>) -> Result<(), Fault>,
    ) {
        self.step(id, |mesh, id| {
            let link = mesh.links.get_mut(&id).ok_or(Fault::Closed)?;
            let before = link.peer();
            act(link, &mesh.credentials, mesh.prover.as_ref())?;
            if link.peer() != before {
                mesh.reroute();
            }
            Ok(())
        });
    }

    /// Winds down a link that another link to the same process has replaced.
    ///
    /// The two ends may see two links come up in different orders, so the end with the lower
    /// TLS key chooses and the other follows. Each reads on until the other is done.
    fn retire(&mut self, id: LinkId) -> Result<(), Fault> {
        let is_routed = self.routes.values().any(|ids| ids.contains(&id));
        let own = self.tls.key;
        let link = self.link(id)?;
        let is_drained = link.channel.is_flushed();
        let Some(session) = link.session.as_ref().filter(|it| it.greeting.is_some()) else {
            return Ok(());
        };
        if is_routed || !is_drained {
            return Ok(());
        }
        if session.done_sent {
            return if session.done_received { Err(Fault::Replaced) } else { Ok(()) };
        }
        if session.done_received || own < session.instance.tls {
            link.signal(&Signal::Done);
            link.session.iter_mut().for_each(|session| session.done_sent = true);
        }
        Ok(())
    }

    /// Callers that say nothing make room for newer ones.
    fn shed_handshakes(&mut self) {
        let callers = self.links.iter().rev();
        let callers = callers.filter(|(_, link)| link.dialed.is_none() && link.peer().is_none());
        let oldest: Vec<_> = callers.skip(self.descriptors.handshakes).map(|(id, _)| *id).collect();
        oldest.into_iter().for_each(|id| self.close(id, Fault::Full("handshake")));
    }

    fn shed_memory(&mut self) {
        let known = Allowance::known(&self.genesis, &self.credentials);
        loop {
            let held = self.links.iter();
            let held = held.map(|(id, link)| (link.channel.held_bytes(), *id));
            let total: usize = held.clone().map(|(bytes, _)| bytes).sum();
            match held.max() {
                Some((_, id)) if total > known.held_bytes() => {
                    self.close(id, Fault::Full("large message"));
                }
                _ => return,
            }
        }
    }
}
