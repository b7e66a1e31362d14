//! Brings a state past committed blocks without executing them, by what their bodies record.

use keyturn_chain::{
    AccountId, Action, Amount, Body, Header, Height, LogKey, Order, Outcome, Round, SentOrder,
};
use keyturn_crypto::Rule;

use crate::accounts::{AccountKeys, Accounts, GROUP_ACCOUNTS, Record, group_roots};
use crate::state::summarize;
use crate::{Mismatch, State, StateSize};

/// How many accounts are fetched from memory together.
const LOOK_AHEAD: usize = 256;

/// A state that has taken in bodies unchecked, and can be had only by matching a header's root.
///
/// Like a snapshot, it proves the state and not the way there. So it is for a node that starts, and
/// a running one goes through [`State::replay`].
#[derive(Debug)]
pub struct Redo {
    /// Its tree and summary are out of date.
    state: State,
    height: Height,
    supply: Amount,
    /// The accounts that were written, by number.
    is_written: Vec<bool>,
    /// Whether the tree was right before those writes, or has yet to be hashed at all.
    has_tree: bool,
}

impl Redo {
    pub fn new(state: State) -> Self {
        let is_written = vec![false; state.accounts.records.len() as usize];
        Self {
            height: state.height(),
            supply: state.accounts.supply(),
            state,
            is_written,
            has_tree: true,
        }
    }

    /// For a state whose summary is right, and whose accounts are neither hashed nor checked.
    pub(crate) fn unhashed(state: State) -> Self {
        Self { has_tree: false, ..Self::new(state) }
    }

    /// The height of the last body.
    pub fn height(&self) -> Height {
        self.height
    }

    /// As [`State::size`].
    pub fn size(&self) -> StateSize {
        self.state.size()
    }

    /// Takes in the next body, whose header records `round`. What makes no sense in it is passed
    /// over, for [`Self::finish`] to judge the result.
    pub fn add(&mut self, round: Round, body: &Body) {
        self.height = self.height.next();
        let senders = self.senders(body);
        self.change_keys(body, &senders);
        self.post(body);
        if self.state.governance.has(Rule::SentRecords) {
            self.record_sent(body, &senders);
        }
        if self.state.governance.has(Rule::ShortLeaves) {
            let stretch = self.state.accounts.widths.convert_next();
            self.state
                .accounts
                .with_long_keys(stretch)
                .for_each(|number| self.is_written[number as usize] = true);
        }
        let State { references, governance, clock, window_blocks, .. } = &mut self.state;
        let used = body.transfers.iter().zip(senders).filter_map(|((transfer, _), sender)| {
            Some(LogKey { sender: sender?, reference: transfer.order.reference })
        });
        let used: Vec<_> = used.collect();
        references.apply(references.change(self.height, *window_blocks, &used));
        governance.run(round, body.controls.iter().map(|(control, _)| control));
        *clock = clock.after(body.clock_ms);
    }

    /// The state, if it is the one that the committed `header` names. Genesis has none.
    pub fn finish(self, header: Option<&Header>) -> Result<State, Mismatch> {
        let Self { mut state, height, supply, is_written, has_tree } = self;
        let root = header.map_or_else(|| state.root(), |header| header.state);
        let State { accounts, references, governance, clock, summary, .. } = &mut state;
        if has_tree {
            let written = (0..).zip(is_written).filter_map(|(number, is)| is.then_some(number));
            accounts.repair(&written.collect::<Vec<_>>());
        } else {
            hash_whole_tree(accounts);
        }
        *summary = summarize(height, accounts, references, governance, clock);
        if state.root() != root {
            return Err(Mismatch::Header("state root"));
        }
        // Not even a certificate can make money.
        if state.accounts.supply() == supply { Ok(state) } else { Err(Mismatch::Postings) }
    }

    fn senders(&self, body: &Body) -> Vec<Option<u32>> {
        let senders = body.transfers.iter().map(|(transfer, _)| &transfer.order.sender);
        self.state.accounts.numbers(senders)
    }

    fn change_keys(&mut self, body: &Body, senders: &[Option<u32>]) {
        let (mut changed, mut quotas) = (Vec::new(), self.state.governance.quotas());
        for ((transfer, outcome), sender) in body.transfers.iter().zip(senders) {
            let accounts = &self.state.accounts;
            let new = match (&transfer.order.action, outcome) {
                (Action::Pay { .. } | Action::Bulk { .. } | Action::Cancel, _)
                | (_, Outcome::Rejected(_)) => None,
                (Action::Open { keys, .. }, Outcome::Settled) => {
                    sender.iter().for_each(|&opener| quotas.charge(opener, accounts.records.len()));
                    AccountKeys::new(keys).map(|new| {
                        (
                            accounts.records.len(),
                            Record::new(AccountId::of_owner(keys), new, Amount(0)),
                        )
                    })
                }
                (Action::Rekey { keys, .. } | Action::Claim { keys, .. }, Outcome::Settled) => {
                    let rekeyed = |(number, keys)| {
                        (number, Record { keys, ..accounts.record(number).clone() })
                    };
                    sender.zip(AccountKeys::new(keys)).map(rekeyed)
                }
            };
            if let Some((number, record)) = new {
                self.write(number, record);
                changed.push(number);
            }
        }
        self.state.governance.keep_quotas(quotas);
        // Only the keys that a block leaves count, and not those that it replaces again.
        let accounts = &mut self.state.accounts;
        for number in changed {
            let keys = accounts.record(number).keys.clone();
            accounts.widths.note(number, &keys);
        }
    }

    fn post(&mut self, body: &Body) {
        for postings in body.postings.chunks(LOOK_AHEAD) {
            let numbers = self.state.accounts.numbers(postings.iter().map(|it| &it.account));
            self.state.accounts.warm(numbers.iter().flatten().copied());
            for (&posting, number) in postings.iter().zip(numbers) {
                let Some(number) = number else { continue };
                let mut record = self.state.accounts.record(number).clone();
                if self.state.governance.has(Rule::SentRecords) {
                    record.start_sent();
                }
                self.write(number, Record { posting, ..record });
            }
        }
    }

    /// No posting holds a sent record, so each order's link is hashed again.
    fn record_sent(&mut self, body: &Body, senders: &[Option<u32>]) {
        let ids = Order::ids(body.transfers.iter().map(|(transfer, _)| &transfer.order));
        for (((listed, outcome), transfer), sender) in body.transfers.iter().zip(ids).zip(senders) {
            let Some(number) = *sender else { continue };
            let order =
                SentOrder { transfer, reference: listed.order.reference, outcome: *outcome };
            let mut record = self.state.accounts.record(number).clone();
            record.start_sent().add(self.height, &order);
            self.write(number, record);
        }
    }

    fn write(&mut self, number: u32, record: Record) {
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
