//! What a node with no lane passes to its one peer, which reads it as a guest.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Reference, Transfer};
use keyturn_crypto::{Keyring, Signatures};
use keyturn_ledger::Bundle;
use keyturn_mempool::{GUEST_BYTES_A_SECOND, MESSAGE_COST_BYTES};
use keyturn_protocol::executor::Now;
use keyturn_protocol::{
    Consensus, Dialect, Done, Guarding, Input, Message, Recovered, Replica, Settings, Tip,
};

use crate::network::Network;
use crate::node::peer;

const MILLISECOND: Duration = Duration::from_millis(1);

struct Follower {
    network: Network,
    replica: Replica,
    now: Duration,
    passed: Vec<Bundle>,
}

impl Follower {
    fn new() -> Self {
        let (network, keyring) = (Network::new(), Keyring::default());
        let guarding = Guarding::default();
        let settings = Settings { validator: None, keyring, nonce: [0; 16], guarding };
        let replica = Replica::new(&network.genesis, settings, Recovered::default());
        let mut follower = Self { network, replica, now: MILLISECOND, passed: Vec::new() };
        follower.replica.handle(follower.now, Input::Linked(peer(0), MILLISECOND, Dialect::NEWEST));
        follower.advance();
        follower
    }

    /// Commits a block, of which the follower only hears.
    fn announce(&mut self) -> Arc<Tip> {
        self.network.commit(Vec::new(), 0);
        let tip = Tip::clone(self.network.node.tips.last().unwrap());
        let tip = Arc::new(Tip { is_stored: true, ..tip });
        let presence = Consensus::Presence { height: tip.height, voting: true };
        self.replica.handle(self.now, Input::Message(peer(0), presence));
        tip
    }

    fn advance(&mut self) {
        let tip = self.announce();
        self.replica.handle(self.now, Input::Done(Done::Advanced(tip)));
    }

    /// Transfers as long as lattice ones, by their numbers.
    fn offer(&mut self, numbers: std::ops::Range<u128>, again: bool) {
        let mut model =
            Transfer { signatures: Signatures(vec![0; 3309].into()), ..self.network.transfer() };
        (model.order.sender.0, model.order.last_valid.0) = ([1; 32], 99);
        let numbered = |number: u128| {
            model.order.reference = Reference(number.to_le_bytes());
            model.clone()
        };
        let bundle = Bundle { controls: Vec::new(), transfers: numbers.map(numbered).collect() };
        self.replica.handle(self.now, Input::Offer { bundle, again });
    }

    /// Runs for a millisecond. A block commits every 500.
    fn step(&mut self) {
        self.now += MILLISECOND;
        if self.now.as_millis().is_multiple_of(500) {
            self.advance();
        }
        self.act();
    }

    /// Returns the bytes that the follower passes.
    fn act(&mut self) -> usize {
        let mut bytes = 0;
        for outgoing in self.replica.ready(Now { monotonic: self.now, wall_ms: 0 }).outbox {
            if let Message::Consensus(Consensus::Forward(bundle)) = outgoing.message {
                bytes += borsh::object_length(&bundle).unwrap();
                self.passed.push(bundle);
            }
        }
        bytes
    }

    /// What the peer has counted against the follower's rate.
    fn cost(&self) -> usize {
        self.passed.iter().map(|it| borsh::object_length(it).unwrap() + MESSAGE_COST_BYTES).sum()
    }

    fn references(&self) -> Vec<Reference> {
        self.passed.iter().flat_map(|it| &it.transfers).map(|it| it.order.reference).collect()
    }
}

#[test]
fn a_follower_passes_no_more_than_its_peer_reads() {
    let mut follower = Follower::new();
    for number in 0..3000 {
        follower.offer(number..number + 1, false);
        follower.step();
    }
    assert!(follower.cost() < 3 * GUEST_BYTES_A_SECOND, "{}", follower.cost());
    assert!(follower.references().len() > 2500, "{}", follower.references().len());
}

#[test]
fn a_follower_passes_a_burst_in_short_messages_and_only_once() {
    let mut follower = Follower::new();
    follower.offer(0..4000, false);
    (0..1500).for_each(|_| follower.step());
    // Admission offers again all that has had no outcome, whether or not it has left.
    let settled = follower.references().len() as u128 - 200;
    follower.offer(settled..4000, true);
    (0..5000).for_each(|_| follower.step());
    let references = follower.references();
    assert_eq!((references.len(), BTreeSet::from_iter(&references).len()), (4000, 4000));
    assert!(follower.passed.iter().all(|it| borsh::object_length(it).unwrap() < 1 << 20));
}

#[test]
fn a_follower_on_a_thin_uplink_passes_only_what_lets_it_keep_up() {
    // The link carries 5 Mbit/s, and is offered 14. Buffers hide more than a second of it.
    let (bytes_a_step, hidden, steps) = (625, 800_000, 40_000);
    let (mut follower, mut written, mut carried) = (Follower::new(), 0, 0);
    // Each block comes once the link has carried all that was written before the request for it.
    let (mut asked, mut lags) = (VecDeque::new(), Vec::new());
    for step in 0..steps {
        follower.now += MILLISECOND;
        follower.offer(step as u128 / 2..(step as u128).div_ceil(2), false);
        if step % 500 == 0 {
            asked.push_back((follower.announce(), written));
        }
        carried = usize::min(written, carried + bytes_a_step);
        while let Some((tip, _)) = asked.pop_front_if(|(_, before)| *before <= carried) {
            follower.replica.handle(follower.now, Input::Done(Done::Advanced(tip)));
        }
        let unsent = (written - carried).checked_sub(hidden).map(|bytes| (peer(0), bytes));
        follower.replica.handle(follower.now, Input::Unsent(Vec::from_iter(unsent)));
        written += follower.act();
        lags.push(asked.len());
    }
    let behind = lags.iter().filter(|lag| **lag > 2).count();
    assert!(10 * behind < steps, "it was over two blocks behind for {behind} ms");
    assert!(2 * carried > steps * bytes_a_step, "it passed only {carried} bytes");
}

#[test]
fn a_follower_that_is_behind_by_distance_alone_passes_all_its_load() {
    let mut follower = Follower::new();
    follower
        .replica
        .handle(follower.now, Input::Linked(peer(0), 600 * MILLISECOND, Dialect::NEWEST));
    let mut asked = VecDeque::new();
    for step in 0..20_000 {
        follower.now += MILLISECOND;
        follower.offer(step / 10..(step + 1) / 10, false);
        if step % 500 == 0 {
            asked.push_back((follower.announce(), step + 1200));
        }
        if let Some((tip, _)) = asked.pop_front_if(|(_, comes)| *comes <= step) {
            follower.replica.handle(follower.now, Input::Done(Done::Advanced(tip)));
        }
        // On so long a way, a queue shows for a moment now and then.
        let unsent = (step % 3000 == 0).then_some((peer(0), 1));
        follower.replica.handle(follower.now, Input::Unsent(Vec::from_iter(unsent)));
        follower.act();
    }
    assert_eq!(follower.references().len(), 2000);
}
