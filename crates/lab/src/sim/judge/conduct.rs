//! The rules of voting, held against every statement that anyone has signed.
//!
//! A fork takes several slips at one height. These checks catch the first.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_crypto::Hash;
use keyturn_protocol::{Consensus, Message};

use super::{Finding, Judge, Verdict, is_quorum, is_under_a_third, require, weight_where};
use crate::sim::describe::describe_statement;
use crate::sim::disk::MemoryLog;

#[derive(Default)]
pub struct Conduct {
    signed: BTreeMap<Height, Vec<Vote>>,
    liars: BTreeSet<ValidatorId>,
    /// All that each signer with a guard has signed. No loss of a node's disk excuses those votes.
    guarded: BTreeMap<ValidatorId, Vec<Statement>>,
    /// The highest height at which a validator signed something that its disk has since lost.
    forgotten: BTreeMap<ValidatorId, Height>,
    /// Those that signed anew at a height where they had forgotten statements.
    forgetful: BTreeMap<Height, BTreeSet<ValidatorId>>,
}

fn contradicts(a: &Statement, b: &Statement) -> bool {
    a.round == b.round
        && match (a.ballot, b.ballot) {
            (Ballot::Commit(_), Ballot::Skip) | (Ballot::Skip, Ballot::Commit(_)) => true,
            (a, b) => std::mem::discriminant(&a) == std::mem::discriminant(&b) && a != b,
        }
}

impl Judge {
    /// Every validly signed statement of `height`.
    pub fn votes_at(&self, height: Height) -> &[Vote] {
        self.conduct.signed.get(&height).map_or(&[], Vec::as_slice)
    }

    pub fn count_as_liar(&mut self, validator: ValidatorId) {
        self.conduct.liars.insert(validator);
    }

    pub fn is_liar(&self, validator: ValidatorId) -> bool {
        self.conduct.liars.contains(&validator)
    }

    pub fn count_as_guarded(&mut self, validator: ValidatorId) {
        self.conduct.guarded.entry(validator).or_default();
    }

    /// A signer has signed `statement`. It may never have reached a node, so no liar sees it yet.
    pub fn signed_by_guard(&mut self, validator: ValidatorId, statement: Statement) -> Verdict {
        let signed = self.conduct.guarded.entry(validator).or_default();
        if signed.iter().rev().any(|known| *known == statement) {
            return Ok(());
        }
        let clashes = |it: &Statement| it.height == statement.height && contradicts(it, &statement);
        let is_sound = !signed.iter().any(clashes);
        signed.push(statement);
        let words = describe_statement(&statement);
        require!(is_sound, Voting, "the signer of {validator} contradicts itself with {words}")
    }

    /// Whether `validator` has forgotten statements that the chain has not yet passed.
    pub fn has_forgotten(&self, validator: ValidatorId) -> bool {
        self.conduct.forgotten.get(&validator).is_some_and(|&height| height >= self.height())
    }

    pub fn disk_replaced(&mut self, validator: ValidatorId, log: &MemoryLog) {
        let mut newest_first = self.conduct.signed.values().rev().flatten();
        let lost =
            newest_first.find(|vote| vote.signer == validator && !log.holds(&vote.statement));
        if let Some(vote) = lost {
            let forgotten = self.conduct.forgotten.entry(validator).or_default();
            *forgotten = vote.statement.height.max(*forgotten);
        }
    }

    pub fn signed_by_liar(&mut self, vote: &Vote) {
        if !self.is_signed(vote) {
            self.conduct.signed.entry(vote.statement.height).or_default().push(vote.clone());
        }
    }

    pub fn is_signed(&self, vote: &Vote) -> bool {
        let mut votes = self.votes_at(vote.statement.height).iter();
        votes.any(|known| known.signer == vote.signer && known.statement == vote.statement)
    }

    /// An honest node has written `vote` to its record. It `is_excused` if it resumed a stall at its
    /// operator's word, or after a rollback that left no trace.
    pub fn signed(&mut self, vote: &Vote, is_excused: bool) -> Verdict {
        let Vote { signer, statement, .. } = vote;
        let height = statement.height;
        if self.is_signed(vote) {
            return Ok(());
        }
        let words = || format!("validator {signer} signs {}", describe_statement(statement));
        require!(height <= self.height().next(), Voting, "{} before its parent commits", words())?;
        let has_forgotten = self.conduct.forgotten.get(signer) >= Some(&height);
        if has_forgotten && !self.conduct.guarded.contains_key(signer) {
            require!(
                is_excused,
                Restarts,
                "{} by itself, though it has forgotten statements of that height or later",
                words()
            )?;
            self.count_as_forgetful(*signer, height)?;
        } else {
            let mut own = self.votes_at(height).iter().filter(|known| known.signer == *signer);
            let clash = own.find(|known| contradicts(&known.statement, statement));
            let clash = clash.map(|known| describe_statement(&known.statement));
            require!(clash.is_none(), Voting, "{} after {}", words(), clash.unwrap_or_default())?;
        }
        require!(self.is_justified(statement), Voting, "{} with no justification", words())?;
        self.conduct.signed.entry(height).or_default().push(vote.clone());
        Ok(())
    }

    fn count_as_forgetful(&mut self, validator: ValidatorId, height: Height) -> Verdict {
        let committee = self.committee_at(height).clone();
        let forgetful = self.conduct.forgetful.entry(height).or_default();
        forgetful.insert(validator);
        let is_faulty = |id| forgetful.contains(&id) || self.conduct.liars.contains(&id);
        if is_under_a_third(weight_where(&committee, |member| is_faulty(member.id)), &committee) {
            Ok(())
        } else {
            Err(Finding::BeyondBound(height))
        }
    }

    /// Whether the certificates that `statement` must rest on can exist.
    fn is_justified(&self, &Statement { height, round, ballot }: &Statement) -> bool {
        match ballot {
            Ballot::Skip => true,
            Ballot::Commit(block) => self.has_quorum(height, round, Ballot::Prepare(block)),
            Ballot::Prepare(block) | Ballot::Propose { block, .. } => {
                self.may_be_proposed(height, round, block)
            }
        }
    }

    /// Going back from `round`, every round was skipped until one that prepared `block`, if any.
    fn may_be_proposed(&self, height: Height, round: Round, block: Hash) -> bool {
        let is_prepared = |round| {
            self.has_quorum(height, round, Ballot::Prepare(block))
                || self.is_unrivalled(height, round, block)
        };
        let mut earlier = (0..round.0).rev().map(Round);
        let stop =
            earlier.find(|&at| is_prepared(at) || !self.has_quorum(height, at, Ballot::Skip));
        stop.is_none_or(is_prepared)
    }

    /// Rule 9.
    fn is_unrivalled(&self, height: Height, round: Round, block: Hash) -> bool {
        let committee = self.committee_at(height);
        let weight = |ballots: &[Ballot]| self.weight_on(height, round, ballots);
        !is_under_a_third(weight(&[Ballot::Prepare(block)]), committee)
            && weight(&[Ballot::Commit(block)]) > 0
            && is_quorum(weight(&[Ballot::Skip, Ballot::Commit(block)]), committee)
    }

    fn has_quorum(&self, height: Height, round: Round, ballot: Ballot) -> bool {
        is_quorum(self.weight_on(height, round, &[ballot]), self.committee_at(height))
    }

    /// That of the members who have signed any of `ballots`.
    fn weight_on(&self, height: Height, round: Round, ballots: &[Ballot]) -> u64 {
        let counts =
            |it: &&Vote| it.statement.round == round && ballots.contains(&it.statement.ballot);
        let signers =
            Vec::from_iter(self.votes_at(height).iter().filter(counts).map(|it| it.signer));
        weight_where(self.committee_at(height), |member| signers.contains(&member.id))
    }

    /// An honest node sends `message`: its own vote must be on its disk, with what it rests on.
    pub fn sent(&self, validator: ValidatorId, log: &MemoryLog, message: &Message) -> Verdict {
        let vote = match message {
            Message::Consensus(Consensus::Vote(vote)) => vote,
            Message::Consensus(Consensus::Proposal(proposal)) => &proposal.vote,
            _ => return Ok(()),
        };
        let statement = &vote.statement;
        if vote.signer != validator || statement.height < log.discarded_below {
            return Ok(());
        }
        let words = || format!("validator {validator} sends {}", describe_statement(statement));
        require!(log.holds(statement), Voting, "{} before it is on disk", words())?;
        let has_forgotten = self.conduct.forgotten.get(&validator) >= Some(&statement.height);
        let has_taken_over = self.conduct.guarded.contains_key(&validator)
            && (log.merged.contains(statement)
                || log.adopted.contains(statement)
                || statement.height <= self.height());
        let is_backed = has_forgotten || has_taken_over || log.backs(statement);
        require!(is_backed, Voting, "{} before what it rests on is on disk", words())
    }
}
