use keyturn_lab::model::{Case, SeatScenario, Size, Summary};

#[test]
fn no_state_of_a_small_network_is_a_fork_or_a_dead_end() {
    let summary = Summary::of(Case::voting(Size::Small), usize::MAX);
    assert!(summary.complete && summary.violations == 0, "{summary:#?}");
    assert!(summary.scenarios.iter().all(|it| it.states > 10_000), "{summary:#?}");
}

#[test]
fn a_search_that_is_cut_short_is_not_complete() {
    assert!(!Summary::of(Case::voting(Size::Small), 100).complete);
}

#[test]
fn no_fate_of_a_validators_machines_makes_it_sign_twice_or_lose_its_seat_for_good() {
    let summary = Summary::of(Case::seats(Size::Small), usize::MAX);
    assert!(summary.complete && summary.violations == 0, "{summary:#?}");
    assert!(summary.scenarios.iter().all(|it| it.states > 100), "{summary:#?}");
}

#[test]
fn without_seats_a_second_machine_can_make_a_validator_sign_twice() {
    let summary = Summary::of(vec![Case::Seats(SeatScenario::without_seats())], usize::MAX);
    let violation = summary.scenarios[0].violation.as_deref().unwrap_or_default();
    assert!(violation.contains("prepares two blocks"), "{summary:#?}");
}

#[test]
fn after_any_order_of_syncs_a_power_cut_of_all_needs_no_operator() {
    let summary = Summary::of(Case::syncs(Size::Small), usize::MAX);
    assert!(summary.complete && summary.violations == 0, "{summary:#?}");
    assert!(summary.scenarios.iter().all(|it| it.states > 30), "{summary:#?}");
}
