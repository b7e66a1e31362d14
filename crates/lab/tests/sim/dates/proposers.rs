//! A block's time is its proposer's.

use super::*;

fn started(validators: usize, offsets_ms: &[i64]) -> Simulation {
    let mut network = with_clocks(validators, offsets_ms);
    network.start(0..validators);
    network.run_until(Height(8));
    network
}

/// Pays at once, and returns how long that took.
fn wait_for_a_payment(network: &mut Simulation) -> Duration {
    let reference = network.pay_at(0);
    network.wait_for(|network| network.outcome_of(reference).is_some())
}

#[test]
fn a_payment_settles_with_the_right_date_within_five_seconds_of_a_weeks_halt() {
    let mut network = started(4, &[]);
    network.kill(0..4);
    network.pass_unseen(7 * DAY);
    network.start(0..4);
    let back = network.now();
    network.wait_until_voting(0);
    let reference = network.pay_at(0);
    network.wait_for(|network| network.outcome_of(reference).is_some());
    assert!(network.now() < back + seconds(5), "{:?}", network.now() - back);
    let (height, _) = network.outcome_of(reference).unwrap();
    assert!(network.header_at(height).time_ms.abs_diff(network.wall_ms()) < 5_000);
}

#[test]
fn a_launch_that_is_ten_years_late_has_the_right_time_from_its_first_block() {
    let mut network = with_clocks(4, &[-3650 * DAY_MS]);
    network.launch_late(3650 * DAY);
    network.start(0..4);
    network.run_until(Height(1));
    assert!(error(&network) < seconds(3));
}

#[test]
fn the_first_block_after_a_halt_has_the_right_time_although_its_fast_rounds_fail() {
    let mut network = with_clocks(4, &[]);
    network.launch_late(DAY);
    network.impose(Rule::lose(ALL, ALL).only(|message| {
        matches!(message, Message::Consensus(Consensus::Proposal(it)) if it.block.header.round < Round(6))
    }));
    network.start(0..4);
    network.run_until(Height(1));
    assert!(network.header_at(Height(1)).round >= Round(6));
    assert!(error(&network) < seconds(3));
}

#[test]
fn a_leader_with_a_wrong_clock_is_skipped_by_voters_that_hear_no_clocks() {
    for offset_ms in [DAY_MS, -DAY_MS] {
        for wrong in 0..4 {
            let mut network = with_clocks(4, &[]);
            network.set_wall_clocks(wrong, offset_ms);
            network.launch_late(DAY);
            keep_clocks_from(&mut network, 0..4);
            network.start(0..4);
            for height in (1..30).map(Height) {
                network.run_until(height);
                assert!(error(&network) < seconds(5), "{:?} at {height}", error(&network));
            }
        }
    }
}

#[test]
fn wrong_clocks_that_hear_the_common_time_cost_no_round() {
    let mut network = started(7, &[DAY_MS, -DAY_MS]);
    network.run_until(Height(60));
    assert!((9..60).all(|height| network.header_at(Height(height)).round == Round(0)));
    assert!(error(&network) < seconds(1));
}

/// A credit transfer has seven seconds, and the time never falls.
#[test]
fn one_clock_that_is_some_seconds_off_moves_the_time_by_about_one() {
    for offset_ms in [2_000, 7_000, 9_000, 19_000, 3_600_000, -9_000, -3_600_000] {
        let mut network = started(4, &[]);
        network.set_wall_clocks(3, offset_ms);
        for height in (9..50).map(Height) {
            network.run_until(height);
            let lead_ms = network.header_at(height).time_ms as i64 - network.wall_ms() as i64;
            assert!((-2_500..=1_000).contains(&lead_ms), "{lead_ms} at {height}, by {offset_ms}");
        }
    }
}

#[test]
fn one_slow_clock_of_two_does_not_hold_the_time_back() {
    let mut network = started(2, &[0, -9_000]);
    let mut errors = (9..30).map(Height).map(|height| {
        network.run_until(height);
        error(&network)
    });
    assert!(errors.all(|error| error < seconds(3)));
}

#[test]
fn a_fast_leader_that_loses_its_quorum_does_not_put_the_time_ahead() {
    for halt_at in (9..17).map(Height) {
        let mut network = started(4, &[0, 0, 0, 18_000]);
        network.run_until(halt_at);
        network.kill(0..2);
        let halted = network.now();
        network.wait_for(|network| network.now() > halted + seconds(2));
        network.start(0..2);
        for height in (1..6).map(|later| Height(halt_at.0 + later)) {
            network.run_until(height);
            let lead_ms = network.header_at(height).time_ms as i64 - network.wall_ms() as i64;
            assert!(lead_ms <= 1_000, "{lead_ms} at {height}, after a halt at {halt_at}");
        }
    }
}

#[test]
fn clocks_that_all_differ_stop_neither_blocks_nor_payments() {
    let mut network = started(4, &[DAY_MS, 2 * DAY_MS, 3 * DAY_MS, -DAY_MS]);
    wait_for_a_payment(&mut network);
    assert_eq!(network.header_at(network.height()).time_ms, network.genesis().time_ms);
    assert_eq!(network.header_at(network.height()).round, Round(0));
}

#[test]
fn a_needed_voter_with_a_slow_clock_that_hears_no_other_costs_one_slow_round() {
    let mut network = started(16, &[]);
    network.kill(0);
    network.set_wall_clocks(0, -DAY_MS);
    network.impose(Rule::lose(ALL, 0).of_kinds([Kind::Clock]));
    network.start(0);
    network.wait_for(|network| network.holds_seat(0));
    network.kill(11..16);
    for _ in 0..16 {
        let before = network.height();
        let gap = network.wait_for(|network| network.height() > before);
        assert!(gap < seconds(30), "block {} took {gap:?}", network.height());
    }
}

#[test]
fn a_liar_that_shows_some_wrong_clocks_a_common_time_and_others_none_costs_no_slow_round() {
    for deceived in [0, 1, 3] {
        let mut network = started(6, &[-DAY_MS / 24, -DAY_MS, 0, DAY_MS / 6]);
        network.transmit(5, deceived, &Message::Consensus(Consensus::Clock { wall_ms: 0 }));
        // Its links stay open, so that clock counts, and all five others are needed.
        network.impose(Rule::lose(5, 0..5).only(|_| true));
        for height in (9..70).map(Height) {
            network.run_until(height);
            let round = network.header_at(height).round;
            assert!(round < Round(6), "block {height} took until round {round}");
        }
        assert!(error(&network) < seconds(20));
    }
}

#[test]
fn one_heavy_right_clock_takes_no_old_time_in_a_fast_round() {
    let setup = Setup { weights: vec![4, 3, 3], ..Setup::new(3) };
    let mut network = Simulation::found(Seed(1), setup);
    network.set_wall_clocks(1, -DAY_MS / 2);
    network.launch_late(DAY);
    network.start(0..2);
    for height in (1..30).map(Height) {
        network.run_until(height);
        assert!(error(&network) < seconds(5), "{:?} at {height}", error(&network));
    }
}

#[test]
fn a_time_that_has_run_ahead_costs_no_round_and_a_proposal_sets_it_back() {
    let mut network = started(4, &[3650 * DAY_MS; 4]);
    network.set_wall_clocks(0..4, 0);
    network.run_until(Height(12));
    assert!(wait_for_a_payment(&mut network) < seconds(2));
    assert_eq!(network.header_at(network.height()).round, Round(0));
    assert!(error(&network) > 3649 * DAY);
    network.set_time_back();
    network.wait_for(|network| error(network) < seconds(3));
    assert_eq!(network.committee_at(network.height()).first_height, network.height());
    wait_for_a_payment(&mut network);
    network.audit();
}

/// Validator 3 of four is down, the clock of 2 is slow, and the link between 1 and 2 has failed.
fn with_a_slow_clock_beside_a_lost_link() -> Simulation {
    let mut network = started(4, &[0, 0, -2 * DAY_MS]);
    network.wait_for(|network| (0..4).all(|node| network.holds_seat(node)));
    network.kill(3);
    network.impose(Rule::new(1, 2, Effect::Sever).both_ways());
    network.run_for(seconds(10));
    network
}

#[test]
fn a_needed_voter_with_a_slow_clock_and_a_lost_link_costs_no_slow_round() {
    let mut network = with_a_slow_clock_beside_a_lost_link();
    for _ in 0..60 {
        network.run_until(network.height().next());
        assert!(network.header_at(network.height()).round < Round(6));
        assert!(error(&network) < seconds(5), "{:?}", error(&network));
    }
}

/// The seeded runs hold a lost link to this pace, and draw none beside such clocks.
#[test]
fn blocks_keep_their_pace_with_a_lost_link_beside_two_wrong_clocks() {
    let mut network = started(4, &[-DAY_MS, 0, DAY_MS]);
    network.kill(3);
    network.impose(Rule::new(1, 2, Effect::Sever).both_ways());
    network.run_for(seconds(100));
    for _ in 0..15 {
        let due = network.height() + 4;
        let took = network.wait_for(|network| network.height() >= due);
        assert!(took < seconds(30), "four blocks took {took:?}");
    }
}

/// The story of seed 206370. The wrong clocks weigh under a third, and one is the only leader's.
#[test]
#[should_panic(expected = "four blocks took")]
fn known_limit_blocks_keep_their_pace_far_apart_with_a_lost_link_and_two_wrong_clocks() {
    let latency = Duration::from_millis(120);
    let setup = keyturn_lab::sim::Setup { weights: vec![3, 1, 7, 4], latency, ..crate::setup(4) };
    let mut network = crate::running_with(1, setup);
    network.set_wall_clocks(0, -DAY_MS);
    network.set_wall_clocks(1, -2 * DAY_MS);
    network.kill(3);
    network.impose(Rule::new(1, 2, Effect::Sever).both_ways());
    network.run_for(seconds(100));
    for _ in 0..15 {
        let due = network.height() + 4;
        let took = network.wait_for(|network| network.height() >= due);
        assert!(took < seconds(30), "four blocks took {took:?}");
    }
}

/// The voter drops prepares that come before it has entered their round.
#[test]
fn a_voter_in_doubt_that_misses_the_first_prepares_of_its_leader_gets_them_again() {
    let mut network = with_a_slow_clock_beside_a_lost_link();
    let seen = std::cell::RefCell::new(std::collections::BTreeSet::new());
    network.impose(Rule::lose(0, 2).only(move |message| {
        let Message::Consensus(Consensus::Relayed(items)) = message else { return false };
        seen.borrow_mut().insert(items[0].phase())
    }));
    for _ in 0..20 {
        network.run_until(network.height().next());
        assert!(network.header_at(network.height()).round < Round(6));
    }
}

/// Pays after a day's halt, while no proposal below `round` arrives. Returns the error of its date.
fn pay_after_a_halt(mut network: Simulation, round: Round) -> Duration {
    network.launch_late(DAY);
    network.impose(Rule::lose(ALL, ALL).only(move |message| {
        let Message::Consensus(Consensus::Proposal(it)) = message else { return false };
        it.block.header.height == Height(1) && it.block.header.round < round
    }));
    network.start(0..4);
    network.wait_until_voting(0..4);
    wait_for_a_payment(&mut network);
    error(&network)
}

#[test]
fn an_honest_leader_puts_no_payment_under_a_time_that_it_knows_to_be_old() {
    let network = with_clocks(4, &[]);
    assert!(pay_after_a_halt(network, Round(10)) < seconds(5));
}

#[test]
#[should_panic(expected = "the payment is dated before the halt")]
fn known_limit_a_late_rounds_leader_with_a_slow_clock_dates_no_payment_before_a_halt() {
    let mut network = with_clocks(4, &[0, -2 * DAY_MS]);
    keep_clocks_from(&mut network, 1..2);
    let error = pay_after_a_halt(network, Round(6));
    assert!(error < seconds(90), "the payment is dated before the halt");
}
