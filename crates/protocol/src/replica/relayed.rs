//! Takes in what relays bring, and what peers ask of this node as a relay.

use keyturn_chain::{Ballot, ValidatorId, Vote};
use keyturn_mempool::{AHEAD_BLOCKS, short};

use super::Replica;
use super::check::Proposed;
use super::receive::is_oversized;
use super::rounds::Rounds;
use super::tuning::FAR_BEHIND_BLOCKS;
use crate::broadcast::{Haste, Item, Phase, Step, is_relayed};
use crate::effects::to;
use crate::{Consensus, Event, Feed, Peer};

impl Replica {
    /// Passes on a draft or proposal that has come from its origin, unless that does not lead its round.
    pub(super) fn relay_lead(&mut self, item: Item) {
        let Some(rounds) = &self.rounds else { return };
        let Phase { height, round, .. } = item.phase();
        if rounds.likely_leader(height, round) == item.origin() {
            self.cx.subscribers.offer(item, Haste::AtOnce, self.cx.fx.now);
        }
    }

    pub(super) fn receive_relayed(&mut self, relay: ValidatorId, items: &[Item]) {
        self.cx.sources.remind(relay, &mut self.cx.fx);
        for item in items {
            let (origin, phase) = (item.origin(), item.phase());
            let committee = self.rounds.as_ref().map(|rounds| &rounds.vote_set.committee);
            // What is far ahead is dropped, so that a forged vote is soon found out.
            let reach = if phase.step == Step::Batch { AHEAD_BLOCKS } else { FAR_BEHIND_BLOCKS };
            let is_asked = self.cx.sources.accepts(relay, origin)
                && phase.height <= self.open_height() + self.cx.tempo().heights(reach)
                && is_relayed(phase.round);
            let is_awaited = |it: &Rounds| it.is_reassurance(relay, item, &self.cx);
            if committee.is_none_or(|committee| committee.member(origin).is_none())
                || !(is_asked || self.rounds.as_ref().is_some_and(is_awaited))
            {
                continue;
            }
            self.cx.sources.saw_relayed(item, relay, self.cx.fx.now);
            match item.clone() {
                Item::Batch(batch) => self.receive_batch(relay, true, batch),
                Item::Draft(leader, draft) => self.note_draft(leader, draft),
                Item::Vote(vote) => self.receive_relayed_vote(relay, vote, None),
                Item::Proposal(proposal) => {
                    let (vote, proposed) = self.time_proposal(proposal);
                    self.receive_relayed_vote(relay, vote, Some(proposed));
                }
            }
        }
    }

    fn receive_relayed_vote(&mut self, relay: ValidatorId, vote: Vote, proposed: Option<Proposed>) {
        if is_oversized(&vote, proposed.as_ref().map(|it| &*it.block))
            || matches!(vote.statement.ballot, Ballot::Propose { .. }) != proposed.is_some()
        {
            let cause = "a vote that is never relayed";
            return self.cx.fx.event(Event::Misbehaved(Peer::Validator(relay), cause));
        }
        self.note_voter(&vote, Some(relay));
        self.consider(vote, proposed);
    }

    pub(super) fn receive_feed(&mut self, peer: ValidatorId, mut feed: Feed) {
        // A peer that sync has brought to the tip cannot say which batches that block has used up.
        if let (Feed::Column { from, but }, Some(open), Some(last)) =
            (&mut feed, &self.rounds, &self.previous)
            && *from >= open.vote_set.height
            && let Some(block) = last.blocks.get(&open.tip.hash)
        {
            but.extend(block.batches.iter().map(|named| short(named.hash)));
        }
        if feed == Feed::Heights {
            // All of a validator's processes get the same feed, so a copy must not starve one that votes.
            let since = self.open_height().back(FAR_BEHIND_BLOCKS);
            if self.cx.peers.validator(peer).is_some_and(|link| link.voted > since) {
                return;
            }
            self.announce(to(peer));
        }
        let cx = &mut self.cx;
        let voting = Phase { step: Step::Prepare, ..Phase::default() };
        let was_direct = cx.subscribers.is_direct(peer, voting);
        cx.subscribers.set(peer, &feed, &mut cx.fx);
        cx.sources.on_feed(peer, !cx.reads_new_messages(peer), &feed, &mut cx.fx);
        // A standby that takes over is no new peer while the other node's link is still open.
        if feed == Feed::Start {
            cx.clocks.greet(peer);
        }
        if matches!(feed, Feed::Own | Feed::Votes)
            && !was_direct
            && cx.subscribers.may_repeat(peer, cx.core.signed().count())
        {
            // The peer may have asked because it is stuck at the height that this node has just left.
            let is_behind = cx.peers.validator(peer).is_some_and(|it| it.voted < cx.core.height());
            for vote in cx.core.last_commits().filter(|_| self.was_voting && is_behind) {
                cx.fx.send_after_sync(to(peer), Consensus::Vote(vote.clone()));
            }
            self.repeat_votes_to(peer);
        }
    }
}
