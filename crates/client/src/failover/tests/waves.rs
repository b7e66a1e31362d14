//! Waves that take 30% of 150 entry nodes, under 3,000 transfers a second for ten seconds.

use super::model::{Entries, Mode, Run, Setup, run_with};

/// The busiest node is among them.
fn is_hit(node: usize) -> bool {
    node % 10 < 3
}

fn under_load(seed: u64, wave: impl Fn(u64) -> Mode) -> Run {
    let setup =
        Setup { seed, nodes: 150, traffic: (3, 1), entries: Entries::Uneven, keeps_batches: true };
    run_with(setup, 11, 0, |node, ms| if is_hit(node) { wave(ms) } else { Mode::Healthy })
}

#[test]
fn a_silent_wave_keeps_the_p99_within_a_second_whenever_it_begins() {
    // The worst moment is just before a tick, such as the one at 5,180 ms.
    for begins in (5025..5500).step_by(50) {
        let run = under_load(begins, |ms| if ms < begins { Mode::Healthy } else { Mode::Dark });
        assert!(run.percentile(99) <= 1000, "from {begins} ms: {}", run.percentile(99));
    }
}

#[test]
fn nodes_that_return_before_they_are_heard_get_one_transfer_at_a_time() {
    let run = under_load(1, |ms| match ms {
        3000..6000 => Mode::Stopped,
        6000..9000 => Mode::Unheard,
        _ => Mode::Healthy,
    });
    let tried = run.sends.iter().filter(|&&(ms, node)| is_hit(node) && (6000..9000).contains(&ms));
    assert!((1..=2 * 45).contains(&tried.count()));
    assert!(run.percentile(99) <= 850, "{}", run.percentile(99));
}

#[test]
fn a_wave_that_is_down_takes_no_more_probes_than_the_idle_nodes_do() {
    let probes = |mode| {
        let (traffic, entries, keeps_batches) = ((1, 1000), Entries::Even, false);
        let setup = Setup { seed: 1, nodes: 150, traffic, entries, keeps_batches };
        run_with(setup, 40, 0, |node, _| if is_hit(node) { mode } else { Mode::Healthy }).probes
    };
    let (calm, in_wave) = (probes(Mode::Healthy), probes(Mode::Stopped));
    assert!(in_wave < 2 * calm, "{in_wave} against {calm}");
}

#[test]
fn the_end_of_an_outage_of_all_nodes_is_seen_at_once() {
    let (traffic, entries, keeps_batches) = ((1, 100), Entries::Even, false);
    let setup = Setup { seed: 1, nodes: 150, traffic, entries, keeps_batches };
    let is_up = |node, ms| ms < 2000 || (node == 7 && ms >= 12_000);
    let run = run_with(
        setup,
        15,
        0,
        |node, ms| if is_up(node, ms) { Mode::Healthy } else { Mode::Stopped },
    );
    assert!(run.sends.iter().any(|(ms, _)| (12_000..12_500).contains(ms)));
}

/// The client sends nothing to far nodes, so no receipt ends their trial. While they made up half of all,
/// each near node that fell silent was used again at once.
#[test]
fn earlier_waves_do_not_keep_a_client_with_silent_nodes() {
    let mode = |node, ms| match (node % 10 / 3, ms) {
        (0, 2000..9000) | (1, 12_000..19_000) | (2, 22_000..29_000) => Mode::Stopped,
        (0, 50_100..) => Mode::Dark,
        _ => Mode::Healthy,
    };
    let near_and_silent = (0..150).step_by(4).filter(|node| is_hit(*node)).count();
    for seed in 1..=4 {
        let (traffic, entries) = ((5, 20), Entries::Near);
        let setup = Setup { seed, nodes: 150, traffic, entries, keeps_batches: true };
        let run = run_with(setup, 60, 0, mode);
        let in_vain = run.sends.iter().filter(|&&(ms, node)| mode(node, ms) == Mode::Dark).count();
        assert!((1..=3 * near_and_silent).contains(&in_vain), "seed {seed}: {in_vain}");
    }
}
