//! Stories on a [model network](model), and single steps.

mod crowded;
mod model;
mod waves;

use self::model::{BLOCK_MS, Mode, NODES, run, wave};
use super::*;

#[test]
fn nothing_is_resent_while_all_nodes_are_equally_quick_or_equally_slow() {
    for backlog in [0, 1] {
        assert_eq!(run(1, 10, backlog, |_, _| Mode::Healthy).resent, 0, "{backlog}");
    }
    // Before the first receipt, a long backlog looks like unheard nodes.
    let slow = run(1, 30, 5, |_, _| Mode::Healthy);
    assert!(slow.resent < 1500, "{} of 29,000", slow.resent);
}

#[test]
fn lateness_that_all_nodes_share_keeps_none_out_once_it_has_passed() {
    let run = run(
        1,
        45,
        2,
        |_, ms| if (5000..35_000).contains(&ms) { Mode::Thin } else { Mode::Healthy },
    );
    for node in 0..NODES {
        let count = run.sends.iter().filter(|&&(ms, to)| to == node && ms >= 40_000).count();
        assert!(count > 80, "node {node} got {count} requests");
    }
    assert!(run.resent < 2000, "{} of 44,000", run.resent);
}

#[test]
fn nodes_on_thin_links_do_not_show_in_the_tail() {
    let run = run(1, 65, 0, wave(Mode::Thin, 65));
    assert!(run.percentile(99) <= 850, "{}", run.percentile(99));
}

#[test]
fn unheard_dark_or_stopped_nodes_are_left_within_a_few_blocks() {
    for (mode, longest) in [(Mode::Unheard, 2000), (Mode::Dark, 2000), (Mode::Stopped, 1500)] {
        let run = run(1, 45, 0, wave(mode, 40));
        assert!(run.percentile(100) <= longest, "{mode:?}: {}", run.percentile(100));
        assert!(run.percentile(99) <= 850, "{mode:?}: {}", run.percentile(99));
    }
}

#[test]
fn a_client_with_little_traffic_leaves_an_unheard_node_too() {
    let run = run(3100, 120, 0, wave(Mode::Unheard, 120));
    assert!(run.resent > 0 && run.percentile(100) <= 3000, "{}", run.percentile(100));
}

#[test]
fn a_node_that_returns_is_used_again() {
    let run = run(1, 20, 0, wave(Mode::Stopped, 15));
    let returned = run.sends.iter().filter(|&&(ms, node)| ms >= 18_000 && node % 10 < 3);
    assert!(returned.count() > 400);
}

#[test]
fn after_a_halt_the_backlog_goes_to_all_nodes_at_once_but_not_into_one_block() {
    let halted = |_, ms| if (5000..25_000).contains(&ms) { Mode::Stalled } else { Mode::Healthy };
    let run = run(1, 30, 0, halted);
    let early = run.sends.iter().filter(|(ms, _)| (25_000..25_400).contains(ms));
    assert_eq!(early.map(|&(_, node)| node).collect::<BTreeSet<_>>().len(), NODES);
    let ends: Vec<_> = run.waits.iter().map(|&(due, wait)| due + wait).collect();
    assert!(ends.chunk_by(|one, next| one == next).all(|block| block.len() < 16_000));
    assert!(run.waits.iter().all(|&(due, wait)| due + wait <= due.max(26_000) + 1300));
}

#[test]
fn transfers_that_are_due_after_a_halt_do_not_wait_for_its_backlog() {
    let halted = |_, ms| if (5000..65_000).contains(&ms) { Mode::Stalled } else { Mode::Healthy };
    let run = run(1, 70, 0, halted);
    assert!(run.waits.iter().any(|&(due, wait)| due < 65_000 && due + wait > 67_000));
    assert!(run.waits.iter().all(|&(due, wait)| due < 65_300 || wait < 1000));
}

#[test]
fn a_client_with_much_under_way_makes_fewer_and_larger_requests() {
    let requests_in_a_second = |under_way: usize| {
        let mut failover = Failover::new(2, Duration::from_millis(BLOCK_MS), 7);
        failover.submit(Duration::ZERO, (), Size { bytes: 140, payments: under_way }, Some(0));
        let sends = (0..1000).flat_map(|ms| {
            let now = Duration::from_millis(ms);
            failover.submit(now, (), Size { bytes: 140, payments: 1 }, Some(1));
            failover.poll(now)
        });
        sends.filter(|output| matches!(output, Output::Send { node: 1, .. })).count()
    };
    assert!(requests_in_a_second(1500) > 80);
    assert!((24..=28).contains(&requests_in_a_second(100_000)));
}

#[test]
fn a_busy_node_gets_no_more_than_it_has_room_for() {
    let mut failover = Failover::new(1, Duration::from_millis(BLOCK_MS), 7);
    let (_, request, tickets) = offer(&mut failover, 0, 0, 1000).unwrap();
    failover.admitted(Duration::ZERO, request);
    failover.returned(Duration::ZERO, request, &tickets[100..], ErrorCode::Busy);
    assert_eq!((failover.resent(), failover.copied()), (900, 0));
    assert_eq!(offer(&mut failover, 100, 0, 0), None);
    assert_eq!(offer(&mut failover, 200, 0, 0).unwrap().2, tickets[100..103]);
    assert_eq!(offer(&mut failover, 400, 0, 0), None);
    failover.receipts(Duration::from_millis(500), request, Height(1), &tickets[..100]);
    assert_eq!(offer(&mut failover, 510, 0, 0).unwrap().2, tickets[103..175]);
}

#[test]
fn in_a_lasting_overload_new_transfers_do_not_starve_old_ones() {
    let mut failover = Failover::new(1, Duration::from_millis(BLOCK_MS), 7);
    let (mut taken, mut open) = (Vec::new(), BTreeMap::new());
    for block in 1..=60 {
        let now = Duration::from_millis(block * BLOCK_MS);
        for (request, ticket) in taken.drain(..) {
            failover.receipts(now, request, Height(block), &[ticket]);
            open.remove(&ticket);
        }
        for _ in 0..200 {
            open.insert(failover.submit(now, (), Size { bytes: 140, payments: 1 }, Some(0)), block);
        }
        // The node has room for half of that.
        for output in failover.poll(now) {
            let Output::Send { request, tickets, .. } = output else { continue };
            let mut tickets = tickets.into_iter().map(|it| it.0);
            failover.admitted(now, request);
            taken.extend(tickets.by_ref().take(100 - taken.len()).map(|it| (request, it)));
            failover.returned(now, request, &Vec::from_iter(tickets), ErrorCode::Busy);
        }
    }
    assert!(open.values().all(|&block| block > 10), "{:?}", open.first_key_value());
}

#[test]
fn a_busy_node_gets_more_in_time_for_the_next_block_however_quick_that_is() {
    for block_ms in [20, 50, 100, BLOCK_MS] {
        let mut failover = Failover::new(1, Duration::from_millis(block_ms), 7);
        let (_, request, tickets) = offer(&mut failover, 0, 0, 1000).unwrap();
        failover.returned(Duration::ZERO, request, &tickets[100..], ErrorCode::Busy);
        failover.receipts(Duration::ZERO, request, Height(1), &tickets[..100]);
        assert_eq!(offer(&mut failover, block_ms / 4, 0, 0), None, "{block_ms}");
        assert!(offer(&mut failover, block_ms / 2, 0, 0).is_some(), "{block_ms}");
    }
}

/// Submits `count` transfers for `node`, and gives the first request that leaves then.
fn offer(
    failover: &mut Failover<()>,
    ms: u64,
    node: usize,
    count: usize,
) -> Option<(usize, RequestId, Vec<TicketId>)> {
    let now = Duration::from_millis(ms);
    (0..count)
        .for_each(|_| _ = failover.submit(now, (), Size { bytes: 140, payments: 1 }, Some(node)));
    failover.poll(now).into_iter().find_map(|output| match output {
        Output::Send { request, node, tickets } => {
            Some((node, request, tickets.into_iter().map(|(id, ())| id).collect()))
        }
        _ => None,
    })
}

#[test]
fn a_slow_node_is_used_while_all_others_are_full_but_not_one_that_sends_no_receipts() {
    for (tip, wanted) in [(1, Some(0)), (3, None)] {
        let (mut failover, now) =
            (Failover::new(2, Duration::from_millis(BLOCK_MS), 7), Duration::ZERO);
        let (_, request, tickets) = offer(&mut failover, 0, 0, 1).unwrap();
        failover.receipts(now, request, Height(1), &tickets);
        failover.committed(now, Height(tip));
        failover.strike(now, 0);
        let (other, request, _) = offer(&mut failover, 10, 0, 1).unwrap();
        assert_eq!(other, 1);
        failover.ended(Duration::from_millis(10), request, Some(Failure::Code(ErrorCode::Busy)));
        let sent = [20, 30].into_iter().find_map(|ms| offer(&mut failover, ms, 0, 0));
        assert_eq!(sent.map(|(node, ..)| node), wanted);
    }
}

#[test]
fn many_transfers_are_copied_to_an_unproven_node_only_once_theirs_is_known_to_be_down() {
    let mut failover = Failover::new(2, Duration::from_millis(BLOCK_MS), 7);
    failover.committed(Duration::ZERO, Height(5));
    offer(&mut failover, 0, 0, 300).unwrap();
    assert_eq!(offer(&mut failover, 1500, 0, 0), None);
    failover.probed(Duration::from_secs(2), 0, Err(Failure::Silent));
    let (node, _, tickets) = offer(&mut failover, 2000, 0, 0).unwrap();
    assert_eq!((node, tickets.len(), failover.resent(), failover.copied()), (1, 300, 300, 300));
}

#[test]
fn refusals_end_a_transfer_only_once_every_usable_node_has_had_it() {
    for (seed, code) in itertools::iproduct!(0..20, [ErrorCode::Forged, ErrorCode::Pruned]) {
        let mut failover = Failover::new(5, Duration::from_millis(10), seed);
        failover.submit(Duration::ZERO, (), Size { bytes: 140, payments: 1 }, None);
        let (mut asked, mut is_refused) = (BTreeSet::new(), false);
        for now in (0..100).map(Duration::from_millis) {
            for output in failover.poll(now) {
                is_refused |= output == Output::Refused(());
                if let Output::Send { request, node, .. } = output {
                    asked.insert(node);
                    failover.ended(now, request, Some(Failure::Code(code)));
                }
            }
        }
        assert_eq!((asked.len(), is_refused), (5, true));
    }
}

#[test]
fn a_transfer_is_only_busy_while_every_send_of_it_was_answered_so() {
    let busy = Failure::Code(ErrorCode::Busy);
    for second in [None, Some(Failure::Broken), Some(Failure::Silent), Some(busy)] {
        let (mut failover, now) =
            (Failover::new(3, Duration::from_millis(BLOCK_MS), 7), Duration::ZERO);
        let (_, request, tickets) = offer(&mut failover, 0, 0, 1).unwrap();
        failover.ended(now, request, Some(busy));
        assert!(failover.only_busy(tickets[0]));
        let (_, resend, _) = offer(&mut failover, 0, 0, 0).unwrap();
        if second.is_some() {
            failover.ended(now, resend, second);
        }
        assert_eq!(failover.withdraw_if_busy(tickets[0]), second == Some(busy), "{second:?}");
        if second == Some(busy) {
            assert_eq!(offer(&mut failover, 5000, 0, 0), None);
        }
    }
}

/// The node of each request that is due by `ms`. Each node answers probes after `delay` of its number.
fn sends_at(failover: &mut Failover<()>, ms: u64, delay: impl Fn(usize) -> u64) -> Vec<usize> {
    let (now, mut nodes) = (Duration::from_millis(ms), Vec::new());
    while failover.next_wake() <= now {
        for output in failover.poll(now) {
            let later = |node| now + Duration::from_millis(delay(node));
            match output {
                Output::Probe { node, .. } => failover.probed(later(node), node, Ok(())),
                Output::Send { node, .. } => nodes.push(node),
                _ => {}
            }
        }
    }
    nodes
}

#[test]
fn transfers_that_name_no_node_go_to_all_the_near_ones_and_to_no_far_one() {
    let mut failover = Failover::new(NODES, Duration::from_millis(BLOCK_MS), 1);
    let (delay, mut used) = (|node| if node % 4 == 0 { 2 } else { 80 }, BTreeSet::new());
    for ms in (0..30_000).step_by(100) {
        let (now, size) = (Duration::from_millis(ms), Size { bytes: 140, payments: 1 });
        let ticket = (ms > 500).then(|| failover.submit(now, (), size, None));
        used.extend(sends_at(&mut failover, ms, delay));
        ticket.into_iter().for_each(|it| failover.close(it));
    }
    assert_eq!(used, BTreeSet::from_iter((0..NODES).step_by(4)));
}

#[test]
fn insured_transfers_go_to_two_nodes_until_theirs_has_brought_a_receipt() {
    const LIAR: usize = 0;
    let mut failover = Failover::new(4, Duration::from_millis(BLOCK_MS), 1);
    failover.insure_transfers();
    for height in 1..100 {
        let (start, mut requests) = (Duration::from_millis(height * BLOCK_MS), Vec::new());
        let ticket = failover.submit(start, (), Size { bytes: 9000, payments: 100 }, None);
        for now in [0, 1, 2].map(|ms| start + Duration::from_millis(ms)) {
            for output in failover.poll(now) {
                match output {
                    Output::Send { request, node, .. } => requests.push((request, node)),
                    Output::Probe { node, .. } => failover.probed(now, node, Ok(())),
                    _ => {}
                }
            }
        }
        assert!(requests.iter().any(|it| it.1 != LIAR), "{height}");
        assert!(height < 10 || requests.len() == 1 || requests[0].1 == LIAR, "{height}");
        let now = start + Duration::from_millis(2);
        for (request, node) in requests {
            failover.admitted(now, request);
            if node != LIAR {
                failover.receipts(now, request, Height(height), &[ticket]);
                failover.ended(now, request, None);
            }
        }
    }
    assert_eq!(failover.copied(), 0);
}

#[test]
fn one_node_that_always_says_busy_slows_no_other() {
    let run = run(1, 20, 0, |node, _| if node == 0 { Mode::Busy } else { Mode::Healthy });
    assert!(run.percentile(99) <= 850 && run.percentile(100) <= 1100, "{}", run.percentile(100));
}

#[test]
fn an_opening_that_is_refused_again_and_again_is_sent_ever_more_rarely() {
    let mut failover = Failover::new(1, Duration::from_millis(BLOCK_MS), 7);
    let opening = failover.submit(Duration::ZERO, (), Size { bytes: 140, payments: 1 }, None);
    failover.note_rationed(opening);
    let mut tries = 0;
    for ms in (0..30_000).step_by(10) {
        if let Some((_, request, _)) = offer(&mut failover, ms, 0, 0) {
            let busy = Failure::Code(ErrorCode::Busy);
            failover.ended(Duration::from_millis(ms), request, Some(busy));
            tries += 1;
        }
    }
    assert!((15..40).contains(&tries), "{tries}");
}
