//! Reports ready for the next committee, and accepts or declines it once a cut-off has made it the candidate.

use keyturn_chain::control::{Control, Notice, Request};
use keyturn_consensus::{NextSeat, Standing};
use keyturn_crypto::{Hash, PublicKey};
use keyturn_governance::Summons;

use super::Replica;
use super::peers::Link;
use crate::Offer;

/// What this process has said to candidates.
#[derive(Debug, Default)]
pub(super) struct Answers {
    last: Option<Notice>,
    /// The last candidate that it has ever accepted.
    accepted: Option<Hash>,
}

impl Replica {
    pub(super) fn report_ready(&mut self, Offer { control, seat }: Offer) {
        let core = &self.cx.core;
        match &control.request {
            Request::Ready(report) if !core.can_pledge(seat, &report.keys) => tracing::warn!(
                standing = ?core.standing(),
                record_lost = core.is_record_lost(),
                keys = ?Vec::from_iter(report.keys.iter().map(ToString::to_string)),
                "this node does not report ready, since it could not vote at the activation"
            ),
            _ => self.offer_own(control),
        }
    }

    pub(super) fn answer_candidate(&mut self, summons: &Summons) {
        let Some(accepts) = self.would_accept(summons) else { return };
        let Some((notice, keys)) =
            summons.answer(accepts, self.cx.core.seat_id(), self.answers.last)
        else {
            return;
        };
        if !summons.is_able {
            tracing::warn!(
                "this node declines the next committee, since it lacks a key or the protocol \
                 version of it, cannot write its home, or lacks the log of references"
            );
        }
        self.answers.last = Some(notice);
        if accepts {
            self.answers.accepted = Some(summons.candidate());
        }
        self.cx.send_notice(notice.word, Some(keys));
    }

    /// Whether this node accepts or declines, unless it stays silent.
    fn would_accept(&self, summons: &Summons) -> Option<bool> {
        // Only a node that votes declines. A standby or a forgotten copy may lack keys that it has.
        let decline =
            (self.cx.core.standing() == Standing::Voting && !summons.is_new_seat).then_some(false);
        if !summons.is_able {
            return decline;
        }
        let seat = if summons.is_new_seat { NextSeat::New } else { NextSeat::Kept };
        let keys = Vec::from_iter(summons.coming.iter().map(PublicKey::fingerprint));
        if !self.cx.core.can_pledge(seat, &keys) {
            return None;
        }
        let has_accepted = self.answers.accepted == Some(summons.candidate());
        // A machine that a validator has left says under the same name that it does not vote.
        let votes = |link: &Link| link.voting || link.voted.next() >= self.open_height();
        let unreached =
            summons.unreached(has_accepted, |id| self.cx.peers.validator(id).map(votes));
        if unreached.is_empty() {
            return Some(true);
        }
        tracing::warn!(
            lacking = ?Vec::from_iter(unreached.iter().map(|id| id.0)),
            "this node does not accept the next committee, since it has links to too few of its \
             members; if that lasts, have them list this node, or add their addresses to `peers`"
        );
        // It takes back an acceptance of its own. After a restart, its links are still coming up.
        has_accepted.then_some(false)
    }

    /// Sends a control message that this node has signed by itself.
    pub(super) fn offer_own(&mut self, control: Control) {
        self.flow.controls.add(vec![control], self.cx.limits);
    }
}
