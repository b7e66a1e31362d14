//! What became of each row of a file of payments.

use std::path::PathBuf;

use keyturn_chain::{Checkpoint, Outcome};
use keyturn_client::Paid;
use serde_json::{Value, json};

use super::file::Payroll;
use crate::failure::Result;
use crate::output::{List, Report, progress};
use crate::source::{Source, verified_report};
use crate::table;

const PROGRESS_ROWS: usize = 10_000;
/// The most unpaid rows that the text lists. The JSON and `--results` have all.
pub const LISTED_ROWS: usize = 20;
const COLUMNS: &[&str] =
    &["line", "reference", "reference_hex", "to", "amount", "outcome", "reason", "height", "id"];

/// The outcomes so far, and the file that they go to.
pub struct Results {
    paid: Vec<Option<Paid>>,
    done: usize,
    path: Option<PathBuf>,
}

/// Every row with its outcome, if it has one.
struct Outcomes(Payroll, Vec<Option<Paid>>);

impl Results {
    pub fn new(payroll: &Payroll, path: Option<PathBuf>) -> Result<Self> {
        // A path that cannot be written should fail before the payments, not after them.
        path.as_ref().map(|path| table::Writer::create(path, COLUMNS)).transpose()?;
        Ok(Self { paid: vec![None; payroll.rows.len()], done: 0, path })
    }

    /// Takes each outcome as it comes, and counts it as progress.
    pub fn recorder(&mut self, source: &Source) -> impl FnMut(usize, &Paid) {
        |place, paid| {
            self.paid[place] = Some(paid.clone());
            self.done += 1;
            source.note_progress();
            if self.done.is_multiple_of(PROGRESS_ROWS) {
                progress(format_args!("{} of {} done", self.done, self.paid.len()));
            }
        }
    }

    /// Writes the file also if the run was cut short, unless it learnt nothing.
    pub fn report(
        mut self,
        payroll: Payroll,
        ended: Result<(Vec<Paid>, Option<Checkpoint>)>,
    ) -> Result<Report> {
        let checkpoint = ended.map(|(paid, checkpoint)| {
            self.paid.iter_mut().zip(paid).for_each(|(known, last)| *known = Some(last));
            checkpoint
        });
        let outcomes = Outcomes(payroll, self.paid);
        let (rows, total) = (outcomes.1.len(), outcomes.0.total);
        if let Some(path) = self.path.filter(|_| checkpoint.is_ok() || self.done > 0) {
            let mut file = table::Writer::create(&path, COLUMNS)?;
            (0..rows).try_for_each(|place| file.write(&outcomes.row(place)))?;
            file.finish()?;
        }
        let checkpoint = checkpoint?;
        let settled = rows - outcomes.unpaid().count();
        let earlier =
            outcomes.1.iter().filter(|paid| matches!(paid, Some(Paid::Before(_)))).count();
        let mut text = format!(
            "{settled} of {rows} payments are settled; {earlier} had their outcome before this run"
        );
        for row in outcomes.items().take(LISTED_ROWS) {
            let [outcome, reason] =
                ["outcome", "reason"].map(|key| row[key].as_str().unwrap_or(""));
            text += &format!("\nline {}: {outcome}: {reason}", row["line"]);
        }
        let fields = json!({"rows": rows, "total": total.to_string(), "settled": settled, "earlier": earlier});
        Ok(verified_report(checkpoint, fields, text).with_list(outcomes).ok_if(settled == rows))
    }
}

impl Outcomes {
    fn unpaid(&self) -> impl Iterator<Item = usize> {
        let is_settled = |paid: &Paid| judge(paid).0 == "settled";
        (0..self.1.len()).filter(move |&place| !self.1[place].as_ref().is_some_and(is_settled))
    }

    fn row(&self, place: usize) -> Value {
        let (row, paid) = (&self.0.rows[place], self.1[place].as_ref());
        let unknown = || ("unknown", Some("run the same command again".to_owned()));
        let (outcome, reason) = paid.map_or_else(unknown, judge);
        let (height, id) = match paid {
            Some(Paid::Now(record) | Paid::Before(record)) => {
                (Some(record.height), Some(record.id))
            }
            _ => (None, None),
        };
        json!({
            "line": row.line, "reference": row.reference.as_str(),
            "reference_hex": self.0.payments[place].reference, "to": row.to, "amount": row.amount,
            "outcome": outcome, "reason": reason, "height": height, "id": id,
        })
    }
}

impl List for Outcomes {
    fn name(&self) -> &'static str {
        "unpaid"
    }

    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_> {
        Box::new(self.unpaid().map(|place| self.row(place)))
    }
}

/// A row's outcome in a word, and its reason unless it is settled.
pub fn judge(paid: &Paid) -> (&'static str, Option<String>) {
    match paid {
        Paid::Now(record) | Paid::Before(record) => match record.outcome {
            Outcome::Settled => ("settled", None),
            Outcome::Rejected(reason) => ("rejected", Some(reason.to_string())),
        },
        Paid::Conflict(other) => {
            ("conflict", Some(format!("the payment {} has this reference", other.id)))
        }
        Paid::Refused(error) => ("refused", Some(error.to_string())),
    }
}
