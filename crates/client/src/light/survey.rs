//! Asking every node, to find the newest block and any two that disagree.

use futures_util::{StreamExt, stream};
use keyturn_chain::{Checkpoint, Distrust, Header, Height, ProofFile, Subject, Support};
use tokio::time::{Duration, timeout};

use super::Light;
use crate::{Error, Node, Result};

const NODES_AT_ONCE: usize = 32;
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// What the nodes hold. All the verified tips are of one history.
#[derive(Debug, Clone)]
pub struct Survey {
    /// Each node's URL, with its verified tip or why it has none.
    pub tips: Vec<(String, Result<Header>)>,
    /// The proof of the newest block. [`Light::resume`] takes it in a later run.
    pub newest: ProofFile,
}

impl Light {
    /// Trusts again what an earlier [`Survey`] found, unless the checkpoint has overtaken it.
    pub async fn resume(&self, saved: &ProofFile) -> Result<()> {
        if self.0.trust.read().needs_path(saved.subject.header().height) {
            return Ok(());
        }
        self.pool().ask(async |node| self.checkpoint_header(&node).await).await?;
        let verified = {
            let mut trust = self.0.trust.write();
            let verified = saved.verify(&mut trust)?;
            let mut handovers = self.0.handovers.lock();
            // A short file adds no committee to those trusted.
            let (known, trusted) = (handovers.len(), trust.schedule().newest().number as usize);
            handovers.extend(saved.handovers.iter().take(trusted).skip(known).cloned());
            verified
        };
        self.remember(&verified)
    }

    /// Verifies every node's tip, and that all of them and the newest trusted header are of one
    /// history. If two are not, the error names both.
    pub async fn survey(&self) -> Result<Survey> {
        let remembered = self.newest();
        let nodes: Vec<_> = self.pool().members.iter().map(|member| member.node()).collect();
        let asked = nodes.iter().map(|node| within_time(node, self.tip_or_fork(node)));
        let answers: Vec<_> = stream::iter(asked).buffered(NODES_AT_ONCE).collect().await;
        let tips: Vec<_> = nodes.iter().zip(answers).collect();
        let errors = tips.iter().filter_map(|(_, tip)| tip.as_ref().err());
        let gravest = errors.max_by_key(|error| error.gravity()).cloned();
        let verified = || tips.iter().filter_map(|(node, tip)| Some((*node, tip.as_ref().ok()?)));
        let (leader, (newest, support)) =
            match (verified().max_by_key(|(_, tip)| tip.0.height), gravest) {
                (_, Some(fork @ Error::Disagreement { .. })) => return Err(fork),
                (Some(highest), _) => highest,
                (None, error) => return Err(error.expect("there is a node")),
            };
        let mut older: Vec<_> = verified().map(|(node, tip)| (node.url(), &tip.0)).collect();
        older.extend(remembered.iter().map(|header| (REMEMBERED, header)));
        older.sort_by_key(|(_, header)| header.height);
        older.dedup_by_key(|(_, header)| header.hash());
        for (holder, header) in older {
            within_time(leader, self.require_ancestor(holder, header, leader, newest)).await?;
        }
        // The checkpoint's own block is trusted with no committee, and callers want its suite.
        within_time(leader, self.follow_committees(leader, newest)).await?;
        let newest = self.proof_file(Subject::Block(newest.clone().into()), support.clone());
        let tips =
            tips.into_iter().map(|(node, tip)| (node.url().to_owned(), tip.map(|tip| tip.0)));
        Ok(Survey { tips: tips.collect(), newest })
    }

    /// A node's tip. One that is refused here, but that a new client would accept, is a second
    /// certified history.
    async fn tip_or_fork(&self, node: &Node) -> Result<(Header, Support)> {
        let error = match self.tip_from(node, Height::GENESIS).await {
            Err(error) if !error.is_transient() => error,
            tip => return tip,
        };
        let alone = Self::new(self.genesis().clone(), self.checkpoint(), &[node.url().to_owned()])?;
        let (theirs, _) = alone.tip_from(node, Height::GENESIS).await?;
        let (own, other) = (self.schedule(), alone.schedule());
        let contradicts = own.committee_at(theirs.height).hash() != theirs.committee
            || own.committees().iter().zip(other.committees()).any(|(a, b)| a.hash() != b.hash());
        if !contradicts && !matches!(error, Error::Distrust(Distrust::Conflict { .. })) {
            return Err(error);
        }
        let rival = "a history that was verified first";
        Err(disagreement(node.url(), &theirs, rival))
    }

    /// Checks that `older`, which `holder` has, leads to `newest`, which `node` has.
    async fn require_ancestor(
        &self,
        holder: &str,
        older: &Header,
        node: &Node,
        newest: &Header,
    ) -> Result<()> {
        let ancestor = if older.height > newest.height {
            return Err(super::reads::behind(node, older.height));
        } else if older.height == newest.height {
            newest.clone()
        } else {
            let record = node.ancestry(older.height, newest.height).await?;
            let (ancestor, path) = (record.header.0, record.ancestry.0);
            let leads = path.descendant == *newest && ancestor.height == older.height;
            if !leads || path.check(self.genesis().epochs(), &ancestor).is_err() {
                return Err(node.bad_answer("its hash path does not lead to its tip"));
            }
            ancestor
        };
        if ancestor == *older { Ok(()) } else { Err(disagreement(node.url(), &ancestor, holder)) }
    }
}

const REMEMBERED: &str = "the history that was trusted before";

fn disagreement(node: &str, block: &Header, rival: &str) -> Error {
    Error::Disagreement {
        node: node.to_owned(),
        block: Checkpoint::of(block),
        rival: rival.to_owned(),
    }
}

async fn within_time<T>(node: &Node, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(NODE_TIMEOUT, work)
        .await
        .unwrap_or_else(|_| Err(node.unreachable("it does not answer")))
}
