//! Open commit streams, so that a block's certificate arrives with its receipts.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keyturn_api::CommitQuery;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Driver;
use crate::failover::{Failure, Reach};
use crate::{Light, Result};

/// With two, the loss of one node delays no receipt.
const STREAMS: usize = 2;
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// The time for the first probes to tell near nodes from far ones.
const SURVEY: Duration = Duration::from_secs(1);

/// Keeps streams open to near nodes, for ever. A stalled node will do, since the end of a halt must
/// be heard at once.
pub(super) async fn run(driver: &Driver) {
    let (in_use, light) = (Mutex::new([None; STREAMS]), &driver.light);
    let keep_open = async |slot: usize| {
        let mut lifetime = SURVEY * (slot as u32 + 1);
        loop {
            let chosen = {
                let mut in_use = in_use.lock();
                let previous = in_use[slot].take();
                let is_free = |&node: &usize| {
                    light.pool().health(node).reach != Reach::Down && !in_use.contains(&Some(node))
                };
                let candidates = light.pool().by_nearness().into_iter().filter(is_free);
                in_use[slot] = candidates.min_by_key(|&node| Some(node) == previous);
                in_use[slot]
            };
            if let Some(node) = chosen {
                driver.open_streams.fetch_add(1, Relaxed);
                let ended = timeout(lifetime, follow(light, node)).await;
                driver.open_streams.fetch_sub(1, Relaxed);
                lifetime = Duration::MAX;
                match ended.unwrap_or(Ok(())).map_err(|error| driver.note_failure(node, &error)) {
                    Ok(()) => {}
                    // A node that will not stream may still take transfers.
                    Err(Failure::Code(_)) => sleep(light.block_time()).await,
                    Err(_) => driver.report(|failover, now| failover.stream_broke(now, node)),
                }
            }
            sleep(RECONNECT_PAUSE).await;
        }
    };
    futures_util::future::join_all((0..STREAMS).map(keep_open)).await;
}

/// Verifies a node's commits until its stream ends, stays silent, or is well behind with a block
/// that the client has learnt of elsewhere.
async fn follow(light: &Light, index: usize) -> Result<()> {
    let node = &light.pool().nodes[index];
    let patience = || light.pool().health(index).delay.patience();
    let silence = || 3 * light.block_time() + patience();
    let Ok(commits) = timeout(silence(), node.commits(&CommitQuery::default())).await else {
        return Ok(());
    };
    let (mut commits, mut heights, mut brought) = (commits?, light.heights(), light.height());
    loop {
        let lagging = async {
            let _ = heights.wait_for(|&known| known > brought).await.map(drop);
            sleep(2 * patience()).await;
        };
        let commit = tokio::select! {
            biased;
            commit = commits.next() => commit?,
            _ = timeout(silence(), lagging) => None,
        };
        let Some(commit) = commit else { return Ok(()) };
        let (header, _) = light.accept_commit(node, commit).await?;
        brought = header.height;
        if header.next_committee != header.committee {
            // Fetched now, the new committee is there before its first block. If this fails, that
            // block asks again.
            let _ = timeout(silence(), light.follow_committees(node, header.next_committee)).await;
        }
    }
}
