//! Whole epochs and handovers, which come from many peers at once and wait for their turn.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::{Committee, Epochs, Handover, HeaderRun, Height, Rejection};

use super::peers::{Peers, Worth};
use crate::Peer;
use crate::sync::{Ask, MAX_ITEMS, REPLY_BYTES};

const STORED_HEADER_BYTES: usize = 76;

/// Items by number, each with its sender. None is verified. Clones share the items.
#[derive(Debug)]
pub(super) struct Queue<T>(BTreeMap<u64, (Peer, Arc<T>)>);

/// The order in which a range of numbers is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    Rising,
    Falling,
}

/// What to fetch into a queue.
pub(super) struct Wanted {
    pub numbers: Range<u64>,
    pub order: Order,
    /// About how many items one reply holds.
    pub per_reply: u64,
    /// The most requests that may be pending.
    pub window: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Clone for Queue<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Queue<T> {
    pub fn get(&self, number: u64) -> Option<&(Peer, Arc<T>)> {
        self.0.get(&number)
    }

    pub fn keep_only(&mut self, numbers: Range<u64>) {
        self.0.retain(|number, _| numbers.contains(number));
    }

    /// Bans a peer that lied, and drops all that it sent.
    pub fn disown(&mut self, peers: &mut Peers, liar: Peer, lie: impl std::fmt::Display) {
        peers.ban(liar, lie);
        self.drop_all_of(liar);
    }

    pub fn drop_all_of(&mut self, liar: Peer) {
        self.0.retain(|_, (sender, _)| *sender != liar);
    }

    fn add(&mut self, peer: Peer, items: Vec<(u64, T)>, wanted: &Range<u64>) -> Worth {
        let mut worth = if items.is_empty() { Worth::Empty } else { Worth::Stale };
        for (number, item) in items {
            if wanted.contains(&number) && !self.0.contains_key(&number) {
                self.0.insert(number, (peer, Arc::new(item)));
                worth = Worth::Useful;
            }
        }
        worth
    }

    /// Calls `ask` with each stretch of numbers that is neither held nor `asked`, until it fails.
    fn plan(&self, wanted: &Wanted, asked: &[Range<u64>], mut ask: impl FnMut(Range<u64>) -> bool) {
        let Wanted { numbers, order, per_reply, window } = wanted;
        let overlaps = |it: &&Range<u64>| it.start < numbers.end && numbers.start < it.end;
        let is_lacking = |number: &u64| {
            !self.0.contains_key(number) && !asked.iter().any(|asked| asked.contains(number))
        };
        let mut lacking: Vec<_> = numbers.clone().filter(is_lacking).collect();
        if *order == Order::Falling {
            lacking.reverse();
        }
        let stretches = lacking.chunk_by(|one, next| one.abs_diff(*next) == 1);
        let room = window.saturating_sub(asked.iter().filter(overlaps).count());
        for stretch in stretches.flat_map(|all| all.chunks(*per_reply as usize)).take(room) {
            let first = stretch[0].min(stretch[stretch.len() - 1]);
            if !ask(first..first + stretch.len() as u64) {
                return;
            }
        }
    }
}

fn seal_bytes(committee: &Committee) -> usize {
    committee.members.len() * committee.suite.signatures_len().unwrap_or(0)
}

impl Queue<HeaderRun> {
    pub fn per_reply(epochs: Epochs, committee: &Committee) -> u64 {
        let bytes = epochs.0 as usize * STORED_HEADER_BYTES + seal_bytes(committee);
        (REPLY_BYTES / bytes).clamp(1, MAX_ITEMS) as u64
    }

    pub fn ask(&self, peers: &mut Peers, epochs: Epochs, wanted: &Wanted) {
        let asked: Vec<_> = peers.pending().filter_map(Ask::epochs).collect();
        self.plan(wanted, &asked, |Range { start, end }| {
            peers.ask(Ask::Runs { first: start, count: (end - start) as u8 }, epochs.last(start))
        });
    }

    /// Takes the answer to a request for the epochs that were `asked`.
    pub fn on_runs(
        &mut self,
        (peer, epochs): (Peer, Epochs),
        asked: Range<u64>,
        runs: Vec<HeaderRun>,
        wanted: &Range<u64>,
    ) -> Result<Worth, Rejection> {
        let runs: Vec<_> = asked.zip(runs).collect();
        for (epoch, run) in &runs {
            require_whole(epochs, *epoch, run)?;
        }
        Ok(self.add(peer, runs, wanted))
    }
}

pub(super) fn require_whole(epochs: Epochs, epoch: u64, run: &HeaderRun) -> Result<(), Rejection> {
    let first = epochs.first_header(epoch);
    let is_whole =
        run.epoch == epoch && first + run.headers.len() as u64 == epochs.start(epoch + 1);
    if is_whole { Ok(()) } else { Err(Rejection::BrokenChain(first)) }
}

impl Queue<Handover> {
    /// A request names no count: a reply ends with the handover that fills it. The guess errs low,
    /// which fetches some twice, since a guess that is too high leaves holes that wait a round trip.
    pub fn per_reply(committee: &Committee) -> u64 {
        let bytes = borsh::object_length(committee).unwrap_or(0) + seal_bytes(committee);
        REPLY_BYTES.div_ceil(bytes).clamp(1, MAX_ITEMS) as u64
    }

    /// Asks peers that claim `height`.
    pub fn ask(&self, peers: &mut Peers, height: Height, wanted: &Wanted) {
        let asked = peers.pending().filter_map(|ask| match *ask {
            Ask::Handovers { first } => Some(first.into()..u64::from(first) + wanted.per_reply),
            _ => None,
        });
        let asked: Vec<_> = asked.collect();
        self.plan(wanted, &asked, |Range { start, .. }| {
            peers.ask(Ask::Handovers { first: start as u32 }, height)
        });
    }

    /// Takes the answer to a request for the handovers from `first` on.
    pub fn on_handovers(
        &mut self,
        peer: Peer,
        first: u32,
        handovers: Vec<Handover>,
        wanted: &Range<u64>,
    ) -> Worth {
        self.add(peer, (first.into()..).zip(handovers).take(MAX_ITEMS).collect(), wanted)
    }
}
