//! What a shell gives the executor, and what it gets back.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Checkpoint, Genesis, Header, Height, Rejection, Schedule, ValidatorId};
use keyturn_crypto::{Hash, Keyring, ProtocolVersion, Suite};
use keyturn_ledger::{Mismatch, State};
use parking_lot::RwLock;

use super::{Job, Slice, Syncing, VerifiedSlice};
use crate::{Done, Peer, Task, sync};
pub use keyturn_mempool::admission::Committed;

#[derive(Debug, Clone)]
pub struct Settings {
    /// The validator that this node runs, or `None` for one that only follows.
    pub validator: Option<ValidatorId>,
    pub keyring: Keyring,
    /// The node stops where a later version activates.
    pub newest_version: ProtocolVersion,
    /// Whether to fetch the own certificate of every block that is synced.
    pub archive: bool,
    /// How many blocks' bodies the node keeps, and so fetches. `None` is all.
    pub body_blocks: Option<u64>,
    /// The same for the signatures in those bodies.
    pub signature_blocks: Option<u64>,
    /// Whether it catches up with all signatures if any peer gives them, as a node with an archive does.
    pub needs_signatures_first: bool,
    /// The least work between two snapshots, where a transfer is 1 and a block 50. Nodes can share
    /// a snapshot only if they agree on this, so only tests change it.
    pub snapshot_work: u64,
    /// A block that the node's history must include.
    pub checkpoint: Option<Checkpoint>,
    /// The same, from the file beside the genesis.
    pub published_checkpoint: Option<Checkpoint>,
    /// A height whose committee it loads at its start, so that a vote there can be verified.
    pub old_vote: Option<Height>,
    /// A node that is this far behind skips to the tip, and checks the blocks before it afterwards.
    /// The default is about what it checks in the time of the two round trips that a skip costs.
    pub skip_blocks: u64,
    /// The threads that share the verifying of transfers.
    pub workers: NonZeroUsize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            validator: None,
            keyring: Keyring::default(),
            newest_version: ProtocolVersion::newest(),
            archive: false,
            body_blocks: None,
            signature_blocks: None,
            needs_signatures_first: false,
            snapshot_work: 200_000,
            checkpoint: None,
            published_checkpoint: None,
            old_vote: None,
            skip_blocks: 200_000,
            workers: NonZeroUsize::MIN,
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Now {
    /// From any fixed origin.
    pub monotonic: Duration,
    /// Milliseconds since 1970.
    pub wall_ms: u64,
}

#[derive(Debug)]
pub enum Input {
    Task(Task),
    Response(Peer, sync::Response),
    /// More of a long response has come from this peer, but not yet all of it.
    Arriving(Peer),
    /// What came of an [`Output::Verify`].
    Verified(VerifiedSlice),
    /// An [`Output::Store`] has ended.
    Stored,
    /// The key files changed.
    Keys(Keyring),
}

#[derive(Debug)]
pub enum Output {
    /// For the replica.
    Done(Done),
    Send(Peer, sync::Request),
    /// A new block is durable. Heights rise, and jump where the node takes a snapshot.
    Committed(Arc<Committed>),
    /// For the verifier.
    Verify(Slice),
    /// For a thread that waits for the disk, and does nothing else.
    Store(Syncing),
    /// For a background thread.
    Job(Job),
}

/// The state, and the block that it follows.
#[derive(Debug)]
pub struct Applied {
    pub state: State,
    pub height: Height,
    pub hash: Hash,
    /// `None` at genesis.
    pub header: Option<Header>,
    /// While the node catches up, it may hold committees that have yet to begin at `height`.
    pub schedule: Arc<Schedule>,
}

/// The highest block that this process has applied. Unlike the state, which may be freed for a
/// snapshot and built up again, it never goes back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reached {
    pub height: Height,
    pub hash: Hash,
    pub suite: Suite,
    pub time_ms: u64,
    /// The number of the next block's committee.
    pub committee: u32,
}

impl Reached {
    pub(super) fn genesis(genesis: &Genesis) -> Self {
        let Genesis { suite, time_ms, .. } = *genesis;
        Self { height: Height::GENESIS, hash: genesis.hash(), suite, time_ms, committee: 0 }
    }

    pub(super) fn raise_to(&mut self, applied: &Applied) {
        let Applied { height, hash, ref state, ref schedule, .. } = *applied;
        if height > self.height {
            let (suite, committee) =
                (schedule.committee_at(height).suite, state.committee().number);
            *self = Self { height, hash, suite, time_ms: state.time_ms(), committee };
        }
    }
}

/// `None` until the node has a state. Commits wait for readers, so hold it briefly.
pub type Shared = Arc<RwLock<Option<Applied>>>;

/// Why the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("the chain store failed: {0}")]
    Storage(io::Error),
    #[error("cannot keep the log of references: {0}")]
    References(io::Error),
    #[error("the genesis or a stored handover is not valid: {0}")]
    Schedule(Rejection),
    #[error(
        "protocol version {version} is in force from height {height} on, and this build does not \
         know it: upgrade the node"
    )]
    UnknownVersion { version: ProtocolVersion, height: Height },
    #[error("the block that is committed at height {0} does not execute here: {1}")]
    Diverged(Height, Mismatch),
    #[error("the block that is committed at height {0} conflicts with this node's chain: {1}")]
    Conflict(Height, String),
    #[error(
        "two certified histories conflict: committee {committee} has certified block {offered}, \
         which contradicts this node's chain. More than a third of the weight has signed both, or \
         was restored from backups. Keep this node's data, which may be the only copy of the true \
         history. The proofs are in {evidence}"
    )]
    Fork { committee: u32, offered: Checkpoint, evidence: String },
    #[error(
        "this node's verified history has block {found}, but {named_by} has {required}. Find out \
         which is true, and keep a copy of both before you remove the other"
    )]
    OtherHistory { found: Checkpoint, required: Checkpoint, named_by: String },
}

/// Why evidence from a peer was not taken.
#[derive(Debug)]
pub(crate) enum Failure {
    Lie(Box<dyn std::error::Error + Send + Sync>),
    Stop(Stop),
}

impl Failure {
    /// Keeps apart what costs a peer its credit and what stops the node.
    pub fn lie(
        result: Result<(), Self>,
    ) -> Result<Option<Box<dyn std::error::Error + Send + Sync>>, Stop> {
        match result {
            Ok(()) => Ok(None),
            Err(Self::Lie(lie)) => Ok(Some(lie)),
            Err(Self::Stop(stop)) => Err(stop),
        }
    }
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Lie(rejection.into())
    }
}

impl From<keyturn_ledger::SnapshotError> for Failure {
    fn from(error: keyturn_ledger::SnapshotError) -> Self {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        const EIO: i32 = 5;
        // After a bad sector, the snapshot returns at a start that can read its keys.
        let damage =
            [InvalidData, NotFound, UnexpectedEof, io::Error::from_raw_os_error(EIO).kind()];
        match error {
            // A full disk or a lacking permission is the fault of neither a snapshot nor a peer.
            keyturn_ledger::SnapshotError::Keys(kind, cause) if !damage.contains(&kind) => {
                io::Error::new(kind, cause).into()
            }
            error => Self::Lie(error.into()),
        }
    }
}

impl From<Stop> for Failure {
    fn from(stop: Stop) -> Self {
        Self::Stop(stop)
    }
}

/// Not derived, which would make it the source too, and print it twice.
impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        Self::Storage(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Stop(error.into())
    }
}
