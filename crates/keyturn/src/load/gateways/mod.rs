//! Load through gateways: each row is one request, timed at its caller.

mod check;
mod endpoint;
mod transfers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use itertools::Itertools;
use keyturn_api::OutcomeKind;
use keyturn_chain::{AccountKind, Height, Reference, TransferId};
use keyturn_client::{Client, Light};
use keyturn_crypto::Hash;
use keyturn_gateway::paths;
use keyturn_gateway::wire::PaymentAnswer;
use reqwest::{Method, StatusCode};
use serde_json::json;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use self::endpoint::{Connected, Miss};
pub use self::endpoint::{Endpoint, Endpoints};
use self::transfers::Banks;
pub use self::transfers::Payees;
use super::plan::{Planned, Rows};
use super::run::{Run, millis};
use super::signing::Signing;
use super::{Fate, Outcome, Row};
use crate::failure::Result;
use crate::period::now_ms;
use crate::timeout::Timeout;

/// How long a row pauses once every copy has failed it.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Callers {
    gateways: Vec<Connected>,
    receivers: Signing,
    /// Makes the references of this run differ from those of any other.
    salt: u128,
    /// `None` unless it makes credit transfers.
    banks: Option<Banks>,
    /// For each account, its first gateway and the end of its inbox before the run.
    inboxes: Vec<(usize, String)>,
}

/// What a gateway says of a row. A report has no id and no height.
type Said = (TransferId, Option<Height>, Fate);

impl Callers {
    pub async fn connect(
        endpoints: Vec<Endpoint>,
        receivers: Signing,
        patience: Duration,
    ) -> Result<Self> {
        let gateways = try_join_all(endpoints.into_iter().map(|it| it.connect(patience))).await?;
        Ok(Self { gateways, receivers, salt: rand::random(), banks: None, inboxes: Vec::new() })
    }

    /// With `payees`, it makes credit transfers.
    pub async fn making(
        mut self,
        payees: Option<Payees>,
        light: &Light,
        timeout: Duration,
    ) -> Result<Arc<Self>> {
        if let Some(payees) = payees {
            self.banks = Some(Banks::read(light, &self.gateways, payees).await?);
            let firsts = (0..self.gateways.len()).unique_by(|&it| self.gateways[it].account.id);
            let ends = try_join_all(firsts.map(async |entry| {
                Ok((entry, self.inbox(entry, "now", 0).await.map_err(anyhow::Error::msg)?.cursor))
            }));
            self.inboxes = Timeout { timeout }.wait_for("the banks' inboxes", ends).await?;
        }
        Ok(self.into())
    }

    /// The gateway `entry`, and then the others of its account.
    fn copies(&self, entry: usize) -> impl Iterator<Item = &Connected> {
        let (before, from_entry) = self.gateways.split_at(entry);
        from_entry.iter().chain(before).filter(move |it| it.account.id == from_entry[0].account.id)
    }

    /// Sends `rows`, and then holds every answer against the senders' verified statements.
    pub async fn offer(
        self: Arc<Self>,
        run: Arc<Run>,
        client: &Client,
        rows: Rows,
        patience: Duration,
    ) -> Outcome {
        let before = client.light().height();
        let send = async |give_up: &watch::Sender<()>, last_due: &mut Duration| {
            for planned in rows {
                if Instant::now() < run.start + planned.due {
                    sleep_until((run.start + planned.due).into()).await;
                }
                *last_due = planned.due;
                tokio::spawn(self.clone().call(run.clone(), planned, give_up.subscribe()));
            }
        };
        let accept = |(entry, cursor)| self.clone().accept_all(entry, cursor);
        let mut answering = JoinSet::from_iter(self.inboxes.iter().cloned().map(accept));
        let mut outcome = run.drive(client, patience, send).await;
        if let Some(banks) = &self.banks {
            drop(timeout(patience, banks.await_quiet()).await);
        }
        if let Some(Ok(cause)) = answering.try_join_next() {
            outcome.warning = Some(format!("a bank has stopped answering, since {cause}"));
        }
        drop(answering);
        check::against_statements(client.light(), before, &mut outcome, |row| self.reference(row))
            .await;
        outcome
    }

    fn reference(&self, row: u64) -> Reference {
        let hash = Hash::raw(&(self.salt ^ u128::from(row)).to_le_bytes());
        let bytes = *hash.0.first_chunk().expect("a hash is longer");
        Reference(uuid::Builder::from_random_bytes(bytes).into_uuid().into_bytes())
    }

    async fn call(
        self: Arc<Self>,
        run: Arc<Run>,
        planned: Planned,
        mut give_up: watch::Receiver<()>,
    ) {
        let Planned { row, due, payment, .. } = planned;
        let entry = planned.entry.expect("a drawn row has an entry");
        let (sender, reference, amount) =
            (&self.gateways[entry].account, self.reference(row), payment.amount);
        let (to, body) = match &self.banks {
            Some(banks) => banks.transfer(sender.id, payment.to, reference, amount),
            None => {
                let (to, created) = (
                    self.receivers.id(payment.to),
                    (sender.kind == AccountKind::Dated).then(now_ms),
                );
                (
                    to,
                    json!({"reference": reference, "to": to, "amount": amount, "created": created})
                        .to_string(),
                )
            }
        };
        {
            let summary = &mut run.monitor.0.log.lock().tally.summary;
            let lag = millis(run.start.elapsed().saturating_sub(due));
            (summary.offered, summary.max_send_lag_ms) =
                (summary.offered + 1, summary.max_send_lag_ms.max(lag));
        }
        let ending = tokio::select! {
            ending = self.insist(&run, entry, &body) => ending,
            _ = give_up.changed() => Err(Fate::Unanswered),
        };
        let done_ms = ending.is_ok().then(|| millis(run.start.elapsed()));
        let (id, height, outcome) =
            ending.unwrap_or_else(|fate| (TransferId::default(), None, fate));
        let row = Row {
            row,
            id,
            from: sender.id,
            to,
            amount,
            due_ms: millis(due),
            done_ms,
            outcome,
            height,
        };
        let mut log = run.monitor.0.log.lock();
        log.tally.add(&row);
        log.rows.push(row);
    }

    async fn pay(&self, gateway: &Connected, body: &str) -> Result<Said, Miss> {
        let path = if self.banks.is_some() { paths::ISO_20022 } else { paths::PAYMENTS };
        let answer = gateway.call(Method::POST, path, body).await?;
        let said = match self.banks {
            Some(_) => transfers::fate(&answer).map(|fate| (TransferId::default(), None, fate)),
            None => serde_json::from_slice(&answer).ok().map(|it: PaymentAnswer| {
                let is_settled = it.outcome == OutcomeKind::Settled;
                (it.id, it.height, if is_settled { Fate::Settled } else { Fate::Rejected })
            }),
        };
        said.ok_or_else(|| gateway.refusal(StatusCode::OK, &answer))
    }

    /// Sends `body` to the gateway `entry`, and again to its account's copies in turn until one decides.
    async fn insist(&self, run: &Run, entry: usize, body: &str) -> Result<Said, Fate> {
        let (start, mut may_be_taken, mut is_repeat) = (Instant::now(), false, false);
        loop {
            for copy in self.copies(entry) {
                if std::mem::replace(&mut is_repeat, true) {
                    let summary = &mut run.monitor.0.log.lock().tally.summary;
                    summary.resent += 1;
                    summary.copied += u64::from(may_be_taken);
                }
                match self.pay(copy, body).await {
                    Ok(answer) => return Ok(answer),
                    Err(Miss::Busy) => {}
                    Err(Miss::Unknown) => may_be_taken = true,
                    Err(Miss::Refused(cause)) => {
                        run.monitor.0.log.lock().first_refusal.get_or_insert(cause);
                        return Err(Fate::Refused);
                    }
                }
            }
            if !may_be_taken && run.busy_patience.is_some_and(|most| start.elapsed() >= most) {
                return Err(Fate::Busy);
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
