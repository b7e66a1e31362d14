//! Decides which of a height's votes are verified, and when.
//!
//! Signatures are cheaper in groups, and a certificate needs only two thirds of the weight. So one
//! group is verified at a time, the next is the heaviest of what has come meanwhile, and the votes
//! beyond a quorum stay unverified.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use keyturn_chain::{Ballot, Committee, Statement, ValidatorId, Vote, Weight};
use keyturn_consensus::VoteSet;

use super::tuning::{MAX_GROUP_WAIT, MAX_STATEMENTS, MAX_WAITING_A_SIGNER, VOTE_GROUP};
use crate::effects::Effects;

#[derive(Debug, Default)]
struct Signers {
    ids: BTreeSet<ValidatorId>,
    weight: Weight,
}

impl Signers {
    fn add(&mut self, id: ValidatorId, committee: &Committee) {
        if self.ids.insert(id) {
            self.weight += committee.weight_of([id]);
        }
    }
}

/// Who has sent one statement, and whose vote on it has gone to be verified.
#[derive(Debug, Default)]
struct Tally {
    sent: Signers,
    taken: Signers,
}

#[derive(Debug, Default)]
pub struct VoteBatcher {
    tallies: HashMap<Statement, Tally>,
    waiting: BTreeMap<ValidatorId, Vec<Vote>>,
    /// These are verified whether or not a certificate needs them.
    suspect: Vec<Vote>,
    /// How many needed votes have come since the last group, and when the next group goes.
    fresh: usize,
    due: Option<Duration>,
    /// How many votes are being verified.
    running: usize,
    /// Whether a vote has failed to count, so that only a certificate shows a quorum.
    distrusts: bool,
}

impl VoteBatcher {
    pub fn add(&mut self, vote: Vote, vote_set: &VoteSet, now: Duration) {
        let (signer, statement) = (vote.signer, vote.statement);
        let waiting = self.waiting.entry(signer).or_default();
        if waiting.contains(&vote) {
            return;
        }
        if self.tallies.len() >= MAX_STATEMENTS {
            self.tallies.clear();
        }
        let sent = &mut self.tallies.entry(statement).or_default().sent;
        sent.add(signer, &vote_set.committee);
        let has_quorum = vote_set.committee.is_quorum(sent.weight);
        // An equivocation is reported only once both votes are verified.
        let conflicts = |held: &Vote| held.statement.conflicts_with(&statement);
        if waiting.iter().any(conflicts) || vote_set.conflict(&vote).is_some() {
            self.suspect.append(waiting);
            return self.suspect.push(vote);
        }
        if waiting.len() >= MAX_WAITING_A_SIGNER {
            return self.suspect.push(vote);
        }
        waiting.push(vote);
        if self.needs(signer, &statement, vote_set) {
            self.fresh += 1;
            let is_urgent = has_quorum || self.fresh >= VOTE_GROUP;
            let due = if is_urgent { now } else { now + MAX_GROUP_WAIT };
            self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        }
    }

    /// Whether a certificate may need the vote of `signer` on `statement`.
    fn needs(&self, signer: ValidatorId, statement: &Statement, vote_set: &VoteSet) -> bool {
        let is_covered = |Tally { taken, .. }: &Tally| {
            taken.ids.contains(&signer) || vote_set.committee.is_quorum(taken.weight)
        };
        vote_set.lacks_certificate(statement)
            && (self.distrusts || !self.tallies.get(statement).is_some_and(is_covered))
    }

    /// Every statement that has been sent, verified or not, in no order.
    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.tallies.keys()
    }

    /// The weight that has sent `statement`, verified or not.
    pub fn weight_on(&self, statement: &Statement) -> Weight {
        self.tallies.get(statement).map(|tally| tally.sent.weight).unwrap_or_default()
    }

    /// Whether a certificate on `statement` waits only for the votes at hand to be verified.
    pub fn has_enough(&self, statement: &Statement, committee: &Committee) -> bool {
        !self.distrusts && committee.is_quorum(self.weight_on(statement))
    }

    /// A vote will not count after all, so a quorum may need any of the others.
    pub fn distrust(&mut self, now: Duration) {
        (self.due, self.distrusts) = (Some(now), true);
    }

    /// One of the votes that it gave has been verified, or refused.
    pub fn on_checked(&mut self) {
        self.running = self.running.saturating_sub(1);
    }

    /// The votes to verify now.
    pub fn take(&mut self, vote_set: &VoteSet, fx: &mut Effects) -> Vec<Vote> {
        let mut votes = std::mem::take(&mut self.suspect);
        if self.running == 0 && self.due.take_if(|due| fx.reached(*due)).is_some() {
            votes.extend(self.next_group(vote_set, fx.now));
        }
        self.running += votes.len();
        votes
    }

    /// A node that is so late that a quorum of commits has come verifies those, and no prepares.
    /// Otherwise the statement with the most weight goes first, so liars cannot hold it up.
    fn next_group(&mut self, vote_set: &VoteSet, now: Duration) -> Vec<Vote> {
        let committee = &vote_set.committee;
        let rank = |Vote { signer, statement, .. }: &Vote| {
            let decides = matches!(statement.ballot, Ballot::Commit(_))
                && self.has_enough(statement, committee);
            let rank = (decides, self.weight_on(statement), committee.weight_of([*signer]));
            self.needs(*signer, statement, vote_set).then_some((Reverse(rank), *signer, *statement))
        };
        let mut needed: Vec<_> = self.waiting.values().flatten().filter_map(rank).collect();
        needed.sort_by_key(|(rank, ..)| *rank);
        let (most, mut group) = (VOTE_GROUP.max(needed.len() / 2), Vec::new());
        self.fresh = 0;
        for (_, signer, statement) in needed {
            if !self.needs(signer, &statement, vote_set) {
                continue;
            }
            if group.len() >= most {
                self.due = Some(now);
                break;
            }
            self.tallies.entry(statement).or_default().taken.add(signer, committee);
            let waiting = self.waiting.entry(signer).or_default();
            group.extend(waiting.extract_if(.., |vote| vote.statement == statement));
        }
        group
    }

    /// The unverified votes of `signer`.
    pub fn statements_of(&self, signer: ValidatorId) -> impl Iterator<Item = Vote> {
        let suspect = self.suspect.iter().filter(move |vote| vote.signer == signer);
        self.waiting.get(&signer).into_iter().flatten().chain(suspect).cloned()
    }
}
