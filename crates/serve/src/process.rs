//! What this process uses of its machine, and may use.

use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use axum::response::Response;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::extract::typed;

/// The media type of Prometheus's text format.
const METRICS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(crate) static STARTED: LazyLock<Duration> =
    LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap_or_default());

#[derive(Debug, Clone, Copy)]
pub struct Memory {
    pub resident_bytes: u64,
    /// The most since the start.
    pub peak_bytes: u64,
}

impl Memory {
    /// Only Linux tells.
    pub fn of_this_process() -> Option<Self> {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        let bytes = |field| {
            let line = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
            Some(line?.trim().parse::<u64>().ok()? * 1024)
        };
        Some(Self { resident_bytes: bytes("VmRSS:")?, peak_bytes: bytes("VmHWM:")? })
    }
}

/// The answer to `/metrics`, with this process's usage added to `scrape`.
pub fn answer_scrape(mut scrape: Registry) -> Response {
    add_usage(&mut scrape);
    let mut text = String::new();
    prometheus_text::encode(&mut text, &scrape).expect("a string takes every write");
    typed(METRICS_TEXT, text)
}

/// Adds the start, the processor time and the memory to one scrape.
fn add_usage(scrape: &mut Registry) {
    let started = ConstGauge::new(STARTED.as_secs_f64());
    scrape.register("start_time_seconds", "When the process began to serve, since 1970", started);
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let seconds = ConstCounter::new(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    scrape.register("cpu_seconds", "Processor time used by all threads", seconds);
    if let Some(Memory { resident_bytes, peak_bytes }) = Memory::of_this_process() {
        let [resident, peak] = [resident_bytes, peak_bytes].map(ConstGauge::new);
        scrape.register("resident_bytes", "Memory in use", resident);
        scrape.register("peak_resident_bytes", "The most memory in use since the start", peak);
    }
}

/// Raises the limit on open files as far as is allowed and of use, and returns it.
pub fn raise_open_files() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = Some(maximum.unwrap_or(u64::MAX).min(65_536));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Keeps standard error for this thread, so that the log ends with the cause of the exit. Any other
/// thread that logs then waits for ever, so the caller must exit without waiting for one.
pub fn reserve_log_until_exit() {
    std::mem::forget(std::io::stderr().lock());
}
