//! How much a node is given at once. Whatever it refuses was sent in vain, and its limit changes with each
//! block. So a node that has said "busy" is filled in ever smaller steps up to what it held then, and in
//! ever larger ones beyond that (journal/failover.md).

use std::time::Duration;

/// How long a node that said "busy" gets nothing new, and the most of a block's time that this may
/// take. A node holds under one full block, so a longer pause leaves blocks empty.
const PAUSE: Duration = Duration::from_millis(200);
const PAUSE_BLOCKS: f64 = 0.4;
/// A "busy" is forgotten after so many block times, once no transfer waits.
const MEMORY_BLOCKS: u32 = 32;
/// The least of a backlog that may be on its way to a node that has not said "busy".
const FIRST_STEP: usize = 32;

/// Of the client's payments, a node has `held` some, and others are `coming` to it.
#[derive(Debug, Default)]
pub(super) struct Room {
    refusal: Option<Refusal>,
}

#[derive(Debug, Clone, Copy)]
struct Refusal {
    pause_ends: Duration,
    memory_ends: Duration,
    /// What the node held then, and the most since.
    held: usize,
    most: usize,
}

impl Room {
    pub fn note_busy(&mut self, now: Duration, block_time: Duration, held: usize) {
        let pause_ends = now + PAUSE.min(block_time.mul_f64(PAUSE_BLOCKS));
        let memory_ends = now + MEMORY_BLOCKS * block_time;
        self.refusal = Some(Refusal { pause_ends, memory_ends, held, most: held });
    }

    pub fn note_held(&mut self, held: usize) {
        self.refusal.iter_mut().for_each(|it| it.most = it.most.max(held));
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.refusal.take_if(|it| it.memory_ends < now);
    }

    pub fn pauses(&self, now: Duration) -> bool {
        self.refusal.is_some_and(|it| now < it.pause_ends)
    }

    pub fn is_full(&self, now: Duration, held: usize, coming: usize) -> bool {
        let Some(Refusal { held: then, most, .. }) = self.refusal else { return false };
        let step = (most.saturating_sub(held) * 3 / 4).max((most - then) / 4);
        self.pauses(now) || coming >= step.max(then / 32).max(2)
    }

    /// A backlog would all go to the one node that has not said "busy" yet.
    pub fn takes_backlog(&self, held: usize, coming: usize) -> bool {
        self.refusal.is_some() || coming < held.max(FIRST_STEP)
    }
}
