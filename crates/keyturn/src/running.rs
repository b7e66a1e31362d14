//! Runs a command's asynchronous part, until it ends or is interrupted.

use std::future::pending;

use tokio::signal::unix::{SignalKind, signal};

use crate::failure::{Result, failure};

/// Runs a command's asynchronous part. A node builds its own threads, so `main` starts none.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Turns a signal to end into an error, so that a command's processes and files are cleaned up.
pub async fn interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let hang_up = Some(SignalKind::hangup()).filter(|kind| !is_ignored(*kind));
    until_signal(hang_up, work).await
}

/// Waits for a signal that stops a daemon. A hang-up is none.
pub async fn stop_signal() -> Result<()> {
    until_signal(None, pending()).await
}

/// Fails on SIGINT, SIGTERM or the `other` signal.
async fn until_signal<T>(
    other: Option<SignalKind>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut other = other.map(signal).transpose()?;
    keyturn_node::signals::note_handled();
    tokio::select! {
        // A signal that has come wins, so the work takes no further step.
        biased;
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        Some(()) = async { other.as_mut()?.recv().await } => {}
        result = work => return result,
    }
    Err(failure("interrupted", "interrupted"))
}

/// Whether the process ignores `kind`, as it does a hang-up under `nohup`. A handler would undo that.
fn is_ignored(kind: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 1)
}
