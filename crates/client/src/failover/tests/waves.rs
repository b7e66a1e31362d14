//! Waves that take 30% of 150 entry nodes, under 3,000 transfers a second for ten seconds.

use super::model::{Mode, Run, Setup, run_with};

/// The busiest node is among them.
fn is_hit(node: usize) -> bool {
    node % 10 < 3
}

fn under_load(seed: u64, wave: impl Fn(u64) -> Mode) -> Run {
    let setup = Setup { seed, nodes: 150, traffic: (3, 1), is_uneven: true, keeps_batches: true };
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
        let (traffic, is_uneven, keeps_batches) = ((1, 1000), false, false);
        let setup = Setup { seed: 1, nodes: 150, traffic, is_uneven, keeps_batches };
        run_with(setup, 40, 0, |node, _| if is_hit(node) { mode } else { Mode::Healthy }).probes
    };
    let (calm, in_wave) = (probes(Mode::Healthy), probes(Mode::Stopped));
    assert!(in_wave < 2 * calm, "{in_wave} against {calm}");
}

#[test]
fn the_end_of_an_outage_of_all_nodes_is_seen_at_once() {
    let (traffic, is_uneven, keeps_batches) = ((1, 100), false, false);
    let setup = Setup { seed: 1, nodes: 150, traffic, is_uneven, keeps_batches };
    let is_up = |node, ms| ms < 2000 || (node == 7 && ms >= 12_000);
    let run = run_with(
        setup,
        15,
        0,
        |node, ms| if is_up(node, ms) { Mode::Healthy } else { Mode::Stopped },
    );
    assert!(run.sends.iter().any(|(ms, _)| (12_000..12_500).contains(ms)));
}
