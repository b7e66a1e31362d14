//! The threads that carry packets between machines.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Context;
use keyturn::failure::Result;
use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use super::machine::{MAX_PACKET, Machine};
use super::wire::Wire;

/// Machines are visited by the clock, since a wake-up for each packet costs more than carrying it.
const TICK: Duration = Duration::from_micros(500);
const MACHINES_PER_THREAD: usize = 12;
/// The most packets that one visit takes from a machine, so that it cannot hold up the others.
const BURST: usize = 256;
/// Busy validators must not add to the delay of the links between them.
const NICENESS: i32 = -19;

/// What the relay spent, and how true it was.
#[derive(Debug, Clone, Serialize)]
pub struct Carried {
    /// Its mean use of processors. That includes the kernel's work to receive each packet.
    pub cores: f64,
    pub packets: u64,
    /// At full queues.
    pub dropped: u64,
    /// How long after their time it handed packets over.
    pub mean_late_ms: f64,
    pub max_late_ms: f64,
}

pub struct Relay {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<io::Result<Tally>>>,
    start: Instant,
}

struct Shared {
    wire: Wire,
    /// `None` while the power is off.
    machines: Vec<RwLock<Option<Machine>>>,
    is_over: AtomicBool,
}

#[derive(Default)]
struct Tally {
    cpu: Duration,
    packets: u64,
    late: Duration,
    max_late: Duration,
}

impl Relay {
    pub fn start(wire: Wire, machines: Vec<Machine>) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let count = machines.len().div_ceil(MACHINES_PER_THREAD).min(cores.div_ceil(2));
        let machines = machines.into_iter().map(|machine| Some(machine).into()).collect();
        let shared = Arc::new(Shared { wire, machines, is_over: false.into() });
        let spawn = |first| {
            let shared = shared.clone();
            thread::spawn(move || shared.serve(first, count))
        };
        let threads = (0..count).map(spawn).collect();
        Self { shared, threads, start: Instant::now() }
    }

    pub fn machine(&self, index: usize) -> &RwLock<Option<Machine>> {
        &self.shared.machines[index]
    }

    pub fn wire(&self) -> &Wire {
        &self.shared.wire
    }

    pub fn finish(mut self) -> Result<Carried> {
        self.shared.is_over.store(true, Ordering::Relaxed);
        let join = |thread: JoinHandle<_>| thread.join().expect("the relay does not panic");
        let tallies = self.threads.drain(..).map(join).collect::<io::Result<Vec<Tally>>>();
        let tallies = tallies.context("the relay failed")?;
        let seconds = |part: fn(&Tally) -> Duration| {
            tallies.iter().map(move |tally| part(tally).as_secs_f64())
        };
        let packets: u64 = tallies.iter().map(|tally| tally.packets).sum();
        let round = |value: f64| (value * 100.0).round() / 100.0;
        Ok(Carried {
            cores: round(seconds(|t| t.cpu).sum::<f64>() / self.start.elapsed().as_secs_f64()),
            packets,
            dropped: self.shared.wire.dropped(),
            mean_late_ms: round(1e3 * seconds(|t| t.late).sum::<f64>() / packets as f64),
            max_late_ms: round(1e3 * seconds(|t| t.max_late).fold(0.0, f64::max)),
        })
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shared.is_over.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    /// Visits machine `first` and every `step`th after it, once a tick, until the run is over.
    fn serve(&self, first: usize, step: usize) -> io::Result<Tally> {
        // Where this is refused the relay still works, and its lateness is reported.
        let _ = rustix::process::nice(NICENESS);
        let (mut buffer, mut tally) = (vec![0; MAX_PACKET], Tally::default());
        while !self.is_over.load(Ordering::Relaxed) {
            let next = Instant::now() + TICK;
            for index in (first..self.machines.len()).step_by(step) {
                self.visit(index, &mut buffer, &mut tally)?;
            }
            thread::sleep(next.saturating_duration_since(Instant::now()));
        }
        let cpu = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Ok(Tally { cpu, ..tally })
    }

    fn visit(&self, index: usize, buffer: &mut [u8], tally: &mut Tally) -> io::Result<()> {
        let (machine, now) = (self.machines[index].read(), Instant::now());
        let arrived = std::iter::from_fn(|| self.wire.receive(index, now));
        let Some(machine) = &*machine else {
            arrived.for_each(drop);
            return Ok(());
        };
        for (due, packet) in arrived {
            machine.give(&packet)?;
            let late = due.elapsed();
            tally.packets += 1;
            tally.late += late;
            tally.max_late = tally.max_late.max(late);
        }
        let now = Instant::now();
        for _ in 0..BURST {
            let Some((to, packet)) = machine.take(buffer)? else { break };
            self.wire.send(index, to, packet, now);
        }
        Ok(())
    }
}
