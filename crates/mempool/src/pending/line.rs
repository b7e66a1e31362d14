//! Transfers that wait in a lane.

use std::collections::VecDeque;
use std::time::Duration;

use keyturn_chain::{Height, Transfer};

use crate::OfferName;
use crate::credit::Load;

/// When a transfer came to the lane.
#[derive(Debug, Clone, Copy, Default)]
pub struct Arrival {
    pub at: Duration,
    /// The first height whose block could hold it.
    pub due: Height,
}

#[derive(Debug)]
pub struct Entry {
    pub transfer: Transfer,
    pub load: Load,
    pub came: Arrival,
}

impl Entry {
    pub fn name(&self) -> OfferName {
        OfferName::of(&self.transfer)
    }
}

/// Oldest first.
#[derive(Debug, Default)]
pub struct Line {
    pub entries: VecDeque<Entry>,
    pub bytes: usize,
}

impl Line {
    /// Adds entries until it holds `cap` bytes. Admission reminds the lane of the rest.
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Entry>, cap: usize) {
        for entry in entries {
            if self.bytes < cap {
                self.bytes += entry.load.bytes;
                self.entries.push_back(entry);
            }
        }
    }

    /// Moves the oldest to `taken`, until they have used up `room`.
    pub fn take(&mut self, room: &mut usize, taken: &mut Vec<Entry>) {
        while let Some(entry) = self.entries.pop_front_if(|_| *room > 0) {
            self.bytes -= entry.load.bytes;
            *room = room.saturating_sub(entry.load.bytes);
            taken.push(entry);
        }
    }

    pub fn retain(&mut self, keep: impl FnMut(&Entry) -> bool) {
        self.entries.retain(keep);
        self.bytes = self.entries.iter().map(|it| it.load.bytes).sum();
    }
}

/// Transfers that have left the line, and are yet to be sent.
#[derive(Debug, Default)]
pub struct Parcel(pub(super) Vec<Entry>);

impl Parcel {
    pub fn transfers(&self) -> Vec<Transfer> {
        self.0.iter().map(|it| it.transfer.clone()).collect()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|it| it.load.bytes).sum()
    }
}

pub fn entries(transfers: Vec<Transfer>, came: Arrival) -> impl Iterator<Item = Entry> {
    let entry = move |transfer| Entry { load: Load::of(&transfer), transfer, came };
    transfers.into_iter().map(entry)
}
