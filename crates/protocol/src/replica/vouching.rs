//! What a lane tells the coming leaders about its waiting batches (journal/broadcast.md).
//!
//! A relay could invent a batch, so the lane says which are its own. A relay could also drop one, so the
//! lane names again those that have missed a block, and sends the bytes to a leader that lacks them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_mempool::{MAX_WAITING, short};

use super::Context;
use super::rounds::Rounds;
use crate::Consensus;
use crate::broadcast::Phase;
use crate::effects::to;

#[derive(Debug, Default)]
pub struct Vouching {
    sent: BTreeMap<Hash, Sent>,
    /// The leaders that know all of this lane's waiting batches.
    told: BTreeSet<ValidatorId>,
    /// The leader of the height after the open one, once it knows them too.
    told_ahead: Option<ValidatorId>,
}

/// One of this lane's waiting batches.
#[derive(Debug)]
pub struct Sent {
    /// The first height whose block could hold it.
    pub due: Height,
    /// When it was written to each peer.
    pub written: BTreeMap<ValidatorId, Duration>,
    /// The peers that have asked for it.
    pub asked: BTreeSet<ValidatorId>,
}

impl Sent {
    /// Unasked, a batch crosses each link only once.
    fn may_write(&self, peer: ValidatorId, cx: &Context) -> bool {
        let link = cx.peers.validator(peer).filter(|_| !cx.is_swamped(peer));
        link.is_some_and(|link| self.written.get(&peer).is_none_or(|time| *time < link.since))
    }
}

impl Vouching {
    pub fn advance(&mut self, cx: &Context) {
        self.sent.retain(|hash, _| cx.batch_store.get(hash).is_some());
        (self.told, self.told_ahead) = Default::default();
    }

    pub fn note_sent(&mut self, batch: &Batch, sent: Sent) {
        self.sent.insert(batch.hash(), sent);
        (self.told, self.told_ahead) = Default::default();
    }

    /// Tells the leaders that may come next, if the lane's last cut was for the height `cut`.
    pub fn vouch(&mut self, lane: ValidatorId, cut: Height, rounds: &Rounds, cx: &mut Context) {
        let open = rounds.vote_set.height;
        let (height, round) = (cut.max(open), rounds.round_at(cut.max(open)));
        let coming = [round, round.next()].map(|round| rounds.likely_leader(height, round));
        // In a long height the lane has cut for the next one, and its batches may serve either.
        for leader in coming.into_iter().chain([rounds.leader(rounds.round)]) {
            if !self.told.insert(leader) || leader == lane {
                continue;
            }
            name_batches(lane, cut, leader, cx);
            let asks = cx.reads_new_messages(leader);
            let is_direct = cx.subscribers.is_direct(leader, Phase::cut(cut));
            let (mut named, mut whole) = (Vec::new(), Vec::new());
            for batch in cx.batch_store.waiting_in(lane) {
                let Some(sent) = self.sent.get(&batch.hash()) else { continue };
                let is_last = cx.batch_store.is_on_last_try(batch);
                let is_urgent = !batch.controls.is_empty();
                if (is_urgent && !is_direct) || (is_last && (is_urgent || !asks)) {
                    whole.push(short(batch.hash()));
                } else if asks && (is_last || (sent.due < open && sent.may_write(leader, cx))) {
                    named.push(short(batch.hash()));
                }
            }
            self.write(leader, &whole, cx);
            if !named.is_empty() {
                cx.fx.send(to(leader), Consensus::Reminder(named));
            }
        }
    }

    /// A cut may miss its block. If that block is late, the next follows too soon for word that leaves
    /// only at the commit (journal/bugs/slow-validators-delay-payments.md).
    pub fn vouch_ahead(
        &mut self,
        lane: ValidatorId,
        cut: Height,
        rounds: &Rounds,
        cx: &mut Context,
    ) {
        let leader = rounds.likely_leader(cut.next(), Round(0));
        if self.told_ahead.replace(leader) != Some(leader)
            && leader != lane
            && !self.told.contains(&leader)
        {
            name_batches(lane, cut, leader, cx);
        }
    }

    /// Sends `peer` those of this lane's batches that it lacks, once each.
    pub fn on_lacking(&mut self, peer: ValidatorId, mut named: Vec<u64>, cx: &mut Context) {
        named.truncate(MAX_WAITING);
        for (_, sent) in self.sent.iter_mut().filter(|(hash, _)| named.contains(&short(**hash))) {
            if sent.asked.insert(peer) {
                sent.written.remove(&peer);
            }
        }
        self.write(peer, &named, cx);
    }

    /// Sends `peer` those of this lane's batches that are `named`, unless its link has carried them.
    fn write(&mut self, peer: ValidatorId, named: &[u64], cx: &mut Context) {
        for (hash, sent) in self.sent.iter_mut().filter(|(hash, _)| named.contains(&short(**hash)))
        {
            if let Some(batch) = cx.batch_store.get(hash).filter(|_| sent.may_write(peer, cx)) {
                sent.written.insert(peer, cx.fx.now);
                cx.fx.send(to(peer), Consensus::Batch(batch.clone()));
            }
        }
    }
}

/// Asks `lane` for those of the batches that it has `named` again which are not here.
pub fn on_reminder(lane: ValidatorId, mut named: Vec<u64>, cx: &mut Context) {
    named.truncate(MAX_WAITING);
    named.retain(|it| cx.batch_store.get_short(*it).is_none());
    if !named.is_empty() {
        cx.fx.send(to(lane), Consensus::Lacking(named));
    }
}

fn name_batches(lane: ValidatorId, cut: Height, leader: ValidatorId, cx: &mut Context) {
    let own = Vec::from_iter(cx.batch_store.waiting_in(lane).map(|batch| short(batch.hash())));
    if !own.is_empty() && !cx.subscribers.is_direct(leader, Phase::cut(cut)) {
        cx.fx.send(to(leader), Consensus::Vouch(own));
    }
}
