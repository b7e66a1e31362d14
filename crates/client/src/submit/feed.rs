//! Open commit streams. While the client is busy they bring certificates, which then arrive with
//! their receipts. Otherwise they bring only headers (journal/certificates-on-demand.md).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keyturn_api::CommitQuery;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Driver;
use crate::Result;
use crate::failover::{Failure, Reach};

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
        let surveyed = Instant::now() + SURVEY * (slot as u32 + 1);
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
                let lifetime =
                    surveyed.checked_duration_since(Instant::now()).unwrap_or(Duration::MAX);
                let mut busy = driver.is_busy.subscribe();
                let with_certificates = *busy.borrow_and_update();
                driver.certificate_streams.fetch_add(with_certificates.into(), Relaxed);
                let ended = tokio::select! {
                    ended = timeout(lifetime, follow(driver, node, with_certificates)) => ended,
                    _ = busy.changed() => Ok(Ok(())),
                };
                driver.certificate_streams.fetch_sub(with_certificates.into(), Relaxed);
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

/// Reads a node's commits until its stream ends, stays silent, or is well behind with a block
/// that the client has learnt of elsewhere.
async fn follow(driver: &Driver, index: usize, with_certificates: bool) -> Result<()> {
    let (light, node) = (&driver.light, &driver.light.pool().nodes[index]);
    let query = CommitQuery { certificates: Some(with_certificates), ..CommitQuery::default() };
    let patience = || light.pool().health(index).delay.patience();
    let silence = || 3 * light.block_time() + patience();
    let Ok(commits) = timeout(silence(), node.commits(&query)).await else {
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
        brought = commit.header.height;
        if !with_certificates && driver.takes_unverified(&commit.header) {
            continue;
        }
        let (header, _) = light.accept_commit(node, commit).await?;
        if header.next_committee != header.committee {
            // Fetched now, the new committee is there before its first block. If this fails, that
            // block asks again.
            let _ = timeout(silence(), light.follow_committees(node, header.next_committee)).await;
        }
    }
}
