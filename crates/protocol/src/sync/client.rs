//! Decides what to fetch next, and passes each answer to the part that asked.

use std::io;
use std::time::Duration;

use keyturn_chain::{Body, Certificate, Genesis, Height, Rejection, decode};
use keyturn_storage::Proofs;

use super::backfill::Backfill;
use super::bodies::{Bodies, Fetched};
use super::headers::Headers;
use super::past::Past;
use super::peers::{Flight, Peers, Worth};
use super::snapshot::{self, Snapshot};
use super::trail::Trail;
use super::{Ask, Piece, Reply, Response, fork, mend};
use crate::Peer;
use crate::executor::{
    AppliedState, BLOCK_WORK, Chain, Failure, Now, Output, RequiredBlock, Settings, Stop,
};

/// The work that is replayed between two looks at the executor's inputs.
const SLICE_WORK: u64 = 10_000;
/// Up to this many bodies come with their headers. More are better fetched from several peers.
const BODIES_WITH_HEADERS: u8 = 4;
/// Bodies are of no use before the state is loaded, so they come at leisure. A whole wave that asked
/// for all of them at once would slow the blocks of those who serve it.
const REQUESTS_WHILE_LOADING: usize = 4;
/// A snapshot is quicker than replaying this many intervals between snapshots.
const FAR_INTERVALS: u64 = 4;
/// About what a transfer adds to a body.
const BODY_BYTES_A_WORK: u64 = 256;
/// When no peer has given the next body for this long, a snapshot may lead past it.
const STUCK: Duration = Duration::from_secs(2);
const LOG_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Client {
    archive: bool,
    salt: u64,
    peers: Peers,
    trail: Trail,
    headers: Headers,
    past: Past,
    bodies: Bodies,
    snapshot: Snapshot,
    backfill: Backfill,
    /// The height whose body is needed next, and since when.
    waiting: Option<(Height, Duration)>,
    /// How far back the headers went when the disk last had no state to give.
    load_tried_from: Option<Height>,
    logged_at: Duration,
}

impl Client {
    pub fn new(genesis: &Genesis, settings: &Settings, chain: &Chain) -> Result<Self, Stop> {
        Ok(Self {
            trail: Trail::new(chain, settings.skip_blocks)?,
            past: Past::new(genesis.committee()),
            archive: settings.archive,
            salt: settings.validator.map_or(0, |id| u64::from(id.0) << 20),
            peers: Peers::default(),
            headers: Headers::default(),
            bodies: Bodies::new(genesis, settings.archive),
            snapshot: Snapshot::IDLE,
            backfill: Backfill::new(settings.body_blocks),
            waiting: None,
            load_tried_from: None,
            logged_at: Duration::ZERO,
        })
    }

    pub fn begin(&mut self, now: Now) {
        self.peers.begin(now.monotonic, now.wall_ms ^ self.salt);
    }

    pub fn peer_at(&mut self, peer: Peer, height: Height) {
        self.peers.claim(peer, height);
    }

    pub fn peer_gone(&mut self, peer: Peer) {
        self.peers.remove(peer);
    }

    pub fn wake_at(&self) -> Duration {
        self.peers.wake_at()
    }

    pub fn on_response(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
        peer: Peer,
        response: Response,
    ) -> Result<(), Stop> {
        let Response { id, holdings, reply } = response;
        let Some(flight) = self.peers.land(peer, id, holdings) else { return Ok(()) };
        if flight.is_probe {
            return fork::on_probe(chain, reply);
        }
        let worth = self.on_reply(chain, applied_state, &flight, reply);
        let lie = Failure::lie(worth.map(|worth| self.peers.judge(&flight, worth)));
        if let Some(lie) = unless_mendable(chain, lie)? {
            self.bodies.disown(&mut self.peers, peer, lie);
            if matches!(flight.ask, Ask::Next { .. }) {
                fork::probe(chain, &mut self.peers, peer);
            }
        }
        self.drop_skipped_state(chain, applied_state);
        Ok(())
    }

    /// A state from before a skip cannot be brought up to the tip.
    fn drop_skipped_state(&mut self, chain: &Chain, applied_state: &mut AppliedState) {
        if applied_state.base().is_some_and(|height| !chain.can_hold_state(height)) {
            applied_state.unload();
            self.backfill.reset();
            self.load_tried_from = None;
        }
    }

    fn on_reply(
        &mut self,
        chain: &mut Chain,
        applied_state: &AppliedState,
        flight: &Flight,
        reply: Reply,
    ) -> Result<Worth, Failure> {
        let (peer, now) = (flight.peer, self.peers.now());
        let is_mending = mend::request(chain) == Some(flight.ask);
        match (flight.ask, reply) {
            (Ask::Holdings, _) | (Ask::Certificate { .. }, Reply::Nothing) => Ok(Worth::Stale),
            (_, Reply::Nothing) => Ok(Worth::Empty),
            (Ask::Next { after, bodies, .. }, Reply::Next { stretches, pieces }) => {
                let worth = Headers::on_stretches(chain, after, stretches)?;
                self.on_pieces((chain, applied_state), peer, (after.next(), bodies, 0), pieces)?;
                Ok(worth)
            }
            (Ask::Handovers { .. }, Reply::Handovers { handovers, .. }) if is_mending => {
                mend::on_handover(chain, handovers.into_iter().next())
            }
            (Ask::Handovers { first }, Reply::Handovers { handovers, tip }) => {
                match chain.storage.gap().filter(|gap| first <= gap.committee.number) {
                    Some(gap) => Ok(self.past.on_handovers(&gap, peer, first, handovers)),
                    None => {
                        let (parts, tip) = ((chain, &mut self.peers), tip.map(|tip| *tip));
                        self.trail.on_handovers(parts, (peer, first), handovers, tip)
                    }
                }
            }
            (Ask::Runs { .. }, Reply::Runs(runs)) if is_mending => {
                mend::on_run(chain, runs.first())
            }
            (Ask::Runs { first, count }, Reply::Runs(runs)) => {
                let asked = first..first + u64::from(count);
                match chain.storage.gap().filter(|gap| first < gap.epochs.end) {
                    Some(gap) => Ok(self.past.on_runs((chain, &gap), peer, asked, runs)?),
                    None => self.headers.on_runs((chain, &self.trail), peer, asked, runs),
                }
            }
            (Ask::NextCommittee { .. }, Reply::NextCommittee(named)) => {
                self.trail.on_checkpoint(chain, *named)
            }
            (Ask::EpochStart { .. }, Reply::EpochStart(proof)) => {
                self.trail.on_epoch_start(chain, *proof)
            }
            (Ask::Bodies { first, count, offset, .. }, Reply::Bodies(pieces)) => {
                self.on_pieces((chain, applied_state), peer, (first, count, offset), pieces)
            }
            (Ask::Part { height: Height::GENESIS, index }, Reply::Part(part))
                if applied_state.height().is_some() =>
            {
                self.backfill.on_part((chain, applied_state), now, index, &part)
            }
            (Ask::Part { height, index }, Reply::Part(part)) => {
                self.snapshot.on_part((chain, applied_state), now, (height, index), &part)
            }
            (Ask::Certificate { height }, Reply::Certificate(certificate)) => {
                self.bodies.lacking.on_certificate(chain, height, certificate)
            }
            _ => Err(Rejection::Malformed("it answers another question".to_owned()).into()),
        }
    }

    fn on_pieces(
        &mut self,
        (chain, applied_state): (&mut Chain, &AppliedState),
        peer: Peer,
        (first, count, offset): (Height, u8, u32),
        pieces: Vec<Piece>,
    ) -> Result<Worth, Failure> {
        if first < chain.storage.headers_from() {
            return Ok(Worth::Stale);
        }
        // A body's longest length is its own committee's.
        chain.cover(first)?;
        let is_wanted =
            |height| is_ahead(chain, applied_state, height) || self.backfill.wants(height);
        let (asked, offset) = (first..first + count.into(), offset as usize);
        Ok(self.bodies.on_pieces(chain.schedule(), peer, asked, offset, pieces, is_wanted)?)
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
        self.trail.skip_by_handover(chain)?;
        // Peers work on these while this thread does.
        self.plan(chain, applied_state, out);
        let before = (chain.height(), applied_state.base());
        self.headers.work(chain, &self.trail, &mut self.peers)?;
        self.exchange_state(chain, applied_state)?;
        let is_unfinished = if applied_state.is_loading() {
            applied_state.load_some(chain).map(|()| true)?
        } else if applied_state.awaits_after().is_some() {
            self.load_missed(chain, applied_state)?
        } else {
            self.replay(chain, applied_state)?
        };
        if is_unfinished || self.headers.has_work(chain) {
            self.peers.wake_by(Duration::ZERO);
        }
        if applied_state.height() == Some(chain.height()) {
            let filled =
                self.backfill.step((chain, applied_state), &mut self.peers, &mut self.bodies, out);
            unless_mendable(chain, filled)?;
            if self.archive {
                self.bodies.lacking.plan(chain, &mut self.peers);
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

    /// Takes the state of a finished snapshot. Two states might not fit in memory, so one that is
    /// far behind is freed while the other comes, and loaded again if that fails.
    fn exchange_state(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<(), Stop> {
        let restored = self.snapshot.finish(self.peers.now());
        if let Some(state) = restored.filter(|state| chain.can_hold_state(state.height())) {
            tracing::info!(height = state.height().0, "restored the state from a snapshot");
            applied_state.install(chain, state)?;
            self.backfill.reset();
        } else if self.snapshot.is_restoring() {
            if applied_state.height().is_some() && self.is_far(chain, applied_state) {
                applied_state.unload();
                self.load_tried_from = None;
            }
        } else if applied_state.base().is_none() && chain.is_usable() {
            let headers_from = Some(chain.storage.headers_from());
            if std::mem::replace(&mut self.load_tried_from, headers_from) != headers_from {
                applied_state.load(chain);
            }
        }
        Ok(())
    }

    fn plan(&mut self, chain: &Chain, applied_state: &AppliedState, out: &mut dyn FnMut(Output)) {
        let with_headers = match applied_state.height() == Some(chain.height()) {
            true if self.archive => 1,
            true => BODIES_WITH_HEADERS,
            false => 0,
        };
        self.trail.plan(chain, &mut self.peers);
        self.headers.plan(chain, &self.trail, &mut self.peers, with_headers);
        self.bodies
            .retain(|height| is_ahead(chain, applied_state, height) || self.backfill.wants(height));
        if !applied_state.is_reading_disk() {
            let is_wanted =
                self.is_stuck(chain, applied_state) || self.is_far(chain, applied_state);
            let is_wanted = is_wanted && chain.is_usable() && !self.trail.is_far(chain);
            self.snapshot.plan(chain, applied_state, &mut self.peers, is_wanted);
        }
        if let Some(first) = applied_state.next_to_fetch() {
            let heights = (first.0..=chain.height().0).map(Height);
            let window =
                if applied_state.is_loading() { REQUESTS_WHILE_LOADING } else { usize::MAX };
            self.bodies.plan(&mut self.peers, heights, window);
        }
        self.send(out);
    }

    /// Whether a snapshot would bring the state to the last header sooner than bodies.
    fn is_far(&self, chain: &Chain, applied_state: &AppliedState) -> bool {
        let block_work = BLOCK_WORK + self.bodies.usual_bytes() as u64 / BODY_BYTES_A_WORK;
        let shown = || applied_state.state().map(|state| (state.height(), state.size()));
        applied_state.awaits_after().or_else(shown).is_none_or(|(height, size)| {
            let work = chain.height().since(height).saturating_mul(block_work);
            work / FAR_INTERVALS > applied_state.snapshots.interval(size)
        })
    }

    fn is_stuck(&mut self, chain: &Chain, applied_state: &AppliedState) -> bool {
        let now = self.peers.now();
        let needed = applied_state.base().map(Height::next).filter(|next| *next <= chain.height());
        let same = self.waiting.filter(|(height, _)| Some(*height) == needed);
        self.waiting = same.or(needed.map(|height| (height, now)));
        let Some((_, since)) = self.waiting else { return false };
        if now < since + STUCK {
            self.peers.wake_by(since + STUCK);
        }
        now >= since + STUCK
    }

    /// Gives the load a slice of the missed bodies, and says whether more can be done at once. It
    /// ends the load where a snapshot may be the better way, or no peer gives the next body.
    fn load_missed(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<bool, Stop> {
        let mut work = 0;
        while let Some((height, _)) = applied_state.awaits_after()
            && !(self.is_far(chain, applied_state)
                && snapshot::choose(&self.peers, height.next()).is_some())
        {
            match self.bodies.take(height.next()) {
                Some(fetched) => {
                    work += self.apply(fetched, |body, certificate| {
                        applied_state.load_fetched(chain, height.next(), body, certificate)
                    })?;
                }
                None if applied_state.has_loaded_enough() => break,
                None if self.peers.sources().all(|(_, source)| source.claim <= height) => break,
                None if self.is_stuck(chain, applied_state) => break,
                None => return Ok(false),
            }
            if work >= SLICE_WORK {
                return Ok(true);
            }
        }
        applied_state.load_some(chain).map(|()| true)
    }

    /// Returns the work that `apply` did. A peer whose body it refuses is asked no more.
    fn apply(
        &mut self,
        Fetched { peer, bytes, certificate }: Fetched,
        apply: impl FnOnce(Body, Option<Certificate>) -> Result<u64, Failure>,
    ) -> Result<u64, Stop> {
        let mut work = 0;
        let applied = decode(&bytes).map_err(Failure::from).and_then(|it| apply(it, certificate));
        if let Some(lie) = Failure::lie(applied.map(|done| work = done))? {
            self.bodies.disown(&mut self.peers, peer, lie);
        }
        Ok(work)
    }

    /// Applies the bodies that are at hand, and says whether it left some for the next slice.
    fn replay(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<bool, Stop> {
        let mut work = 0;
        while work < SLICE_WORK {
            let Some(height) = applied_state.height().map(Height::next) else { return Ok(false) };
            if let Some(fetched) = self.bodies.take(height) {
                work += self.apply(fetched, |body, certificate| {
                    applied_state.replay_fetched(chain, height, body, certificate)
                })?;
            } else if applied_state.next_stored().is_some() {
                work += applied_state.replay_stored(chain, height)?;
                if applied_state.next_stored().is_none() {
                    return Ok(true);
                }
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn send(&mut self, out: &mut dyn FnMut(Output)) {
        for (peer, request) in self.peers.take_requests() {
            out(Output::Send(peer, request));
        }
    }
}

/// Whether `height` has a stored header, and lies ahead of the state.
fn is_ahead(chain: &Chain, applied_state: &AppliedState, height: Height) -> bool {
    applied_state.base().is_some_and(|state| state < height) && height <= chain.height()
}

/// Work on the past that meets damage is done again once peers have mended that.
fn unless_mendable<T: Default>(chain: &Chain, result: Result<T, Stop>) -> Result<T, Stop> {
    match result {
        Err(Stop::Storage(error))
            if error.kind() == io::ErrorKind::InvalidData && chain.storage.damage().is_some() =>
        {
            Ok(T::default())
        }
        result => result,
    }
}
