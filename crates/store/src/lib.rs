//! Keyturn's files: the signing record, blocks, archives and snapshots.

mod durable;
mod frame;
mod record;

pub use record::SigningRecord;
