//! The blocks of one height: what is known of each, and its commit.

mod pulling;
mod recording;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_consensus::{Certified, VoteSet};
use keyturn_crypto::Hash;
use keyturn_mempool::Limits;

use super::Context;
use super::recording::Ticket;
use crate::{BatchRef, Block, Lack, Task, Verdict};

#[derive(Debug, Default)]
struct KnownBlock {
    block: Option<Arc<Block>>,
    /// The block but for its list of batches, which this leader's draft should give.
    outline: Option<(Arc<Block>, ValidatorId)>,
    /// When to pull next, once this node wants the block. `pulls` counts the attempts.
    pull_at: Option<Duration>,
    pulls: u32,
    /// How many of its batches were missing at the last look.
    lacking: usize,
    lacking_since: Option<Duration>,
    /// When the last of those came.
    quiet_since: Option<Duration>,
    asked: BTreeSet<ValidatorId>,
    /// Once its batches are on their way to the disk.
    ticket: Option<Ticket>,
    recorded: bool,
    executing: bool,
    verdict: Option<Verdict>,
}

/// A round whose draft names batches that are not here.
#[derive(Debug)]
struct Incomplete {
    round: Round,
    lacking: usize,
    /// Stand-ins are asked at its end.
    lack: Lack,
    /// The columns whose stand-ins were asked.
    asked: BTreeSet<u32>,
}

#[derive(Debug, Default)]
pub struct Blocks {
    known: BTreeMap<Hash, KnownBlock>,
    /// The lanes that this node pulled batches of.
    pulled_lanes: BTreeSet<ValidatorId>,
    /// Whether the last pull left before those were overdue.
    pub is_hasty: bool,
    /// The last round whose leader's draft was taken up, and when the executor was done with it.
    /// Each round gets one.
    speculated: Option<(Round, Duration)>,
    incomplete: Option<Incomplete>,
    committing: bool,
}

impl Blocks {
    pub fn get(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.known.get(hash)?.block.as_ref()
    }

    /// Keeps `block` if it is what `hash` names and is within the limits. Returns whether it is.
    pub fn add(&mut self, hash: Hash, block: Arc<Block>, height: Height, limits: Limits) -> bool {
        let bytes: u64 = block.batches.iter().map(|named| u64::from(named.bytes)).sum();
        let fits = block.header.height == height
            && block.batches.len() <= Limits::BATCHES
            && bytes <= limits.block as u64
            && block.batches.iter().all(|named| named.bytes as usize <= limits.batch())
            && block.header.hash() == hash
            && block.is_whole();
        if fits {
            let known = self.known.entry(hash).or_default();
            known.outline = None;
            if known.block.replace(block).is_none() {
                (known.pull_at, known.pulls) = (None, 0);
            }
        }
        fits
    }

    /// As [`Self::add`], for a block that `leader` proposed, perhaps without its list of batches.
    pub fn add_proposed(
        &mut self,
        hash: Hash,
        block: Arc<Block>,
        leader: ValidatorId,
        vote_set: &VoteSet,
        limits: Limits,
    ) -> bool {
        if self.add(hash, block.clone(), vote_set.height, limits) {
            return true;
        }
        let is_outline = block.batches.is_empty() && block.header.hash() == hash;
        if is_outline {
            self.known.entry(hash).or_default().outline = Some((block, leader));
        }
        is_outline
    }

    /// As [`Self::add`], for a block that was asked for. Batches that were asked for with it follow.
    pub fn add_pulled(&mut self, hash: Hash, block: Arc<Block>, height: Height, cx: &mut Context) {
        if self.add(hash, block.clone(), height, cx.limits) {
            self.pulled_lanes
                .extend(cx.batch_store.await_missing(&block).iter().map(|named| named.lane));
        }
    }

    /// Completes the outline of the block `hash`, once all the batches of its draft are here.
    fn fill_in(&mut self, hash: Hash, vote_set: &VoteSet, cx: &Context) {
        let Some(KnownBlock { block: None, outline, .. }) = self.known.get_mut(&hash) else {
            return;
        };
        let Some((block, leader)) = outline else { return };
        let at = (vote_set.height, block.header.round);
        if let Some(batches) = cx.drafts.batches(*leader, at, &cx.batch_store, cx.limits) {
            let block = Arc::new(block.with_batches(BatchRef::list(&batches)));
            // A draft that does not give the block is not tried twice.
            *outline = None;
            self.add(hash, block, vote_set.height, cx.limits);
        }
    }

    /// Whether this node has asked for the block `hash`.
    pub fn is_wanted(&self, hash: &Hash) -> bool {
        self.known.get(hash).is_some_and(|known| known.block.is_none())
    }

    pub fn is_gathered(&self, hash: &Hash) -> bool {
        self.known.get(hash).is_some_and(|known| known.executing)
    }

    pub fn on_executed(&mut self, hash: Hash, verdict: Verdict) {
        self.known.entry(hash).and_modify(|known| known.verdict = Some(verdict));
    }

    /// Whether the batches of some draft or proposal have all been here.
    pub fn has_begun(&self) -> bool {
        self.speculated.is_some() || self.known.values().any(|known| known.executing)
    }

    pub fn is_committing(&self) -> bool {
        self.committing
    }

    pub fn on_speculated(&mut self, round: Round, now: Duration) {
        if self.speculation_end(round).is_some() {
            self.speculated = Some((round, now));
        }
    }

    /// If `round` has a draft: when this node had executed it, or never if it is still doing so.
    pub fn speculation_end(&self, round: Round) -> Option<Duration> {
        self.speculated.filter(|(last, _)| *last == round).map(|(_, end)| end)
    }

    pub fn commit(
        &mut self,
        hash: Hash,
        certificate: &Certified,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) {
        if !self.committing
            && let Some((block, batches)) = self.gather(hash, None, vote_set, cx)
        {
            self.committing = true;
            cx.fx.task(Task::Commit {
                block,
                batches,
                certificate: certificate.clone(),
                votes: None,
            });
        }
    }
}
