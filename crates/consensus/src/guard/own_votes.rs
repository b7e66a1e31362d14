//! What this validator has signed: the part of its signing record that the rules read.

use keyturn_chain::{Height, Statement, Vote, encode};

use crate::{Action, Warrant};

/// How far a statement has got that the rules have called for, and that is not signed yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Progress {
    Asked,
    /// The keys have changed since, so a failure says nothing of the present ones.
    AskedOfFormerKeys,
    /// It is asked for again once the keys are back.
    Failed,
    /// It is asked for again only under another warrant.
    Refused(Warrant),
}

impl Progress {
    fn is_with_the_guard(self) -> bool {
        matches!(self, Self::Asked | Self::AskedOfFormerKeys)
    }
}

/// Its votes and proposals of the newest height at which it has signed, and of the one before.
#[derive(Debug, Clone, Default)]
pub struct OwnVotes {
    newest: Height,
    votes: Vec<Vote>,
    /// In the order of the rules' calls. They bind as votes do: a signer whose reply was lost has signed.
    pending: Vec<(Statement, Progress)>,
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
            || self
                .pending
                .iter()
                .any(|(it, progress)| it == statement && progress.is_with_the_guard())
    }

    /// All that it has signed or wants signed.
    pub fn statements(&self) -> impl Iterator<Item = Statement> {
        self.votes.iter().map(|vote| vote.statement).chain(self.pending.iter().map(|it| it.0))
    }

    /// Whether `statement` is new, and no equivocation beside what it has signed.
    pub fn allows(&self, statement: &Statement) -> bool {
        let bars = |own: Statement| own == *statement || own.conflicts_with(statement);
        statement.height >= self.floor() && !self.statements().any(bars)
    }

    pub fn on_asked(&mut self, statement: Statement) {
        self.pending.push((statement, Progress::Asked));
    }

    pub fn on_signed(&mut self, vote: Vote) {
        self.pending.retain(|(statement, _)| *statement != vote.statement);
        if !self.votes.contains(&vote) {
            self.remember(vote);
        }
    }

    /// Says whether it is the present keys that have failed.
    pub fn on_unsigned(&mut self, statement: Statement) -> bool {
        self.advance(statement, Progress::Failed) == Some(Progress::Asked)
    }

    pub fn on_refused(&mut self, statement: Statement, warrant: Warrant) {
        self.advance(statement, Progress::Refused(warrant));
    }

    fn advance(&mut self, statement: Statement, to: Progress) -> Option<Progress> {
        let (_, progress) = self.pending.iter_mut().find(|it| it.0 == statement)?;
        Some(std::mem::replace(progress, to))
    }

    pub fn on_keys(&mut self) {
        let asked = self.pending.iter_mut().filter(|it| it.1 == Progress::Asked);
        asked.for_each(|it| it.1 = Progress::AskedOfFormerKeys);
    }

    /// Nothing is asked for again once its height is over.
    pub fn give_up_below(&mut self, open: Height) {
        self.pending.retain(|(it, progress)| it.height >= open || progress.is_with_the_guard());
    }

    /// Takes what is to be asked for again, before anything else. The quorum may need those votes.
    pub fn take_due(&mut self, warrant: Warrant) -> Vec<Statement> {
        let is_due = |it: Progress| !it.is_with_the_guard() && it != Progress::Refused(warrant);
        self.pending.extract_if(.., |it| is_due(it.1)).map(|it| it.0).collect()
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
