//! What validators spend, from their own metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use keyturn::failure::Result;
use keyturn::load::nearest_rank;
use keyturn_client::Node;
use serde::Serialize;
use tokio::time::{Instant, sleep_until, timeout};

use crate::probe::Reading;

const PERIOD: Duration = Duration::from_secs(4);

/// Means over the validators that were up, for each block that they committed.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Costs {
    pub sent_bytes_per_validator_block: f64,
    pub sent_messages_per_validator_block: f64,
    pub cpu_ms_per_validator_block: f64,
    /// From a block's due time to its commit.
    pub commit_delay_ms: f64,
    pub log_sync_ms_per_validator_block: f64,
    pub pulls_per_validator_block: f64,
    pub early_skips_per_block: f64,
    pub timeouts_per_block: f64,
}

#[derive(Debug, Clone, Serialize)]
pub struct Usage {
    #[serde(flatten)]
    pub overall: Costs,
    pub costs_by_suite: BTreeMap<String, Costs>,
    pub peak_rss_mb: f64,
    /// The median over validators, at the end of each minute.
    pub rss_mb_by_minute: Vec<f64>,
}

/// Reads `apis` every few seconds for `length`.
pub async fn measure(apis: &[Node], length: Duration) -> Result<Usage> {
    let start = Instant::now();
    let spread = |index: usize| PERIOD.mul_f64(index as f64 / apis.len() as f64);
    let watch = |index: usize| watch(&apis[index], start + spread(index), start + length);
    let nodes = join_all((0..apis.len()).map(watch)).await;

    let (mut overall, mut by_suite) = (Reading::default(), BTreeMap::<_, Reading>::new());
    for pair in nodes.iter().flat_map(|readings| readings.windows(2)) {
        let (before, after) = (&pair[0], &pair[1]);
        // A restart resets the counters, and catching up is not the cost of a block.
        if before.get("caught_up") > 0.0
            && after.get("cpu_seconds_total") > before.get("cpu_seconds_total")
        {
            overall.add(before, after);
            if let Some(suite) = after.suite().filter(|_| before.suite() == after.suite()) {
                by_suite.entry(suite.to_owned()).or_default().add(before, after);
            }
        }
    }
    let megabytes = |reading: &Reading, series| reading.get(series) / 1e6;
    let minute = |minute: u64| {
        let turn = (60 * minute / PERIOD.as_secs()) as usize - 1;
        let sizes = nodes.iter().filter_map(|readings| readings.get(turn));
        nearest_rank(&mut sizes.map(|r| megabytes(r, "resident_bytes")).collect::<Vec<_>>(), 50)
    };
    let peaks = nodes.iter().flatten().map(|reading| megabytes(reading, "peak_resident_bytes"));
    Ok(Usage {
        overall: Costs::of(&overall),
        costs_by_suite: by_suite.into_iter().map(|(suite, sum)| (suite, Costs::of(&sum))).collect(),
        peak_rss_mb: peaks.fold(0.0, f64::max),
        rss_mb_by_minute: (1..=length.as_secs() / 60).filter_map(minute).collect(),
    })
}

/// One reading a period. That of a node which does not answer is empty.
async fn watch(node: &Node, mut at: Instant, end: Instant) -> Vec<Reading> {
    let mut readings = Vec::new();
    while at <= end {
        sleep_until(at).await;
        let reading = timeout(PERIOD / 2, Reading::of(node)).await;
        readings.push(reading.ok().and_then(Result::ok).unwrap_or_default());
        at += PERIOD;
    }
    readings
}

impl Costs {
    fn of(sum: &Reading) -> Self {
        let round = |value: f64| (value * 1e3).round() / 1e3;
        let each = |series, unit: f64| round(unit * sum.get(series) / sum.get("blocks_total"));
        let delay = sum.get("commit_delay_seconds_sum") / sum.get("commit_delay_seconds_count");
        Self {
            sent_bytes_per_validator_block: each("p2p_sent_bytes_total", 1.0),
            sent_messages_per_validator_block: each("p2p_sent_messages_total", 1.0),
            cpu_ms_per_validator_block: each("cpu_seconds_total", 1e3),
            commit_delay_ms: round(1e3 * delay),
            log_sync_ms_per_validator_block: each("log_sync_seconds_total", 1e3),
            pulls_per_validator_block: each("batches_pulled_total", 1.0),
            early_skips_per_block: each("rounds_skipped_total{cause=\"leader_gone\"}", 1.0),
            timeouts_per_block: each("rounds_skipped_total{cause=\"timeout\"}", 1.0),
        }
    }
}
