//! Asking every node, to find the newest block and any two that disagree.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use keyturn_api::{ErrorCode, Status};
use keyturn_chain::{Checkpoint, Committee, Header, Height, Trust, ValidatorId};
use tokio::time::{Duration, Instant, sleep, timeout};

use super::committees::Anchoring;
use super::{Light, Options, behind};
use crate::{Error, Node, Result};

const NODES_AT_ONCE: usize = 32;
const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const LAG_PATIENCE: Duration = Duration::from_secs(3);

/// What the nodes hold. All the verified tips are of one history.
#[derive(Debug, Clone)]
pub struct Survey {
    /// Each node's URL, with its verified tip or why it has none.
    pub tips: Vec<(String, Result<Header>)>,
    pub newest: Header,
}

impl Light {
    /// Verifies every node's tip, and that all of them, the newest trusted header and `saved` are of
    /// one history. If two are not, the error names both. A node that answers must hold `saved`.
    pub async fn survey(&self, saved: Option<&Header>) -> Result<Survey> {
        let remembered: Vec<_> = self.newest().into_iter().chain(saved.cloned()).collect();
        // Committees are followed first, from one node at a time and for as long as that takes.
        let followed = self.pool().ask(async |node| self.tip_from(&node).await).await;
        followed
            .map(drop)
            .or_else(|error| if error.is_conflict() { Err(error) } else { Ok(()) })?;
        let nodes = &self.pool().nodes;
        let asked = nodes.iter().map(|node| within_time(node, self.tip_after(node, saved)));
        let answers: Vec<_> =
            stream::iter(Vec::from_iter(asked)).buffered(NODES_AT_ONCE).collect().await;
        let tips: Vec<_> = nodes.iter().zip(answers).collect();
        let errors = tips.iter().filter_map(|(_, tip)| tip.as_ref().err());
        let gravest = errors.max_by_key(|error| error.gravity()).cloned();
        let verified = || tips.iter().filter_map(|(node, tip)| Some((*node, tip.as_ref().ok()?)));
        let (leader, newest) = match (verified().max_by_key(|(_, tip)| tip.height), gravest) {
            (_, Some(fork @ Error::Disagreement { .. })) => return Err(fork),
            (Some(highest), _) => highest,
            (None, error) => return Err(error.expect("there is a node")),
        };
        let mut older: Vec<_> = verified().map(|(node, tip)| (node.url(), tip)).collect();
        older.extend(remembered.iter().map(|header| (REMEMBERED, header)));
        older.sort_by_key(|(_, header)| header.height);
        older.dedup_by_key(|(_, header)| header.hash());
        for (holder, header) in older {
            within_time(leader, self.require_ancestor(holder, header, leader, newest)).await?;
        }
        // The checkpoint's own block is trusted with no committee, and callers want its suite.
        self.read_known(async |any| self.follow_committees(&any, newest.next_committee).await)
            .await?;
        // A forged header can commit to true ancestors, but not descend from their committee.
        if let Some(saved) = saved
            && let Ok(own) = self.schedule().signers_at(saved.height.next())
            && own.hash() != saved.next_committee
        {
            return Err(disagreement(leader.url(), newest, REMEMBERED));
        }
        if let Some(saved) = saved {
            for (node, tip) in &tips {
                let height = match tip {
                    Ok(tip) => Ok(tip.height),
                    Err(error) if error.api_code() != Some(ErrorCode::CatchingUp) => continue,
                    Err(_) => within_time(node, node.status()).await.map(|status| status.height),
                };
                if height.is_ok_and(|height| height < saved.height) {
                    return Err(behind(node, saved.height));
                }
            }
        }
        if !self.is_recent(newest) || newest.height < self.floor() {
            // This fails if the nodes are halted, cut off or behind this machine's last receipt.
            self.tip().await?;
        }
        let newest = newest.clone();
        let tips = tips.into_iter().map(|(node, tip)| (node.url().to_owned(), tip));
        Ok(Survey { tips: tips.collect(), newest })
    }

    /// The validator that each node says it is, in the order of [`Survey::tips`].
    pub async fn said_validators(&self) -> Vec<Option<ValidatorId>> {
        let ask = async |node| within_time(node, node.status()).await.ok()?.validator;
        let asked = Vec::from_iter(self.pool().nodes.iter().map(ask));
        stream::iter(asked).buffered(NODES_AT_ONCE).collect().await
    }

    /// The block that `node` has as its last, which a hash path proves if a later one is trusted.
    async fn tip_from(&self, node: &Node) -> Result<Header> {
        let Status { height, hash, .. } = self.status_from(node).await?;
        let floor = self.0.trust.read().base().map_or(Height(1), |base| base.height);
        if height < floor {
            return Err(behind(node, floor));
        }
        self.start(node).await?;
        if self.is_below_top(height) {
            let own = self.pool().ask(async |any| self.by_path(&any, height).await).await;
            if let Some(own) = own.ok().filter(|own| own.hash() == hash) {
                return Ok(own);
            }
        }
        self.by_certificate(node, height).await
    }

    /// A node's tip. It gets a moment to reach `saved`, which another node may have shown just now.
    async fn tip_after(&self, node: &Node, saved: Option<&Header>) -> Result<Header> {
        let give_up = Instant::now() + LAG_PATIENCE;
        while let Some(saved) = saved
            && node.status().await?.height < saved.height
            && Instant::now() < give_up
        {
            sleep(self.block_time().min(LAG_PATIENCE)).await;
        }
        self.tip_or_fork(node).await
    }

    /// A node's tip. One that is refused here, but that this client would have accepted when it
    /// started, is a second certified history.
    async fn tip_or_fork(&self, node: &Node) -> Result<Header> {
        let error = match self.tip_from(node).await {
            Err(error)
                if !matches!(error, Error::Unreachable { .. } | Error::Unauthorized { .. }) =>
            {
                error
            }
            tip => return tip,
        };
        let alone =
            self.alone(node, self.0.first_trust.clone(), self.0.anchoring.without_file())?;
        let Ok(theirs) = alone.tip_from(node).await else {
            return Err(self.fork_below_anchor(node).await.unwrap_or(error));
        };
        let (own, other) = (self.schedule(), alone.schedule());
        let differs = |theirs: &Arc<Committee>| {
            own.committee(theirs.number).is_some_and(|own| own.hash() != theirs.hash())
        };
        // Theirs may only be a later committee, which this client has yet to follow.
        let ours = own.committee_at(theirs.height);
        let is_known = self.is_below_top(theirs.height)
            || other.committee_at(theirs.height).number <= ours.number;
        let contradicts =
            (is_known && ours.hash() != theirs.committee) || other.committees().iter().any(differs);
        // Two histories can have one committee at that height. A block of theirs may have been verified before the
        // top was, so ours is not remembered, which would fail.
        let trust = self.0.trust.read().top_only();
        let own_block =
            self.pool().ask(async |any| Self::ancestor_from(&trust, &any, theirs.height).await);
        let is_other = trust.top().is_some_and(|top| theirs.height <= top.height)
            && own_block.await.is_ok_and(|it| *it != theirs);
        if !contradicts && !is_other && !error.is_conflict() {
            return self.tip_from(node).await;
        }
        let rival = "a history that was verified first";
        Err(disagreement(node.url(), &theirs, rival))
    }

    /// The disagreement, if `node` has a certified history that leaves this one before the remembered
    /// anchor, and under the suite that is in force. One that leaves it under an earlier suite may be
    /// a forger's, who must not stop this client.
    async fn fork_below_anchor(&self, node: &Node) -> Option<Error> {
        self.remembered_anchor()?;
        let trust = Trust::new(self.genesis(), self.0.first_trust.checkpoint()).ok()?;
        let alone = self.alone(node, trust, Anchoring::default()).ok()?;
        let theirs = alone.tip_from(node).await.ok()?;
        let own_block =
            async |height| self.pool().ask(async |any| self.by_path(&any, height).await).await.ok();
        let top = self.newest()?;
        let shared = theirs.height.min(top.height);
        let their_block = match shared == theirs.height {
            true => theirs,
            false => self.ancestor_of(node, shared, &theirs).await.ok()?,
        };
        if own_block(shared).await? == their_block {
            return None;
        }
        for committee in alone.schedule().committees().iter().rev() {
            let first = committee.first_height.max(Height(1));
            if first <= top.height && own_block(first).await?.committee == committee.hash() {
                let is_in_force = committee.suite == self.schedule().newest().suite;
                return is_in_force.then(|| disagreement(node.url(), &their_block, REMEMBERED));
            }
        }
        None
    }

    /// A client of `node` alone.
    fn alone(&self, node: &Node, trust: Trust, anchoring: Anchoring) -> Result<Self> {
        let options = Options { on_notice: Arc::new(drop), ..Options::default() };
        Self::assemble(self.genesis().clone(), options, vec![node.clone()], trust, anchoring)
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
            return Err(behind(node, older.height));
        } else if older.height == newest.height {
            newest.clone()
        } else {
            self.read_known(async |any| self.ancestor_of(&any, older.height, newest).await).await?
        };
        if ancestor == *older { Ok(()) } else { Err(disagreement(node.url(), &ancestor, holder)) }
    }

    pub(super) async fn ancestor_of(
        &self,
        node: &Node,
        height: Height,
        newest: &Header,
    ) -> Result<Header> {
        let record = node.ancestry(height, newest.height).await?;
        let (ancestor, path) = (record.header.0, record.ancestry.0);
        let leads = path.descendant == *newest && ancestor.height == height;
        if !leads || path.check(self.genesis().epochs(), &ancestor).is_err() {
            return Err(node.bad_answer("its hash path does not lead to the newest block"));
        }
        Ok(ancestor)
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
