//! What a node takes before it says "busy": its credit, within what blocks can hold, shared among its clients.

use std::time::Duration;

use super::block_share::BlockShare;
use super::measured::{Block, Measured};
use super::shares::{Client, Places, Shares};
use crate::credit::Load;

#[derive(Debug, Default)]
pub struct Window {
    pub block_share: BlockShare,
    shares: Shares,
    pub limit: Limit,
    pub is_backlogged: bool,
}

#[derive(Debug)]
pub enum Limit {
    Credit(Load),
    Measured(Box<Measured>),
}

impl Default for Limit {
    fn default() -> Self {
        Self::Measured(Box::default())
    }
}

impl Window {
    fn limit(&self) -> Places {
        let limit = match &self.limit {
            Limit::Credit(credit) => Places::UNLIMITED.with(*credit),
            Limit::Measured(measured) => measured.limit(self.is_backlogged),
        };
        limit.zip(self.block_share.most, usize::min)
    }

    /// About how many payments it holds, if they are like those that it holds now, or else of the cheapest
    /// kind that is signed singly.
    pub fn size(&self) -> usize {
        let (limit, held) = (self.limit(), self.outstanding());
        let cheapest = Places { transfers: 1, ..Places::default() }
            .with(Load { bytes: 192, work: Duration::from_micros(7) });
        let like = if held.transfers > 0 { held } else { cheapest };
        let by_credit = match self.limit {
            Limit::Credit(_) => (like.transfers as f64 / like.part_of(limit)).ceil() as usize,
            Limit::Measured(_) => usize::MAX,
        };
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
        let is_refused = self.shares.refuses(client, self.limit());
        if let (Limit::Measured(measured), true) = (&mut self.limit, is_refused) {
            measured.note_refusal();
        }
        is_refused
    }

    /// Gives `client` these places, if it may have them.
    pub fn take(&mut self, client: Client, places: Places) -> bool {
        let is_taken = self.shares.admits(client, places, self.limit());
        if is_taken {
            self.shares.take(client, places);
        }
        match &mut self.limit {
            Limit::Measured(measured) if is_taken => measured.taken += places.transfers,
            Limit::Measured(measured) => measured.note_refusal(),
            Limit::Credit(_) => {}
        }
        is_taken
    }

    pub fn release(&mut self, client: Client, places: Places) {
        self.shares.release(client, places);
    }

    /// Notes a new block of a committee with so many `lanes`.
    pub fn note_block(&mut self, block: Block, block_time: Duration, lanes: usize) {
        if let Limit::Measured(measured) = &mut self.limit {
            let outstanding = self.shares.total.transfers;
            measured.note_block(block, (block_time, lanes), outstanding, self.is_backlogged);
        }
        self.shares.advance(self.limit());
    }
}
