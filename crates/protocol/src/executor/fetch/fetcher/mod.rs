//! Decides what to fetch next.

mod replies;
mod state;

use std::ops::Range;
use std::time::Duration;

use keyturn_chain::{Genesis, Height};
use keyturn_crypto::Rule;
use keyturn_storage::KeptBlocks;

use super::backfill::Backfill;
use super::bodies::Bodies;
use super::fetched::HashedSlice;
use super::headers::Headers;
use super::log::LogFetch;
use super::past::Past;
use super::peers::{Link, Peers};
use super::snapshot::Snapshot;
use super::trail::Trail;
use super::{mend, stocks};
use crate::executor::{AppliedState, Chain, Now, Output, RequiredBlock, Settings, Slice, Stop};
use crate::sync::Copies;
use crate::{Dialect, Peer, Purpose};

/// Up to this many bodies come with their headers. More are better fetched from several peers.
const BODIES_WITH_HEADERS: u8 = 4;
/// Bodies are of no use before the state is loaded, so they come at leisure. A whole wave that asked
/// for all of them at once would slow the blocks of those who serve it.
const REQUESTS_WHILE_LOADING: usize = 4;
/// A follower that is further behind than this takes lean bodies first, as a validator always does.
const NEAR_BLOCKS: u64 = 16;
/// A link to a far peer and its first answer take four round trips.
const HEADERS_PATIENCE: Duration = Duration::from_millis(500);
const LOG_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Fetcher {
    archive: bool,
    needs_signatures_first: bool,
    salt: u64,
    peers: Peers,
    trail: Trail,
    headers: Headers,
    past: Past,
    bodies: Bodies,
    snapshot: Snapshot,
    log: LogFetch,
    backfill: Backfill,
    /// As [`Task::FetchUpTo`](crate::Task::FetchUpTo) has last said.
    pub last_to_fetch: Option<Height>,
    pub purpose: Purpose,
    /// The height whose body is needed next, and since when.
    waiting: Option<(Height, Duration)>,
    /// Whether the next block needs a header of which peers have yet to give another copy.
    is_held_by_damage: bool,
    /// How far back the headers went when the disk last had no state to give.
    load_tried_from: Option<Height>,
    detour: Detour,
    /// Until when a start waits for a peer to show what it has missed.
    awaits_headers_until: Option<Duration>,
    logged_at: Duration,
}

/// A start may leave its load for a peer's snapshot. It does so once, or a peer that gives only the
/// manifest could keep it from ever ending one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Detour {
    Open,
    /// Peers offer one, so few bodies are asked for until this time.
    Offered(Duration),
    Taken,
    Over,
}

impl Fetcher {
    pub fn new(genesis: &Genesis, settings: &Settings, chain: &Chain) -> Result<Self, Stop> {
        Ok(Self {
            trail: Trail::new(chain, settings.skip_blocks)?,
            past: Past::new(genesis.committee()),
            archive: settings.archive,
            needs_signatures_first: settings.needs_signatures_first,
            salt: settings.validator.map_or(0, |id| u64::from(id.0) << 20),
            peers: Peers::default(),
            headers: Headers::default(),
            bodies: Bodies::new(genesis, settings),
            snapshot: Snapshot::IDLE,
            log: LogFetch::default(),
            backfill: Backfill::new(KeptBlocks {
                bodies: settings.body_blocks,
                signatures: settings.signature_blocks,
                window: genesis.window_blocks,
            }),
            last_to_fetch: None,
            purpose: Purpose::usual(settings.validator),
            waiting: None,
            is_held_by_damage: false,
            load_tried_from: None,
            detour: Detour::Open,
            awaits_headers_until: None,
            logged_at: Duration::ZERO,
        })
    }

    pub fn begin(&mut self, now: Now) {
        self.peers.begin(now.monotonic, now.wall_ms ^ self.salt);
        self.awaits_headers_until.get_or_insert(now.monotonic + HEADERS_PATIENCE);
    }

    /// Whether a start has left its load for a peer's snapshot, which is still coming.
    pub fn has_left_its_load(&self) -> bool {
        self.detour == Detour::Taken
    }

    pub fn peer_at(&mut self, peer: Peer, height: Height) {
        self.peers.claim(peer, height);
    }

    pub fn peer_link(&mut self, peer: Peer, dialect: Dialect, round_trip: Duration) {
        self.peers.note_link(peer, Link { dialect, round_trip });
    }

    pub fn peer_gone(&mut self, peer: Peer) {
        self.peers.remove(peer);
    }

    pub fn note_arriving(&mut self, peer: Peer) {
        self.peers.note_arriving(peer);
    }

    pub fn on_hashed(&mut self, slice: HashedSlice) {
        self.bodies.on_hashed(slice);
    }

    pub fn wake_at(&self) -> Duration {
        self.peers.wake_at()
    }

    /// Does one slice of work, and asks for what is lacking.
    pub fn step(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
        out: &mut dyn FnMut(Output),
    ) -> Result<(), Stop> {
        self.peers.expire();
        self.past.collect(chain, &mut self.peers)?;
        self.make_room(chain, applied_state);
        // Peers work on these while this thread does.
        self.plan(chain, applied_state, out);
        let before = (chain.height(), applied_state.base());
        self.headers.work(chain, &self.trail, &mut self.peers)?;
        self.exchange_state(chain, applied_state)?;
        let is_unfinished = self.advance_state(chain, applied_state)?;
        if is_unfinished || self.headers.has_work(chain) {
            self.peers.wake_by(Duration::ZERO);
        }
        self.log.step(chain, applied_state, &mut self.peers)?;
        if applied_state.height() == Some(chain.height()) {
            let purpose = self.purpose(chain);
            let filled = self.backfill.step(
                (chain, applied_state),
                &mut self.peers,
                (&mut self.bodies, purpose),
                out,
            );
            unless_mendable(chain, filled)?;
            if chain.storage.awaits_keeper() {
                stocks::refresh(&mut self.peers);
            }
            if self.archive {
                self.bodies.lacking.plan(chain, &self.backfill, &mut self.peers);
            }
            self.past.step(chain, &mut self.peers, Some(out))?;
        } else if applied_state.base().is_none() && !self.snapshot.is_restoring() {
            // No state can be had until the past reaches back to a snapshot's header.
            self.past.step(chain, &mut self.peers, None)?;
        }
        mend::plan(chain, &mut self.peers);
        if before != (chain.height(), applied_state.base()) {
            self.plan(chain, applied_state, out);
        }
        self.send(out);
        self.log_progress(chain, applied_state);
        Ok(())
    }

    fn log_progress(&mut self, chain: &Chain, applied_state: &AppliedState) {
        let (now, headers, executed) = (self.peers.now(), chain.height(), applied_state.height());
        if executed == Some(headers) {
            self.logged_at = now;
        } else if now >= self.logged_at + LOG_EVERY {
            self.logged_at = now;
            match chain.required() {
                Some(RequiredBlock { block, source }) => {
                    tracing::warn!(%headers, "waiting for a peer that holds block {block}, which {source} names");
                }
                None => {
                    tracing::info!(%headers, executed = executed.map(|height| height.0), "catching up")
                }
            }
        }
    }

    fn plan(&mut self, chain: &Chain, applied_state: &AppliedState, out: &mut dyn FnMut(Output)) {
        let with_headers = match applied_state.height() == Some(chain.height()) {
            true if self.last_to_fetch.is_some() => 0,
            true if self.purpose(chain) != Purpose::Following
                && applied_state.last_block.is_long =>
            {
                0
            }
            true if self.archive => 1,
            true => BODIES_WITH_HEADERS,
            false => 0,
        };
        self.trail.plan(chain, &mut self.peers);
        self.headers.plan(chain, &self.trail, &mut self.peers, with_headers);
        self.bodies
            .retain(|height| is_ahead(chain, applied_state, height) || self.backfill.wants(height));
        if applied_state.awaits_mending {
            // A snapshot that is left half fetched would keep the load from beginning again.
            self.snapshot = Snapshot::IDLE;
        } else if !applied_state.is_reading_disk() || self.may_leave_its_load(applied_state) {
            let next = applied_state.so_far().map_or(Height::GENESIS, |(height, _)| height.next());
            let is_stuck = !applied_state.is_reading_disk() && self.is_stuck(chain, applied_state);
            let lowest = match is_stuck {
                true => Some(next),
                false => self.worthwhile_snapshot(chain, applied_state),
            };
            let lowest = lowest.filter(|_| chain.is_usable() && !self.trail.is_far(chain));
            self.snapshot.plan(chain, next, &mut self.peers, lowest);
        }
        if let Some(first) = applied_state.next_to_fetch() {
            let last = self.last_to_fetch.map_or(chain.height(), |last| last.min(chain.height()));
            let heights = (first.0..=last.0).map(Height);
            let is_early =
                applied_state.is_loading() || self.expects_snapshot(chain, applied_state);
            let window = if is_early { REQUESTS_WHILE_LOADING } else { usize::MAX };
            let copies = self.choose_copies(chain, applied_state, first..last.next());
            self.bodies.plan(&mut self.peers, heights, copies, window);
        }
        self.send(out);
    }

    /// Which copies of the bodies of `heights` bring the state forward. The backfill fetches the
    /// signatures that lean ones lack.
    fn choose_copies(
        &mut self,
        chain: &Chain,
        applied_state: &AppliedState,
        heights: Range<Height>,
    ) -> Copies {
        if heights.is_empty() || !has_lean_bodies(chain) {
            return Copies::Signed;
        }
        // A peer that lacks some signatures names the bodies up to those only when it is asked.
        let is_offered =
            self.peers.sources().any(|(_, it)| it.signed_run().contains(&heights.start.0));
        let is_scarce =
            !is_offered || (!applied_state.is_loading() && self.is_stuck(chain, applied_state));
        if is_scarce {
            stocks::keep_fresh(&mut self.peers);
        }
        let is_near = heights.end.since(heights.start) <= NEAR_BLOCKS;
        let wants_signed =
            self.needs_signatures_first || (self.purpose == Purpose::Following && is_near);
        if wants_signed && !is_scarce { Copies::Signed } else { Copies::Lean }
    }

    fn purpose(&self, chain: &Chain) -> Purpose {
        if has_lean_bodies(chain) { self.purpose } else { Purpose::Following }
    }

    fn send(&mut self, out: &mut dyn FnMut(Output)) {
        for (peer, request) in self.peers.take_requests() {
            out(Output::Send(peer, request));
        }
        self.bodies.take_slices().into_iter().map(Slice::Body).map(Output::Verify).for_each(out);
    }
}

/// A peer of an earlier release stops before any block of such a version.
fn has_lean_bodies(chain: &Chain) -> bool {
    chain.schedule().committee_at(chain.height()).version.has(Rule::LeanBodies)
}

/// Whether `height` has a stored header, and lies ahead of the state.
fn is_ahead(chain: &Chain, applied_state: &AppliedState, height: Height) -> bool {
    applied_state.base().is_some_and(|state| state < height) && height <= chain.height()
}

/// Work on the past that meets damage is done again once peers have mended that.
fn unless_mendable<T: Default>(chain: &Chain, result: Result<T, Stop>) -> Result<T, Stop> {
    match result {
        Err(stop) if chain.can_mend(&stop) => Ok(T::default()),
        result => result,
    }
}
