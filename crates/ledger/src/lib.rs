//! Executes Keyturn's transfers and control messages.

mod batch;
mod governance;
mod leaders;

pub use batch::{Batch, Bundle};
pub use governance::{Governance, Reporter};
pub use leaders::Leaders;
