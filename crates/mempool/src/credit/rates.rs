//! How fast blocks take transfers.

use std::time::Duration;

use super::Load;

/// What is left of earlier blocks' figures with each new one.
const FADING: f64 = 7.0 / 8.0;

/// Of this node's clients, and of all nodes' clients.
#[derive(Debug, Clone, Copy, Default)]
pub struct Rates {
    /// The mean block, and the time from one to the next.
    block: [Load; 2],
    pub cycle: Duration,
    /// In a second. A slow block lowers them only a little, since the next one makes up for it.
    pub own: Load,
    pub all: Load,
}

impl Rates {
    /// Takes in the last `count` blocks, which held so much and `took` so long.
    pub fn set(&mut self, held: [Load; 2], took: Duration, count: usize) {
        let count = count.max(1) as u32;
        (self.block, self.cycle) = (held.map(|it| it.times(1.0 / f64::from(count))), took / count);
        self.raise(held, took);
    }

    /// Takes in one block while batches queue. The rates then follow from the credit, and would swing with it if
    /// a few blocks decided them.
    pub fn blend(&mut self, held: [Load; 2], took: Duration, block_time: Duration) {
        self.block = [0, 1].map(|it| self.block[it].times(FADING) + held[it].times(1.0 - FADING));
        self.cycle = self.cycle.mul_f64(FADING) + took.mul_f64(1.0 - FADING);
        self.raise(self.block, self.cycle.max(block_time));
    }

    fn raise(&mut self, held: [Load; 2], took: Duration) {
        let [own, all] = held.map(|it| it.a_second_of(took));
        (self.own, self.all) = (own.max(self.own.times(FADING)), all.max(self.all.times(FADING)));
    }
}
