//! The times of the blocks that answers name. Thousands of answers name one block, and only the first
//! of them asks a node (journal/gateway.md).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_client::Light;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

/// A verified outcome waits no longer than this for its block's time.
const PATIENCE: Duration = Duration::from_secs(5);
const KEPT_BLOCKS: usize = 4096;

#[derive(Default)]
pub struct Times(Mutex<HashMap<Height, Arc<OnceCell<u64>>>>);

impl Times {
    /// A block's verified time, unless no node proves it soon.
    pub async fn of(&self, light: &Light, height: Option<Height>) -> Option<u64> {
        let height = height?;
        if let Some(time) = light.known_time(height) {
            return Some(time);
        }
        // Boxed, or each waiting payment would carry room for a whole read.
        let read = || Box::pin(light.time(height));
        timeout(PATIENCE, self.cell(height).get_or_try_init(read)).await.ok()?.ok().copied()
    }

    fn cell(&self, height: Height) -> Arc<OnceCell<u64>> {
        let mut cells = self.0.lock();
        if cells.len() >= KEPT_BLOCKS {
            cells.clear();
        }
        cells.entry(height).or_default().clone()
    }
}
