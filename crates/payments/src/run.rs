//! A run of a list of payments, and what became of each row.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use futures_util::{StreamExt, stream};
use keyturn_chain::{AccountId, Details, Height, Outcome, Transfer};
use keyturn_client::{
    Client, Fate, Light, Paid, PayOptions, Payer, Record, Search, Teller, Together,
};
use serde_json::{Value, json};

use crate::begun::Begun;
use crate::csv::{Recalled, recall};
use crate::{Error, Forecast, Notice, Notify, Payroll, Purpose, Result, judge};

const HEADERS_AT_ONCE: usize = 64;

/// Call [`Self::look_up`], and then send if anything is left. A run whose step is cut short still
/// knows the outcomes that it has seen.
pub struct Run {
    payroll: Payroll,
    sender: AccountId,
    search: Search,
    purpose: Purpose,
    paid: Vec<Option<Paid>>,
    /// For each row, any height up to which [`Self::look_up`] has proved it to be unpaid.
    unpaid_through: Vec<Option<Height>>,
    /// The times of the blocks that hold outcomes.
    times: BTreeMap<Height, u64>,
    has_begun_sending: bool,
    /// The forecast that kept the run from sending anything, and its cause.
    stop: Option<(Forecast, Error)>,
}

/// Where a run gets its signatures.
pub enum Sending {
    Sign(Box<Payer>),
    /// The rows' transfers, for [`Purpose::Submit`].
    Signed(Vec<Transfer>),
}

impl Run {
    /// The reason of a row that is unsent only since its run was stopped.
    pub const NOT_SENT: &str = "this run has not sent it, but another may have";

    pub fn new(payroll: Payroll, sender: AccountId, search: Search) -> Self {
        Self {
            paid: vec![None; payroll.rows.len()],
            unpaid_through: vec![None; payroll.rows.len()],
            payroll,
            sender,
            search,
            purpose: Purpose::Sign,
            times: BTreeMap::new(),
            has_begun_sending: false,
            stop: None,
        }
    }

    pub fn with_purpose(self, purpose: Purpose) -> Self {
        Self { purpose, ..self }
    }

    /// Has the check for edited references reach back as far as the earlier results in `file` do.
    pub async fn recall(&mut self, file: &Path, light: &Light, notify: Notify<'_>) -> Result<()> {
        let Recalled { begun, mut unnamed } = recall(file, light.network(), self);
        self.payroll.begun = begun;
        if !unnamed.is_empty() {
            // Rows above this are of another network, and so are those with another time than their block's.
            let tip = light.tip().await?.height;
            unnamed.split_off(&tip.next());
            self.learn_times(light, unnamed.keys().copied().collect(), notify).await;
            unnamed.retain(|&height, time| {
                self.time(height).zip(*time).is_none_or(|(it, own)| it == own)
            });
            self.payroll.begun = begun.into_iter().chain(unnamed.into_keys()).min();
        }
        Ok(())
    }

    /// Whether the next run needs those results to stop as this one has.
    pub fn needs_earlier_results(&self) -> bool {
        self.payroll.begun.is_some() && self.stop.as_ref().is_some_and(|it| it.0.doubts_names())
    }

    /// Finds the rows' earlier outcomes, and says whether to send: rows are left, and nothing stops them.
    pub async fn look_up(&mut self, light: &Light, notify: Notify<'_>) -> Result<bool> {
        let (payroll, search, purpose) = (&self.payroll, &self.search, self.purpose);
        let forecast = Forecast::ask(light, payroll, self.sender, search, purpose, notify).await?;
        self.paid = forecast.fates.iter().map(Fate::paid).collect();
        self.unpaid_through = forecast.fates.iter().map(Fate::unpaid_through).collect();
        let Some(cause) = forecast.obstacle(payroll) else { return Ok(self.paid.contains(&None)) };
        // A signer has all the orders that the log lacks, and nodes have shown what the log has.
        if self.purpose == Purpose::Submit && forecast.fates.contains(&Fate::Unshown) {
            let doubt = "these payments may have been made in blocks that the nodes have pruned; \
                         name a node that keeps all bodies, or has an archive";
            return Err(Error::Pruned(format!("{doubt}. Only if they were not: {cause}")));
        }
        self.stop = Some((forecast, cause));
        Ok(false)
    }

    /// Sends the rows that have no outcome, and waits for theirs.
    pub async fn send(
        &mut self,
        light: &Light,
        sending: Sending,
        notify: Notify<'_>,
    ) -> Result<()> {
        assert!(self.stop.is_none(), "a run that is stopped sends nothing");
        self.has_begun_sending = true;
        let (client, known) = (Client::start_briefly(light.clone()), self.paid.clone());
        // If it is cut short, only its open rows may be left to tie the paid ones to the file.
        let notes = Begun::of(light, self.sender).filter(|_| self.purpose.may_be_of_file());
        let open = self.payroll.payments.iter().zip(&known).filter(|(_, paid)| paid.is_none());
        let (open, start) =
            (Vec::from_iter(open.map(|it| it.0.reference())), light.height().next());
        notes.iter().for_each(|it| drop(it.note(&open, start)));
        let mut done =
            if self.purpose != Purpose::Submit { known.iter().flatten().count() } else { 0 };
        let mut note = |place: usize, paid: &Paid| {
            (self.paid[place], done) = (Some(paid.clone()), done + 1);
            notify(Notice::Ended { done, rows: self.paid.len() });
        };
        let (teller, together) = match sending {
            Sending::Sign(payer) if self.payroll.is_atomic() => {
                (Teller::of_payer(&client, *payer), Together::Whole)
            }
            Sending::Sign(payer) => (Teller::of_payer(&client, *payer), Together::Alone),
            Sending::Signed(transfers) => {
                (Teller::without_keys(&client, self.sender), Together::Signed(transfers))
            }
        };
        let (search, known) = (Some(&self.search), Some(known));
        let options = PayOptions { together, on_result: Some(&mut note), search, known };
        let paid = teller.pay(&self.payroll.payments, options).await;
        self.paid = paid.map_err(Error::of_search)?.into_iter().map(Some).collect();
        if self.paid.iter().all(|paid| record(paid).is_some()) {
            notes.iter().for_each(|it| it.forget(&open, start));
        }
        Ok(())
    }

    /// The heights of all the outcomes.
    pub fn heights(&self) -> BTreeSet<Height> {
        self.paid.iter().filter_map(record).filter_map(Record::proved_height).collect()
    }

    /// A time that no node can prove any more is left out.
    pub async fn learn_times(
        &mut self,
        light: &Light,
        heights: BTreeSet<Height>,
        notify: Notify<'_>,
    ) {
        let times = stream::iter(heights).map(async |height| (height, light.time(height).await));
        let mut times = times.buffer_unordered(HEADERS_AT_ONCE);
        while let Some((height, time)) = times.next().await {
            self.times.extend(time.map(|time| (height, time)));
            notify(Notice::Progress);
        }
    }

    /// A block's time in milliseconds, if it has been learnt.
    pub fn time(&self, height: Height) -> Option<u64> {
        self.times.get(&height).copied()
    }

    pub fn sender(&self) -> AccountId {
        self.sender
    }

    pub fn payroll(&self) -> &Payroll {
        &self.payroll
    }

    pub fn has_begun_sending(&self) -> bool {
        self.has_begun_sending
    }

    /// What kept the run from sending anything.
    pub fn stopped(&self) -> Option<&Error> {
        self.stop.as_ref().map(|(_, cause)| cause)
    }

    /// How many rows have had no answer.
    pub fn unanswered(&self) -> usize {
        self.paid.iter().filter(|paid| paid.is_none()).count()
    }

    /// The places of the rows that are not known to be settled.
    pub fn unpaid(&self) -> impl Iterator<Item = usize> {
        (0..self.paid.len()).filter(|&place| !record(&self.paid[place]).is_some_and(is_settled))
    }

    /// Whether an order that this run sent has settled. Another run may have sent the very same, so
    /// only the answer no is proved (journal/reporting-payments.md).
    pub fn may_have_paid(&self) -> bool {
        self.paid.iter().any(|paid| matches!(paid, Some(Paid::Now(it)) if is_settled(it)))
    }

    /// The height up to which every row that has had no answer is proved to be unpaid.
    pub fn unpaid_through(&self) -> Option<Height> {
        let rows = self.paid.iter().zip(&self.unpaid_through);
        rows.filter(|(paid, _)| paid.is_none()).map(|(_, height)| *height).min().flatten()
    }

    /// All that is known of the row at `place`.
    pub fn row(&self, place: usize) -> Value {
        let payroll = &self.payroll;
        let (row, paid) = (&payroll.rows[place], &self.paid[place]);
        let (outcome, reason) = match (paid, &self.stop) {
            (Some(paid), _) => judge(paid),
            // Nothing on the chain shows an order that is still on its way.
            (None, Some((forecast, _))) => {
                let doubt = match self.purpose {
                    Purpose::Submit => "it is signed, so it may still commit",
                    _ => Self::NOT_SENT,
                };
                ("unknown", Some(forecast.problem(place).unwrap_or(doubt).to_owned()))
            }
            (None, None) => ("unknown", Some("run the same command again".to_owned())),
        };
        let (height, id) =
            (record(paid).and_then(Record::proved_height), record(paid).map(|it| it.id));
        let has_order = !matches!(paid, None | Some(Paid::Refused(_)));
        let Details { created, memo } = &payroll.payments[place].details;
        json!({
            "line": row.line, "reference": row.reference.as_str(),
            "reference_hex": payroll.payments[place].reference(), "to": row.to, "amount": row.amount,
            "outcome": outcome, "reason": reason, "height": height, "id": id,
            "earlier": matches!(paid, Some(Paid::Before(_))), "from": self.sender, "former_hex": row.former_hex(),
            "time": height.and_then(|height| self.times.get(&height)),
            "unpaid_through": self.unpaid_through[place].filter(|_| !has_order),
            "memo": (!memo.is_empty()).then(|| String::from_utf8_lossy(memo.as_bytes())), "created": created,
        })
    }

    /// The outcomes that rows had before this run.
    pub fn earlier(&self) -> impl Iterator<Item = &Record> {
        self.paid.iter().filter(|paid| matches!(paid, Some(Paid::Before(_)))).filter_map(record)
    }

    pub fn last_earlier(&self) -> Option<Height> {
        self.earlier().filter_map(Record::proved_height).max()
    }
}

fn is_settled(record: &Record) -> bool {
    record.outcome == Outcome::Settled
}

fn record(paid: &Option<Paid>) -> Option<&Record> {
    match paid {
        Some(Paid::Now(record) | Paid::Before(record)) => Some(record),
        _ => None,
    }
}
