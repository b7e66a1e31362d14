//! What a stretch of a run's rows says about the network.

use std::fmt;
use std::ops::Range;

use keyturn::load::{Summary, Timed, nearest_rank};
use serde::Serialize;

/// A rate holds if the p99 wait is under this.
const LIMIT_MS: f64 = 1500.0;

/// The rows that were due in some seconds of a run. A wait of `None` is endless.
#[derive(Debug, Clone, Serialize)]
pub struct Stretch {
    pub offered_per_s: f64,
    /// Receipts that came in these seconds, whenever their rows were due.
    pub receipts_per_s: f64,
    /// Given up after hearing nothing but "busy".
    pub busy: usize,
    pub unanswered: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub worst_10s_p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// Of the rows that got a receipt.
    pub answered_p99_ms: Option<f64>,
    /// From this far into the stretch on, the p99 of each second was under the limit. `None` if
    /// that of the last one was not.
    pub recovery_s: Option<u64>,
    /// From the start of the stretch until the last receipt of a row that was due before it.
    pub backlog_s: f64,
}

/// The rows of a run, of which many stretches are wanted.
pub struct Stretches<'a, R> {
    rows: &'a [R],
    seconds: Vec<Second>,
}

#[derive(Clone, Copy, Default)]
struct Second {
    /// Those that came in it.
    receipts: usize,
    /// Of the rows that were due in it.
    last_receipt_ms: f64,
}

impl<'a, R: Timed> Stretches<'a, R> {
    /// `rows` are in order of due time.
    pub fn new(rows: &'a [R]) -> Self {
        let mut seconds = Vec::new();
        for row in rows.iter().map(R::timing) {
            let Some(done_ms) = row.done_ms else { continue };
            let [due, done] = [row.due_ms, done_ms].map(|ms| (ms / 1e3) as usize);
            seconds.resize(seconds.len().max(due.max(done) + 1), Second::default());
            seconds[done].receipts += 1;
            seconds[due].last_receipt_ms = done_ms.max(seconds[due].last_receipt_ms);
        }
        Self { rows, seconds }
    }

    pub fn of(&self, seconds: Range<u64>) -> Stretch {
        let length = seconds.end - seconds.start;
        let per_s = |count: usize| (count as f64 / length as f64).round();
        let within = self.seconds.iter().take(seconds.end as usize).skip(seconds.start as usize);
        let earlier = self.seconds.iter().take(seconds.start as usize);
        let cleared_s = earlier.map(|it| it.last_receipt_ms.round() / 1e3).fold(0.0, f64::max);
        let rows = due_in(self.rows, seconds.clone());
        let all = Summary::of(rows);
        let mut answered = waits(rows);
        answered.retain(|wait| wait.is_finite());
        Stretch {
            offered_per_s: per_s(rows.len()),
            receipts_per_s: per_s(within.map(|second| second.receipts).sum()),
            busy: all.busy as usize,
            unanswered: (all.unanswered + all.refused) as usize,
            p50_ms: all.p50_ms,
            p99_ms: all.p99_ms,
            worst_10s_p99_ms: all.worst_10s_p99_ms,
            max_ms: all.max_ms,
            answered_p99_ms: nearest_rank(&mut answered, 99),
            backlog_s: ((cleared_s - seconds.start as f64).max(0.0) * 1e3).round() / 1e3,
            recovery_s: recovery_s(rows, seconds),
        }
    }
}

impl Stretch {
    /// `rows` are in order of due time.
    pub fn of(rows: &[impl Timed], seconds: Range<u64>) -> Self {
        Stretches::new(rows).of(seconds)
    }

    pub fn holds(&self) -> bool {
        is_quick(self.p99_ms)
    }
}

fn recovery_s(rows: &[impl Timed], seconds: Range<u64>) -> Option<u64> {
    let p99 = |second: u64| nearest_rank(&mut waits(due_in(rows, second..second + 1)), 99);
    let quick = seconds.clone().rev().take_while(|&second| is_quick(p99(second)));
    quick.last().map(|first| first - seconds.start)
}

fn is_quick(p99_ms: Option<f64>) -> bool {
    p99_ms.is_some_and(|p99_ms| p99_ms < LIMIT_MS)
}

fn due_in<R: Timed>(rows: &[R], seconds: Range<u64>) -> &[R] {
    let place = |second: u64| rows.partition_point(|row| row.timing().due_ms < second as f64 * 1e3);
    &rows[place(seconds.start)..place(seconds.end)]
}

fn waits(rows: &[impl Timed]) -> Vec<f64> {
    rows.iter().map(Timed::wait_ms).collect()
}

impl fmt::Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, receipts_per_s, busy, .. } = self;
        let p99 = self.p99_ms.map_or("endless".to_owned(), |ms| format!("{ms:.0} ms"));
        write!(
            f,
            "{offered_per_s}/s offered, {receipts_per_s}/s answered, {busy} busy, p99 {p99}"
        )?;
        let of_answered = self.answered_p99_ms.filter(|_| self.p99_ms.is_none());
        of_answered.map_or(Ok(()), |ms| write!(f, ", and {ms:.0} ms of those answered"))
    }
}

#[cfg(test)]
mod tests {
    use keyturn::load::{Fate, Row};

    use super::*;

    /// One row a second. One with no wait heard only "busy".
    fn rows(waits: &[Option<f64>]) -> Vec<Row> {
        let row = |(row, wait): (u64, &Option<f64>)| {
            let (id, from, to, amount, height) = Default::default();
            let outcome = if wait.is_some() { Fate::Settled } else { Fate::Busy };
            let due_ms = row as f64 * 1e3;
            let done_ms = wait.map(|wait| due_ms + wait);
            Row { row, id, from, to, amount, due_ms, done_ms, outcome, height }
        };
        (0..).zip(waits).map(row).collect()
    }

    #[test]
    fn a_network_has_recovered_only_once_it_stays_quick() {
        let rows = rows(&[None, Some(600.0), Some(1600.0), Some(600.0), Some(600.0), None]);
        assert_eq!(recovery_s(&rows, 1..5), Some(2));
        assert_eq!(recovery_s(&rows, 1..6), None);
    }

    #[test]
    fn a_backlog_is_gone_with_the_last_receipt_of_an_earlier_row() {
        let rows = rows(&[Some(4500.0), Some(600.0), Some(600.0), Some(600.0)]);
        let after = Stretch::of(&rows, 2..4);
        assert_eq!((after.backlog_s, after.receipts_per_s, after.recovery_s), (2.5, 1.0, Some(0)));
    }

    #[test]
    fn a_rate_does_not_hold_if_transfers_are_turned_away() {
        let rows = rows(&[Some(600.0), None]);
        assert!(Stretch::of(&rows, 0..1).holds());
        let both = Stretch::of(&rows, 0..2);
        assert_eq!((both.holds(), both.busy, both.answered_p99_ms), (false, 1, Some(600.0)));
    }
}
