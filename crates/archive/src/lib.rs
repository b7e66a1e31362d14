//! Archives: a network's history as immutable objects, in a directory or an object store.
//!
//! Reading is strict, and every byte is under a checksum. An object that is absent gives
//! [`NotFound`](std::io::ErrorKind::NotFound), one that ends inside a frame
//! [`UnexpectedEof`](std::io::ErrorKind::UnexpectedEof), and any changed byte
//! [`InvalidData`](std::io::ErrorKind::InvalidData). An error of a read starts with the object's
//! name. Every function here blocks.

mod archive;
mod bucket;
mod cache;
mod claim;
mod clouds;
mod cursor;
mod fill;
pub mod index;
mod location;
mod part;
mod series;
mod table;

pub use archive::{Archive, Inventory};
pub use bucket::{Bucket, Traffic, is_loss, is_unreadable};
pub use claim::{ArchiveId, keeps};
pub use clouds::{Cloud, Variables};
pub use fill::{Encoded, Filled};
pub use location::Location;
pub use series::{Items, Kind, Place, Series};
pub use table::Tables;
