//! P7: nobody is shut out. These stories look only at what clients and the chain can see, and at the
//! bytes on the links. The judge holds each trial to the promise's numbers.

use std::time::Duration;

use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{Outcome, Round, encode};
use keyturn_crypto::{ProtocolVersion, Scheme};
use keyturn_lab::sim::{Group, Kind, Rule, Setup, Simulation, Tactic};
use keyturn_protocol::Tuning;

use crate::{ALL, running_with, seconds, tap};

/// Near validators, of which the first `liars` use `tactics`.
fn beside(weights: Vec<u64>, liars: usize, tactics: &[Tactic]) -> Simulation {
    let setup = Setup {
        latency: Duration::from_millis(4),
        outliers: false,
        epoch_blocks: 1000,
        window_blocks: 1200,
        version: ProtocolVersion::usual(),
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

/// 149 of the cheapest control messages leave a leader too little room for any other.
#[test]
fn light_validators_cannot_keep_keys_from_being_registered() {
    let (liars, honest) = (0..10, 10..34);
    let mut network = beside(light_and_heavy(10, 24), 10, &[Tactic::Censor]);
    let mut is_used_up = true;
    for block in 0..12 {
        network.run_for(Duration::from_millis(50));
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        let junk = liars.clone().flat_map(|liar| [liar; 15]).take(149);
        junk.filter(|_| is_used_up).for_each(|liar| network.send_unsigned_control(liar));
        if block == 2 {
            network.register_keys(honest.clone(), Scheme::ML_DSA_65);
        }
        network.run_until(open);
        is_used_up = honest.contains(&leader);
    }
    let validators = network.governance().validators;
    assert_eq!(validators.iter().filter(|it| it.keys.len() > 1).count(), honest.len());
}

/// Whatever makes honest leaders fail, only half of the weight sits out for it.
#[test]
fn honest_validators_that_have_each_failed_once_still_lead() {
    let (liar, mut network) = (0, beside(vec![1; 4], 1, &[Tactic::Censor]));
    let mut to_fail = Group::from(1..4);
    while !to_fail.is_empty() {
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        let failing = to_fail & leader.into();
        let rule = network.impose(Rule::lose(failing, ALL).of_kinds([Kind::Proposal]));
        network.run_until(open);
        network.lift(rule);
        let validators = network.governance().validators;
        to_fail = to_fail.filter(|&node| !validators[node].benched).collect();
    }
    let led_by_the_liar = |_: &u32| {
        let leader = network.leader(Round(0));
        network.run_until(network.height().next());
        leader == liar
    };
    let count = (0..40).filter(led_by_the_liar).count();
    assert!(count <= 30, "the liar led {count} of 40 blocks");
}

/// The liar and one honest node run ahead of the others, and so miss their lanes when a block is due.
#[test]
fn clocks_that_run_at_different_rates_leave_honest_validators_their_turns() {
    let setup = Setup { version: ProtocolVersion::usual(), outliers: false, ..Setup::new(7) };
    let mut network = running_with(1, Setup { weights: vec![3, 1, 3, 1, 1, 1, 1], ..setup });
    network.propose(Change::Parameters(vec![Parameter::BlockMs(1000)]), None);
    network.wait_for(|it| it.governance().parameters.unwrap().blocks.block_ms == 1000);
    network.corrupt(0, [Tactic::Censor]);
    for (machine, rate) in [1_100_000, 1_100_000, 900_000, 900_000].into_iter().enumerate() {
        network.kill(machine);
        network.skew_clock(machine, rate, 0);
        network.start(machine);
        network.wait_until_voting(0..7);
    }
    holds_for(200, network);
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
fn what_lying_relays_invent_stretches_no_timeout() {
    let liars = 12;
    let wait = |stuffs| {
        let tuning = Tuning { columns: Some(3), reach: Some(Duration::MAX), ..Tuning::default() };
        let (weights, latency) = (light_and_heavy(liars, 3), Duration::from_millis(4));
        let setup = Setup { weights, tuning, latency, outliers: false, ..Setup::new(liars + 3) };
        let mut network = running_with(1, setup);
        (0..liars).for_each(|liar| network.corrupt(liar, []));
        while network.leader(Round(0)) >= liars {
            network.run_until(network.height().next());
        }
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        network.run_for(Duration::from_millis(50));
        for liar in (0..liars).filter(|_| stuffs) {
            network.stuff_lane(liar);
            network.stuff_relayed_lanes(liar);
        }
        network.impose(Rule::lose(leader, ALL).only(|message| Kind::of(message) != Kind::Batch));
        network.impose(Rule::lose(0..liars, ALL).of_kinds([Kind::Skip]));
        network.wait_for(|network| network.height() >= open)
    };
    let [plain, stuffed] = [false, true].map(wait);
    assert!(stuffed < plain + seconds(1) / 2, "{stuffed:?} against {plain:?}");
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

/// To the node, those blocks look just as if nobody heard it (journal/bugs/empty-blocks-cause-a-hand-back.md).
#[test]
#[should_panic(expected = "the payment was handed back")]
fn known_limit_a_node_keeps_a_payment_while_liars_lead_empty_blocks() {
    let mut network = beside([vec![1], vec![1000; 22]].concat(), 0, &[]);
    let mut leaders = Vec::new();
    let entry = 0;
    let payment = network.pay_once_at(entry);
    for _ in 0..7 {
        leaders.push(network.leader(Round(0)));
        network.corrupt(network.leader(Round(0)), [Tactic::Censor]);
        network.run_until(network.height().next());
    }
    assert!(!leaders.contains(&entry) && network.outcome_of(payment).is_none(), "{leaders:?}");
    network.run_until(network.height() + 3);
    assert!(network.outcome_of(payment).is_some(), "the payment was handed back");
}
