//! Has blocks executed, and puts them and their batches on disk before this node votes for them.

use std::time::Duration;

use keyturn_chain::{Ballot, Round, ValidatorId};
use keyturn_consensus::VoteSet;
use keyturn_crypto::Hash;

use super::{Blocks, KnownBlock};
use crate::replica::Context;
use crate::{Block, Record, Task, Verdict};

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
        let is_to_record = votes && is_valid != Some(false);
        if !known.executing || (is_to_record && known.ticket.is_none()) {
            let (block, batches) = self.gather(hash, Some(proposer), vote_set, cx)?;
            let known = self.known.entry(hash).or_default();
            // The write runs beside the execution.
            known.ticket =
                known.ticket.or_else(|| is_to_record.then(|| cx.recording.require(&batches)));
            if !std::mem::replace(&mut known.executing, true) {
                cx.fx.task(Task::Execute { block, batches, is_prepared });
            }
        }
        is_valid.filter(|is_valid| !(votes && *is_valid) || self.record(hash, cx))
    }

    /// Has the known block `hash` and its batches put on disk, if they are all here. Returns whether a vote
    /// that is asked for now finds them there. The block itself shares that vote's sync.
    pub fn record(&mut self, hash: Hash, cx: &mut Context) -> bool {
        let Some(KnownBlock { block: Some(block), ticket, recorded, .. }) =
            self.known.get_mut(&hash)
        else {
            return false;
        };
        let write = |cx: &mut Context, block: &Block| {
            cx.batch_store.all_of(block).map(|batches| cx.recording.require(&batches))
        };
        *ticket = ticket.or_else(|| write(cx, block));
        let is_served = ticket.is_some_and(|ticket| cx.recording.has_served(ticket));
        if is_served && !std::mem::replace(recorded, true) {
            cx.fx.record(Record::Block(block.clone()));
        }
        is_served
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
            cx.recording.require(&batches);
        }
        cx.fx.task(Task::Speculate { height, round, batches });
    }
}
