//! A simulated machine, and the node process that it runs.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Checkpoint, Committee, Height, Transfer, ValidatorId};
use keyturn_crypto::{Keyring, ProtocolVersion, Signer};
use keyturn_protocol::executor::Executor;
use keyturn_protocol::{Dialect, Replica, Status, Tip};
use keyturn_storage::ChainReader;

use super::admission::AdmissionShell;
use super::disk::Disk;
use super::liar::Liar;
use super::operators::Operator;
use super::queues::Queues;
pub use super::queues::Thread;
use super::world::{Remote, SharedSigner};
use super::{Group, Setup};

/// All that outlives a process.
pub struct Machine {
    pub validator: ValidatorId,
    /// The key files, which are its signer's if it has one.
    pub keyring: Keyring,
    pub signer: Option<SharedSigner>,
    /// The newest protocol version that the installed binary knows.
    pub binary: ProtocolVersion,
    /// The newest that its new links speak.
    pub dialect: Dialect,
    /// The operator's choice of how many bodies to keep.
    pub body_blocks: Option<u64>,
    /// The block that the operator has put in its settings.
    pub checkpoint: Option<Checkpoint>,
    pub disk: Disk,
    pub backup: Option<Disk>,
    /// The chain's height when its disk was damaged, until it has voted beyond all that it forgot.
    pub damaged_at: Option<Height>,
    /// Whether its record may lack votes with no mark of that: a rollback has left no trace, or a process
    /// that its operator resumed has cleared the mark.
    pub may_forget: bool,
    /// Whether a rollback has left no trace but a mark that the record already had. That mark holds no
    /// process back from a seat that an id of its record owns.
    pub has_stale_mark: bool,
    pub clock: Clock,
    /// A thread that now takes up to this long for each step.
    pub slow: Option<(Thread, Duration)>,
    /// What its signer takes for each signature.
    pub signing_time: Duration,
    pub operator: Operator,
    pub liar: Option<Liar>,
    pub process: Option<Process>,
}

#[derive(Debug, Clone, Copy)]
pub struct Clock {
    /// The microseconds that it counts in a true second.
    pub rate: u64,
    pub wall_offset_ms: i64,
}

/// One life of a node.
pub struct Process {
    /// No two lives share a number.
    pub life: u64,
    pub started: Duration,
    /// The highest block that any node had then.
    pub chain_at_start: Height,
    pub paused: bool,
    pub replica: Replica,
    pub executor: Executor,
    pub guard: keyturn_storage::Guard,
    pub remote: Option<Remote>,
    /// A request is named by its one transfer.
    pub admission: AdmissionShell<Rc<Transfer>>,
    pub queues: Queues<Transfer>,
    /// When each thread has done the signature checks that it has been charged for.
    pub busy_until: [Duration; Thread::ALL.len()],
    /// When each thread next runs.
    pub due: [Option<Duration>; Thread::ALL.len()],
    pub status: Status,
    /// The last height that its executor announced as stored.
    pub height: Height,
    /// A tip that it has announced early, and not yet as stored. The judge learns of it only then.
    pub unstored: Option<Arc<Tip>>,
    /// The committees by whose keys it proves itself and knows its peers.
    pub committees: Vec<Committee>,
    pub advanced_at: Duration,
    /// The process that restarted into this one.
    pub before: Option<Standstill>,
    /// The machines that have answered it from its own height since that height stalled.
    pub stalled_with: Group,
    /// Whether it began to sign while its chain stood still, which no earlier life can vouch for.
    pub resumed_in_stall: bool,
    /// Whether its operator has told it to resume.
    pub is_overruled: bool,
    /// The turns in a row that the replica asked for with no wait and no input.
    pub idle_turns: u32,
}

/// Where a process stood when it restarted by itself.
#[derive(Clone, Copy)]
pub struct Standstill {
    pub started: Duration,
    pub height: Height,
    pub since: Duration,
}

impl Standstill {
    /// When the machine reached `height`, if the process `before` had.
    pub fn since(before: Option<Self>, height: Height) -> Option<Duration> {
        before.filter(|it| it.height == height).map(|it| it.since)
    }
}

impl Machine {
    pub fn is_honest(&self) -> bool {
        self.liar.is_none()
    }

    /// Its process, unless that is paused.
    pub fn running(&self) -> Option<&Process> {
        self.process.as_ref().filter(|process| !process.paused)
    }

    /// The keys that its process can use.
    pub fn usable_keys(&self) -> &Keyring {
        let remote = self.process.as_ref().and_then(|process| process.remote.as_ref());
        remote.map_or(&self.keyring, |remote| remote.tenure.keyring())
    }

    /// Whether its disk holds the body of every block up to `height`, with its signatures.
    pub fn holds_bodies(&self, height: Height) -> bool {
        let extent = self.disk.chain.extent();
        extent.bodies_from <= Height(1)
            && height < extent.bodies_end
            && (height == Height::GENESIS
                || self.disk.chain.stock().signed.get(&1).is_some_and(|run| height.0 < run.end))
    }

    /// Whether it can be relied on for every body up to `height`.
    pub fn keeps_history(&self, height: Height) -> bool {
        self.is_honest() && self.body_blocks.is_none() && self.holds_bodies(height)
    }

    /// The signer with which its key files let it vote in `committee`.
    pub fn signer_in(&self, committee: &Committee) -> Option<Signer> {
        self.keyring.signer(&committee.signer(self.validator).ok()?.keys).ok()
    }
}

impl Clock {
    pub const TRUE: Self = Self { rate: 1_000_000, wall_offset_ms: 0 };

    /// What it counts in a true span of time.
    pub fn measure(self, span: Duration) -> Duration {
        Duration::from_micros(span.as_micros() as u64 * self.rate / Self::TRUE.rate)
    }

    /// The true span in which it counts at least `measured`, if a run can last that long.
    pub fn span_of(self, measured: Duration) -> Option<Duration> {
        let micros = u64::try_from(measured.as_nanos().div_ceil(1000)).ok()?;
        Some(Duration::from_micros(micros.checked_mul(Self::TRUE.rate)?.div_ceil(self.rate)))
    }
}

impl Thread {
    pub fn usual_delay(self, setup: &Setup) -> Duration {
        Duration::from_micros(match self {
            Self::Net | Self::Data => 500,
            Self::Checks | Self::Verifier | Self::Api => 3_000,
            Self::Log | Self::Batches | Self::Executor | Self::Serve => 8_000,
            Self::Store => return setup.sync_time,
            Self::Upkeep => 400_000,
        })
    }
}
