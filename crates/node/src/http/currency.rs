//! When a node may answer as if its state were the chain's present one.
//!
//! It never does below a height that it knows of. Every node is a block behind for a moment, so
//! such an answer first waits for the block.

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::Height;
use keyturn_protocol::{Status, admission};
use keyturn_storage::ChainReader;

use super::App;

/// A block that is no further ahead than this is waited for, for as many block times.
const NEAR_BLOCKS: u32 = 2;

impl App {
    /// The highest block that is committed, by a verified header or its peers' word.
    fn known_height(&self) -> Height {
        let claimed = self.handle.view.borrow().status.claimed;
        claimed.max(self.handle.store.extent().headers)
    }

    /// Sync stores headers long before the replica hears of their blocks, so its word is not enough.
    pub fn is_caught_up(&self) -> bool {
        let (known, own) = (self.known_height(), self.handle.reached.read().height);
        self.handle.view.borrow().status.caught_up && !Status::is_left_behind(own, known)
    }

    pub fn require_caught_up(&self) -> Result<(), ApiError> {
        let vouched_for = admission::require_caught_up(&self.handle.view.borrow().status);
        vouched_for.map_err(|error| self.blame_disk(error))?;
        if self.is_caught_up() { Ok(()) } else { Err(self.lacks(self.known_height())) }
    }

    /// Passes once the ledger has every block that the node knew of at the call.
    pub async fn await_known_blocks(&self) -> Result<(), ApiError> {
        let known = self.known_height();
        self.require_caught_up()?;
        if self.reader.tip()? < known {
            self.await_briefly(known).await;
        }
        if self.reader.tip()? < known { Err(self.lacks(known)) } else { Ok(()) }
    }

    fn lacks(&self, known: Height) -> ApiError {
        let cause = format!("the node is catching up with block {known}");
        self.blame_disk(ErrorCode::CatchingUp.because(cause))
    }

    /// A node that waits for its disk is behind too, but the disk is what its operator must hear of.
    pub fn blame_disk(&self, error: ApiError) -> ApiError {
        match self.disk_trouble() {
            Some(disk) if error.code == ErrorCode::CatchingUp => error.code.because(disk),
            _ => error,
        }
    }

    /// For an answer that claims to be the chain's present state, unless the client accepts less.
    pub fn require_current(&self, accepts_stale: Option<bool>) -> Result<(), ApiError> {
        match accepts_stale {
            Some(true) => Ok(()),
            _ => admission::require_in_touch(&self.handle.view.borrow().status),
        }
    }

    /// Gives a block that is about to commit a moment. Behind a balancer, the client may have heard
    /// of it from a node that was quicker.
    pub async fn await_block(&self, height: Height) {
        if self.reader.tip().is_ok_and(|tip| tip < height && height <= tip + NEAR_BLOCKS.into()) {
            self.await_briefly(height).await;
        }
    }

    async fn await_briefly(&self, height: Height) {
        let patience = NEAR_BLOCKS * self.block_time();
        let _ = tokio::time::timeout(patience, self.reader.wait_for(height)).await;
    }
}
