//! Whom to ask, and what has been asked.
//!
//! Nothing else remembers a request. Each part of the fetcher asks for whatever it lacks and is not
//! [pending](Peers::pending), so a request that is lost, late or half answered is asked again.
//!
//! A peer that is silent is given up within seconds. One whose answer is arriving may be behind a thin
//! link, which a second copy would only fill. It gets twice the time that the last such answer took,
//! and twice as much again whenever that proves too short. A quick answer from anyone ends that, so a
//! peer that drips its answers holds up little (journal/bugs/snapshot-on-a-thin-link.md).

use std::collections::{BTreeMap, HashMap};
use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_storage::Stock;

use super::keepers::Word;
use crate::sync::{Ask, Holdings, MAX_ITEMS, Request};
use crate::{Dialect, Peer};

/// The most pending bulk requests to one peer.
const PEER_WINDOW: usize = 4;
/// The most pending requests to all peers. The limit falls toward the minimum while answers are late.
const MAX_WINDOW: usize = 32;
const MIN_WINDOW: usize = 2;
/// A far peer counts as slower by so many round trips, which a connection needs to reach its speed.
/// So it is asked only when near ones are slow, and lines between regions are spared.
const RAMP_TRIPS: u32 = 12;
/// The delay that a kind of request is taken to have until one is answered.
const FIRST_DELAY: Duration = Duration::from_millis(100);
const MAX_PATIENCE: Duration = Duration::from_secs(5);
/// The same for a peer whose answers are arriving. It lets the longest come at 100 kbit/s.
const MAX_SLOW_PATIENCE: Duration = Duration::from_secs(300);
/// A peer's answers count as arriving for this long after a part of one has come.
const ARRIVAL_GAP: Duration = Duration::from_secs(3);
/// For how long an answer to an overdue request is still taken, unless it is arriving.
const LIFETIME: Duration = Duration::from_secs(30);
/// For how long a peer that failed is asked only as a last resort, and one that lied not at all.
const DOUBT: Duration = Duration::from_secs(10);
const BAN: Duration = Duration::from_secs(60);
/// The pause after a useless answer, which doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// For how long a peer is believed to lack what it said that it lacks.
const MEMORY: Duration = Duration::from_secs(20);

/// What an answer was worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Worth {
    Useful,
    /// Someone else was faster, or it is no longer wanted.
    Stale,
    Empty,
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Link {
    pub dialect: Dialect,
    pub round_trip: Duration,
}

/// What is known of one peer. None of it is proved.
#[derive(Debug, Default)]
pub(super) struct Source {
    pub claim: Height,
    link: Link,
    /// How long its turns at bulk requests have lately taken, and its last answer to any other.
    turn: Option<Duration>,
    short_turn: Duration,
    holdings: Option<(Holdings, Duration)>,
    /// Its last answer to [`Ask::Stock`], which earlier releases never give.
    pub stock: Option<Stock>,
    pub stock_asked_at: Option<Duration>,
    pub word: Word,
    doubted_until: Duration,
    paused_until: Duration,
    pause: Duration,
    asked_at: Option<Duration>,
    arriving_until: Duration,
}

/// How long the answers to one kind of request take.
#[derive(Debug, Clone, Copy, Default)]
struct Delay {
    /// A mean, in which no answer counts for much more than the patience.
    usual: Option<Duration>,
    /// The patience for one that is arriving.
    slow: Duration,
}

#[derive(Debug)]
pub(super) struct Flight {
    id: u64,
    pub peer: Peer,
    pub ask: Ask,
    /// Whether it was asked of a banned peer, only to see if that holds proof of a fork.
    pub is_probe: bool,
    claim: Height,
    pub sent_at: Duration,
    /// When it was sent, or when its peer has answered the bulk request before it. Its patience counts from then.
    turn_at: Duration,
    /// Whether a long answer may be on its way. A peer answers in order, so a later answer rules that out.
    is_in_line: bool,
    /// `None` once it is overdue, and for a probe, which nothing waits for.
    due_at: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct Peers {
    now: Duration,
    /// Differs between nodes and starts, so that they spread over peers and reuse no request id.
    salt: u64,
    sent: u64,
    sources: BTreeMap<Peer, Source>,
    /// Of every linked peer, which becomes a source only with its first claim.
    links: BTreeMap<Peer, Link>,
    banned: BTreeMap<Peer, Duration>,
    flights: BTreeMap<u64, Flight>,
    delays: HashMap<Discriminant<Ask>, Delay>,
    /// How far below [`MAX_WINDOW`] the window is, since too much in flight makes all of it late.
    backoff: usize,
    retry_at: Option<Duration>,
    outbox: Vec<(Peer, Request)>,
}

impl Source {
    /// The snapshots that it has lately said it holds.
    pub fn snapshots(&self) -> &[Height] {
        self.holdings.as_ref().map_or(&[], |(holdings, _)| &holdings.snapshots)
    }

    /// The heights up to its tip of which it may hold all bodies with their signatures.
    pub fn signed_run(&self) -> Range<u64> {
        let from = self.holdings.as_ref().map(|(holdings, _)| holdings.extent.bodies_from);
        from.unwrap_or_default().0..self.claim.0.saturating_add(1)
    }

    /// Whether it may hold what `ask` is for, given that `height` is needed for that.
    pub fn suits(&self, ask: &Ask, height: Height) -> bool {
        match (ask, &self.stock) {
            _ if ask.dialect() > self.link.dialect => return false,
            (Ask::AnyBodies { first, .. }, stock) => {
                return stock.as_ref().is_some_and(|it| it.bodies.contains(&first.0));
            }
            (Ask::Bodies { first, .. }, Some(stock)) if stock.signed.contains(&first.0) => {
                return self.claim >= height;
            }
            (Ask::LeanBodies { first, .. }, Some(stock)) if stock.bodies.contains(&first.0) => {
                return self.claim >= height;
            }
            _ => {}
        }
        let lacks = self.holdings.as_ref().is_some_and(|(holdings, _)| match ask {
            Ask::Bodies { first, .. } | Ask::LeanBodies { first, .. } => {
                *first < holdings.extent.bodies_from
            }
            Ask::Part { height, .. } => !holdings.snapshots.contains(height),
            Ask::Certificate { height } => *height < holdings.extent.certificates_from,
            _ => false,
        });
        self.claim >= height && !lacks
    }
}

impl Peers {
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Moves the clock. Only the first `salt` counts.
    pub fn begin(&mut self, now: Duration, salt: u64) {
        (self.now, self.retry_at) = (now, None);
        if self.sent == 0 {
            self.salt = salt;
        }
    }

    pub fn claim(&mut self, peer: Peer, height: Height) {
        // A new link may lead to the true validator, after a forger of its old keys has lied under its name.
        let source = self.sources.entry(peer).or_insert_with(|| {
            let doubted_until = self.banned.remove(&peer).unwrap_or_default();
            let link = self.links.get(&peer).copied().unwrap_or_default();
            Source { doubted_until, link, ..Source::default() }
        });
        // A peer that is catching up holds more headers than it has executed.
        let headers = source.holdings.as_ref().map(|(holdings, _)| holdings.extent.headers);
        source.claim = height.max(headers.unwrap_or_default());
    }

    pub fn note_link(&mut self, peer: Peer, link: Link) {
        self.links.insert(peer, link);
        self.sources.entry(peer).and_modify(|source| source.link = link);
    }

    pub fn remove(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.sources.remove(&peer);
        self.flights.retain(|_, flight| flight.peer != peer);
    }

    pub fn ban(&mut self, peer: Peer, why: impl std::fmt::Display) {
        tracing::warn!(?peer, "a peer sent bad history, and is not asked for a while: {why}");
        self.banned.insert(peer, self.now + BAN);
        // The banned peer's requests must go to another peer at once.
        self.wake_by(self.now);
        self.flights.retain(|_, flight| flight.peer != peer);
    }

    /// Makes a last resort of every peer that `failed`.
    pub fn doubt(&mut self, failed: impl Fn(&Source) -> bool) {
        for source in self.sources.values_mut().filter(|source| failed(source)) {
            source.doubted_until = self.now + DOUBT;
        }
    }

    /// Whether `peer` is linked, and has neither failed nor lied lately.
    pub fn is_trusted(&self, peer: Peer) -> bool {
        let source = self.sources.get(&peer).filter(|_| !self.banned.contains_key(&peer));
        source.is_some_and(|source| source.doubted_until <= self.now)
    }

    /// The peers that have not lied lately.
    pub fn sources(&self) -> impl Iterator<Item = (Peer, &Source)> + Clone {
        let sources = self.sources.iter().filter(|(peer, _)| !self.banned.contains_key(peer));
        sources.map(|(peer, source)| (*peer, source))
    }

    /// Whether anyone may hold what `ask` is for.
    pub fn anyone_suits(&self, ask: &Ask, height: Height) -> bool {
        self.sources().any(|(_, source)| source.suits(ask, height))
    }

    /// The requests whose answers are still expected in time.
    pub fn pending(&self) -> impl Iterator<Item = &Ask> {
        self.flights.values().filter(|flight| flight.due_at.is_some()).map(|flight| &flight.ask)
    }

    /// The pending requests whose peers are sending answers now.
    pub fn arriving(&self) -> impl Iterator<Item = &Ask> {
        let is_arriving = |it: &&Flight| it.due_at.is_some() && self.arriving_until(it) > self.now;
        self.flights.values().filter(is_arriving).map(|flight| &flight.ask)
    }

    fn arriving_until(&self, flight: &Flight) -> Duration {
        let source = self.sources.get(&flight.peer).filter(|_| flight.is_in_line);
        source.map_or(Duration::ZERO, |source| source.arriving_until)
    }

    pub fn note_arriving(&mut self, peer: Peer) {
        self.sources.entry(peer).and_modify(|it| it.arriving_until = self.now + ARRIVAL_GAP);
    }

    pub fn is_pending(&self, ask: &Ask) -> bool {
        self.pending().any(|pending| pending == ask)
    }

    pub fn is_pending_at(&self, peer: Peer, ask: &Ask) -> bool {
        self.flights.values().any(|it| it.peer == peer && it.ask == *ask && it.due_at.is_some())
    }

    /// Asks the best peer that claims `height`, and says whether there was one.
    pub fn ask(&mut self, ask: Ask, height: Height) -> bool {
        self.ask_among(ask, height, |_| true).is_some()
    }

    /// As [`Self::ask`], unless that request is pending.
    pub fn ask_once(&mut self, ask: Ask, height: Height) -> bool {
        self.is_pending(&ask) || self.ask(ask, height)
    }

    pub fn ask_among(
        &mut self,
        ask: Ask,
        height: Height,
        among: impl Fn(Peer) -> bool,
    ) -> Option<Peer> {
        let is_bulk = ask.is_bulk();
        if is_bulk && self.pending().count() + self.backoff >= MAX_WINDOW {
            return None;
        }
        let suitable = self.sources().filter(|&(peer, it)| among(peer) && it.suits(&ask, height));
        let last_resort = !suitable.clone().any(|(peer, _)| self.is_trusted(peer));
        let candidates = suitable.filter(|&(peer, _)| last_resort || self.is_trusted(peer));
        let ranked = candidates.map(|(peer, it)| (self.rank(peer, it, &ask, is_bulk), it.link));
        let (full, open): (Vec<_>, Vec<_>) =
            ranked.partition(|((.., pending, _, _, _), _)| is_bulk && *pending >= PEER_WINDOW);
        // It is better to wait for a full peer that should finish before a far one has gained speed.
        let soonest = full.iter().map(|((_, _, takes, ..), _)| *takes).min().unwrap_or(u128::MAX);
        let is_near = |link: &Link| (RAMP_TRIPS * link.round_trip).as_nanos() <= soonest;
        let ranked = open.into_iter().filter(|(_, link)| is_near(link)).map(|(rank, _)| rank);
        match ranked.min() {
            Some((free_at, .., peer)) if free_at <= self.now => {
                self.send(peer, ask, false);
                return Some(peer);
            }
            Some((free_at, ..)) => self.wake_by(free_at),
            None => {}
        }
        None
    }

    /// When `peer` may be asked, and then how much it is preferred. Lower is better.
    fn rank(&self, peer: Peer, source: &Source, ask: &Ask, is_bulk: bool) -> Rank {
        let flights = self.flights.values().filter(|it| it.peer == peer && !is_aside(&it.ask));
        let pending = flights.clone().filter(|flight| flight.due_at.is_some()).count();
        let mut free_at = source.paused_until.max(self.now);
        if !self.is_trusted(peer) {
            // Each unanswered request spaces the next one further. Bulk ones are spaced apart from
            // the others, or they could take every turn from those for the tip.
            let alike = flights.filter(|flight| flight.ask.is_bulk() == is_bulk);
            let last = alike.clone().map(|flight| flight.sent_at).max().unwrap_or_default();
            free_at = free_at.max(last + self.patience(ask) * alike.clone().count() as u32);
            // It would answer only after those, however long they take.
            free_at = alike.map(|flight| self.arriving_until(flight)).fold(free_at, Duration::max);
        }
        let (is_guest, number) = match peer {
            Peer::Validator(id) => (false, id.0.into()),
            Peer::Guest(link) => (true, link),
        };
        let shuffled = (number ^ self.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let turn = source.turn.or(self.delay(ask).usual).unwrap_or(FIRST_DELAY);
        let wait = turn * pending as u32 + RAMP_TRIPS * source.link.round_trip;
        // Peers that are about as quick take turns at short requests.
        let takes = match is_bulk {
            true => (wait + turn).as_nanos(),
            false => (wait + source.short_turn).as_nanos() / FIRST_DELAY.as_nanos(),
        };
        (free_at, is_guest, takes, pending, source.asked_at, shuffled, peer)
    }

    /// Asks a peer that was just banned.
    pub fn probe(&mut self, peer: Peer, ask: Ask) {
        if self.sources.contains_key(&peer) {
            self.send(peer, ask, true);
        }
    }

    /// Asks what a peer holds or promises. Nothing waits for the answer.
    pub fn ask_aside(&mut self, peer: Peer, ask: Ask) {
        assert!(is_aside(&ask));
        self.send(peer, ask, false);
    }

    /// Asks just this peer.
    pub fn ask_of(&mut self, peer: Peer, ask: Ask) {
        self.send(peer, ask, false);
    }

    pub fn word_of(&mut self, peer: Peer) -> Option<&mut Word> {
        self.sources.get_mut(&peer).map(|source| &mut source.word)
    }

    pub fn note_stock(&mut self, peer: Peer, stock: Stock) {
        self.sources.entry(peer).and_modify(|source| source.stock = Some(stock));
    }

    fn send(&mut self, peer: Peer, ask: Ask, is_probe: bool) {
        let is_awaited = !is_probe && !is_aside(&ask);
        let due_at = is_awaited.then(|| self.now + self.patience(&ask));
        let source = self.sources.entry(peer).or_default();
        match ask {
            Ask::Stock => source.stock_asked_at = Some(self.now),
            Ask::Promise { .. } => {}
            _ => source.asked_at = Some(self.now),
        }
        let dialect = source.link.dialect;
        let id = (self.salt << 24).wrapping_add(self.sent);
        self.sent += 1;
        let flight = Flight {
            id,
            peer,
            ask,
            is_probe,
            claim: source.claim,
            sent_at: self.now,
            turn_at: self.now,
            is_in_line: is_awaited && ask != Ask::Holdings,
            due_at,
        };
        self.flights.insert(id, flight);
        self.outbox.push((peer, Request { id, ask: ask.packed_for(dialect) }));
    }

    fn patience(&self, ask: &Ask) -> Duration {
        (3 * self.delay(ask).usual.unwrap_or(FIRST_DELAY) + FIRST_DELAY).min(MAX_PATIENCE)
    }

    fn slow_patience(&self, ask: &Ask) -> Duration {
        self.delay(ask).slow.clamp(self.patience(ask), MAX_SLOW_PATIENCE)
    }

    fn delay(&self, ask: &Ask) -> Delay {
        self.delays.get(&discriminant(ask)).copied().unwrap_or_default()
    }

    /// The request that a response answers, if `peer` was asked it.
    pub fn land(&mut self, peer: Peer, id: u64, mut holdings: Holdings) -> Option<Flight> {
        self.flights.get(&id).filter(|flight| flight.peer == peer)?;
        let (flight, source) = (self.flights.remove(&id)?, self.sources.get_mut(&peer)?);
        // A claim that overtook the response is the newer of the two.
        let newer = if source.claim == flight.claim { Height::GENESIS } else { source.claim };
        source.claim = holdings.extent.headers.max(newer);
        holdings.snapshots.truncate(MAX_ITEMS);
        holdings.snapshots.shrink_to_fit();
        source.holdings = Some((holdings, self.now));
        let earlier = self.flights.values_mut().filter(|it| it.sent_at < flight.sent_at);
        earlier.filter(|it| it.peer == peer).for_each(|it| it.is_in_line = false);
        Some(flight)
    }

    pub fn judge(&mut self, flight: &Flight, worth: Worth) {
        let (waited, took) = (self.now - flight.sent_at, self.now - flight.turn_at);
        let sample = took.min(2 * self.patience(&flight.ask));
        let Some(source) = self.sources.get_mut(&flight.peer) else { return };
        let is_explained = !source.suits(&flight.ask, Height::GENESIS);
        // It has pruned or lost bodies since it named its stock.
        if worth == Worth::Empty && flight.ask.bodies().is_some() {
            source.stock = None;
        }
        match worth {
            Worth::Stale => {}
            Worth::Useful => {
                (source.doubted_until, source.pause) = (Duration::ZERO, Duration::ZERO);
                if flight.ask.is_bulk() {
                    source.turn = Some(source.turn.map_or(took, |turn| (turn + took) / 2));
                } else {
                    source.short_turn = took;
                }
                if waited > MAX_PATIENCE && source.arriving_until > self.now {
                    self.narrow_window();
                } else {
                    self.backoff = self.backoff.saturating_sub(flight.due_at.is_some().into());
                }
                let delay = self.delays.entry(discriminant(&flight.ask)).or_default();
                let first = (FIRST_DELAY + sample) / 2;
                delay.usual = Some(delay.usual.map_or(first, |usual| (3 * usual + sample) / 4));
                delay.slow = 2 * took;
                self.move_up_after(flight);
            }
            // Its holdings now explain the answer, so it will not be asked that again.
            Worth::Empty if source.claim < flight.claim => {}
            Worth::Empty if is_explained => {}
            Worth::Empty => {
                source.pause = (2 * source.pause).clamp(FIRST_PAUSE, MAX_PAUSE);
                source.paused_until = self.now + source.pause;
                source.doubted_until = self.now + DOUBT;
            }
        }
    }

    /// A peer answers in order, so each answer begins the turn of the requests that wait behind it.
    fn move_up_after(&mut self, answered: &Flight) {
        let mut flights = std::mem::take(&mut self.flights);
        let later = flights.range_mut(answered.id..).map(|(_, flight)| flight);
        for flight in later.filter(|it| it.peer == answered.peer && it.is_in_line) {
            if answered.ask.is_bulk() && flight.ask.is_bulk() {
                flight.turn_at = self.now;
                flight.due_at = Some(self.now + self.patience(&flight.ask));
            }
        }
        self.flights = flights;
    }

    /// Gives up waiting for what is overdue, and forgets what is old.
    pub fn expire(&mut self) {
        let now = self.now;
        self.banned.retain(|_, until| *until > now);
        let mut flights = std::mem::take(&mut self.flights);
        flights.retain(|_, it| now < self.arriving_until(it).max(it.turn_at + LIFETIME));
        for flight in flights.values_mut().filter(|it| it.due_at.is_none_or(|at| at <= now)) {
            let (arriving_until, slow) =
                (self.arriving_until(flight), self.slow_patience(&flight.ask));
            let due_at = Some(arriving_until.min(flight.turn_at + slow)).filter(|at| *at > now);
            if std::mem::replace(&mut flight.due_at, due_at).is_some() && due_at.is_none() {
                let source = self.sources.entry(flight.peer).or_default();
                // A survey waits for nobody, but a peer that is sending other answers has not failed it.
                if flight.ask == Ask::Holdings && source.arriving_until > now {
                    continue;
                }
                tracing::trace!(peer = ?flight.peer, ask = ?flight.ask, "a request is overdue");
                source.doubted_until = now + DOUBT;
                self.narrow_window();
                if arriving_until > now {
                    self.delays.entry(discriminant(&flight.ask)).or_default().slow = 2 * slow;
                }
            }
        }
        self.flights = flights;
        for source in self.sources.values_mut() {
            if source.holdings.take_if(|(_, heard_at)| *heard_at + MEMORY <= now).is_some() {
                (source.turn, source.short_turn) = Default::default();
            }
        }
        if let Some(until) = self.banned.values().min() {
            self.wake_by(*until);
        }
    }

    fn narrow_window(&mut self) {
        self.backoff = (self.backoff + 1).min(MAX_WINDOW - MIN_WINDOW);
    }

    /// Asks for a call at `time` or before, until the next [`Self::begin`].
    pub fn wake_by(&mut self, time: Duration) {
        self.retry_at = Some(self.retry_at.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn wake_at(&self) -> Duration {
        let due = self.flights.values().filter_map(|flight| flight.due_at);
        due.chain(self.retry_at).min().unwrap_or(Duration::MAX)
    }

    pub fn take_requests(&mut self) -> Vec<(Peer, Request)> {
        std::mem::take(&mut self.outbox)
    }
}

/// A link to an earlier release drops these, so nothing waits for them.
fn is_aside(ask: &Ask) -> bool {
    matches!(ask, Ask::Stock | Ask::Promise { .. })
}

type Rank = (Duration, bool, u128, usize, Option<Duration>, u64, Peer);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_that_a_peer_never_answers_do_not_keep_it_from_being_asked_for_the_tip() {
        let (mut peers, peer) = (Peers::default(), Peer::Guest(1));
        let old = Ask::Bodies { first: Height(1), count: 1, offset: 0, certificates: false };
        peers.claim(peer, Height(9));
        for tenths in 0..50 {
            peers.begin(Duration::from_millis(100 * tenths), 0);
            peers.expire();
            peers.ask(old, Height(1));
        }
        assert!(!peers.is_trusted(peer));
        assert!(peers.ask(Ask::Next { after: Height(8), committees: 1, bodies: 0 }, Height(9)));
    }
}
