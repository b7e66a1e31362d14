use keyturn_lab::model::{Scenario, Size, Summary};

#[test]
fn no_state_of_a_small_network_is_a_fork_or_a_dead_end() {
    let summary = Summary::of(Scenario::all(Size::Small), usize::MAX);
    assert!(summary.complete && summary.violations == 0, "{summary:#?}");
    assert!(summary.scenarios.iter().all(|it| it.states > 10_000), "{summary:#?}");
}

#[test]
fn a_search_that_is_cut_short_is_not_complete() {
    assert!(!Summary::of(Scenario::all(Size::Small), 100).complete);
}
