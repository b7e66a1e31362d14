//! The thread that answers peers' sync requests, in turn and at a limited rate.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use keyturn_mesh::Encoded;
use keyturn_protocol::{Message, Outgoing, Peer, To, sync, wiring};
use keyturn_store::ChainStore;

use super::inbox::{Command, Inbox};
use super::process;
use super::workers::take_all;
use crate::priority::Priority;
use crate::{Handle, archive};

const MAX_WAITING_A_PEER: usize = 32;
/// How much unused time may be made up for.
const BURST: Duration = Duration::from_millis(50);

pub enum Asking {
    For(sync::Request),
    /// Each new link of a guest has turns of its own, so the requests of closed ones would pile up.
    Gone,
}

/// The queue of the thread that answers from the archive.
pub type OldRequests = SyncSender<(Peer, sync::Request)>;

pub fn start_for_archive(node: &Handle) -> anyhow::Result<OldRequests> {
    let ((sender, requests), store) = (mpsc::sync_channel(MAX_WAITING_A_PEER), node.store.clone());
    if let Some(state) = node.archive.clone() {
        process::spawn("serve-archive", Priority::Low, &node.inbox, move |inbox| {
            archive::serve_peers((&store, &state), requests, |peer, response| {
                inbox
                    .push(Command::Send(To::One(peer), Encoded::new(&Message::Response(response))));
            });
            Ok(())
        })?;
    }
    Ok(sender)
}

pub fn run(
    store: &ChainStore,
    mbit_s: NonZeroU32,
    (requests, old_requests): (&Receiver<(Peer, Asking)>, &OldRequests),
    inbox: &Inbox,
) {
    let (mut turns, mut has_warned) = (FairQueue::new(mbit_s, Instant::now()), false);
    while let Some(requests) = take_all(requests, turns.patience(Instant::now())) {
        let now = Instant::now();
        for (peer, asking) in requests {
            match asking {
                Asking::For(request) => turns.push(now, peer, request),
                Asking::Gone => turns.forget(peer),
            }
        }
        let Some((peer, request)) = turns.pop(now) else { continue };
        if archive::is_for_archive(store, &request) {
            // With the queue full, the asker turns to another peer.
            old_requests.try_send((peer, request)).ok();
            turns.charge(now, peer, sync::REPLY_BYTES, Duration::ZERO);
            continue;
        }
        let bytes = match wiring::answer(store, peer, request) {
            Ok(Outgoing { to, message }) => {
                let message = Encoded::new(&message);
                let bytes = message.bytes();
                inbox.push(Command::Send(to, message));
                bytes
            }
            // The asker turns to another peer, and old damage is no reason to stop voting.
            Err(error) if std::mem::replace(&mut has_warned, true) => {
                tracing::debug!(%error, "cannot serve a peer");
                0
            }
            Err(error) => {
                tracing::error!(%error, "cannot serve a peer");
                0
            }
        };
        turns.charge(now, peer, bytes, now.elapsed());
    }
}

/// A fair queue: the peer that has had least lately goes first.
struct FairQueue<T> {
    mbit_s: NonZeroU32,
    /// When the rate of all peers together allows the next answer.
    free_at: Instant,
    peers: BTreeMap<Peer, Asker<T>>,
}

struct Asker<T> {
    /// When it has paid for its last answer, and its place among those that have.
    free_at: Instant,
    turn: Instant,
    requests: VecDeque<T>,
}

impl<T> FairQueue<T> {
    fn new(mbit_s: NonZeroU32, now: Instant) -> Self {
        Self { mbit_s, free_at: now, peers: BTreeMap::new() }
    }

    fn push(&mut self, now: Instant, peer: Peer, request: T) {
        let fresh = || Asker { free_at: now, turn: now, requests: VecDeque::new() };
        let waiting = self.peers.entry(peer).or_insert_with(fresh);
        if waiting.requests.len() < MAX_WAITING_A_PEER {
            waiting.requests.push_back(request);
        }
    }

    fn forget(&mut self, peer: Peer) {
        self.peers.entry(peer).and_modify(|waiting| waiting.requests.clear());
    }

    fn next(&self) -> Option<(Instant, Peer)> {
        let waiting = self.peers.iter().filter(|(_, waiting)| !waiting.requests.is_empty());
        let ranked = waiting.map(|(peer, it)| (it.free_at.max(self.free_at), it.turn, *peer));
        ranked.min().map(|(due, _, peer)| (due, peer))
    }

    fn patience(&self, now: Instant) -> Duration {
        self.next().map_or(Duration::MAX, |(due, _)| due.saturating_duration_since(now + BURST))
    }

    fn pop(&mut self, now: Instant) -> Option<(Peer, T)> {
        self.peers.retain(|_, waiting| !waiting.requests.is_empty() || waiting.turn > now);
        let (_, peer) = self.next().filter(|(due, _)| *due <= now + BURST)?;
        Some((peer, self.peers.get_mut(&peer)?.requests.pop_front()?))
    }

    /// A peer pays for its bytes or for the work, whichever is more. A guest pays fourfold for work.
    /// For bytes it only lets others go first, so that a new follower gets the rate that they leave.
    fn charge(&mut self, now: Instant, peer: Peer, bytes: usize, work: Duration) {
        let sending = Duration::from_micros(8 * bytes as u64) / self.mbit_s.get();
        let begins = self.free_at.max(now);
        self.free_at = begins + sending;
        let times = if matches!(peer, Peer::Guest(_)) { 4 } else { 1 };
        if let Some(waiting) = self.peers.get_mut(&peer) {
            waiting.free_at = waiting.free_at.max(now) + sending.max(times * work);
            waiting.turn = waiting.free_at.max(begins + times * sending);
        }
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::ValidatorId;

    use super::*;

    #[test]
    fn guests_that_have_gone_are_not_served_before_a_validator() {
        let (validator, start) = (Peer::Validator(ValidatorId(1)), Instant::now());
        let mut turns = FairQueue::new(NonZeroU32::new(80).unwrap(), start);
        for guest in (0..100).map(Peer::Guest) {
            turns.push(start, guest, ());
            turns.forget(guest);
        }
        let now = start + BURST;
        turns.push(now, validator, ());
        assert_eq!((turns.pop(now), turns.peers.len()), (Some((validator, ())), 1));
    }

    #[test]
    fn a_guest_that_is_alone_gets_the_whole_rate_and_a_quarter_of_the_thread() {
        let answers_in_ten_seconds = |work| {
            let (guest, start) = (Peer::Guest(7), Instant::now());
            let (mut turns, mut now) = (FairQueue::new(NonZeroU32::new(80).unwrap(), start), start);
            let answer = |_: &u32| {
                turns.push(now, guest, ());
                now += turns.patience(now);
                turns.pop(now).unwrap();
                turns.charge(now, guest, 1_000_000, Duration::from_millis(work));
                now < start + Duration::from_secs(10)
            };
            (0..).take_while(answer).count()
        };
        assert_eq!([1, 100].map(answers_in_ten_seconds), [101, 26]);
    }

    #[test]
    fn greedy_peers_share_the_rate_and_a_guest_gets_less() {
        const MEGABYTE: usize = 1_000_000;
        let (validator, guest) = (Peer::Validator(ValidatorId(1)), Peer::Guest(7));
        let start = Instant::now();
        let (mut turns, mut now) = (FairQueue::new(NonZeroU32::new(80).unwrap(), start), start);
        let mut served = BTreeMap::new();
        while now < start + Duration::from_secs(10) {
            for peer in [validator, guest, guest, guest] {
                turns.push(now, peer, ());
            }
            now += turns.patience(now);
            let (peer, ()) = turns.pop(now).unwrap();
            turns.charge(now, peer, MEGABYTE, Duration::ZERO);
            *served.entry(peer).or_insert(0) += 1;
        }
        assert!((100..=102).contains(&(served[&validator] + served[&guest])), "{served:?}");
        assert!((15..=26).contains(&served[&guest]), "{served:?}");
        assert!(turns.peers[&guest].requests.len() <= MAX_WAITING_A_PEER);
    }
}
