//! Which links of a closed network get more than its public part
//! (docs/specification/closed-networks.md).
//!
//! A validator's proof of identity will do. But it has only one set of keys, which the peer may not know
//! yet or any more. So each node also shows **link keys**, with warrants by its old and new keys. A change
//! of committee then shuts old keys out at once, and costs the others no message.

use std::sync::atomic::Ordering::Relaxed;

use borsh::BorshSerialize;
use keyturn_chain::pass::{KeyProof, KeyProofs, LinkCertificate, Overseer};
use keyturn_crypto::{Domain, Keys, Signable, Signatures, Signer};
use keyturn_protocol::Dialect;

use super::Mesh;
use super::frame::Signal;
use super::identity::{Credentials, End, Identity};
use super::link::{Link, Session};

/// A node has link keys that its own keys warrant, and perhaps some that another's do.
const MAX_SHOWN: usize = 2;
/// What is kept of the warrants for one set of link keys.
const MAX_WARRANT_BYTES: usize = 96 << 10;

#[derive(BorshSerialize)]
pub struct LinkKeysClaim(pub End);

impl Signable for LinkKeysClaim {
    const DOMAIN: Domain = Domain::new("keyturn/1/link-keys-proof");
}

/// Link keys that this node has.
#[derive(Debug, Clone)]
pub struct LinkKeys {
    pub signer: Signer,
    pub warrants: KeyProofs,
}

impl LinkKeys {
    /// Whether a peer keeps all these warrants for one set of link keys.
    pub fn have_room_for<'a>(warrants: impl Iterator<Item = &'a KeyProof>) -> bool {
        // An empty one takes room too.
        let bytes = |it: &KeyProof| borsh::object_length(it).expect("it has a length").max(1024);
        warrants.map(bytes).sum::<usize>() <= MAX_WARRANT_BYTES
    }
}

/// What the two ends of a link have shown each other.
#[derive(Default)]
pub struct Clearance {
    /// The peer's, with its signatures for this link. Nothing is verified until it would count.
    shown: Vec<(LinkCertificate, Signatures)>,
    /// Whose warrant was verified, and for which link keys.
    proved: Option<(Overseer, Keys)>,
    /// Whether a signature has failed, so that none is verified again.
    is_spoilt: bool,
    /// Whether the peer may read, and the edition of the credentials by which it may.
    verdict: Option<(bool, u64)>,
    /// The last [`Signal::Closed`] of this node, and of the peer.
    told: Option<bool>,
    heard: Option<bool>,
    /// The edition of this node's link keys that the peer has.
    shown_edition: u64,
}

impl Clearance {
    /// Call it when the peer has proved something new.
    pub fn judge_anew(&mut self) {
        self.verdict = None;
    }

    pub fn on_link_keys(&mut self, keys: Keys, signatures: Signatures) {
        self.shown.push((LinkCertificate { keys, proofs: KeyProofs::default() }, signatures));
        self.shown.drain(..self.shown.len().saturating_sub(MAX_SHOWN));
    }

    pub fn on_warrant(&mut self, warrant: KeyProof) {
        let Some((LinkCertificate { proofs, .. }, _)) = self.shown.last_mut() else { return };
        if LinkKeys::have_room_for(proofs.0.iter().chain([&warrant])) {
            proofs.0.push(warrant);
            self.verdict = None;
        }
    }

    fn judge(&mut self, identity: &Identity, credentials: &Credentials, far_end: End) -> bool {
        let (overseers, network) = (credentials.overseers(), &credentials.network);
        let committee = overseers.committee;
        let are_sound = |keys: &Keys| keys.suite().is_some_and(|it| committee.takes_link_keys(it));
        self.proved.take_if(|(overseer, keys)| !(overseers.includes(*overseer) && are_sound(keys)));
        if self.proved.is_some() || identity.as_overseer().is_some_and(|it| overseers.includes(it))
        {
            return true;
        }
        for (certificate @ LinkCertificate { keys, proofs }, signatures) in &self.shown {
            let is_usable =
                !self.is_spoilt && are_sound(keys) && keys.check(committee.version).is_ok();
            let Some((overseer, grounds)) = overseers.find(proofs).filter(|_| is_usable) else {
                continue;
            };
            self.is_spoilt = grounds.verify(network, &certificate.warrant()).is_err()
                || keys.verify(network, &LinkKeysClaim(far_end), signatures).is_err();
            if !self.is_spoilt {
                self.proved = Some((overseer, keys.clone()));
                return true;
            }
        }
        false
    }
}

impl Session {
    /// Whether the peer gets confidential messages. Every one of them passes here.
    pub fn may_read(&mut self, credentials: &Credentials) -> bool {
        if !credentials.newest().access().is_closed {
            return true;
        }
        let clearance = &mut self.clearance;
        let may_read = match clearance.verdict {
            Some((may_read, edition)) if edition == credentials.edition() => may_read,
            _ => clearance.judge(&self.identity, credentials, self.own_end.opposite()),
        };
        clearance.verdict = Some((may_read, credentials.edition()));
        may_read
    }
}

impl Link {
    /// Tells the peer where it stands, and shows it this node's link keys if it has asked.
    pub fn exchange_clearance(&mut self, credentials: &Credentials) {
        let is_able = |it: &&mut Session| it.greeting.is_some() && it.dialect >= Dialect::Five;
        let Some(session) = self.session.as_mut().filter(is_able) else { return };
        let mut signals = Vec::new();
        if credentials.newest().access().is_closed {
            let may_read = session.may_read(credentials);
            if session.clearance.told.replace(may_read) != Some(may_read) {
                signals.push(Signal::Closed { may_read });
            }
        }
        let (clearance, (edition, link_keys)) = (&mut session.clearance, &credentials.link_keys);
        if clearance.heard.is_some() && clearance.shown_edition < *edition {
            clearance.shown_edition = *edition;
            for LinkKeys { signer, warrants } in link_keys {
                let proof = signer.sign(&credentials.network, &LinkKeysClaim(session.own_end));
                signals.push(Signal::LinkKeys(signer.keys(), proof));
                signals.extend(warrants.0.iter().cloned().map(Signal::Warrant));
            }
        }
        signals.iter().for_each(|signal| self.signal(signal));
    }

    pub fn on_closed(&mut self, may_read: bool, credentials: &Credentials) {
        self.session.iter_mut().for_each(|it| it.clearance.heard = Some(may_read));
        self.exchange_clearance(credentials);
    }
}

impl Mesh {
    /// Takes what the node has left on the board. It runs once a tick.
    pub(super) fn keep_clearances(&mut self) {
        if let Some(outlook) = self.board.outlook.lock().take() {
            self.credentials.set_outlook(outlook);
        }
        if let Some(link_keys) = self.board.link_keys.lock().take() {
            self.credentials.link_keys = (self.credentials.link_keys.0 + 1, link_keys);
        }
        let is_closed = self.credentials.newest().access().is_closed;
        let sessions = self.links.values().flat_map(|link| &link.session);
        let best = is_closed.then(|| sessions.filter_map(|it| it.clearance.heard).max()).flatten();
        self.board.is_shut_out.store(best == Some(false), Relaxed);
    }
}
