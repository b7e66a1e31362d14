//! One link: its channel, and all that is known of its far end.

use std::net::SocketAddr;
use std::time::Instant;

use keyturn_api::Absence;
use keyturn_chain::ValidatorId;
use keyturn_crypto::Hash;
use keyturn_protocol::{Dialect, Peer};
use mio::net::TcpStream;
use mio::{Registry, Token};

use super::board::Condition;
use super::budget::Budget;
use super::channel::{Channel, Traffic};
use super::clearance::Clearance;
use super::dialer::{Dialer, Origin, TargetId};
use super::directory::Announcement;
use super::fault::Fault;
use super::frame::{Encoded, Incoming, Signal};
use super::identity::{Credentials, End, Identity, Prover, Side};
use super::limits::{Allowance, HANDSHAKE_TICKS, RETELL_TICKS};
use super::loading::Loaders;
use super::pairing::Pairing;
use super::process::Instance;
use super::pulse::Pulse;
use super::tls::Tls;
use crate::PeerAddress;

/// Rises with each link, and is its token in the poll.
pub type LinkId = usize;

/// How a connection has come about.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    Accepted,
    Dialled(TargetId),
    /// It is to become a link's vote connection, and may not have connected yet.
    ForVotes,
}

pub struct Link {
    pub channel: Channel,
    pub remote: SocketAddr,
    pub side: Side,
    /// The address that this node dialled, until the dialer knows who answered there.
    pub dialed: Option<TargetId>,
    pub budget: Budget,
    pub pairing: Pairing,
    /// Whether the peer has said that its votes now come on the vote connection.
    pub has_peer_moved: bool,
    pub age_ticks: u32,
    /// Whether it carries what is sent to its peer.
    pub is_routed: bool,
    /// Whether it is a call of which nothing has been read, since that takes one of the rationed greetings.
    pub awaits_greeting: bool,
    /// When the first flight of the handshake left, which gives the first round trip.
    pub first_write: Option<Instant>,
    /// What came with the end of the handshake, while this node's hello waits for its signature.
    pub held: Option<Vec<Incoming>>,
    /// Set with this node's hello.
    pub session: Option<Session>,
    /// What this node last said of itself, and the keys under which it last announced its address.
    told_condition: Option<Condition>,
    told_address: Option<Hash>,
    /// The last [`Signal::LacksKey`] of this node, and of the peer.
    told_keyless: Option<ValidatorId>,
    pub heard_keyless: Option<ValidatorId>,
    /// What the peer last said of itself.
    pub heard_condition: Option<Condition>,
    pub heard_address: Option<PeerAddress>,
}

pub struct Session {
    /// Its lattice key comes with the peer's hello.
    pub instance: Instance,
    pub dialect: Dialect,
    pub own_end: End,
    /// The fingerprint of the keys that this node last proved itself with.
    pub own_keys: Option<Hash>,
    pub pulse: Pulse,
    pub identity: Identity,
    pub clearance: Clearance,
    pub loaders: Loaders,
    /// Set by the peer's hello.
    pub greeting: Option<Greeting>,
    pub done_sent: bool,
    pub done_received: bool,
}

#[derive(Clone, Copy)]
pub struct Greeting {
    /// Rises with each hello. Of two links to one process, the later one is used.
    pub order: u64,
    /// The peer's number while it is a guest. All links to one process share it.
    pub guest: u64,
    /// On which the peer says that it listens.
    pub port: u16,
}

impl Link {
    pub fn open(
        mut socket: TcpStream,
        remote: SocketAddr,
        opening: Opening,
        tls: &Tls,
        registry: &Registry,
        id: LinkId,
    ) -> Result<Self, Fault> {
        let (side, dialed) = match opening {
            Opening::Accepted => (Side::Acceptor, None),
            Opening::Dialled(target) => (Side::Dialer, Some(target)),
            Opening::ForVotes => (Side::Dialer, None),
        };
        if dialed.is_some() {
            registry.deregister(&mut socket)?;
        }
        let mut channel = Channel::new(socket, super::tls::begin(tls, opening)?)?;
        channel.enter(registry, Token(id))?;
        if opening == Opening::ForVotes {
            channel.await_connection();
        }
        Ok(Self {
            channel,
            remote,
            side,
            dialed,
            budget: Budget::new(Allowance::STRANGER),
            pairing: Pairing::Single,
            has_peer_moved: false,
            age_ticks: 0,
            is_routed: false,
            awaits_greeting: side == Side::Acceptor,
            first_write: None,
            held: None,
            session: None,
            told_condition: None,
            told_address: None,
            told_keyless: None,
            heard_keyless: None,
            heard_condition: None,
            heard_address: None,
        })
    }

    /// Who is at the far end, once it has said hello.
    pub fn peer(&self) -> Option<Peer> {
        let session = self.session.as_ref()?;
        let guest = Peer::Guest(session.greeting?.guest);
        Some(session.identity.validator().map_or(guest, Peer::Validator))
    }

    pub fn can_read(&self) -> bool {
        self.channel.readable && self.held.is_none() && self.budget.has_room()
    }

    pub fn signal(&mut self, signal: &Signal) {
        if self.session.as_ref().is_some_and(|session| !session.done_sent) {
            // Signals get room beyond the messages', but a peer that never reads can fill that too.
            self.channel
                .outbox
                .push(&Encoded::signal(signal), 2 * self.budget.allowance.queue_bytes);
        }
    }

    pub fn tick(
        &mut self,
        credentials: &Credentials,
        traffic: Traffic,
        ration: Option<usize>,
    ) -> Result<(), Fault> {
        self.age_ticks = self.age_ticks.saturating_add(1);
        if self.age_ticks.is_multiple_of(RETELL_TICKS) {
            (self.told_condition, self.told_address) = (None, None);
        }
        let is_unread = self.budget.tick(ration);
        let Some(session) = self.session.as_mut().filter(|session| session.greeting.is_some())
        else {
            return if self.age_ticks > HANDSHAKE_TICKS { Err(Fault::Silent) } else { Ok(()) };
        };
        session.identity.tick(credentials);
        if session.pulse.watch(&self.channel, traffic, is_unread, !session.loaders.any())? {
            self.signal(&Signal::Ping);
        }
        Ok(())
    }

    /// Whether the peer is a guest at an address that the operator has listed, such as a validator's
    /// standby. It passes addresses on between validators that do not know each other's.
    pub fn is_listed_guest(&self, dialer: &Dialer) -> bool {
        matches!(self.peer(), Some(Peer::Guest(_)))
            && self.session.as_ref().is_some_and(|it| dialer.is_configured(it.instance))
    }

    /// Tells a validator this node's condition and address, and a listed guest the address, unless it has them.
    pub fn tell(&mut self, condition: Condition, address: Option<&Announcement>, dialer: &Dialer) {
        let is_validator = matches!(self.peer(), Some(Peer::Validator(_)));
        let is_early = self.session.as_ref().is_some_and(|session| session.loaders.any());
        if is_early || !(self.is_routed && (is_validator || self.is_listed_guest(dialer))) {
            return;
        }
        if is_validator && self.told_condition.replace(condition) != Some(condition) {
            self.signal(&Signal::Condition(condition));
        }
        // Under new keys it follows this link's proof, and so is spread out as those are.
        let proved_keys = self.session.as_ref().and_then(|session| session.own_keys);
        if let Some(address) = address.filter(|address| Some(address.keys) == proved_keys)
            && self.told_address.replace(address.keys) != Some(address.keys)
        {
            self.signal(&Signal::Address(address.clone()));
        }
    }

    /// Whether the peer says that it signs no more, as a machine does that its validator has left.
    pub fn has_stopped(&self) -> bool {
        let trouble = self.heard_condition.and_then(Condition::trouble);
        matches!(trouble, Some(Absence::Twin | Absence::HeldBack))
    }

    /// The peer's validator and address, if it says that it votes.
    pub fn voters_address(&self) -> Option<(ValidatorId, &PeerAddress)> {
        let Peer::Validator(validator) = self.peer()? else { return None };
        self.heard_condition?
            .trouble()
            .is_none()
            .then_some((validator, self.heard_address.as_ref()?))
    }

    /// Says which validator's key this node lacks, if that has changed.
    pub fn tell_keyless(&mut self, own: Option<ValidatorId>) {
        if self.is_routed && std::mem::replace(&mut self.told_keyless, own) != own {
            self.signal(&Signal::LacksKey(own));
        }
    }

    /// The validator whose key the peer says that it lacks. Anyone could say so, so the peer must be at
    /// an address that the operator has listed, or that the validator has announced.
    pub fn keyless_validator(&self, dialer: &Dialer) -> Option<ValidatorId> {
        let (validator, session) = (self.heard_keyless?, self.session.as_ref()?);
        let origins = [Origin::Configured, Origin::Announced(validator)];
        origins.iter().any(|it| dialer.was_found_at(session.instance, *it)).then_some(validator)
    }

    /// The validator that the peer may become, by its own word, and where it would then be found.
    pub fn standby(&self) -> Option<(ValidatorId, PeerAddress)> {
        let (validator, port) = (self.heard_keyless?, self.session.as_ref()?.greeting?.port);
        let port = if self.side == Side::Dialer { self.remote.port() } else { port };
        Some((validator, SocketAddr::new(self.remote.ip().to_canonical(), port).into()))
    }

    pub fn has_proof_work(&self, credentials: &Credentials, prover: Option<&Prover>) -> bool {
        self.session.as_ref().is_some_and(|session| {
            session.owed_proof(prover).is_some() || session.identity.has_untried_proof(credentials)
        })
    }
}

impl Session {
    pub fn owed_proof<'a>(&self, prover: Option<&'a Prover>) -> Option<&'a Prover> {
        prover.filter(|prover| self.own_keys != Some(prover.keys))
    }
}
