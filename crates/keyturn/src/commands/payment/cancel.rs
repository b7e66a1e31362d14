//! `keyturn payment cancel`, and the report of its file's submission.

use std::path::PathBuf;

use keyturn_chain::Transfer;
use keyturn_client::Paid;
use keyturn_payments::drafts::{Document, Withdrawal};
use keyturn_payments::{Payroll, judge};
use serde_json::json;

use crate::destination::Destination;
use crate::failure::Result;
use crate::output::Report;
use crate::paying::LISTED_ROWS;
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Args)]
pub struct Cancel {
    /// The draft to withdraw, signed or not
    file: PathBuf,
    /// The file to write, which is signed and submitted like any draft
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    source: Source,
}

impl Cancel {
    pub fn run(self) -> Result<Report> {
        let out = Destination::new(&self.out)?.apart_from(&self.file)?;
        let (draft, _) = Document::read(&self.file)?;
        draft.require_network(self.source.roots.genesis()?.hash())?;
        self.source.run("the account", async |light| {
            let document = draft.cancellation(&light).await?;
            out.write_json(&document)?;
            let (rows, last_valid) = (document.payments.len(), document.last_valid);
            let text = format!(
                "{} cancels {rows} references\nthe draft can still take effect until that file is \
                 signed and submitted",
                self.out.display()
            );
            let fields = json!({"rows": rows, "last_valid": last_valid});
            Ok(verified_report(light.checkpoint_status(), fields, text))
        })
    }
}

/// Sends a signed cancellation. It succeeds only if every payment is proved to be withdrawn.
pub(super) fn submit(
    source: &Source,
    document: &Document,
    payroll: &Payroll,
    transfers: Vec<Transfer>,
) -> Result<Report> {
    source.run("the receipts", async |light| {
        let ends = document.withdraw(&light, payroll, transfers, || source.note_progress()).await?;
        let (mut left, mut lines) = (Vec::new(), String::new());
        for (row, end) in payroll.rows.iter().zip(ends) {
            let (outcome, id, reason) = match end {
                Withdrawal::Done => continue,
                Withdrawal::TooLate(first) => {
                    let reason = format!("the transfer {} came first", first.id);
                    (judge(&Paid::Before(first)).0, Some(first.id), reason)
                }
                Withdrawal::Unknown(error) => ("unknown", None, error.to_string()),
            };
            if left.len() < LISTED_ROWS {
                lines += &format!("\nline {}: {outcome}: {reason}", row.line);
            }
            left.push(json!({
                "line": row.line, "reference": row.reference.as_str(), "outcome": outcome, "id": id,
                "reason": reason,
            }));
        }
        let (rows, withdrawn) = (payroll.rows.len(), payroll.rows.len() - left.len());
        let text = format!("{withdrawn} of {rows} payments are withdrawn{lines}");
        let fields = json!({"rows": rows, "withdrawn": withdrawn, "not_withdrawn": left});
        Ok(verified_report(light.checkpoint_status(), fields, text).ok_if(withdrawn == rows))
    })
}
