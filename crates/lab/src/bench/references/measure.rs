//! Runs blocks of look-ups and inserts against one store, with no help from the page cache.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keyturn_chain::{LogKey, Reference};
use keyturn_store::TableSizes;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::bench::page_cache::{evict, process_figure};

const SENDERS: u64 = 1_000_000;
/// One look-up in so many is of a reference that was used.
const REPEAT_EVERY: u64 = 100;

/// So many are added at a time before the first block.
const FILL_STEP: usize = 100_000;

/// A table from each key to its index in the log.
pub trait Store: Sized {
    /// How many new keys of one block it may take for old ones.
    const MOST_COLLISIONS: usize = 0;

    fn open(dir: &Path, sizes: TableSizes) -> Result<Self>;
    /// Takes those of the first `size` keys that it lacks.
    fn grow_to(&self, keys: Keys, size: u64) -> Result<()>;
    /// Does a step of a node's background work, and says whether more waits.
    fn maintain(&self) -> Result<bool>;
    fn find(&self, keys: &[LogKey]) -> Result<Vec<Option<u64>>>;
}

/// The keys of one run.
#[derive(Clone, Copy)]
pub struct Keys {
    pub seed: u64,
}

pub struct Plan {
    pub keys: Keys,
    pub sizes: TableSizes,
    pub references: u64,
    pub rates: Vec<u64>,
    pub blocks: u64,
}

impl Keys {
    fn scatter(self, number: u64) -> u64 {
        let wide = u128::from(number ^ self.seed) * 0x9e37_79b9_7f4a_7c15;
        ((wide >> 64) as u64 ^ wide as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    }

    pub fn at(self, index: u64) -> LogKey {
        let reference = u128::from(self.scatter(index)) << 64 | u128::from(index);
        LogKey {
            sender: (self.scatter(!index) % SENDERS) as u32,
            reference: Reference(reference.to_be_bytes()),
        }
    }
}

#[derive(Serialize)]
pub struct Figures {
    references: u64,
    fill_s: f64,
    fill_cpu_s: f64,
    rates: Vec<AtRate>,
    disk_mb: u64,
    /// Until the first block's look-ups are answered.
    restart_ms: f64,
    restart_cpu_ms: f64,
    restart_read_mb: f64,
    peak_resident_mb: u64,
}

#[derive(Serialize)]
struct AtRate {
    rate: u64,
    /// Of one block's look-ups together.
    find_p50_ms: f64,
    find_p99_ms: f64,
    /// The others are for each payment, with its insert and all work in the background.
    find_cpu_us: f64,
    cpu_us: f64,
    reads: f64,
    bytes_read: f64,
    bytes_written: f64,
}

pub fn run<S: Store>(dir: &Path, plan: &Plan) -> Result<Figures> {
    let Plan { keys, sizes, references, ref rates, blocks } = *plan;
    let (start, store) = (Usage::now()?, S::open(dir, sizes)?);
    let grow_to = |size| {
        store.grow_to(keys, size)?;
        while store.maintain()? {}
        anyhow::Ok(())
    };
    (0..references).step_by(FILL_STEP).chain([references]).try_for_each(grow_to)?;
    let (fill, mut size, mut at_rates) = (start.until_now()?, references, Vec::new());
    for &rate in rates {
        let (count, start) = (rate.div_ceil(2), Usage::now()?);
        let (mut waits, mut find_cpu, mut own_cpu) = (Vec::new(), Duration::ZERO, Duration::ZERO);
        for _ in 0..blocks {
            let before = cpu(ClockId::ThreadCPUTime);
            evict(dir)?;
            let (began, evicted) = (Instant::now(), cpu(ClockId::ThreadCPUTime));
            look_up(&store, keys, size..size + count)?;
            waits.push(began.elapsed());
            find_cpu += cpu(ClockId::ThreadCPUTime) - evicted;
            own_cpu += evicted - before;
            size += count;
            grow_to(size)?;
        }
        let used = start.until_now()?;
        let each = |total: f64| rounded(total / (count * blocks) as f64);
        waits.sort();
        at_rates.push(AtRate {
            rate,
            find_p50_ms: ms(waits[waits.len() / 2]),
            find_p99_ms: ms(waits[waits.len() * 99 / 100]),
            find_cpu_us: each(find_cpu.as_micros() as f64),
            cpu_us: each((used.cpu - own_cpu).as_micros() as f64),
            reads: each(used.reads as f64),
            bytes_read: each(used.bytes_read as f64),
            bytes_written: each(used.bytes_written as f64),
        });
    }
    drop(store);
    let (disk_bytes, start) = (evict(dir)?, Usage::now()?);
    let store = S::open(dir, sizes)?;
    store.grow_to(keys, size)?;
    look_up(&store, keys, size..size + rates.first().map_or(1, |rate| rate.div_ceil(2)))?;
    let restart = start.until_now()?;
    Ok(Figures {
        references,
        fill_s: rounded(fill.wall.as_secs_f64()),
        fill_cpu_s: rounded(fill.cpu.as_secs_f64()),
        rates: at_rates,
        disk_mb: disk_bytes / 1_000_000,
        restart_ms: ms(restart.wall),
        restart_cpu_ms: ms(restart.cpu),
        restart_read_mb: rounded(restart.bytes_read as f64 / 1e6),
        peak_resident_mb: process_figure("self", "status", "VmHWM")? * 1024 / 1_000_000,
    })
}

/// Looks up the keys of the `new` places and some earlier ones, and checks every answer.
fn look_up<S: Store>(store: &S, keys: Keys, new: Range<u64>) -> Result<()> {
    let repeats = new.clone().step_by(REPEAT_EVERY as usize).map(|at| keys.scatter(at) % new.start);
    let places = Vec::from_iter(new.clone().chain(repeats));
    let found = store.find(&Vec::from_iter(places.iter().map(|&place| keys.at(place))))?;
    // The index alone may name another key with the same hash, which the log would rule out.
    let wrong = Vec::from_iter(
        places
            .iter()
            .zip(found)
            .filter(|&(&place, found)| found != (place < new.start).then_some(place)),
    );
    let are_collisions =
        wrong.len() <= S::MOST_COLLISIONS && wrong.iter().all(|(place, _)| **place >= new.start);
    ensure!(are_collisions, "a look-up gave a wrong answer");
    Ok(())
}

/// What this process has used.
struct Usage {
    wall: Duration,
    cpu: Duration,
    reads: u64,
    bytes_read: u64,
    bytes_written: u64,
}

impl Usage {
    fn now() -> Result<Self> {
        Ok(Self {
            wall: cpu(ClockId::Monotonic),
            cpu: cpu(ClockId::ProcessCPUTime),
            reads: process_figure("self", "io", "syscr")?,
            bytes_read: process_figure("self", "io", "read_bytes")?,
            bytes_written: process_figure("self", "io", "write_bytes")?,
        })
    }

    fn until_now(self) -> Result<Self> {
        let now = Self::now()?;
        Ok(Self {
            wall: now.wall - self.wall,
            cpu: now.cpu - self.cpu,
            reads: now.reads - self.reads,
            bytes_read: now.bytes_read - self.bytes_read,
            bytes_written: now.bytes_written - self.bytes_written,
        })
    }
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("no clock is below zero")
}

fn ms(time: Duration) -> f64 {
    rounded(time.as_secs_f64() * 1e3)
}

fn rounded(figure: f64) -> f64 {
    (figure * 1e3).round() / 1e3
}
