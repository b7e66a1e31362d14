//! The index: which blocks may hold a transfer, a reference, a sender or an account's posting.
//!
//! All four are one table from a 64-bit key to heights. Keys can collide, so the body has the last
//! word. The newest keys are in memory, and the others in immutable [runs](run), which are
//! later [merged](merge). Everything here follows from the bodies, so whatever a crash or damage
//! takes is built again.

mod lookups;
mod merge;
mod run;
mod sort;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};

use keyturn_chain::{Body, Height, Order, TransferId, decode};
use keyturn_crypto::Hash;
use keyturn_storage::damaged;
use parking_lot::{Mutex, RwLock};
use rangemap::{RangeMap, RangeSet};

use self::merge::Merge;
use self::run::Run;
use crate::chain::Bodies;
use crate::durable;
use crate::frame::is_damage;
use crate::layout::{Folder, INDEX};

/// The keys in memory are written out when they reach either limit.
const RUN_KEYS: usize = 1 << 19;
const RUN_BLOCKS: usize = 4096;

/// The bytes of bodies that one step of indexing reads.
const STEP_BYTES: usize = 16 << 20;
/// The files of an earlier start that one step opens.
const STEP_FILES: usize = 4096;
/// As many as a node keeps in memory for its API.
const BODIES_IN_MEMORY: usize = 16;

#[derive(Debug, Default)]
struct State {
    /// The first height of the run that covers each height.
    runs: RangeMap<u64, u64>,
    /// The sorted keys of blocks that are in no run yet.
    pending: BTreeMap<u64, Arc<[u64]>>,
    /// The heights of both, and of damaged bodies, which are not tried again.
    covered: RangeSet<u64>,
    /// Files that an earlier start wrote and that are not in `runs` yet. The newest is last.
    unopened: Vec<u64>,
}

impl State {
    fn add_run(&mut self, heights: Range<u64>) {
        self.covered.insert(heights.clone());
        self.runs.insert(heights.clone(), heights.start);
    }
}

#[derive(Debug)]
pub(crate) struct Index {
    folder: Folder,
    state: RwLock<State>,
    merge: Mutex<Option<Merge>>,
    /// The newest bodies that are not indexed yet, oldest first.
    in_memory: Mutex<VecDeque<InMemory>>,
}

#[derive(Debug, Clone)]
struct InMemory {
    height: u64,
    /// For as long as the node holds it anyway.
    body: Weak<Body>,
    ids: Arc<Vec<TransferId>>,
}

/// Where the keys of a height are.
enum Source {
    /// With its first height.
    Run(u64, io::Result<Run>),
    Pending(Arc<[u64]>),
    Unindexed,
}

fn sorted_keys(body: &Body, ids: &[TransferId]) -> Arc<[u64]> {
    let mut keys = sort::sorted(&lookups::keys(body, ids), |key| *key);
    keys.dedup();
    keys.into()
}

impl Index {
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let folder = Folder::new(data, network, INDEX);
        folder.prepare()?;
        let state = State { unopened: folder.numbers()?, ..State::default() };
        Ok(Self {
            folder,
            state: RwLock::new(state),
            merge: Mutex::default(),
            in_memory: Mutex::default(),
        })
    }

    pub fn note_body_in_memory(&self, height: Height, body: Weak<Body>, ids: Arc<Vec<TransferId>>) {
        let mut in_memory = self.in_memory.lock();
        if in_memory.len() == BODIES_IN_MEMORY {
            in_memory.pop_front();
        }
        in_memory.push_back(InMemory { height: height.0, body, ids });
    }

    /// The sorted keys of a body that is held, and how many bytes were read for them.
    fn block_keys(&self, bodies: &Bodies, height: u64) -> io::Result<Option<(Arc<[u64]>, usize)>> {
        let noted = self.in_memory.lock().iter().find(|it| it.height == height).cloned();
        if let Some((body, ids)) = noted.and_then(|it| Some((it.body.upgrade()?, it.ids))) {
            return Ok(Some((sorted_keys(&body, &ids), 0)));
        }
        let Some(bytes) = bodies.bytes(Height(height))? else { return Ok(None) };
        let body: Body = decode(&bytes).map_err(damaged)?;
        let ids = Order::ids(body.transfers.iter().map(|(transfer, _)| &transfer.order));
        Ok(Some((sorted_keys(&body, &Vec::from_iter(ids)), bytes.len())))
    }

    /// Takes in some files of an earlier start, so that the start itself does not wait for them.
    /// Returns whether more are left.
    fn open_runs(&self) -> io::Result<bool> {
        for _ in 0..STEP_FILES {
            let Some(first) = self.state.write().unopened.pop() else { return Ok(false) };
            let Some(heights) = self.read(first, |run| Ok(run.heights))? else { continue };
            // A crash may have left the inputs of a merge beside their result.
            let inputs: Vec<_> =
                self.state.read().runs.overlapping(&heights).map(|(_, &first)| first).collect();
            inputs.into_iter().try_for_each(|input| self.forget_run(input))?;
            self.state.write().add_run(heights);
        }
        Ok(true)
    }

    /// Reads from the run that starts at `first`, unless it turns out to be damaged.
    fn read<T>(
        &self,
        first: u64,
        read: impl FnOnce(Run) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        self.unless_damaged(first, Run::open(&self.folder, first).and_then(read))
    }

    /// Drops a run whose reading shows damage, so that it is built again.
    fn unless_damaged<T>(&self, first: u64, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "dropping a file of the index");
                self.forget_run(first).map(|()| None)
            }
            result => result.map(Some),
        }
    }

    fn remove_file(&self, first: u64) -> io::Result<()> {
        durable::if_present(fs_err::remove_file(self.folder.path(first))).map(drop)
    }

    fn forget_run(&self, first: u64) -> io::Result<()> {
        self.remove_file(first)?;
        let mut state = self.state.write();
        let run = state.runs.get_key_value(&first).filter(|&(_, &file)| file == first);
        if let Some(heights) = run.map(|(heights, _)| heights.clone()) {
            state.runs.remove(heights.clone());
            state.covered.remove(heights);
        }
        Ok(())
    }

    /// Removes the runs that lie wholly below `height`, and of which no body is `held`.
    pub fn prune(&self, height: Height, held: &RangeSet<u64>) -> io::Result<()> {
        let unused: Vec<_> = {
            let state = self.state.read();
            let old = state.runs.iter().take_while(|(heights, _)| heights.end <= height.0);
            old.filter(|(heights, _)| !held.overlaps(heights)).map(|(_, &first)| first).collect()
        };
        unused.into_iter().try_for_each(|first| self.forget_run(first))
    }

    /// Indexes some bodies, the newest first, or else merges. Returns whether more is pressing.
    pub fn advance(&self, bodies: &Bodies) -> io::Result<bool> {
        if self.open_runs()? {
            return Ok(true);
        }
        let mut waiting = bodies.held();
        self.state.read().covered.iter().for_each(|covered| waiting.remove(covered.clone()));
        let mut pending_keys =
            self.state.read().pending.values().map(|keys| keys.len()).sum::<usize>();
        let mut read_bytes = 0;
        for height in waiting.into_iter().flatten().rev() {
            if read_bytes >= STEP_BYTES {
                return Ok(true);
            }
            let (keys, bytes) = match self.block_keys(bodies, height) {
                // It stays unindexed, so lookups read it once it is mended. The node votes on.
                Err(error) if is_damage(&error) => {
                    tracing::error!(%error, height, "cannot index a body");
                    self.state.write().covered.insert(height..height + 1);
                    continue;
                }
                Ok(None) => continue,
                Ok(Some(found)) => found,
                Err(error) => return Err(error),
            };
            self.in_memory.lock().retain(|it| it.height != height);
            read_bytes += bytes;
            pending_keys += keys.len();
            let mut state = self.state.write();
            state.covered.insert(height..height + 1);
            state.pending.insert(height, keys);
            if pending_keys >= RUN_KEYS || state.pending.len() >= RUN_BLOCKS {
                drop(state);
                return self.write_runs().map(|()| true);
            }
        }
        self.merge_some()
    }

    fn write_runs(&self) -> io::Result<()> {
        let pending: Vec<_> = self.state.read().pending.clone().into_iter().collect();
        for blocks in pending.chunk_by(|(earlier, _), (later, _)| earlier + 1 == *later) {
            let heights = blocks[0].0..blocks[0].0 + blocks.len() as u64;
            let keys: Vec<_> = blocks.iter().map(|(_, keys)| &keys[..]).collect();
            run::write(&self.folder, heights.start, &keys)?;
            let mut state = self.state.write();
            state.pending.retain(|height, _| !heights.contains(height));
            state.add_run(heights);
        }
        Ok(())
    }

    fn source(&self, height: u64) -> Source {
        let state = self.state.read();
        match (state.runs.get(&height), state.pending.get(&height)) {
            // Under the lock, so that no merge removes the file first.
            (Some(&first), _) => Source::Run(first, Run::open(&self.folder, first)),
            (None, Some(keys)) => Source::Pending(Arc::clone(keys)),
            (None, None) => Source::Unindexed,
        }
    }
}
