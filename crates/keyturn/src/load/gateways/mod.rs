//! Load through gateways: each row is one request, timed at its caller.

mod check;
mod endpoint;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use keyturn_api::OutcomeKind;
use keyturn_chain::{AccountKind, Reference, TransferId};
use keyturn_client::Client;
use keyturn_crypto::Hash;
use keyturn_gateway::wire::PaymentAnswer;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};

use self::endpoint::{Connected, Miss};
pub use self::endpoint::{Endpoint, Endpoints};
use super::plan::{Planned, Rows};
use super::run::{Run, millis};
use super::signing::Signing;
use super::{Fate, Outcome, Row};
use crate::failure::Result;
use crate::period::now_ms;

/// How long a row pauses once every copy has failed it.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Callers {
    gateways: Vec<Connected>,
    receivers: Signing,
    /// Makes the references of this run differ from those of any other.
    salt: u128,
}

impl Callers {
    pub async fn connect(
        endpoints: Vec<Endpoint>,
        receivers: Signing,
        patience: Duration,
    ) -> Result<Arc<Self>> {
        let gateways = try_join_all(endpoints.into_iter().map(|it| it.connect(patience))).await?;
        Ok(Arc::new(Self { gateways, receivers, salt: rand::random() }))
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
        let mut outcome = run.drive(client, patience, send).await;
        check::against_statements(client.light(), before, &mut outcome, |row| self.reference(row))
            .await;
        outcome
    }

    fn reference(&self, row: u64) -> Reference {
        let hash = Hash::raw(&(self.salt ^ u128::from(row)).to_le_bytes());
        Reference(*hash.0.first_chunk().expect("a hash is longer"))
    }

    async fn call(
        self: Arc<Self>,
        run: Arc<Run>,
        planned: Planned,
        mut give_up: watch::Receiver<()>,
    ) {
        let Planned { row, due, payment, .. } = planned;
        let entry = planned.entry.expect("a drawn row has an entry");
        let (sender, to, amount) =
            (&self.gateways[entry].account, self.receivers.id(payment.to), payment.amount);
        let created = (sender.kind == AccountKind::Dated).then(now_ms);
        let body = json!({"reference": self.reference(row), "to": to, "amount": amount, "created": created});
        {
            let summary = &mut run.monitor.0.log.lock().tally.summary;
            let lag = millis(run.start.elapsed().saturating_sub(due));
            (summary.offered, summary.max_send_lag_ms) =
                (summary.offered + 1, summary.max_send_lag_ms.max(lag));
        }
        let ending = tokio::select! {
            ending = self.insist(&run, entry, body.to_string()) => ending,
            _ = give_up.changed() => Err(Fate::Unanswered),
        };
        let done_ms = ending.is_ok().then(|| millis(run.start.elapsed()));
        let (id, height, outcome) = match ending {
            Ok(paid) if paid.outcome == OutcomeKind::Settled => {
                (paid.id, paid.height, Fate::Settled)
            }
            Ok(paid) => (paid.id, paid.height, Fate::Rejected),
            Err(fate) => (TransferId::default(), None, fate),
        };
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

    /// Sends `body` to the gateway `entry`, and again to its account's copies in turn until one decides.
    async fn insist(&self, run: &Run, entry: usize, body: String) -> Result<PaymentAnswer, Fate> {
        let (start, mut may_be_taken, mut is_repeat) = (Instant::now(), false, false);
        let (before, from_entry) = self.gateways.split_at(entry);
        loop {
            for copy in from_entry.iter().chain(before) {
                if copy.account.id != from_entry[0].account.id {
                    continue;
                }
                if std::mem::replace(&mut is_repeat, true) {
                    let summary = &mut run.monitor.0.log.lock().tally.summary;
                    summary.resent += 1;
                    summary.copied += u64::from(may_be_taken);
                }
                match copy.pay(&body).await {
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
