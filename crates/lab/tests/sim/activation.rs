//! Changes of committee on a running network.

use keyturn_chain::control::view::Ending;
use keyturn_chain::{Height, Trust, ValidatorId};
use keyturn_crypto::{Scheme, Suite};
use keyturn_lab::sim::{Effect, Kind, Rule, Seed, Simulation};
use keyturn_protocol::Standing;
use keyturn_storage::{ChainReader, Proofs};

use super::{running, setup};
use crate::{is_waiting, seconds};

#[test]
fn activation_waits_for_a_quorum_of_keys() {
    let mut network = Simulation::with(Seed(1), setup(9));
    network.register_keys(0..6, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(40));
    network.run_until(Height(50));
    assert_eq!(network.suite_at(Height(50)), Suite::CLASSICAL);

    network.register_keys(6, Scheme::ML_DSA_65);
    network.run_until(Height(70));
    assert_eq!(network.suite_at(Height(70)), Suite::HYBRID);
}

#[test]
fn a_cancelled_proposal_frees_the_slot_and_only_its_successor_activates() {
    let mut network = Simulation::with(Seed(1), setup(4));
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(40));
    network.run_until(Height(15));
    let first = network.governance().pending.unwrap().terms.proposal;

    network.cancel();
    network.run_until(Height(40));
    let past = network.governance().past;
    let ending = past.iter().find(|past| past.proposal == first).map(|past| past.ending);
    assert_eq!(ending, Some(Ending::Cancelled));
    assert_eq!(network.suite_at(Height(40)), Suite::HYBRID);
}

#[test]
fn a_validator_without_the_new_key_follows_abstains_and_names_it() {
    let mut network = running(2, 7);
    network.register_keys(0..6, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(16));
    network.withhold_keys(5, Scheme::ML_DSA_65);

    network.run_until(Height(30));
    assert_eq!(network.status(5).standing, Standing::MissingKey(Scheme::ML_DSA_65));
    assert_eq!(network.status(6).standing, Standing::Unregistered(Scheme::ML_DSA_65));
    for laggard in 5..7 {
        assert!(network.status(laggard).open_height >= Height(29));
        assert!((20..=30).all(|height| network.signed_by(laggard, Height(height)).is_empty()));
    }

    network.return_keys(5);
    network.register_keys(6, Scheme::ML_DSA_65);
    network.wait_until_voting(5..7);
}

#[test]
fn keys_that_go_missing_before_the_cut_off_postpone_the_activation() {
    let mut network = running(3, 5);
    network.register_keys(0..5, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(60));
    network.run_until(Height(30));
    network.withhold_keys(0..2, Scheme::ML_DSA_65);

    network.run_until(Height(80));
    assert_eq!(network.suite_at(Height(80)), Suite::CLASSICAL);
}

#[test]
fn running_restarted_and_new_nodes_derive_one_committee_around_the_cut_off() {
    // Each registration must get into the very next block. On slower links the simulator can let a lane's
    // cut overtake it by more than a leader waits.
    let latency = std::time::Duration::from_millis(2);
    let mut network =
        crate::running_with(4, keyturn_lab::sim::Setup { latency, outliers: false, ..setup(10) });
    network.register_keys(0..7, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(30));
    let has_registered = |network: &Simulation, id| {
        network.governance().validator(ValidatorId(id)).unwrap().registered
    };
    // The cut-off is 25. Each registers as soon as the block before its own has committed.
    for (id, height) in [(7, 24), (8, 25), (9, 26)] {
        network.run_until(Height(height - 1));
        network.register_keys(id as usize, Scheme::ML_DSA_65);
        network.run_until(Height(height));
        assert_eq!(has_registered(&network, id), height <= 25);
    }
    network.use_links_of(&setup(10));
    network.kill(0);
    network.wipe(1);
    network.start(0..2);

    network.run_until(Height(32));
    network.wait_until_voting(0..9);
    let committee = network.committee_at(Height(30));
    assert_eq!(committee.keyed().count(), 9);
    assert!(
        (0..10).all(|node| network.chain_of(node).committee_hash(Height(30)) == committee.hash())
    );
}

#[test]
fn stale_addresses_and_skewed_clocks_do_not_move_either_activation() {
    const DAY_MS: i64 = 86_400_000;
    let mut network = Simulation::found(Seed(5), setup(10));
    network.skew_clock(0, 900_000, -400 * DAY_MS);
    network.skew_clock(1, 1_100_000, 400 * DAY_MS);
    network.skew_clock(2, 1_050_000, DAY_MS);
    network.impose(Rule::new(0..3, 0..3, Effect::Sever));
    network.start(0..10);
    network.register_keys(0..10, Scheme::ML_DSA_65);

    for (before, suite, height) in
        [(Suite::CLASSICAL, Suite::HYBRID, Height(20)), (Suite::HYBRID, Suite::LATTICE, Height(40))]
    {
        network.schedule(suite, height);
        network.run_until(height + 1);
        assert_eq!((network.suite_at(height.back(1)), network.suite_at(height)), (before, suite));
        network.wait_until_voting(0..10);
    }
    assert!(network.header_at(Height(40)).time_ms < network.genesis().time_ms + 60_000);
    network.audit();
}

#[test]
fn proposer_voter_syncer_light_client_and_auditor_agree_around_the_activation() {
    let mut network = running(6, 7);
    network.register_keys(0..7, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(17));
    network.kill(6);
    network.run_until(Height(22));
    network.start(6);
    network.wait_until_voting(0..7);
    network.audit();

    let mut light = Trust::new(network.genesis(), None).unwrap();
    let mut schedule = light.schedule().clone();
    schedule.hand_over(&network.chain_of(6).handover(1).unwrap().unwrap()).unwrap();
    light.adopt(schedule).unwrap();
    for (height, suite) in [(19, Suite::CLASSICAL), (20, Suite::HYBRID), (21, Suite::HYBRID)] {
        assert_eq!(light.schedule().committee_at(Height(height)).suite, suite);
        for node in [0, 6] {
            let evidence = network.chain_of(node).evidence(Height(height)).unwrap().unwrap();
            let mut signatures = evidence.certificate.signers.iter();
            assert!(signatures.all(|(_, signed)| Some(signed.0.len()) == suite.signatures_len()));
            let (header, support) = evidence.into_support();
            assert_eq!(
                *light.verify(&header, &support).unwrap(),
                *network.header_at(Height(height))
            );
        }
    }
}

#[test]
fn a_node_that_stored_a_handover_but_not_its_block_is_still_known_to_its_peers() {
    let mut network = running(8, 4);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(18));
    network.wait_until_voting(0..4);
    network.impose(Rule::lose(0..4, 0..3).of_kinds([Kind::Commit, Kind::Certificate]));
    network.chain_of(3).fail_after(1);
    network.wait_for(|network| !network.is_up(3));
    assert!(network.chain_of(3).handover(1).unwrap().is_some() && network.height() == Height(18));

    // The quorum now needs that node.
    network.kill(0);
    network.start(3);
    network.heal();
    network.run_until(Height(21));
}

#[test]
fn a_stalled_chain_keeps_telling_its_height_to_a_validator_that_is_an_era_behind() {
    let mut network = running(9, 4);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(12));
    network.kill(3);
    network.run_until(Height(22));
    assert_eq!(network.suite_at(Height(22)), Suite::HYBRID);

    // It misses what its peers say when the links open, and the quorum now needs it.
    network.kill(0);
    network.impose(Rule::lose(0..3, 3));
    network.start(3);
    network.run_for(seconds(5));
    network.heal();
    network.run_until(Height(25));
}

#[test]
fn a_node_that_has_restarted_reports_ready_only_once_it_votes() {
    let mut network = running(7, 4);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.run_until(network.height() + 10);
    network.kill(3);
    network.schedule(Suite::HYBRID, Height(60));
    network.wait_for(|it| it.governance().pending.is_some_and(|it| it.ready_weight.0 > 0));
    network.start(3);
    network.wait_for(|network| is_waiting(network, 3));
    // Only further answers could show that no copy of it runs.
    network.impose(Rule::lose(0..3, 3).of_kinds([Kind::Recovery]));
    if crate::has_seats(&setup(4)) {
        // Its claim is on its way, and needs no answers.
        network.wait_for(|network| {
            assert!(network.governance().pending.unwrap().ready_weight.0 <= 3);
            network.holds_seat(3)
        });
        network.wait_for(|network| network.governance().pending.unwrap().ready_weight.0 == 4);
        return;
    }
    network.run_until(Height(59));
    assert_eq!(network.governance().pending.unwrap().ready_weight.0, 3);
}

#[test]
fn a_node_that_has_stopped_signing_does_not_report_ready() {
    let mut network = running(7, 4);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    let copy = network.add_twin(3);
    if crate::has_seats(&setup(4)) {
        // Or it could claim the seat before any peer has a vote that it lacks.
        network.run_until(network.height() + 2);
    }
    network.start(copy);
    network.wait_for(|network| network.status(copy).standing == Standing::Twin);
    network.kill(3);
    network.schedule(Suite::HYBRID, Height(60));
    network.run_until(Height(59));
    assert_eq!(network.governance().pending.unwrap().ready_weight.0, 3);
}
