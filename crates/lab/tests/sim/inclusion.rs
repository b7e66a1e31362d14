//! P7: nobody is shut out. These stories look only at what clients and the chain can see, and at the
//! bytes on the links. The judge holds each trial to the promise's numbers.

use std::time::Duration;

use keyturn_chain::{Outcome, Round, encode};
use keyturn_crypto::ProtocolVersion;
use keyturn_lab::sim::{Kind, Rule, Setup, Simulation, Tactic};

use crate::{ALL, running_with, seconds, tap};

/// Near validators, of which the first `liars` use `tactics`.
fn beside(weights: Vec<u64>, liars: usize, tactics: &[Tactic]) -> Simulation {
    let setup = Setup {
        latency: Duration::from_millis(4),
        outliers: false,
        epoch_blocks: 1000,
        window_blocks: 1200,
        version: ProtocolVersion::newest(),
        ..Setup::new(weights.len())
    };
    let mut network = running_with(1, Setup { weights, ..setup });
    (0..liars).for_each(|liar| network.corrupt(liar, tactics));
    network
}

/// `light` validators of weight 1, and then `heavy` ones of weight 10.
fn light_and_heavy(light: usize, heavy: usize) -> Vec<u64> {
    [vec![1; light], vec![10; heavy]].concat()
}

fn holds_for(blocks: u64, mut network: Simulation) {
    let seen = network.try_to_shut_out(blocks);
    assert_eq!(seen.transfer_waits.len() as u64, blocks, "every payment gets its outcome");
    assert!(seen.control_waits.len() as u64 >= blocks / 4, "{seen:?}");
}

#[test]
fn slander_by_under_a_third_leaves_honest_validators_their_turns() {
    holds_for(130, beside(vec![1; 64], 21, &[Tactic::Censor, Tactic::Slander]));
}

#[test]
fn light_validators_cannot_keep_control_messages_off_the_chain() {
    holds_for(30, beside(light_and_heavy(12, 22), 12, &[Tactic::Censor, Tactic::FloodControls]));
}

#[test]
fn a_third_of_equal_validators_cannot_keep_control_messages_off_the_chain() {
    holds_for(30, beside(vec![1; 37], 12, &[Tactic::Censor, Tactic::FloodControls]));
}

#[test]
fn lanes_that_fill_every_block_take_no_room_from_the_others() {
    holds_for(30, beside(light_and_heavy(5, 2), 5, &[Tactic::Censor, Tactic::FillBlocks]));
}

/// How long a block takes whose first leader is a liar that proposes nothing. `entries` honest
/// validators have had a client.
fn wait_for_a_silent_leader(
    weights: &[u64],
    liars: usize,
    entries: usize,
    stuffs: bool,
) -> Duration {
    let mut network = beside(weights.to_vec(), liars, &[]);
    (liars..liars + entries).for_each(|entry| _ = network.pay_at(entry));
    network.run_until(network.height() + 3);
    while network.leader(Round(0)) >= liars {
        network.run_until(network.height().next());
    }
    let open = network.height().next();
    network.impose(Rule::lose(0..liars, ALL).only(|message| Kind::of(message) != Kind::Batch));
    (0..liars).filter(|_| stuffs).for_each(|liar| network.stuff_lane(liar));
    network.wait_for(|network| network.height() >= open)
}

#[test]
fn what_liars_put_in_their_lanes_stretches_no_timeout() {
    for (weights, liars, entries) in [(vec![1; 7], 2, 1), (light_and_heavy(7, 6), 7, 6)] {
        let [plain, stuffed] =
            [false, true].map(|stuffs| wait_for_a_silent_leader(&weights, liars, entries, stuffs));
        assert!(stuffed < plain + seconds(1) / 2, "{liars} liars: {stuffed:?} against {plain:?}");
    }
}

#[test]
fn relays_do_not_multiply_the_proposals_of_a_validator_that_does_not_lead() {
    let mut network = beside(vec![1; 64], 0, &[]);
    network.run_until(network.height() + 3);
    let (open, sent) = (network.height().next(), tap(&mut network));
    let rounds = || (0..6).map(Round);
    let liar = (0..64).find(|it| rounds().all(|round| network.leader(round) != *it)).unwrap();
    network.corrupt(liar, []);
    let mut own_bytes = 0;
    let take_bytes = || sent.take().iter().map(|it| encode(it).len()).sum::<usize>();
    let mut honest_bytes = 0;
    for (height, round) in
        [open, open + 1].into_iter().flat_map(|it| rounds().map(move |r| (it, r)))
    {
        network.propose_junk(liar, height, round);
        own_bytes += take_bytes();
        network.run_for(Duration::from_millis(20));
        honest_bytes += take_bytes();
    }
    network.run_until(open + 2);
    honest_bytes += take_bytes();
    network.run_until(open + 5);
    let usual_bytes = take_bytes();
    assert!(own_bytes > 20 * usual_bytes, "the junk is too small to show: {own_bytes} bytes");
    assert!(honest_bytes < 2 * usual_bytes, "{honest_bytes} bytes against {usual_bytes}");
}

/// Nodes that restart after a rekey know less of the past than those that do not.
#[test]
fn a_faulty_lane_cannot_get_an_honest_leaders_block_declined() {
    let (liar, owner) = (0, 0);
    let setup = Setup { window_blocks: 100, skip_blocks: 15, outliers: false, ..Setup::new(4) };
    let mut network = running_with(1, setup);
    let rekey = network.rekey(owner, 1);
    network.run_until(network.height() + 35);
    assert_eq!(network.outcome_of(rekey).unwrap().1, Outcome::Settled);
    for node in [2, 3] {
        network.wipe(node);
        network.start(node);
        network.wait_until_voting(0..4);
    }
    network.corrupt(liar, []);
    for _ in 0..12 {
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        if leader == 1 {
            network.forge_payments_of(liar, owner);
        }
        network.run_until(open);
        assert!(leader != 1 || network.header_at(open).round == Round(0), "block {open}");
    }
}
