//! Load that runs while something else is measured.

use std::time::Duration;

use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::load::{Load, Monitor, Outcome, Plan};

/// Longer than any benchmark, which ends the load itself.
const SECONDS: f64 = 36_000.0;
/// A plan may have no more.
const MOST_TRANSFERS: f64 = 1e9;

pub fn plan(rate: u32, seed: u64) -> Plan {
    let rate = f64::from(rate);
    Plan::Rate { rate, seconds: SECONDS.min((MOST_TRANSFERS / rate).floor()), seed }
}

/// Does `work` once the load has had a first receipt, and then stops the load.
pub async fn beside<T>(load: Load, work: impl Future<Output = Result<T>>) -> Result<(T, Outcome)> {
    let monitor = Monitor::default();
    let watched = monitor.clone();
    // Signalling and starting processes blocks, which the load must not feel.
    let running = std::thread::spawn(move || block_on(load.run(&watched)));
    while monitor.counts().settled == 0 && !running.is_finished() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let result = work.await;
    monitor.stop();
    let outcome = running.join().expect("the load does not panic")?;
    Ok((result?, outcome))
}
