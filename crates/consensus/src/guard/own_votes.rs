//! What this validator has signed: the part of its signing record that the rules read.

use keyturn_chain::{Height, Statement, Vote, encode};

use crate::Action;

/// Its votes and proposals of the newest height at which it has signed, and of the one before.
#[derive(Debug, Clone, Default)]
pub struct OwnVotes {
    newest: Height,
    votes: Vec<Vote>,
    /// Whether the record is marked as lost, so that it may lack some.
    lost: bool,
    /// Whether a signer's guard vouches for both heights.
    is_guarded: bool,
}

impl OwnVotes {
    pub fn new(signed: Vec<Vote>, lost: bool, is_guarded: bool) -> Self {
        let mut own = Self { lost, is_guarded, ..Self::default() };
        signed.into_iter().for_each(|vote| own.remember(vote));
        own
    }

    pub fn newest(&self) -> Height {
        self.newest
    }

    pub fn is_lost(&self) -> bool {
        self.lost
    }

    pub fn is_guarded(&self) -> bool {
        self.is_guarded
    }

    pub fn is_empty(&self) -> bool {
        self.votes.is_empty()
    }

    /// Rule R6: the lowest height at which it may sign. It signed at its newest only once the one
    /// before was committed. But a lost disk, or the node before a standby, may have held the only
    /// copy of that block, and then that height must be decided again.
    pub fn floor(&self) -> Height {
        self.newest.back((self.lost || self.is_guarded).into())
    }

    /// In rising order of round.
    pub fn at(&self, height: Height) -> impl Iterator<Item = &Vote> {
        self.votes.iter().filter(move |vote| vote.statement.height == height)
    }

    pub fn contains(&self, statement: &Statement) -> bool {
        self.votes.iter().any(|vote| vote.statement == *statement)
    }

    /// Whether `statement` is new, and no equivocation beside what it has signed.
    pub fn allows(&self, statement: &Statement) -> bool {
        let bars =
            |own: &Vote| own.statement == *statement || own.statement.conflicts_with(statement);
        statement.height >= self.floor() && !self.votes.iter().any(bars)
    }

    pub fn cast(&mut self, vote: Vote, actions: &mut Vec<Action>) {
        if vote.statement.height > self.newest {
            actions.push(Action::DiscardBelow(vote.statement.height.back(1)));
        }
        self.remember(vote.clone());
        actions.push(Action::Cast(vote));
    }

    pub fn adopt(&mut self, vote: Vote, actions: &mut Vec<Action>) {
        self.remember(vote.clone());
        actions.push(Action::Adopt(vote));
    }

    pub fn mark_lost(&mut self, lost: bool, actions: &mut Vec<Action>) {
        if std::mem::replace(&mut self.lost, lost) != lost {
            actions.push(Action::MarkLost(lost));
        }
    }

    fn remember(&mut self, vote: Vote) {
        self.newest = self.newest.max(vote.statement.height);
        self.votes.push(vote);
        self.votes.retain(|own| own.statement.height.next() >= self.newest);
        self.votes.sort_by_cached_key(|Vote { statement, .. }| {
            (statement.height, statement.round, encode(&statement.ballot))
        });
    }
}
