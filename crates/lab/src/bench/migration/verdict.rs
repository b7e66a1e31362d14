//! Holds what a run's clients saw against the chain.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use keyturn::failure::Result;
use keyturn::load::{Fate, Row, Summary, nearest_rank};
use keyturn_audit::{Depth, NodeSource, Options, Source};
use keyturn_chain::{AccountId, Action, Body, Era, Genesis, Height, Outcome, TransferId};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Verdict {
    #[serde(flatten)]
    pub load: Summary,
    pub p99_ms_by_suite: BTreeMap<String, Option<f64>>,
    pub blocks_per_s: f64,
    /// Acknowledged, but not on the chain at that height with that outcome.
    pub lost: usize,
    /// On the chain twice, or never sent.
    pub unexpected: usize,
    /// Accounts whose last balance on the chain is not what the clients' payments add up to.
    pub wrong_balances: usize,
    pub audit: keyturn_audit::Report,
}

/// The clients' rows, matched against as much of the chain as has been read.
struct Reconciliation<'a> {
    unmatched: HashMap<TransferId, &'a Row>,
    /// What the clients' payments moved, and what the chain says, since genesis.
    moved: HashMap<AccountId, (i128, i128)>,
    opening_balance: i128,
    lost: usize,
    unexpected: usize,
}

impl Verdict {
    /// `rows` must be all that was ever sent to the test network of `genesis`.
    pub fn reach(
        genesis: &Genesis,
        url: &str,
        depth: Depth,
        rows: &[Row],
        load: Summary,
    ) -> Result<Self> {
        let source = NodeSource::connect(url, Duration::from_secs(120))?;
        let options = Options { depth, ..Options::default() };
        let audit = keyturn_audit::audit(genesis, &source, options, &|_| ());
        let mut reconciled = Reconciliation {
            unmatched: rows.iter().map(|row| (row.id, row)).collect(),
            moved: HashMap::new(),
            opening_balance: (genesis.accounts.supply.0 / genesis.accounts.count).into(),
            lost: 0,
            unexpected: 0,
        };
        let epochs = genesis.epochs();
        for epoch in 0..=epochs.of(audit.blocks) {
            let (first, last) = (epochs.first_header(epoch), epochs.last(epoch).min(audit.blocks));
            for (height, body) in (first.0..).zip(source.bodies(first..=last)) {
                reconciled.read(Height(height), &body?);
            }
        }
        let missing = reconciled.unmatched.values().filter(|row| row.height.is_some()).count();
        Ok(Self {
            load,
            p99_ms_by_suite: p99_by_suite(rows, &audit.eras),
            blocks_per_s: blocks_per_s(rows),
            lost: reconciled.lost + missing,
            unexpected: reconciled.unexpected,
            wrong_balances: reconciled
                .moved
                .values()
                .filter(|(paid, posted)| paid != posted)
                .count(),
            audit,
        })
    }

    pub fn is_ok(&self) -> bool {
        self.audit.ok
            && self.load.bad_receipts == 0
            && self.lost + self.unexpected + self.wrong_balances == 0
    }
}

impl Reconciliation<'_> {
    fn read(&mut self, height: Height, body: &Body) {
        for (transfer, outcome) in &body.transfers {
            if let Action::Open { amount, .. } = &transfer.order.action {
                // A load opens its accounts of other suites, which had nothing in genesis.
                if *outcome == Outcome::Settled {
                    let amount = i128::from(amount.0);
                    self.moved.entry(transfer.order.sender).or_default().0 -= amount;
                    self.moved.entry(transfer.order.effect().1).or_default().0 +=
                        amount - self.opening_balance;
                }
                continue;
            }
            let Some(row) = self.unmatched.remove(&transfer.order.id()) else {
                self.unexpected += 1;
                continue;
            };
            let fate = if *outcome == Outcome::Settled { Fate::Settled } else { Fate::Rejected };
            self.lost +=
                usize::from(row.height.is_some_and(|at| (at, row.outcome) != (height, fate)));
            if fate == Fate::Settled {
                self.moved.entry(row.from).or_default().0 -= i128::from(row.amount.0);
                self.moved.entry(row.to).or_default().0 += i128::from(row.amount.0);
            }
        }
        for posting in &body.postings {
            let moved = i128::from(posting.balance.0) - self.opening_balance;
            self.moved.entry(posting.account).or_default().1 = moved;
        }
    }
}

fn p99_by_suite(rows: &[Row], eras: &[Era]) -> BTreeMap<String, Option<f64>> {
    let mut waits = BTreeMap::<_, Vec<f64>>::new();
    for row in rows {
        if let Some(era) = eras.iter().rfind(|era| Some(era.from_height) <= row.height) {
            waits.entry(era.suite).or_default().push(row.wait_ms());
        }
    }
    let p99 =
        |(suite, mut waits): (_, Vec<f64>)| (format!("{suite}"), nearest_rank(&mut waits, 99));
    waits.into_iter().map(p99).collect()
}

/// When the first receipt of each height was verified.
pub fn first_receipts(rows: &[Row]) -> BTreeMap<Height, f64> {
    let mut firsts = BTreeMap::new();
    for (height, done_ms) in rows.iter().filter_map(|row| row.height.zip(row.done_ms)) {
        let first = firsts.entry(height).or_insert(done_ms);
        *first = done_ms.min(*first);
    }
    firsts
}

fn blocks_per_s(rows: &[Row]) -> f64 {
    let firsts = first_receipts(rows);
    let span = firsts.first_key_value().zip(firsts.last_key_value());
    span.map_or(0.0, |((first, from), (last, to))| last.since(*first) as f64 * 1e3 / (to - from))
}
