//! Learns which old bodies each peer holds, and which it keeps for good.

use std::ops::Range;
use std::time::Duration;

use keyturn_storage::{Stock, within};
use rangemap::RangeSet;

use super::peers::{Peers, Source};
use crate::Peer;
use crate::sync::Ask;

/// A node asks about this many peers in [`LEAST_PAUSE`], and each at most once in it.
const PEERS_A_PAUSE: u32 = 8;
const LEAST_PAUSE: Duration = Duration::from_secs(1);

/// Asks each peer whose last answer is old. It sets no timer, since each block brings a call.
pub(super) fn refresh(peers: &mut Peers) {
    let pause = LEAST_PAUSE * (peers.sources().count() as u32).div_ceil(PEERS_A_PAUSE);
    let is_old = |source: &Source| source.stock_asked_at.is_none_or(|at| at + pause <= peers.now());
    let old = Vec::from_iter(peers.sources().filter(|it| is_old(it.1)).map(|it| it.0));
    old.into_iter().for_each(|peer| peers.ask_aside(peer, Ask::Stock));
}

/// As [`refresh`], for a node that gets no block meanwhile.
pub(super) fn keep_fresh(peers: &mut Peers) {
    refresh(peers);
    if peers.sources().next().is_some() {
        peers.wake_by(peers.now() + LEAST_PAUSE);
    }
}

/// Asks `peer` to read back the oldest run of `epochs`, and the newest too, since it may claim an epoch
/// that it can never read. Each answer about its stock brings a call.
pub(super) fn ask_for_promise(peers: &mut Peers, peer: Peer, epochs: &RangeSet<u64>) {
    for run in epochs.first().into_iter().chain(epochs.iter().skip(1).last()) {
        let count = u8::try_from(run.end - run.start).unwrap_or(u8::MAX);
        peers.ask_aside(peer, Ask::Promise { first: run.start, count });
    }
}

/// What any of `sources` may hold of `heights`.
pub(super) fn offered<'a>(sources: impl Iterator<Item = &'a Source>, heights: Range<u64>) -> Stock {
    let mut all = Stock::default();
    for source in sources {
        let newest = source.signed_run();
        all.signed.extend((!newest.is_empty()).then_some(newest));
        if let Some(stock) = &source.stock {
            all.bodies.extend(within(&stock.bodies, heights.clone()));
            all.signed.extend(within(&stock.signed, heights.clone()));
        }
    }
    all
}

/// Whether `set` has all of `other`.
pub(super) fn covers(set: &RangeSet<u64>, other: &RangeSet<u64>) -> bool {
    other.iter().all(|run| set.gaps(run).next().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_that_a_keeper_never_promises_holds_up_no_later_one() {
        let mut peers = Peers::default();
        ask_for_promise(&mut peers, Peer::Guest(1), &[3..4, 900..902].into());
        let asks = Vec::from_iter(peers.take_requests().into_iter().map(|it| it.1.ask));
        assert!(asks.contains(&Ask::Promise { first: 900, count: 2 }), "{asks:?}");
    }
}
