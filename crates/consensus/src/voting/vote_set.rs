//! Counts the verified votes of one height into certificates.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use keyturn_chain::{
    Ballot, Committee, Height, Round, Schedule, Statement, ValidatorId, Verified, Vote, Weight,
};
use keyturn_crypto::Hash;

use crate::{Certificates, Certified};

/// Counting a vote takes no pass over the committee, unless it completes a certificate.
#[derive(Debug)]
pub struct VoteSet {
    pub height: Height,
    pub schedule: Arc<Schedule>,
    pub committee: Arc<Committee>,
    pub certificates: Certificates,
    votes: BTreeMap<ValidatorId, Vec<Verified<Vote>>>,
    weights: HashMap<Statement, Weight>,
    highest_round: Round,
    rounds_with_commits: BTreeSet<Round>,
}

/// What a vote added to a vote set.
#[derive(Debug)]
pub struct Counted {
    pub conflict: Option<[Vote; 2]>,
    pub certificate: Option<Certified>,
}

/// A block that a third of the weight or more has prepared in one round. One of those validators is
/// honest, so the block was justified there. Only a [`VoteSet`] makes one, from verified votes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartlyPrepared {
    height: Height,
    round: Round,
    block: Hash,
}

impl PartlyPrepared {
    pub fn round(self) -> Round {
        self.round
    }

    pub fn block(self) -> Hash {
        self.block
    }

    pub(crate) fn statement(self) -> Statement {
        Statement { height: self.height, round: self.round, ballot: Ballot::Prepare(self.block) }
    }
}

/// A partly prepared block of a round in which no other can commit, since each member of a quorum has
/// signed skip there, or commit on this block.
#[derive(Debug, Clone, Copy)]
pub struct Unrivalled(pub(crate) PartlyPrepared);

impl VoteSet {
    pub fn new(height: Height, schedule: Arc<Schedule>) -> Self {
        Self {
            height,
            committee: schedule.committee_at(height).clone(),
            schedule,
            certificates: Certificates::default(),
            votes: BTreeMap::new(),
            weights: HashMap::new(),
            highest_round: Round(0),
            rounds_with_commits: BTreeSet::new(),
        }
    }

    fn votes_of(&self, signer: ValidatorId) -> impl Iterator<Item = &Verified<Vote>> {
        self.votes.get(&signer).into_iter().flatten()
    }

    /// Whether `vote` is news. One pair proves an equivocation, so a third of a kind is not.
    pub fn lacks(&self, vote: &Vote) -> bool {
        let held = || self.votes_of(vote.signer).map(|held| held.statement);
        held().all(|held| held != vote.statement)
            && held().filter(|held| held.conflicts_with(&vote.statement)).count() < 2
    }

    pub fn has_skipped(&self, signer: ValidatorId, round: Round) -> bool {
        let skip = Statement { height: self.height, round, ballot: Ballot::Skip };
        self.votes_of(signer).any(|vote| vote.statement == skip)
    }

    pub fn conflict(&self, vote: &Vote) -> Option<&Vote> {
        let mut held = self.votes_of(vote.signer).map(|held| &**held);
        held.find(|held| held.statement.conflicts_with(&vote.statement))
    }

    /// Counts a vote of this height that the vote set [lacks](Self::lacks).
    pub fn count(&mut self, vote: Verified<Vote>) -> Counted {
        let statement = vote.statement;
        let conflict = self.conflict(&vote).map(|held| [held.clone(), Vote::clone(&vote)]);
        let weight = self.weights.entry(statement).or_default();
        *weight += self.committee.weight_of([vote.signer]);
        let is_quorum = self.committee.is_quorum(*weight);
        self.votes.entry(vote.signer).or_default().push(vote);
        self.highest_round = self.highest_round.max(statement.round);
        if let Ballot::Commit(_) = statement.ballot {
            self.rounds_with_commits.insert(statement.round);
        }
        let certificate = (is_quorum && self.lacks_certificate(&statement))
            .then(|| self.schedule.certify(statement, self.votes.values().flatten()))
            .map(|built| Arc::new(built.expect("a quorum of verified votes is a certificate")));
        Counted { conflict, certificate }
    }

    pub fn lacks_certificate(&self, statement: &Statement) -> bool {
        statement.height == self.height && self.certificates.lacks(statement)
    }

    pub fn weight_on(&self, round: Round, ballot: Ballot) -> Weight {
        let statement = Statement { height: self.height, round, ballot };
        self.weights.get(&statement).copied().unwrap_or_default()
    }

    /// The partly prepared blocks of the rounds whose prepare certificate may be lost: some validator
    /// has signed commit there, and so cannot skip, but this node has no certificate of the round.
    pub fn partly_prepared(&self) -> BTreeSet<PartlyPrepared> {
        let is_stuck = |round: &Round| {
            self.rounds_with_commits.contains(round)
                && !self.certificates.is_prepared(*round)
                && self.certificates.skipped().all(|skipped| skipped != *round)
        };
        if !self.rounds_with_commits.iter().any(is_stuck) {
            return BTreeSet::new();
        }
        let total = self.committee.total_weight();
        let vouched = self.weights.iter().filter(|(_, weight)| !weight.is_under_a_third_of(total));
        let blocks = vouched.filter_map(|(&Statement { height, round, ballot }, _)| match ballot {
            Ballot::Prepare(block) => Some(PartlyPrepared { height, round, block }),
            _ => None,
        });
        blocks.filter(|it| is_stuck(&it.round)).collect()
    }

    /// Those of the [partly prepared](Self::partly_prepared) blocks that are unrivalled (rule 9).
    pub fn unrivalled(&self) -> Vec<Unrivalled> {
        let has_quorum = |it: &PartlyPrepared| {
            let bars_others = |vote: &Verified<Vote>| {
                let Statement { round, ballot, .. } = vote.statement;
                round == it.round && [Ballot::Skip, Ballot::Commit(it.block)].contains(&ballot)
            };
            let bound = self.votes.iter().filter(|(_, votes)| votes.iter().any(bars_others));
            self.committee.is_quorum(self.committee.weight_of(bound.map(|(id, _)| *id)))
        };
        self.partly_prepared().into_iter().filter(has_quorum).map(Unrivalled).collect()
    }

    /// The validators that have said that they hold all of `block`.
    pub fn preparers(&self, block: Hash) -> Vec<ValidatorId> {
        let prepares = |statement: &Statement| statement.ballot == Ballot::Prepare(block);
        let mut certified = self.certificates.of_rounds().into_iter();
        let votes = self.votes.values().flatten().filter(|vote| prepares(&vote.statement));
        match certified.rfind(|held| prepares(&held.statement)) {
            Some(certificate) => certificate.signers.iter().map(|(id, _)| *id).collect(),
            None => votes.map(|vote| vote.signer).collect(),
        }
    }

    /// Whether any vote rests on a certificate that a node in `round` here lacks.
    pub fn has_votes_ahead(&self, round: Round) -> bool {
        self.highest_round > round
            || self.rounds_with_commits.iter().any(|it| !self.certificates.is_prepared(*it))
    }

    /// The signers of those votes.
    pub fn signers_ahead(&self, round: Round) -> Vec<ValidatorId> {
        let is_ahead = |vote: &&Verified<Vote>| {
            let commits = matches!(vote.statement.ballot, Ballot::Commit(_));
            vote.statement.round > round
                || (commits && !self.certificates.is_prepared(vote.statement.round))
        };
        self.votes.values().flatten().filter(is_ahead).map(|vote| vote.signer).collect()
    }

    /// All that `signer` is known to have signed at this height.
    pub fn statements_of(&self, signer: ValidatorId) -> Vec<Vote> {
        let mut all: Vec<_> = self.votes_of(signer).map(|vote| Vote::clone(vote)).collect();
        let committed = self.certificates.committed().map(|(_, certificate)| certificate);
        for certificate in self.certificates.of_rounds().into_iter().chain(committed) {
            if all.iter().all(|vote| vote.statement != certificate.statement) {
                all.extend(certificate.vote_of(signer));
            }
        }
        all
    }
}
