//! The state, and the one path by which a committed block changes it.

use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::{Body, Certificate, EpochCursor, Genesis, Header, Height, Verified, Witnesses};
use keyturn_ledger::{Execution, Hashed, Mismatch, Remains, State, StateSize};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

use super::loading::{LoadStep, Loading, Reach, StartStep, damage_or_stop};
use super::logging::Logging;
use super::snapshots::{self, Snapshots};
use super::{Applied, Chain, Committed, Failure, Output, Reached, Shared, Stop, Syncing};
use crate::Done;
use keyturn_storage::{Proofs, ReferenceLog};

pub(crate) struct AppliedState {
    pub genesis: Genesis,
    pub snapshots: Snapshots,
    pub logging: Logging,
    shared: Shared,
    /// It rises before the state shows a block, so that no reader of the state is ahead of it.
    pub reached: Arc<RwLock<Reached>>,
    /// After the state's block. It trails the chain's while the node catches up.
    position: Option<EpochCursor>,
    loading: Option<Loading>,
    /// Whether a load has met damage that peers can mend, and is to begin again once they have.
    pub awaits_mending: bool,
    /// Blocks that are applied, and not yet known to be durable.
    unsettled: Vec<Arc<Committed>>,
    /// The highest run of bodies that was on disk at the load. Lower ones may be there too.
    stored: Range<Height>,
    /// The last height whose body was looked for on disk in vain.
    not_stored: Height,
    pub last_block: BlockLoad,
}

/// What a block says of the chain's load.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct BlockLoad {
    pub work: u64,
    /// Whether it is mostly signatures, or came without them.
    pub is_long: bool,
}

impl BlockLoad {
    pub fn of(body: &Body) -> Self {
        let is_long = matches!(body.witnesses, Witnesses::Pruned(_)) || body.is_mostly_signatures();
        Self { work: snapshots::work(body), is_long }
    }
}

impl AppliedState {
    pub fn new(genesis: &Genesis, snapshot_work: u64, log: Arc<dyn ReferenceLog>) -> Self {
        Self {
            genesis: genesis.clone(),
            snapshots: Snapshots::new(snapshot_work),
            logging: Logging::new(log),
            shared: Shared::default(),
            reached: Arc::new(RwLock::new(Reached::genesis(genesis))),
            position: None,
            loading: None,
            awaits_mending: false,
            unsettled: Vec::new(),
            stored: Range::default(),
            not_stored: Height::GENESIS,
            last_block: BlockLoad::default(),
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    /// The state's height, if there is a state.
    pub fn height(&self) -> Option<Height> {
        self.position.as_ref().map(|cursor| cursor.next_height().back(1))
    }

    /// The state and the position after it, if `height` is the open one.
    pub fn open(&self, height: Height) -> Option<(MappedRwLockReadGuard<'_, State>, &EpochCursor)> {
        let cursor = self.position.as_ref()?;
        Some((self.state().filter(|_| cursor.next_height() == height)?, cursor))
    }

    pub fn state(&self) -> Option<MappedRwLockReadGuard<'_, State>> {
        RwLockReadGuard::try_map(self.shared.read(), |held| Some(&held.as_ref()?.state)).ok()
    }

    /// Starts to build the state from the disk, which [`Self::load_some`] carries on.
    pub fn load(&mut self, chain: &Chain) {
        let extent = chain.storage.extent();
        (self.stored, self.not_stored) = (extent.bodies_from..extent.bodies_end, Height::GENESIS);
        // A node that has shown a state may have clients who wait for the blocks after it.
        let is_start = self.reached.read().height == Height::GENESIS;
        let reach = if is_start { Reach::Missed } else { Reach::Stored };
        self.loading = Loading::start(chain, reach(self.stored.end));
        self.awaits_mending = false;
    }

    /// Whether a load has work that needs no answer of a peer.
    pub fn is_loading(&self) -> bool {
        self.loading.is_some() && self.awaits_after().is_none()
    }

    /// The height and the size of the state that is being loaded, if that has taken all from the disk
    /// and waits for [`Self::load_fetched`].
    pub fn awaits_after(&self) -> Option<(Height, StateSize)> {
        self.loading.as_ref()?.awaits_after()
    }

    /// The height and the size of the state. For one that is being loaded and takes bodies by now, it is
    /// the height that the disk leads to.
    pub fn so_far(&self) -> Option<(Height, StateSize)> {
        let shown = || self.state().map(|state| (state.height(), state.size()));
        let loaded = self.loading.as_ref().and_then(Loading::so_far);
        loaded.map(|(height, size)| (height.max(self.stored.end.back(1)), size)).or_else(shown)
    }

    pub fn start_step(&self) -> Option<StartStep> {
        self.loading.as_ref().map(Loading::start_step)
    }

    /// Whether the load need wait for no further body.
    pub fn has_loaded_enough(&self) -> bool {
        self.loading.as_ref().is_some_and(Loading::has_reached_its_end)
    }

    /// Whether a load is unfinished, or the disk may hold more than the state has taken from it.
    pub fn is_reading_disk(&self) -> bool {
        self.loading.is_some() || self.next_stored().is_some()
    }

    pub fn load_some(&mut self, chain: &mut Chain) -> Result<(), Stop> {
        let Some(loading) = self.loading.take() else { return Ok(()) };
        let step = loading.step(&self.genesis, chain, &mut self.snapshots);
        self.go_on(chain, step)
    }

    /// Stores a peer's body of `height` and adds it to the load that awaits it. Returns its work.
    pub fn load_fetched(
        &mut self,
        chain: &mut Chain,
        height: Height,
        hashed: Hashed,
        certificate: Option<Certificate>,
    ) -> Result<u64, Failure> {
        let header = chain.header(height)?;
        chain.accept_body(&header, &hashed, certificate)?;
        let (contents, body) = (hashed.contents(), hashed.body());
        self.last_block = BlockLoad::of(body);
        let loading = self.loading.take().expect("a load awaits the body");
        let step = loading.add_missed(chain, &mut self.snapshots, (&header, &hashed));
        chain.put_body(&header, body, contents)?;
        let (held, ids) = (Arc::downgrade(body), hashed.ids().clone());
        chain.storage.note_body_in_memory(height, held, ids, *contents);
        self.go_on(chain, step)?;
        Ok(snapshots::work(body))
    }

    fn go_on(&mut self, chain: &mut Chain, step: Result<LoadStep, Stop>) -> Result<(), Stop> {
        let result = match step {
            Ok(LoadStep::Going(mut loading)) => {
                self.last_block = loading.last_block.take().unwrap_or(self.last_block);
                self.loading = Some(loading);
                Ok(())
            }
            Ok(LoadStep::Loaded(state)) => {
                self.snapshots.check_keys_later(&state);
                self.show(chain, *state)
            }
            other => other.map(drop),
        };
        match result {
            Err(stop) if chain.can_mend(&stop) => {
                tracing::warn!("the state is loaded once a peer has mended this: {stop}");
                self.unload();
                self.awaits_mending = true;
                Ok(())
            }
            result => result,
        }
    }

    /// Frees the state, to make room for another. [`Self::load`] brings it back.
    pub fn unload(&mut self) -> Option<Remains> {
        self.position = None;
        let (shown, loading) = (self.shared.write().take(), self.loading.take());
        shown.map(|it| it.state.into()).or_else(|| loading?.give_up())
    }

    /// Takes a state that was checked against the chain, in place of any other.
    pub fn install(&mut self, chain: &mut Chain, mut state: State) -> Result<(), Stop> {
        self.loading = None;
        self.snapshots.adopt(chain, &mut state);
        if self.height().is_some() {
            return self.go_on(chain, Ok(LoadStep::Loaded(Box::new(state))));
        }
        // Nobody reads a state meanwhile, so the later bodies are redone. The log can come beside them.
        self.logging.follow(&state)?;
        self.go_on(chain, Loading::resume(chain, state, Reach::Missed(self.stored.end)))
    }

    fn show(&mut self, chain: &mut Chain, state: State) -> Result<(), Stop> {
        let height = state.height();
        chain.cover(height)?;
        let (position, schedule) = (chain.cursor_after(height)?, chain.schedule().clone());
        let (hash, header) = (position.parent(), chain.header_of_state(height)?);
        self.logging.follow(&state)?;
        self.position = Some(position);
        let applied = Applied { state, height, hash, header, schedule };
        self.reached.write().raise_to(&applied);
        // The old state is freed only once the lock is.
        let _old = self.shared.write().replace(applied);
        Ok(())
    }

    /// The height after which the state, or the one that is being loaded, needs bodies.
    pub fn base(&self) -> Option<Height> {
        let of_load = |load: &Loading| load.awaits_after().map_or(load.from, |(height, _)| height);
        self.height().or(self.loading.as_ref().map(of_load))
    }

    /// The next height, if its body may be on disk.
    pub fn next_stored(&self) -> Option<Height> {
        self.height().map(Height::next).filter(|&next| self.may_be_stored(next))
    }

    fn may_be_stored(&self, height: Height) -> bool {
        height < self.stored.end && height != self.not_stored
    }

    /// The first height whose body must come from peers, once that is known.
    pub fn next_to_fetch(&self) -> Option<Height> {
        let next = self.base()?.next();
        if self.may_be_stored(next) {
            return self.stored.contains(&next).then_some(self.stored.end);
        }
        Some(next)
    }

    /// Applies the stored body of `height`, and returns its work. Peers make up for a bad one.
    pub fn replay_stored(&mut self, chain: &Chain, height: Height) -> Result<u64, Stop> {
        let replayed = match chain.storage.body(height) {
            Ok(None) => {
                self.not_stored = height;
                return Ok(0);
            }
            Ok(Some(body)) => chain.header(height).map_err(Failure::from).and_then(|header| {
                Ok((header.clone(), self.replay(&header, Hashed::new(body.into()))?))
            }),
            Err(error) => Err(damage_or_stop(error)),
        };
        let mut work = 0;
        let applied = replayed.and_then(|(header, done)| {
            work = self.apply(chain, header, done)?;
            Ok(())
        });
        if let Some(damage) = Failure::lie(applied)? {
            self.not_stored = height;
            tracing::warn!(
                height = height.0,
                "a stored body is unusable, so peers are asked: {damage}"
            );
        }
        Ok(work)
    }

    /// Stores and applies a peer's body of the open `height`, and returns its work.
    pub fn replay_fetched(
        &mut self,
        chain: &mut Chain,
        height: Height,
        body: Hashed,
        certificate: Option<Certificate>,
    ) -> Result<u64, Failure> {
        let header = chain.header(height)?;
        let certificate = chain.accept_body(&header, &body, certificate)?;
        let execution = self.replay(&header, body)?;
        Ok(self.commit(chain, header, execution, certificate)?)
    }

    fn replay(&self, header: &Header, body: Hashed) -> Result<Execution, Failure> {
        let height = header.height;
        let (state, _) = self.open(height).expect("only the open height is replayed");
        match state.replay_hashed(header, body) {
            Ok(execution) => Ok(execution),
            // That is checked first, so any other mismatch is in the very body that committed.
            Err(Mismatch::Header("contents")) => Err(keyturn_chain::Rejection::Contents.into()),
            Err(mismatch) => Err(Stop::Diverged(height, mismatch).into()),
        }
    }

    /// Stores and applies the block of a stored header, and returns its work.
    pub fn commit(
        &mut self,
        chain: &mut Chain,
        header: Header,
        execution: Execution,
        certificate: Option<Arc<Verified<Certificate>>>,
    ) -> Result<u64, Stop> {
        // Also for a block that this node has not voted on, that is the cheaper way to write.
        chain.storage.stage_body(header.height, execution.body.clone())?;
        chain.put_body(&header, &execution.body, &execution.contents)?;
        chain.storage.note_body_in_memory(
            header.height,
            Arc::downgrade(&execution.body),
            execution.ids.clone(),
            execution.contents,
        );
        let committed = Arc::new(Committed {
            header: header.clone(),
            body: execution.body.clone(),
            contents: execution.contents,
            levels: execution.paths.clone(),
            overview: execution.overview.clone(),
            certificate,
        });
        let work = self.apply(chain, header, execution)?;
        self.unsettled.push(committed);
        Ok(work)
    }

    /// If it fails for damage that peers can mend, it has changed nothing.
    fn apply(&mut self, chain: &Chain, header: Header, execution: Execution) -> Result<u64, Stop> {
        let (hash, work) = (header.hash(), snapshots::work(&execution.body));
        let position = self.position.as_mut().expect("a block is applied to a state");
        if chain.epochs().is_last(header.height) {
            *position = chain.cursor_after(header.height)?;
        } else {
            position.push(hash);
        }
        self.logging.add(&execution.logged)?;
        self.last_block = BlockLoad::of(&execution.body);
        let mut shared = self.shared.write();
        let applied = shared.as_mut().expect("a block is applied to a state");
        applied.state.apply(execution);
        (applied.height, applied.hash, applied.header) = (header.height, hash, Some(header));
        self.logging.follow(&applied.state)?;
        applied.schedule = chain.schedule().clone();
        self.reached.write().raise_to(applied);
        if self.snapshots.count(work, applied.state.size()) {
            self.snapshots.take(chain, &mut applied.state);
        }
        self.snapshots.bound_redo(chain, &applied.state);
        self.snapshots.replace_if_lost(chain, &mut applied.state);
        Ok(work)
    }

    /// The blocks that are applied, and have not been told of.
    pub fn unsettled(&self) -> &[Arc<Committed>] {
        &self.unsettled
    }

    /// As [`Self::settle`], for another thread to do. It tells the replica too.
    pub fn settle_apart(&mut self, chain: &mut Chain) -> Result<Syncing, Stop> {
        let blocks = self.unsettled.drain(..).map(Output::Committed);
        Ok(chain.sync_apart(blocks.chain([Output::Done(Done::Stored)]).collect())?)
    }

    /// Makes all blocks so far durable, and only then tells of them.
    pub fn settle(&mut self, chain: &mut Chain, out: &mut dyn FnMut(Output)) -> Result<(), Stop> {
        chain.sync()?;
        self.unsettled.drain(..).map(Output::Committed).for_each(out);
        Ok(())
    }
}
