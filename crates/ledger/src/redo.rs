//! Brings a state past committed blocks by the ordinary rules, but hashes its accounts only at the end.

use keyturn_chain::{Body, Header, Height, LogEntry, Round};
use keyturn_crypto::Rule;

use crate::accounts::{Accounts, GROUP_ACCOUNTS, Record, group_roots};
use crate::replay::check_outcomes;
use crate::rules::Rules;
use crate::settle::{Settled, references_of};
use crate::state::summarize;
use crate::{Log, Mismatch, State, StateSize, entries};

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
    /// The accounts that were written, by number.
    is_written: Vec<bool>,
    /// Whether the tree was right before those writes, or has yet to be hashed at all.
    has_tree: bool,
}

impl Redo {
    pub fn new(state: State) -> Self {
        let is_written = vec![false; state.accounts.records.len() as usize];
        Self { verdict: Ok(()), state, is_written, has_tree: true }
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
        let rules @ Rules { height, .. } = Rules::of(&self.state);
        let writes = |Settled { decided, mut touched, quotas }: Settled<'_>| {
            entries::post(&rules, Some(&body.postings), &decided, &mut touched);
            let postings =
                touched.posted.iter().map(|&slot| &touched.records[slot as usize].1.posting);
            let posted = postings.eq(&body.postings).then_some(()).ok_or(Mismatch::Postings);
            (posted, touched.into_posted(), references_of(&decided, &rules), quotas)
        };
        let (outcomes, (posted, records, (used, logged), quotas)) =
            self.state.settle_listed(body, writes);
        self.verdict = self.verdict.and(check_outcomes(body, &outcomes)).and(posted);
        self.state.log = self.state.log_after(&logged);
        records.into_iter().for_each(|(number, record)| self.write(number, record));
        if self.state.governance.has(Rule::ShortLeaves) {
            let stretch = self.state.accounts.widths.convert_next();
            self.state
                .accounts
                .with_long_keys(stretch)
                .for_each(|number| self.is_written[number as usize] = true);
        }
        let State { references, governance, clock, window_blocks, .. } = &mut self.state;
        references.apply(references.change(height, *window_blocks, &used));
        governance.keep_quotas(quotas);
        *clock = clock.after(governance.committee(), height, body.clock_ms);
        governance.run(round, body.controls.iter().map(|(control, _)| control));
        self.state.summary.height = height;
        logged
    }

    /// The state, if it is the one that the committed `header` names. Genesis has none.
    pub fn finish(self, header: Option<&Header>) -> Result<State, Mismatch> {
        let Self { mut state, verdict, is_written, has_tree } = self;
        verdict?;
        let root = header.map_or_else(|| state.root(), |header| header.state);
        let State { accounts, references, log, governance, clock, summary, .. } = &mut state;
        if has_tree {
            let written = (0..).zip(is_written).filter_map(|(number, is)| is.then_some(number));
            accounts.repair(&written.collect::<Vec<_>>());
        } else {
            hash_whole_tree(accounts);
        }
        *summary = summarize(summary.height, accounts, references, log.as_ref(), governance, clock);
        if state.root() == root { Ok(state) } else { Err(Mismatch::Header("state root")) }
    }

    fn write(&mut self, number: u32, record: Record) {
        self.state.accounts.widths.note(number, &record.keys);
        self.state.accounts.overwrite(number, record);
        self.is_written.resize(self.state.accounts.records.len() as usize, false);
        self.is_written[number as usize] = true;
    }
}

/// A subtree at a time, which stays in the cache.
fn hash_whole_tree(Accounts { records, tree, widths, .. }: &mut Accounts) {
    const LEVELS: usize = 10;
    let groups = records.len().div_ceil(GROUP_ACCOUNTS) as usize;
    tree.resize(groups);
    for first in (0..groups).step_by(1 << LEVELS) {
        let (some, number) =
            (first..groups.min(first + (1 << LEVELS)), first as u32 * GROUP_ACCOUNTS);
        let end = records.len().min(number.saturating_add(GROUP_ACCOUNTS << LEVELS));
        let leaves =
            (number..end).map(|at| widths.leaf(at, records.get(at).expect("it is below the end")));
        tree.level_mut(0)[some.clone()].copy_from_slice(&group_roots(leaves));
        tree.rehash(some, 0..LEVELS);
    }
    tree.rehash(0..groups, LEVELS..usize::MAX);
}
