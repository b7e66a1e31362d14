//! Takes in what relays bring, and what peers ask of this node as a relay.

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};

use super::is_relayed;
use crate::replica::Replica;
use crate::replica::check::Proposed;
use crate::replica::effects::to;
use crate::replica::receive::is_oversized;
use crate::replica::tuning::RELAYED_AHEAD_BLOCKS;
use crate::{Consensus, Draft, Event, Feed, Peer, Proposal};

impl Replica {
    /// Whether `relay` was asked for what `sender` says at this height and round.
    fn takes_from(&self, relay: ValidatorId, sender: ValidatorId, at: (Height, Round)) -> bool {
        let committee = self.rounds.as_ref().map(|rounds| &rounds.vote_set.committee);
        self.cx.sources.accepts(relay, sender)
            && committee.is_some_and(|committee| committee.member(sender).is_some())
            && at.0 <= self.open_height() + RELAYED_AHEAD_BLOCKS
            && is_relayed(at.1)
    }

    fn receive_relayed(&mut self, relay: ValidatorId, vote: Vote, proposed: Option<Proposed>) {
        let Statement { height, round, ballot } = vote.statement;
        if is_oversized(&vote, proposed.as_ref().map(|it| &*it.block))
            || matches!(ballot, Ballot::Propose { .. }) != proposed.is_some()
        {
            let cause = "a vote that is never relayed";
            return self.cx.fx.event(Event::Misbehaved(Peer::Validator(relay), cause));
        }
        if self.takes_from(relay, vote.signer, (height, round)) {
            self.note_voter(&vote, Some(relay));
            self.consider(vote, proposed);
        }
    }

    pub(in crate::replica) fn receive_relayed_votes(
        &mut self,
        relay: ValidatorId,
        votes: Vec<Vote>,
    ) {
        votes.into_iter().for_each(|vote| self.receive_relayed(relay, vote, None));
    }

    pub(in crate::replica) fn receive_relayed_proposal(
        &mut self,
        relay: ValidatorId,
        proposal: Proposal,
    ) {
        let (vote, proposed) = self.time_proposal(proposal);
        self.receive_relayed(relay, vote, Some(proposed));
    }

    pub(in crate::replica) fn receive_relayed_draft(
        &mut self,
        relay: ValidatorId,
        leader: ValidatorId,
        draft: Draft,
    ) {
        if self.takes_from(relay, leader, (draft.height, draft.round)) {
            self.note_draft(leader, draft);
        }
    }

    pub(in crate::replica) fn receive_feed(&mut self, peer: ValidatorId, feed: Feed) {
        let cx = &mut self.cx;
        let was_direct = cx.subscribers.is_direct(peer);
        cx.subscribers.set(peer, feed, &mut cx.fx);
        cx.sources.on_feed(peer, feed, &mut cx.fx);
        if feed == Feed::Own
            && !was_direct
            && cx.subscribers.may_repeat(peer, cx.core.signed().count())
        {
            // The peer may have asked because it is stuck at the height that this node has just left.
            for vote in cx.core.last_commits().filter(|_| self.was_voting) {
                cx.fx.send_after_sync(to(peer), Consensus::Vote(vote.clone()));
            }
            self.repeat_votes_to(peer);
        }
    }
}
