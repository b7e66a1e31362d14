//! Prometheus metrics. They need no credential, so they name no key and no statement.
//!
//! The thread that serves them has only these atomic numbers. So no signature waits for a scrape, and
//! no scrape for a token or a disk that hangs.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use axum::Router;
use axum::routing::get;
use keyturn_api::paths;
use keyturn_serve::{Connections, process, server};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::refusal::Reason;
use crate::{LEASE, Role};

/// Scrapers must not use up the open files or the memory that signing needs.
const MAX_CONNECTIONS: usize = 32;
const MAX_HELD_BYTES: usize = 1 << 20;
/// The last stands for infinity.
const BUCKETS_S: [f64; 11] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, f64::MAX];

pub struct Metrics {
    started: Instant,
    /// In milliseconds from `started`.
    leased_until: AtomicU64,
    for_node: Counter,
    for_operator: Counter,
    refusals: [Counter; Reason::ALL.len()],
    times: Times,
    pub failing_keys: AtomicU64,
    pub lost_keys: AtomicU64,
    /// Whether a file that the next start needs, other than a key's, is gone or damaged.
    pub cannot_restart: AtomicBool,
}

/// A histogram. The library's holds a lock while it is encoded.
#[derive(Debug, Default, Clone)]
struct Times {
    seconds: Counter<f64>,
    counts: [Counter; BUCKETS_S.len()],
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            leased_until: 0.into(),
            for_node: Counter::default(),
            for_operator: Counter::default(),
            refusals: Default::default(),
            times: Times::default(),
            failing_keys: 0.into(),
            lost_keys: 0.into(),
            cannot_restart: false.into(),
        }
    }

    pub fn count_signature(&self, role: Role, time: Duration) {
        match role {
            Role::Node => self.for_node.inc(),
            Role::Operator => self.for_operator.inc(),
        };
        let seconds = time.as_secs_f64();
        self.times.seconds.inc_by(seconds);
        self.times.counts[BUCKETS_S.partition_point(|&bound| bound < seconds)].inc();
    }

    pub fn count_refusal(&self, reason: Reason) {
        self.refusals[reason as usize].inc();
    }

    pub fn note_renewal(&self) {
        self.leased_until.store((self.started.elapsed() + LEASE).as_millis() as u64, Relaxed);
    }

    /// Answers scrapes on one thread of its own, until the process ends.
    pub fn start_serving(self: Arc<Self>, listener: TcpListener) -> io::Result<()> {
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let scrape = move || std::future::ready(process::answer_scrape(self.scrape()));
        let router = Router::new().route(paths::METRICS, get(scrape));
        let connections = Connections::holding(MAX_CONNECTIONS, MAX_HELD_BYTES);
        let serve = move || {
            if let Err(error) = runtime.block_on(server::run(listener, None, router, connections)) {
                tracing::error!(%error, "cannot serve metrics");
            }
        };
        thread::Builder::new().name("metrics".into()).spawn(serve).map(drop)
    }

    fn scrape(&self) -> Registry {
        let mut scrape = Registry::with_prefix("keyturn_signer");
        let signatures = [("node", &self.for_node), ("operator", &self.for_operator)];
        scrape.register("signatures", "Signed statements, by who asked", by("role", signatures));
        let refusals = Reason::ALL.map(|(reason, label)| (label, &self.refusals[reason as usize]));
        scrape.register("refusals", "Refused requests", by("reason", refusals));
        let help = "From a request to its signature, with the guard's sync";
        scrape.register("signing_seconds", help, self.times.clone());
        let is_leased =
            self.started.elapsed() < Duration::from_millis(self.leased_until.load(Relaxed));
        for (name, help, value) in [
            ("leased", "Whether a node has renewed the lease in the last 2 s", is_leased.into()),
            (
                "failing_keys",
                "Keys that the token fails to sign with",
                self.failing_keys.load(Relaxed),
            ),
            ("lost_keys", "Keys that the next start would not find", self.lost_keys.load(Relaxed)),
            (
                "cannot_restart",
                "Whether the guard, a credential, `token.json` or the PIN's file is gone or damaged",
                self.cannot_restart.load(Relaxed).into(),
            ),
        ] {
            scrape.register(name, help, ConstGauge::<u64>::new(value));
        }
        scrape
    }
}

fn by<const N: usize>(
    label: &'static str,
    counters: [(&'static str, &Counter); N],
) -> Family<[(&'static str, &'static str); 1], Counter> {
    let family = Family::<_, Counter>::default();
    for (value, counter) in counters {
        family.get_or_create(&[(label, value)]).inc_by(counter.get());
    }
    family
}

impl EncodeMetric for Times {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let buckets =
            Vec::from_iter(BUCKETS_S.into_iter().zip(self.counts.iter().map(Counter::get)));
        let count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.seconds.get(), count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
