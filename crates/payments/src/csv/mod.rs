//! CSV files: those of payments, those of their results, and tables of any kind.

mod payments;
mod results;
pub mod table;

pub use payments::read;
pub use results::write_results;
