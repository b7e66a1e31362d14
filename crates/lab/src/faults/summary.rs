//! What a record holds, and the verdict on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use keyturn_chain::{Era, Height};
use serde::Serialize;

use super::check::longest_halt;
use super::record::{Answer, Event, Harm, Outage, Record};
use crate::sim::judge::Finding;

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub ok: bool,
    seed: u64,
    violations: Vec<String>,
    blocks: Height,
    eras: Vec<Era>,
    requests: usize,
    /// Transfers that some client got a receipt for.
    acknowledged: usize,
    /// The longest time with a quorum and no new block.
    longest_halt_ms: u64,
    harms: BTreeMap<Harm, u64>,
    outages: BTreeMap<Outage, u64>,
}

impl Summary {
    pub fn new(record: &Record, findings: Vec<Finding>) -> Self {
        let receipts = record.exchanges().filter_map(|exchange| exchange.answer.receipt());
        let halt = longest_halt(record);
        let mut summary = Self {
            ok: findings.is_empty(),
            seed: record.preface.seed,
            violations: findings.iter().map(Finding::to_string).collect(),
            requests: record.exchanges().count(),
            acknowledged: receipts.map(|it| it.summary.id).collect::<BTreeSet<_>>().len(),
            longest_halt_ms: halt.end.saturating_sub(halt.start),
            ..Self::default()
        };
        record.entries.iter().for_each(|entry| summary.count(&entry.event));
        summary
    }

    fn count(&mut self, event: &Event) {
        match event {
            Event::Harmed { harm, .. } => *self.harms.entry(*harm).or_default() += 1,
            Event::Outage(outage) => *self.outages.entry(*outage).or_default() += 1,
            Event::Exchange { answer, .. } => {
                self.blocks = self.blocks.max(answer.height().unwrap_or_default());
                if let Answer::Schedule(schedule) = &**answer
                    && schedule.eras.len() > self.eras.len()
                {
                    self.eras.clone_from(&schedule.eras);
                }
            }
            _ => {}
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, blocks, requests, acknowledged, longest_halt_ms, harms, outages, .. } =
            self;
        write!(f, "seed {seed}: {blocks} blocks in {} eras, ", self.eras.len())?;
        writeln!(f, "{requests} requests, {acknowledged} transfers acknowledged")?;
        writeln!(f, "faults: {harms:?}, {outages:?}")?;
        writeln!(f, "longest time with a quorum and no new block: {longest_halt_ms} ms")?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "violation of {violation}"))?;
        f.write_str(if self.ok { "every promise held" } else { "" })
    }
}
