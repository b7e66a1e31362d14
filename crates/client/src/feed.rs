//! Open commit streams, so that a block's certificate arrives with its receipts.

use std::time::Duration;

use keyturn_api::CommitQuery;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::member::{Member, State};
use crate::{Error, Light, Result};

/// With two, the loss of one node delays no receipt.
const STREAMS: usize = 2;
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// A stream is replaced once the client knows this many blocks that it has not brought.
const MAX_LAG_BLOCKS: u64 = 2;
/// The time for the first probes to tell near nodes from far ones.
const SURVEY: Duration = Duration::from_secs(1);

/// Keeps streams open to near nodes that are up, for ever. `on_failure` sees why one broke.
pub(crate) async fn run(light: &Light, on_failure: impl Fn(&Error)) {
    let in_use = Mutex::new([None; STREAMS]);
    let pool = light.pool();
    let keep_open = async |slot: usize| {
        let mut lifetime = SURVEY * (slot as u32 + 1);
        loop {
            let chosen = {
                let mut in_use = in_use.lock();
                let previous = in_use[slot].take();
                let free = |&index: &usize| {
                    pool.members[index].state() == State::Up && !in_use.contains(&Some(index))
                };
                let candidates = pool.by_nearness().into_iter().filter(free);
                in_use[slot] = candidates.min_by_key(|&index| Some(index) == previous);
                in_use[slot].map(|index| &pool.members[index])
            };
            if let Some(member) = chosen {
                let stream = timeout(lifetime, follow(light, member));
                lifetime = Duration::MAX;
                tokio::select! {
                    () = member.fallen() => {}
                    ended = stream => if let Ok(Err(error)) = ended {
                        on_failure(&error);
                        // A node that will not stream may still take transfers.
                        if error.api_code().is_none() {
                            member.mark_down(error);
                        } else {
                            sleep(light.block_time()).await;
                        }
                    },
                }
            }
            sleep(RECONNECT_PAUSE).await;
        }
    };
    futures_util::future::join_all((0..STREAMS).map(keep_open)).await;
}

/// Verifies `member`'s commits until its stream ends, lags or stays silent.
async fn follow(light: &Light, member: &Member) -> Result<()> {
    let node = member.node();
    let silence = 3 * light.block_time() + member.patience();
    let Ok(commits) = timeout(silence, node.commits(&CommitQuery::default())).await else {
        return Ok(());
    };
    let (mut commits, mut heights, mut brought) = (commits?, light.heights(), light.height());
    loop {
        let lagging = async {
            let _ = heights.wait_for(|&known| known >= brought + MAX_LAG_BLOCKS).await.map(drop);
            sleep(member.patience()).await;
        };
        let commit = tokio::select! {
            biased;
            commit = commits.next() => commit?,
            _ = timeout(silence, lagging) => None,
        };
        let Some(commit) = commit else { return Ok(()) };
        let (header, _) = light.accept_commit(&node, commit).await?;
        brought = header.height;
        if header.next_committee != header.committee {
            // Fetched now, the new committee is there before its first block. If this fails, that
            // block asks again.
            let _ = timeout(silence, light.fetch_handovers(&node)).await;
        }
    }
}
