//! What a load run records, and the figures that follow from it.

use std::collections::BTreeMap;
use std::fmt;

use keyturn_chain::{AccountId, Amount, Height, TransferId};
use serde::{Deserialize, Serialize};

use super::pile::Pile;

const WINDOW_MS: f64 = 10_000.0;

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Settled,
    Rejected,
    /// It was given up, and no node has taken it: any send was answered with "busy".
    Busy,
    /// Nodes said that the ledger drops it, as it does for a frozen sender.
    Refused,
    Unanswered,
}

/// One line of the history. Times are milliseconds since the run began.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub row: u64,
    pub id: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub due_ms: f64,
    /// When the receipt was verified.
    pub done_ms: Option<f64>,
    pub outcome: Fate,
    pub height: Option<Height>,
}

/// A run's figures. A wait of `None` is endless.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub offered: u64,
    pub settled: u64,
    pub rejected: u64,
    pub busy: u64,
    /// The records of releases 0.1 and 0.2 count these as unanswered.
    #[serde(default)]
    pub refused: u64,
    pub unanswered: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub worst_10s_p99_ms: Option<f64>,
    pub max_commit_gap_ms: Option<f64>,
    /// How often failover sent a transfer again.
    pub resent: u64,
    /// Those of them that did not follow a "busy". The records of release 0.1 lack it.
    #[serde(default)]
    pub copied: u64,
    /// Receipts and certificates that failed verification.
    pub bad_receipts: u64,
    /// The longest that a transfer left after it was due: this tool's own share of the waits.
    pub max_send_lag_ms: f64,
    /// When the run began, in milliseconds since 1970, to line up several runs.
    pub started_ms: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Resends {
    pub sent: u64,
    /// Those that got a verified receipt.
    pub answered: u64,
}

/// The fields of a [`Row`] from which waits and counts follow.
#[derive(Debug, Clone, Copy)]
pub struct Timing {
    pub due_ms: f64,
    pub done_ms: Option<f64>,
    pub outcome: Fate,
    pub height: Option<Height>,
}

/// A row, or what is kept of one.
pub trait Timed: Sync {
    fn timing(&self) -> Timing;

    /// Infinite if no receipt came.
    fn wait_ms(&self) -> f64 {
        let Timing { due_ms, done_ms, .. } = self.timing();
        done_ms.map_or(f64::INFINITY, |done| done - due_ms)
    }
}

impl Timed for Row {
    fn timing(&self) -> Timing {
        let Self { due_ms, done_ms, outcome, height, .. } = *self;
        Timing { due_ms, done_ms, outcome, height }
    }
}

impl Summary {
    /// The counts and waits of `rows`.
    pub fn of(rows: &[impl Timed]) -> Self {
        let mut tally = Tally::default();
        rows.iter().for_each(|row| tally.add(row));
        Self { offered: rows.len() as u64, ..tally.summarize() }
    }
}

/// Counts rows as they end.
#[derive(Debug, Default)]
pub(super) struct Tally {
    pub summary: Summary,
    /// The waits by window of due time. An endless one is infinite.
    windows: BTreeMap<u64, Vec<f64>>,
    /// The waits that ended since they were last taken.
    pub recent: Pile<f64>,
}

impl Tally {
    pub fn add(&mut self, row: &impl Timed) {
        let Timing { due_ms, outcome, .. } = row.timing();
        *match outcome {
            Fate::Settled => &mut self.summary.settled,
            Fate::Rejected => &mut self.summary.rejected,
            Fate::Busy => &mut self.summary.busy,
            Fate::Refused => &mut self.summary.refused,
            Fate::Unanswered => &mut self.summary.unanswered,
        } += 1;
        let wait = row.wait_ms();
        self.windows.entry((due_ms / WINDOW_MS) as u64).or_default().push(wait);
        self.recent.push(wait);
    }

    /// The counts so far, with the percentiles of all waits.
    pub fn summarize(&mut self) -> Summary {
        let windows = self.windows.values_mut().map(|waits| nearest_rank(waits, 99));
        let worst =
            windows.collect::<Option<Vec<_>>>().and_then(|each| each.into_iter().reduce(f64::max));
        let mut waits: Vec<_> = self.windows.values().flatten().copied().collect();
        Summary {
            p50_ms: nearest_rank(&mut waits, 50),
            p99_ms: nearest_rank(&mut waits, 99),
            max_ms: nearest_rank(&mut waits, 100),
            worst_10s_p99_ms: worst,
            ..self.summary.clone()
        }
    }
}

/// The percentile of `waits` to the microsecond, or `None` if it is infinite or there are none.
pub fn nearest_rank(waits: &mut [f64], percent: usize) -> Option<f64> {
    let index = (waits.len() * percent).div_ceil(100).checked_sub(1)?;
    let wait = *waits.select_nth_unstable_by(index, f64::total_cmp).1;
    wait.is_finite().then(|| (wait * 1e3).round() / 1e3)
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, settled, rejected, busy, refused, unanswered, resent, .. } = self;
        let show =
            |wait: Option<f64>| wait.map_or("endless".to_owned(), |ms| format!("{ms:.0} ms"));
        let [p50, p99, max, worst, gap] =
            [self.p50_ms, self.p99_ms, self.max_ms, self.worst_10s_p99_ms, self.max_commit_gap_ms]
                .map(show);
        write!(f, "{offered} offered: {settled} settled, {rejected} rejected, ")?;
        writeln!(f, "{busy} busy, {refused} refused, {unanswered} unanswered; {resent} resends")?;
        writeln!(f, "wait: p50 {p50}, p99 {p99}, longest {max}; worst ten-second p99 {worst}")?;
        write!(f, "longest gap between commits: {gap}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(rows: impl Iterator<Item = (f64, Option<f64>)>) -> Summary {
        let mut tally = Tally::default();
        for (due_ms, wait) in rows {
            let (id, from, to, amount) = Default::default();
            let outcome = if wait.is_some() { Fate::Settled } else { Fate::Unanswered };
            let done_ms = wait.map(|wait| due_ms + wait);
            tally.add(&Row {
                row: 0,
                id,
                from,
                to,
                amount,
                due_ms,
                done_ms,
                outcome,
                height: None,
            });
        }
        tally.summarize()
    }

    #[test]
    fn percentiles_are_by_nearest_rank_and_windows_by_due_time() {
        let summary = summary((0..200).map(|n| (f64::from(n) * 100.0, Some(f64::from(n + 1)))));
        let Summary { p50_ms, p99_ms, max_ms, worst_10s_p99_ms, .. } = summary;
        assert_eq!(
            [p50_ms, p99_ms, max_ms, worst_10s_p99_ms],
            [100.0, 198.0, 200.0, 199.0].map(Some)
        );
    }

    #[test]
    fn a_row_with_no_receipt_is_an_endless_wait() {
        let summary = summary((0..200).map(|n| (f64::from(n) * 100.0, (n > 1).then_some(5.0))));
        assert_eq!((summary.settled, summary.unanswered), (198, 2));
        assert_eq!(
            [summary.p99_ms, summary.max_ms, summary.worst_10s_p99_ms],
            [Some(5.0), None, None]
        );
    }
}
