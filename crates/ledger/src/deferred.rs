//! Replays many committed blocks, and defers the hashing of the accounts' tree until after the last.

use keyturn_chain::{Body, Header, Height, LogEntry, Round};

use crate::accounts::Numbers;
use crate::clear::Gist;
use crate::execute::{Results, Setting};
use crate::settle::RunningHashes;
use crate::{Hashed, Log, Mismatch, Remains, State, StateSize, trees};

/// A state that has taken in bodies without their headers, and can be had only by matching a header's root.
///
/// Like a snapshot, it proves the state and not the way there. So it is for a node that starts, and
/// a running one goes through [`State::replay`].
#[derive(Debug)]
pub struct Redo {
    /// Its tree is out of date, and so is all of its summary but the height.
    state: State,
    /// The first way in which a body differed from what its orders give.
    verdict: Result<(), Mismatch>,
    /// The accounts that were written.
    written: Numbers,
    /// Whether the tree was right before those writes, or has yet to be hashed at all.
    has_tree: bool,
}

impl Redo {
    pub fn new(state: State) -> Self {
        Self { verdict: Ok(()), state, written: Numbers::default(), has_tree: true }
    }

    /// For a state whose summary is right, and whose accounts are neither hashed nor checked.
    pub(crate) fn unhashed(state: State) -> Self {
        Self { has_tree: false, ..Self::new(state) }
    }

    /// The height of the last body.
    pub fn height(&self) -> Height {
        self.state.height()
    }

    /// As [`State::log`].
    pub fn log(&self) -> Option<&Log> {
        self.state.log()
    }

    /// As [`State::size`].
    pub fn size(&self) -> StateSize {
        self.state.size()
    }

    /// Takes in the next body, whose header records `round`, and gives what that adds to the log. Those
    /// entries are right only if [`Self::finish`] then succeeds.
    pub fn add(&mut self, round: Round, body: &Body) -> Vec<LogEntry> {
        self.settle(round, body, &trees::gists(&body.transfers))
    }

    /// As [`Self::add`], and it need hash no transfer.
    pub fn add_hashed(&mut self, round: Round, hashed: &Hashed) -> Vec<LogEntry> {
        self.settle(round, hashed.body(), &hashed.gists)
    }

    fn settle(&mut self, round: Round, body: &Body, gists: &[Vec<Gist>]) -> Vec<LogEntry> {
        let (verdict, writes) = self.state.settle_listed(body, gists, RunningHashes::Trusted);
        self.verdict = self.verdict.and(verdict);
        let Results { trace, effect: (changes, ()), .. } =
            self.state.changes(Setting::of(round, body), writes, |_| ());
        changes.accounts.numbers().for_each(|number| self.written.insert(number));
        self.state.write(changes, None, body.transfers.len());
        trace.logged
    }

    /// The state, if it is the one that the committed `header` names. Genesis has none.
    pub fn finish(self, header: Option<&Header>) -> Result<State, Mismatch> {
        let Self { mut state, verdict, written, has_tree } = self;
        verdict?;
        let root = header.map_or_else(|| state.root(), |header| header.state);
        if has_tree {
            state.accounts.repair(&Vec::from_iter(written.iter()));
        } else {
            state.accounts.hash_whole_tree();
        }
        state.summarize_again();
        if state.root() == root { Ok(state) } else { Err(Mismatch::Header("state root")) }
    }
}

impl From<Redo> for Remains {
    fn from(redo: Redo) -> Self {
        redo.state.into()
    }
}
