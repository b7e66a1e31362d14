//! Drives a run of payments, and reports it on standard output and in `--results`.

use std::path::Path;

use keyturn_chain::{CheckpointStatus, Reason};
use keyturn_client::Light;
use keyturn_crypto::Hash;
use keyturn_payments::csv::write_results;
use keyturn_payments::{Run, Sending, format_time};
use serde_json::{Value, json};

use super::notices::notices;
use crate::destination::Destination;
use crate::failure::{Result, code_of, failure};
use crate::output::{List, Report, progress};
use crate::running::interruptible;
use crate::source::{Source, verified_report};

/// The most rows that a text lists. The JSON and `--results` have all.
pub const LISTED_ROWS: usize = 20;

/// A run, and the file that its outcomes go to.
pub struct Results {
    run: Run,
    file: Option<Destination>,
    /// Known once the run has begun.
    network: Hash,
}

impl Results {
    /// `path` is the file for the outcomes, which must not be `input`.
    pub fn new(run: Run, input: &Path, path: Option<&Path>) -> Result<Self> {
        let file = Destination::optional(path)?.map(|it| it.apart_from(input)).transpose()?;
        Ok(Self { run, file, network: Hash::default() })
    }

    /// Sends what is left, unless the forecast stops it. The file is written also if the run is cut short.
    pub fn run(
        mut self,
        source: &Source,
        sending: impl AsyncFnOnce(&Light) -> Result<Sending>,
    ) -> Result<Report> {
        let notify = &notices(source);
        let work = async |light: Light| {
            self.network = light.network();
            if let Some(earlier) = self.file.as_ref().filter(|to| to.is_existing_file()) {
                self.run.recall(earlier.path(), &light, notify).await?;
            }
            if self.run.look_up(&light, notify).await? {
                let sending = sending(&light).await?;
                // A kill must not leave an earlier run's word that a row was not sent.
                if let Some(to) = self.file.as_ref().filter(|to| to.is_existing_file()) {
                    self.write(to)?;
                }
                self.run.send(&light, sending, notify).await?;
            }
            let heights = match self.file {
                Some(_) => self.run.heights(),
                None => self.run.last_earlier().into_iter().collect(),
            };
            self.run.learn_times(&light, heights, notify).await;
            Ok(light.checkpoint_status())
        };
        let ended = source.run("the receipts", async |light| interruptible(work(light)).await);
        self.report(ended)
    }

    fn write(&self, to: &Destination) -> Result<()> {
        let replaced = to.is_existing_file().then(|| to.path());
        to.blame(write_results(&self.run, self.network, to.start()?, replaced))?.finish()
    }

    /// A line for each of the first rows that failed for a cause of their own, and counts of the rest.
    fn reasons(&self) -> String {
        let (mut text, mut own, mut with_others) = (String::new(), 0, 0);
        let bulk_failed = Reason::BulkFailed.to_string();
        for row in self.items() {
            let Some(reason) = row["reason"].as_str() else { continue };
            if reason == Run::NOT_SENT && !row["unpaid_through"].is_null() {
                continue;
            }
            if reason == bulk_failed {
                with_others += 1;
                continue;
            }
            own += 1;
            if own <= LISTED_ROWS {
                let outcome = row["outcome"].as_str().unwrap_or("");
                text += &format!("\nline {}: {outcome}: {reason}", row["line"]);
            }
        }
        if own > LISTED_ROWS {
            text += &format!("\nand {} more, which --json lists", own - LISTED_ROWS);
        }
        if with_others > 0 {
            text += &format!("\n{with_others} other lines are rejected, since all settle or none");
        }
        text
    }

    fn report(self, ended: Result<CheckpointStatus>) -> Result<Report> {
        let (run, rows) = (&self.run, self.run.payroll().rows.len());
        let (settled, earlier) = (rows - run.unpaid().count(), run.earlier().count());
        let summary = format!(
            "{settled} of {rows} payments are settled; {earlier} had their outcome before this run"
        );
        // A run that learnt nothing leaves the results of the one before.
        let has_news = (ended.is_ok() && !run.needs_earlier_results()) || run.has_begun_sending();
        let written = self.file.iter().filter(|_| has_news).try_for_each(|to| self.write(to));
        if let (Err(_), Err(error)) = (&ended, &written) {
            progress(format_args!("error: {error:#}"));
        }
        let checkpoint = ended.and_then(|checkpoint| written.map(|()| checkpoint));
        let checkpoint = checkpoint.map_err(|error| {
            let open = run.unanswered();
            let state = match run.has_begun_sending() {
                true if code_of(&error) == "pruned" => format!("{summary}; {open} are in doubt"),
                true => format!("{summary}; {open} are in doubt. Run the same command again"),
                false => "This run sent nothing".to_owned(),
            };
            failure(&code_of(&error), format_args!("{error:#}. {state}"))
        })?;
        let mut text = summary;
        let earlier_time = run.last_earlier().and_then(|height| run.time(height));
        if let Some(height) = run.last_earlier() {
            let time = earlier_time.map(|it| format!(", of {}", format_time(it)));
            let time = time.unwrap_or_default();
            text += &format!("\nthe last of those was in block {height}{time}");
            text.extend((!run.may_have_paid()).then_some("; this run paid 0"));
        }
        let stopped = run.stopped().map(ToString::to_string);
        text.extend(stopped.iter().map(|cause| format!("\nnothing was sent: {cause}")));
        text += &self.reasons();
        if let Some(height) = run.unpaid_through() {
            text += &format!(
                "\nthe rows with no outcome are unpaid up to height {height}. Another run may have \
                 sent them, so keep their references"
            );
        }
        let mut fields = json!({
            "rows": rows, "total": run.payroll().total.to_string(), "settled": settled, "earlier": earlier,
            "earlier_time": earlier_time, "stopped": stopped,
        });
        if !run.may_have_paid() {
            fields["paid_now"] = "0".into();
        }
        Ok(verified_report(checkpoint, fields, text).with_list(self).ok_if(settled == rows))
    }
}

impl List for Results {
    fn name(&self) -> &'static str {
        "unpaid"
    }

    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_> {
        Box::new(self.run.unpaid().map(|place| self.run.row(place)))
    }
}
