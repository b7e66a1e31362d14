//! Executes Keyturn's transfers and control messages. It reads no clock, and does no I/O but through
//! the [`KeyDisk`] that a node gives it for accounts' keys.
//!
//! Execution is speculative: [`State::execute`] and [`State::replay`] change nothing, and give an
//! [`Execution`] that [`State::apply`] takes once the block has committed.

mod accounts;
mod admit;
mod assets;
mod batch;
mod block;
mod clear;
mod clock;
pub mod cost;
mod deferred;
mod execute;
mod gate;
mod holds;
mod index;
mod listing;
mod log;
mod lookup;
mod overview;
mod parallel;
mod pre_verify;
mod references;
mod refusal;
mod registers;
mod remembered;
mod replay;
mod rules;
mod settle;
mod sieve;
#[doc(hidden)]
pub mod simulation;
mod snapshot;
mod state;
mod table;
mod trees;
mod verify;

pub use accounts::{
    AllocationError, Holding, KeyDisk, KeySizes, KeyStore, NamedFiles, allocation, is_disk_fault,
};
pub use admit::{Admissibility, Admitting};
pub use batch::{Batch, Bundle};
pub use block::{BatchRef, Block};
pub use clock::{Clock, MAX_STEP_MS, RECENT_CLOCKS};
pub use deferred::Redo;
pub use execute::{Concluded, Execution, Expected};
pub use keyturn_chain::Place;
pub use log::Log;
pub use lookup::{Answer, Lagging, MemoryIndex, Query};
pub use overview::{Overview, fingerprint};
pub use pre_verify::{PreVerified, Verdicts, Verifying};
pub use references::RunDigest;
pub use refusal::Refusal;
pub use registers::SharedRegister;
pub use replay::{Audited, Hashed, Mismatch, Unaudited};
pub use rules::Capacity;
pub use snapshot::{
    Frozen, Generated, HeldRuns, Manifest, Rebuild, Remains, Restore, SnapshotError, StateSize,
    named_files,
};
pub use state::State;
pub use verify::verify_in;
