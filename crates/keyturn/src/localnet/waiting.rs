//! Waiting for a test network's nodes to come up.

use std::time::{Duration, Instant};

use keyturn_client::Node;
use keyturn_crypto::Hash;

use super::Localnet;
use crate::failure::{Result, TIMEOUT, failure};

const POLL: Duration = Duration::from_millis(50);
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

    async fn wait_until(&self, goal: Goal, indexes: &[usize]) -> Result<()> {
        let (deadline, network) = (Instant::now() + self.timeout, self.genesis()?.hash());
        for &index in indexes {
            let node = self.node(index)?;
            while let Some(reason) = goal.obstacle(&node, network).await {
                for process in indexes.iter().map(|&index| self.process(index)) {
                    process.is_running()?.then_some(()).ok_or_else(|| process.exited())?;
                }
                if Instant::now() > deadline {
                    let state = if goal == Goal::Voting { "voting" } else { "ready" };
                    let message = format!("validator {index} is not {state}: {reason}");
                    return Err(failure(TIMEOUT, message));
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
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
