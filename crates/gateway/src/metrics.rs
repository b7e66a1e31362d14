//! Prometheus metrics. They need no token, so they name no amount and no account. Only the token that
//! reads gets the balance too.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::http::StatusCode;
use keyturn_chain::{Action, Amount, Outcome, Reference};
use keyturn_client::{Paid, Stages, Statistics};
use keyturn_iso20022::HoldEnd;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::{App, log};

const WAIT_BUCKETS_S: [f64; 12] = [0.1, 0.25, 0.5, 0.75, 0.9, 1.0, 1.25, 1.5, 2.0, 5.0, 10.0, 30.0];

type Counters<Value, Count = u64> = Family<[(&'static str, Value); 1], Counter<Count>>;

pub struct Metrics {
    payments: Counters<&'static str>,
    transfers: Counters<&'static str>,
    waits: Histogram,
    answers: Counters<u16>,
    pub indexed_height: AtomicU64,
}

impl Default for Metrics {
    fn default() -> Self {
        let (payments, answers) = (Counters::default(), Counters::default());
        // A series that starts at its first event hides that event from `rate`.
        for result in [
            "settled", "held", "declined", "rejected", "earlier", "conflict", "refused", "busy",
            "unknown",
        ] {
            drop(payments.get_or_create(&[("result", result)]));
        }
        let transfers = Counters::default();
        for result in ["accepted", "declined", "expired", "unknown"] {
            drop(transfers.get_or_create(&[("result", result)]));
        }
        for status in [200, 400, 401, 403, 429, 503, 504] {
            drop(answers.get_or_create(&[("status", status)]));
        }
        Self {
            payments,
            transfers,
            answers,
            indexed_height: 0.into(),
            waits: Histogram::new(WAIT_BUCKETS_S),
        }
    }
}

impl Metrics {
    /// Counts and logs it. `paid` is `None` if no outcome came in time.
    pub fn note_payment(
        &self,
        (reference, action): (Reference, &Action),
        paid: Option<&Paid>,
        wait: Duration,
    ) {
        use keyturn_client::Error::*;
        let result = match paid {
            Some(Paid::Now(record)) => {
                self.waits.observe(wait.as_secs_f64());
                match record.outcome {
                    Outcome::Settled => "settled",
                    Outcome::Held => "held",
                    Outcome::Delivered => "delivered",
                    Outcome::Declined | Outcome::Expired => "declined",
                    Outcome::Rejected(_) => "rejected",
                }
            }
            Some(Paid::Before(_)) => "earlier",
            Some(Paid::Conflict(_) | Paid::Refused(Reused { .. } | Respelt { .. })) => "conflict",
            Some(Paid::Refused(TooOld | Unfit(_) | Late | Misspelt { .. })) => "refused",
            Some(Paid::Refused(Busy | Withdrawn)) => "busy",
            Some(Paid::Refused(_)) | None => "unknown",
        };
        self.payments.get_or_create(&[("result", result)]).inc();
        log::order(reference, action, result, paid);
    }

    /// Counts and logs how a credit transfer's hold has ended. `end` is `None` if it has not in time.
    pub fn note_transfer(&self, reference: Reference, end: Option<&HoldEnd>) {
        let result = match end.map(|it| it.outcome) {
            Some(Outcome::Settled) => "accepted",
            Some(Outcome::Declined) => "declined",
            Some(_) => "expired",
            None => "unknown",
        };
        self.transfers.get_or_create(&[("result", result)]).inc();
        log::end(reference, result, end.map(|it| it.code.as_str()).filter(|it| !it.is_empty()));
    }

    pub fn count_answer(&self, status: StatusCode) {
        self.answers.get_or_create(&[("status", status.as_u16())]).inc();
    }

    pub fn scrape(&self, app: &App, balance: Option<Amount>) -> Registry {
        let (mut scrape, counts) =
            (Registry::with_prefix("keyturn_gateway"), app.teller().counts());
        scrape.register("payments", "Requests to pay, by how they ended", self.payments.clone());
        let help = "Credit transfers that were held, by how they ended. A resend counts again";
        scrape.register("credit_transfers", help, self.transfers.clone());
        scrape.register("payment_seconds", "From a request to its new outcome", self.waits.clone());
        scrape.register(
            "bulks",
            "Groups of payments that left together",
            ConstCounter::new(counts.bulks),
        );
        scrape.register("http_answers", "Answers, by status", self.answers.clone());
        let Statistics { resent, trusted_nodes, stages, .. } = app.teller().client().statistics();
        scrape.register(
            "resent_payments",
            "Payments that went to a node again",
            ConstCounter::new(resent),
        );
        let help = "The time of signed payments: until their last request left, until the \
                    receipt came, and until its certificate was verified";
        scrape.register("stage_seconds", help, by_stage(stages));
        let indexed = self.indexed_height.load(Relaxed);
        let is_anchored = app.light().checkpoint_status().is_anchored();
        for (name, help, value) in [
            ("ready", "Whether /readyz passes", app.require_ready().is_ok().into()),
            ("anchored", "Whether it has a checkpoint that is not too old", is_anchored.into()),
            ("height", "The newest verified block", app.light().height().0),
            ("indexed_height", "The block that the index of references reaches", indexed),
            ("waiting_payments", "Payments that have no answer yet", counts.waiting as u64),
            ("trusted_nodes", "Nodes that are up, and were not late lately", trusted_nodes as u64),
            ("http_connections", "Open connections of callers", app.connections.count() as u64),
        ] {
            scrape.register(name, help, ConstGauge::<u64>::new(value));
        }
        let help = "How far its clock is ahead of the time of new blocks";
        let offset = app.clock.offset_ms(app.light()) as f64 / 1000.0;
        scrape.register("clock_offset_seconds", help, ConstGauge::new(offset));
        if let Some(Amount(units)) = balance {
            let help = "The account's proved balance. It takes the token of --read-token-file";
            scrape.register("balance", help, ConstGauge::new(units as f64));
        }
        scrape
    }
}

fn by_stage(Stages { sending, network, certificate }: Stages) -> Counters<&'static str, f64> {
    let counters = Counters::<_, f64>::default();
    for (stage, time) in [("sending", sending), ("network", network), ("certificate", certificate)]
    {
        counters.get_or_create(&[("stage", stage)]).inc_by(time.as_secs_f64());
    }
    counters
}
