//! The open-loop load of a timed run, and the wait of each of its payments.

use std::time::Duration;

use keyturn_chain::{Amount, Height, Order, Payment, Reference, Transfer};
use keyturn_crypto::Hash;
use rand::distr::weighted::WeightedIndex;
use rand_distr::Zipf;

use super::client::Passage;
use super::stage::Stage;
use crate::sim::rng::SimRng;

/// One payment.
#[derive(Debug, Clone, Copy)]
pub struct Row {
    pub due: Duration,
    /// When its sender held a verified receipt, and that receipt's height.
    pub done: Option<(Duration, Height)>,
    pub passage: Option<Passage>,
}

pub struct Load<'a> {
    stage: &'a Stage<'a>,
    rng: SimRng,
    network: Hash,
    ranks: Zipf<f64>,
    entries: WeightedIndex<f64>,
    pub rows: Vec<Row>,
}

impl<'a> Load<'a> {
    pub fn new(stage: &'a Stage, rng: SimRng) -> Self {
        Self {
            stage,
            rng,
            network: stage.genesis.hash(),
            ranks: Zipf::new(stage.accounts.len() as f64, 1.0).expect("there are accounts"),
            entries: WeightedIndex::new(&stage.scenario.entry_weights).expect("they are positive"),
            rows: Vec::new(),
        }
    }

    /// The next transfer that is due by `now`, with its first payment's row and its entry node.
    pub fn next(&mut self, now: Duration, height: Height) -> Option<(usize, Transfer, usize)> {
        let (stage, first) = (self.stage, self.rows.len());
        let offset = stage.scenario.due(first);
        if stage.scenario.warm_up() + offset > now || offset >= stage.scenario.length {
            return None;
        }
        let mut account = || self.rng.sample(self.ranks) as usize - 1;
        let sender = account();
        let payment = |row: usize| {
            Payment::new(
                Reference((row as u128).to_le_bytes()),
                stage.account_ids[account()],
                Amount(1),
            )
        };
        let payments: Vec<_> = (first..first + stage.scenario.bulk).map(payment).collect();
        let last_valid = height + (stage.genesis.window_blocks - 10);
        let order = Order::bulk(stage.account_ids[sender], last_valid, &payments)?;
        let row = Row { due: stage.scenario.warm_up() + offset, done: None, passage: None };
        self.rows.resize(first + payments.len(), row);
        let transfer = order.sign(&self.network, &stage.accounts[sender]);
        Some((first, transfer, self.rng.sample(&self.entries)))
    }
}
