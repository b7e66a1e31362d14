//! Decides which of a height's votes are verified, and when.
//!
//! Signatures are cheaper in groups, and a certificate needs only two thirds of the votes. So votes
//! wait until they could complete a quorum, and those beyond it are set aside unverified.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use keyturn_chain::{Statement, ValidatorId, Vote, Weight};
use keyturn_consensus::VoteSet;

use super::effects::Effects;
use super::tuning::{MAX_GROUP_WAIT, MAX_SPARE_A_SIGNER, MAX_STATEMENTS, SPARE_WAIT, VOTE_GROUP};

#[derive(Debug, Default)]
pub struct VoteBatcher {
    /// Who has sent each statement, verified or not, and their weight.
    senders: HashMap<Statement, (BTreeSet<ValidatorId>, Weight)>,
    group: Vec<Vote>,
    group_due: Option<Duration>,
    spare: BTreeMap<ValidatorId, Vec<Vote>>,
    spare_due: Option<Duration>,
    /// Whether a vote has failed to count, so that only a certificate shows a quorum.
    distrusts: bool,
}

impl VoteBatcher {
    pub fn add(&mut self, vote: Vote, vote_set: &VoteSet, now: Duration) {
        let spare = self.spare.entry(vote.signer).or_default();
        if spare.contains(&vote) {
            return;
        }
        if self.senders.len() >= MAX_STATEMENTS {
            self.senders.clear();
        }
        let (senders, weight) = self.senders.entry(vote.statement).or_default();
        let is_spare = vote_set.committee.is_quorum(*weight)
            && !(self.distrusts && vote_set.lacks_certificate(&vote.statement));
        if senders.insert(vote.signer) {
            *weight += vote_set.committee.weight_of([vote.signer]);
        }
        // An equivocation is reported only once both votes are verified.
        let conflicts = |held: &Vote| held.statement.conflicts_with(&vote.statement);
        let equivocates = spare.iter().any(conflicts) || vote_set.conflict(&vote).is_some();
        if equivocates {
            self.group.append(spare);
        } else if is_spare && spare.len() < MAX_SPARE_A_SIGNER {
            spare.push(vote);
            self.spare_due.get_or_insert(now + SPARE_WAIT);
            return;
        }
        self.group.push(vote);
        let is_urgent = vote_set.committee.is_quorum(*weight) || self.group.len() >= VOTE_GROUP;
        let due = if is_urgent { now } else { now + MAX_GROUP_WAIT };
        self.group_due = Some(self.group_due.map_or(due, |earlier| earlier.min(due)));
    }

    /// A vote will not count after all, so a quorum may need the spare ones now, and those yet to come.
    pub fn distrust(&mut self, now: Duration) {
        (self.spare_due, self.distrusts) = (Some(now), true);
    }

    /// The votes to verify now.
    pub fn take(&mut self, vote_set: &VoteSet, fx: &mut Effects) -> Vec<Vote> {
        let mut votes = Vec::new();
        if self.group_due.take_if(|due| fx.reached(*due)).is_some() {
            votes.append(&mut self.group);
        }
        if self.spare_due.take_if(|due| fx.reached(*due)).is_some() {
            for spare in self.spare.values_mut() {
                votes.extend(
                    spare.extract_if(.., |vote| vote_set.lacks_certificate(&vote.statement)),
                );
            }
        }
        votes
    }

    /// The unverified votes of `signer`.
    pub fn statements_of(&self, signer: ValidatorId) -> impl Iterator<Item = Vote> {
        let waiting = self.group.iter().filter(move |vote| vote.signer == signer);
        self.spare.get(&signer).into_iter().flatten().chain(waiting).cloned()
    }
}
