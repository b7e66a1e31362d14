//! Executes Keyturn's transfers and control messages.

mod batch;
mod leaders;

pub use batch::{Batch, Bundle};
pub use leaders::Leaders;
