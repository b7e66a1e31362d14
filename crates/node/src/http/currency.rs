//! When a node may answer as if its state were the chain's present one.
//!
//! It never does below a height that it knows of, and only once its peers have confirmed that there
//! is no higher one. Every node is a block behind for a moment, so such an answer first waits.

use std::sync::Arc;
use std::time::Duration;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::Height;
use keyturn_mempool::admission::Ticket;
use keyturn_protocol::wiring::admission;
use keyturn_protocol::{Standing, Status};
use keyturn_storage::ChainReader;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;

use super::App;
use crate::runtime::Command;

/// A block that is no further ahead than this is waited for, for as many block times.
const NEAR_BLOCKS: u32 = 2;
/// A read waits for the barrier for as many block times and this long, but not beyond the most.
const BARRIER_PATIENCE: Duration = Duration::from_secs(2);
const MOST_BARRIER_PATIENCE: Duration = Duration::from_secs(10);

impl App {
    /// The highest block that is committed, by a verified header or its peers' word.
    fn known_height(&self) -> Height {
        let claimed = self.handle.view.borrow().status.claimed;
        claimed.max(self.handle.store.extent().headers)
    }

    /// Sync stores headers long before the replica hears of their blocks, so its word is not enough.
    pub fn is_caught_up(&self) -> bool {
        let (known, own) = (self.known_height(), self.handle.reached.read().height);
        self.handle.view.borrow().status.caught_up
            && !Status::is_left_behind(own, known)
            && !self.lacks_references()
    }

    pub fn lacks_references(&self) -> bool {
        let height = self.handle.reached.read().height;
        !self.handle.store.references().serves(height, self.handle.genesis.window_blocks)
    }

    /// Whether this is a validator with its signing record, which sees no commits and knows of no
    /// block that it lacks. It may lack its keys.
    pub fn waits_with_its_record(&self) -> bool {
        let replica = self.handle.view.borrow().status.clone();
        replica.stalled
            && !(replica.standing == Standing::NotAMember || self.stands_by())
            && !(replica.record_lost || self.lacks_voted_blocks(&replica))
            && self.reader.tip().is_ok_and(|tip| tip >= self.known_height())
    }

    /// Whether the ledger has a commit that the replica has yet to hear of. Until it does, reads get `stalled`.
    pub fn is_leaving_a_stall(&self) -> bool {
        let Status { stalled, open_height, .. } = self.handle.view.borrow().status;
        stalled && open_height <= self.handle.reached.read().height
    }

    pub fn require_caught_up(&self) -> Result<(), ApiError> {
        let vouched_for = admission::require_caught_up(&self.handle.view.borrow().status);
        vouched_for.map_err(|error| self.name_the_cause(error))?;
        match self.is_caught_up() {
            true => Ok(()),
            false if self.lacks_references() => Err(admission::lacks_references()),
            false => Err(self.lacks(self.known_height())),
        }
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
        self.name_the_cause(ErrorCode::CatchingUp.because(cause))
    }

    /// A node that waits for its disk, or is shut out, is behind too. Its operator must hear why.
    pub fn name_the_cause(&self, error: ApiError) -> ApiError {
        match self.disk_trouble().map(|it| it.to_string()).or_else(|| self.shut_out()) {
            Some(cause) if error.code == ErrorCode::CatchingUp => error.code.because(cause),
            _ => error,
        }
    }

    /// For an answer that claims to be the chain's present state, unless the client accepts less.
    pub async fn require_current(&self, accepts_stale: Option<bool>) -> Result<(), ApiError> {
        if accepts_stale != Some(true) {
            self.require_caught_up()?;
            self.await_present().await?;
        }
        Ok(())
    }

    /// Passes once the ledger has every block that was committed anywhere at the call, and returns
    /// a height that none of those is above.
    pub async fn await_present(&self) -> Result<Height, ApiError> {
        self.require_moving()?;
        let (passed, barrier) = oneshot::channel();
        self.handle.inbox.push(Command::Read(passed));
        let patience = BARRIER_PATIENCE + NEAR_BLOCKS * self.block_time();
        let stored = async {
            let present = barrier.await?;
            self.reader.await_stored(present).await;
            Ok::<_, oneshot::error::RecvError>(present)
        };
        match tokio::time::timeout(patience.min(MOST_BARRIER_PATIENCE), stored).await {
            Ok(Ok(present)) if self.reader.tip()? >= present => Ok(present),
            // Sync has put the ledger back to an older snapshot.
            Ok(Ok(present)) => Err(self.lacks(present)),
            _ if self.reader.tip()? < self.known_height() => Err(self.lacks(self.known_height())),
            _ => {
                self.require_moving()?;
                let cause = "too few validators have confirmed that this node has the newest block";
                Err(ErrorCode::Stalled.because(cause))
            }
        }
    }

    /// Has admission refuse a transfer only on the present state, since it may have a receipt in that.
    pub async fn confirm_refusals(self: Arc<Self>, mut doubted: UnboundedReceiver<Vec<Ticket>>) {
        while let Some(tickets) = doubted.recv().await {
            let app = self.clone();
            tokio::spawn(async move {
                let confirmation = app.require_current(None).await;
                app.admission.drive(|admission, _| admission.confirmed(tickets, confirmation));
            });
        }
    }

    /// Whomever a node still hears in a stall, their validators may be voting elsewhere.
    pub fn require_moving(&self) -> Result<(), ApiError> {
        let status = &self.handle.view.borrow().status;
        admission::require_in_touch(status)?;
        let cause =
            "the node sees no commits, and cannot tell whether the chain has gone on without it";
        if status.stalled { Err(ErrorCode::Stalled.because(cause)) } else { Ok(()) }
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
