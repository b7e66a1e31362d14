//! The voting rules of one height.
//!
//! No honest validator signs both commit and skip in a round. So a commit certificate rules out a
//! skip certificate of its round, and every later justified proposal carries the same block.

mod certificates;
mod vote_set;

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_chain::{Ballot, Committee, Height, Round, Schedule, Statement};
use keyturn_crypto::Hash;

pub use self::certificates::{Certificates, Certified};
pub use self::vote_set::{Counted, PartlyPrepared, Unrivalled, VoteSet};
use crate::guard::OwnVotes;
use crate::{Action, Proposal};

/// What the core knows of the height that is being decided.
#[derive(Debug, Clone)]
pub struct OpenHeight {
    pub height: Height,
    pub schedule: Arc<Schedule>,
    pub round: Round,
    certificates: Certificates,
    /// Certificates that a vote may rest on, and that are not in the record yet.
    unstored: Vec<Certified>,
    /// The first proposal of each round that is not over, until it has been answered.
    proposals: BTreeMap<Round, Proposal>,
    /// The block that a verified header shows to be committed here already.
    pub decided: Option<Hash>,
}

impl OpenHeight {
    pub fn new(height: Height, schedule: Arc<Schedule>) -> Self {
        Self {
            height,
            schedule,
            round: Round(0),
            certificates: Certificates::default(),
            unstored: Vec::new(),
            proposals: BTreeMap::new(),
            decided: None,
        }
    }

    pub fn committee(&self) -> &Committee {
        self.schedule.committee_at(self.height)
    }

    /// Rule 5: a certificate of a round ends that round.
    pub fn on_certificate(&mut self, held: Certified, is_stored: bool, actions: &mut Vec<Action>) {
        let Statement { height, round, ballot } = held.statement;
        if height != self.height || !self.certificates.lacks(&held.statement) {
            return;
        }
        // A commit certificate goes to disk with its block, and no vote rests on it.
        if !is_stored && !matches!(ballot, Ballot::Commit(_)) {
            self.unstored.push(held.clone());
        }
        self.certificates.keep(held);
        self.enter(round.next(), matches!(ballot, Ballot::Prepare(_)), actions);
    }

    /// Rule 9: a round whose block is unrivalled is over too.
    pub fn on_unrivalled(&mut self, block: Unrivalled, actions: &mut Vec<Action>) {
        let Statement { height, round, .. } = block.0.statement();
        if height == self.height && self.certificates.keep_unrivalled(block) {
            self.enter(round.next(), false, actions);
        }
    }

    pub fn on_proposal(&mut self, proposal: Proposal) {
        if proposal.round >= self.round {
            self.proposals.entry(proposal.round).or_insert(proposal);
        }
    }

    /// Rule 5: its round never falls.
    fn enter(&mut self, round: Round, prepared: bool, actions: &mut Vec<Action>) {
        if round > self.round {
            self.round = round;
            self.proposals.retain(|earlier, _| *earlier >= round);
            actions.push(Action::Enter { round, prepared });
        }
    }

    /// Readies a node that may sign: it goes on in the round in which it last signed (rule 5), and
    /// stores the certificates that its next votes rest on (rule 6).
    pub fn take_part(&mut self, own: &OwnVotes, actions: &mut Vec<Action>) {
        if let Some(last) = own.at(self.height).last() {
            self.enter(last.statement.round, false, actions);
        }
        actions.extend(self.unstored.drain(..).map(Action::Store));
    }

    /// Rule 1: the statement for a proposal of the current round that the certificates justify.
    pub fn propose(&self, proposal: Proposal) -> Option<Statement> {
        let Proposal { round, block, prepared } = proposal;
        (round == self.round && self.certificates.justify(proposal))
            .then(|| self.statement(round, Ballot::Propose { block, prepared }))
    }

    /// The justified proposals of earlier blocks, the best first. A liar's votes can make a block
    /// unrivalled here alone, and no peer can ask for them. So whatever certificates justify comes
    /// first, even a new block, and then a block on which this node has signed commit.
    pub fn earlier_proposals(&self, own: &OwnVotes) -> impl Iterator<Item = Proposal> {
        let (held, round) = (&self.certificates, self.round);
        let may_be_new = held.skips_between(None, round);
        let unrivalled = self.uncertified_commits(own).chain(held.unrivalled().rev());
        let earlier = held.prepared().rev().chain(unrivalled.filter(move |_| !may_be_new));
        let again = earlier.map(move |(at, block)| Proposal { round, block, prepared: Some(at) });
        again.filter(|it| held.justify(*it) && self.decided.is_none_or(|block| block == it.block))
    }

    /// Rule 2: prepare the current round's proposal, if it is justified and of this `valid` block.
    /// Rule 7: also prepare that block again for each of the [`Self::uncertified_commits`] on it.
    pub fn prepares(&mut self, valid: Hash, own: &OwnVotes) -> Vec<Statement> {
        let is_fit = |it: &Proposal| it.block == valid && self.certificates.justify(*it);
        let now = self.proposals.get(&self.round).is_some_and(is_fit).then_some(self.round);
        self.proposals.retain(|round, _| Some(*round) != now);
        let again = self.uncertified_commits(own).filter(|(_, block)| *block == valid);
        let rounds = again.map(|(round, _)| round).chain(now);
        rounds.map(|round| self.statement(round, Ballot::Prepare(valid))).collect()
    }

    /// Rule 8: prepare what a third of the weight has prepared, in any round so far.
    pub fn echo(&self, others: PartlyPrepared) -> Option<Statement> {
        let statement = others.statement();
        (statement.height == self.height && statement.round <= self.round).then_some(statement)
    }

    /// Rule 3: commit in each round that has a prepare certificate. That holds even once the height
    /// is decided here, since peers may need every vote.
    pub fn commits(&self) -> Vec<Statement> {
        let prepared = self.certificates.prepared();
        prepared.map(|(round, block)| self.statement(round, Ballot::Commit(block))).collect()
    }

    /// Rule 4: skip every round so far. An earlier one that is left with no certificate would bar
    /// every later proposal.
    pub fn skips(&self) -> Vec<Statement> {
        (0..=self.round.0).map(|round| self.statement(Round(round), Ballot::Skip)).collect()
    }

    /// The commit votes, from a peer or a guard, whose prepare certificate this node lacks. It cannot
    /// skip those rounds, so it helps to form the certificates again. Each commit shows that its
    /// block was justified.
    pub fn uncertified_commits(&self, own: &OwnVotes) -> impl Iterator<Item = (Round, Hash)> {
        own.at(self.height).filter_map(|vote| match vote.statement {
            Statement { round, ballot: Ballot::Commit(block), .. } => {
                (!self.certificates.is_prepared(round)).then_some((round, block))
            }
            _ => None,
        })
    }

    /// Whether `statement` is for another block than the committed one. Only validators that have
    /// forgotten their votes can bring that about.
    pub fn contradicts(&self, statement: &Statement) -> bool {
        match statement.ballot {
            Ballot::Propose { block, .. } | Ballot::Prepare(block) | Ballot::Commit(block) => {
                statement.height == self.height && self.decided.is_some_and(|it| it != block)
            }
            Ballot::Skip => false,
        }
    }

    fn statement(&self, round: Round, ballot: Ballot) -> Statement {
        Statement { height: self.height, round, ballot }
    }
}
