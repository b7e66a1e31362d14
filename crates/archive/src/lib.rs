//! Archives: a network's history as objects that never change, in a directory or an object store.
//!
//! An object's name fixes what it holds, so any number of writers, and both halves of a fork, can
//! share an archive with no lock. Every byte is under a checksum. An object that is absent gives
//! [`NotFound`](std::io::ErrorKind::NotFound), one that ends inside a frame
//! [`UnexpectedEof`](std::io::ErrorKind::UnexpectedEof), and any changed byte
//! [`InvalidData`](std::io::ErrorKind::InvalidData). An error of a read starts with the object's
//! name. Every function here blocks.

mod archive;
mod bucket;
mod cache;
mod catalog;
mod checks;
mod claim;
mod clouds;
mod connection;
mod copy;
mod errors;
mod fill;
pub mod index;
mod location;
mod manifest;
mod names;
mod old_layout;
mod part;
mod patient;
mod references;
mod repeats;
mod restore;
mod series;
mod supply;
mod table;
mod worker;

pub use archive::{Archive, Lineage};
pub use bucket::{Bucket, Read, Store, Traffic};
pub use catalog::{Catalog, Inventory};
pub use checks::{Certifier, verified_body};
pub use claim::{Mark, keeps};
pub use clouds::{Cloud, Variables};
pub use connection::Access;
pub use copy::CopiedBodies;
pub use errors::{COLD, if_intact, is_cold, is_loss};
pub use fill::Filled;
pub use location::Location;
pub use manifest::agree;
pub use names::{Kind, RunId};
pub use restore::Restorer;
pub use series::Series;
pub use supply::{Check, Supplier, Supply, any_of, checked};
pub use table::Tables;
pub use worker::{Memory, Worker};
