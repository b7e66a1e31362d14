//! Lost records on protocol version 4, where no block can give a node its seat.

use keyturn_chain::Height;
use keyturn_crypto::ProtocolVersion;
use keyturn_lab::sim::{Effect, Rule, Setup, Simulation};
use keyturn_protocol::Standing;

use crate::running_with;

fn on_version_4(weights: &[u64]) -> Simulation {
    let version = ProtocolVersion::V4;
    running_with(1, Setup { version, weights: weights.into(), ..Setup::new(weights.len()) })
}

/// Whether a newcomer gets its seat in a committee of five, of which another is down.
fn is_needed_newcomer_seated(loses_its_record: bool) -> bool {
    let mut network = on_version_4(&[10; 4]);
    let newcomer = network.add_validators(&[10], Height(30));
    network.set_min_ready(0.67);
    network.kill(3);
    if loses_its_record {
        network.lose_record(4);
    }
    network.start(newcomer);
    network.run_until(Height(100));
    network.status(4).standing == Standing::Voting
}

#[test]
fn a_needed_newcomer_with_its_record_is_seated() {
    assert!(is_needed_newcomer_seated(false));
}

#[test]
#[should_panic(expected = "the change still waits")]
fn known_limit_before_version_5_a_needed_newcomer_that_has_lost_its_record_is_seated() {
    assert!(is_needed_newcomer_seated(true), "the change still waits");
}

#[test]
#[should_panic(expected = "the wiped node stays out")]
fn known_limit_before_version_5_a_wiped_validator_votes_though_one_peer_is_out_of_its_reach() {
    let mut network = on_version_4(&[1; 4]);
    let firewall = network.impose(Rule::new(3, 0, Effect::Sever).both_ways());
    network.wipe(3);
    network.start(3);
    network.run_until(network.height() + 60);
    let votes = network.status(3).standing == Standing::Voting;

    network.lift(firewall);
    network.wait_until_voting(3);
    assert!(votes, "the wiped node stays out");
}
