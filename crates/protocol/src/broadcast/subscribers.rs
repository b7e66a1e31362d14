//! What each peer wants from this node, and what it passes on to those that want its column.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::Suite;
use keyturn_governance::Leaders;

use super::{Columns, Item, Phase, Step, is_relayed};
use crate::effects::{Effects, to};
use crate::{Consensus, Feed};

/// A message takes no further item once it is this long. With the longest item it then stays under the
/// 4 MiB that every link takes.
const FULL_BUNDLE_BYTES: usize = 1 << 20;
/// A relay sends once it has gathered this part of its column's items, or the last of them.
const BUNDLES_A_PHASE: usize = 3;

/// What is passed on of one origin's drafts, proposals and votes for one height. That is a vote in the
/// largest suite of its kind for each phase of the relayed rounds, and the lead of one of them.
fn statement_bytes(has_long_votes: bool) -> usize {
    match has_long_votes {
        true => 2 * Leaders::FAST_ROUNDS.0 as usize * Suite::LONGEST_VOTE + (64 << 10),
        false => 128 << 10,
    }
}

/// How long an item may wait for company.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    AtOnce,
    /// The block waits for it, among many like it.
    Soon,
    /// Nothing waits for it yet, or any longer.
    Spare,
}

#[derive(Debug, Default)]
pub struct Subscribers {
    /// Whether the suite has a hash-based scheme.
    pub has_long_votes: bool,
    /// How many of its column's members vote, this node among them.
    pub live: usize,
    me: Option<ValidatorId>,
    columns: Columns,
    open: Height,
    /// How long it gathers items for one message.
    wait: Duration,
    /// The peers that want this node's whole column, that want only its own votes, and that want nothing.
    /// The first are in the order of their requests.
    of_column: Vec<ValidatorId>,
    of_votes: BTreeSet<ValidatorId>,
    of_nothing: BTreeSet<ValidatorId>,
    /// Those of the last that want to hear of each block.
    of_heights: BTreeSet<ValidatorId>,
    /// How many should want the column.
    places: usize,
    /// What was last sent again to each peer: a height, and the number of this node's votes there.
    repeated: BTreeMap<ValidatorId, (Height, usize)>,
    /// The open height at which each peer last got all that is held.
    replayed: BTreeMap<ValidatorId, Height>,
    /// The column's items of the heights beside the open one, for a peer that subscribes late.
    held: BTreeMap<(Height, ValidatorId), Held>,
    /// The items for the next message, and how many of them are not spare.
    waiting: Vec<Item>,
    needed: usize,
    due: Option<Duration>,
}

/// What one origin has sent for one height.
#[derive(Debug, Default)]
struct Held {
    items: Vec<Item>,
    statement_bytes: usize,
}

impl Subscribers {
    pub fn advance(
        &mut self,
        (open, columns): (Height, Columns),
        me: Option<ValidatorId>,
        wait: Duration,
    ) {
        (self.open, self.columns, self.me, self.wait) = (open, columns, me, wait);
        self.held.retain(|(height, _), _| height.next() >= open);
    }

    /// Its link carries the column once for each subscriber, and only it knows how many there are. So it
    /// asks those beyond its `places` to go elsewhere.
    pub fn set_places(&mut self, places: usize, fx: &mut Effects) {
        self.places = places;
        self.of_column.iter().skip(places).for_each(|&peer| fx.send(to(peer), Consensus::Crowded));
    }

    pub fn set(&mut self, peer: ValidatorId, feed: &Feed, fx: &mut Effects) {
        self.of_column.retain(|id| *id != peer);
        self.of_votes.remove(&peer);
        self.of_nothing.remove(&peer);
        self.of_heights.remove(&peer);
        match feed {
            // One that is turned away finds its items missing, and asks elsewhere.
            Feed::Column { from, but } if self.of_column.len() < self.columns.max_subscribers() => {
                self.of_column.push(peer);
                self.replay(peer, *from, but, fx);
                if self.of_column.len() > self.places {
                    fx.send(to(peer), Consensus::Crowded);
                }
            }
            Feed::Votes => drop(self.of_votes.insert(peer)),
            Feed::Nothing => drop(self.of_nothing.insert(peer)),
            Feed::Heights => {
                self.of_nothing.insert(peer);
                self.of_heights.insert(peer);
            }
            Feed::Start | Feed::Own | Feed::Column { .. } => {}
        }
    }

    /// The validators that follow the chain by sync.
    pub fn followers(&self) -> &BTreeSet<ValidatorId> {
        &self.of_heights
    }

    /// Sends what `peer` has missed for the block at `from` and later ones, once a height.
    fn replay(&mut self, peer: ValidatorId, from: Height, but: &[u64], fx: &mut Effects) {
        if self.replayed.insert(peer, self.open) == Some(self.open) {
            return;
        }
        let but = BTreeSet::from_iter(but);
        let is_missed = |item: &&Item| match item.short_hash() {
            Some(short) => item.phase().height.next() >= from && !but.contains(&short),
            None => item.phase().height >= from,
        };
        let missed = self.held.values().flat_map(|held| &held.items).filter(is_missed);
        send_bundled(missed.cloned().collect(), &[peer], fx);
    }

    /// Whether a peer that asks for this node's `count` votes has not been sent just those before.
    pub fn may_repeat(&mut self, peer: ValidatorId, count: usize) -> bool {
        self.repeated.insert(peer, (self.open, count)) != Some((self.open, count))
    }

    /// How much later an item may come through a relay than it would directly.
    pub fn longest_wait(&self) -> Duration {
        self.wait * u32::from(self.columns.has_relays())
    }

    /// Whether `peer` gets this node's items of `phase` directly.
    pub fn is_direct(&self, peer: ValidatorId, phase: Phase) -> bool {
        let has_relay = self.of_column.contains(&peer)
            || self.of_nothing.contains(&peer)
            || (phase.step == Step::Batch && self.of_votes.contains(&peer));
        !has_relay || !is_relayed(phase.round)
    }

    /// Takes an item that has come from its origin, or is this node's own. The caller bounds batches,
    /// and offers each once.
    pub fn offer(&mut self, item: Item, haste: Haste, now: Duration) {
        let (origin, phase) = (item.origin(), item.phase());
        let is_carried = self.columns.has_relays()
            && is_relayed(phase.round)
            && self.me.is_some_and(|me| self.columns.is_shared(origin, me))
            && (phase.step == Step::Batch
                || (self.open.back(1)..=self.open.next()).contains(&phase.height));
        if !is_carried {
            return;
        }
        let held = self.held.entry((phase.height, origin)).or_default();
        if phase.step != Step::Batch {
            let bytes = held.statement_bytes + item.bytes();
            if bytes > statement_bytes(self.has_long_votes)
                || held.items.iter().any(|it| it.phase() == phase)
            {
                return;
            }
            held.statement_bytes = bytes;
        }
        let is_first = held.items.iter().all(|it| it.phase() != phase);
        held.items.push(item.clone());
        self.waiting.push(item);
        self.needed += usize::from(haste != Haste::Spare);
        let wait = match haste {
            Haste::Spare => self.wait * BUNDLES_A_PHASE as u32,
            Haste::Soon if is_first && self.origins_of(phase) == self.live => Duration::ZERO,
            Haste::Soon if self.needed * BUNDLES_A_PHASE < self.columns.length() => self.wait,
            Haste::Soon | Haste::AtOnce => Duration::ZERO,
        };
        self.due = Some(self.due.unwrap_or(Duration::MAX).min(now + wait));
    }

    /// Whether more than half of the column's live members have sent an item of `phase`.
    pub fn has_half_of(&self, phase: Phase) -> bool {
        2 * self.origins_of(phase) > self.live
    }

    fn origins_of(&self, phase: Phase) -> usize {
        let of_height =
            self.held.range((phase.height, ValidatorId(0))..(phase.height.next(), ValidatorId(0)));
        of_height.filter(|(_, held)| held.items.iter().any(|it| it.phase() == phase)).count()
    }

    /// This node lacks this part of the weight for a quorum. Once that may all be waiting in relays, each
    /// would only be waiting for the others.
    pub fn hurry(&mut self, lacking: f64, now: Duration) {
        if self.needed > 0 && lacking * self.columns.length() as f64 <= self.needed as f64 {
            self.due = Some(now);
        }
    }

    /// Sends at once the batches that wait for `peer`, since a mark is to follow them.
    pub fn send_batches_for(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let is_batch = |item: &Item| matches!(item, Item::Batch(_));
        if self.of_column.contains(&peer) && self.waiting.iter().any(is_batch) {
            self.due = Some(fx.now);
            self.act(fx);
        }
    }

    pub fn act(&mut self, fx: &mut Effects) {
        if self.due.take_if(|due| fx.reached(*due)).is_some() {
            self.needed = 0;
            send_bundled(std::mem::take(&mut self.waiting), &self.of_column, fx);
        }
    }
}

/// A message holds items of one kind, since votes and batches take different connections.
pub fn send_bundled(mut items: Vec<Item>, peers: &[ValidatorId], fx: &mut Effects) {
    let kind = |item: &Item| item.phase().step.min(Step::Prepare);
    items.sort_by_key(kind);
    let mut items = items.into_iter().peekable();
    while let Some(first) = items.peek().map(kind) {
        let (mut bundle, mut bytes) = (Vec::new(), 0);
        while let Some(item) = items.next_if(|it| kind(it) == first && bytes < FULL_BUNDLE_BYTES) {
            bytes += item.bytes();
            bundle.push(item);
        }
        let bundle = Arc::new(bundle);
        peers.iter().for_each(|&peer| fx.send(to(peer), Consensus::Relayed(bundle.clone())));
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Ballot, Round, Statement, Vote};
    use keyturn_crypto::Signatures;

    use super::*;
    use crate::Message;

    #[test]
    fn liars_cannot_make_a_relay_send_a_message_that_is_too_long_for_a_link() {
        let (open, me, peer) = (Height(5), ValidatorId(0), ValidatorId(1));
        let (mut subscribers, mut fx) = (Subscribers::default(), Effects::default());
        subscribers.advance((open, Columns::new(19, 1024)), Some(me), Duration::ZERO);
        for signer in (19..1024).step_by(19).map(ValidatorId) {
            for turn in 0..100 {
                let ballot = Ballot::Prepare(keyturn_crypto::Hash([turn; 32]));
                let statement = Statement { height: open, round: Round(u32::from(turn)), ballot };
                let vote =
                    Vote { signer, statement, signatures: Signatures(vec![0; 16 << 10].into()) };
                subscribers.offer(Item::Vote(vote), Haste::Soon, fx.now);
            }
        }
        subscribers.set(peer, &Feed::Column { from: open, but: Vec::new() }, &mut fx);
        subscribers.act(&mut fx);
        let length = |message: &Message| borsh::object_length(message).unwrap();
        let lengths: Vec<_> = fx.ready.outbox.iter().map(|it| length(&it.message)).collect();
        assert!(lengths.len() > 2 && lengths.iter().all(|it| *it < 4 << 20), "{lengths:?}");
    }

    /// A relay of a column of 21, with one subscriber, that has the prepares of `count` members.
    fn gathering(live: usize, count: u32) -> (Subscribers, Effects) {
        let (mut subscribers, mut fx) = (Subscribers::default(), Effects::default());
        let (open, wait) = (Height(5), Duration::from_millis(10));
        subscribers.advance((open, Columns::new(7, 147)), Some(ValidatorId(0)), wait);
        (subscribers.live, subscribers.places) = (live, 1);
        subscribers.set(ValidatorId(1), &Feed::Column { from: open, but: Vec::new() }, &mut fx);
        let ballot = Ballot::Prepare(keyturn_crypto::Hash::default());
        let statement = Statement { height: open, round: Round(0), ballot };
        for signer in (0..count).map(|place| ValidatorId(7 * place)) {
            let vote = Vote { signer, statement, signatures: Signatures(vec![0; 64].into()) };
            subscribers.offer(Item::Vote(vote), Haste::Soon, fx.now);
        }
        (subscribers, fx)
    }

    #[test]
    fn a_relay_sends_a_few_votes_at_once_only_if_they_are_the_last_or_may_complete_a_quorum() {
        let sends = |live, lacking| {
            let (mut subscribers, mut fx) = gathering(live, 3);
            subscribers.hurry(lacking, fx.now);
            subscribers.act(&mut fx);
            !fx.ready.outbox.is_empty()
        };
        assert_eq!([sends(15, 0.3), sends(3, 0.3), sends(15, 0.1)], [false, true, true]);
    }
}
