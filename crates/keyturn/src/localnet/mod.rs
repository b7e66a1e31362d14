//! A test network whose keys are all in one directory, with one process a validator.

mod banks;
mod builds;
mod init;
mod killed;
mod options;
mod ports;
mod process;
mod seats;
mod waiting;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
pub use banks::{Bank, Banks, running_gateway};
pub use builds::Builds;
use keyturn_chain::control::Change;
use keyturn_chain::{Genesis, Height};
use keyturn_client::Node;
use keyturn_crypto::Suite;
use keyturn_node::Home;
pub use killed::Killed;
pub use options::Init;
pub use ports::free_ports;
pub use process::Process;
use rustix::process::{Pid, Signal};

use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;
use crate::network::{GENESIS_FILE, NETWORK_FILE, Network};
use crate::operator::{self, OperatorClient, Terms};
use crate::test_accounts::{SEED_FILE, TestAccounts};
use crate::timeout::Timeout;

#[derive(Debug, Clone)]
pub struct Localnet {
    /// Absolute.
    pub dir: PathBuf,
    pub network: Network,
    /// The program that its nodes run. By default, the `keyturn` beside the running one.
    pub binary: PathBuf,
    /// How long each method waits.
    pub timeout: Duration,
}

/// Homes are found by the directory, never by a stored path, so a copy of a network does not act
/// on the original's nodes.
pub(crate) fn home_in(dir: &Path, index: usize) -> Home {
    Home::new(dir.join(format!("node{index}")))
}

impl Localnet {
    /// Writes a new network into `dir`.
    pub fn init(dir: &Path, init: &Init) -> Result<Self> {
        init::write(&std::path::absolute(dir)?, init)?;
        Self::open(dir)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let mut network = Network::read(&dir.join(NETWORK_FILE))?;
        network.genesis = dir.join(GENESIS_FILE);
        for (index, validator) in network.validators.iter_mut().enumerate() {
            validator.home = home_in(&dir, index).dir().to_owned();
        }
        let binary = std::env::current_exe()?.with_file_name("keyturn");
        Ok(Self { dir, network, binary, timeout: Duration::from_secs(120) })
    }

    /// Opens the network in `dir`, which must fit `init`, or writes one if there is none.
    pub fn open_or_init(dir: &Path, init: &Init) -> Result<Self> {
        if !dir.join(NETWORK_FILE).exists() {
            return Self::init(dir, init);
        }
        let localnet = Self::open(dir)?;
        init.check_fits(&localnet)?;
        // The directory may have moved.
        localnet.network.write(&localnet.dir)?;
        Ok(localnet)
    }

    pub fn with_binary(self, binary: impl Into<PathBuf>) -> Self {
        Self { binary: binary.into(), ..self }
    }

    pub fn network_file(&self) -> PathBuf {
        self.dir.join(NETWORK_FILE)
    }

    pub fn genesis(&self) -> Result<Genesis> {
        files::read_genesis(&self.network.genesis)
    }

    /// Every validator's index.
    pub fn all(&self) -> Vec<usize> {
        (0..self.network.validators.len()).collect()
    }

    pub fn home(&self, index: usize) -> Home {
        home_in(&self.dir, index)
    }

    /// Its log is outside its home, and so outlives a wiped disk.
    pub fn process(&self, index: usize) -> Process {
        Process { home: self.home(index), log: self.dir.join(format!("logs/node{index}.log")) }
    }

    pub fn node(&self, index: usize) -> Result<Node> {
        self.check(&[index])?;
        Ok(Node::new(&self.network.validators[index].api)?)
    }

    /// Every validator, for a client that sees everything in a closed network too.
    pub fn overseen_nodes(&self) -> Result<Vec<Node>> {
        // A network that was laid out from a given genesis has no test accounts.
        let passes = match self.dir.join(SEED_FILE).exists() {
            true => TestAccounts::read(&self.dir)?.passes(),
            false => Default::default(),
        };
        let node = |url: &String| Ok(Node::with_passes(url, passes.clone(), None)?);
        self.network.apis().iter().map(node).collect()
    }

    /// Starts those that are not running, and returns them. It does not wait for them to catch up.
    pub fn start(&self, indexes: &[usize]) -> Result<Vec<usize>> {
        self.check(indexes)?;
        let (mut started, mut children) = (Vec::new(), Vec::new());
        for &index in indexes {
            if !started.contains(&index) && !self.process(index).is_running()? {
                children.push(self.process(index).spawn(&self.binary));
                started.push(index);
            }
        }
        let deadline = Instant::now() + self.timeout;
        let settle = |(&index, child): (&usize, Result<_>)| {
            self.process(index).await_start(child?, deadline)
        };
        // Every child is seen to, also after one has failed.
        let results: Vec<_> = started.iter().zip(children).map(settle).collect();
        results.into_iter().collect::<Result<()>>().map(|()| started)
    }

    /// Starts all, and waits until all vote and are ready. A failure stops those that it started.
    pub async fn up(&self) -> Result<()> {
        let mut stopped = Vec::new();
        for index in self.all() {
            stopped.extend((!self.process(index).is_running()?).then_some(index));
        }
        let result = async {
            self.start(&stopped)?;
            self.wait_until_ready(&self.all()).await
        };
        result.await.or_else(|error| self.kill(&stopped).and(Err(error)))
    }

    /// Stops them cleanly, also if paused, and waits for their exits. Returns those that ran.
    pub fn stop(&self, indexes: &[usize]) -> Result<Vec<usize>> {
        let running = self.signal(indexes, Signal::TERM)?;
        self.resume(indexes)?;
        self.await_each(running, Process::await_exit)
    }

    /// Kills them and waits for their exits. Returns those that ran.
    pub fn kill(&self, indexes: &[usize]) -> Result<Vec<usize>> {
        self.await_each(self.signal(indexes, Signal::KILL)?, Process::await_exit)
    }

    /// Freezes them, and waits until they are frozen. Returns those that ran.
    pub fn pause(&self, indexes: &[usize]) -> Result<Vec<usize>> {
        self.await_each(self.signal(indexes, Signal::STOP)?, Process::await_pause)
    }

    pub fn resume(&self, indexes: &[usize]) -> Result<Vec<usize>> {
        self.signal(indexes, Signal::CONT).map(indexes_of)
    }

    /// Stops all and any banks' gateways, and kills those that do not stop. Returns the validators that ran.
    pub fn down(&self) -> Result<Vec<usize>> {
        self.kill_gateways()?;
        let impatient = Self { timeout: self.timeout.min(Duration::from_secs(10)), ..self.clone() };
        impatient.stop(&self.all()).or_else(|_| self.kill(&self.all()))
    }

    /// Takes every operator's steps to `suite`, and returns the height at which it activated.
    pub async fn migrate(&self, suite: Suite, terms: Terms) -> Result<Height> {
        let timeout = Timeout { timeout: self.timeout };
        timeout
            .wait_for("the activation", operator::migrate(&self.operators()?, suite, terms))
            .await
    }

    /// As [`Self::migrate`], for a change that needs no new keys.
    pub async fn enact(&self, change: Change, terms: Terms) -> Result<Height> {
        let timeout = Timeout { timeout: self.timeout };
        timeout.wait_for("the activation", operator::enact(&self.operators()?, change, terms)).await
    }

    /// `keyturn` in its directory and for this network alone, whatever the caller's settings name.
    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        for name in ["KEYTURN_NODES", "KEYTURN_GENESIS", "KEYTURN_CHECKPOINT"] {
            command.env_remove(name);
        }
        command.current_dir(&self.dir).env("KEYTURN_NETWORK", self.network_file()).args(words);
        command
    }

    /// Runs such a command to its end.
    pub fn run(&self, words: &[&str]) -> Result<()> {
        let output = self.command(words).stdin(Stdio::null()).output()?;
        let said = [output.stdout, output.stderr].concat();
        match output.status.success() {
            true => Ok(()),
            false => Err(anyhow::anyhow!("{}", String::from_utf8_lossy(&said).trim()))
                .with_context(|| format!("`keyturn {}` has failed", words.join(" "))),
        }
    }

    /// Stops all, and brings them up again on `binary`.
    pub async fn restart_with(&mut self, binary: impl Into<PathBuf>) -> Result<()> {
        self.stop(&self.all())?;
        self.binary = binary.into();
        self.up().await
    }

    fn operators(&self) -> Result<Vec<OperatorClient>> {
        let validators = self.network.validators.iter();
        validators.map(|each| OperatorClient::open(&each.home, Some(&each.api))).collect()
    }

    fn signal(&self, indexes: &[usize], signal: Signal) -> Result<Vec<(usize, Pid)>> {
        self.check(indexes)?;
        let mut running = Vec::new();
        for &index in indexes {
            running.extend(self.process(index).signal(signal)?.map(|pid| (index, pid)));
        }
        Ok(running)
    }

    fn await_each(
        &self,
        signalled: Vec<(usize, Pid)>,
        wait: fn(&Process, Pid, Instant) -> Result<()>,
    ) -> Result<Vec<usize>> {
        let deadline = Instant::now() + self.timeout;
        signalled.iter().try_for_each(|&(index, pid)| wait(&self.process(index), pid, deadline))?;
        Ok(indexes_of(signalled))
    }

    fn check(&self, indexes: &[usize]) -> Result<()> {
        let count = self.network.validators.len();
        let Some(index) = indexes.iter().find(|&&index| index >= count) else { return Ok(()) };
        let range = format!("there is no validator {index}: indexes go from 0 to {}", count - 1);
        Err(failure(BAD_INPUT, range)).with_context(|| self.dir.display().to_string())
    }
}

fn indexes_of(signalled: Vec<(usize, Pid)>) -> Vec<usize> {
    signalled.into_iter().map(|(index, _)| index).collect()
}

/// A network that is killed when this is dropped, so that no failure leaves processes behind.
#[derive(Debug)]
pub struct Owned(pub Localnet);

impl std::ops::Deref for Owned {
    type Target = Localnet;

    fn deref(&self) -> &Localnet {
        &self.0
    }
}

impl Drop for Owned {
    fn drop(&mut self) {
        if let Err(error) = self.kill(&self.all()) {
            crate::output::progress(format_args!("warning: {error:#}"));
        }
    }
}
