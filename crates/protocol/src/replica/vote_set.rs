//! The verified votes and certificates of one height.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use keyturn_chain::{
    Ballot, Certificate, Committee, Height, Round, Schedule, Statement, ValidatorId, Verified,
    Vote, Weight,
};
use keyturn_crypto::Hash;

pub type Certified = Arc<Verified<Certificate>>;

#[derive(Debug)]
pub struct VoteSet {
    pub height: Height,
    pub schedule: Arc<Schedule>,
    pub committee: Arc<Committee>,
    votes: BTreeMap<ValidatorId, Vec<Verified<Vote>>>,
    weights: HashMap<Statement, Weight>,
    prepared: BTreeMap<Round, Certified>,
    skipped: BTreeMap<Round, Certified>,
    committed: Option<Certified>,
}

/// What a vote added to a vote set.
#[derive(Default)]
pub struct Counted {
    pub conflict: Option<[Vote; 2]>,
    pub certificate: Option<Verified<Certificate>>,
}

/// The block that a statement is about.
pub fn block_of(statement: &Statement) -> Option<Hash> {
    match statement.ballot {
        Ballot::Propose { block, .. } | Ballot::Prepare(block) | Ballot::Commit(block) => {
            Some(block)
        }
        Ballot::Skip => None,
    }
}

impl VoteSet {
    pub fn new(height: Height, schedule: Arc<Schedule>) -> Self {
        Self {
            height,
            committee: schedule.committee_at(height).clone(),
            schedule,
            votes: BTreeMap::new(),
            weights: HashMap::new(),
            prepared: BTreeMap::new(),
            skipped: BTreeMap::new(),
            committed: None,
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
        let certificate = (is_quorum && self.lacks_certificate(&statement))
            .then(|| self.schedule.certify(statement, self.votes.values().flatten()))
            .map(|certified| certified.expect("a quorum of verified votes is a certificate"));
        Counted { conflict, certificate }
    }

    pub fn lacks_certificate(&self, statement: &Statement) -> bool {
        statement.height == self.height
            && match statement.ballot {
                Ballot::Propose { .. } => false,
                Ballot::Prepare(_) => !self.prepared.contains_key(&statement.round),
                Ballot::Commit(_) => self.committed.is_none(),
                Ballot::Skip => !self.skipped.contains_key(&statement.round),
            }
    }

    /// Keeps a certificate that the vote set [lacks](Self::lacks_certificate), whatever votes it holds.
    pub fn keep(&mut self, certificate: Certified) {
        let round = certificate.statement.round;
        match certificate.statement.ballot {
            Ballot::Prepare(_) => self.prepared.insert(round, certificate),
            Ballot::Skip => self.skipped.insert(round, certificate),
            Ballot::Commit(_) => self.committed.replace(certificate),
            Ballot::Propose { .. } => unreachable!("no certificate is on a proposal"),
        };
    }

    pub fn committed(&self) -> Option<&Certified> {
        self.committed.as_ref()
    }

    pub fn prepared(&self) -> impl DoubleEndedIterator<Item = (Round, Hash)> {
        let block = |certificate: &Certified| block_of(&certificate.statement);
        self.prepared.iter().filter_map(move |(round, held)| Some((*round, block(held)?)))
    }

    pub fn skipped(&self) -> impl Iterator<Item = Round> {
        self.skipped.keys().copied()
    }

    /// The prepare and skip certificates, latest round first.
    pub fn certificates(&self) -> Vec<&Certified> {
        let mut all: Vec<_> = self.prepared.values().chain(self.skipped.values()).collect();
        all.sort_by_key(|certificate| std::cmp::Reverse(certificate.statement.round));
        all
    }

    /// Whether every round after `prepared` (or from the start) and before `round` is skipped.
    pub fn skips_between(&self, prepared: Option<Round>, round: Round) -> bool {
        let first = prepared.map_or(Round(0), Round::next);
        first <= round && self.skipped.range(first..round).count() == (round.0 - first.0) as usize
    }

    /// Whether the certificates here justify a proposal of `block` in `round`.
    pub fn justifies(&self, round: Round, block: Hash, prepared: Option<Round>) -> bool {
        self.skips_between(prepared, round)
            && prepared.is_none_or(|earlier| self.prepared().any(|held| held == (earlier, block)))
    }

    pub fn weight_on(&self, round: Round, ballot: Ballot) -> Weight {
        let statement = Statement { height: self.height, round, ballot };
        self.weights.get(&statement).copied().unwrap_or_default()
    }

    /// The validators that have said that they hold all of `block`.
    pub fn preparers(&self, block: Hash) -> Vec<ValidatorId> {
        let prepares = |statement: &Statement| statement.ballot == Ballot::Prepare(block);
        let certified = self.prepared.values().find(|held| prepares(&held.statement));
        let votes = self.votes.values().flatten().filter(|vote| prepares(&vote.statement));
        match certified {
            Some(certificate) => certificate.signers.iter().map(|(id, _)| *id).collect(),
            None => votes.map(|vote| vote.signer).collect(),
        }
    }

    /// The validators whose votes rest on a certificate that a node in `round` here lacks.
    pub fn signers_ahead(&self, round: Round) -> Vec<ValidatorId> {
        let is_ahead = |vote: &&Verified<Vote>| {
            let commits = matches!(vote.statement.ballot, Ballot::Commit(_));
            vote.statement.round > round
                || (commits && !self.prepared.contains_key(&vote.statement.round))
        };
        self.votes.values().flatten().filter(is_ahead).map(|vote| vote.signer).collect()
    }

    /// All that `signer` is known to have signed at this height.
    pub fn statements_of(&self, signer: ValidatorId) -> Vec<Vote> {
        let mut all: Vec<_> = self.votes_of(signer).map(|vote| Vote::clone(vote)).collect();
        for certificate in self.certificates().into_iter().chain(&self.committed) {
            if all.iter().all(|vote| vote.statement != certificate.statement) {
                all.extend(certificate.vote_of(signer));
            }
        }
        all
    }
}
