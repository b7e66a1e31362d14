//! The rolling restart of a migration run on one machine.

use std::time::Duration;

use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use keyturn_api::Status;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::operators::Timetable;
use super::testbed::Testbed;
use super::topology::{Topology, WAVES};

/// A wave stays down for an activation that is due within this many blocks, and for a few after it.
const BLOCKS_AHEAD: u64 = 16;
const BLOCKS_PAST: u64 = 3;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wave {
    pub kind: String,
    /// Seconds since the load began.
    pub down_s: f64,
    pub started_s: f64,
    /// When the last of its validators voted again.
    pub voting_s: f64,
}

/// Takes waves down in turn from a sixth of `length` to five sixths, each for `down_for` or else a fifteenth.
///
/// In an upgrade each comes back on this build, and those in no wave follow the last one.
pub async fn roll(
    testbed: &Testbed,
    localnet: &Localnet,
    topology: &Topology,
    timetable: &Timetable,
    (start, length, down_for): (Instant, Duration, Option<Duration>),
    is_upgrade: bool,
) -> Result<Vec<Wave>> {
    sleep_until(start + length / 6).await;
    let (mut waves, now) = (Vec::new(), || start.elapsed().as_secs_f64());
    while start.elapsed() + down_for.unwrap_or_default() < length * 5 / 6
        || (is_upgrade && waves.len() < WAVES)
    {
        let (members, down_s) = (topology.wave(waves.len() % WAVES), now());
        let until = Instant::now() + down_for.unwrap_or(length / 15);
        // Shifting by one each time round gives each wave every kind of failure.
        let kind = match (waves.len() + waves.len() / WAVES) % 3 {
            0 => localnet.stop(&members).map(|_| "clean stop"),
            1 => localnet.kill(&members).map(|_| "kill"),
            _ => testbed.cut_power(localnet, &members).map(|()| "silent power loss"),
        }?;
        progress(format_args!("{down_s:4.0} s  {} validators go down by {kind}", members.len()));
        sleep_until(until).await;
        // By the chain's height, since a chain that has lost time activates late.
        for &(_, at) in &timetable.activations {
            let near = at.back(BLOCKS_AHEAD)..at + BLOCKS_PAST;
            let is_clear = |status: &Status| !near.contains(&status.height);
            localnet.await_status(topology.witness(), "passed an activation", is_clear).await?;
        }
        localnet.kill(&members)?;
        let started_s = now();
        if is_upgrade {
            testbed.upgrade(&members);
        }
        testbed.start(localnet, &members)?;
        localnet.wait_until_voting(&members).await?;
        waves.push(Wave { kind: kind.to_owned(), down_s, started_s, voting_s: now() });
        if is_upgrade && waves.len() == WAVES {
            let (rest, down_s) = (topology.rest(), now());
            localnet.stop(&rest)?;
            testbed.upgrade(&rest);
            let started_s = now();
            testbed.start(localnet, &rest)?;
            localnet.wait_until_voting(&rest).await?;
            waves.push(Wave { kind: "upgrade".to_owned(), down_s, started_s, voting_s: now() });
            progress(format_args!("{:4.0} s  all run this build", now()));
        }
    }
    Ok(waves)
}
