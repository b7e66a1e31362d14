//! Waiting for a test network's nodes to come up.

use std::time::{Duration, Instant};

use keyturn_api::Status;
use keyturn_chain::Height;
use keyturn_client::Node;
use keyturn_crypto::Hash;

use super::Localnet;
use crate::failure::{Result, TIMEOUT, failure};

const POLL: Duration = Duration::from_millis(20);
const ANSWER: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Goal {
    Voting,
    Ready,
}

impl Localnet {
    /// Starts all and waits until all vote. Unlike [`Self::up`], it may return before a commit.
    pub async fn start_until_voting(&self) -> Result<()> {
        self.start(&self.all())?;
        self.wait_until_voting(&self.all()).await
    }

    pub async fn wait_until_voting(&self, indexes: &[usize]) -> Result<()> {
        self.wait_until(Goal::Voting, indexes).await
    }

    /// Waits until they vote and are ready. A node votes before it has seen a commit, and a client
    /// that probes it in between leaves it unused for seconds.
    pub(super) async fn wait_until_ready(&self, indexes: &[usize]) -> Result<()> {
        self.wait_until(Goal::Ready, indexes).await
    }

    /// The first status of a running validator that `is_done`. `what` completes "validator 3 never ...".
    pub async fn await_status(
        &self,
        index: usize,
        what: &str,
        is_done: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        let node = self.node(index)?;
        let look = || async {
            match node.status().await {
                Ok(status) if is_done(&status) => Ok(status),
                last => Err(format!("validator {index} never {what}: {last:?}")),
            }
        };
        self.poll(&[index], Instant::now() + self.timeout, look).await
    }

    pub async fn await_height(&self, index: usize, height: Height) -> Result<Status> {
        self.await_status(index, &format!("reached block {height}"), |it| it.height >= height).await
    }

    async fn wait_until(&self, goal: Goal, indexes: &[usize]) -> Result<()> {
        let (deadline, network) = (Instant::now() + self.timeout, self.genesis()?.hash());
        let state = if goal == Goal::Voting { "voting" } else { "ready" };
        for &index in indexes {
            let node = self.node(index)?;
            let explain = |reason| Err(format!("validator {index} is not {state}: {reason}"));
            let look = || async { goal.obstacle(&node, network).await.map_or(Ok(()), explain) };
            self.poll(indexes, deadline, look).await?;
        }
        Ok(())
    }

    /// Repeats `look` until it gives something. It fails at once if one of the `running` exits.
    async fn poll<T, F: Future<Output = std::result::Result<T, String>>>(
        &self,
        running: &[usize],
        deadline: Instant,
        look: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            let obstacle = match look().await {
                Ok(found) => return Ok(found),
                Err(obstacle) => obstacle,
            };
            for process in running.iter().map(|&index| self.process(index)) {
                process.is_running()?.then_some(()).ok_or_else(|| process.exited())?;
            }
            if Instant::now() > deadline {
                return Err(failure(TIMEOUT, obstacle));
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

impl Goal {
    /// Why `node` has not reached the goal, if it has not.
    async fn obstacle(self, node: &Node, network: Hash) -> Option<String> {
        let ask = async {
            let status = node.status().await?;
            if status.network != network {
                return Ok(Some("another node has its port".into()));
            }
            if !status.voting {
                return Ok(Some(status.reason.unwrap_or_default()));
            }
            if self == Self::Ready {
                node.ready().await?;
            }
            Ok::<_, keyturn_client::Error>(None)
        };
        match tokio::time::timeout(ANSWER, ask).await {
            Ok(answer) => answer.unwrap_or_else(|error| Some(error.to_string())),
            Err(_) => Some("it does not answer".into()),
        }
    }
}
