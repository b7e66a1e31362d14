//! Fetches the bodies of stored headers, and holds them until their turn comes.

use std::collections::BTreeMap;
use std::ops::Range;

use keyturn_chain::control::BlockSettings;
use keyturn_chain::{Body, Certificate, Genesis, Height, Rejection, Schedule};

use super::certificates::Certificates;
use super::peers::{Peers, Worth};
use crate::Peer;
use crate::sync::{Ask, Copies, MAX_ITEMS, PIECE_BYTES, Piece};

/// Small requests spread over more peers, whose links each start slowly.
const REQUEST_BYTES: usize = 512 << 10;
/// While this much waits, only the few bodies that are needed next are asked for.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// Those are one for each of this many peers, since a body comes from one peer, at a limited rate.
const LONG_BODIES: usize = 4;
/// While this much waits, only the very next is asked for.
const MAX_LONG_WAITING_BYTES: usize = 256 << 20;
/// How far beyond the body that is needed next others are asked for.
const MAX_AHEAD: usize = 1024;

/// A whole body as a peer sent it. Nothing about it is verified.
#[derive(Debug)]
pub(super) struct Fetched {
    pub peer: Peer,
    pub bytes: Vec<u8>,
    pub certificate: Option<Certificate>,
}

#[derive(Debug)]
pub(super) struct Bodies {
    certificates: bool,
    first_settings: BlockSettings,
    usual_bytes: usize,
    /// The certificates that an archive node still needs, since their bodies came without them.
    pub lacking: Certificates,
    whole: BTreeMap<Height, Fetched>,
    /// Pieces cannot be checked one by one, so a body comes from one peer, who can be blamed.
    begun: BTreeMap<(Height, Peer), Vec<u8>>,
}

impl Bodies {
    pub fn new(genesis: &Genesis, certificates: bool) -> Self {
        Self {
            certificates,
            first_settings: genesis.first_block_settings(),
            usual_bytes: REQUEST_BYTES / 2,
            lacking: Certificates::default(),
            whole: BTreeMap::new(),
            begun: BTreeMap::new(),
        }
    }

    /// The size of recently fetched bodies.
    pub fn usual_bytes(&self) -> usize {
        self.usual_bytes
    }

    /// Asks for `heights`, which are next to each other and in the order in which they are needed,
    /// until `window` requests are pending.
    pub fn plan(
        &self,
        peers: &mut Peers,
        heights: impl Iterator<Item = Height>,
        copies: Copies,
        window: usize,
    ) {
        let waiting = self.whole.values().map(|body| &body.bytes).chain(self.begun.values());
        let waiting: usize = waiting.map(Vec::len).sum();
        let room = MAX_WAITING_BYTES.saturating_sub(waiting);
        let ahead = (self.whole.len() + room / self.usual_bytes).clamp(1, MAX_AHEAD);
        let most = (REQUEST_BYTES / self.usual_bytes).clamp(1, MAX_ITEMS);
        let asked: Vec<_> = peers.pending().filter_map(Ask::bodies).collect();
        let is_wanted = |height: &Height| {
            !self.whole.contains_key(height) && !asked.iter().any(|asked| asked.contains(height))
        };
        // Sent again from its start, a long body would fill the reply, and keep out those after it.
        let is_begun = |height| self.begun.keys().any(|&(begun, _)| begun == height);
        let least = match waiting < MAX_LONG_WAITING_BYTES {
            true => peers.sources().take(LONG_BODIES).count(),
            false => 1,
        };
        let ahead = if room == 0 { least } else { ahead.max(least) };
        let mut wanted = heights.take(ahead).filter(is_wanted).peekable();
        for _ in asked.len()..window {
            let Some(mut first) = wanted.next() else { return };
            if self.resume(peers, first, copies) {
                continue;
            }
            let mut end = first.next();
            let ask = |first, count| self.request(copies, first, count, 0);
            // A reply begins with the lowest body, so one that every peer lacks would void it.
            let is_offered = |lower| peers.anyone_suits(&ask(lower, 1), lower);
            while end.since(first) < most as u64
                && let Some(next) = wanted.next_if(|&next| {
                    (next == end || (next.next() == first && is_offered(next))) && !is_begun(next)
                })
            {
                (first, end) = (first.min(next), end.max(next.next()));
            }
            if !peers.ask(ask(first, end.since(first) as u8), first) {
                return;
            }
        }
    }

    fn request(&self, copies: Copies, first: Height, count: u8, offset: u32) -> Ask {
        let certificates = self.certificates;
        match copies {
            Copies::Signed => Ask::Bodies { first, count, offset, certificates },
            Copies::Any => Ask::AnyBodies { first, count, offset, certificates },
            Copies::Lean => Ask::LeanBodies { first, count, offset, certificates },
        }
    }

    /// Asks for the next piece of a body, and says whether a trusted peer has begun it and still
    /// holds it.
    fn resume(&self, peers: &mut Peers, first: Height, copies: Copies) -> bool {
        let rest = |(&(height, sender), bytes): (&(Height, Peer), &Vec<u8>)| {
            // The rest must be of the same copy, and one with its signatures is cheaper to cut up.
            let copies = match (copies, Body::is_pruned_encoding(bytes)) {
                (Copies::Lean, false) => Copies::Signed,
                (Copies::Signed, true) => return None,
                _ => copies,
            };
            let ask = self.request(copies, first, 1, bytes.len() as u32);
            let holds_it =
                || peers.sources().any(|(peer, it)| peer == sender && it.suits(&ask, first));
            (height == first && peers.is_trusted(sender) && holds_it()).then_some((
                bytes.len(),
                sender,
                ask,
            ))
        };
        // One late piece makes another peer begin the body too, which must not cost all that has come.
        let furthest = self.begun.iter().filter_map(rest).max_by_key(|(length, ..)| *length);
        let Some((_, sender, ask)) = furthest else { return false };
        peers.ask_among(ask, first, |peer| peer == sender);
        true
    }

    /// Takes the pieces of the heights that were `asked`, the first from the byte `offset` on.
    pub fn on_pieces(
        &mut self,
        schedule: &Schedule,
        peer: Peer,
        (asked, copies): (Range<Height>, Copies),
        mut offset: usize,
        pieces: Vec<Piece>,
        is_wanted: impl Fn(Height) -> bool,
    ) -> Result<Worth, Rejection> {
        let mut worth = if pieces.is_empty() { Worth::Empty } else { Worth::Stale };
        let malformed = || Rejection::Malformed("a body's pieces have wrong lengths".to_owned());
        if pieces.iter().map(|piece| piece.bytes.len()).sum::<usize>() > 2 * PIECE_BYTES {
            return Err(malformed());
        }
        for (height, piece) in (asked.start.0..asked.end.0).map(Height).zip(pieces) {
            let (offset, length) = (std::mem::take(&mut offset), piece.bytes.len());
            let settings = schedule.committee_at(height).block_settings(self.first_settings);
            // A body adds an outcome and two postings to each transfer, which at most triples it.
            let max_bytes = 4 * settings.max_block_bytes as usize;
            if (!piece.is_last && length != PIECE_BYTES) || offset + length > max_bytes {
                return Err(malformed());
            }
            // A pruned body would fit its header, but this node may have to keep its signatures.
            if copies == Copies::Signed && offset == 0 && Body::is_pruned_encoding(&piece.bytes) {
                return Err(Rejection::Malformed("a body lacks its signatures".to_owned()));
            }
            let is_another_copy = |begun: &Vec<u8>| {
                Body::is_pruned_encoding(begun) != Body::is_pruned_encoding(&piece.bytes)
            };
            if offset == 0 && self.begun.get(&(height, peer)).is_some_and(is_another_copy) {
                self.begun.remove(&(height, peer));
            }
            let held = self.begun.get(&(height, peer)).map_or(0, Vec::len);
            if held == offset && is_wanted(height) && !self.whole.contains_key(&height) {
                self.add(peer, height, piece);
                worth = Worth::Useful;
            }
        }
        Ok(worth)
    }

    fn add(&mut self, peer: Peer, height: Height, piece: Piece) {
        let bytes = match self.begun.remove(&(height, peer)) {
            Some(mut begun) => {
                begun.extend(piece.bytes);
                begun
            }
            None => piece.bytes,
        };
        // Of those who began this body, only the two furthest on are worth the memory.
        let rivals = self.begun.iter().filter(|((begun, _), _)| *begun == height);
        let furthest = rivals.max_by_key(|(_, bytes)| bytes.len()).map(|(key, _)| *key);
        self.begun.retain(|key, _| key.0 != height || (!piece.is_last && Some(*key) == furthest));
        if piece.is_last {
            self.usual_bytes = (3 * self.usual_bytes + bytes.len()).div_ceil(4);
            self.whole.insert(height, Fetched { peer, bytes, certificate: piece.certificate });
        } else {
            self.begun.insert((height, peer), bytes);
        }
    }

    /// The length of the body that waits for its turn at `height`.
    pub fn length_of(&self, height: Height) -> Option<usize> {
        self.whole.get(&height).map(|body| body.bytes.len())
    }

    pub fn take(&mut self, height: Height) -> Option<Fetched> {
        let fetched = self.whole.remove(&height)?;
        if self.certificates && fetched.certificate.is_none() {
            self.lacking.note(height);
        }
        Some(fetched)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Height) -> bool) {
        self.whole.retain(|&height, _| is_wanted(height));
        self.begun.retain(|&(height, _), _| is_wanted(height));
    }

    /// Bans a peer that lied, and drops all that it sent.
    pub fn disown(&mut self, peers: &mut Peers, liar: Peer, lie: impl std::fmt::Display) {
        peers.ban(liar, lie);
        self.whole.retain(|_, body| body.peer != liar);
        self.begun.retain(|&(_, peer), _| peer != liar);
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Allocation, Amount};
    use keyturn_crypto::Hash;

    use super::*;

    /// Who is asked for which height, among six peers. `begun` has heights, their senders and lengths in MiB.
    fn asked_after(begun: &[(u64, u64, usize)]) -> Vec<(Peer, u64)> {
        let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
        let genesis = Genesis::new("test".to_owned(), 0, Vec::new(), accounts);
        let mut bodies = Bodies { usual_bytes: 57 << 20, ..Bodies::new(&genesis, false) };
        let mut peers = Peers::default();
        (1..=6).for_each(|peer| peers.claim(Peer::Guest(peer), Height(20)));
        for &(height, peer, length) in begun {
            bodies.begun.insert((Height(height), Peer::Guest(peer)), vec![0; length << 20]);
        }
        bodies.plan(&mut peers, (1..=20).map(Height), Copies::Signed, usize::MAX);
        let asked = peers.take_requests().into_iter();
        asked.map(|(peer, request)| (peer, request.ask.bodies().unwrap().start.0)).collect()
    }

    #[test]
    fn long_bodies_come_from_several_peers_at_once_within_a_bound_on_memory() {
        assert_eq!(BTreeMap::from_iter(asked_after(&[])).len(), 4);
        let each_its_own = Vec::from_iter((1..=4).map(|it| (Peer::Guest(it), it)));
        assert_eq!(asked_after(&[1, 2, 3, 4].map(|it| (it, it, 50))), each_its_own);
        assert_eq!(asked_after(&[1, 2, 3, 4].map(|it| (it, it, 64))), each_its_own[..1]);
    }

    #[test]
    fn of_two_peers_that_began_a_body_the_one_further_on_is_asked_for_the_rest() {
        for (behind, ahead) in [(1, 2), (2, 1)] {
            assert_eq!(asked_after(&[(1, behind, 2), (1, ahead, 30)])[0], (Peer::Guest(ahead), 1));
        }
    }
}
