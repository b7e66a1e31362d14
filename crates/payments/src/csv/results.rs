//! The file of a run's results.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::io::{self, Write};
use std::path::Path;

use keyturn_chain::TransferId;
use serde_json::Value;

use super::table;
use crate::{Run, format_time};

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
];
const KEPT_COLUMNS: [&str; 5] = ["id", "outcome", "reason", "height", "time"];

/// Writes each row's outcome. It keeps those that only the file `replaced` knows, since no run can
/// learn them again once nodes have pruned their blocks (journal/bug-results-lost-their-outcomes.md).
pub fn write_results<W: Write>(run: &Run, to: W, replaced: Option<&Path>) -> io::Result<W> {
    let kept = LazyCell::new(|| replaced.map(Kept::read));
    let mut file = table::Writer::new(to, COLUMNS)?;
    for place in 0..run.payroll().rows.len() {
        let mut row = run.row(place);
        row["time"] = row["time"].as_u64().map(format_time).into();
        if let Some(id) = run.id(place).filter(|_| row["time"].is_null()) {
            kept.iter().for_each(|kept| kept.complete(id, &mut row));
        }
        file.write(&row)?;
    }
    file.finish()
}

/// Those cells of each row that has an id, which only a proved outcome gives it.
struct Kept(HashMap<TransferId, [Box<str>; KEPT_COLUMNS.len()]>);

impl Kept {
    /// It is empty unless `file` holds results.
    fn read(file: &Path) -> Self {
        let columns = table::Columns { required: &["id", "outcome"], quantity: None };
        let rows = table::read(file, columns, |row| {
            Ok(row
                .optional("id")?
                .map(|id| (id, KEPT_COLUMNS.map(|column| row.text(column).into()))))
        });
        Self(rows.into_iter().flatten().flatten().collect())
    }

    /// Gives the `row` of the order `id` what the file says of that order, where the row lacks it.
    fn complete(&self, id: &TransferId, row: &mut Value) {
        let Some(cells) = self.0.get(id) else { return };
        let has_no_outcome = row["id"].is_null();
        for (column, cell) in KEPT_COLUMNS.into_iter().zip(cells) {
            if has_no_outcome || row[column].is_null() {
                row[column] = Value::from(&**cell);
            }
        }
        if has_no_outcome {
            row["earlier"] = true.into();
        }
    }
}
