//! A gateway's answer has no proof, so a load holds each against its sender's verified statement.

use std::collections::{HashMap, HashSet};

use futures_util::{StreamExt, stream};
use keyturn_chain::{Entry, Height, Outcome as Verdict, Reference, Role, TransferId};
use keyturn_client::Light;

use crate::load::{Fate, Outcome, Row};

/// Millions of entries would take minutes if each page waited for the one before it.
const PARTS_AT_ONCE: usize = 12;
const PART_BLOCKS: u64 = 32;

/// Counts each wrong answer as a bad receipt, and gives rows that were paid unanswered their ids.
/// No row was sent `before` that height.
pub async fn against_statements(
    light: &Light,
    before: Height,
    outcome: &mut Outcome,
    reference: impl Fn(u64) -> Reference,
) {
    let senders = HashSet::<_>::from_iter(outcome.rows.iter().map(|row| row.from));
    let mut books = Books::new(&mut outcome.rows, reference);
    let read = async {
        let tip = light.tip().await?.height;
        let starts = (before.0..=tip.0).step_by(PART_BLOCKS as usize).map(Height);
        let parts =
            Vec::from_iter(starts.flat_map(|from| senders.iter().map(move |&it| (it, from))));
        let mut statements = stream::iter(parts)
            .map(|(sender, from)| light.statement(sender, from, tip.min(from + (PART_BLOCKS - 1))))
            .buffer_unordered(PARTS_AT_ONCE);
        while let Some(statement) = statements.next().await {
            statement?.entries.iter().for_each(|entry| books.enter(entry));
        }
        keyturn_client::Result::<()>::Ok(())
    };
    let first = match read.await {
        Ok(()) => {
            let wrong = books.close();
            outcome.summary.bad_receipts += wrong.len() as u64;
            wrong.first().map(|(row, fault)| format!("row {row} {fault}"))
        }
        Err(error) => {
            outcome.summary.bad_receipts += 1;
            Some(format!("no statement confirms the gateways' answers: {error}"))
        }
    };
    outcome.first_bad = outcome.first_bad.take().or(first);
}

struct Books<'a> {
    /// Each row, and whether a statement has shown it.
    rows: HashMap<Reference, (&'a mut Row, bool)>,
    wrong: Vec<(u64, &'static str)>,
}

impl<'a> Books<'a> {
    fn new(rows: &'a mut [Row], reference: impl Fn(u64) -> Reference) -> Self {
        let rows = rows.iter_mut().map(|row| (reference(row.row), (row, false))).collect();
        Self { rows, wrong: Vec::new() }
    }

    fn enter(&mut self, entry: &Entry) {
        // A credit transfer's outcome is the end of its hold.
        let is_last = entry.role == Role::Debtor
            || (entry.role.is_senders() && entry.outcome != Verdict::Held);
        let known = self.rows.get_mut(&entry.reference).filter(|_| is_last);
        let Some((row, is_shown)) = known else { return };
        let fate = if entry.outcome == Verdict::Settled { Fate::Settled } else { Fate::Rejected };
        let fault = match row.outcome {
            _ if std::mem::replace(is_shown, true) => "has two outcomes",
            _ if (row.to, row.amount) != (entry.counterparty, entry.amount) => "was changed",
            Fate::Unanswered => return row.id = entry.transfer,
            // A report names no order.
            said if said == fate && row.height.is_none() && row.id == TransferId::default() => {
                return (row.id, row.height) = (entry.transfer, Some(entry.height));
            }
            said if (row.id, row.height, said) == (entry.transfer, Some(entry.height), fate) => {
                return;
            }
            _ => "has another outcome than its gateway said",
        };
        self.wrong.push((row.row, fault));
    }

    fn close(mut self) -> Vec<(u64, &'static str)> {
        let lost = self.rows.values().filter(|(row, is_shown)| row.done_ms.is_some() && !is_shown);
        self.wrong.extend(lost.map(|(row, _)| (row.row, "was answered, and is in no statement")));
        self.wrong
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Amount, Details};

    use super::*;

    #[test]
    fn an_answer_passes_only_with_exactly_one_entry_that_says_the_same() {
        let (id, to, amount, height) =
            (TransferId::default(), AccountId::default(), Amount(5), Height(7));
        let (reference, details) = (Reference([1; 16]), Details::NONE);
        let entry = Entry {
            annex: None,
            height,
            transfer: id,
            reference,
            role: Role::Payer,
            position: Default::default(),
            counterparty: to,
            amount,
            outcome: Verdict::Settled,
            balance: amount,
            details,
        };
        let faults = |outcome, entries: &[&Entry]| {
            let (done_ms, height) = (Some(1.0), Some(height));
            let mut rows =
                [Row { row: 0, id, from: to, to, amount, due_ms: 0.0, done_ms, outcome, height }];
            let mut books = Books::new(&mut rows, |_| reference);
            entries.iter().for_each(|entry| books.enter(entry));
            books.close().len()
        };
        assert_eq!(faults(Fate::Settled, &[&entry]), 0);
        let late = Entry { height: Height(8), ..entry.clone() };
        let more = Entry { amount: Amount(6), ..entry.clone() };
        for entries in [&[][..], &[&entry, &entry], &[&late], &[&more]] {
            assert_eq!(faults(Fate::Settled, entries), 1, "{entries:?}");
        }
        for said in [Fate::Rejected, Fate::Busy, Fate::Refused] {
            assert_eq!(faults(said, &[&entry]), 1);
        }
    }
}
