//! What a node takes before it says "busy": its credit, within what blocks can hold, shared among its clients.

use std::time::Duration;

use super::block_share::BlockShare;
use super::shares::{Client, Places, Shares};
use crate::credit::{Grant, Load};

#[derive(Debug, Default)]
pub struct Window {
    pub block_share: BlockShare,
    shares: Shares,
    pub grant: Grant,
    pub is_backlogged: bool,
}

impl Window {
    fn limit(&self) -> Places {
        Places::UNLIMITED.with(self.grant.credit).zip(self.block_share.most, usize::min)
    }

    /// About how many payments it holds, if they are like those that it holds now, or else of the cheapest
    /// kind that is signed singly.
    pub fn size(&self) -> usize {
        let (limit, held) = (self.limit(), self.outstanding());
        let cheapest = Places { transfers: 1, ..Places::default() }
            .with(Load { bytes: 192, work: Duration::from_micros(7) });
        let like = if held.transfers > 0 { held } else { cheapest };
        let by_credit = (like.transfers as f64 / like.part_of(limit)).ceil() as usize;
        by_credit.min(limit.transfers).min(limit.lasting)
    }

    pub fn outstanding(&self) -> Places {
        self.shares.total
    }

    pub fn held_by(&self, client: Client) -> Places {
        self.shares.of(client)
    }

    /// Whether `client` can be turned away before its request is decoded.
    pub fn refuses(&mut self, client: Client) -> bool {
        self.shares.refuses(client, self.limit())
    }

    /// Gives `client` these places, if it may have them.
    pub fn take(&mut self, client: Client, places: Places) -> bool {
        let is_taken = self.shares.admits(client, places, self.limit());
        if is_taken {
            self.shares.take(client, places);
        }
        is_taken
    }

    pub fn release(&mut self, client: Client, places: Places) {
        self.shares.release(client, places);
    }

    pub fn note_block(&mut self) {
        self.shares.advance(self.limit());
    }
}
