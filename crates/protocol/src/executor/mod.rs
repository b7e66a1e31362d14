//! Owns the ledger and the chain: executes proposals, commits blocks and catches up.
//!
//! Consensus waits for its answers, so it does all else in slices: each call to [`Executor::handle`]
//! takes the inputs first, and then does one slice of sync and hands the verifier its next.

mod applied_state;
mod chain;
mod evidence;
mod executions;
mod fetch;
mod forwarded;
mod inspection;
mod interface;
mod job;
mod key_changes;
mod loading;
mod logging;
mod pre_verifier;
mod slice;
mod snapshots;
mod trusted;
mod under_way;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use applied_state::AppliedState;
pub use chain::Syncing;
use chain::{Chain, Landing};
use executions::{Executions, Unexecuted, Work};
use fetch::Fetcher;
use forwarded::{Forwarded, VerifiedPasses};
use interface::Failure;
pub use interface::{Applied, Committed, Input, Now, Output, Reached, Settings, Shared, Stop};
pub use job::Job;
use keyturn_chain::{Certificate, Genesis, Height, Verified};
use keyturn_consensus::NextSeat;
use keyturn_crypto::{Keyring, ProtocolVersion};
use keyturn_governance::Reporter;
use keyturn_ledger::{Batch, Mismatch, State};
pub use loading::StartStep;
use parking_lot::RwLock;
pub use slice::{Slice, VerifiedSlice};
use snapshots::BLOCK_WORK;
use trusted::RequiredBlock;

use crate::{Block, Done, Task, Tip};
use keyturn_storage::ChainWriter;

/// Between two tries at a deferred commit, each of which executes the block.
const COMMIT_PAUSE: Duration = Duration::from_millis(250);

pub struct Executor {
    settings: Settings,
    window_blocks: u64,
    chain: Chain,
    applied_state: AppliedState,
    executions: Executions,
    /// A commit that waits for the index of references, unless sync brings its block first, and when
    /// it is tried again.
    deferred: Option<(Duration, Task)>,
    forwarded: Forwarded,
    fetcher: Fetcher,
    reporter: Reporter,
    /// The tip that the replica was last told of.
    announced: Option<Height>,
    /// While that tip is on its way to the store.
    storing: Option<Syncing>,
    /// The first height of the last committee ahead of the tip that the replica was told of.
    announced_committee: Height,
    /// The last height whose certificate the replica was given.
    announced_certificate: Height,
    evidence: evidence::Evidence,
    /// The unknown version, and its height, that the operator was last warned of.
    warned: Option<(ProtocolVersion, Height)>,
}

impl Executor {
    /// Opens the chain. The state is loaded by the first calls to [`Self::handle`].
    pub fn new(
        genesis: &Genesis,
        settings: Settings,
        storage: impl ChainWriter + Send + 'static,
    ) -> Result<Self, Stop> {
        let chain = Chain::open(genesis, Box::new(storage), &settings)?;
        let log = chain.storage.references();
        let mut applied_state = AppliedState::new(genesis, settings.snapshot_work, log.clone());
        applied_state.load(&chain);
        Ok(Self {
            window_blocks: genesis.window_blocks,
            applied_state,
            executions: Executions::new(genesis, settings.workers.get(), log.clone()),
            deferred: None,
            forwarded: Forwarded::new(genesis, settings.workers.get(), log),
            fetcher: Fetcher::new(genesis, &settings, &chain)?,
            reporter: Reporter::default(),
            announced: None,
            storing: None,
            announced_committee: Height::GENESIS,
            announced_certificate: Height::GENESIS,
            evidence: Default::default(),
            warned: None,
            chain,
            settings,
        })
    }

    /// The state, for other threads to read.
    pub fn ledger(&self) -> Shared {
        self.applied_state.shared().clone()
    }

    /// The highest block so far, for other threads to read.
    pub fn reached(&self) -> Arc<RwLock<Reached>> {
        Arc::clone(&self.applied_state.reached)
    }

    /// Whether a task for a block is still unanswered.
    pub fn is_working(&self) -> bool {
        self.executions.working_at().is_some()
    }

    /// Whether it has yet to finish with what its disk holds, and with the bodies that a start missed.
    pub fn is_reading_disk(&self) -> bool {
        self.applied_state.is_reading_disk() || self.fetcher.has_left_its_load()
    }

    /// What a start is at, while it has no state.
    pub fn start_step(&self) -> Option<StartStep> {
        let from_peers = self.applied_state.height().is_none().then_some(StartStep::PeersSnapshot);
        self.applied_state.start_step().or(from_peers)
    }

    /// When [`Self::handle`] is next due, if no input comes first. It may be in the past.
    pub fn wake_at(&self) -> Duration {
        let pre_verifier = &self.executions.pre_verifier;
        let can_go_on = !pre_verifier.awaits_verifier()
            && pre_verifier.index_due.is_none()
            && (self.is_working() || pre_verifier.has_work());
        let is_busy = self.applied_state.is_loading() || can_go_on || self.forwarded.has_work();
        if is_busy {
            Duration::ZERO
        } else {
            let retries =
                pre_verifier.index_due.into_iter().chain(self.deferred.as_ref().map(|it| it.0));
            retries.fold(self.fetcher.wake_at().min(self.executions.deadline()), Duration::min)
        }
    }

    /// Takes all inputs that have queued up, and calls `out` with each result as soon as it exists.
    pub fn handle(
        &mut self,
        now: Now,
        inputs: Vec<Input>,
        out: &mut dyn FnMut(Output),
    ) -> Result<(), Stop> {
        self.fetcher.begin(now);
        if self.storing.as_ref().is_some_and(Syncing::has_ended) {
            self.finish_storing(out)?;
        }
        let mut responses = Vec::new();
        self.executions.pre_verifier.begin(now.monotonic);
        let deferred = self.deferred.take_if(|(due, _)| *due <= now.monotonic);
        for input in deferred.map(|(_, task)| Input::Task(task)).into_iter().chain(inputs) {
            match input {
                Input::Task(task) => self.perform(now, task, out)?,
                Input::Response(peer, response) => responses.push((peer, response)),
                Input::Arriving(peer) => self.fetcher.note_arriving(peer),
                Input::Verified(VerifiedSlice::Body(slice)) => self.fetcher.on_hashed(*slice),
                Input::Verified(VerifiedSlice::Transfers(slice)) => {
                    let state = self.applied_state.state();
                    self.executions.pre_verifier.on_verified(
                        now.monotonic,
                        state.as_deref(),
                        slice,
                    );
                }
                Input::Verified(VerifiedSlice::Passes(passes)) => self.take_passes(passes, out),
                Input::Stored => {}
                Input::Keys(keyring) => self.settings.keyring = keyring,
            }
        }
        for (peer, response) in responses {
            self.fetcher.on_response(&mut self.chain, &mut self.applied_state, peer, response)?;
        }
        self.fetcher.step(&mut self.chain, &mut self.applied_state, out)?;
        self.announce(&[], false, out)?;
        self.announce_certificate(out)?;
        self.work_a_slice(now, &mut |done| out(Output::Done(done)));
        self.check_passes(out);
        self.hand_out_slices(out);
        if let Some((height, body, expected)) =
            self.executions.valid.take_if(|_| self.storing.is_none())
        {
            self.chain.storage.stage_body(height, body)?;
            self.ledger().write().iter_mut().for_each(|applied| applied.state.expect(&expected));
        }
        if let Some((tip, me)) = self.announced.zip(self.settings.validator) {
            self.evidence.news(&self.chain, tip, me).map(Output::Done).into_iter().for_each(out);
        }
        Ok(())
    }

    /// With several cores it also hands out what later blocks need, so that none idles while this thread
    /// is busy with the open block.
    fn hand_out_slices(&mut self, out: &mut dyn FnMut(Output)) {
        let pre_verifier = &mut self.executions.pre_verifier;
        pre_verifier
            .take_slices()
            .into_iter()
            .map(Slice::Transfers)
            .map(Output::Verify)
            .for_each(&mut *out);
        if let Some(state) = self.applied_state.state().filter(|_| self.settings.workers.get() > 1)
        {
            pre_verifier.verify_pending(Some(&state));
            pre_verifier
                .take_slices()
                .into_iter()
                .map(Slice::Transfers)
                .map(Output::Verify)
                .for_each(out);
        }
    }

    /// What consensus waits for goes first.
    fn work_a_slice(&mut self, now: Now, out: &mut dyn FnMut(Done)) {
        if let Some(height) = self.executions.working_at() {
            match self.applied_state.open(height) {
                Some((state, cursor)) => self.executions.step((&state, cursor), now, out),
                None => self.executions.abandon(),
            }
        }
        let (state, is_working) = (self.applied_state.state(), self.is_working());
        let pre_verifier = &mut self.executions.pre_verifier;
        if !is_working {
            pre_verifier.verify_pending(state.as_deref());
            pre_verifier.report(out);
        }
    }

    /// A lone core gains nothing from another thread, where they would wait behind a batch's slice.
    fn check_passes(&mut self, out: &mut dyn FnMut(Output)) {
        let mut next = || self.forwarded.next_slice(self.applied_state.state().as_deref());
        if self.settings.workers.get() > 1 {
            std::iter::from_fn(next).for_each(|it| out(Output::Verify(Slice::Passes(it.into()))));
        } else if let Some(slice) = next() {
            self.take_passes(slice.run(), out);
        }
    }

    fn take_passes(&mut self, passes: VerifiedPasses, out: &mut dyn FnMut(Output)) {
        let (state, changes) =
            (self.applied_state.state(), &self.executions.pre_verifier.key_changes);
        self.forwarded
            .on_verified(passes, state.as_deref(), changes, &mut |it| out(Output::Done(it)));
    }

    fn queue(&mut self, height: Height, work: Work, out: &mut dyn FnMut(Output)) {
        if self.applied_state.open(height).is_some() {
            self.executions.push(height, work, &mut |done| out(Output::Done(done)));
        }
    }

    fn perform(&mut self, now: Now, task: Task, out: &mut dyn FnMut(Output)) -> Result<(), Stop> {
        // A task that needs the state waits for the rest of a load.
        while self.applied_state.is_loading()
            && !matches!(
                task,
                Task::PeerAt(..)
                    | Task::PeerLink { .. }
                    | Task::PeerGone(_)
                    | Task::FetchUpTo(_)
                    | Task::FetchFor(_)
            )
        {
            self.applied_state.load_some(&mut self.chain)?;
        }
        match task {
            Task::PreVerify(batch, link) => self.executions.pre_verifier.hint(&batch, link),
            Task::CheckForwarded(from, bundle) => self.forwarded.push(from, bundle),
            Task::Build { height, round, dating, candidates } => {
                let work = Work::Build { round, dating, candidates, since: now.monotonic };
                self.queue(height, work, out);
            }
            Task::Speculate { height, round, batches } => {
                self.queue(height, Work::Speculate { round, batches }, out);
            }
            Task::Execute { block, batches, is_prepared } => {
                self.queue(block.header.height, Work::Execute { block, batches, is_prepared }, out);
            }
            Task::Commit { block, batches, certificate, votes } => {
                self.hand_out_slices(out);
                self.finish_storing(out)?;
                match self.commit(now, &block, &batches, certificate) {
                    // Its header is stored, so sync applies the block once peers have mended that.
                    Err(stop)
                        if self.chain.can_mend(&stop)
                            && block.header.height <= self.chain.height() => {}
                    committed => committed?,
                }
                self.announce(&block.batches, true, out)?;
                votes.map_or(Ok(()), |votes| self.chain.storage.keep_peer_votes(votes))?;
            }
            Task::PeerAt(peer, height) => self.fetcher.peer_at(peer, height),
            Task::PeerLink { peer, dialect, round_trip } => {
                self.fetcher.peer_link(peer, dialect, round_trip)
            }
            Task::PeerGone(peer) => self.fetcher.peer_gone(peer),
            Task::FetchUpTo(last) => self.fetcher.last_to_fetch = last,
            Task::FetchFor(purpose) => self.fetcher.purpose = purpose,
        }
        Ok(())
    }

    fn commit(
        &mut self,
        now: Now,
        block: &Arc<Block>,
        batches: &[Arc<Batch>],
        certificate: Arc<Verified<Certificate>>,
    ) -> Result<(), Stop> {
        let (header, height) = (&block.header, block.header.height);
        if self.chain.is_overruled(header)? {
            tracing::warn!(%height, "dropped a block that only an earlier committee has certified");
            return Ok(());
        }
        let Some((state, cursor)) = self.applied_state.open(height) else { return Ok(()) };
        let execution = match self.executions.take_certified((&state, cursor), block, batches) {
            Ok(execution) => execution,
            Err(Unexecuted::OtherHeader) => {
                return Err(Stop::Diverged(height, Mismatch::Header("hash")));
            }
            Err(Unexecuted::AwaitsIndex) => {
                let task = Task::Commit {
                    block: block.clone(),
                    batches: batches.to_vec(),
                    certificate,
                    votes: None,
                };
                self.deferred = Some((now.monotonic + COMMIT_PAUSE, task));
                return Ok(());
            }
        };
        drop(state);
        self.evidence.certified = height;
        let stored = self.chain.commit(header, &certificate, execution.next_committee());
        if let Some(conflict) = Failure::lie(stored)? {
            return Err(Stop::Conflict(height, conflict.to_string()));
        }
        self.applied_state
            .commit(&mut self.chain, header.clone(), execution, Some(certificate))
            .map(drop)
    }

    /// Tells the replica once the committee of its open height is no longer the newest.
    fn announce_committee(&mut self, out: &mut dyn FnMut(Output)) {
        let first = self.chain.schedule().newest().first_height;
        let open = self.applied_state.height().unwrap_or_default().next();
        if first > open.max(self.announced_committee) {
            self.announced_committee = first;
            out(Output::Done(Done::LaterCommittee(first)));
        }
    }

    /// Gives the replica the certificate of the last header, if that is of its open height. A voter
    /// then commits its own copy of the block, before a snapshot can lead past it and so lose it.
    /// Earlier headers need none: a block follows only once an honest voter has done this.
    fn announce_certificate(&mut self, out: &mut dyn FnMut(Output)) -> Result<(), Stop> {
        let last = self.chain.height();
        if self.announced.map(Height::next) == Some(last) && self.announced_certificate < last {
            self.announced_certificate = last;
            if let Some(certificate) = self.chain.last_certificate()? {
                out(Output::Done(Done::Certified(certificate)));
            }
        }
        Ok(())
    }

    /// Tells of a new tip: once it is durable, or else `early`. `named` are the batches that it has used up.
    fn announce(
        &mut self,
        named: &[crate::BatchRef],
        early: bool,
        out: &mut dyn FnMut(Output),
    ) -> Result<(), Stop> {
        self.announce_committee(out);
        // A start announces nothing until it has replayed what it has on disk.
        let is_starting = self.announced.is_none() && self.applied_state.is_reading_disk();
        if self.applied_state.height() <= self.announced || is_starting {
            return Ok(());
        }
        let kept = self.announced.is_none().then(|| self.chain.storage.peer_votes());
        self.await_store(out)?;
        let before = std::mem::replace(&mut self.announced, self.applied_state.height());
        let mut rekeyed = BTreeSet::new();
        let key_changes = &mut self.executions.pre_verifier.key_changes;
        for block in self.applied_state.unsettled() {
            let accounts = block.overview.rekeyed.clone();
            rekeyed.extend(&accounts);
            key_changes.note_block(block.header.height, accounts);
        }
        if early && before.map(Height::next) == self.announced {
            self.storing = Some(self.applied_state.settle_apart(&mut self.chain)?);
        } else {
            self.applied_state.settle(&mut self.chain, out)?;
        }
        if let Some(Applied { state, height, hash, schedule, .. }) = &*self.ledger().read() {
            let (height, hash, schedule) = (*height, *hash, schedule.clone());
            self.executions.pre_verifier.key_changes.skip_to(height);
            let (leaders, succession) = (state.leaders(), state.governance().succession());
            let earliest_ms = state.committee().earliest_time_ms(height.next(), state.time_ms());
            let occupant = self.settings.validator.and_then(|id| state.governance().occupant(id));
            let tip = Tip {
                height,
                hash,
                earliest_ms,
                seats: state.governance().seats().clone(),
                schedule,
                occupant,
                leaders,
                succession,
                rekeyed,
                is_stored: self.storing.is_none(),
            };
            if let Some(votes) = kept.filter(|votes| !votes.is_empty()) {
                out(Output::Done(Done::KeptVotes(votes)));
            }
            out(Output::Done(Done::Advanced(Arc::new(tip))));
            // Only now, lest the replica hear that the tip is stored before it hears of that tip.
            self.storing.clone().map(Output::Store).into_iter().for_each(&mut *out);
            tracing::trace!(height = height.0, "advanced");
            let max_block_bytes = state.governance().block_settings().max_block_bytes;
            self.executions.advance(state, named);
            self.forwarded.advance(max_block_bytes);
        }
        if self.storing.is_some() { Ok(()) } else { self.follow_up(out) }
    }

    /// Waits until any tip that was announced early is durable, and has been told of. Says whether there was one.
    fn await_store(&mut self, out: &mut dyn FnMut(Output)) -> Result<bool, Stop> {
        let Some(storing) = self.storing.take() else { return Ok(false) };
        storing.run(out);
        Ok(self.chain.sync().map(|()| true)?)
    }

    fn finish_storing(&mut self, out: &mut dyn FnMut(Output)) -> Result<(), Stop> {
        if self.await_store(out)? { self.follow_up(out) } else { Ok(()) }
    }

    /// What may be done only for a durable tip.
    fn follow_up(&mut self, out: &mut dyn FnMut(Output)) -> Result<(), Stop> {
        if let Some(Applied { state, height, .. }) = &*self.ledger().read()
            && *height == self.chain.height()
        {
            self.look_ahead(state, out);
        }
        self.applied_state
            .snapshots
            .next_job(&mut self.chain)?
            .map(Output::Job)
            .into_iter()
            .for_each(out);
        Ok(())
    }

    /// Reports ready for a coming change and has its candidate answered, or warns that this build cannot run it.
    fn look_ahead(&mut self, state: &State, out: &mut dyn FnMut(Output)) {
        let Settings { validator, keyring, newest_version, .. } = &self.settings;
        let (governance, log) = (state.governance(), &self.applied_state.logging.log);
        // A node that could vote on no payment pledges no key.
        let can_judge = log.serves(state.height(), self.window_blocks);
        let keyring = if can_judge { keyring } else { &Keyring::default() };
        let unknown = governance.proposed_version().filter(|(version, _)| version > newest_version);
        if let Some((version, height)) = unknown.filter(|_| unknown != self.warned) {
            tracing::warn!(
                "protocol version {version} is proposed for height {height}, and this build knows \
                 only up to {newest_version}: upgrade the node, or it stops there"
            );
        }
        self.warned = unknown;
        let report = |id| self.reporter.report(governance, id, keyring, *newest_version);
        if let Some((id, control)) = validator.zip(validator.and_then(report)) {
            let seat = if governance.seats_anew(id) { NextSeat::New } else { NextSeat::Kept };
            out(Output::Done(Done::Offer(crate::Offer { control, seat })));
        }
        if let Some(summons) =
            validator.and_then(|id| governance.summons(id, keyring, *newest_version))
        {
            out(Output::Done(Done::Summons(Arc::new(summons))));
        }
    }
}
