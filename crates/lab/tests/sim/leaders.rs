//! Leaders that are skipped before their time is up.

use std::time::Duration;

use keyturn_chain::Round;
use keyturn_lab::sim::Simulation;

use crate::steady;

fn pay_everywhere(network: &mut Simulation, validators: usize, each: usize) {
    (0..validators * each).for_each(|turn| _ = network.pay_at(turn % validators));
}

#[test]
fn a_leader_that_falls_silent_with_many_lanes_costs_no_timeout_but_alone_it_gets_its_time() {
    for (seed, fallen) in (0..10).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let mut network = steady(seed, 10);
        for _ in 0..3 {
            pay_everywhere(&mut network, 10, 8);
            network.run_until(network.height().next());
        }
        pay_everywhere(&mut network, 10, 8);
        network.run_for(Duration::from_millis(100));
        let (open, before) = (network.height().next(), network.counts().timeouts);
        let [leader, next] = [0, 1].map(|round| network.leader(Round(round)));
        let others = (0..10).filter(|node| ![leader, next].contains(node));
        [leader].into_iter().chain(others).take(fallen).for_each(|node| network.pause(node));

        network.run_until(open);
        assert_eq!(network.header_at(open).round, Round(1), "seed {seed}");
        assert_eq!(network.counts().timeouts > before, fallen == 1, "seed {seed}");
    }
}
