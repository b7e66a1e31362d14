//! Audits the history of a Keyturn network from its genesis, and exports it to an archive.
//!
//! Every function here blocks, and works on rayon's threads.

mod approvals;
mod audit;
mod claims;
mod epoch;
mod export;
mod fault;
mod lead_in;
mod meter;
mod node;
mod range;
mod references;
mod replay;
mod report;
mod source;
mod supply;
mod waiting;

pub use approvals::{ApprovedChange, Approver, Backing, Canceller};
pub use audit::{Options, audit};
pub use claims::{Claim, Claimant};
pub use export::{Exported, Selection, export};
pub use fault::{Fault, Problem};
pub use meter::{BlockTally, Meter};
pub use node::NodeSource;
pub use range::{EpochRoots, Part, Seam, Stretch, join};
pub use report::{DatedEra, Depth, Failure, Report};
pub use source::{ArchiveSource, Source, Stream};
