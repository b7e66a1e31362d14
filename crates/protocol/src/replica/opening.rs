//! Opens a height: its limits and pace, what waited for it, and the keys to sign with.

use std::sync::Arc;

use keyturn_chain::Height;
use keyturn_crypto::MissingKey;

use super::batch_timer::{self, BatchTimer};
use super::check::Unchecked;
use super::repair::Repair;
use super::rounds::Rounds;
use super::safety_rules::SigningIdentity;
use super::{Replica, Standing};
use crate::mempool::{Limits, PreVerifying};
use crate::{Peer, Record, Tip, To};

/// A voter asks one peer this often whether another process signs with its keys.
const TWIN_PROBE_BLOCKS: u64 = 4;
/// How often the executor hears of the peers that are not ahead.
const REMIND_BLOCKS: u64 = 16;

impl Replica {
    /// Opens the height after `tip`.
    pub(super) fn advance(&mut self, tip: Arc<Tip>) {
        let open = tip.height.next();
        let blocks = open.since(self.open_height());
        if blocks == 0 {
            return;
        }
        let cx = &mut self.cx;
        let closed = self.rounds.take().filter(|_| blocks == 1);
        let committed = closed.as_ref().and_then(|closed| closed.blocks.get(&tip.hash));
        cx.batch_store.advance(open, committed.map(Arc::as_ref));
        cx.peers.opened = cx.fx.now;
        cx.pre_verifying = PreVerifying::default();
        if open.0 % REMIND_BLOCKS < blocks {
            cx.peers.remind_executor(open, &mut cx.fx);
        }
        cx.limits = Limits::new(self.max_block_bytes, tip.schedule.committee_at(open));
        cx.own_lane.advance(open, &cx.batch_store, &cx.peers, cx.limits);
        cx.lead = batch_timer::lead(cx.peers.one_way(), cx.pacemaker.block);
        cx.pacemaker.advance(cx.fx.now, open, blocks, cx.lead);
        self.rounds = Some(Rounds::new(tip, cx));
        self.previous = closed;
        self.roll_call.outdate();
        (self.repair, self.batch_timer) = (Repair::default(), BatchTimer::SpreadFar);
        self.take_identity();
        self.restore_record();
        for (vote, proposed) in self.early.take(open) {
            self.consider(vote, proposed);
        }
        for answer in self.recovery.advance(open, &mut self.cx.fx) {
            let from = Peer::Validator(answer.report.signer);
            self.check(Some(from), Unchecked::Answer(Box::new(answer)));
        }
        self.announce(To::Guests);
        self.probe_for_twin(open);
    }

    fn probe_for_twin(&mut self, open: Height) {
        let Some(me) = self.cx.me.filter(|_| self.was_voting) else { return };
        // Validators probe at different heights and start at different peers.
        let turn = open.0 + u64::from(me.0);
        if turn.is_multiple_of(TWIN_PROBE_BLOCKS)
            && let Some(peer) = self.cx.peers.in_turn(turn / TWIN_PROBE_BLOCKS + u64::from(me.0))
        {
            self.recovery.ask(peer, &mut self.cx.fx);
        }
    }

    /// Takes up what an earlier life of this node stored for the open height.
    fn restore_record(&mut self) {
        let open = self.open_height();
        let reached: Vec<_> =
            self.recorded.extract_if(.., |entry| entry.height() <= open).collect();
        for entry in reached.into_iter().filter(|entry| entry.height() == open) {
            match (entry, &mut self.rounds) {
                (Record::Certificate(held), _) => self.check(None, Unchecked::Certificate(held)),
                (Record::Batch(_, batch), _) => self.cx.batch_store.restore(batch),
                (Record::Block(block), Some(rounds)) => {
                    rounds.blocks.add(block.header.hash(), block, open, self.cx.limits);
                }
                (Record::Block(_) | Record::Signed(_), _) => {}
            }
        }
    }

    /// Works out which keys this node can use at the open height.
    pub(super) fn take_identity(&mut self) {
        let Some(Rounds { vote_set, .. }) = &self.rounds else { return };
        let Some(member) = self.cx.me.and_then(|me| vote_set.committee.member(me)) else {
            (self.identity, self.has_lane) = (Err(Standing::NotAMember), false);
            return;
        };
        let signer = self.keyring.signer(&member.keys);
        self.has_lane = signer.is_ok();
        let mut schemes = vote_set.committee.suite.schemes().iter();
        self.identity = match (schemes.find(|&&scheme| member.keys.get(scheme).is_none()), signer) {
            (Some(&scheme), _) => Err(Standing::Unregistered(scheme)),
            (None, Err(MissingKey::Private(key))) => Err(Standing::MissingKey(key.scheme)),
            (None, Err(MissingKey::NoneRegistered)) => unreachable!("a suite has a scheme"),
            (None, Ok(signer)) => {
                let (network, committee) =
                    (*vote_set.schedule.network(), vote_set.committee.hash());
                Ok(SigningIdentity { id: member.id, network, committee, signer })
            }
        };
    }
}
