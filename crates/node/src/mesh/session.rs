//! What the mesh does with the bytes that a link brings.

use std::mem;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;

use keyturn_chain::Format;

use super::fault::Fault;
use super::frame::{Hello, Incoming, Signal};
use super::identity::{End, Identity};
use super::limits::MESSAGE_COST_BYTES;
use super::link::{Greeting, LinkId, Session};
use super::pulse::Pulse;
use super::{Mesh, News, tls};

impl Mesh {
    pub(super) fn receive(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let mut incoming = mem::take(&mut self.incoming);
        let read = link.channel.read(&mut self.scratch, &mut incoming);
        let bytes = *read.as_ref().unwrap_or(&0);
        link.credit -= (bytes + incoming.len() * MESSAGE_COST_BYTES) as isize;
        self.counters.received_bytes.fetch_add(bytes as u64, Relaxed);
        match &mut link.session {
            Some(session) if bytes > 0 => session.pulse.heard(),
            None if !link.channel.tls.is_handshaking() => self.begin_session(id)?,
            _ => {}
        }
        // What came before a fault still counts: a goodbye is followed by the end of the stream.
        incoming.drain(..).try_for_each(|item| self.handle(id, item))?;
        incoming.shrink_to(64);
        self.incoming = incoming;
        read?;
        let link = self.link(id)?;
        link.channel.deframer.check(&link.allowance)
    }

    fn begin_session(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let (instance, exporter) = tls::session(&link.channel.tls)?;
        if instance == self.tls.instance {
            link.dialed.into_iter().for_each(|index| self.dialer.is_own(index));
            return Err(Fault::Loop);
        }
        let own_end = End { exporter, side: link.side };
        link.session = Some(Session {
            instance,
            own_end,
            own_keys: self.prover.as_ref().map(|prover| prover.keys),
            pulse: Pulse::new(link.first_write.map(|at| at.elapsed()).unwrap_or_default()),
            identity: Identity::default(),
            greeting: None,
            done_sent: false,
            done_received: false,
        });
        link.signal(&Signal::Hello(Hello {
            format: Format,
            network: self.credentials.network,
            port: self.port,
            proof: self.prover.as_ref().map(|prover| prover.prove(own_end)),
        }));
        Ok(())
    }

    fn handle(&mut self, id: LinkId, incoming: Incoming) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let (Some(peer), Some(session)) = (link.peer(), &mut link.session) else {
            let Incoming::Signal(Signal::Hello(hello)) = incoming else {
                return Err(Fault::OutOfTurn);
            };
            return self.greet(id, hello);
        };
        let is_linked = self.routes.contains_key(&peer);
        match incoming {
            Incoming::Message(message, cargo, bytes) => {
                link.allowance.check(cargo, bytes)?;
                self.counters.received_messages.fetch_add(1, Relaxed);
                self.news.extend(is_linked.then_some(News::Message(peer, message, bytes)));
            }
            Incoming::Signal(Signal::Hello(_)) => return Err(Fault::OutOfTurn),
            Incoming::Signal(Signal::Proof(proof)) => session.identity.keep(proof),
            Incoming::Signal(Signal::Ping) => link.signal(&Signal::Pong),
            Incoming::Signal(Signal::Pong) => {
                if session.pulse.ponged() && is_linked {
                    self.news.push(News::Linked(peer, session.pulse.round_trip()));
                }
            }
            Incoming::Signal(Signal::Done) => {
                if mem::replace(&mut session.done_received, true) {
                    return Err(Fault::Misbehaved("it wrote on after it was done"));
                }
                self.reroute();
            }
        }
        Ok(())
    }

    fn greet(&mut self, id: LinkId, hello: Hello) -> Result<(), Fault> {
        if hello.network != self.credentials.network {
            return Err(Fault::OtherGenesis(hello.network));
        }
        let known = self.guest_numbers();
        let instance = self.link(id)?.session.as_ref().map(|session| session.instance);
        let sessions = self.links.values().flat_map(|link| &link.session);
        let same_process = sessions.filter(|session| Some(session.instance) == instance);
        let standing = same_process.filter_map(|session| session.identity.standing()).max();
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let session = link.session.as_mut().ok_or(Fault::OutOfTurn)?;
        if let Some(proof) = hello.proof {
            session.identity.keep(proof);
            session.identity.try_proof(&self.credentials, session.own_end.opposite())?;
            standing.into_iter().for_each(|standing| session.identity.inherit(standing));
        }
        if let Some(index) = link.dialed {
            self.dialer.found(index, session.instance);
        } else if session.identity.validator().is_some() {
            let address = SocketAddr::new(link.remote.ip().to_canonical(), hello.port);
            self.dialer.claimed(address, session.instance, |it| known.contains_key(&it));
        }
        self.hellos += 1;
        let guest = known.get(&session.instance).copied().unwrap_or(self.hellos);
        session.greeting = Some(Greeting { order: self.hellos, guest });
        self.reroute();
        Ok(())
    }
}
