//! The barrier of reads: it shows that this node holds every block that was committed before a read
//! arrived (journal/read-barrier.md).
//!
//! A validator asks each peer for a height above which that peer has signed no commit. Once a quorum
//! has named heights that this node has reached, the next block had no certificate at the time of
//! the question, since its signers would share an honest member with that quorum. A node that is no
//! validator has too few links for that, and asks its peers for the results of their own barriers.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use keyturn_chain::{Committee, Height, ValidatorId};
use keyturn_mesh::{Bound, Question};
use keyturn_protocol::{Outlook, Peer};
use tokio::sync::oneshot;

/// A peer may have had no link, or may not have been voting yet.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A peer that still waits has repeated its question within this time.
const FORGET_PEER_AFTER: Duration = Duration::from_secs(2);
/// Inquiries begin at least this far apart, which keeps them within the rate of a guest's link.
const LEAST_GAP: Duration = Duration::from_millis(8);
/// In a large committee they are further apart, so that a node sends at most 1,000 questions a second.
const GAP_FOR_EACH_PEER: Duration = Duration::from_millis(1);

#[derive(Debug, PartialEq, Eq)]
pub enum Word {
    Ask(ValidatorId, Question),
    /// The answer to a peer's question with that nonce.
    Tell(Peer, u64, Height),
}

#[derive(Default)]
pub struct Barrier {
    inquiry: Option<Inquiry>,
    /// Those who came after the inquiry began, whom its answers cannot serve.
    next: Waiters,
    next_begins: Duration,
}

struct Inquiry {
    question: Question,
    waiters: Waiters,
    /// The lowest that each validator has named. Any answer of the process with its seat would do.
    bounds: BTreeMap<ValidatorId, Height>,
    /// The answers that have come since the last look.
    unweighed: Vec<(ValidatorId, Height)>,
    asks_at: Duration,
}

#[derive(Default)]
struct Waiters {
    reads: Vec<oneshot::Sender<Height>>,
    /// The nonce of each peer's latest question, and when that came.
    peers: BTreeMap<Peer, (u64, Duration)>,
}

impl Barrier {
    /// `passed` gets a height of this node above which no block was committed at this call.
    pub fn add_read(&mut self, passed: oneshot::Sender<Height>) {
        self.next.reads.push(passed);
    }

    /// The same for a peer, which is told the height.
    pub fn add_peer(&mut self, peer: Peer, nonce: u64, now: Duration) {
        self.next.peers.insert(peer, (nonce, now));
    }

    pub fn note_answer(&mut self, from: ValidatorId, nonce: u64, bound: Height) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.question.nonce == nonce) {
            inquiry.unweighed.push((from, bound));
        }
    }

    /// When [`Self::act`] is next due if no input comes first, or `None` while nobody waits.
    pub fn wake_at(&self) -> Option<Duration> {
        match &self.inquiry {
            Some(inquiry) => Some(inquiry.asks_at),
            None => (!self.next.is_empty()).then_some(self.next_begins),
        }
    }

    /// Call it after each group of inputs. `listed` are the linked validators that the operator has named.
    pub fn act(
        &mut self,
        now: Duration,
        outlook: &Outlook<'_>,
        listed: &[ValidatorId],
    ) -> Vec<Word> {
        if self.inquiry.is_none() && !self.next.is_empty() && now >= self.next_begins {
            self.next_begins = now + LEAST_GAP.max(GAP_FOR_EACH_PEER * outlook.linked.len() as u32);
            self.inquiry = Some(Inquiry::new(mem::take(&mut self.next), outlook, now));
        }
        let Some(mut inquiry) = self.inquiry.take() else { return Vec::new() };
        if let Some((me, bound)) = outlook.validator.zip(outlook.commit_bound)
            && inquiry.question.wanted == Bound::OwnCommits
        {
            inquiry.unweighed.push((me, bound));
        }
        inquiry.weigh(outlook);
        if inquiry.has_passed(outlook, listed) {
            return inquiry.waiters.release(outlook.tip);
        }
        let mut words = Vec::new();
        if now >= inquiry.asks_at {
            inquiry.asks_at = now + ASK_AGAIN_AFTER;
            inquiry.waiters.forget_the_gone(now);
            self.next.forget_the_gone(now);
            if inquiry.waiters.is_empty() {
                return words;
            }
            let silent = outlook.linked.iter().filter(|id| !inquiry.bounds.contains_key(id));
            words.extend(silent.map(|id| Word::Ask(*id, inquiry.question)));
        }
        self.inquiry = Some(inquiry);
        words
    }
}

impl Inquiry {
    fn new(waiters: Waiters, outlook: &Outlook<'_>, now: Duration) -> Self {
        let wanted = if outlook.validator.is_some() { Bound::OwnCommits } else { Bound::Chain };
        let question = Question { nonce: rand::random(), wanted };
        Self { question, waiters, bounds: BTreeMap::new(), unweighed: Vec::new(), asks_at: now }
    }

    /// A machine that its validator has left still answers, but names a height from before the move.
    fn weigh(&mut self, Outlook { seats, validator, .. }: &Outlook<'_>) {
        let counts = |id: ValidatorId, bound: Height| {
            Some(id) == *validator || seats.occupant(id).is_none_or(|it| bound >= it.since)
        };
        self.bounds.retain(|id, bound| counts(*id, *bound));
        for (id, bound) in self.unweighed.drain(..).filter(|(id, bound)| counts(*id, *bound)) {
            self.bounds.entry(id).and_modify(|held| *held = bound.min(*held)).or_insert(bound);
        }
    }

    fn has_passed(
        &self,
        Outlook { tip, committee, .. }: &Outlook<'_>,
        listed: &[ValidatorId],
    ) -> bool {
        let reached = self.bounds.iter().filter(|(_, bound)| *bound <= tip).map(|(id, _)| *id);
        match self.question.wanted {
            Bound::OwnCommits => committee.is_quorum(committee.weight_of(reached)),
            Bound::Chain => are_believed(reached, committee, listed),
        }
    }
}

/// Whether the word of `validators` is enough for a node that is no validator. A third of the weight
/// includes an honest one. A node that is linked to less has only the peers that its operator chose.
pub fn are_believed(
    validators: impl Iterator<Item = ValidatorId> + Clone,
    committee: &Committee,
    listed: &[ValidatorId],
) -> bool {
    let count = validators.clone().filter(|id| listed.contains(id)).count();
    !committee.weight_of(validators).is_under_a_third_of(committee.total_weight())
        || (count > 0 && 2 * count >= listed.len())
}

impl Waiters {
    fn is_empty(&self) -> bool {
        self.reads.is_empty() && self.peers.is_empty()
    }

    fn forget_the_gone(&mut self, now: Duration) {
        self.reads.retain(|read| !read.is_closed());
        self.peers.retain(|_, (_, asked_at)| now < *asked_at + FORGET_PEER_AFTER);
    }

    fn release(self, tip: Height) -> Vec<Word> {
        self.reads.into_iter().for_each(|read| _ = read.send(tip));
        self.peers.into_iter().map(|(peer, (nonce, _))| Word::Tell(peer, nonce, tip)).collect()
    }
}

#[cfg(test)]
mod tests;
