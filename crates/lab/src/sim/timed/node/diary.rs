//! What a validator's machine notes for the report.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::{Hash, Suite};

use crate::sim::timed::cpu::Thread;
use crate::sim::{Counts, Kind};

/// The moments of one height at one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    Due,
    ProposalSigned,
    /// It had all the batches.
    Gathered,
    Executed,
    PrepareSigned,
    CommitSigned,
    Decided,
    Durable,
}

#[derive(Debug, Clone, Default)]
pub struct Usage {
    pub cpu: [Duration; Thread::ALL.len()],
    /// The number and the bytes of the messages that were sent to peers.
    pub sent: BTreeMap<Kind, (u64, u64)>,
    pub counts: Counts,
    /// Its clients' payments that missed no block, one, or more, and those that it sent again.
    pub by_misses: [usize; 3],
    pub requeued: usize,
}

#[derive(Debug)]
pub struct Block {
    pub hash: Hash,
    pub round: Round,
    pub suite: Suite,
    pub transfers: usize,
    /// Since the block before.
    pub usage: Usage,
}

#[derive(Debug, Default)]
pub struct Diary {
    pub validator: usize,
    pub moments: BTreeMap<(Height, Moment), Duration>,
    pub blocks: BTreeMap<Height, Block>,
    /// Since the last block.
    pub usage: Usage,
}

impl Diary {
    pub fn note(&mut self, height: Height, moment: Moment, time: Duration) {
        self.moments.insert((height, moment), time);
    }
}
