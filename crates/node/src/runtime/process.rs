//! What a node asks of the operating system.

use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};
use std::{io, panic, thread};

use anyhow::{Context, Result};
use keyturn_ledger::Scratch;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

use super::inbox::{Command, Inbox};
use crate::priority::Priority;

/// Settings for the whole process.
pub fn prepare(workers: usize) -> Result<()> {
    // A broken invariant on one thread must not leave the others answering.
    panic::set_hook(Box::new(|panic| {
        // The ledger has no way but a panic to say that the disk has failed it.
        if let Some(fault) = panic.payload_as_str().filter(|it| <dyn Scratch>::is_disk_fault(it)) {
            tracing::error!("stopping: {fault}");
            std::process::exit(1);
        }
        let backtrace = std::backtrace::Backtrace::capture();
        let thread = thread::current();
        tracing::error!(thread = thread.name(), %backtrace, "stopping on a bug: {panic}");
        std::process::exit(1);
    }));
    // With this signal caught, a limit on file sizes is a failed write like any other.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, std::sync::Arc::default())?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = Some(maximum.unwrap_or(u64::MAX).min(65_536));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    keyturn_accelerator::install();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(workers);
    Ok(pool.thread_name(|index| format!("worker-{index}")).build_global()?)
}

/// Starts a thread whose failure stops the node.
pub fn spawn(
    name: &str,
    priority: Priority,
    inbox: &Inbox,
    work: impl FnOnce(&Inbox) -> Result<()> + Send + 'static,
) -> Result<()> {
    let inbox = inbox.clone();
    let run = move || {
        priority.apply_to_this_thread();
        if let Err(error) = work(&inbox) {
            inbox.push(Command::Fail(error));
        }
    };
    thread::Builder::new().name(name.to_owned()).spawn(run).context("cannot start a thread")?;
    Ok(())
}

/// Listens with room for a whole committee that dials at once.
pub fn listen(address: SocketAddr, purpose: &str) -> Result<TcpListener> {
    // A process that was just killed may take a moment to let go of its ports.
    const PATIENCE: Duration = Duration::from_secs(1);
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(2048)?;
        io::Result::Ok(socket.into())
    };
    let started = Instant::now();
    loop {
        match bind() {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && started.elapsed() < PATIENCE =>
            {
                thread::sleep(PATIENCE / 50);
            }
            bound => {
                return bound.with_context(|| format!("cannot listen for {purpose} on {address}"));
            }
        }
    }
}
