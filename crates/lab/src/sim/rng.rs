//! The simulator's only source of chance.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::Distribution;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::Group;

/// Decides a whole run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Seed(pub u64);

pub struct SimRng(Xoshiro256PlusPlus);

impl SimRng {
    pub fn new(seed: Seed) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed.0))
    }

    /// A generator whose numbers do not depend on how many more this one gives.
    pub fn fork(&mut self) -> Self {
        Self::new(Seed(self.0.random()))
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.number(0..=99) < chance
    }

    pub fn number(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn sample<T>(&mut self, distribution: impl Distribution<T>) -> T {
        self.0.sample(distribution)
    }

    pub fn index(&mut self, len: usize) -> usize {
        self.0.random_range(0..len)
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.number(range.start() * 1000..=range.end() * 1000))
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.number(0..=most.as_micros() as u64))
    }

    pub fn choose<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut self.0)
    }

    pub fn one_of<T: Clone, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.index(N)].clone()
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        items.shuffle(&mut self.0);
        items
    }

    /// Each machine of `group`, by the given chance.
    pub fn some_of(&mut self, group: Group, chance: u64) -> Group {
        group.into_iter().filter(|_| self.percent(chance)).collect()
    }
}
