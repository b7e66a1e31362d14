//! The outcomes in a file of results that is about to be replaced. Once nodes have pruned their
//! blocks, no later run can learn them again (journal/bug-results-lost-their-outcomes.md).

use std::collections::HashMap;

use keyturn_chain::TransferId;
use serde_json::Value;

use crate::destination::Destination;
use crate::table;

const COLUMNS: [&str; 5] = ["id", "outcome", "reason", "height", "time"];

/// Those cells of each row that has an id, which only a proved outcome gives it.
#[derive(Default)]
pub struct Kept(HashMap<TransferId, [Box<str>; COLUMNS.len()]>);

impl Kept {
    /// It is empty unless `file` holds results.
    pub fn read(file: &Destination) -> Self {
        if !file.is_existing_file() {
            return Self::default();
        }
        let columns = table::Columns { required: &["id", "outcome"], quantity: None };
        let rows = table::read(file.path(), columns, |row| {
            Ok(row.optional("id")?.map(|id| (id, COLUMNS.map(|column| row.text(column).into()))))
        });
        Self(rows.into_iter().flatten().flatten().collect())
    }

    /// Gives the `row` of the order `id` what the file says of that order, where the row lacks it.
    pub fn complete(&self, id: &TransferId, row: &mut Value) {
        let Some(cells) = self.0.get(id) else { return };
        let has_no_outcome = row["id"].is_null();
        for (column, cell) in COLUMNS.into_iter().zip(cells) {
            if has_no_outcome || row[column].is_null() {
                row[column] = Value::from(&**cell);
            }
        }
        if has_no_outcome {
            row["earlier"] = true.into();
        }
    }
}
