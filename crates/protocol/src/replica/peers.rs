//! What this node knows of its peers: their links, signs of life and claimed heights.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};

use super::tuning::{ANSWER_GAP, MAX_CHECKS, MAX_ROUND_TRIP, PROCESSES_ANSWERED};
use crate::effects::Effects;
use crate::{Dialect, Peer, Task};

#[derive(Debug, Default)]
pub struct Link {
    pub round_trip: Duration,
    pub dialect: Dialect,
    pub since: Duration,
    /// False once it has said that it does not vote, until it says or shows otherwise.
    pub voting: bool,
    /// Its open height when it first said that it votes, since it last said otherwise.
    pub voting_since: Option<Height>,
    /// The last height and time at which it gave a sign of life.
    pub heard: Height,
    pub heard_at: Duration,
    /// The highest height at which it has been seen to vote.
    pub voted: Height,
    /// The highest height that it claims to have committed.
    pub claimed: Height,
    checks: u32,
    next_answer: [Duration; 2],
}

/// The answers that cost enough to need a limit on their rate.
#[derive(Clone, Copy)]
pub enum Costly {
    Inquiry,
    Certificates,
}

#[derive(Debug, Default)]
pub struct Peers {
    links: BTreeMap<Peer, Link>,
    /// Claims that the executor has not heard yet, with the time at which each was made.
    untold: BTreeMap<Peer, (Height, Duration)>,
    highest_claim: Height,
    /// When the open height was opened.
    pub opened: Duration,
}

impl super::Replica {
    /// The bytes a second that the shell should read from a peer of which this node has asked
    /// nothing. One that does not vote may be far behind, and cannot tell what lanes need.
    pub fn ration(&self) -> Option<usize> {
        let ration = self.cx.batch_store.ration.bytes_a_second(self.cx.pacemaker.block);
        (self.was_voting && !self.is_far_behind()).then_some(ration)
    }
}

impl Peers {
    /// Returns whether the link is new.
    pub fn link(
        &mut self,
        peer: Peer,
        round_trip: Duration,
        dialect: Dialect,
        now: Duration,
    ) -> bool {
        let is_new = !self.links.contains_key(&peer);
        let fresh = || Link { since: now, voting: true, ..Link::default() };
        let link = self.links.entry(peer).or_insert_with(fresh);
        (link.round_trip, link.dialect) = (round_trip.min(MAX_ROUND_TRIP), dialect);
        is_new
    }

    pub fn unlink(&mut self, peer: Peer) {
        self.links.remove(&peer);
        self.untold.remove(&peer);
    }

    pub fn get(&self, peer: Peer) -> Option<&Link> {
        self.links.get(&peer)
    }

    pub fn validator(&self, id: ValidatorId) -> Option<&Link> {
        self.get(Peer::Validator(id))
    }

    pub fn validators(&self) -> impl Iterator<Item = (ValidatorId, &Link)> {
        self.links.iter().filter_map(|(peer, link)| match peer {
            Peer::Validator(id) => Some((*id, link)),
            Peer::Guest(_) => None,
        })
    }

    /// Those that have said or shown that they vote.
    pub fn voters(&self) -> impl Iterator<Item = ValidatorId> {
        self.validators().filter(|(_, link)| link.voting_since.is_some()).map(|(id, _)| id)
    }

    pub fn has_guests(&self) -> bool {
        self.links.range(Peer::Guest(0)..).next().is_some()
    }

    /// The validators that voted a moment ago, with their round trips.
    pub fn live(&self, open: Height) -> impl Iterator<Item = (ValidatorId, Duration)> {
        let live =
            self.validators().filter(move |(_, link)| link.voting && link.heard.next() >= open);
        live.map(|(id, link)| (id, link.round_trip))
    }

    /// The validators that claim to have committed `height`.
    pub fn claiming(&self, height: Height) -> impl Iterator<Item = ValidatorId> {
        self.claims_from(height).map(|(id, _)| id)
    }

    /// The same, each with the highest height that it claims.
    pub fn claims_from(&self, height: Height) -> impl Iterator<Item = (ValidatorId, Height)> {
        let any = (self.highest_claim >= height).then(|| self.validators()).into_iter().flatten();
        any.map(|(id, link)| (id, link.claimed)).filter(move |(_, claimed)| *claimed >= height)
    }

    /// The linked validator whose turn it is, counting on from `turn`.
    pub fn in_turn(&self, turn: u64) -> Option<ValidatorId> {
        let count = self.validators().count() as u64;
        self.validators().nth(turn.checked_rem(count)? as usize).map(|(id, _)| id)
    }

    /// The time that a message takes to reach most validators.
    pub fn one_way(&self) -> Duration {
        let mut all: Vec<_> = self.validators().map(|(_, link)| link.round_trip).collect();
        all.sort();
        all.get(all.len() * 2 / 3).map_or(Duration::ZERO, |round_trip| *round_trip / 2)
    }

    /// The time `before_us` before `peer` sent what arrives `now`.
    pub fn time_there(&self, peer: Peer, before_us: u32, now: Duration) -> Duration {
        let way = self.get(peer).map_or(Duration::ZERO, |link| link.round_trip / 2);
        now.saturating_sub(way + Duration::from_micros(before_us.into()))
    }

    /// Notes a vote or proposal, which also implies that the height before it is committed.
    pub fn saw_vote(&mut self, peer: Peer, height: Height, now: Duration) {
        // A goodbye can overtake a vote that waited for the disk, so only a later height undoes it.
        let voting = self.get(peer).is_some_and(|link| link.voting || height > link.heard);
        self.saw_presence(peer, height.back(1), voting, now);
        self.links.entry(peer).and_modify(|link| link.voted = link.voted.max(height));
    }

    pub fn saw_presence(&mut self, peer: Peer, committed: Height, voting: bool, now: Duration) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        (link.voting, link.heard_at) = (voting, now);
        link.voting_since = link.voting_since.or(Some(committed.next())).filter(|_| voting);
        link.heard = link.heard.max(committed.next());
        self.saw_claim(peer, committed, now);
    }

    /// Has the peer's next claim passed on as news. The executor may have lowered the last one since,
    /// by a late message or an answer, and would then never ask this peer again.
    pub fn forget_claim(&mut self, peer: Peer) {
        self.links.entry(peer).and_modify(|link| link.claimed = Height::GENESIS);
    }

    pub fn saw_claim(&mut self, peer: Peer, committed: Height, now: Duration) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| committed > link.claimed) {
            link.claimed = committed;
            self.highest_claim = self.highest_claim.max(committed);
            self.untold.entry(peer).or_insert((committed, now)).0 = committed;
        }
    }

    /// Passes on to the executor the claims that reach the `open` height. One that is below `near`
    /// waits for `patience`, since this node then usually holds the votes and batches, and sync
    /// would fetch and verify it all again.
    pub fn tell_executor(
        &mut self,
        open: Height,
        (near, patience): (Height, Duration),
        fx: &mut Effects,
    ) {
        self.untold.retain(|&peer, &mut (height, since)| {
            let is_near = height < near;
            let tell =
                height >= open && (!is_near || fx.reached(since.max(self.opened) + patience));
            if tell {
                fx.task(Task::PeerAt(peer, height));
            }
            !tell && height >= open
        });
    }

    /// Passes on the claims below the `open` height. The executor needs them only to fetch old bodies,
    /// and would otherwise never hear again of a peer that stays in step with this node. Nor would it ever
    /// hear of a guest whose only word on its height was lost.
    pub fn remind_executor(&self, open: Height, fx: &mut Effects) {
        for (&peer, link) in self.links.iter().filter(|(_, link)| link.claimed < open) {
            fx.task(Task::PeerAt(peer, link.claimed));
        }
    }

    /// Takes one of the peer's places in the queue of checks, if it has one left. A peer that is
    /// gone sends no more, and its last vote may be the one that a quorum needs.
    pub fn start_check(&mut self, peer: Peer) -> bool {
        let Some(link) = self.links.get_mut(&peer) else { return true };
        let has_room = link.checks < MAX_CHECKS;
        link.checks += u32::from(has_room);
        has_room
    }

    pub fn end_check(&mut self, peer: Peer) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.checks = link.checks.saturating_sub(1);
        }
    }

    pub fn may_answer(&mut self, peer: Peer, kind: Costly, now: Duration) -> bool {
        let next = self.links.get_mut(&peer).map(|link| &mut link.next_answer[kind as usize]);
        let saved = if matches!(kind, Costly::Inquiry) { PROCESSES_ANSWERED - 1 } else { 0 };
        let spend = |next: &mut Duration| *next = now.max(*next) + ANSWER_GAP;
        next.filter(|next| now + ANSWER_GAP * saved >= **next).map(spend).is_some()
    }
}
