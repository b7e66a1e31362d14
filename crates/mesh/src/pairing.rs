//! Gives a link between two validators a second connection, for votes (journal/vote-links.md).
//!
//! The end that took the link's call invites the other, which calls the same address again. On the new
//! connection each end shows a tag that only the ends of the link's own TLS session can derive. So it
//! leads to the very process that has proved its keys there, and costs no signature. The vote thread
//! then takes it over. From the caller's tag on, the two connections close together.
//!
//! Until the vote thread has it, and if it never comes about, the link carries votes too. Each end says on the link where
//! its votes have moved, and only then is the new connection read. So they keep their order.

use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use keyturn_chain::ValidatorId;
use keyturn_protocol::{Dialect, Peer};
use mio::net::TcpStream;

use super::apart::VoteConnection;
use super::fault::Fault;
use super::frame::{Encoded, Incoming, Signal};
use super::identity::{End, Side};
use super::limits::{Allowance, GREETING_BURST, HANDSHAKE_TICKS, PEERS_A_FIRST_TICK};
use super::link::{Link, LinkId, Opening};
use super::{Mesh, News, tls};

/// How far a link has got with its vote connection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Pairing {
    #[default]
    Single,
    /// The dialer calls once the link is this many ticks old.
    Invited { calls_at: u32 },
    /// The vote thread has the connection to this validator.
    Paired(ValidatorId),
    /// It also writes to it, so this link leaves out what goes with votes.
    Moved(ValidatorId),
    /// This is no link but the call for that link's vote connection, and has shown its tag.
    Joining(LinkId),
}

impl Pairing {
    pub fn validator(self) -> Option<ValidatorId> {
        match self {
            Self::Paired(validator) | Self::Moved(validator) => Some(validator),
            _ => None,
        }
    }
}

/// What the vote thread has to know of the mesh, in order with its other news.
#[derive(Debug)]
pub struct Handover(pub(super) Change);

#[derive(Debug)]
pub(super) enum Change {
    /// The links that now carry what is sent to a validator.
    Route(ValidatorId, Vec<LinkId>),
    Listed(Vec<ValidatorId>),
    Open(ValidatorId, Box<VoteConnection>),
    /// All that the validator had sent on the link itself has been told.
    PeerMoved(ValidatorId),
    Allow(ValidatorId, Allowance),
    Close(ValidatorId),
}

/// What has become of a link's vote connection.
#[derive(Debug)]
pub struct Report(pub(super) LinkId, pub(super) Result<(), Fault>);

impl Mesh {
    pub(super) fn hand_over(&mut self, change: impl FnOnce(&Self) -> Change) {
        if self.pairs.is_some() {
            self.news.push(News::Votes(Handover(change(self))));
        }
    }

    /// The validator of `link`, if that may get a vote connection. A validator has one at most, so
    /// its twins and earlier runs take no more descriptors than before, and a guest has none.
    fn unpaired_validator(&self, link: &Link) -> Option<ValidatorId> {
        let Peer::Validator(validator) = link.peer()? else { return None };
        (!self.pairs.as_ref()?.contains_key(&validator)).then_some(validator)
    }

    /// Invites or calls the peers of these links. A node that returns calls a few in each tick, so that
    /// it goes on catching up meanwhile.
    pub(super) fn pair(&mut self, ids: Vec<LinkId>) {
        let mut calls_left = PEERS_A_FIRST_TICK;
        for id in ids {
            if self.links.get(&id).and_then(|link| self.unpaired_validator(link)).is_none() {
                continue;
            }
            let link = self.links.get_mut(&id).expect("it was just found");
            if link.side == Side::Acceptor && self.prover.is_some() {
                link.pairing = Pairing::Invited { calls_at: u32::MAX };
                self.step(id, |mesh, id| mesh.link(id).map(|link| link.signal(&Signal::Invite)));
            } else if link.side == Side::Dialer && calls_left > 0 {
                calls_left -= 1;
                // By then this call is over.
                let calls_at = link.age_ticks.saturating_add(HANDSHAKE_TICKS + 2);
                link.pairing = Pairing::Invited { calls_at };
                let remote = link.remote;
                match TcpStream::connect(remote) {
                    Ok(socket) => self.open(socket, remote, Opening::ForVotes),
                    Err(error) => tracing::debug!(%remote, %error, "cannot call for votes"),
                }
            }
        }
    }

    /// Goes on with a call for a vote connection whose handshake has ended, and which has brought `incoming`.
    pub(super) fn join(&mut self, id: LinkId, incoming: Vec<Incoming>) -> Result<(), Fault> {
        let call = self.links.get(&id).ok_or(Fault::Closed)?;
        let (key, exporter) = tls::session(&call.channel.tls)?;
        let own_end = End { exporter, side: call.side };
        let may_join = |link: &Link| {
            matches!(link.pairing, Pairing::Invited { .. })
                && link.side == call.side
                && link.session.as_ref().is_some_and(|session| session.instance.tls == key)
                && (call.side == Side::Acceptor || link.remote == call.remote)
        };
        let links = self.links.iter().filter(|(_, link)| may_join(link));
        let links = Vec::from_iter(links.map(|(id, link)| (*id, &**link)));
        // The link has closed meanwhile, or the address now leads to another process.
        let &(newest_id, newest) = links.last().ok_or(Fault::Redundant)?;
        let mut incoming = incoming.into_iter();
        let shown = match incoming.next() {
            Some(Incoming::Signal(Signal::Join(tag))) => tag,
            Some(_) => return Err(Fault::OutOfTurn),
            None if call.side == Side::Dialer && call.pairing == Pairing::Single => {
                let tag = tls::tag(&newest.channel.tls, own_end)?;
                let call = self.link(id)?;
                call.pairing = Pairing::Joining(newest_id);
                call.show(tag);
                return Ok(());
            }
            None => return Ok(()),
        };
        let is_shown = |(_, link): &&(LinkId, &Link)| {
            tls::tag(&link.channel.tls, own_end.opposite())
                .is_ok_and(|tag| verify_slices_are_equal(&tag, &shown).is_ok())
        };
        let forged = Fault::Misbehaved("its vote connection is not of its link");
        let &(link_id, link) = links.iter().find(is_shown).ok_or(forged)?;
        let validator = self.unpaired_validator(link).ok_or(Fault::Redundant)?;
        let tag = tls::tag(&link.channel.tls, own_end)?;
        let mut call = self.links.remove(&id).ok_or(Fault::Closed)?;
        if call.side == Side::Acceptor {
            call.show(tag);
            // Greetings are rationed for their signatures.
            self.door.greetings_left = GREETING_BURST.min(self.door.greetings_left + 1);
        }
        let mut channel = call.channel;
        channel.leave(self.poll.registry())?;
        let link = self.link(link_id)?;
        link.pairing = Pairing::Paired(validator);
        let connection = VoteConnection::new(link_id, link, channel, incoming.collect());
        self.pairs.get_or_insert_default().insert(validator, link_id);
        self.counters.vote_connections.fetch_add(1, Relaxed);
        self.hand_over(|_| Change::Open(validator, connection.into()));
        Ok(())
    }

    pub(super) fn on_invited(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.link(id)?;
        if (link.side, link.pairing) != (Side::Dialer, Pairing::Single) {
            return Err(Fault::OutOfTurn);
        }
        link.pairing = Pairing::Invited { calls_at: 0 };
        Ok(())
    }

    /// It can come before this end has seen the other's tag.
    pub(super) fn on_peer_moved(&mut self, id: LinkId) -> Result<(), Fault> {
        let link = self.link(id)?;
        if link.pairing == Pairing::Single || std::mem::replace(&mut link.has_peer_moved, true) {
            return Err(Fault::OutOfTurn);
        }
        if let Some(validator) = link.pairing.validator() {
            self.hand_over(|_| Change::PeerMoved(validator));
        }
        Ok(())
    }

    pub(super) fn take_report(&mut self, Report(id, outcome): Report) {
        self.step(id, |mesh, id| {
            outcome?;
            let link = mesh.link(id)?;
            link.pairing = Pairing::Moved(link.pairing.validator().ok_or(Fault::OutOfTurn)?);
            link.signal(&Signal::Moved);
            Ok(())
        });
    }

    /// Closes the vote connection of a link that has closed.
    pub(super) fn unpair(&mut self, link: &Link) {
        if let (Some(validator), Some(pairs)) = (link.pairing.validator(), &mut self.pairs) {
            pairs.remove(&validator);
            self.counters.vote_connections.fetch_sub(1, Relaxed);
            self.hand_over(|_| Change::Close(validator));
        }
    }

    /// The links whose peers no longer are the validators that their vote connections count for.
    pub(super) fn outlived_pairs(&self) -> Vec<LinkId> {
        let is_outlived = |(validator, id): &(&ValidatorId, &LinkId)| {
            self.links[id].peer() != Some(Peer::Validator(**validator))
        };
        self.pairs.iter().flatten().filter(is_outlived).map(|(_, id)| *id).collect()
    }
}

impl Link {
    /// Whether this end has the next step towards a vote connection.
    pub fn is_due_to_pair(&self) -> bool {
        let is_fit = |it: &super::link::Session| it.dialect >= Dialect::Five && !it.loaders.any();
        let is_due = match self.pairing {
            Pairing::Single => self.side == Side::Acceptor,
            Pairing::Invited { calls_at } => {
                self.side == Side::Dialer && self.age_ticks >= calls_at
            }
            _ => false,
        };
        is_due && self.is_routed && self.session.as_ref().is_some_and(is_fit)
    }

    fn show(&mut self, tag: [u8; 32]) {
        self.channel.outbox.push(&Encoded::signal(&Signal::Join(tag)), usize::MAX);
    }
}
