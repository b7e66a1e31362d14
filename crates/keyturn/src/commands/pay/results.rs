//! A run of a file of payments, and what became of each row.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use futures_util::{StreamExt, stream};
use keyturn_chain::{AccountId, Checkpoint, Height, Outcome, Reference, Transfer, TransferId};
use keyturn_client::{Client, Light, Paid, Payer, Record, Search, Signed};
use serde_json::{Value, json};

use super::file::Payroll;
use super::forecast::{Forecast, Purpose};
use super::kept::Kept;
use crate::commands::interruptible;
use crate::destination::Destination;
use crate::failure::{Result, code_of, failure};
use crate::output::{List, Report, progress};
use crate::party::Party;
use crate::period::format_time;
use crate::source::{Source, verified_report};
use crate::table;

const PROGRESS_ROWS: usize = 10_000;
const HEADERS_AT_ONCE: usize = 64;
/// The most unpaid rows that the text lists. The JSON and `--results` have all.
pub const LISTED_ROWS: usize = 20;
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

/// The outcomes so far, and the file that they go to.
pub struct Results {
    sender: AccountId,
    file: Option<Destination>,
    paid: Vec<Option<Paid>>,
    /// The times of the blocks that hold outcomes.
    times: BTreeMap<Height, u64>,
    has_begun_sending: bool,
    /// The forecast that kept the run from sending anything, and its cause.
    stop: Option<(Forecast, String)>,
    /// After such a stop, the references that the wallet had signed before.
    signed_before: HashSet<Reference>,
    /// Each row's id, if the payments are signed already.
    signed: Vec<TransferId>,
}

struct Outcomes(Payroll, Results);

impl Results {
    pub fn new(sender: AccountId, input: &Path, path: Option<&Path>) -> Result<Self> {
        let file = Destination::optional(path)?.map(|it| it.apart_from(input)).transpose()?;
        let (paid, times, signed_before, signed) = Default::default();
        Ok(Self {
            sender,
            file,
            paid,
            times,
            has_begun_sending: false,
            stop: None,
            signed_before,
            signed,
        })
    }

    /// For rows that are signed already, as these transfers.
    pub fn of_signed(self, transfers: &[Transfer]) -> Self {
        let signed = transfers.iter().flat_map(|it| it.order.members()).map(|it| it.id()).collect();
        Self { signed, ..self }
    }

    /// Calls `pay` unless the forecast stops it. The file is written also if the run is cut short.
    /// `pay` gets the keys of `signer`, which is `None` if the payments are signed already.
    pub fn run(
        mut self,
        payroll: Payroll,
        search: &Search,
        signer: Option<&Party>,
        source: &Source,
        pay: impl AsyncFnOnce(
            &Client,
            Option<Payer>,
            &Payroll,
            &mut dyn FnMut(usize, &Paid),
        ) -> Result<Vec<Paid>>,
    ) -> Result<Report> {
        self.paid = vec![None; payroll.rows.len()];
        let work = async |light: Light| {
            let purpose = if signer.is_some() { Purpose::Sign } else { Purpose::Submit };
            let forecast =
                Forecast::ask(&light, &payroll, self.sender, search, purpose, source).await?;
            self.paid.clone_from(&forecast.earlier);
            if let Some((_, cause)) = forecast.obstacle(&payroll) {
                if !forecast.is_whole && self.paid.contains(&None) {
                    let doubt = "these payments may have been made in blocks that the nodes have \
                                 pruned; name a node that keeps all bodies, or has an archive";
                    return Err(failure(
                        "pruned",
                        format!("{doubt}. Only if they were not: {cause}"),
                    ));
                }
                if let Some(dir) = &search.signed {
                    let references = payroll.payments.iter().map(|it| it.reference);
                    let attempts = Signed::new(dir, light.network()).attempts(references)?;
                    self.signed_before = attempts.iter().map(|it| it.reference).collect();
                }
                self.stop = Some((forecast, cause));
            } else if self.paid.contains(&None) {
                let payer = match signer {
                    Some(signer) => Some(signer.payer(&source.roots, &light).await?),
                    None => None,
                };
                // A kill must not leave an earlier run's `not_sent`.
                if let Some(to) = self.file.as_ref().filter(|to| to.is_existing_file()) {
                    self.write(&payroll, to)?;
                }
                self.has_begun_sending = true;
                let (client, mut done) = (Client::start_briefly(light.clone()), 0_usize);
                let mut note = |place: usize, paid: &Paid| {
                    (self.paid[place], done) = (Some(paid.clone()), done + 1);
                    source.note_progress();
                    if done.is_multiple_of(PROGRESS_ROWS) {
                        progress(format_args!("{done} of {} done", self.paid.len()));
                    }
                };
                let paid = pay(&client, payer, &payroll, &mut note).await?;
                self.paid = paid.into_iter().map(Some).collect();
            }
            self.learn_times(&light, source).await;
            Ok(light.checkpoint())
        };
        let ended = source.run("the receipts", async |light| interruptible(work(light)).await);
        Outcomes(payroll, self).report(ended)
    }

    /// A time that no node can prove any more is left out.
    async fn learn_times(&mut self, light: &Light, source: &Source) {
        let heights: BTreeSet<_> = match self.file {
            Some(_) => {
                self.paid.iter().filter_map(record).filter_map(Record::proved_height).collect()
            }
            None => self.last_earlier().into_iter().collect(),
        };
        let times = stream::iter(heights).map(async |height| (height, light.time(height).await));
        let mut times = times.buffer_unordered(HEADERS_AT_ONCE);
        while let Some((height, time)) = times.next().await {
            self.times.extend(time.map(|time| (height, time)));
            source.note_progress();
        }
    }

    fn write(&self, payroll: &Payroll, to: &Destination) -> Result<()> {
        let kept = LazyCell::new(|| Kept::read(to));
        let mut file = table::Writer::create(to, COLUMNS)?;
        for place in 0..payroll.rows.len() {
            let mut row = self.row(payroll, place);
            row["time"] = json!(row["time"].as_u64().map(format_time));
            let id = record(&self.paid[place]).map(|it| &it.id).or(self.signed.get(place));
            if let Some(id) = id.filter(|_| row["time"].is_null()) {
                kept.complete(id, &mut row);
            }
            file.write(&row)?;
        }
        file.finish()
    }

    fn row(&self, payroll: &Payroll, place: usize) -> Value {
        let (row, paid) = (&payroll.rows[place], &self.paid[place]);
        let (outcome, reason) = match (paid, &self.stop) {
            (Some(paid), _) => judge(paid),
            (None, Some((forecast, _)))
                if !self.signed.is_empty()
                    || self.signed_before.contains(&payroll.payments[place].reference) =>
            {
                let doubt = "an earlier run has signed it, so it may still commit";
                ("unknown", Some(forecast.problem(place).unwrap_or(doubt).to_owned()))
            }
            (None, Some((forecast, _))) => ("not_sent", forecast.problem(place).map(str::to_owned)),
            (None, None) => ("unknown", Some("run the same command again".to_owned())),
        };
        let (height, id) =
            (record(paid).and_then(Record::proved_height), record(paid).map(|it| it.id));
        json!({
            "line": row.line, "reference": row.reference.as_str(),
            "reference_hex": payroll.payments[place].reference, "to": row.to, "amount": row.amount,
            "outcome": outcome, "reason": reason, "height": height, "id": id,
            "earlier": matches!(paid, Some(Paid::Before(_))), "from": self.sender, "former_hex": row.former_hex(),
            "time": height.and_then(|height| self.times.get(&height)),
        })
    }

    fn earlier(&self) -> impl Iterator<Item = &Record> {
        self.paid.iter().filter(|paid| matches!(paid, Some(Paid::Before(_)))).filter_map(record)
    }

    fn last_earlier(&self) -> Option<Height> {
        self.earlier().filter_map(Record::proved_height).max()
    }
}

fn record(paid: &Option<Paid>) -> Option<&Record> {
    match paid {
        Some(Paid::Now(record) | Paid::Before(record)) => Some(record),
        _ => None,
    }
}

impl Outcomes {
    fn report(self, ended: Result<Option<Checkpoint>>) -> Result<Report> {
        let (Self(payroll, results), rows) = (&self, self.0.rows.len());
        let (settled, earlier) = (rows - self.unpaid().count(), results.earlier().count());
        let summary = format!(
            "{settled} of {rows} payments are settled; {earlier} had their outcome before this run"
        );
        // A run that learnt nothing leaves the results of the one before.
        let has_news = ended.is_ok() || results.has_begun_sending;
        let written =
            results.file.iter().filter(|_| has_news).try_for_each(|to| results.write(payroll, to));
        if let (Err(_), Err(error)) = (&ended, &written) {
            progress(format_args!("error: {error:#}"));
        }
        let checkpoint = ended.and_then(|checkpoint| written.map(|()| checkpoint));
        let checkpoint = checkpoint.map_err(|error| {
            let open = results.paid.iter().filter(|paid| paid.is_none()).count();
            let state = match results.has_begun_sending {
                true if code_of(&error) == "pruned" => format!("{summary}; {open} are in doubt"),
                true => format!("{summary}; {open} are in doubt. Run the same command again"),
                false => "This run sent nothing".to_owned(),
            };
            failure(&code_of(&error), format_args!("{error:#}. {state}"))
        })?;
        let paid_now = |&(_, paid): &(_, &Option<Paid>)| matches!(paid, Some(Paid::Now(record)) if record.outcome == Outcome::Settled);
        let paid_now = payroll.rows.iter().zip(&results.paid).filter(paid_now);
        let moved: u128 = paid_now.map(|(row, _)| u128::from(row.amount.0)).sum();
        let mut text = summary;
        let earlier_time = results.last_earlier().and_then(|height| results.times.get(&height));
        if let Some(height) = results.last_earlier() {
            let time = earlier_time.map(|&it| format!(", of {}", format_time(it)));
            let time = time.unwrap_or_default();
            text += &format!(
                "
the last of those was in block {height}{time}; this run paid {moved}"
            );
        }
        let stopped = results.stop.as_ref().map(|(_, cause)| cause);
        text.extend(stopped.map(|cause| {
            format!(
                "
nothing was sent: {cause}"
            )
        }));
        for row in self.items().filter(|row| !row["reason"].is_null()).take(LISTED_ROWS) {
            let [outcome, reason] =
                ["outcome", "reason"].map(|key| row[key].as_str().unwrap_or(""));
            text += &format!(
                "
line {}: {outcome}: {reason}",
                row["line"]
            );
        }
        let fields = json!({
            "rows": rows, "total": payroll.total.to_string(), "settled": settled, "earlier": earlier,
            "earlier_time": earlier_time, "paid_now": moved.to_string(), "stopped": stopped,
        });
        Ok(verified_report(checkpoint, fields, text).with_list(self).ok_if(settled == rows))
    }

    fn unpaid(&self) -> impl Iterator<Item = usize> {
        let is_settled = |record: &Record| record.outcome == Outcome::Settled;
        (0..self.0.rows.len()).filter(move |&at| !record(&self.1.paid[at]).is_some_and(is_settled))
    }
}

impl List for Outcomes {
    fn name(&self) -> &'static str {
        "unpaid"
    }

    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_> {
        Box::new(self.unpaid().map(|place| self.1.row(&self.0, place)))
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
        Paid::Refused(error) if error.is_proved_end() => ("refused", Some(error.to_string())),
        Paid::Refused(error) if error.api_code().is_none() => ("unknown", Some(error.to_string())),
        Paid::Refused(error) => {
            ("unknown", Some(format!("{error}. That proves nothing; run the same command again")))
        }
    }
}
