//! The signals that a service manager sends to a node or a signer.

use std::io;
use std::sync::Arc;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};

/// These ask a daemon to read its files or reopen its log. Ours need no asking, and log to standard
/// error, so the signals only must not end them.
pub fn ignore_reloads() -> io::Result<()> {
    let ignore = |signal| signal_hook::flag::register(signal, Arc::default()).map(drop);
    [SIGHUP, SIGUSR1, SIGUSR2].into_iter().try_for_each(ignore)
}

/// From now on, a request to stop ends the process at once, with status 0.
pub fn exit_when_stopped() -> io::Result<()> {
    [SIGINT, SIGTERM].into_iter().try_for_each(|signal| {
        signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::new(true.into())).map(drop)
    })
}
