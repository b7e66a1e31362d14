//! The rules that rest on the order and the times of a record's entries.

use std::collections::BTreeMap;
use std::ops::Range;

use keyturn_chain::Height;

use crate::faults::record::{Answer, Entry, Event, Record};
use crate::sim::judge::{Verdict, require};

/// As in the simulator. It leaves room for a machine that is busy with other work.
const MAX_HALT_MS: u64 = 30_000;

pub fn run_ends(record: &Record) -> Verdict {
    for entry in &record.entries {
        if let Event::Aborted(cause) = &entry.event {
            return require!(false, Progress, "the run broke off: {cause}");
        }
    }
    let has_ended = record.entries.iter().any(|entry| matches!(entry.event, Event::Ended));
    require!(has_ended, Progress, "the record stops before the run's end")
}

/// The longest time, in milliseconds, in which a quorum was up and no client saw a new height.
pub fn longest_halt(record: &Record) -> Range<u64> {
    let (mut highest, mut breaks) = (Height::GENESIS, Vec::new());
    for entry @ &Entry { began_ms, ended_ms, .. } in &record.entries {
        let shown = entry.exchange().and_then(|it| it.answer.height()).unwrap_or_default();
        match entry.event {
            Event::Outage(_) => breaks.push(began_ms..ended_ms),
            Event::Ended | Event::Aborted(_) => {
                breaks.push(ended_ms..ended_ms);
                break;
            }
            _ => breaks.extend((shown > highest).then_some(ended_ms..ended_ms)),
        }
        highest = highest.max(shown);
    }
    breaks.sort_by_key(|time| time.start);
    let halts = breaks
        .into_iter()
        .scan(0, |since, time| Some(std::mem::replace(since, time.end.max(*since))..time.start));
    halts.max_by_key(|halt| halt.end.saturating_sub(halt.start)).unwrap_or_default()
}

pub fn blocks_keep_coming(record: &Record) -> Verdict {
    let Range { start, end } = longest_halt(record);
    let is_short = end.saturating_sub(start) <= MAX_HALT_MS;
    require!(is_short, Progress, "a quorum committed nothing from {start} ms to {end} ms")
}

/// A restarted node neither votes nor answers from before its restart. It may lack the newest
/// block, which only one of its peers need have known to be committed.
pub fn nodes_catch_up(record: &Record) -> Verdict {
    let (mut highest, mut restarts) = (Height::GENESIS, BTreeMap::new());
    for entry in &record.entries {
        if let Event::Restarted { node } = entry.event {
            restarts.insert(node, (entry.ended_ms, highest));
        }
        let Some(exchange) = entry.exchange() else { continue };
        let Some(height) = exchange.answer.height() else { continue };
        highest = highest.max(height);
        let claims_to_be_current = match exchange.answer {
            Answer::Status(status) => status.voting || status.caught_up,
            answer => {
                matches!(answer, Answer::Account(_) | Answer::Supply(_) | Answer::Schedule(_))
            }
        };
        if let Some(&(at_ms, known)) = restarts.get(&exchange.node) {
            let is_stale =
                claims_to_be_current && exchange.began_ms > at_ms && height.next() < known;
            require!(!is_stale, Restarts, "{exchange} serves height {height}, after {known}")?;
        }
    }
    Ok(())
}
