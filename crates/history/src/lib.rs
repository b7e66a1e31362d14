//! The reconciler: it compares the history that a node wants in its archive with what the archive
//! and the disk hold, and says what to upload, mend, ask of peers and prune.
//!
//! It does no I/O and reads no clock. A shell gives it a view of the [`Disk`], carries out each
//! [`Job`] that it begins, and tells it the [`Outcome`]. The node is one shell, and the archive's
//! simulator is another. From the same view, a [`Restoration`] says what a stopped node takes back.

mod choosing;
mod job;
mod reconciler;
mod report;
mod restoration;
mod retries;
mod span;

pub use job::{Assignment, Checked, Disk, Job, Lack, Outcome, Survey, Witnesses};
pub use reconciler::{Reconciler, Settings, Suspicion, Verdict};
pub use report::ArchiveHealth;
pub use restoration::{Headers, Piece, Restoration, Restored};
pub use span::{Root, Span};
