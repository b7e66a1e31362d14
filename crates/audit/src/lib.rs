//! Audits the history of a Keyturn network from its genesis, and exports it to files.
//!
//! Every function here blocks, and works on rayon's threads.

mod audit;
mod epoch;
mod export;
mod fault;
mod node;
mod progress;
mod replay;
mod report;
mod source;

pub use audit::{Options, audit};
pub use export::{Exported, Selection, export};
pub use fault::{Fault, Problem};
pub use node::NodeSource;
pub use progress::{Meter, Progress};
pub use report::{Depth, Failure, Report};
pub use source::{ArchiveSource, Source, Stream};
