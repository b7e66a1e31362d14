//! The verified times of blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use keyturn_api::CommitQuery;
use keyturn_chain::{Entry, Header, Height, Rejection};
use tokio::time::timeout;

use super::Light;
use crate::{Node, Result};

const KEPT_BLOCKS: usize = 4096;
/// Enough to hide the round trips to a far node.
const HEADERS_AT_ONCE: usize = 64;
const RUNS_AT_ONCE: usize = 4;
/// One hash path proves a run of up to this many headers.
const RUN_BLOCKS: u64 = 4096;
/// A header with a request and a path of its own costs about as much as this many in a run.
const LONE_COST: u64 = 8;
const SILENCE: Duration = Duration::from_secs(2);

impl Light {
    /// The time of the block at `height`, in milliseconds since 1970.
    pub async fn time(&self, height: Height) -> Result<u64> {
        match self.known_time(height) {
            Some(time) => Ok(time),
            None => Ok(self.header(height).await?.time_ms),
        }
    }

    /// As [`Self::time`], if that block is among the newest that it has verified.
    pub fn known_time(&self, height: Height) -> Option<u64> {
        match height {
            Height::GENESIS => Some(self.genesis().time_ms),
            _ => self.0.times.lock().get(&height).copied(),
        }
    }

    pub(super) fn note_time(&self, verified: &Header) {
        let mut times = self.0.times.lock();
        times.insert(verified.height, verified.time_ms);
        if times.len() > KEPT_BLOCKS {
            times.pop_first();
        }
    }

    /// The verified time of each entry's block, in milliseconds since 1970.
    pub async fn times(&self, entries: &[Entry]) -> Result<Vec<u64>> {
        let heights = Vec::from_iter(entries.iter().map(|it| it.height).sorted().dedup());
        let mut unknown = heights.clone();
        unknown.retain(|&height| self.known_time(height).is_none());
        let runs = unknown.chunk_by(|&one, &next| {
            next.since(one) <= LONE_COST && one.0 / RUN_BLOCKS == next.0 / RUN_BLOCKS
        });
        let long = runs.filter(|run| run.len() as u64 >= LONE_COST);
        let ends = Vec::from_iter(long.map(|run| [run[0], run[run.len() - 1]]));
        // A proxy may hold streams back. Those blocks are then read singly, like all the others.
        let read = async |ends| {
            let read = async |node| self.times_from(&node, ends).await;
            self.pool().ask(read).await.unwrap_or_default()
        };
        let in_runs = stream::iter(ends).map(read).buffer_unordered(RUNS_AT_ONCE).concat().await;
        let mut times = BTreeMap::from_iter(in_runs);
        let lone = Vec::from_iter(heights.into_iter().filter(|it| !times.contains_key(it)));
        let lone = stream::iter(lone).map(async |it| self.time(it).await.map(|time| (it, time)));
        times.extend(lone.buffer_unordered(HEADERS_AT_ONCE).try_collect::<Vec<_>>().await?);
        Ok(entries.iter().map(|entry| times[&entry.height]).collect())
    }

    async fn times_from(
        &self,
        node: &Node,
        [first, last]: [Height; 2],
    ) -> Result<Vec<(Height, u64)>> {
        let query = CommitQuery { from: Some(first), certificates: Some(false), transfers: None };
        let (mut frames, mut times, mut parent) = (node.commits(&query).await?, Vec::new(), None);
        loop {
            let frame = timeout(SILENCE, frames.next()).await.unwrap_or(Ok(None))?;
            let header = frame.ok_or_else(|| node.unreachable("its stream ended"))?.header;
            let height = first + times.len() as u64;
            if header.height != height || parent.is_some_and(|hash| hash != header.parent) {
                return Err(node.bad_answer(Rejection::BrokenChain(height)));
            }
            times.push((height, header.time_ms));
            if height == last {
                return self.confirm(node, &header, Duration::ZERO).await.map(|()| times);
            }
            parent = Some(header.hash());
        }
    }
}
