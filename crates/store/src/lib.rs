//! Keyturn's files: the signing record, blocks and snapshots.
//!
//! Every file starts with its kind, the format version and its network, and holds checksummed
//! frames. Damage is reported as [`std::io::ErrorKind::InvalidData`].

mod cache;
mod chain;
mod durable;
mod file_set;
mod frame;
mod frame_file;
mod guides;
mod index;
mod key_files;
mod key_needs;
mod known_keys;
mod label;
mod layout;
mod opening;
mod probe;
mod record;
mod references;
mod rereading;
mod reserve;
mod room;
mod scouts;
mod small_files;
mod snapshots;
mod staging;
mod uncached;

pub use chain::{ChainStore, Custodian, Prunable, Retention, Salvage};
pub use frame::{DAMAGE_FOUND, Framing, Head, Preamble};
pub use guides::GuidedBody;
pub use known_keys::KnownKeys;
pub use label::{Coverage, Label};
pub use opening::{Found, Keeper};
pub use probe::DiskProbe;
pub use record::{BatchFiles, SigningRecord};
pub use references::{KeyTable, References, TableSizes};
pub use reserve::Reserve;
pub use room::DiskRoom;
pub use small_files::ValueFile;
pub use snapshots::{link_genesis_accounts, write_genesis_accounts};
