//! Who takes part in the chain, as far as this node can tell. It is for people and alerts: no vote
//! rests on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Statement, ValidatorId};
use keyturn_consensus::VoteSet;

use super::Context;
use super::lateness::Stopwatch;
use super::tuning::{ROLL_CALL_EVERY, VOTED_LATELY_BLOCKS, stall_after};
use crate::Consensus;
use crate::effects::to;

/// Whether a member of the committee votes, and if not, what this node sees of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Attendance {
    Voting,
    Unlinked,
    /// It is linked, and nothing has come from it for seconds.
    Silent,
    /// It says that it does not vote.
    Abstaining,
    /// It has committed only up to this height.
    Behind(Height),
    /// It says that it votes, but its votes do not come, as when its disk hangs.
    NoVotes,
}

#[derive(Debug, Default, Clone, Copy)]
struct LastSeen {
    /// When a message last came over its own link, and when a vote did by any way.
    message: Duration,
    voted_at: Duration,
    vote: Height,
    pinged_at: Duration,
}

#[derive(Debug, Default)]
pub struct RollCall {
    seen: BTreeMap<ValidatorId, LastSeen>,
    next: Duration,
    pub members: Arc<BTreeMap<ValidatorId, Attendance>>,
    /// As `members`, with what has been [reviewed](Self::review) since the call.
    pub latest: Arc<BTreeMap<ValidatorId, Attendance>>,
    pub stopwatch: Stopwatch,
    pub stalled: bool,
    pub cut_off: bool,
}

impl RollCall {
    pub fn saw_message(&mut self, from: ValidatorId, now: Duration) {
        self.seen.entry(from).or_default().message = now;
    }

    pub fn saw_vote(&mut self, signer: ValidatorId, vote: &Statement, now: Duration) {
        self.stopwatch.saw_vote(signer, vote, now);
        let seen = self.seen.entry(signer).or_default();
        (seen.vote, seen.voted_at) = (seen.vote.max(vote.height), now);
    }

    /// Has the next [`Self::act`] work everything out anew.
    pub fn outdate(&mut self) {
        self.next = Duration::ZERO;
    }

    /// Looks again at a peer that has lost its link, or has said whether it votes. An operator's script
    /// asks who is missing as soon as it has stopped a node.
    pub fn review(&mut self, id: ValidatorId, open: Height, cx: &Context) {
        let seen = self.attendance_of(id, open, cx);
        if Some(id) != cx.lane() && self.latest.get(&id).is_some_and(|it| *it != seen) {
            Arc::make_mut(&mut self.latest).insert(id, seen);
        }
    }

    pub fn act(&mut self, open: &VoteSet, cx: &mut Context) {
        if !cx.fx.every(&mut self.next, ROLL_CALL_EVERY) {
            return;
        }
        self.stalled = cx.fx.now >= cx.peers.opened + stall_after(cx.pacemaker.block);
        let sees_votes = sees_votes(cx);
        for (id, link) in cx.peers.validators().filter(|_| !sees_votes) {
            self.seen.entry(id).or_default().vote = link.heard;
        }
        // A node that lacks its validator's keys may be a standby, and sees that validator as any other.
        let attendance = |id| match Some(id) == cx.lane() {
            true if cx.core.is_voting() => Attendance::Voting,
            true => Attendance::Abstaining,
            false => self.attendance_of(id, open.height, cx),
        };
        let members = open.committee.members.iter().map(|it| (it.id, attendance(it.id))).collect();
        if *self.members != members {
            self.members = Arc::new(members);
        }
        self.latest = self.members.clone();
        let is_unheard = |it: &Attendance| matches!(it, Attendance::Unlinked | Attendance::Silent);
        let unheard = self.members.iter().filter(|(_, it)| is_unheard(it)).map(|(id, _)| *id);
        self.cut_off = self.stalled && open.committee.is_quorum(open.committee.weight_of(unheard));
        self.ping_the_quiet(cx);
        let is_voter = |id: &ValidatorId| match Some(*id) == cx.lane() {
            true => cx.core.is_voting(),
            false => sees_votes && cx.peers.validator(*id).is_some_and(|link| link.voting),
        };
        self.stopwatch.advance(
            open.height,
            self.members.keys().copied().filter(is_voter),
            cx.fx.now,
        );
    }

    fn attendance_of(&self, id: ValidatorId, open: Height, cx: &Context) -> Attendance {
        let Some(link) = cx.peers.validator(id) else { return Attendance::Unlinked };
        let seen = self.seen.get(&id).copied().unwrap_or_default();
        // Whoever votes at a height that has stalled has at least skipped its first round.
        let lately = if self.stalled { open } else { open.back(VOTED_LATELY_BLOCKS) };
        let is_quiet = cx.fx.now
            >= seen.message.max(seen.voted_at).max(link.since) + stall_after(cx.pacemaker.block);
        // While the chain moves, a validator that does not vote has nothing to say.
        if is_quiet && (link.voting || self.stalled) {
            Attendance::Silent
        } else if !link.voting {
            Attendance::Abstaining
        } else if link.heard < lately {
            Attendance::Behind(link.heard.back(1))
        } else if seen.vote < lately && sees_votes(cx) {
            Attendance::NoVotes
        } else {
            Attendance::Voting
        }
    }

    /// In a stall, live peers may have nothing to say for seconds. Nor do batches say how far their lane is.
    /// Each is asked in time for its answer and no more often, since a slow one gets everybody's questions.
    fn ping_the_quiet(&mut self, cx: &mut Context) {
        let Some(long_ago) = cx.fx.now.checked_sub(stall_after(cx.pacemaker.block) / 2) else {
            return;
        };
        if cx.peers.opened > long_ago {
            return;
        }
        for (id, _) in cx.peers.validators() {
            let seen = self.seen.entry(id).or_default();
            let is_quiet = seen.message.max(seen.voted_at) <= long_ago;
            let seems_behind = matches!(self.members.get(&id), Some(Attendance::Behind(_)));
            if seen.pinged_at <= long_ago && (is_quiet || (self.stalled && seems_behind)) {
                seen.pinged_at = cx.fx.now;
                cx.fx.send(to(id), Consensus::ping());
            }
        }
    }
}

/// A node that sync serves is sent none, and goes by what its peers say of themselves.
fn sees_votes(cx: &Context) -> bool {
    cx.lane().is_some() && !cx.sources.is_behind()
}
