//! What a node says of itself and of its peers when something is wrong.

use std::cell::Cell;
use std::rc::Rc;

use keyturn_chain::Height;
use keyturn_lab::sim::{Kind, Rule, Simulation};
use keyturn_protocol::{Attendance, Consensus, Message, Standing, Want};

use crate::{ALL, running, seconds};

fn seen_by(network: &Simulation, node: usize) -> Vec<Attendance> {
    network.status(node).attendance.values().copied().collect()
}

#[test]
fn in_a_halt_the_dead_do_not_count_as_voting_and_the_living_do() {
    use Attendance::{Silent, Unlinked, Voting};
    let mut network = running(1, 7);
    network.kill(4);
    network.impose(Rule::lose(5..7, ALL));
    network.run_for(seconds(4));

    network.run_while(seconds(60), |network| {
        let status = network.status(0);
        seen_by(network, 0) == [Voting, Voting, Voting, Voting, Unlinked, Silent, Silent]
            && (status.stalled, status.cut_off, &status.standing)
                == (true, false, &Standing::Voting)
    });

    network.heal();
    network.wait_for(|network| !network.status(0).stalled);
    network.run_for(seconds(3));
    assert_eq!(seen_by(&network, 0), [Voting, Voting, Voting, Voting, Unlinked, Voting, Voting]);
}

#[test]
fn a_node_that_hears_nobody_says_so_within_seconds() {
    let mut network = running(2, 4);
    network.impose(Rule::lose(3, ALL).both_ways());
    let took = network.wait_for(|network| network.status(3).standing == Standing::CutOff);
    assert!(took < seconds(4) && network.status(3).cut_off);
    network.run_for(seconds(1));
    assert_eq!(seen_by(&network, 0)[3], Attendance::Silent);

    network.heal();
    network.wait_until_voting(3);
    assert!(!network.status(3).cut_off);
}

#[test]
fn a_validator_that_talks_but_sends_no_votes_does_not_count_as_voting() {
    for seed in 1..=24 {
        let mut network = running(seed, 4);
        let votes = [Kind::Proposal, Kind::Prepare, Kind::Commit, Kind::Skip];
        network.impose(Rule::lose(2..4, ALL).of_kinds(votes));
        network.run_for(seconds(5));
        let expected = [Attendance::Voting, Attendance::NoVotes, Attendance::NoVotes];
        assert_eq!(seen_by(&network, 0)[1..], expected, "seed {seed}");
    }
}

#[test]
fn a_validator_that_is_stopped_or_killed_is_missed_at_once() {
    for end in [Simulation::stop, Simulation::kill] {
        let mut network = running(4, 4);
        let open = network.status(0).open_height;
        network.wait_for(|network| network.status(0).open_height > open);
        assert_eq!(network.latest_attendance(0, 1), Attendance::Voting);
        end(&mut network, 1);
        let took =
            network.wait_for(|network| network.latest_attendance(0, 1) != Attendance::Voting);
        assert!(took < seconds(1) / 5, "{took:?}");
    }
}

#[test]
fn a_peer_that_does_not_answer_in_a_halt_is_seldom_asked_again() {
    let mut network = running(1, 4);
    network.impose(Rule::lose(2..4, ALL));
    network.run_for(seconds(4));
    let pings = Rc::new(Cell::new(0));
    let counted = pings.clone();
    network.impose(Rule::lose(0, 3).only(move |message| {
        if let Message::Consensus(Consensus::Want(Want::Certificates { height, .. })) = message {
            counted.set(counted.get() + u32::from(*height == Height::GENESIS));
        }
        false
    }));
    network.run_for(seconds(15));
    assert!((5..=11).contains(&pings.get()), "{} pings", pings.get());
}
