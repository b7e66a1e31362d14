//! A model network: a block every 500 ms takes what reached a node 70 ms before it was due, and
//! commits 200 ms after that.

use rand::RngExt;

use super::super::*;

pub const NODES: usize = 40;
pub const BLOCK_MS: u64 = 500;
const ONE_WAY_MS: u64 = 40;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Mode {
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
    Busy,
}

/// Where transfers go first.
#[derive(Clone, Copy, PartialEq)]
pub enum Entries {
    Even,
    /// The nodes' shares fall with the square root of their numbers.
    Uneven,
    /// The client chooses, as a gateway does, and every fourth node is near.
    Near,
}

pub struct Setup {
    pub seed: u64,
    pub nodes: usize,
    /// Clients send this many transfers every so many milliseconds.
    pub traffic: (u64, u64),
    pub entries: Entries,
    /// Whether a batch that has left at a tick makes its block even if its node then fails.
    pub keeps_batches: bool,
}

enum Event {
    Admitted(RequestId),
    Receipts(RequestId, Height, Vec<(TicketId, u64)>),
    Ended(RequestId, Option<Failure>),
    Probed(usize, Result<(), Failure>),
}

/// The due time and the wait of each transfer, and the time and node of each request.
#[derive(Default)]
pub struct Run {
    pub waits: Vec<(u64, u64)>,
    pub sends: Vec<(u64, usize)>,
    pub resent: u64,
    pub probes: u64,
}

impl Run {
    pub fn percentile(&self, percent: usize) -> u64 {
        let mut waits: Vec<_> = self.waits.iter().map(|&(_, wait)| wait).collect();
        waits.sort_unstable();
        waits[(waits.len() * percent).div_ceil(100) - 1]
    }
}

/// Sends a transfer every `every_ms` for `seconds`. `mode` gives each node's state at each time,
/// and every transfer waits `backlog` more blocks.
pub fn run(every_ms: u64, seconds: u64, backlog: u64, mode: impl Fn(usize, u64) -> Mode) -> Run {
    let setup = Setup {
        seed: 7,
        nodes: NODES,
        traffic: (1, every_ms),
        entries: Entries::Even,
        keeps_batches: false,
    };
    run_with(setup, seconds, backlog, mode)
}

pub fn run_with(
    setup: Setup,
    seconds: u64,
    backlog: u64,
    mode: impl Fn(usize, u64) -> Mode,
) -> Run {
    let Setup { seed, nodes, traffic: (count, every_ms), entries, keeps_batches } = setup;
    let mut failover = Failover::new(nodes, Duration::from_millis(BLOCK_MS), seed);
    let (mut random, mut run) = (StdRng::seed_from_u64(seed), Run::default());
    let mut in_blocks = HashMap::new();
    let (mut events, mut open) = (BTreeMap::<u64, Vec<Event>>::new(), BTreeSet::new());
    let commits = |ms| (0..nodes).any(|node| mode(node, ms) == Mode::Healthy);
    for ms in 0..(seconds + 10) * 1000 {
        let now = Duration::from_millis(ms);
        if ms % BLOCK_MS == 200 && commits(ms) {
            failover.committed(now, Height(ms / BLOCK_MS));
        }
        for _ in (0..count).filter(|_| ms % every_ms == 0 && (1000..seconds * 1000).contains(&ms)) {
            let entry = match entries {
                Entries::Even => Some(random.random_range(0..nodes)),
                Entries::Uneven => Some((random.random::<f64>().powi(2) * nodes as f64) as usize),
                Entries::Near => None,
            };
            open.insert(failover.submit(now, ms, Size { bytes: 140, payments: 1 }, entry));
        }
        for event in events.remove(&ms).into_iter().flatten() {
            match event {
                Event::Admitted(request) => failover.admitted(now, request),
                Event::Ended(request, failure) => failover.ended(now, request, failure),
                Event::Probed(node, result) => failover.probed(now, node, result),
                Event::Receipts(request, height, tickets) => {
                    let first = tickets.iter().filter(|(id, _)| open.remove(id));
                    run.waits.extend(first.map(|&(_, due)| (due, ms - due)));
                    let ids: Vec<_> = tickets.iter().map(|&(id, _)| id).collect();
                    failover.receipts(now, request, height, &ids);
                }
            }
        }
        let mut at = |time: u64, event| events.entry(time).or_default().push(event);
        let outputs = if failover.next_wake() <= now { failover.poll(now) } else { Vec::new() };
        for output in outputs {
            let (Output::Probe { node, .. } | Output::Send { node, .. }) = output else {
                assert!(!matches!(output, Output::Refused(_)), "no node refuses a transfer");
                continue;
            };
            let one_way = if entries == Entries::Near && node % 4 == 0 { 1 } else { ONE_WAY_MS };
            let (arrival, answer) = (ms + one_way, ms + 2 * one_way);
            run.probes += u64::from(matches!(output, Output::Probe { .. }));
            match output {
                Output::Probe { node, patience } => match (mode(node, ms), patience.as_millis()) {
                    (Mode::Dark, wait) => {
                        at(ms + wait as u64, Event::Probed(node, Err(Failure::Silent)))
                    }
                    (Mode::Busy, _) => at(answer, Event::Probed(node, Ok(()))),
                    (mode, _) => at(answer, Event::Probed(node, refusal(mode).map_or(Ok(()), Err))),
                },
                Output::Send { request, node, tickets } => {
                    run.sends.push((ms, node));
                    if let Some(failure) = refusal(mode(node, ms)) {
                        at(answer, Event::Ended(request, Some(failure)));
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
                    let (height, mut blocks) = (height + backlog, BTreeMap::<_, Vec<_>>::new());
                    let tick = (arrival + 70).next_multiple_of(BLOCK_MS / 2) - 70;
                    for (id, due) in tickets {
                        if keeps_batches && mode(node, tick) == Mode::Healthy {
                            in_blocks.entry(id).or_insert(height);
                        }
                        blocks
                            .entry(*in_blocks.get(&id).unwrap_or(&height))
                            .or_default()
                            .push((id, due));
                    }
                    while let Some((height, tickets)) = blocks.pop_first() {
                        let commit = arrival.max(height * BLOCK_MS + 200);
                        if matches!(mode(node, commit), Mode::Healthy | Mode::Thin) {
                            at(commit + one_way, Event::Receipts(request, Height(height), tickets));
                            if blocks.is_empty() {
                                at(commit + one_way, Event::Ended(request, None));
                            }
                        } else if let Some(failure) = refusal(mode(node, commit)) {
                            at(commit, Event::Ended(request, Some(failure)));
                        }
                    }
                }
                _ => {}
            }
        }
    }
    assert!(open.is_empty(), "{} transfers got no receipt", open.len());
    assert!(failover.requests.is_empty() && failover.nodes.iter().all(|it| it.owned == 0));
    Run { resent: failover.resent(), ..run }
}

fn refusal(mode: Mode) -> Option<Failure> {
    match mode {
        Mode::Stopped => Some(Failure::Broken),
        Mode::Stalled => Some(Failure::Code(ErrorCode::Stalled)),
        Mode::Busy => Some(Failure::Code(ErrorCode::Busy)),
        _ => None,
    }
}

/// 30% of the nodes are in `mode` from the fifth second to `until_s`.
pub fn wave(mode: Mode, until_s: u64) -> impl Fn(usize, u64) -> Mode {
    move |node, ms| {
        let is_hit = node % 10 < 3 && (5100..until_s * 1000).contains(&ms);
        if is_hit { mode } else { Mode::Healthy }
    }
}
