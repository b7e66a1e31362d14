//! What the commands that pay share: their options, their progress and their reports.

mod notices;
mod options;
mod results;

pub use notices::{notices, warn_of_frozen};
pub use options::{DetailOptions, Expected, FileOptions};
pub use results::{LISTED_ROWS, Results};
