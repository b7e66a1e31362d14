//! Stories on a model network: a block every 500 ms takes what reached a node 70 ms before it was
//! due, and commits 200 ms after that.

use rand::RngExt;

use super::*;

const NODES: usize = 40;
const BLOCK_MS: u64 = 500;
const ONE_WAY_MS: u64 = 40;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Mode {
    Healthy,
    /// Half of its batches miss one block or two.
    Thin,
    /// It takes transfers and passes probes, but its peers do not hear it.
    Unheard,
    /// It says nothing.
    Dark,
    /// It refuses connections.
    Stopped,
    Stalled,
}

enum Event {
    Admitted(RequestId),
    Receipts(RequestId, Height, Vec<(TicketId, u64)>),
    Ended(RequestId, Failure),
    Probed(usize, Result<(), Failure>),
}

/// The due time and the wait of each transfer, and the time and node of each request.
#[derive(Default)]
struct Run {
    waits: Vec<(u64, u64)>,
    sends: Vec<(u64, usize)>,
    resent: u64,
}

impl Run {
    fn percentile(&self, percent: usize) -> u64 {
        let mut waits: Vec<_> = self.waits.iter().map(|&(_, wait)| wait).collect();
        waits.sort_unstable();
        waits[(waits.len() * percent).div_ceil(100) - 1]
    }
}

/// Sends a transfer every `every_ms` for `seconds`. `mode` gives each node's state at each time,
/// and every transfer waits `backlog` more blocks.
fn run(every_ms: u64, seconds: u64, backlog: u64, mode: impl Fn(usize, u64) -> Mode) -> Run {
    let mut failover = Failover::new(NODES, Duration::from_millis(BLOCK_MS), 7);
    let (mut random, mut run) = (StdRng::seed_from_u64(7), Run::default());
    let (mut events, mut open) = (BTreeMap::<u64, Vec<Event>>::new(), BTreeSet::new());
    let commits = |ms| (0..NODES).any(|node| mode(node, ms) == Mode::Healthy);
    for ms in 0..(seconds + 10) * 1000 {
        let now = Duration::from_millis(ms);
        if ms % BLOCK_MS == 200 && commits(ms) {
            failover.committed(now, Height(ms / BLOCK_MS));
        }
        if ms % every_ms == 0 && (1000..seconds * 1000).contains(&ms) {
            let (size, entry) = (Size { bytes: 140, payments: 1 }, random.random_range(0..NODES));
            open.insert(failover.submit(now, ms, size, Some(entry)));
        }
        for event in events.remove(&ms).into_iter().flatten() {
            match event {
                Event::Admitted(request) => failover.admitted(now, request),
                Event::Ended(request, failure) => failover.ended(now, request, Some(failure)),
                Event::Probed(node, result) => failover.probed(now, node, result),
                Event::Receipts(request, height, tickets) => {
                    let first = tickets.iter().filter(|(id, _)| open.remove(id));
                    run.waits.extend(first.map(|&(_, due)| (due, ms - due)));
                    let ids: Vec<_> = tickets.iter().map(|&(id, _)| id).collect();
                    failover.receipts(now, request, height, &ids);
                    failover.ended(now, request, None);
                }
            }
        }
        let mut at = |time: u64, event| events.entry(time).or_default().push(event);
        let (arrival, answer) = (ms + ONE_WAY_MS, ms + 2 * ONE_WAY_MS);
        let outputs = if failover.next_wake() <= now { failover.poll(now) } else { Vec::new() };
        for output in outputs {
            match output {
                Output::Probe { node, patience } => match (mode(node, ms), patience.as_millis()) {
                    (Mode::Dark, wait) => {
                        at(ms + wait as u64, Event::Probed(node, Err(Failure::Silent)))
                    }
                    (mode, _) => at(answer, Event::Probed(node, refusal(mode).map_or(Ok(()), Err))),
                },
                Output::Send { request, node, tickets } => {
                    run.sends.push((ms, node));
                    if let Some(failure) = refusal(mode(node, ms)) {
                        at(answer, Event::Ended(request, failure));
                        continue;
                    }
                    if mode(node, ms) != Mode::Dark {
                        at(answer, Event::Admitted(request));
                    }
                    let mut height = (arrival + 70).div_ceil(BLOCK_MS);
                    if mode(node, ms) == Mode::Thin {
                        let mut luck = StdRng::seed_from_u64(height << 8 | node as u64);
                        height += [0, 0, 1, 2][luck.random_range(0..4)];
                    }
                    let commit = (height + backlog) * BLOCK_MS + 200;
                    if matches!(mode(node, commit), Mode::Healthy | Mode::Thin) {
                        let height = Height(height + backlog);
                        at(commit + ONE_WAY_MS, Event::Receipts(request, height, tickets));
                    } else if let Some(failure) = refusal(mode(node, commit)) {
                        at(commit, Event::Ended(request, failure));
                    }
                }
                Output::Abandon(_) | Output::Reconnect(_) => {}
                Output::Refused(_) => panic!("no node refuses a transfer"),
            }
        }
    }
    assert!(open.is_empty(), "{} transfers got no receipt", open.len());
    assert!(
        failover.requests.is_empty() && failover.nodes.iter().all(|it| it.untaken + it.owned == 0)
    );
    Run { resent: failover.resent(), ..run }
}

fn refusal(mode: Mode) -> Option<Failure> {
    match mode {
        Mode::Stopped => Some(Failure::Broken),
        Mode::Stalled => Some(Failure::Code(ErrorCode::Stalled)),
        _ => None,
    }
}

/// 30% of the nodes are in `mode` from the fifth second to `until_s`.
fn wave(mode: Mode, until_s: u64) -> impl Fn(usize, u64) -> Mode {
    move |node, ms| {
        let is_hit = node % 10 < 3 && (5100..until_s * 1000).contains(&ms);
        if is_hit { mode } else { Mode::Healthy }
    }
}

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
    assert_eq!(offer(&mut failover, 400, 0, 0), None);
    failover.receipts(Duration::from_millis(500), request, Height(1), &tickets[..100]);
    assert_eq!(offer(&mut failover, 510, 0, 0).unwrap().2, tickets[100..250]);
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
fn a_node_that_was_busy_for_a_moment_keeps_room_for_what_it_used_to_answer() {
    let mut failover = Failover::new(1, Duration::from_millis(BLOCK_MS), 7);
    for height in 1..=2 {
        let (_, request, tickets) = offer(&mut failover, 100 * height, 0, 500).unwrap();
        failover.receipts(Duration::from_millis(100 * height), request, Height(height), &tickets);
    }
    let (_, request, _) = offer(&mut failover, 300, 0, 1000).unwrap();
    failover.ended(Duration::from_millis(300), request, Some(Failure::Code(ErrorCode::Busy)));
    assert_eq!(offer(&mut failover, 600, 0, 0).unwrap().2.len(), 500);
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
fn a_node_that_is_known_to_be_down_costs_no_budget() {
    let (mut failover, now) =
        (Failover::new(2, Duration::from_millis(BLOCK_MS), 7), Duration::ZERO);
    assert!(failover.budget.spend(1_000_000, now));
    failover.submit(now, (), Size { bytes: 140, payments: 1 }, Some(0));
    failover.poll(now);
    let sends =
        |outputs: Vec<_>| outputs.iter().any(|it| matches!(it, Output::Send { node: 1, .. }));
    assert!(!sends(failover.poll(Duration::from_millis(1500))));
    failover.probed(Duration::from_secs(2), 0, Err(Failure::Silent));
    assert!(sends(failover.poll(Duration::from_secs(2))));
    assert_eq!((failover.resent(), failover.copied()), (1, 1));
}
