//! The nodes that a client may read from, and the order in which it asks them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keyturn_api::ErrorCode;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout};

use crate::downloads::Downloads;
use crate::failover::Health;
use crate::{Error, Node, Result};

/// Once this many nodes have said that there is no such thing, all the others are asked at once.
const MANY_DENIALS: usize = 4;
/// A read may be far larger than a probe: a hybrid certificate takes 0.3 s at 10 Mbit/s.
const LEAST_PATIENCE: Duration = Duration::from_millis(400);
/// The most that a node gains by having made the last read slow.
const MOST_PATIENCE: Duration = Duration::from_secs(10);
/// A node whose read takes this much longer than its distance explains is then asked last, for this long.
const SLOW: Duration = Duration::from_millis(100);
const ASKED_LAST: Duration = Duration::from_secs(10);
/// A node counts as this much farther than it is, unless it has sent receipts within the last time.
const DOUBT: Duration = Duration::from_millis(10);
const ALIVE: Duration = Duration::from_millis(250);
/// Distances far under this do not differ.
const LEAST_DELAY: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(crate) struct Pool {
    pub nodes: Vec<Node>,
    /// As a client's failover last had it. Without one, first reads stand in for probes.
    health: Mutex<Vec<Health>>,
    /// When each node last held up a read.
    was_slow: Mutex<Vec<Option<Instant>>>,
    /// When each node last sent receipts.
    was_alive: Mutex<Vec<Option<Instant>>>,
    pub downloads: Downloads,
}

impl Pool {
    pub fn new(nodes: Vec<Node>) -> Result<Self> {
        if nodes.is_empty() {
            return Err(Error::NoNodes);
        }
        let health = Mutex::new(vec![Health::new(); nodes.len()]);
        let [was_slow, was_alive] = [(); 2].map(|()| Mutex::new(vec![None; nodes.len()]));
        Ok(Self { nodes, health, was_slow, was_alive, downloads: Downloads::default() })
    }

    pub fn health(&self, node: usize) -> Health {
        self.health.lock()[node].clone()
    }

    pub fn learn<'a>(&self, health: impl Iterator<Item = &'a Health>) {
        for (own, new) in self.health.lock().iter_mut().zip(health) {
            let delay = if new.delay.is_measured() { new.delay } else { own.delay };
            own.clone_from(new);
            own.delay = delay;
        }
    }

    /// So that one node holds up only one of a command's reads.
    pub fn note_slow(&self, node: usize) {
        self.was_slow.lock()[node] = Some(Instant::now());
    }

    /// It has just sent receipts, so it has their block and has not lost power.
    pub fn note_alive(&self, node: usize) {
        self.was_alive.lock()[node] = Some(Instant::now());
    }

    /// Notes a finished read that left at `sent`, unless the node's distance is known.
    pub fn note_read(&self, node: usize, sent: Instant) {
        let delay = &mut self.health.lock()[node].delay;
        if !delay.is_measured() {
            delay.note(sent.elapsed());
        }
    }

    /// Every node: healthy ones first, and near ones before far ones. Nodes that are about as near
    /// come in random order, so that clients do not all pick the same.
    pub fn by_nearness(&self) -> Vec<usize> {
        let (mut random, health) = (rand::rng(), self.health.lock());
        let mut order: Vec<_> = (0..self.nodes.len()).collect();
        order.sort_by_cached_key(|&node| {
            let is_alive = self.was_alive.lock()[node].is_some_and(|it| it.elapsed() < ALIVE);
            let delay = health[node].delay.usual() + if is_alive { LEAST_DELAY } else { DOUBT };
            let was_slow = self.was_slow.lock()[node].is_some_and(|it| it.elapsed() < ASKED_LAST);
            (!health[node].is_trusted(), was_slow, delay.mul_f64(random.random_range(1.0..2.0)))
        });
        order
    }

    /// Waits for `time`, and then for as long as handovers are arriving.
    pub async fn wait_out(&self, time: Duration) {
        sleep(time).await;
        self.downloads.wait().await;
    }

    /// Asks nodes in turn until `read` succeeds. A slow node is not given up on; the next one is
    /// asked beside it. So a dead, slow or lying node costs only time.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Node) -> F,
    ) -> Result<T> {
        self.ask_expecting(Duration::ZERO, read).await
    }

    /// As [`Self::ask`], for a read that is known to take about `usual`. On a thin link, asking a
    /// second node sooner would only fetch the answer twice and make both copies late.
    pub async fn ask_expecting<T, F: Future<Output = Result<T>>>(
        &self,
        usual: Duration,
        read: impl Fn(Node) -> F,
    ) -> Result<T> {
        let least_patience = (2 * usual).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        let mut untried = self.by_nearness().into_iter();
        let mut asked = FuturesUnordered::new();
        let (mut failures, mut denials, start) = (BTreeMap::<_, Error>::new(), 0, Instant::now());
        let ask = |node| {
            self.timed(node, usual, read(self.nodes[node].clone())).map(move |it| (node, it))
        };
        loop {
            let next = untried.next();
            asked.extend(next.map(ask));
            if next.is_some() && denials >= MANY_DENIALS {
                continue;
            }
            let patience = next.map(|node| self.health(node).delay.patience().max(least_patience));
            let patience = patience.unwrap_or_default() * asked.len() as u32;
            // A silent node must not keep the others from being asked again.
            let may_repeat = next.is_none()
                && start.elapsed() < MOST_PATIENCE
                && failures.values().any(Error::is_worth_asking_again);
            tokio::select! {
                answer = asked.next() => match answer {
                    None => return Err(Error::of_every_node(failures.into_values().collect())),
                    Some((_, Ok(value))) => return Ok(value),
                    Some((_, Err(error))) if error.is_final() => return Err(error),
                    Some((node, Err(error))) => {
                        denials += usize::from(error.api_code() == Some(ErrorCode::NotFound));
                        failures.insert(node, error);
                    }
                },
                () = self.wait_out(patience), if next.is_some() => {}
                () = sleep(LEAST_PATIENCE), if may_repeat => {
                    let passing = failures.extract_if(.., |_, error| error.is_worth_asking_again());
                    asked.extend(passing.map(|(node, _)| ask(node)));
                }
            }
        }
    }

    async fn timed<T>(
        &self,
        node: usize,
        usual: Duration,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (sent, mut read) = (Instant::now(), pin!(read));
        let expected = SLOW + 2 * (usual + self.health(node).delay.usual());
        let answer = match timeout(expected, &mut read).await {
            Ok(answer) => answer,
            Err(_) => {
                self.note_slow(node);
                read.await
            }
        };
        answer.inspect(|_| self.note_read(node, sent))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many of four nodes are asked, if each takes `took` seconds and `usual` were expected.
    async fn asked(usual: u64, took: u64) -> usize {
        let nodes = (1..=4).map(|port| Node::new(&format!("http://127.0.0.1:{port}")).unwrap());
        let (pool, count) = (Pool::new(nodes.collect()).unwrap(), Cell::new(0));
        let read = |_| {
            count.set(count.get() + 1);
            sleep(Duration::from_secs(took)).map(Ok)
        };
        pool.ask_expecting(Duration::from_secs(usual), read).await.unwrap();
        count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_node_is_asked_though_five_before_it_lack_the_block() {
        let nodes = (1..=6).map(|port| Node::new(&format!("http://127.0.0.1:{port}")).unwrap());
        let (pool, count) = (Pool::new(nodes.collect()).unwrap(), Cell::new(0));
        let read = async |node: Node| match count.replace(count.get() + 1) {
            5 => Ok(()),
            _ => Err(node.lacks(ErrorCode::NotFound, "it is cut off")),
        };
        pool.ask(read).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_catching_up_or_away_is_asked_again_while_another_is_silent() {
        let nodes = (1..=2).map(|port| Node::new(&format!("http://127.0.0.1:{port}")).unwrap());
        let pool = Pool::new(nodes.collect()).unwrap();
        let behind = pool.nodes[1].lacks(ErrorCode::CatchingUp, "soon");
        let away = Error::Unreachable { node: "the second".into(), cause: "broken pipe".into() };
        for failure in [behind, away] {
            let start = Instant::now();
            let read = async |node: Node| match node.url() == pool.nodes[0].url() {
                true => std::future::pending().await,
                false if start.elapsed().as_secs() < 3 => Err(failure.clone()),
                false => Ok(()),
            };
            timeout(Duration::from_secs(4), pool.ask(read)).await.unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_is_as_slow_as_usual_goes_to_one_node_and_a_slower_one_to_more() {
        assert_eq!([asked(4, 4).await, asked(0, 4).await, asked(60, 15).await], [1, 3, 2]);
    }
}
