//! The file of a run's results.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Write};
use std::path::Path;

use keyturn_chain::{AccountId, Amount, Height, Reference};
use keyturn_crypto::Hash;
use serde_json::Value;

use super::table;
use crate::{Created, Row, Run, format_time};

const COLUMNS: &[&str] = &[
    "line",
    "reference",
    "reference_hex",
    "to",
    "amount",
    "outcome",
    "reason",
    "height",
    "id",
    "earlier",
    "time",
    "from",
    "former_hex",
    "unpaid_through",
    "memo",
    "created",
    "network",
];
const DETAILS: [&str; 2] = ["memo", "created"];
const KEPT_COLUMNS: [&str; 6] = ["id", "outcome", "reason", "height", "time", "network"];

/// Writes each row's outcome. It keeps those that only the file `replaced` knows, since no run can
/// learn them again once nodes have pruned their blocks (journal/bugs/results-lost-their-outcomes.md).
pub fn write_results<W: Write>(
    run: &Run,
    network: Hash,
    to: W,
    replaced: Option<&Path>,
) -> io::Result<W> {
    let kept = LazyCell::new(|| replaced.map(|file| Kept::read(file, network, run.sender())));
    let mut file = table::Writer::new(to, COLUMNS)?;
    for place in 0..run.payroll().rows.len() {
        let mut row = run.row(place);
        row["network"] = network.to_string().into();
        for column in ["time", "created"] {
            row[column] = row[column].as_u64().map(format_time).into();
        }
        // Reading takes off one such mark, since the writer puts one before a formula.
        if let Some(memo) = row["memo"].as_str().filter(|memo| memo.starts_with('\'')) {
            row["memo"] = format!("'{memo}").into();
        }
        if row["time"].is_null() && row["unpaid_through"].is_null() {
            let Row { reference, to, amount, .. } = &run.payroll().rows[place];
            let details = DETAILS.map(|it| table::escaped(row[it].as_str().unwrap_or_default()));
            let payment = (
                run.sender(),
                reference.reference(),
                *to,
                amount.0,
                details.map(|it| unmarked(&it)),
            );
            kept.iter().for_each(|kept| kept.complete(run, &payment, &mut row));
        }
        file.write(&row)?;
    }
    file.finish()
}

/// What the results of an earlier run add to what the chain shows.
#[derive(Default)]
pub(crate) struct Recalled {
    /// Their first height that names this network, if they are of a list that shares a row with the present one.
    pub begun: Option<Height>,
    /// The heights and times of the rows that name no network. Only those blocks' times show whose they are.
    pub unnamed: BTreeMap<Height, Option<u64>>,
}

pub(crate) fn recall(file: &Path, network: Hash, run: &Run) -> Recalled {
    let mut rows = Kept::read(file, network, run.sender()).0;
    rows.retain(|payment, _| payment.0 == run.sender());
    let references: HashSet<_> = rows.keys().map(|payment| payment.1).collect();
    if !run.payroll().payments.iter().any(|it| references.contains(&it.reference())) {
        return Recalled::default();
    }
    let height = |[_, _, _, height, ..]: &Cells| height.parse().ok();
    let time = |[.., time, _]: &Cells| time.parse().ok().map(|Created(time)| time);
    let (unnamed, named): (Vec<_>, Vec<_>) =
        rows.values().partition(|[.., network]| network.is_empty());
    Recalled {
        begun: named.into_iter().filter_map(height).min(),
        unnamed: unnamed.into_iter().filter_map(|it| Some((height(it)?, time(it)))).collect(),
    }
}

type Cells = [Box<str>; KEPT_COLUMNS.len()];

/// A payment's sender, reference, receiver, amount and details. Any order may have made it.
type Payment = (AccountId, Reference, AccountId, u64, [Box<str>; DETAILS.len()]);

pub(super) fn unmarked(cell: &str) -> Box<str> {
    table::without_inner_marks(cell.strip_prefix('\'').unwrap_or(cell)).trim().into()
}

/// The cells of each row. Only a proved outcome gives one an id.
struct Kept(HashMap<Payment, Cells>);

impl Kept {
    /// It is empty unless `file` holds results of `network`. Those of release 0.4.0 and before
    /// name no network, and are read too.
    fn read(file: &Path, network: Hash, sender: AccountId) -> Self {
        let columns = table::Columns { required: &["id", "outcome"], quantity: None };
        let rows = table::read(file, columns, |row| {
            let (from, Amount(amount)) =
                (row.optional("from")?.unwrap_or(sender), row.get("amount")?);
            let details = DETAILS.map(|it| unmarked(row.text(it)));
            let payment = (from, row.get("reference_hex")?, row.get("to")?, amount, details);
            let cells = KEPT_COLUMNS.map(|column| row.text(column).into());
            let is_own = row.optional::<Hash>("network")?.is_none_or(|it| it == network);
            Ok(is_own.then_some((payment, cells)))
        });
        Self(rows.into_iter().flatten().flatten().collect())
    }

    /// Gives the `row` of `payment` what the file says of it, where the row lacks that.
    fn complete(&self, run: &Run, payment: &Payment, row: &mut Value) {
        let has_no_outcome = row["outcome"] == "unknown";
        let Some(mut cells) = self.0.get(payment).cloned() else { return };
        let [id, outcome, reason, height, time, network] = &mut cells;
        if id.is_empty() || (!has_no_outcome && row["id"] != **id) {
            return;
        }
        if network.is_empty() && has_no_outcome && **outcome != *"unknown" {
            let block_time = height.parse().ok().and_then(|height| run.time(height));
            match block_time.zip(time.parse().ok()).is_some_and(|(it, Created(own))| it == own) {
                true => *network = row["network"].as_str().unwrap_or_default().into(),
                // Its id may be all that is left of a pruned payment, so that stays.
                false => {
                    *reason =
                        format!("earlier results say {outcome}, maybe of another network").into();
                    *outcome = "unknown".into();
                }
            }
        }
        let is_earlier = has_no_outcome && **outcome != *"unknown";
        for (column, cell) in KEPT_COLUMNS.into_iter().zip(&cells) {
            if has_no_outcome || row[column].is_null() {
                row[column] = Value::from(&**cell);
            }
        }
        if is_earlier {
            row["earlier"] = true.into();
        }
    }
}
