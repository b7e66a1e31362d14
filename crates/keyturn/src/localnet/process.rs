//! One detached node process.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use keyturn_node::Home;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::failure::{Result, TIMEOUT, failure};

const POLL: Duration = Duration::from_millis(10);

/// The node of a home, whether or not it runs.
#[derive(Debug, Clone)]
pub struct Process {
    pub home: Home,
    /// Where its output goes.
    pub log: PathBuf,
}

impl Process {
    pub fn is_running(&self) -> Result<bool> {
        Ok(self.home.running_node()?.is_some())
    }

    /// Signals the node, and returns its process if it was running.
    pub fn signal(&self, signal: Signal) -> Result<Option<Pid>> {
        let Some(pid) = self.home.running_node()? else { return Ok(None) };
        match kill_process(pid, signal) {
            Ok(()) => Ok(Some(pid)),
            Err(Errno::SRCH) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot signal {}", self.name())),
        }
    }

    /// Starts it in a process group of its own, so that it outlives its starter's terminal.
    pub fn spawn(&self, binary: &Path) -> Result<Child> {
        let spawn = || {
            fs::create_dir_all(crate::files::directory_of(&self.log))?;
            let log = fs::OpenOptions::new().create(true).append(true).open(&self.log)?;
            let mut command = Command::new(binary);
            command.arg("node").arg("--home").arg(self.home.dir()).process_group(0);
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
        };
        spawn().with_context(|| format!("cannot run {} for {}", binary.display(), self.name()))
    }

    /// Waits until `child` holds its home, from when on it can be found and signalled.
    pub fn await_start(&self, mut child: Child, deadline: Instant) -> Result<()> {
        let started = self.wait("start", deadline, || match child.try_wait()? {
            Some(_) => Err(self.exited()),
            None => self.is_running(),
        });
        if started.is_err() {
            child.kill()?;
        }
        // A starter that lives long must not collect zombies.
        thread::Builder::new().stack_size(64 << 10).spawn(move || child.wait())?;
        started
    }

    /// Waits until another node can start in its place. A process that ends gives up the lock on
    /// its home first, and its ports and its other locks only later.
    pub fn await_exit(&self, pid: Pid, deadline: Instant) -> Result<()> {
        self.wait("exit", deadline, || Ok(self.home.running_node()? != Some(pid) && is_gone(pid)))
    }

    /// Waits until SIGSTOP has acted. It goes to one thread, and the others run on until that one
    /// gets a core.
    pub(super) fn await_pause(&self, pid: Pid, deadline: Instant) -> Result<()> {
        self.wait("pause", deadline, || Ok(!can_run(pid)))
    }

    /// The error for a node that should be running, with its last words.
    pub fn exited(&self) -> anyhow::Error {
        last_words(&self.name(), &self.log)
    }

    fn name(&self) -> String {
        format!("the node of {}", self.home.dir().display())
    }

    fn wait(
        &self,
        what: &str,
        deadline: Instant,
        is_done: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        wait(&self.name(), what, deadline, is_done)
    }
}

/// The error for the process `name`, which has exited and has written `log`.
pub(super) fn last_words(name: &str, log: &Path) -> anyhow::Error {
    let text = fs::read_to_string(log).unwrap_or_default();
    let words = text.rsplit_once("error: ").map(|(_, error)| error).or(text.lines().last());
    let words = words.and_then(|words| words.lines().next()).unwrap_or("it left no message");
    failure("exited", format_args!("{name} has exited: {words} (see {})", log.display()))
}

/// Waits for the process `name` to do `what`.
pub(super) fn wait(
    name: &str,
    what: &str,
    deadline: Instant,
    mut is_done: impl FnMut() -> Result<bool>,
) -> Result<()> {
    while !is_done()? {
        if Instant::now() > deadline {
            return Err(failure(TIMEOUT, format!("{name} did not {what} in time")));
        }
        thread::sleep(POLL);
    }
    Ok(())
}

/// Whether every thread of the process has ended, though its parent may not have collected it.
/// A system without `/proc` cannot tell, and says yes.
fn is_gone(pid: Pid) -> bool {
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n")
}

/// Whether any thread of the process runs, or can be woken. A system without `/proc` says no.
fn can_run(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
    statuses.any(|status| status.contains("\nState:\tR") || status.contains("\nState:\tS"))
}
