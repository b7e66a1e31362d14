//! Runs blocks of look-ups and inserts against one store, with no help from the page cache.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

const SENDERS: u64 = 1_000_000;
/// One look-up in so many is of a reference that was used.
const REPEAT_EVERY: u64 = 100;

/// An account's number, most significant byte first, and a reference.
pub type Key = [u8; 20];

/// A table from each key to its place in the log.
pub trait Contender: Sized {
    fn open(dir: &Path) -> Result<Self>;
    /// Takes the first keys, which rise, in the quickest way that it has.
    fn fill(&mut self, keys: impl Iterator<Item = (Key, u64)>) -> Result<()>;
    /// Takes again those of the first `size` keys that it had only in memory.
    fn recover(&mut self, _keys: Keys, _size: u64) {}
    /// Does what it would do in the background after a start.
    fn warm(&mut self) -> Result<()> {
        Ok(())
    }
    fn insert(&mut self, keys: impl Iterator<Item = (Key, u64)>) -> Result<()>;
    fn find(&self, keys: &[Key]) -> Result<Vec<Option<u64>>>;
}

/// The keys of one run. The first `held` rise, and the later ones fall anywhere among them.
#[derive(Clone, Copy)]
pub struct Keys {
    pub held: u64,
    pub seed: u64,
}

impl Keys {
    fn scatter(self, number: u64) -> u64 {
        let wide = u128::from(number ^ self.seed) * 0x9e37_79b9_7f4a_7c15;
        ((wide >> 64) as u64 ^ wide as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    }

    fn at(self, place: u64) -> Key {
        let rank = match place < self.held {
            true => place * (u64::MAX / self.held),
            false => self.scatter(!place),
        };
        let spread = u128::from(rank) * u128::from(SENDERS);
        let mut key = [0; 20];
        key[..12].copy_from_slice(&spread.to_be_bytes()[4..]);
        key[12..].copy_from_slice(&self.scatter(place).to_be_bytes());
        key
    }

    pub fn each(self, places: Range<u64>) -> impl Iterator<Item = (Key, u64)> {
        places.map(move |place| (self.at(place), place))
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

pub fn run<C: Contender>(dir: &Path, keys: Keys, rates: &[u64], blocks: u64) -> Result<Figures> {
    let (start, mut store) = (Usage::now()?, C::open(dir)?);
    store.fill(keys.each(0..keys.held))?;
    drop(store);
    let mut store: C = reopen(dir, keys, keys.held)?;
    store.warm()?;
    let (fill, mut size, mut at_rates) = (start.until_now()?, keys.held, Vec::new());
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
            store.insert(keys.each(size..size + count))?;
            size += count;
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
    let store: C = reopen(dir, keys, size)?;
    look_up(&store, keys, size..size + rates.first().map_or(1, |rate| rate.div_ceil(2)))?;
    let restart = start.until_now()?;
    Ok(Figures {
        references: keys.held,
        fill_s: rounded(fill.wall.as_secs_f64()),
        fill_cpu_s: rounded(fill.cpu.as_secs_f64()),
        rates: at_rates,
        disk_mb: disk_bytes / 1_000_000,
        restart_ms: ms(restart.wall),
        restart_cpu_ms: ms(restart.cpu),
        restart_read_mb: rounded(restart.bytes_read as f64 / 1e6),
        peak_resident_mb: own_figure("status", "VmHWM")? * 1024 / 1_000_000,
    })
}

fn reopen<C: Contender>(dir: &Path, keys: Keys, size: u64) -> Result<C> {
    let mut store = C::open(dir)?;
    store.recover(keys, size);
    Ok(store)
}

/// Looks up the keys of the `new` places and some earlier ones, and checks every answer.
fn look_up(store: &impl Contender, keys: Keys, new: Range<u64>) -> Result<()> {
    let repeats = new.clone().step_by(REPEAT_EVERY as usize).map(|at| keys.scatter(at) % new.start);
    let places = Vec::from_iter(new.clone().chain(repeats));
    let found = store.find(&Vec::from_iter(places.iter().map(|&place| keys.at(place))))?;
    let expected = places.iter().map(|&place| (place < new.start).then_some(place));
    ensure!(found.into_iter().eq(expected), "a look-up gave a wrong answer");
    Ok(())
}

/// Drops the files under `path` from the page cache, and returns the room that they take.
fn evict(path: &Path) -> Result<u64> {
    use std::os::unix::fs::MetadataExt;
    // A merge may have removed it.
    let Ok(file) = std::fs::File::open(path) else { return Ok(0) };
    if file.metadata()?.is_dir() {
        return fs_err::read_dir(path)?.map(|entry| evict(&entry?.path())).sum();
    }
    fadvise(&file, 0, None, Advice::DontNeed)?;
    Ok(file.metadata()?.blocks() * 512)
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
            reads: own_figure("io", "syscr")?,
            bytes_read: own_figure("io", "read_bytes")?,
            bytes_written: own_figure("io", "write_bytes")?,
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

fn own_figure(file: &str, name: &str) -> Result<u64> {
    let text = fs_err::read_to_string(Path::new("/proc/self").join(file))?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    let figure = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
    figure.with_context(|| format!("/proc/self/{file} has no {name}"))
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
