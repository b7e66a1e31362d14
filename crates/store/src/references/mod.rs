//! The index of lasting references.

mod table;

pub use table::{KeyTable, TableSizes};
