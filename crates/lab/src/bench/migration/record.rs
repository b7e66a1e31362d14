//! What clients saw, in a form that is small enough for tens of millions of payments.

use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::File;
use keyturn::failure::Result;
use keyturn::files;
use keyturn::load::{Fate, Row, Summary, Timed, Timing};
use keyturn_chain::{AccountId, Amount, Height, TransferId};
use keyturn_crypto::Hash;
use rayon::prelude::*;

/// How much of a history is parsed at once.
const PIECE_BYTES: u64 = 64 << 20;

/// A hash of all that a row says of its payment: the id, both accounts and the amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Mark([u64; 2]);

/// A row, in a tenth of the bytes that its line in a history has.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    pub mark: Mark,
    due_ms: f64,
    wait_ms: f32,
    outcome: Fate,
    /// That of genesis stands for none.
    height: Height,
}

pub struct Record {
    pub rows: Vec<Seen>,
    pub summary: Summary,
}

impl Mark {
    pub fn of(id: TransferId, from: AccountId, to: AccountId, amount: Amount) -> Self {
        let hash = Hash::raw(&keyturn_chain::encode(&(id, from, to, amount)));
        Self::deserialize(&mut &hash.0[..]).expect("a hash is longer")
    }
}

impl From<&Row> for Seen {
    fn from(row: &Row) -> Self {
        Self {
            mark: Mark::of(row.id, row.from, row.to, row.amount),
            due_ms: row.due_ms,
            wait_ms: row.wait_ms() as f32,
            outcome: row.outcome,
            height: row.height.unwrap_or(Height::GENESIS),
        }
    }
}

impl Timed for Seen {
    fn timing(&self) -> Timing {
        let Self { due_ms, wait_ms, outcome, height, .. } = *self;
        let done_ms = wait_ms.is_finite().then(|| due_ms + f64::from(wait_ms));
        Timing { due_ms, done_ms, outcome, height: (height > Height::GENESIS).then_some(height) }
    }
}

impl Record {
    pub fn of(rows: &[Row], summary: Summary) -> Self {
        Self { rows: rows.par_iter().map(Seen::from).collect(), summary }
    }

    /// From what one `load --json` printed, and its `--history`.
    pub fn of_load(summary: &Path, history: &Path) -> Result<Self> {
        let summary = files::read_json(summary, "a load's summary")?;
        let (mut file, mut rows) = (BufReader::new(File::open(history)?), Vec::new());
        let mut piece = String::new();
        while file.by_ref().take(PIECE_BYTES).read_to_string(&mut piece)? > 0 {
            file.read_line(&mut piece)?;
            let parse = |line| serde_json::from_str(line).map(|row| Seen::from(&row));
            let parsed: serde_json::Result<Vec<_>> = piece.par_lines().map(parse).collect();
            rows.extend(parsed.with_context(|| format!("cannot read {}", history.display()))?);
            piece.clear();
        }
        Ok(Self { rows, summary })
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        (serde_json::to_string(&self.summary)?, &self.rows).serialize(&mut file)?;
        Ok(file.flush()?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let packed = borsh::from_slice::<(String, _)>(&fs_err::read(path)?);
        let (summary, rows) = packed.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { rows, summary: serde_json::from_str(&summary)? })
    }

    /// All rows on the clock of the run that began first.
    pub fn merge(records: Vec<Self>) -> Self {
        let started_ms = records.iter().map(|run| run.summary.started_ms).min().unwrap_or_default();
        let mut rows = Vec::with_capacity(records.iter().map(|run| run.rows.len()).sum());
        let mut runs = Vec::new();
        for record in records {
            let shift = (record.summary.started_ms - started_ms) as f64;
            let shifted = |row: Seen| Seen { due_ms: row.due_ms + shift, ..row };
            rows.par_extend(record.rows.into_par_iter().map(shifted));
            runs.push(record.summary);
        }
        let summary = Summary {
            max_commit_gap_ms: runs.iter().filter_map(|run| run.max_commit_gap_ms).reduce(f64::max),
            max_send_lag_ms: runs.iter().map(|run| run.max_send_lag_ms).fold(0.0, f64::max),
            resent: runs.iter().map(|run| run.resent).sum(),
            copied: runs.iter().map(|run| run.copied).sum(),
            bad_receipts: runs.iter().map(|run| run.bad_receipts).sum(),
            started_ms,
            ..Summary::of(&rows)
        };
        Self { rows, summary }
    }

    pub fn sort_by_due_time(&mut self) {
        self.rows.par_sort_unstable_by(|a, b| a.due_ms.total_cmp(&b.due_ms));
    }
}
