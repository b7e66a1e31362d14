//! Whom a node asks for the answers that its core needs after a start, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};
use keyturn_consensus::{Answer, Report, VerifiedAnswer, VoteSet};

use super::Context;
use super::tuning::{
    INQUIRE_EVERY, INQUIRE_WHILE_VOTING_EVERY, MAX_ANSWERS_OWED, MAX_SHOWN_ONCE_SETTLED,
    TWIN_PROBE_BLOCKS, inquiry_time,
};
use crate::Consensus;
use crate::effects::to;

#[derive(Debug, Default)]
pub struct Inquiries {
    /// Each peer's latest answer from a height that this node has not reached. Such a height is a
    /// mere claim, so the answer waits until sync has proved it.
    unproved: BTreeMap<ValidatorId, Box<Answer>>,
    /// These wait for the end of a group of inputs, which may show that the chain has moved on.
    pub verified: Vec<VerifiedAnswer>,
    /// How many answers each peer may still send as a voter, and apart from those as a process that does not
    /// vote. A machine that it has left answers too.
    owed: BTreeMap<(ValidatorId, bool), u32>,
    next: Duration,
    /// Nothing brings the next inquiry before this, so that a large committee can answer the last.
    paused_until: Duration,
    /// The attempt that was last put to the peers.
    attempt: u64,
    /// Whether a node with no lane, and so few links, takes its peers' word that it has caught up.
    pub is_vouched_for: bool,
}

impl Inquiries {
    pub fn ask(&mut self, peer: ValidatorId, cx: &mut Context) {
        for voting in [false, true] {
            let owed = self.owed.entry((peer, voting)).or_default();
            *owed = (*owed + 1).min(MAX_ANSWERS_OWED);
        }
        cx.fx.send(to(peer), Consensus::Inquiry(cx.core.inquiry()));
    }

    /// Returns the answer if it is owed, and can be verified now.
    pub fn receive(&mut self, answer: Box<Answer>, cx: &Context) -> Option<Box<Answer>> {
        let Report { signer, open_height, voting, ref shown, .. } = answer.report;
        let most = if cx.core.is_settled() { MAX_SHOWN_ONCE_SETTLED } else { Report::MAX_SHOWN };
        if !cx.core.inquiry().is_answered_by(&answer.report) || shown.len() > most {
            return None;
        }
        *self.owed.get_mut(&(signer, voting)).filter(|owed| **owed > 0)? -= 1;
        if open_height <= cx.core.height() {
            return Some(answer);
        }
        // The earliest answers give the earliest height to sign from.
        if self.unproved.get(&signer).is_none_or(|held| !held.report.voting) {
            self.unproved.insert(signer, answer);
        }
        None
    }

    /// Notes that the chain has moved to `open`, and returns the answers that can be verified now.
    pub fn advance(&mut self, open: Height, cx: &mut Context) -> Vec<Answer> {
        if (cx.core.is_caught_up() || cx.core.is_voting()) && is_urgent(cx) {
            // It may be waiting for answers from this very height.
            self.next = cx.fx.now;
        }
        self.probe_for_twin(open, cx);
        let proved = self.unproved.extract_if(.., |_, held| held.report.open_height <= open);
        let proved = Vec::from_iter(proved.map(|(_, answer)| *answer));
        if !proved.is_empty() && !cx.core.is_caught_up() {
            // Their signers would be asked again before these are verified.
            self.next = cx.fx.now + INQUIRE_EVERY;
        }
        proved
    }

    fn probe_for_twin(&mut self, open: Height, cx: &mut Context) {
        let Some(me) = cx.me.filter(|_| cx.core.is_voting()) else { return };
        // Validators probe at different heights and start at different peers.
        let turn = open.0 + u64::from(me.0);
        if turn.is_multiple_of(TWIN_PROBE_BLOCKS)
            && let Some(peer) = cx.peers.in_turn(turn / TWIN_PROBE_BLOCKS + u64::from(me.0))
        {
            self.ask(peer, cx);
        }
    }

    pub fn act(&mut self, open: &VoteSet, stalled: bool, cx: &mut Context) {
        if cx.lane().is_none() && !self.is_vouched_for {
            self.is_vouched_for = cx.core.is_caught_up() || has_passed_its_few_peers(open, cx);
        }
        // A validator that lacks its keys goes on asking, so that it can sign once it has them.
        if cx.core.is_settled() || (self.is_vouched_for && cx.me.is_none()) {
            return;
        }
        let attempt = cx.core.inquiry().attempt;
        if std::mem::replace(&mut self.attempt, attempt) != attempt {
            self.next = cx.fx.now;
        }
        let period = if is_urgent(cx) { INQUIRE_EVERY } else { INQUIRE_WHILE_VOTING_EVERY };
        if !cx.fx.reached(self.paused_until) || !cx.fx.every(&mut self.next, period) {
            return;
        }
        if stalled {
            // The chain is not getting to the heights that these claim, so make room for new ones.
            self.unproved.clear();
        }
        let waits = |peer: &_| self.unproved.get(peer).is_some_and(|held| held.report.voting);
        let linked = cx.peers.validators().map(|(peer, _)| peer);
        let awaited: Vec<_> = linked.filter(|peer| cx.core.awaits(*peer) && !waits(peer)).collect();
        let each = inquiry_time(cx.core.suite().map(|it| it.signing_time()).unwrap_or_default());
        let takes = each * awaited.len() as u32;
        if takes > INQUIRE_EVERY {
            self.paused_until = cx.fx.now + takes;
        }
        awaited.into_iter().for_each(|peer| self.ask(peer, cx));
    }
}

/// Whether the node waits for answers to vote, to serve clients, or to clear its mark of a lost record.
fn is_urgent(cx: &Context) -> bool {
    !cx.core.is_voting() || !cx.core.is_caught_up() || cx.core.is_record_lost()
}

/// A follower or a standby may get no quorum of answers. Then it goes by most of its peers that vote, once
/// a quorum has certified the very height at which they said so. If its peers could give it that quorum,
/// those must also weigh a third.
fn has_passed_its_few_peers(VoteSet { committee, height, .. }: &VoteSet, cx: &Context) -> bool {
    let voting = || cx.peers.validators().filter(|(_, link)| link.voting);
    let passed = || voting().filter(|(_, link)| link.voting_since.is_some_and(|it| it < *height));
    let weight = committee.weight_of(passed().map(|(id, _)| id));
    2 * passed().count() > voting().count()
        && !cx.core.is_superseded()
        && !(committee.is_quorum(committee.weight_of(voting().map(|(id, _)| id)))
            && weight.is_under_a_third_of(committee.total_weight()))
}
