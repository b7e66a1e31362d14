//! Holds what a run's clients saw against the chain.

use std::collections::BTreeMap;

use keyturn::failure::Result;
use keyturn::load::{Summary, Timed, nearest_rank};
use keyturn_audit::{Depth, Options};
use keyturn_chain::{Era, Genesis, Height};
use keyturn_client::Node;
use rayon::prelude::*;
use serde::Serialize;

use super::books::{Books, Differences};
use super::nodes::{IsOver, Nodes};
use super::record::{Record, Seen};

#[derive(Debug, Serialize)]
pub struct Verdict {
    #[serde(flatten)]
    pub load: Summary,
    pub p99_ms_by_suite: BTreeMap<String, Option<f64>>,
    pub blocks_per_s: f64,
    #[serde(flatten)]
    pub differences: Differences,
    pub audit: keyturn_audit::Report,
}

/// A chain as far as its audit has proved it.
pub struct Audited {
    audit: keyturn_audit::Report,
    pub books: Books,
}

impl Audited {
    /// Audits the chain of `nodes` from genesis, and follows it until the run `is_over`.
    pub fn read(
        genesis: &Genesis,
        nodes: Vec<Node>,
        depth: Depth,
        is_over: IsOver<'_>,
    ) -> Result<Self> {
        let nodes = Nodes::connect(genesis, nodes, is_over)?;
        let options = Options { depth, ..Options::default() };
        let audit = keyturn_audit::audit(genesis, &nodes, options, &|_| ());
        nodes.read_rest(audit.blocks)?;
        Ok(Self { audit, books: nodes.books.into_inner() })
    }

    /// `record` must have all that was ever sent to the network. Its rows end up in order of due time.
    pub fn judge(mut self, record: &mut Record) -> Verdict {
        let differences = self.books.compare(&mut record.rows);
        record.sort_by_due_time();
        Verdict {
            load: record.summary.clone(),
            p99_ms_by_suite: p99_by_suite(&record.rows, &self.audit.eras),
            blocks_per_s: blocks_per_s(&record.rows),
            differences,
            audit: self.audit,
        }
    }
}

impl Verdict {
    /// Judges a run that is over, by `node`.
    pub fn reach(genesis: &Genesis, node: Node, depth: Depth, record: &mut Record) -> Result<Self> {
        Ok(Audited::read(genesis, vec![node], depth, &|| true)?.judge(record))
    }

    pub fn is_ok(&self) -> bool {
        self.audit.ok && self.load.bad_receipts == 0 && self.differences == Differences::default()
    }
}

fn p99_by_suite(rows: &[Seen], eras: &[Era]) -> BTreeMap<String, Option<f64>> {
    let mut waits = BTreeMap::<_, Vec<f64>>::new();
    for row in rows {
        let height = row.timing().height;
        if let Some(era) = eras.iter().rfind(|era| Some(era.from_height) <= height) {
            waits.entry(era.suite).or_default().push(row.wait_ms());
        }
    }
    let p99 =
        |(suite, mut waits): (_, Vec<f64>)| (format!("{suite}"), nearest_rank(&mut waits, 99));
    waits.into_iter().map(p99).collect()
}

/// When the first receipt of each height was verified.
pub fn first_receipts(rows: &[Seen]) -> BTreeMap<Height, f64> {
    let note = |mut firsts: BTreeMap<_, f64>, (height, done_ms): (_, f64)| {
        let first = firsts.entry(height).or_insert(done_ms);
        *first = done_ms.min(*first);
        firsts
    };
    let receipts = rows.par_iter().map(Seen::timing).filter_map(|it| it.height.zip(it.done_ms));
    let parts = receipts.fold(BTreeMap::new, note);
    parts.reduce(BTreeMap::new, |one, other| other.into_iter().fold(one, note))
}

fn blocks_per_s(rows: &[Seen]) -> f64 {
    let firsts = first_receipts(rows);
    let span = firsts.first_key_value().zip(firsts.last_key_value());
    span.map_or(0.0, |((first, from), (last, to))| last.since(*first) as f64 * 1e3 / (to - from))
}
