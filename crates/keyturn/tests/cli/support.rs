//! A scratch directory to run commands and networks in.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet, Process};
use keyturn_api::Status;
use keyturn_client::{Light, Node, Options, Passes};
use keyturn_crypto::ProtocolVersion;
use keyturn_node::Home;
use keyturn_store::SigningRecord;
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::Value;

use crate::closure::Party;
use crate::programs::stopped_network;
pub use crate::programs::{BINARY, DEADLINE};
use crate::release::{RELEASE_FOLDER, release};
use crate::scratch::Scratch;

/// A temporary directory. Every node whose home is inside is killed when it is dropped.
pub struct Sandbox {
    scratch: Scratch,
    /// Whether `keyturn` is release 0.4.1 here, and not this build.
    pub(crate) runs_release: AtomicBool,
    pub(crate) party: Mutex<Party>,
}

/// A small network with quick blocks and short epochs. It is closed, as `genesis build` makes it.
pub fn quick(validators: usize) -> Init {
    Init {
        validators: Some(validators),
        block_ms: Some(100),
        epoch_blocks: Some(10),
        accounts: Some(100),
        closed: true,
        ..Init::default()
    }
}

/// The same network on the protocol version of release 0.3.
pub fn version_4(init: Init) -> Init {
    Init { protocol_version: Some(ProtocolVersion::V4), ..init }
}

pub fn at_version(version: u16, init: Init) -> Init {
    Init { protocol_version: Some(ProtocolVersion(version)), ..init }
}

/// `init` at the last protocol version that has dead ends, and no record of sent orders.
pub fn before_version_4(init: Init) -> Init {
    Init { protocol_version: Some(ProtocolVersion::V3), ..init }
}

/// A wallet finds its earlier payments in the statement on the first, and by its sent record on the second.
pub fn before_and_from_version_4(init: Init) -> [Init; 2] {
    [before_version_4(init.clone()), version_4(init)]
}

impl Sandbox {
    pub fn new() -> Self {
        let party = Mutex::default();
        Self { scratch: Scratch::new(), runs_release: AtomicBool::new(false), party }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Starts a network in `net`. Commands then use it unless they name another.
    pub fn network(&self, init: &Init) -> Localnet {
        let net = self.stopped_network(init);
        block_on(net.up()).unwrap();
        net
    }

    /// As [`Self::network`], but it returns early enough for a fault before the first commit.
    pub fn voting_network(&self, init: &Init) -> Localnet {
        let net = self.stopped_network(init);
        start_until_voting(&net);
        net
    }

    /// Release 0.4.1 makes and runs one whose protocol version this build does not.
    pub fn stopped_network(&self, init: &Init) -> Localnet {
        stopped_network(&self.path("net"), init, self.runs_release.load(Ordering::Relaxed))
    }

    /// The `keyturn` that its commands run.
    pub fn program(&self) -> &'static str {
        if self.runs_release.load(Ordering::Relaxed) { release() } else { BINARY }
    }

    /// `program`, run in this directory with `keyturn` on its path and none of the user's settings.
    pub fn command(&self, program: &str) -> Command {
        let binaries = match self.runs_release.load(Ordering::Relaxed) {
            true => self.path(RELEASE_FOLDER),
            false => Path::new(BINARY).parent().unwrap().to_owned(),
        };
        let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
        // To search a changed path, `Command` forks, which holds up every thread of every test.
        let mut places = std::env::split_paths(&path).map(|folder| folder.join(program));
        let found = places.find(|file| !program.contains('/') && file.is_file());
        let mut command = Command::new(found.unwrap_or(program.into()));
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("KEYTURN_")) {
            command.env_remove(name);
        }
        command.env("XDG_STATE_HOME", self.path("state-home"));
        command.current_dir(self.scratch.path()).env("PATH", path);
        command
    }

    /// A client of `net` that remembers nothing between runs. It has the rights of the wallets that use it.
    pub fn light(&self, net: &Localnet) -> Light {
        self.light_with(net, Passes::default())
    }

    pub fn light_with(&self, net: &Localnet, passes: Passes) -> Light {
        let genesis = keyturn_files::files::read_genesis(&self.path("net/genesis.json")).unwrap();
        let options = Options { anchors: None, passes, ..Options::default() };
        Light::with_options(genesis, None, &net.network.apis(), options).unwrap()
    }

    /// Copies `from` to `to` as a snapshot of the volume would, so that no signing record notices.
    pub fn snapshot(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) {
        let (from, to) = (from.as_ref(), to.as_ref());
        assert!(self.command("cp").arg("-a").args([from, to]).status().unwrap().success());
        relabel_records(&self.scratch.path().join(to));
    }

    /// Makes the next command one of a machine that has never run any.
    pub fn forget_anchors(&self) {
        let _ = fs::remove_dir_all(self.path("state-home"));
    }

    /// `keyturn --json` with `words`, which are split at spaces. It has the rights of [`Self::runner_of`].
    pub fn keyturn(&self, words: &str) -> Command {
        let mut command = self.command(self.program());
        command.env("KEYTURN_NETWORK", "net/network.json").args(words.split_whitespace());
        command.args(self.runner_of(words).iter().flat_map(|who| ["--as", who]));
        command.arg("--json");
        command
    }

    /// The exit status and the one JSON object of a command.
    #[track_caller]
    pub fn run(&self, words: &str) -> (i32, Value) {
        let Output { status, stdout, stderr } = self.keyturn(words).output().unwrap();
        eprint!("$ keyturn {words}\n{}", String::from_utf8_lossy(&stderr));
        (status.code().unwrap(), serde_json::from_slice(&stdout).unwrap())
    }

    #[track_caller]
    pub fn ok(&self, words: &str) -> Value {
        let (status, json) = self.run(words);
        assert_eq!(status, 0, "{json}");
        json
    }

    /// The message of a command that must fail with `code`.
    #[track_caller]
    pub fn fails(&self, code: &str, words: &str) -> String {
        let (status, json) = self.run(words);
        assert_eq!(json["error"]["code"], code, "{json}");
        assert_eq!(status, if code == "usage" { 2 } else { 1 });
        json["error"]["message"].as_str().unwrap().to_owned()
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        kill_nodes(self.scratch.path());
        let has_tested_nothing = *self.runs_release.get_mut() && !std::thread::panicking();
        assert!(!has_tested_nothing, "this build never took over from release 0.4.1");
    }
}

/// Makes each copy of a signing record under `directory` pass for the original.
pub fn relabel_records(directory: &Path) {
    if SigningRecord::path(directory).exists() {
        let found = SigningRecord::find(directory).unwrap();
        if let Some(label) = found.label.filter(|_| found.is_copy) {
            SigningRecord::create(directory, &found.recovered, &label).unwrap();
        }
    } else if let Ok(entries) = fs::read_dir(directory) {
        entries.flatten().for_each(|entry| relabel_records(&entry.path()));
    }
}

fn kill_nodes(directory: &Path) {
    let process = Process { home: Home::new(directory), log: PathBuf::new() };
    if process.home.config_path().exists() {
        if let Ok(Some(pid)) = process.signal(Signal::KILL) {
            let _ = process.await_exit(pid, Instant::now() + DEADLINE);
        }
    } else if let Some(pid) = keyturn::localnet::running_gateway(directory) {
        let _ = rustix::process::kill_process(pid, Signal::KILL);
    } else if let Ok(entries) = fs::read_dir(directory) {
        entries.flatten().for_each(|entry| kill_nodes(&entry.path()));
    }
}

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < DEADLINE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn start_until_voting(net: &Localnet) {
    block_on(net.start_until_voting()).unwrap();
}

/// Runs one request. [`block_on`] starts a thread for each core, which is too dear for polling.
pub fn ask<T>(request: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(request)
}

pub fn status(node: &Node) -> Option<Status> {
    ask(async { Ok(node.status().await?) }).ok()
}

/// The first status of `node` for which this `holds`.
#[track_caller]
pub fn await_status(node: &Node, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    let mut last = None;
    until(what, || {
        last = status(node);
        last.as_ref().is_some_and(&holds)
    });
    last.unwrap()
}

/// The height of validator `index`, or 0 if it does not answer.
pub fn height(net: &Localnet, index: usize) -> u64 {
    net.node(index).ok().as_ref().and_then(status).map_or(0, |it| it.height.0)
}

/// Waits until validator `index` has committed `blocks` more blocks.
pub fn wait_blocks(net: &Localnet, index: usize, blocks: u64) {
    let goal = height(net, index) + blocks;
    until("more blocks commit", || height(net, index) >= goal);
}

/// Why validator `index` is not voting, if it is not.
pub fn reason(net: &Localnet, index: usize) -> Option<String> {
    let status = ask(async { Ok(net.node(index)?.status().await?) });
    status.map_or_else(|error| Some(error.to_string()), |status| status.reason)
}

/// The command that resumes validator `index` at its own last block.
pub fn resume(net: &Localnet, index: usize) -> String {
    let last = status(&net.node(index).unwrap()).unwrap();
    format!("resume --home net/node{index} --at {}:{}", last.height, last.hash)
}
