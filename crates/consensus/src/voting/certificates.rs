//! The certificates of one height, and which proposals they justify.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keyturn_chain::{Ballot, Certificate, Round, Statement, Verified};
use keyturn_crypto::Hash;

use crate::{Proposal, Unrivalled};

pub type Certified = Arc<Verified<Certificate>>;

#[derive(Debug, Clone, Default)]
pub struct Certificates {
    prepared: BTreeMap<Round, (Hash, Certified)>,
    skipped: BTreeMap<Round, Certified>,
    committed: Option<(Hash, Certified)>,
    /// These justify a proposal as a prepare certificate does, but no commit vote.
    unrivalled: BTreeSet<(Round, Hash)>,
}

impl Certificates {
    /// Whether a certificate on `statement` would be news.
    pub fn lacks(&self, statement: &Statement) -> bool {
        match statement.ballot {
            Ballot::Propose { .. } => false,
            Ballot::Prepare(_) => !self.prepared.contains_key(&statement.round),
            Ballot::Commit(_) => self.committed.is_none(),
            Ballot::Skip => !self.skipped.contains_key(&statement.round),
        }
    }

    /// Keeps a certificate that it [lacks](Self::lacks).
    pub fn keep(&mut self, certificate: Certified) {
        let Statement { round, ballot, .. } = certificate.statement;
        match ballot {
            Ballot::Prepare(block) => drop(self.prepared.insert(round, (block, certificate))),
            Ballot::Skip => drop(self.skipped.insert(round, certificate)),
            Ballot::Commit(block) => self.committed = Some((block, certificate)),
            Ballot::Propose { .. } => unreachable!("no certificate is on a proposal"),
        }
    }

    /// Returns whether it was news.
    pub fn keep_unrivalled(&mut self, Unrivalled(it): Unrivalled) -> bool {
        self.unrivalled.insert((it.round(), it.block()))
    }

    /// In rising order of round.
    pub fn unrivalled(&self) -> impl DoubleEndedIterator<Item = (Round, Hash)> {
        self.unrivalled.iter().copied()
    }

    /// The decided block, and its commit certificate.
    pub fn committed(&self) -> Option<(Hash, &Certified)> {
        self.committed.as_ref().map(|(block, certificate)| (*block, certificate))
    }

    /// The rounds with a prepare certificate, in rising order, each with its block.
    pub fn prepared(&self) -> impl DoubleEndedIterator<Item = (Round, Hash)> {
        self.prepared.iter().map(|(round, (block, _))| (*round, *block))
    }

    pub fn is_prepared(&self, round: Round) -> bool {
        self.prepared.contains_key(&round)
    }

    pub fn skipped(&self) -> impl Iterator<Item = Round> {
        self.skipped.keys().copied()
    }

    /// The prepare and skip certificates, latest round first.
    pub fn of_rounds(&self) -> Vec<&Certified> {
        let prepared = self.prepared.values().map(|(_, certificate)| certificate);
        let mut all: Vec<_> = prepared.chain(self.skipped.values()).collect();
        all.sort_by_key(|certificate| std::cmp::Reverse(certificate.statement.round));
        all
    }

    /// Whether every round after `prepared` (or from the start) and before `round` is skipped.
    pub fn skips_between(&self, prepared: Option<Round>, round: Round) -> bool {
        let first = prepared.map_or(Round(0), Round::next);
        first <= round && self.skipped.range(first..round).count() == (round.0 - first.0) as usize
    }

    /// Rule 1. A round that committed has no skip certificate, so no later proposal can pass it by.
    pub fn justify(&self, Proposal { round, block, prepared }: Proposal) -> bool {
        let mut grounds = self.prepared().chain(self.unrivalled());
        self.skips_between(prepared, round)
            && prepared.is_none_or(|earlier| grounds.any(|held| held == (earlier, block)))
    }
}
