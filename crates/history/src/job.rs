//! What passes between the reconciler and its shell.

use keyturn_chain::{Epochs, Height};
use keyturn_storage::{ChainReader, KeptBlocks, Missing, Proofs, Stock};
use rangemap::RangeSet;

use crate::{Root, Span};

/// What the node's own disk holds at one moment.
#[derive(Debug, Clone, Default)]
pub struct Disk {
    /// The last block that the node has executed, or will once it is restored.
    pub tip: Height,
    pub headers_from: Height,
    pub certificates_from: Height,
    pub stock: Stock,
    pub snapshots: Vec<Height>,
    /// The first body that the retention keeps.
    pub kept_from: Height,
    /// The epochs that the retention would prune.
    pub due: RangeSet<u64>,
    /// The epochs that peers would prune on this node's word.
    pub asked: Vec<u64>,
}

impl Disk {
    /// What `store` knows without a read. Nothing is due or asked.
    pub fn of(store: &impl ChainReader, tip: Height, kept: KeptBlocks) -> Self {
        Self {
            tip,
            headers_from: store.headers_from(),
            certificates_from: store.extent().certificates_from,
            stock: store.stock(),
            snapshots: store.snapshots(),
            kept_from: store.first_kept(kept.bodies, kept.window, tip),
            ..Self::default()
        }
    }

    /// The epochs of which it has any body.
    pub(crate) fn held(&self, epochs: Epochs) -> RangeSet<u64> {
        let of = |height| epochs.of(Height(height));
        self.stock.bodies.iter().map(|run| of(run.start)..of(run.end - 1) + 1).collect()
    }
}

/// The four jobs on an epoch are one piece of work: read the epoch in the archive, check it against
/// the node's headers, and add what it lacks from any copy. They differ in why they are done, and
/// each has a queue of its own, so that no backlog or hanging request holds up another kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Job {
    /// Recognizes the archive, and lists what it has.
    Survey,
    Snapshot(Height),
    /// An epoch that the disk has, and that the node has not seen in the archive.
    Upload(u64),
    /// An epoch that only the archive may have, and whose index the node has yet to work out.
    Learn(u64),
    /// An epoch that is suspect or incomplete, or whose turn to be scrubbed has come.
    Mend(u64),
    /// An epoch that this node or a peer would prune.
    Release(u64),
    /// Merges the indexes of a span's children.
    Merge(Span),
}

impl Job {
    pub fn span(self) -> Option<Span> {
        match self {
            Self::Survey | Self::Snapshot(_) => None,
            Self::Upload(epoch) | Self::Learn(epoch) | Self::Mend(epoch) | Self::Release(epoch) => {
                Some(Span::epoch(epoch))
            }
            Self::Merge(span) => Some(span),
        }
    }

    pub(crate) fn shares_queue_with(self, other: Self) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other)
    }
}

/// A job, with what its worker needs of the reconciler's knowledge.
#[derive(Debug, Clone)]
pub struct Assignment {
    pub job: Job,
    pub witnesses: Witnesses,
    /// Whether the node has worked out the index of the job's span before.
    pub has_root: bool,
    /// For a merge, the roots of the children.
    pub children: Vec<Root>,
}

/// Epochs that the node has seen in its archive. A place that lacks them is not that archive.
#[derive(Debug, Clone, Default)]
pub struct Witnesses {
    pub first: Option<u64>,
    pub newest: Vec<u64>,
}

#[derive(Debug, Clone)]
pub enum Outcome {
    Surveyed(Survey),
    /// The archive has the snapshot, or the disk no longer has it.
    Stored,
    Checked(Box<Checked>),
    /// The job failed, though the archive is there.
    Failed(String),
    /// The archive is out of reach, or something else is in its place.
    Away(String),
}

/// What the names in an archive claim. Nothing about it is verified.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// The last block of any history.
    pub end: Height,
    /// The epochs that have both headers and bodies.
    pub epochs: RangeSet<u64>,
    /// The first epoch of which it holds two histories.
    pub fork: Option<u64>,
}

/// The state in which a job left a span.
#[derive(Debug, Clone, Default)]
pub struct Checked {
    /// Of its index, if the job worked that out.
    pub root: Option<Root>,
    pub lack: Lack,
    /// Of the bodies that the archive holds.
    pub body_bytes: u64,
    /// Some of it is in cold storage: held, but not readable until the operator restores it.
    pub is_cold: bool,
    pub has_written: bool,
    /// The archive did not give a body when it was first asked, and another copy did.
    pub has_added: bool,
    pub has_met_damage: bool,
}

/// What the archive lacks of an epoch, and no copy could supply. Each text is a cause.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Lack {
    pub bodies: Option<String>,
    pub signatures: Option<String>,
    pub snapshot: Option<String>,
    /// This is no gap of the archive's: the node lacks them too, and shows that.
    pub certificates: bool,
    /// The heights of those bodies and signatures. After a restart, the epoch's next check finds them.
    pub heights: Missing,
}

impl Lack {
    pub fn is_empty(&self) -> bool {
        self.cause(false).is_none() && !self.certificates
    }

    /// A count that falls whenever the archive gains something. A body that is lacking counts twice,
    /// since it may come without its signatures.
    pub fn pieces(&self) -> u64 {
        let count = |set: &RangeSet<u64>| set.iter().map(|run| run.end - run.start).sum::<u64>();
        let Missing { bodies, signatures } = &self.heights;
        2 * count(bodies) + count(signatures) + u64::from(self.certificates)
    }

    /// What `disk` has of it.
    pub(crate) fn supplied_by(&self, disk: &Disk) -> Missing {
        let Missing { bodies, signatures } = &self.heights;
        Missing { bodies: bodies & &disk.stock.bodies, signatures: signatures & &disk.stock.signed }
    }

    pub(crate) fn cause(&self, forgoes_signatures: bool) -> Option<&str> {
        let signatures = self.signatures.as_deref().filter(|_| !forgoes_signatures);
        self.bodies.as_deref().or(signatures).or(self.snapshot.as_deref())
    }
}
