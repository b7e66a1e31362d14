//! How the API reads the ledger and the chain without getting in the way of consensus.
//!
//! The newest blocks are in memory. All else is read on a few threads of low priority, on which
//! clients take turns. What only the archive has is read on threads of its own, and so is what a
//! resent payment needs.

mod account_blocks;
mod loaded;
mod newest;
mod old;
mod past;
mod payments;
mod queue;

use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use keyturn_api::{ApiError, ErrorCode};
use keyturn_archive::index::Key;
use keyturn_chain::{
    AccountId, Ancestry, Body, Header, Height, Order, Reference, TransferId, encode,
};
use keyturn_protocol::executor::{Applied, Committed};
use keyturn_protocol::wiring::admission::look_at;
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

pub use self::account_blocks::AccountBlocks;
use self::loaded::{Loaded, LoadedBlock};
use self::newest::{Newest, bytes_in_memory};
use self::old::OldReads;
pub use self::past::Past;
pub use self::payments::Allowance;
use self::payments::KnownUses;
pub use self::queue::Effort;
use self::queue::ReadQueue;
use crate::Handle;
use crate::priority::Priority;

/// Resends come for a few seconds, and each old block that they need must be read and hashed again.
const RECENT_BLOCKS: usize = 16;
const RECENT_BYTES: usize = 96 << 20;
/// One can work while another waits for the disk.
const LEAST_READ_THREADS: usize = 2;

/// One client's handle for reads. Its clones share one turn at the read threads.
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
    queue: Arc<ReadQueue>,
    turn: Turn,
}

/// Held during a slow read, so that connections take turns however many requests each has.
pub type Turn = Arc<Turns>;

#[derive(Debug)]
pub struct Turns {
    disk: tokio::sync::Mutex<()>,
    archive: Semaphore,
}

impl Default for Turns {
    fn default() -> Self {
        Self { disk: Default::default(), archive: Semaphore::new(old::CLIENT_READS) }
    }
}

struct Shared {
    handle: Handle,
    recent: Mutex<Newest<Arc<Recent>>>,
    loaded: Mutex<Loaded>,
    uses: Mutex<KnownUses>,
    committed: watch::Sender<()>,
    old: OldReads,
}

/// A new block. Many clients want its evidence at the same moment, so that is encoded once.
struct Recent {
    block: Arc<Committed>,
    evidence: OnceLock<Option<Bytes>>,
}

/// Which block a search must find, if several would do.
#[derive(Clone, Copy, PartialEq)]
enum Sought {
    Any,
    Newest,
}

impl Reader {
    pub fn new(handle: Handle) -> io::Result<Self> {
        let threads = handle.config.workers.get().max(LEAST_READ_THREADS);
        let queue = ReadQueue::start("api-read", threads, Priority::Low)?;
        let shared = Shared {
            handle,
            recent: Mutex::new(Newest::new(RECENT_BLOCKS, RECENT_BYTES)),
            loaded: Mutex::default(),
            uses: Mutex::default(),
            committed: watch::Sender::new(()),
            old: OldReads::new()?,
        };
        Ok(Self { shared: Arc::new(shared), queue, turn: Turn::default() })
    }

    /// A reader with a thread of its own, which no client's read holds up.
    pub fn for_payments(&self) -> io::Result<Self> {
        let queue = ReadQueue::start("api-resend", 1, Priority::Reduced)?;
        Ok(Self { shared: self.shared.clone(), queue, turn: Turn::default() })
    }

    /// A reader for the client whose turn is `turn`.
    pub fn taking(&self, turn: Turn) -> Self {
        Self { shared: self.shared.clone(), queue: self.queue.clone(), turn }
    }

    pub fn push(&self, block: Arc<Committed>) {
        let bytes = bytes_in_memory(&block.body, block.overview.bytes);
        let recent = Arc::new(Recent { block, evidence: OnceLock::new() });
        self.shared.recent.lock().push(recent, bytes);
    }

    /// Wakes those who wait for a block that was pushed.
    pub fn announce(&self) {
        self.shared.committed.send_replace(());
    }

    /// Looks at the ledger. The executor cannot commit meanwhile, so `look` must be quick.
    pub fn ledger<T>(&self, look: impl FnOnce(&Applied) -> T) -> Result<T, ApiError> {
        look_at(&self.shared.handle.ledger, look)
    }

    pub fn has_archive(&self) -> bool {
        self.shared.handle.archive.is_some()
    }

    pub fn tip(&self) -> Result<Height, ApiError> {
        self.ledger(|ledger| ledger.height)
    }

    pub async fn wait_for(&self, height: Height) {
        let mut committed = self.shared.committed.subscribe();
        while !self.tip().is_ok_and(|tip| tip >= height) {
            committed.changed().await.expect("the sender lives as long as the reader");
        }
    }

    /// The ledger shows a block while it is being synced. This waits for that, if it is the one at `height`.
    pub async fn await_stored(&self, height: Height) {
        let mut view = self.shared.handle.view.clone();
        drop(
            view.wait_for(|it| it.status.open_height != height || height == Height::GENESIS).await,
        );
    }

    /// Runs slow work, such as a read from disk.
    pub async fn slowly<T: Send + 'static>(
        &self,
        effort: Effort,
        work: impl FnOnce(&ChainStore) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let _turn = self.turn.disk.lock().await;
        let shared = self.shared.clone();
        self.queue.run(effort, move || work(&shared.handle.store)).await.map_err(failed_read)
    }

    /// As [`Self::slowly`], for a page of a statement.
    pub async fn page<T: Send + 'static>(
        &self,
        effort: Effort,
        work: impl FnOnce(&ChainStore) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (_turn, shared) = (self.turn.disk.lock().await, self.shared.clone());
        self.queue.run_page(effort, move || work(&shared.handle.store)).await.map_err(failed_read)
    }

    pub fn require_committed(&self, what: &str, height: Height) -> Result<(), ApiError> {
        let tip = self.tip()?;
        if height > tip {
            return Err(
                ErrorCode::NotFound.because(format!("no block {height}: the last is {tip}"))
            );
        }
        if height == Height::GENESIS {
            return Err(ErrorCode::NotFound.because(format!("genesis has no {what}")));
        }
        Ok(())
    }

    /// Reads what the store has of the committed block at `height`, or says why it has nothing.
    pub async fn held<T: Send + 'static>(
        &self,
        what: &'static str,
        height: Height,
        read: impl FnOnce(&ChainStore) -> io::Result<Option<T>> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.require_committed(what, height)?;
        self.await_stored(height).await;
        self.slowly(Effort::LEAST, read).await?.ok_or_else(|| lacks(what, height))
    }

    /// As [`Self::held`], for a read of the whole body.
    async fn held_body<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&ChainStore) -> io::Result<Option<T>> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.require_committed("body", height)?;
        self.await_stored(height).await;
        self.slowly(Effort::MOST, read).await?.ok_or_else(|| lacks("body", height))
    }

    pub async fn header(&self, height: Height) -> Result<Header, ApiError> {
        match self.recent(height) {
            Some(recent) => Ok(recent.block.header.clone()),
            None => self.held("header", height, move |store| store.header(height)).await,
        }
    }

    pub async fn body(&self, height: Height) -> Result<Arc<Body>, ApiError> {
        match self.recent(height) {
            Some(recent) => Ok(recent.block.body.clone()),
            None => {
                let held = self.held_body(height, move |store| store.body(height)).await;
                self.or_from_archive(held, move |past| past.body(height)).await.map(Arc::new)
            }
        }
    }

    /// A block with the tree from which receipts take their paths.
    pub async fn block(&self, height: Height) -> Result<Arc<Committed>, ApiError> {
        if let Some(recent) = self.recent(height) {
            return Ok(recent.block.clone());
        }
        if let Some(block) = self.shared.loaded.lock().get(height) {
            return Ok(block);
        }
        let load = move |store: &ChainStore| {
            let held = store.header(height)?.zip(store.body(height)?);
            Ok(held.map(|(header, body)| LoadedBlock::new(header, body)))
        };
        let held = self.held_body(height, load).await;
        let loaded =
            self.or_from_archive(held, move |past| past.load(height, past.body(height)?)).await?;
        let block = loaded.block.clone();
        self.shared.loaded.lock().push(loaded);
        Ok(block)
    }

    /// The encoding of the block's [`Evidence`](keyturn_chain::Evidence).
    pub async fn evidence(&self, height: Height) -> Result<Bytes, ApiError> {
        if let Some(evidence) = self.recent(height).and_then(|recent| recent.evidence()) {
            return Ok(evidence);
        }
        let load =
            move |store: &ChainStore| Ok(store.evidence(height)?.map(|found| encode(&found)));
        self.held("evidence", height, load).await.map(Bytes::from)
    }

    /// The height and position of a committed transfer.
    pub async fn find_transfer(&self, id: TransferId) -> Result<(Height, u32), ApiError> {
        if let Some(place) = self.shared.loaded.lock().find(&id) {
            return Ok(place);
        }
        let earliest = id.first_valid(self.shared.handle.genesis.window_blocks);
        let matches = move |order: &Order| order.last_valid == id.last_valid() && order.id() == id;
        let find = move |store: &ChainStore| store.find_transfer(&id);
        let key = (Key::transfer(&id), Sought::Any);
        self.find_order(earliest..=id.last_valid(), find, key, matches).await
    }

    /// The same of the newest transfer in `heights` with this sender and reference.
    pub async fn find_reference(
        &self,
        sender: AccountId,
        reference: Reference,
        heights: RangeInclusive<Height>,
    ) -> Result<(Height, u32), ApiError> {
        let matches = move |order: &Order| (order.sender, order.reference) == (sender, reference);
        let (key, searched) = (Key::reference(&sender, &reference), heights.clone());
        let find = move |store: &ChainStore| store.find_reference(&sender, &reference, searched);
        self.find_order(heights, find, (key, Sought::Newest), matches).await
    }

    /// Looks for a transfer on the disk with `find`, and then in the archive.
    async fn find_order(
        &self,
        heights: RangeInclusive<Height>,
        find: impl FnOnce(&ChainStore) -> io::Result<Option<(Height, u32)>> + Send + 'static,
        (key, sought): (Key, Sought),
        matches: impl Fn(&Order) -> bool + Send + 'static,
    ) -> Result<(Height, u32), ApiError> {
        let shared = self.shared.clone();
        let found = self.search(heights, sought, find, move |past, unseen| {
            let found = past.find(key, sought, unseen, |height| {
                let body = past.body(height)?;
                let position = body.transfers.iter().position(|(it, _)| matches(&it.order));
                Ok(position.map(|position| (height, position as u32, body)))
            })?;
            let Some((height, position, body)) = found else { return Ok(None) };
            let loaded = past.load(height, body)?;
            shared.loaded.lock().push(loaded);
            Ok(Some((height, position)))
        });
        found.await
    }

    /// Searches the disk with `find`, and the heights that it lacks with `find_old`. Only a node that
    /// has seen all of `heights` says "not found", since a client may take that to mean that it must
    /// pay again.
    async fn search<T: Send + 'static>(
        &self,
        heights: RangeInclusive<Height>,
        sought: Sought,
        find: impl FnOnce(&ChainStore) -> io::Result<Option<(Height, T)>> + Send + 'static,
        find_old: impl FnOnce(Past<'_>, RangeInclusive<Height>) -> io::Result<Option<(Height, T)>>
        + Send
        + 'static,
    ) -> Result<(Height, T), ApiError> {
        let (earliest, tip) = (Height(1).max(*heights.start()), self.tip()?);
        let absent = || ErrorCode::NotFound.because(format!("no such transfer up to height {tip}"));
        // Pruning and backfill both move this bound, so it must hold before and after.
        let held_from = move |store: &ChainStore| store.extent().earliest_body(tip);
        let find = move |store: &_| Ok((held_from(store), find(store)?, held_from(store)));
        let (before, on_disk, after) = self.slowly(Effort::MOST, find).await?;
        // The disk may hold an old epoch below a gap, and the gap a newer transfer that matches.
        let lowest = on_disk.as_ref().map_or(earliest, |(height, _)| height.next());
        let unseen = lowest..=before.max(after).back(1).min(*heights.end());
        if unseen.is_empty() || (on_disk.is_some() && sought == Sought::Any) {
            return on_disk.ok_or_else(absent);
        }
        let found =
            self.or_from_archive(Err(lacks("body", lowest)), move |past| find_old(past, unseen));
        found.await?.or(on_disk).ok_or_else(absent)
    }

    fn recent(&self, height: Height) -> Option<Arc<Recent>> {
        let recent = self.shared.recent.lock();
        recent.iter().find(|recent| recent.block.header.height == height).cloned()
    }
}

impl Recent {
    fn evidence(&self) -> Option<Bytes> {
        let encoded = || {
            // As an `Evidence` with no path encodes, without a copy of the certificate.
            let (via, certificate) = (None::<Ancestry>, self.block.certificate.as_deref()?);
            Some(encode(&(&self.block.header, via, certificate)).into())
        };
        self.evidence.get_or_init(encoded).clone()
    }
}

fn failed_read(error: io::Error) -> ApiError {
    if error.kind() == io::ErrorKind::WouldBlock {
        return ErrorCode::CatchingUp.because("the index is still being built");
    }
    tracing::error!(%error, "a read for the API failed");
    // The cause names local files, which are no business of a client.
    ErrorCode::Internal.because("the node cannot read its chain; its log has the cause")
}

pub fn lacks(what: &str, height: Height) -> ApiError {
    let message = format!("this node does not hold the {what} of block {height}; ask another");
    ErrorCode::Pruned.because(message)
}
