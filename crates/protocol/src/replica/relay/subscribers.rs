//! What each peer wants from this node, and what it passes on to those that want its column.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_ledger::Leaders;

use super::{Columns, is_relayed};
use crate::mempool::Limits;
use crate::replica::effects::{Effects, to};
use crate::replica::peers::Peers;
use crate::replica::tuning::{
    BUNDLES_A_PHASE, MAX_RELAYED_A_SIGNER, MAX_SIGNATURE_BYTES, SPARE_WAITS, max_subscribers,
};
use crate::{Consensus, Draft, Feed, Proposal};

/// With the longest signatures that liars can send, this many stay under 4 MiB, which every link
/// takes. A longer message would get an honest relay's link closed.
const MAX_BUNDLE_VOTES: usize = (3 << 20) / MAX_SIGNATURE_BYTES;

/// What a leader sends in a round, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lead {
    Draft,
    Proposal,
}

type Step = (Height, Round, Lead);

#[derive(Debug, Default)]
pub struct Subscribers {
    me: Option<ValidatorId>,
    columns: Columns,
    open: Height,
    leaders: Option<Leaders>,
    /// How long it gathers votes for one message.
    wait: Duration,
    /// The peers that want this node's whole column, and those that want nothing.
    of_column: BTreeSet<ValidatorId>,
    of_nothing: BTreeSet<ValidatorId>,
    /// What was last sent again to each peer: a height, and the number of this node's votes there.
    repeated: BTreeMap<ValidatorId, (Height, usize)>,
    /// The open height at which each peer last got all that is held.
    replayed: BTreeMap<ValidatorId, Height>,
    /// The column's votes of the heights beside the open one, and each member's last two messages
    /// as a leader. They are for a peer that subscribes late.
    held: BTreeMap<ValidatorId, Vec<Vote>>,
    led: BTreeMap<ValidatorId, Vec<(Step, Consensus)>>,
    /// The votes for the next message, and how many of them were not spare when they came.
    waiting: Vec<Vote>,
    needed: usize,
    due: Option<Duration>,
}

impl Subscribers {
    pub fn advance(
        &mut self,
        (open, columns): (Height, Columns),
        me: Option<ValidatorId>,
        wait: Duration,
    ) {
        (self.open, self.columns, self.me, self.wait) = (open, columns, me, wait);
        self.held
            .values_mut()
            .for_each(|held| held.retain(|it| it.statement.height.next() >= open));
        self.led.values_mut().for_each(|led| led.retain(|((height, ..), _)| *height >= open));
    }

    /// Follows [`Self::advance`], and passes on what the leaders sent before their height opened here.
    pub fn set_leaders(&mut self, leaders: Leaders, fx: &mut Effects) {
        self.leaders = Some(leaders);
        for message in self.said_by_leaders() {
            self.of_column.iter().for_each(|&peer| fx.send(to(peer), message.clone()));
        }
    }

    fn leads(&self, sender: ValidatorId, (height, round, _): Step) -> bool {
        height == self.open && self.leaders.as_ref().is_some_and(|it| it.of(round) == sender)
    }

    /// The held drafts and proposals of the open height that came from its leaders.
    fn said_by_leaders(&self) -> impl Iterator<Item = &Consensus> {
        let held =
            self.led.iter().flat_map(|(sender, led)| led.iter().map(move |it| (*sender, it)));
        held.filter(|(sender, (step, _))| self.leads(*sender, *step)).map(|(_, (_, said))| said)
    }

    pub fn set(&mut self, peer: ValidatorId, feed: Feed, fx: &mut Effects) {
        self.of_column.remove(&peer);
        self.of_nothing.remove(&peer);
        match feed {
            // One that is turned away finds its votes missing, and asks elsewhere.
            Feed::Column(from) if self.of_column.len() < max_subscribers(self.columns.count) => {
                self.of_column.insert(peer);
                self.replay(peer, from, fx);
            }
            Feed::Nothing => drop(self.of_nothing.insert(peer)),
            Feed::Start | Feed::Own | Feed::Column(_) => {}
        }
    }

    /// Sends what `peer` has missed of the height `from` and later ones, once a height.
    fn replay(&mut self, peer: ValidatorId, from: Height, fx: &mut Effects) {
        if self.replayed.insert(peer, self.open) == Some(self.open) {
            return;
        }
        for message in self.said_by_leaders().filter(|_| self.open >= from) {
            fx.send(to(peer), message.clone());
        }
        let votes = self.held.values().flatten().filter(|vote| vote.statement.height >= from);
        send_votes(votes.cloned().collect(), &BTreeSet::from([peer]), fx);
    }

    /// Whether a peer that asks for this node's `count` votes has not been sent just those before.
    pub fn may_repeat(&mut self, peer: ValidatorId, count: usize) -> bool {
        self.repeated.insert(peer, (self.open, count)) != Some((self.open, count))
    }

    /// How much later a vote may come through a relay than it would directly.
    pub fn longest_wait(&self) -> Duration {
        self.wait * u32::from(self.columns.are_in_use)
    }

    pub fn is_direct(&self, peer: ValidatorId) -> bool {
        !self.of_column.contains(&peer) && !self.of_nothing.contains(&peer)
    }

    /// The peers that get what this node says in `round` directly, farthest first, unless that is
    /// all of them.
    pub fn direct(&self, round: Round, peers: &Peers) -> Option<Vec<ValidatorId>> {
        if !is_relayed(round) || (self.of_column.is_empty() && self.of_nothing.is_empty()) {
            return None;
        }
        let mut direct: Vec<_> = peers.validators().filter(|(id, _)| self.is_direct(*id)).collect();
        direct.sort_by_key(|(_, link)| Reverse(link.round_trip));
        Some(direct.into_iter().map(|(id, _)| id).collect())
    }

    fn carries(&self, sender: ValidatorId, height: Height, round: Round) -> bool {
        self.columns.are_in_use
            && is_relayed(round)
            && self.me.is_some_and(|me| self.columns.is_shared(sender, me))
            && (self.open.back(1)..=self.open.next()).contains(&height)
    }

    /// Takes a vote that has come from its signer, or from this node's own disk. It `is_spare` if
    /// this node has enough others.
    pub fn offer_vote(&mut self, vote: &Vote, is_spare: bool, now: Duration) {
        let Statement { height, round, ballot } = vote.statement;
        if matches!(ballot, Ballot::Propose { .. }) || !self.carries(vote.signer, height, round) {
            return;
        }
        let held = self.held.entry(vote.signer).or_default();
        if held.len() < MAX_RELAYED_A_SIGNER && held.iter().all(|it| it.statement != vote.statement)
        {
            held.push(vote.clone());
            self.waiting.push(vote.clone());
            self.needed += usize::from(!is_spare);
            let wait = match is_spare {
                true => self.wait * SPARE_WAITS,
                false if self.needed * BUNDLES_A_PHASE >= self.columns.length() => Duration::ZERO,
                false => self.wait,
            };
            self.due = Some(self.due.unwrap_or(Duration::MAX).min(now + wait));
        }
    }

    /// This node has just got enough votes for a certificate, so its subscribers nearly have.
    pub fn hurry(&mut self, now: Duration) {
        if self.needed > 0 {
            self.due = Some(now);
        }
    }

    pub fn offer_draft(&mut self, leader: ValidatorId, draft: &Draft, fx: &mut Effects) {
        if draft.batches.len() <= Limits::BATCHES {
            let relayed = || Consensus::RelayedDraft(leader, draft.clone());
            self.pass_on(leader, (draft.height, draft.round, Lead::Draft), relayed, fx);
        }
    }

    pub fn offer_proposal(&mut self, proposal: &Proposal, fx: &mut Effects) {
        let Vote { signer, statement: Statement { height, round, ballot }, .. } = proposal.vote;
        if matches!(ballot, Ballot::Propose { .. }) {
            let relayed = || Consensus::RelayedProposal(proposal.clone());
            self.pass_on(signer, (height, round, Lead::Proposal), relayed, fx);
        }
    }

    /// Sends a leader's message at once, and once a step. One for the next height waits until that
    /// is open here, since only then are its leaders known.
    fn pass_on(
        &mut self,
        leader: ValidatorId,
        step: Step,
        relayed: impl FnOnce() -> Consensus,
        fx: &mut Effects,
    ) {
        if !self.carries(leader, step.0, step.1) {
            return;
        }
        let leads = self.leads(leader, step);
        let led = self.led.entry(leader).or_default();
        if step.0 >= self.open && led.last().is_none_or(|(last, _)| *last < step) {
            let message = relayed();
            if leads {
                self.of_column.iter().for_each(|&peer| fx.send(to(peer), message.clone()));
            }
            led.drain(..led.len().saturating_sub(1));
            led.push((step, message));
        }
    }

    pub fn act(&mut self, fx: &mut Effects) {
        if self.due.take_if(|due| fx.reached(*due)).is_some() {
            self.needed = 0;
            send_votes(std::mem::take(&mut self.waiting), &self.of_column, fx);
        }
    }
}

fn send_votes(mut votes: Vec<Vote>, peers: &BTreeSet<ValidatorId>, fx: &mut Effects) {
    while !votes.is_empty() {
        let rest = votes.split_off(votes.len().min(MAX_BUNDLE_VOTES));
        let bundle = Arc::new(std::mem::replace(&mut votes, rest));
        peers.iter().for_each(|&peer| fx.send(to(peer), Consensus::Relayed(bundle.clone())));
    }
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::Signatures;

    use super::*;
    use crate::Message;

    #[test]
    fn liars_cannot_make_a_relay_send_a_message_that_is_too_long_for_a_link() {
        let (open, me, peer) = (Height(5), ValidatorId(0), ValidatorId(1));
        let columns = Columns { count: 19, members: 1024, are_in_use: true };
        let (mut subscribers, mut fx) = (Subscribers::default(), Effects::default());
        subscribers.advance((open, columns), Some(me), Duration::ZERO);
        for signer in (19..1024).step_by(19).map(ValidatorId) {
            for block in 0..100 {
                let ballot = Ballot::Prepare(keyturn_crypto::Hash([block; 32]));
                let statement = Statement { height: open, round: Round(0), ballot };
                let signatures = Signatures(vec![0; MAX_SIGNATURE_BYTES]);
                subscribers.offer_vote(&Vote { signer, statement, signatures }, false, fx.now);
            }
        }
        subscribers.set(peer, Feed::Column(open), &mut fx);
        subscribers.act(&mut fx);
        let length = |message: &Message| borsh::object_length(message).unwrap();
        let lengths: Vec<_> = fx.ready.outbox.iter().map(|it| length(&it.message)).collect();
        assert!(lengths.len() > 2 && lengths.iter().all(|it| *it < 4 << 20), "{lengths:?}");
    }
}
