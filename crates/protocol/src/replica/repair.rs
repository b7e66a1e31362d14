//! Makes up for lost messages: a stalled node repeats itself and asks, and its peers answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Certificate, Height, Round, ValidatorId};
use keyturn_consensus::Certified;
use keyturn_crypto::Hash;
use keyturn_mempool::Limits;
use keyturn_mempool::short;

use super::Context;
use super::peers::Costly;
use super::rounds::Rounds;
use super::tuning::{
    ASK_CERTIFICATES_EVERY, MAX_REPEAT_PERIOD, MAX_TRICKLE, REPEAT_EVERY, max_certificates, silence,
};
use crate::effects::to;
use crate::{Block, Consensus, To, Want};

#[derive(Debug, Default)]
pub struct Repair {
    next_repeat: Duration,
    next_ask: Duration,
    asked: u64,
    /// Who has been sent each block or batch since the last repeat. Once for each name is enough.
    served: BTreeMap<(Hash, Name), BTreeSet<ValidatorId>>,
}

/// How a peer has asked for something. A batch that it asks for by a draft's short hash can overtake
/// its block and be dropped, so the peer may ask for it again by its whole hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Short,
    Whole,
}

impl Repair {
    /// Returns whether the node is stalled and should say again all that it has said.
    pub fn act(&mut self, rounds: &Rounds, cx: &mut Context) -> bool {
        if rounds.blocks.is_committing() {
            return false;
        }
        // While votes keep coming the network is slow, not lossy, and repeats would slow it more.
        let quiet_from = rounds.heard_at.clamp(cx.pacemaker.due, cx.pacemaker.due + MAX_TRICKLE);
        let stalls_at = quiet_from + cx.pacemaker.loss_timeout();
        let stalled = cx.fx.reached(stalls_at);
        // Validators that die in mid-vote can complete a certificate for some of their peers only. A
        // proposal proves that there is one, and the votes behind it would soon have come.
        let (ahead, to_prepared) = (rounds.leader_ahead(), cx.pacemaker.to_prepared.typical());
        let has_waited = cx.fx.reached(quiet_from + to_prepared)
            || (ahead.is_some() && cx.fx.reached(quiet_from + silence(to_prepared)));
        let is_behind = ahead.is_some() || rounds.vote_set.has_votes_ahead(rounds.round);
        // A voter whose links are no quorum forms no certificate, and a wait would lengthen the next wait.
        let must_ask = cx.core.is_voting() && !rounds.is_linked_to_a_quorum;
        let left_out = rounds.vote_set.certificates.committed().is_none()
            && ((is_behind && has_waited)
                || (must_ask && (is_behind || rounds.awaits_certificate())));
        if (stalled || left_out) && cx.fx.every(&mut self.next_ask, ASK_CERTIFICATES_EVERY) {
            self.ask(ahead, rounds, cx);
        }
        let repeats = cx.fx.reached(stalls_at + REPEAT_EVERY) && {
            let votes = cx.core.signed().count().max(1);
            cx.fx.every(&mut self.next_repeat, MAX_REPEAT_PERIOD.min(REPEAT_EVERY * votes as u32))
        };
        if repeats {
            self.served.clear();
            if cx.turns_to_guests() {
                cx.fx.send(To::Guests, want_certificates(rounds));
            }
        }
        repeats
    }

    /// Asks in turn, every other time a peer that is known to hold a certificate that is lacking.
    fn ask(&mut self, ahead: Option<ValidatorId>, rounds: &Rounds, cx: &mut Context) {
        self.asked += 1;
        let turn = self.asked / 2 + u64::from(cx.me.map_or(0, |me| me.0));
        let mut likely = rounds.vote_set.signers_ahead(rounds.round);
        likely.retain(|id| cx.peers.validator(*id).is_some());
        let likely = ahead.or_else(|| likely.get(turn as usize % likely.len().max(1)).copied());
        let peer = likely.filter(|_| self.asked % 2 == 1).or_else(|| cx.peers.in_turn(turn));
        if let Some(peer) = peer {
            cx.fx.send(to(peer), want_certificates(rounds));
        }
    }

    /// Sends `block`, and those of its batches whose short hashes are `lacking`.
    pub fn send_block(
        &mut self,
        asker: ValidatorId,
        block: &Arc<Block>,
        lacking: Vec<u64>,
        rounds: &Rounds,
        cx: &mut Context,
    ) {
        if self.served.entry((block.header.hash(), Name::Whole)).or_default().insert(asker) {
            cx.fx.send(to(asker), Consensus::Block(block.clone()));
            let lacking: BTreeSet<_> = lacking.into_iter().take(Limits::BATCHES).collect();
            for named in block.batches.iter().filter(|it| lacking.contains(&short(it.hash))) {
                self.send_batch(asker, named.hash, Name::Short, rounds, cx);
            }
        }
    }

    /// Sends those of a draft's `lacking` batches that are of this node's column.
    pub fn send_drafted(
        &mut self,
        asker: ValidatorId,
        lacking: Vec<u64>,
        rounds: &Rounds,
        cx: &mut Context,
    ) {
        for named in lacking.into_iter().take(Limits::BATCHES) {
            let is_near = |lane| cx.me.is_some_and(|me| cx.columns.is_shared(me, lane));
            if let Some(batch) = cx.batch_store.get_short(named).filter(|it| is_near(it.lane())) {
                self.send_batch(asker, batch.hash(), Name::Short, rounds, cx);
            }
        }
    }

    pub fn send_batch(
        &mut self,
        asker: ValidatorId,
        hash: Hash,
        name: Name,
        rounds: &Rounds,
        cx: &mut Context,
    ) {
        let Some(batch) = cx.batch_store.get(&hash).cloned() else { return };
        // The asker will have it from another holder before a copy could leave here.
        if cx.queues.is_stuck_since(asker, cx.fx.now.saturating_sub(cx.pacemaker.block)) {
            return;
        }
        if self.served.entry((hash, name)).or_default().insert(asker) {
            if Some(batch.lane()) != cx.me && !cx.is_backlogged() {
                cx.health.on_asked(batch.lane(), asker, &rounds.vote_set.committee);
            }
            cx.fx.send(to(asker), Consensus::Batch(batch));
        }
    }
}

fn want_certificates(Rounds { vote_set, .. }: &Rounds) -> Consensus {
    Consensus::Want(Want::Certificates {
        height: vote_set.height,
        prepared: vote_set.certificates.prepared().map(|(round, _)| round).collect(),
        skipped: vote_set.certificates.skipped().collect(),
    })
}

pub fn send_certificates(
    asker: ValidatorId,
    height: Height,
    prepared: &[Round],
    skipped: &[Round],
    rounds: &Rounds,
    cx: &mut Context,
) {
    let peer = crate::Peer::Validator(asker);
    if height != rounds.vote_set.height
        || !cx.peers.may_answer(peer, Costly::Certificates, cx.fx.now)
    {
        return;
    }
    let lacks = |held: &&Certified| match held.statement.ballot {
        Ballot::Skip => !skipped.contains(&held.statement.round),
        _ => !prepared.contains(&held.statement.round),
    };
    let held = rounds.vote_set.certificates.of_rounds();
    let signers = held.iter().map(|it| it.signers.len()).max().unwrap_or(1);
    let lacking = held.into_iter().filter(lacks).take(max_certificates(signers));
    let certificates: Vec<_> = match rounds.vote_set.certificates.committed() {
        Some((_, committed)) => vec![committed],
        None => lacking.collect(),
    };
    for held in certificates {
        cx.fx.send(To::One(peer), Consensus::Certificate(Arc::new(Certificate::clone(held))));
    }
}
