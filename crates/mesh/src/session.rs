//! What the mesh does with the bytes that a link brings.

use std::mem;
use std::net::SocketAddr;

use keyturn_chain::Format;
use keyturn_protocol::{Message, Peer};

use super::fault::Fault;
use super::frame::{Hello, Incoming, Signal};
use super::heights::HeightNews;
use super::identity::{End, Identity, Proof, Side};
use super::link::{Greeting, Link, LinkId, Session};
use super::loading::Loaders;
use super::process::{self, Instance};
use super::pulse::Pulse;
use super::routes::guest_number;
use super::signing::Purpose;
use super::{Mesh, News, tls};

impl Mesh {
    pub(super) fn receive(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let mut incoming = mem::take(&mut self.incoming);
        let read = link.channel.read(&mut self.scratch, &mut incoming);
        let bytes = *read.as_ref().unwrap_or(&0);
        link.budget.spend(bytes, incoming.len());
        self.counters.note_read(bytes);
        match &mut link.session {
            Some(session) if bytes > 0 => session.pulse.heard(),
            None if link.channel.tls.is_handshaking() => {}
            None if tls::is_for_votes(&link.channel.tls) => {
                read?;
                // Long messages may follow the peer's tag at once, and have its link's allowance.
                if incoming.is_empty() {
                    link.channel.deframer.check(&link.budget.allowance)?;
                }
                return self.join(id, incoming);
            }
            None => {
                link.held = Some(mem::take(&mut incoming));
                self.begin_session(id)?;
            }
            _ => {}
        }
        // What came before a fault still counts: a goodbye is followed by the end of the stream.
        incoming.drain(..).try_for_each(|item| self.handle(id, item))?;
        incoming.shrink_to(64);
        self.incoming = incoming;
        read?;
        let link = self.link(id)?;
        link.channel.deframer.check(&link.budget.allowance)
    }

    fn begin_session(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.link(id)?;
        let ((key, exporter), dialed) = (tls::session(&link.channel.tls)?, link.dialed);
        if key == self.tls.key {
            let dialed = self.link(id)?.dialed.take();
            dialed.into_iter().for_each(|target| self.dialer.found_this_node(target));
            return Err(Fault::Loop);
        }
        // The dialer only wanted to see who answers, and the link that exists is not disturbed.
        let expected = dialed.and_then(|target| self.dialer.expected(target, key));
        if expected.is_some_and(|instance| guest_number(&self.links, instance).is_some()) {
            return Err(Fault::Redundant);
        }
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let dialect = tls::dialect(&link.channel.tls)?;
        let own_end = End { exporter, side: link.side };
        let round_trip = link.first_write.map(|at| at.elapsed()).unwrap_or_default();
        let is_seated = self.prover.is_some();
        let hello = move |mesh: &mut Self, proof: Option<Proof>| {
            let session = Session {
                instance: Instance { tls: key, lattice: None },
                dialect,
                own_end,
                // It does not name a new seat's keys, so it proves them again once it is seated.
                own_keys: proof.as_ref().filter(|_| is_seated).map(|proof| proof.keys),
                pulse: Pulse::new(round_trip),
                identity: Identity::default(),
                clearance: Default::default(),
                loaders: Loaders { this_node: mesh.is_loading, peer: false },
                greeting: None,
                done_sent: false,
                done_received: false,
            };
            mesh.step(id, |mesh, id| mesh.say_hello(id, session, proof));
        };
        match self.prover.clone().or_else(|| self.credentials.unseated_prover()) {
            Some(prover) => {
                self.sign_then((prover, Purpose::Link(id)), move |by| by.prove(own_end), hello)
            }
            None => hello(self, None),
        }
        Ok(())
    }

    fn say_hello(
        &mut self,
        id: LinkId,
        session: Session,
        proof: Option<Proof>,
    ) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let own_end = link.session.insert(session).own_end;
        let (network, port) = (self.credentials.network, self.door.address.port());
        let (process, is_loading) = (self.process_key.prove(&network, own_end), self.is_loading);
        link.signal(&Signal::Hello(Hello {
            format: Format,
            network,
            port,
            proof,
            process,
            is_loading,
        }));
        let held = link.held.take();
        if link.can_read() {
            self.due.read.insert(id);
        }
        held.into_iter().flatten().try_for_each(|item| self.handle(id, item))
    }

    fn handle(&mut self, id: LinkId, incoming: Incoming) -> Result<(), Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let (Some(peer), Some(session)) = (link.peer(), &mut link.session) else {
            return match incoming {
                Incoming::Signal(Signal::Hello(hello)) => self.greet(id, hello),
                _ => Err(Fault::OutOfTurn),
            };
        };
        let is_linked = self.routes.of.contains_key(&peer);
        match incoming {
            Incoming::Message(mut message, cargo, bytes) => {
                // This node deletes history on that promise, and nothing proves it.
                if let Some(promise) = message.kept_for_good_mut()
                    && !self.dialer.answered_at(session.instance, &self.board.keepers.lock())
                {
                    *promise = Default::default();
                }
                if let Message::Request(request) = &mut message
                    && !session.may_read(&self.credentials)
                {
                    request.ask = request.ask.public_part();
                }
                link.budget.allowance.check(cargo, bytes)?;
                self.counters.note_received(&message, bytes);
                self.news.extend(is_linked.then_some(News::Message(peer, message, bytes)));
            }
            Incoming::Signal(Signal::Hello(_) | Signal::Join(_)) => return Err(Fault::OutOfTurn),
            Incoming::Signal(Signal::Invite) => self.on_invited(id)?,
            Incoming::Signal(Signal::Moved) => self.on_peer_moved(id)?,
            Incoming::Signal(Signal::Proof(proof)) => session.identity.keep(proof),
            Incoming::Signal(Signal::Closed { may_read }) => {
                link.on_closed(may_read, &self.credentials);
            }
            Incoming::Signal(Signal::LinkKeys(keys, proof)) => {
                session.clearance.on_link_keys(keys, proof);
            }
            Incoming::Signal(Signal::Warrant(warrant)) => session.clearance.on_warrant(warrant),
            Incoming::Signal(Signal::Loaded) => link.on_peer_loaded()?,
            Incoming::Signal(Signal::LacksKey(validator)) => link.heard_keyless = validator,
            Incoming::Signal(Signal::Ping) => link.signal(&Signal::Pong),
            Incoming::Signal(Signal::Pong) => {
                if session.pulse.ponged() && is_linked && link.pairing.validator().is_none() {
                    self.tell_linked(peer, id);
                }
            }
            Incoming::Signal(Signal::AskHeight(question)) => {
                self.news.push(News::Height(HeightNews::Asked(peer, question)));
            }
            Incoming::Signal(Signal::Done) => {
                if mem::replace(&mut session.done_received, true) {
                    return Err(Fault::Misbehaved("it wrote on after it was done"));
                }
                self.reroute();
            }
            Incoming::Signal(gossip) => match (gossip, peer) {
                (Signal::Condition(condition), Peer::Validator(from)) => {
                    self.board.contacts.lock().entry(from).or_default().condition = Some(condition);
                    let had_stopped = link.has_stopped();
                    link.heard_condition = Some(condition);
                    self.routes.are_stale |= link.has_stopped() != had_stopped;
                }
                (Signal::Address(announcement), _)
                    if matches!(peer, Peer::Validator(_)) || link.is_listed_guest(&self.dialer) =>
                {
                    self.take_address(id, peer, announcement)?;
                }
                (Signal::Height { nonce, height }, Peer::Validator(from)) => {
                    self.news.push(News::Height(HeightNews::Answered(from, nonce, height)));
                }
                (Signal::WantAddresses(wanted), Peer::Validator(_)) => {
                    self.give_addresses(id, wanted)?;
                }
                (Signal::NewSeatWantsAddresses(proof, wanted), Peer::Guest(_)) => {
                    self.give_addresses_to_new_seat(id, &proof, wanted)?;
                }
                // A guest may be a validator of a committee that this node has yet to learn of.
                _ => {}
            },
        }
        Ok(())
    }

    fn greet(&mut self, id: LinkId, hello: Hello) -> Result<(), Fault> {
        let network = self.credentials.network;
        if hello.network != network {
            return Err(Fault::OtherGenesis(hello.network));
        }
        let session = self.link(id)?.session.as_ref().ok_or(Fault::OutOfTurn)?;
        let far_end = session.own_end.opposite();
        let (tls, fingerprint) = (session.instance.tls, hello.process.verify(&network, far_end)?);
        let mut identity = Identity::default();
        if let Some(proof) = hello.proof {
            identity.try_as_new_seat(&proof, &self.credentials, far_end)?;
            identity.keep(proof);
            identity.try_proof(&self.credentials, far_end)?;
        }
        let (host, retired) = (self.link(id)?.remote.ip(), self.credentials.newest().retired());
        let name = process::name_of(fingerprint, &identity, host, retired);
        let instance = Instance { tls, lattice: Some(name) };
        let sessions = self.links.values().flat_map(|link| &link.session);
        for same_process in sessions.filter(|session| session.instance == instance) {
            identity.inherit(&same_process.identity);
        }
        let known_as = guest_number(&self.links, instance);
        let link = self.links.get_mut(&id).ok_or(Fault::Closed)?;
        let dialed = link.dialed.take();
        dialed.into_iter().for_each(|target| self.dialer.found(target, instance));
        self.hellos += 1;
        let guest = known_as.unwrap_or(self.hellos);
        let session = self
            .links
            .get_mut(&id)
            .ok_or(Fault::Closed)?
            .session
            .as_mut()
            .ok_or(Fault::OutOfTurn)?;
        (session.instance, session.identity) = (instance, identity);
        session.greeting = Some(Greeting { order: self.hellos, guest, port: hello.port });
        session.loaders.peer = hello.is_loading;
        let peer = session.identity.validator().map_or(Peer::Guest(guest), Peer::Validator);
        session.clearance.judge_anew();
        self.links.get_mut(&id).ok_or(Fault::Closed)?.exchange_clearance(&self.credentials);
        self.give_up_calls_to(id);
        self.reroute_peer(peer);
        Ok(())
    }

    /// If a validator has dialled the link `id`, hangs up where its address has not answered yet. The far
    /// end has no use of such a link, so two nodes that call each other at once cannot lose both.
    pub(super) fn give_up_calls_to(&mut self, id: LinkId) {
        let Some(link) = self.links.get(&id).filter(|it| it.side == Side::Acceptor) else { return };
        let Some(session) = &link.session else { return };
        let Some((validator, greeting)) = session.identity.validator().zip(session.greeting) else {
            return;
        };
        let address = SocketAddr::new(link.remote.ip().to_canonical(), greeting.port);
        let is_linked = |it| guest_number(&self.links, it).is_some();
        let targets = self.dialer.claimed(address, (validator, session.instance), |it| {
            it != session.instance && is_linked(it)
        });
        let is_unanswered = |link: &Link| {
            link.session.is_none() && link.dialed.is_some_and(|it| targets.contains(&it))
        };
        let calls = self.links.iter().filter(|(_, link)| is_unanswered(link)).map(|(id, _)| *id);
        for id in calls.collect::<Vec<_>>() {
            self.remove(id, Fault::Redundant);
        }
    }
}
