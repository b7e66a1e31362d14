//! The headers of a generated history. Each needs the hash before it, so this part is serial.

use keyturn_chain::{Handover, Header, HeaderRun, History, Round, StoredHeader};
use keyturn_crypto::Hash;
use keyturn_ledger::State;
use keyturn_storage::EpochStart;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::Plan;

/// An epoch's headers.
pub struct Unsealed {
    pub start: EpochStart,
    pub headers: Vec<StoredHeader>,
    pub last: Header,
    /// If the epoch is whole.
    pub root: Option<Hash>,
}

/// An epoch that is ready to be written.
pub struct Sealed {
    pub run: HeaderRun,
    pub last: Header,
    pub root: Option<Hash>,
    pub handover: Option<Handover>,
}

/// Gives the epochs in order.
pub struct Chain<'a> {
    plan: &'a Plan,
    history: History,
    random: SmallRng,
}

impl<'a> Chain<'a> {
    pub fn new(plan: &'a Plan, seed: u64) -> Self {
        let history = History::new(plan.genesis.epochs(), plan.genesis.hash());
        Self { plan, history, random: SmallRng::seed_from_u64(seed) }
    }
}

impl Iterator for Chain<'_> {
    type Item = Unsealed;

    fn next(&mut self) -> Option<Unsealed> {
        let Self { plan, history, random } = self;
        let (epochs, cursor) = (plan.genesis.epochs(), history.cursor());
        let start = EpochStart { parent: cursor.parent(), earlier_epochs: cursor.earlier_epochs() };
        let first = cursor.next_height();
        let end = epochs.last(epochs.of(first)).min(plan.head());
        let [committee, successor] = [first, end.next()].map(|at| plan.committee_at(at).hash());
        let mut headers = Vec::with_capacity(end.next().since(first) as usize);
        let mut random_hash = || {
            let mut hash = Hash::default();
            random.fill(&mut hash.0);
            hash
        };
        for height in first.0..=end.0 {
            let time_ms = plan.genesis.time_ms + height * u64::from(plan.genesis.block_ms);
            let (contents, state) = (random_hash(), random_hash());
            let real = plan.states.last().filter(|last| last.height().0 == height);
            let state = real.map_or(state, State::root);
            let stored = StoredHeader { round: Round(0), time_ms, contents, state };
            let next = if height == end.0 { successor } else { committee };
            let header = history.cursor().expand(&stored, committee, next);
            let root = history.push(header.hash());
            headers.push(stored);
            if height == end.0 {
                return Some(Unsealed { start, headers, last: header, root });
            }
        }
        None
    }
}
