//! CSV files: those of payments, those of their results, and tables of any kind.

mod columns;
mod dates;
mod payments;
mod results;
mod spreadsheet;
pub mod table;
#[cfg(test)]
mod tests;
mod titles;

pub use payments::Reader;
pub use results::write_results;
pub(crate) use results::{Recalled, recall};
