//! Which transfers a load run sends, and when.

use std::collections::HashSet;
use std::num::ParseIntError;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use keyturn_chain::Amount;
use keyturn_payments::csv::table;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use crate::failure::{BAD_INPUT, Result, failure};

/// The most rows in a run. Each keeps its wait in memory.
const MAX_ROWS: f64 = 1e9;
const MAX_DUE_MS: f64 = 7.0 * 86_400_000.0;
/// A prime above any number of accounts, so that multiplying by it permutes them.
const SCATTER: u128 = (1 << 61) - 1;
/// How long after the original a storm's resends are due: beside it, around its commit, and when its
/// block is a few blocks old.
const RESENDS_MS: [u64; 4] = [0, 300, 1000, 3000];

#[derive(Debug, Clone)]
pub enum Plan {
    /// Evenly spaced transfers, with skewed accounts and entry nodes.
    Rate { rate: f64, seconds: f64, seed: u64 },
    /// The same, at one rate after another.
    Steps { steps: Vec<Step>, seed: u64 },
    /// Steps in which each transfer is also resent through four random nodes.
    Storm { steps: Vec<Step>, seed: u64 },
    /// The rows of a CSV file.
    Trace(PathBuf),
}

#[derive(Debug, Clone, Copy)]
pub struct Step {
    /// Transfers a second.
    pub rate: f64,
    pub seconds: f64,
}

impl Step {
    fn rows(self) -> f64 {
        (self.rate * self.seconds).round()
    }
}

/// A payment between test accounts, by index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Payment {
    pub from: u64,
    pub to: u64,
    pub amount: Amount,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Planned {
    pub row: u64,
    pub due: Duration,
    pub entry: Option<usize>,
    pub payment: Payment,
    /// If several rows send this signed transfer: the original one, which may be this row.
    pub original: Option<u64>,
}

impl Planned {
    pub fn is_original(&self) -> bool {
        self.original.is_none_or(|original| original == self.row)
    }
}

/// Rows in order of due time.
pub(super) type Rows = Box<dyn Iterator<Item = Planned> + Send>;

impl Plan {
    /// The nodes in falling order of the share of rows that enter there, in a plan with `seed`.
    pub fn busiest_entries(seed: u64, nodes: usize) -> Vec<usize> {
        let weights = entry_weights(nodes, &mut StdRng::seed_from_u64(seed));
        let mut order: Vec<_> = (0..nodes).collect();
        order.sort_by(|&a, &b| weights[b].total_cmp(&weights[a]));
        order
    }

    /// Its highest rate. A trace counts as slow.
    pub(super) fn peak_rate(&self) -> f64 {
        match self {
            Self::Rate { rate, .. } => *rate,
            Self::Steps { steps, .. } | Self::Storm { steps, .. } => {
                steps.iter().map(|step| step.rate).fold(0.0, f64::max)
            }
            Self::Trace(_) => 0.0,
        }
    }

    /// With `entries`, only the rows that enter there. A storm's resends go with their original,
    /// since no other run has its bytes.
    pub(super) fn rows(
        &self,
        accounts: u64,
        nodes: usize,
        entries: Option<Vec<usize>>,
        bulk: usize,
    ) -> Result<Rows> {
        if bulk > 1 && matches!(self, Self::Storm { .. } | Self::Trace(_)) {
            return Err(failure(BAD_INPUT, "a storm or a trace has no bulks"));
        }
        let mut rows = self.listed(accounts, nodes, bulk)?;
        if let Some(entries) = entries {
            rows =
                Box::new(rows.filter(move |row| row.entry.is_some_and(|n| entries.contains(&n))));
        }
        Ok(match *self {
            Self::Storm { seed, .. } => {
                Box::new(with_resends(rows.collect(), seed, nodes).into_iter())
            }
            _ => rows,
        })
    }

    fn listed(&self, accounts: u64, nodes: usize, bulk: usize) -> Result<Rows> {
        match *self {
            Self::Rate { rate, seconds, seed } => {
                drawn(vec![Step { rate, seconds }], seed, accounts, nodes, bulk)
            }
            Self::Steps { ref steps, seed } | Self::Storm { ref steps, seed } => {
                drawn(steps.clone(), seed, accounts, nodes, bulk)
            }
            Self::Trace(ref path) => Ok(Box::new(traced(path, accounts, nodes)?.into_iter())),
        }
    }
}

fn drawn(steps: Vec<Step>, seed: u64, accounts: u64, nodes: usize, bulk: usize) -> Result<Rows> {
    if !steps.iter().all(|step| step.rate > 0.0 && (1.0..=MAX_ROWS).contains(&step.rows())) {
        let message = "the rate times the seconds must be from 1 to 1,000,000,000 transfers";
        return Err(failure(BAD_INPUT, message));
    }
    if accounts < 2 {
        return Err(failure(BAD_INPUT, "a load needs at least two test accounts"));
    }
    let mut random = StdRng::seed_from_u64(seed);
    let entries = WeightedIndex::new(entry_weights(nodes, &mut random))?;
    let ranks = Zipf::new(accounts as f64, 1.0)?;
    // Busy accounts that were neighbours in the state tree would flatter the ledger.
    let account = move |rank: f64| ((rank as u128 - 1) * SCATTER % u128::from(accounts)) as u64;
    let mut elapsed = 0.0;
    let dues = steps.into_iter().flat_map(move |step| {
        let start = elapsed;
        elapsed += step.seconds;
        (0..step.rows() as u64).map(move |row| start + row as f64 / step.rate)
    });
    let mut previous: Option<Planned> = None;
    Ok(Box::new(dues.map(Duration::from_secs_f64).zip(0..).map(move |(due, row)| {
        let mut draws = std::iter::repeat_with(|| account(random.sample(ranks)));
        let same_bulk = previous.filter(|_| row % bulk as u64 != 0);
        let from = same_bulk.map(|it| it.payment.from).or_else(|| draws.next());
        let from = from.expect("the draws never end");
        let to = draws.find(|&to| to != from).expect("the draws never end");
        let payment = Payment { from, to, amount: Amount(random.random_range(1..=10)) };
        let (due, entry) =
            same_bulk.map_or_else(|| (due, Some(random.sample(&entries))), |it| (it.due, it.entry));
        *previous.insert(Planned { row, due, entry, payment, original: None })
    })))
}

fn with_resends(mut rows: Vec<Planned>, seed: u64, nodes: usize) -> Vec<Planned> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut row = rows.last().map_or(0, |last| last.row);
    for at in 0..rows.len() {
        rows[at].original = Some(rows[at].row);
        for delay in RESENDS_MS.map(Duration::from_millis) {
            row += 1;
            let entry = Some(random.random_range(0..nodes));
            rows.push(Planned { row, entry, due: rows[at].due + delay, ..rows[at] });
        }
    }
    rows.sort_by_key(|row| row.due);
    rows
}

/// Shares fall with the square root of the rank, and the busiest node takes at least a fifth.
fn entry_weights(nodes: usize, random: &mut StdRng) -> Vec<f64> {
    let mut weights: Vec<_> = (1..=nodes).map(|rank| (rank as f64).sqrt().recip()).collect();
    weights[0] = weights[0].max(weights[1..].iter().sum::<f64>() / 4.0);
    weights.shuffle(random);
    weights
}

/// Data frames write the whole numbers of a column with gaps as `3.0`.
struct Sparse(u64);

impl FromStr for Sparse {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.strip_suffix(".0").unwrap_or(text).parse().map(Self)
    }
}

fn traced(path: &Path, accounts: u64, nodes: usize) -> Result<Vec<Planned>> {
    let mut rows: Vec<Planned> = Vec::new();
    let required = &["at_ms", "from", "to", "amount", "entry"];
    table::read(path, table::Columns { required, quantity: None }, |line| {
        let below = |column: &str, value: u64, limit: u64, things: &str| {
            let cause =
                format!("{column} is {value}, but there are {limit} {things}, counted from 0");
            if value < limit { Ok(value) } else { Err(line.error(cause)) }
        };
        let at_ms: f64 = line.get("at_ms")?;
        if !(0.0..=MAX_DUE_MS).contains(&at_ms) {
            return Err(line.error("at_ms must be from 0 to a week"));
        }
        let entry =
            line.optional("entry")?.map(|Sparse(n)| below("entry", n, nodes as u64, "validators"));
        let row = rows.len() as u64;
        let (payment, original) = if let Some(Sparse(earlier)) = line.optional("resend_of")? {
            let earlier = rows[below("resend_of", earlier, row, "data rows above it")? as usize];
            (earlier.payment, Some(earlier.original.unwrap_or(earlier.row)))
        } else {
            let account = |column| below(column, line.get(column)?, accounts, "test accounts");
            (
                Payment { from: account("from")?, to: account("to")?, amount: line.get("amount")? },
                None,
            )
        };
        let (due, entry) = (Duration::from_micros((at_ms * 1e3) as u64), entry.transpose()?);
        rows.push(Planned { row, due, entry: entry.map(|n| n as usize), payment, original });
        Ok(())
    })?;
    if rows.is_empty() {
        return Err(failure(BAD_INPUT, format_args!("{} has no data rows", path.display())));
    }
    for original in rows.iter().filter_map(|row| row.original).collect::<HashSet<_>>() {
        rows[original as usize].original = Some(original);
    }
    rows.sort_by_key(|row| row.due);
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drawn_rows_are_skewed_as_documented() {
        let plan = Plan::Rate { rate: 1000.0, seconds: 100.0, seed: 7 };
        let rows: Vec<_> = plan.rows(1_000_000, 150, None, 1).unwrap().collect();
        let share = |count: usize| count as f64 / rows.len() as f64;
        let through = |node| rows.iter().filter(|row| row.entry == Some(node)).count();
        let busiest_entry = share(through(Plan::busiest_entries(7, 150)[0]));
        let first_account = share(rows.iter().filter(|row| row.payment.from == 0).count());
        assert_eq!(rows.len(), 100_000);
        assert!((0.19..0.21).contains(&busiest_entry), "{busiest_entry}");
        // One over the millionth harmonic number.
        assert!((first_account - 0.0695).abs() < 0.005, "{first_account}");
        assert!(rows.iter().all(|row| row.payment.from != row.payment.to));
    }

    #[test]
    fn each_step_begins_where_the_last_one_ended() {
        let steps = vec![Step { rate: 4.0, seconds: 1.0 }, Step { rate: 1.0, seconds: 2.0 }];
        let rows = Plan::Steps { steps, seed: 7 }.rows(10, 4, None, 1).unwrap();
        let dues: Vec<_> = rows.map(|row| row.due.as_millis()).collect();
        assert_eq!(dues, [0, 250, 500, 750, 1000, 2000]);
    }

    #[test]
    fn a_storm_resends_each_payment_four_times_and_stays_in_order() {
        let plan = Plan::Storm { steps: vec![Step { rate: 10.0, seconds: 5.0 }], seed: 7 };
        let rows: Vec<_> = plan.rows(10, 4, None, 1).unwrap().collect();
        assert!(rows.is_sorted_by_key(|row| row.due));
        assert_eq!(rows.iter().filter(|row| row.is_original()).count(), 50);
        for first in rows.iter().filter(|row| row.is_original()) {
            let sent = rows.iter().filter(|row| row.original == Some(first.row));
            assert_eq!(sent.map(|row| row.payment).collect::<Vec<_>>(), [first.payment; 5]);
        }
    }

    fn trace(rows: &str) -> Result<Vec<Planned>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("at_ms,from,to,amount,entry,resend_of\n{rows}")).unwrap();
        traced(file.path(), 10, 4)
    }

    #[test]
    fn a_resend_of_a_resend_names_the_original() {
        let rows = trace("5,1,2,3,0,\n0,1,2,3,0,\n7,1,2,3,1,0\n9,,,,2,2.0\n").unwrap();
        let links: Vec<_> = rows.iter().map(|row| (row.row, row.original)).collect();
        assert_eq!(links, [(1, None), (0, Some(0)), (2, Some(0)), (3, Some(0))]);
    }

    #[test]
    fn a_row_outside_the_network_is_refused() {
        for (row, cause) in [
            ("0,10,2,3,0,", "from is 10, but there are 10 test accounts"),
            ("0,1,2,3,4,", "entry is 4, but there are 4 validators"),
            ("0,1,2,3,0,0", "resend_of is 0, but there are 0 data rows above it"),
            ("NaN,1,2,3,0,", "at_ms must be"),
        ] {
            let message = format!("{:#}", trace(row).unwrap_err());
            assert!(message.contains(cause), "{message}");
        }
    }
}
