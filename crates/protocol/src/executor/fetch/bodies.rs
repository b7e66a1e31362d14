//! Fetches the bodies of stored headers, has them decoded and hashed, and holds them until their turn comes.

use std::collections::BTreeMap;
use std::mem::replace;
use std::ops::Range;

use keyturn_chain::control::BlockSettings;
use keyturn_chain::{Body, Genesis, Height, Rejection, Schedule};

use super::certificates::Certificates;
use super::fetched::{BodySlice, Fetched, HashedSlice, Offered};
use super::peers::{Peers, Worth};
use crate::Peer;
use crate::executor::Settings;
use crate::sync::{Ask, Copies, MAX_ITEMS, PIECE_BYTES, PackedPiece};

/// Small requests spread over more peers, whose links each start slowly.
const REQUEST_BYTES: usize = 512 << 10;
/// Bodies are asked for only as far ahead as fits in this. It is what 1 Gbit/s brings in two seconds,
/// which is how long a new connection can take over a long body.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// How far beyond the body that is needed next others are asked for.
const MAX_AHEAD: usize = 1024;
/// How many bytes of bodies are decoded and hashed ahead of their turn.
const HASHED_BYTES: usize = 64 << 20;
/// A shorter body takes less to hash than to hand to the verifier.
const HANDED_BYTES: usize = 64 << 10;

/// A body of which all pieces have come.
#[derive(Debug)]
struct Whole {
    peer: Peer,
    /// The length of its encoding, and how much of that came over the link.
    bytes: usize,
    held_bytes: usize,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Fetched(Fetched),
    /// The verifier has it, in the slice with this number.
    Hashing(u64),
    Hashed(Box<Offered>),
}

#[derive(Debug)]
pub(super) struct Bodies {
    certificates: bool,
    first_settings: BlockSettings,
    usual_bytes: usize,
    /// The certificates that an archive node still needs, since their bodies came without them.
    pub lacking: Certificates,
    whole: BTreeMap<Height, Whole>,
    /// Pieces cannot be checked one by one, so a body comes from one peer, who can be blamed.
    begun: BTreeMap<(Height, Peer), Fetched>,
    /// With one core, each body is hashed in its turn, while it is in that core's cache.
    has_verifier: bool,
    handed: u64,
    outbox: Vec<BodySlice>,
}

impl Bodies {
    pub fn new(genesis: &Genesis, settings: &Settings) -> Self {
        Self {
            certificates: settings.archive,
            first_settings: genesis.first_block_settings(),
            usual_bytes: REQUEST_BYTES / 2,
            lacking: Certificates::default(),
            whole: BTreeMap::new(),
            begun: BTreeMap::new(),
            has_verifier: settings.workers.get() > 1,
            handed: 0,
            outbox: Vec::new(),
        }
    }

    /// The size of recently fetched bodies.
    pub fn usual_bytes(&self) -> usize {
        self.usual_bytes
    }

    /// Asks for `heights`, which are next to each other and in the order in which they are needed,
    /// until `window` requests are pending.
    pub fn plan(
        &mut self,
        peers: &mut Peers,
        heights: impl Iterator<Item = Height> + Clone,
        copies: Copies,
        window: usize,
    ) {
        self.hash_ahead(heights.clone());
        let whole: usize = self.whole.values().map(|it| it.held_bytes).sum();
        let begun: usize = self.begun.values().map(Fetched::held_bytes).sum();
        let ahead = match whole + begun < MAX_WAITING_BYTES {
            true => self.whole.len() + (MAX_WAITING_BYTES - whole) / self.usual_bytes,
            false => 1,
        };
        let ahead = ahead.clamp(1, MAX_AHEAD);
        // A reply ends with the first long body, and the others would be asked for in vain.
        let most = if self.begun.is_empty() { REQUEST_BYTES / self.usual_bytes } else { 1 };
        let most = most.clamp(1, MAX_ITEMS);
        let mut room = window.saturating_sub(peers.pending().filter_map(Ask::bodies).count());
        let starts = peers.pending().filter(|ask| ask.offset() == 0);
        let asked = Vec::from_iter(starts.filter_map(Ask::bodies));
        let is_asked = |height| asked.iter().any(|asked| asked.contains(&height));
        // Sent again from its start, a long body would fill the reply, and keep out those after it.
        let is_begun = |height| self.begun.keys().any(|&(begun, _)| begun == height);
        let mut wanted = heights.take(ahead).filter(|it| !self.whole.contains_key(it)).peekable();
        while room > 0
            && let Some(mut first) = wanted.next()
        {
            if let Some(count) = self.resume(peers, first, copies, room) {
                room -= count;
                continue;
            } else if is_asked(first) {
                continue;
            }
            let mut end = first.next();
            let ask = |first, count| self.request(copies, first, count, 0);
            // A reply begins with the lowest body, so one that every peer lacks would void it.
            let is_offered = |lower| peers.anyone_suits(&ask(lower, 1), lower);
            while end.since(first) < most as u64
                && let Some(next) = wanted.next_if(|&next| {
                    (next == end || (next.next() == first && is_offered(next)))
                        && !is_begun(next)
                        && !is_asked(next)
                })
            {
                (first, end) = (first.min(next), end.max(next.next()));
            }
            if !peers.ask(ask(first, end.since(first) as u8), first) {
                return;
            }
            room -= 1;
        }
    }

    fn hash_ahead(&mut self, heights: impl Iterator<Item = Height>) {
        let mut bytes = 0;
        for height in heights.take(if self.has_verifier { MAX_AHEAD } else { 0 }) {
            bytes += self.length_of(height).unwrap_or(self.usual_bytes);
            self.hand_over(height);
            if bytes >= HASHED_BYTES {
                break;
            }
        }
    }

    /// Gives a whole body to the verifier, if that is worth it.
    fn hand_over(&mut self, height: Height) {
        let is_due = |it: &&mut Whole| {
            self.has_verifier && it.bytes >= HANDED_BYTES && matches!(it.stage, Stage::Fetched(_))
        };
        if let Some(whole) = self.whole.get_mut(&height).filter(is_due)
            && let Stage::Fetched(fetched) = replace(&mut whole.stage, Stage::Hashing(self.handed))
        {
            self.outbox.push(BodySlice::new(self.handed, height, fetched));
            self.handed += 1;
        }
    }

    pub fn take_slices(&mut self) -> Vec<BodySlice> {
        std::mem::take(&mut self.outbox)
    }

    /// The body may have been dropped meanwhile, and another fetched in its place.
    pub fn on_hashed(&mut self, HashedSlice { number, height, offered }: HashedSlice) {
        let is_it = |it: &&mut Whole| matches!(it.stage, Stage::Hashing(own) if own == number);
        if let Some(whole) = self.whole.get_mut(&height).filter(is_it) {
            whole.stage = Stage::Hashed(offered.into());
        }
    }

    fn request(&self, copies: Copies, first: Height, count: u8, offset: u32) -> Ask {
        Ask::for_bodies(copies, first, count, offset, self.certificates)
    }

    /// Asks for at most `room` further pieces of a body, and says for how many. `None` if no trusted
    /// peer has begun it and still holds it.
    fn resume(
        &self,
        peers: &mut Peers,
        first: Height,
        copies: Copies,
        room: usize,
    ) -> Option<usize> {
        let begun = self.begun.iter().filter(|((height, _), _)| *height == first);
        let usable = begun.filter_map(|(_, body)| {
            // The rest must be of the same copy, and one with its signatures is cheaper to cut up.
            let copies = match (copies, body.is_pruned()) {
                (Copies::Lean, false) => Copies::Signed,
                (Copies::Signed, true) => return None,
                _ => copies,
            };
            let ask = self.request(copies, first, 1, 0);
            let holds_it =
                peers.sources().any(|(peer, it)| peer == body.peer && it.suits(&ask, first));
            (peers.is_trusted(body.peer) && holds_it).then_some((body, copies))
        });
        // One late piece makes another peer begin the body too, which must not cost all that has come.
        let (body, copies) = usable.max_by_key(|(body, _)| body.next())?;
        // No piece tells the body's length. Past the usual one, each that comes is answered by two.
        let (next, usual) = (body.next(), self.usual_bytes.div_ceil(PIECE_BYTES));
        let likely = body.count().unwrap_or(if next < usual { usual } else { 2 * next });
        let lacking = (next..likely).filter(|number| body.lacks(*number));
        let asks =
            lacking.map(|number| self.request(copies, first, 1, (number * PIECE_BYTES) as u32));
        let asks =
            Vec::from_iter(asks.filter(|ask| !peers.is_pending_at(body.peer, ask)).take(room));
        let ask = |ask| peers.ask_among(ask, first, |peer| peer == body.peer);
        Some(asks.into_iter().map_while(ask).count())
    }

    /// Takes the pieces of the heights that were `asked`, the first from the byte `offset` on.
    pub fn on_pieces(
        &mut self,
        schedule: &Schedule,
        peer: Peer,
        (asked, copies): (Range<Height>, Copies),
        mut offset: usize,
        mut pieces: Vec<PackedPiece>,
        is_wanted: impl Fn(Height) -> bool,
    ) -> Result<Worth, Rejection> {
        // A piece that was asked for ahead of its turn may lie past the body's end.
        pieces.retain(|piece| offset == 0 || piece.unpacked_bytes() > 0);
        let begun = self.begun.get(&(asked.start, peer));
        let is_owed = offset == 0 || begun.is_some_and(|it| it.next() * PIECE_BYTES == offset);
        let mut worth = if pieces.is_empty() && is_owed { Worth::Empty } else { Worth::Stale };
        let malformed = || Rejection::Malformed("a body's pieces have wrong lengths".to_owned());
        if pieces.iter().map(|it| it.unpacked_bytes().max(it.held_bytes())).sum::<usize>()
            > 2 * PIECE_BYTES
        {
            return Err(malformed());
        }
        for (height, piece) in (asked.start.0..asked.end.0).map(Height).zip(pieces) {
            let (offset, length) = (std::mem::take(&mut offset), piece.unpacked_bytes());
            let settings = schedule.committee_at(height).block_settings(self.first_settings);
            // A body adds an outcome and two postings to each transfer, which at most triples it.
            let max_bytes = 4 * settings.max_block_bytes as usize;
            let is_cut_rightly =
                length == PIECE_BYTES || (piece.start.is_last && length < PIECE_BYTES);
            if !is_cut_rightly || !piece.shows_its_start() || offset + length > max_bytes {
                return Err(malformed());
            }
            // A pruned body would fit its header, but this node may have to keep its signatures.
            if copies == Copies::Signed
                && offset == 0
                && Body::is_pruned_encoding(&piece.start.bytes)
            {
                return Err(Rejection::Malformed("a body lacks its signatures".to_owned()));
            }
            if is_wanted(height) && self.add((height, peer), offset / PIECE_BYTES, piece) {
                worth = Worth::Useful;
            }
        }
        Ok(worth)
    }

    /// Says whether the piece with this `number` is new.
    fn add(
        &mut self,
        key @ (height, peer): (Height, Peer),
        number: usize,
        piece: PackedPiece,
    ) -> bool {
        let is_pruned = Body::is_pruned_encoding(&piece.start.bytes);
        if self.whole.contains_key(&height) {
            return false;
        } else if number == 0 && self.begun.get(&key).is_none_or(|it| it.is_pruned() != is_pruned) {
            self.begun.insert(key, Fetched::new(peer));
        }
        let Some(body) = self.begun.get_mut(&key).filter(|it| it.lacks(number)) else {
            return false;
        };
        body.add(number, piece);
        if body.count() == Some(body.next()) {
            let (bytes, held_bytes) = (body.bytes(), body.held_bytes());
            let stage = self.begun.remove(&key).map(Stage::Fetched);
            tracing::trace!(height = height.0, ?peer, bytes, held_bytes, "has a body");
            self.usual_bytes = (3 * self.usual_bytes + bytes).div_ceil(4);
            self.whole
                .extend(stage.map(|stage| (height, Whole { peer, bytes, held_bytes, stage })));
            self.begun.retain(|(begun, _), _| *begun != height);
        } else {
            // Of those who began this body, only the two furthest on are worth the memory.
            let rivals = self.begun.iter().filter(|(it, _)| it.0 == height && it.1 != peer);
            let furthest = rivals.max_by_key(|(_, body)| body.next()).map(|(key, _)| *key);
            self.begun.retain(|it, _| it.0 != height || *it == key || Some(*it) == furthest);
        }
        true
    }

    /// The length of the body that waits for its turn at `height`.
    pub fn length_of(&self, height: Height) -> Option<usize> {
        self.whole.get(&height).map(|it| it.bytes)
    }

    /// The body of `height`, unless that has yet to come or the verifier has it.
    pub fn take(&mut self, height: Height) -> Option<Offered> {
        self.hand_over(height);
        let whole = self.whole.remove(&height)?;
        let offered = match whole.stage {
            Stage::Fetched(fetched) => fetched.hash(),
            Stage::Hashed(offered) => *offered,
            Stage::Hashing(_) => {
                self.whole.insert(height, whole);
                return None;
            }
        };
        tracing::trace!(height = height.0, "takes a body");
        if self.certificates && offered.certificate.is_none() {
            self.lacking.note(height);
        }
        Some(offered)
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
    use crate::sync::Piece;

    /// Who is asked for which height, among six peers. `begun` has heights, their senders and lengths in MiB.
    fn asked_after(begun: &[(u64, u64, usize)]) -> Vec<(Peer, u64)> {
        let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
        let genesis = Genesis::new("test".to_owned(), 0, Vec::new(), accounts);
        let mut bodies =
            Bodies { usual_bytes: 57 << 20, ..Bodies::new(&genesis, &Settings::default()) };
        let mut peers = Peers::default();
        (1..=6).for_each(|peer| peers.claim(Peer::Guest(peer), Height(20)));
        for &(height, peer, length) in begun {
            for number in 0..length / 2 {
                let piece =
                    Piece { bytes: vec![0; PIECE_BYTES], is_last: false, certificate: None };
                bodies.add((Height(height), Peer::Guest(peer)), number, piece.into());
            }
        }
        bodies.plan(&mut peers, (1..=20).map(Height), Copies::Signed, usize::MAX);
        let asked = peers.take_requests().into_iter();
        let mut asked =
            Vec::from_iter(asked.map(|(peer, it)| (peer, it.ask.bodies().unwrap().start.0)));
        asked.dedup();
        asked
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
