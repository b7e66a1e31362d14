//! Which accounts have sent most of the last blocks' payments.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};

use keyturn_chain::{AccountId, Body};

/// A minute, at the usual block time.
const BLOCKS: usize = 120;
/// A larger block is sampled, so that it costs no more.
const SAMPLES: usize = 256;
const NAMED: usize = 10;

/// Some senders of each block, and the number of payments that each stands for.
#[derive(Default)]
pub struct Senders(VecDeque<Vec<(AccountId, u64)>>);

impl Senders {
    pub fn count(&mut self, body: &Body) {
        let stretches = body.transfers.chunks(body.transfers.len().div_ceil(SAMPLES).max(1));
        let samples = stretches.map(|stretch| {
            let (transfer, _) = &stretch[rand::random_range(0..stretch.len())];
            (transfer.order.sender, stretch.len() as u64)
        });
        self.0.truncate(BLOCKS - 1);
        self.0.push_front(samples.collect());
    }

    pub fn busiest(&self) -> Vec<(AccountId, u64)> {
        let mut sums = HashMap::<_, u64>::new();
        for &(sender, payments) in self.0.iter().flatten() {
            *sums.entry(sender).or_default() += payments;
        }
        let mut all = Vec::from_iter(sums);
        all.sort_unstable_by_key(|&(_, payments)| Reverse(payments));
        all.truncate(NAMED);
        all
    }
}
