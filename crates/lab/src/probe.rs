//! Watches processes from outside.

use std::time::{Duration, Instant};

use keyturn::failure::{Result, TIMEOUT, failure};
use keyturn::localnet::Localnet;
use keyturn_api::Status;
use keyturn_node::Home;

const POLL: Duration = Duration::from_millis(20);

/// The first status of a running node that `is_done`. `what` completes "node 3 never ...".
pub async fn await_status(
    nodes: &Localnet,
    index: usize,
    what: &str,
    is_done: impl Fn(&Status) -> bool,
) -> Result<Status> {
    let (node, process, start) = (nodes.node(index)?, nodes.process(index), Instant::now());
    loop {
        match node.status().await {
            Ok(status) if is_done(&status) => return Ok(status),
            _ if !process.is_running()? => return Err(process.exited()),
            last if start.elapsed() > nodes.timeout => {
                return Err(failure(TIMEOUT, format!("node {index} never {what}: {last:?}")));
            }
            _ => tokio::time::sleep(POLL).await,
        }
    }
}

/// The memory of this process now. Only Linux tells.
pub fn own_rss_mb() -> Option<u64> {
    megabytes("self", "VmRSS:")
}

/// The most memory that the running node of `home` has had.
pub fn peak_rss_mb(home: &Home) -> Option<u64> {
    megabytes(home.running_node().ok()??.as_raw_nonzero(), "VmHWM:")
}

fn megabytes(process: impl std::fmt::Display, field: &str) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024 / 1_000_000)
}
