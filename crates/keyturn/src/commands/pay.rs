//! `keyturn pay`: a CSV file of payments. It keeps no state, since the chain says what was paid.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, Action, Amount, Height, Outcome};
use keyturn_client::{Client, Paid, Payment};
use serde_json::{Value, json};

use super::transfer::explain_pruned;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::{Report, progress};
use crate::source::{Source, verified_report};
use crate::table;
use crate::wallet::{self, Party};

const PROGRESS_ROWS: usize = 10_000;
/// The most unpaid rows that the text lists. The JSON and `--results` have all.
const LISTED_ROWS: usize = 20;
/// The most digits of a number that a spreadsheet keeps.
const EXACT_DIGITS: usize = 15;
const HEX_DIGITS: usize = 32;
const MONTHS: &str =
    "january february march april may june july august september october november december";
const RESULT_COLUMNS: [&str; 9] =
    ["line", "reference", "reference_hex", "to", "amount", "outcome", "reason", "height", "id"];

#[derive(Debug, clap::Args)]
pub struct Args {
    /// CSV with the columns to,amount,reference. Each reference names one payment for good
    file: PathBuf,
    /// The sender: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// Look for earlier attempts from this height on. It must not be after the first attempt
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
    since: Height,
    /// Write each row's outcome to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Read and total the file, and pay nothing
    #[arg(long, conflicts_with = "results")]
    dry_run: bool,
    #[command(flatten)]
    source: Source,
}

/// A row, as the user wrote it.
struct Line {
    number: u64,
    reference: String,
    to: AccountId,
    amount: Amount,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (lines, payments): (Vec<_>, Vec<_>) = read(&self.file)?.into_iter().unzip();
        let total: u128 = lines.iter().map(|line| u128::from(line.amount.0)).sum();
        if self.dry_run {
            let row = |(line, payment): (&Line, &Payment)| json!({"to": line.to, "amount": line.amount, "reference": payment.reference});
            let rows: Vec<_> = lines.iter().zip(&payments).map(row).collect();
            let fields = json!({"rows": rows.len(), "total": total.to_string(), "payments": rows});
            return Ok(Report::new(
                &fields,
                format_args!("{} payments, {total} in all; nothing was sent", rows.len()),
            ));
        }
        let replaced = self.results.as_ref().and_then(|path| path.canonicalize().ok());
        if replaced.is_some() && replaced == self.file.canonicalize().ok() {
            return Err(failure(BAD_INPUT, "--results would replace the file of payments"));
        }
        let awaited = "the receipts; run the same command again to finish";
        let (paid, checkpoint) = self.source.run(awaited, async |light| {
            let payer = self.from.payer(&self.source.roots, &light).await?;
            let (client, mut done) = (Client::start(light), 0);
            let count = |_: &Paid| {
                done += 1;
                if done % PROGRESS_ROWS == 0 {
                    progress(format_args!("{done} of {} done", payments.len()));
                }
            };
            let paid = client.pay(&payer, &payments, Some(self.since), count).await;
            Ok((paid.map_err(explain_pruned)?, client.light().checkpoint()))
        })?;
        let results = || lines.iter().zip(&payments).zip(&paid).map(|((a, b), c)| result(a, b, c));
        if let Some(path) = &self.results {
            let mut file = table::Writer::create(path, &RESULT_COLUMNS)?;
            results().try_for_each(|row| file.write(&row))?;
            file.finish()?;
        }
        let unpaid: Vec<_> = results().filter(|row| row["outcome"] != "settled").collect();
        let (rows, settled) = (lines.len(), lines.len() - unpaid.len());
        let earlier = paid.iter().filter(|paid| matches!(paid, Paid::Before(_))).count();
        let mut text = format!(
            "{settled} of {rows} payments are settled; {earlier} had their outcome before this run"
        );
        for row in unpaid.iter().take(LISTED_ROWS) {
            let [outcome, reason] =
                ["outcome", "reason"].map(|key| row[key].as_str().unwrap_or(""));
            text += &format!("\nline {}: {outcome}: {reason}", row["line"]);
        }
        let fields = json!({
            "rows": rows, "total": total.to_string(), "settled": settled, "earlier": earlier, "unpaid": unpaid,
        });
        Ok(verified_report(checkpoint, fields, text).ok_if(settled == rows))
    }
}

/// Reads the whole file first, so that a bad row stops it before anything is paid.
fn read(path: &Path) -> Result<Vec<(Line, Payment)>> {
    let mut seen = HashMap::new();
    let required = &["to", "amount", "reference"];
    table::read(path, table::Columns { required, quantity: Some("amount") }, |row| {
        let (to, amount, text): (_, Amount, String) =
            (row.get("to")?, row.get("amount")?, row.get("reference")?);
        let reference = wallet::reference(&text).map_err(|cause| row.error(cause))?;
        if !outlasts_a_spreadsheet(&text) {
            return Err(row.error(format_args!(
                "a spreadsheet takes the reference {text:?} for a number or a date and saves it \
                 changed, so the row could be paid twice. Give references a prefix such as PAY-"
            )));
        }
        if amount == Amount(0) {
            return Err(row.error("the amount is zero"));
        }
        if let Some(first) = seen.insert(reference, row.line) {
            return Err(row.error(format_args!("line {first} has the same reference, {text:?}")));
        }
        let payment = Payment { reference, action: Action::Pay { receiver: to, amount } };
        Ok((Line { number: row.line, reference: text, to, amount }, payment))
    })
}

/// Whether a spreadsheet saves this reference either unchanged, or in a form that fails this test.
fn outlasts_a_spreadsheet(text: &str) -> bool {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        // Hex can be all digits by chance. A number that long is saved with an exponent.
        let is_hex = text.len() == HEX_DIGITS && !text.starts_with("00000000");
        return is_hex || text == "0" || (text.len() <= EXACT_DIGITS && !text.starts_with('0'));
    }
    let mantissa = text.split_once("E+").map_or(text, |(mantissa, _)| mantissa);
    let letters = mantissa.to_ascii_lowercase().replace(|c: char| !c.is_ascii_alphabetic(), "");
    let is_month = letters.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(&letters));
    !letters.is_empty() && !is_month
}

fn result(line: &Line, payment: &Payment, paid: &Paid) -> Value {
    let (outcome, reason, record) = match paid {
        Paid::Now(record) | Paid::Before(record) => match record.outcome {
            Outcome::Settled => ("settled", None, Some(record)),
            Outcome::Rejected(reason) => ("rejected", Some(reason.to_string()), Some(record)),
        },
        Paid::Conflict(other) => {
            ("conflict", Some(format!("the payment {} has this reference", other.id)), None)
        }
        Paid::Refused(error) => ("refused", Some(error.to_string()), None),
    };
    let (height, id) = record.map(|record| (record.height, record.id)).unzip();
    json!({
        "line": line.number, "reference": line.reference, "reference_hex": payment.reference,
        "to": line.to, "amount": line.amount, "outcome": outcome, "reason": reason, "height": height, "id": id,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_that_a_spreadsheet_changes_are_told_from_those_that_it_keeps() {
        let (hex, counter) = ("07".repeat(16), format!("{:032x}", 5));
        for kept in ["0", "123", "123456789012345", "INV-0012", "SIZE+1", "PAY-MAR-27", "0a", &hex]
        {
            assert!(outlasts_a_spreadsheet(kept), "{kept}");
        }
        let numbers =
            ["00123", "1234567890123456", "1.10", "+5", "1.23457E+15", "1,2E+15", &counter];
        for changed in numbers.into_iter().chain(["2027-01-06", "1/2", "10:30", "MAR-27"]) {
            assert!(!outlasts_a_spreadsheet(changed), "{changed}");
        }
    }
}
