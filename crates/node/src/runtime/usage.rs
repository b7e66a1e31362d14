//! Logs four times a second what a node and its machine have spent, to find where a start's time
//! goes, or what a wave of returning peers costs.
//!
//! It runs only with `--log info,usage=debug`. The times come from Linux's `/proc`.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keyturn_storage::ChainReader;
use tracing::Level;

use crate::Handle;

const PERIOD: Duration = Duration::from_millis(250);

/// Figures that only rise, by name.
type Totals = BTreeMap<String, u64>;

pub fn is_wanted() -> bool {
    tracing::enabled!(target: "usage", Level::DEBUG)
}

/// Each line says how far the node is, and by how much each total has risen since the last line.
pub fn run(node: &Handle) -> ! {
    // The machine's totals count from its boot, and the others from the start of the process.
    let mut before = machine().unwrap_or_default();
    loop {
        let mut totals = threads();
        totals.extend(traffic(node).chain(faults()).chain(machine().unwrap_or_default()));
        let mut risen = String::new();
        for (name, total) in &totals {
            match total.saturating_sub(before.get(name).copied().unwrap_or(0)) {
                0 => {}
                rise => write!(risen, " {name}={rise}").expect("a string takes every write"),
            }
        }
        tracing::debug!(
            target: "usage",
            "ms={} headers={} executed={} links={} guests={}{risen}",
            node.origin.elapsed().as_millis(),
            node.store.extent().headers,
            node.reached.read().height,
            node.counters.mesh.linked_validators.load(Relaxed),
            node.counters.mesh.linked_guests.load(Relaxed),
        );
        before = totals;
        std::thread::sleep(PERIOD);
    }
}

fn traffic(Handle { counters, .. }: &Handle) -> impl Iterator<Item = (String, u64)> {
    let totals = [
        ("sent", counters.mesh.sent_messages.load(Relaxed)),
        ("sent_kb", counters.mesh.sent_bytes.load(Relaxed) / 1000),
        ("received", counters.mesh.received_messages.load(Relaxed)),
        ("received_kb", counters.mesh.received_bytes.load(Relaxed) / 1000),
    ];
    totals.into_iter().map(|(name, total)| (name.to_owned(), total))
}

/// The milliseconds for which the threads of each name have run.
fn threads() -> Totals {
    let mut nanoseconds = Totals::new();
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        if let Some((name, times)) = read("comm").zip(read("schedstat")) {
            let ran = numbers(&times).next().unwrap_or(0);
            *nanoseconds.entry(format!("thread.{}", name.trim())).or_default() += ran;
        }
    }
    nanoseconds.values_mut().for_each(|time| *time /= 1_000_000);
    nanoseconds
}

/// The pages that the process has touched for the first time.
fn faults() -> Option<(String, u64)> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let (_, after_name) = stat.rsplit_once(')')?;
    Some(("page_faults".to_owned(), numbers(after_name).nth(7)?))
}

/// The milliseconds of all processors together, by their use.
fn machine() -> Option<Totals> {
    const USES: [&str; 8] = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];
    const TICK_MS: u64 = 10;
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let ticks = USES.iter().zip(numbers(&stat).skip(1));
    Some(ticks.map(|(name, ticks)| (format!("machine.{name}"), ticks * TICK_MS)).collect())
}

/// One for each word, and 0 for a word that is no number.
fn numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0))
}
