//! Has blocks executed, and puts them and their batches on disk before this node votes for them.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Round, ValidatorId};
use keyturn_consensus::VoteSet;
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;

use super::Blocks;
use crate::replica::Context;
use crate::replica::tuning::RECORDED_AHEAD_BYTES;
use crate::{Record, Task, Verdict};

impl Blocks {
    /// Has a justified proposal's block executed, and put on disk if this node `votes`. Returns
    /// whether it may be prepared, once that is known.
    pub fn execute(
        &mut self,
        hash: Hash,
        proposer: ValidatorId,
        votes: bool,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) -> Option<bool> {
        let known = self.known.entry(hash).or_default();
        // After a lost record, a commit vote and some prepare votes may be all that is left of the
        // certificate.
        let is_prepared = vote_set.certificates.prepared().any(|(_, block)| block == hash)
            || cx.core.signed().any(|own| own.statement.ballot == Ballot::Commit(hash))
            || vote_set.partly_prepared().iter().any(|others| others.block() == hash);
        if is_prepared && known.verdict.take_if(|it| *it == Verdict::Declined).is_some() {
            known.executing = false;
        }
        let is_valid = known.verdict.map(|verdict| verdict == Verdict::Valid);
        if known.executing && (known.recorded || !votes || is_valid == Some(false)) {
            return is_valid;
        }
        let (block, batches) = self.gather(hash, Some(proposer), vote_set, cx)?;
        let is_writing = votes && self.record_batches(&batches, vote_set, cx);
        let known = self.known.entry(hash).or_default();
        // The write runs beside the execution, and the prepare vote queues behind it. If the
        // batches are on disk already, the block shares the vote's sync.
        let is_due = is_writing || (votes && is_valid == Some(true));
        if is_due && !std::mem::replace(&mut known.recorded, true) {
            cx.fx.record(Record::Block(block.clone()));
        }
        if !std::mem::replace(&mut known.executing, true) {
            cx.fx.task(Task::Execute { block, batches, is_prepared });
        }
        is_valid
    }

    /// Does the slow part of [`Self::execute`] on `leader`'s draft, while it builds its block.
    pub fn speculate(
        &mut self,
        leader: ValidatorId,
        round: Round,
        votes: bool,
        vote_set: &VoteSet,
        cx: &mut Context,
    ) {
        let height = vote_set.height;
        if self.speculated.is_some_and(|(last, _)| last >= round) {
            return;
        }
        let Some(batches) = cx.drafts.batches(leader, (height, round), &cx.batch_store, cx.limits)
        else {
            return self.complete_draft(leader, (height, round), cx);
        };
        self.speculated = Some((round, Duration::MAX));
        if votes {
            self.record_batches(&batches, vote_set, cx);
        }
        cx.fx.task(Task::Speculate { height, round, batches });
    }

    /// Records the batches that the next draft will probably name, so that the prepare vote need not wait
    /// for them. It stops at the first draft, since votes would queue behind further writes, and at a
    /// block's bytes, which a faulty leader could have this node write anyway.
    pub fn record_ahead(&mut self, vote_set: &VoteSet, cx: &mut Context) {
        if self.has_begun() {
            return;
        }
        let fresh = cx.batch_store.waiting().filter(|batch| {
            batch.height() <= vote_set.height && !self.recorded_batches.contains(&batch.hash())
        });
        let (room, mut bytes) = (cx.limits.block - self.bytes_ahead, 0);
        let fresh = Vec::from_iter(
            fresh
                .take_while(|batch| {
                    let fits = bytes + batch.bytes() as usize <= room;
                    bytes += if fits { batch.bytes() as usize } else { 0 };
                    fits
                })
                .cloned(),
        );
        if bytes >= cx.tuning.recorded_ahead.unwrap_or(RECORDED_AHEAD_BYTES) {
            self.bytes_ahead += bytes;
            self.record_batches(&fresh, vote_set, cx);
        }
    }

    /// Returns whether any of them was not in the record yet.
    fn record_batches(
        &mut self,
        batches: &[Arc<Batch>],
        vote_set: &VoteSet,
        cx: &mut Context,
    ) -> bool {
        let before = self.recorded_batches.len();
        for batch in batches.iter().filter(|batch| self.recorded_batches.insert(batch.hash())) {
            cx.fx.record(Record::Batch(vote_set.height, batch.clone()));
        }
        self.recorded_batches.len() > before
    }
}
