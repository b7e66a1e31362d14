//! The signals that a service manager or a container's runtime sends.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::flag::register_conditional_shutdown;

/// Whether the command has no handlers of its own yet.
static IS_UNHANDLED: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// The kernel ignores a signal for a container's first process, unless that has a handler. This gives
/// it one, which exits as a shell reports such a signal, until [`note_handled`].
pub fn exit_as_first_process() -> io::Result<()> {
    if std::process::id() != 1 {
        return Ok(());
    }
    [SIGHUP, SIGINT, SIGTERM].into_iter().try_for_each(|signal| {
        register_conditional_shutdown(signal, 128 + signal, IS_UNHANDLED.clone()).map(drop)
    })
}

/// The command has installed its own handlers.
pub fn note_handled() {
    IS_UNHANDLED.store(false, SeqCst);
}

/// These ask a daemon to read its files or reopen its log. Ours need no asking, and log to standard
/// error, so the signals only must not end them.
pub fn ignore_reloads() -> io::Result<()> {
    let ignore = |signal| signal_hook::flag::register(signal, Arc::default()).map(drop);
    [SIGHUP, SIGUSR1, SIGUSR2].into_iter().try_for_each(ignore)
}

/// Until the result is cleared, a request to stop ends the process at once, with status 0.
pub fn exit_when_stopped() -> io::Result<Arc<AtomicBool>> {
    let exits = Arc::new(AtomicBool::new(true));
    for signal in [SIGINT, SIGTERM] {
        register_conditional_shutdown(signal, 0, exits.clone())?;
    }
    note_handled();
    Ok(exits)
}
