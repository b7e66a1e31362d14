//! The options that say which network a command trusts, and which nodes it asks.

use std::cmp::Ordering;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use keyturn_chain::{
    Checkpoint, CheckpointStatus, Checkpoints, Genesis, Header, ProofFile, Support, Trust,
};
use keyturn_client::{Light, Notice, Options, Passes};
use keyturn_files::{AnchorFile, CheckpointFile};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::failure::{BAD_INPUT, Result, TIMEOUT, USAGE, WithCode, code_of, failure};
use crate::files;
use crate::network::{Network, node_urls};
use crate::output::{Report, progress};
use crate::passes::As;
use crate::running::block_on;
use crate::setting::Setting;
use crate::test_accounts::TestAccounts;
use crate::timeout::{Timeout, seconds};

/// Unless a timeout is given, a command gives up after this long without progress.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

/// What a verifier takes on trust.
#[derive(Debug, Default, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct Roots {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "KEYTURN_GENESIS")]
    genesis: Option<Setting<PathBuf>>,
    /// A test network's network.json, which gives the genesis, the nodes and the accounts test:N
    #[arg(long, value_name = "FILE", env = "KEYTURN_NETWORK")]
    network: Option<Setting<PathBuf>>,
    /// Believe only the history of this block: HEIGHT:HASH, or a file from `checkpoint take`
    /// (a genesis.checkpoint beside genesis.json counts too)
    #[arg(long, value_name = "CHECKPOINT", env = "KEYTURN_CHECKPOINT")]
    checkpoint: Option<String>,
    /// Those of the wallets that the command acts for or asks about.
    #[arg(skip)]
    pub passes: Passes,
    #[arg(skip)]
    read_genesis: Box<OnceLock<(PathBuf, Genesis)>>,
    #[arg(skip)]
    read_checkpoints: Box<OnceLock<GivenCheckpoints>>,
}

/// [`Roots`], and the nodes to ask.
#[derive(Debug, clap::Args)]
pub struct Source {
    #[command(flatten)]
    pub roots: Roots,
    /// A node's base URL. Give several, and any may fail
    #[arg(long = "node", value_name = "URL", env = "KEYTURN_NODES", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    nodes: Vec<Setting<String>>,
    #[command(flatten)]
    who: As,
    /// Take the newest state that any node proves, even if that node sees no commits
    #[arg(long)]
    allow_stale: bool,
    /// Pay from a dated account although nodes have pruned the references that it has used
    #[arg(long)]
    allow_pruned_references: bool,
    /// Give up after this many seconds [default: after 120 without progress]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    #[arg(skip)]
    progressed: Arc<Notify>,
}

impl Roots {
    pub fn is_given(&self) -> bool {
        self.genesis.is_some() || self.network.is_some()
    }

    /// A verifier that asks no node. It has no hash path to an earlier checkpoint, and goes by the latest.
    pub fn trust(&self) -> Result<Trust> {
        let given = self.checkpoints()?;
        let Checkpoints { latest, earlier } = given.blocks();
        if let Some((one, other)) = latest.zip(earlier).filter(|(a, b)| a.height == b.height) {
            return Err(failure(BAD_INPUT, format!("the checkpoints {one} and {other} conflict")));
        }
        self.trust_at(&given, latest)
    }

    /// The same for `proof`. A hash path trusts no key, so it may lead to either checkpoint.
    pub fn trust_for(&self, proof: &ProofFile) -> Result<Trust> {
        let (latest, given) = (self.trust()?, self.checkpoints()?);
        if let (Support::Checkpoint(_), Some(block)) = (&proof.support, given.blocks().earlier) {
            let earlier = self.trust_at(&given, Some(block))?;
            if proof.verify(&mut earlier.clone()).is_ok() {
                return Ok(earlier);
            }
        }
        Ok(latest)
    }

    fn trust_at(&self, given: &GivenCheckpoints, checkpoint: Option<Checkpoint>) -> Result<Trust> {
        let mut trust = Trust::new(&self.genesis()?, checkpoint)?;
        let mut headers = given.named_header.iter().chain(&given.beside);
        if let Some(header) = headers.find(|it| Some(Checkpoint::of(it)) == checkpoint) {
            trust.learn_checkpoint(header.clone())?;
        }
        // A forged file would hide a retirement that an earlier run has seen. No verdict on a file
        // depends on the anchor, so one that cannot be read is no error here.
        let network = *trust.schedule().network();
        if let Some(directory) = Options::default().anchors
            && let Ok(Some(anchor)) = AnchorFile::new(&directory, network).read()
        {
            trust.judge_checkpoint_by_anchor(&anchor);
        }
        Ok(trust)
    }

    /// The checkpoint to which a new hash path leads.
    pub fn require_checkpoint(&self) -> Result<Checkpoint> {
        self.checkpoints()?.named_or_beside().ok_or_else(|| failure(USAGE, "give --checkpoint"))
    }

    /// The files that a checkpoint is read from, now or if none is given.
    pub fn checkpoint_files(&self) -> Result<Vec<PathBuf>> {
        let given = self.checkpoint.as_deref().map(PathBuf::from).filter(|path| path.exists());
        let (file, genesis) = self.genesis_with_file()?;
        let beside = CheckpointFile::beside(&file, genesis.hash()).path().to_owned();
        Ok(given.into_iter().chain([beside]).collect())
    }

    /// For a program that runs on while its files are replaced: it gives their latest checkpoint.
    pub fn checkpoint_reader(
        &self,
    ) -> Result<impl Fn() -> Result<Option<Checkpoint>> + Send + Sync + use<>> {
        let (file, genesis) = self.genesis_with_file()?;
        // A pipe can be read only once.
        let named = self.checkpoint.clone().filter(|it| Path::new(it).is_file());
        Ok(move || Ok(GivenCheckpoints::read(&genesis, &file, named.as_deref())?.blocks().latest))
    }

    pub fn test_accounts(&self) -> Result<TestAccounts> {
        let network = self.test_network()?;
        let network =
            network.ok_or_else(|| failure(USAGE, "the accounts test:N need --network"))?;
        TestAccounts::read(files::directory_of(&network.value))
    }

    pub fn genesis(&self) -> Result<Genesis> {
        Ok(self.genesis_with_file()?.1)
    }

    /// It is read once, since the file may be a pipe.
    fn genesis_with_file(&self) -> Result<(PathBuf, Genesis)> {
        if let Some(read) = self.read_genesis.get() {
            return Ok(read.clone());
        }
        let file = match (self.test_network()?, &self.genesis) {
            (Some(network), _) => Network::read(&network.value)?.genesis,
            (None, Some(genesis)) => genesis.value.clone(),
            (None, None) => return Err(failure(USAGE, "give --genesis FILE or --network FILE")),
        };
        let genesis = files::read_genesis(&file)?;
        Ok(self.read_genesis.get_or_init(|| (file, genesis)).clone())
    }

    /// The test network in use. If a genesis names another network, an option beats a variable.
    fn test_network(&self) -> Result<Option<&Setting<PathBuf>>> {
        let (Some(network), Some(genesis)) = (&self.network, &self.genesis) else {
            return Ok(self.network.as_ref());
        };
        let is_same =
            || -> Result<bool> { Ok(genesis_of(network)? == files::read_genesis(&genesis.value)?) };
        match network.origin.cmp(&genesis.origin) {
            Ordering::Greater => Ok(Some(network)),
            Ordering::Less => Ok(is_same().is_ok_and(|same| same).then_some(network)),
            Ordering::Equal if is_same()? => Ok(Some(network)),
            Ordering::Equal => Err(failure(
                USAGE,
                format_args!(
                    "{} and {} are of two networks. Name one, by --genesis or --network, or else \
                     by KEYTURN_GENESIS or KEYTURN_NETWORK",
                    genesis.value.display(),
                    network.value.display()
                ),
            )),
        }
    }

    fn checkpoints(&self) -> Result<GivenCheckpoints> {
        if let Some(read) = self.read_checkpoints.get() {
            return Ok(read.clone());
        }
        let (file, genesis) = self.genesis_with_file()?;
        let given = GivenCheckpoints::read(&genesis, &file, self.checkpoint.as_deref())?;
        Ok(self.read_checkpoints.get_or_init(|| given).clone())
    }
}

fn genesis_of(network: &Setting<PathBuf>) -> Result<Genesis> {
    files::read_genesis(&Network::read(&network.value)?.genesis)
}

/// Every checkpoint that a command is given.
#[derive(Debug, Clone)]
pub struct GivenCheckpoints {
    named: Option<Checkpoint>,
    /// Its header, if it came in a file.
    named_header: Option<Header>,
    /// The one that lies beside the genesis.
    pub beside: Option<Header>,
}

impl GivenCheckpoints {
    /// `file` is that of `genesis`.
    pub fn read(genesis: &Genesis, file: &Path, named: Option<&str>) -> Result<Self> {
        let (named, header) = named.map(read_checkpoint).transpose()?.unzip();
        let beside = CheckpointFile::beside(file, genesis.hash()).read().code(BAD_INPUT)?;
        Ok(Self { named, named_header: header.flatten(), beside })
    }

    pub fn blocks(&self) -> Checkpoints {
        Checkpoints::of(self.named, self.beside.as_ref().map(Checkpoint::of))
    }

    pub fn named_or_beside(&self) -> Option<Checkpoint> {
        self.named.or(self.blocks().latest)
    }
}

/// Reads `HEIGHT:HASH`, or a file from `checkpoint take`, which also has the header.
fn read_checkpoint(text: &str) -> Result<(Checkpoint, Option<Header>)> {
    match text.parse() {
        Ok(checkpoint) => Ok((checkpoint, None)),
        Err(_) if Path::new(text).exists() => {
            let header = files::read_proof(Path::new(text))?.subject.header().clone();
            Ok((Checkpoint::of(&header), Some(header)))
        }
        Err(cause) => {
            Err(failure(BAD_INPUT, format!("the checkpoint {text:?} is no file; {cause}")))
        }
    }
}

impl Source {
    /// A light client that tells `on_notice` of its work.
    pub fn light(&self, on_notice: impl Fn(Notice) + Send + Sync + 'static) -> Result<Light> {
        self.light_at(self.roots.checkpoints()?.blocks(), on_notice)
    }

    fn light_at(
        &self,
        Checkpoints { latest: checkpoint, earlier }: Checkpoints,
        on_notice: impl Fn(Notice) + Send + Sync + 'static,
    ) -> Result<Light> {
        let genesis = self.roots.genesis()?;
        let nodes = node_urls(&self.nodes, self.roots.test_network()?)?;
        let nodes = nodes.ok_or_else(|| failure(USAGE, "give --node URL or --network FILE"))?;
        let on_notice = Arc::new(on_notice);
        let options = Options {
            allow_stale: self.allow_stale,
            allow_pruned_references: self.allow_pruned_references,
            earlier_checkpoints: Vec::from_iter(earlier),
            passes: self.who.passes(&self.roots)?,
            on_notice,
            ..Options::default()
        };
        Ok(Light::with_options(genesis, checkpoint, &nodes, options)?)
    }

    /// Whether any nodes are named.
    pub fn has_nodes(&self) -> bool {
        !self.nodes.is_empty() || !matches!(self.roots.test_network(), Ok(None))
    }

    /// Runs `work` with a light client, within the timeout.
    pub fn run<T>(&self, awaited: &str, work: impl AsyncFnOnce(Light) -> Result<T>) -> Result<T> {
        let light = self.light(self.notice_printer())?;
        block_on(self.wait_for(awaited, &light, work(light.clone())))
    }

    /// As [`Self::run`], for work that trusts no key. It leaves out the warnings about old keys.
    pub fn run_by_hashes<T>(
        &self,
        awaited: &str,
        work: impl AsyncFnOnce(Light) -> Result<T>,
    ) -> Result<T> {
        let print = self.notice_printer();
        let end = Checkpoints::of(Some(self.roots.require_checkpoint()?), None);
        let light = self.light_at(end, move |notice| match notice {
            Notice::Warning(_) => {}
            other => print(other),
        })?;
        block_on(self.wait_for(awaited, &light, work(light.clone())))
    }

    /// Runs `work`, which uses `light`, within the timeout.
    pub async fn wait_for<T>(
        &self,
        awaited: &str,
        light: &Light,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let work = Box::pin(async { work.await.map_err(|error| explain(light, error)) });
        match self.timeout {
            Some(timeout) => Timeout { timeout }.wait_for(awaited, work).await,
            None => self.while_it_progresses(awaited, work).await,
        }
    }

    /// Tells [`Self::run`] that the work has got further.
    pub fn note_progress(&self) {
        self.progressed.notify_one();
    }

    async fn while_it_progresses<T>(
        &self,
        awaited: &str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let idle = async {
            while tokio::time::timeout(IDLE_TIMEOUT, self.progressed.notified()).await.is_ok() {}
        };
        tokio::select! {
            result = work => result,
            () = idle => {
                let seconds = IDLE_TIMEOUT.as_secs();
                Err(failure(TIMEOUT, format!("no progress for {seconds} s waiting for {awaited}")))
            }
        }
    }

    /// For a command that has a log, and runs for long.
    pub fn notice_logger(&self) -> impl Fn(Notice) + use<> {
        let progressed = self.progressed.clone();
        move |notice| match notice {
            Notice::Warning(warning) => tracing::warn!("{warning}"),
            _ => progressed.notify_one(),
        }
    }

    /// Short work prints nothing, and long work a line now and then.
    fn notice_printer(&self) -> impl Fn(Notice) + use<> {
        let (progressed, printed) = (self.progressed.clone(), Mutex::new(Instant::now()));
        move |notice| {
            let line = match notice {
                Notice::Warning(warning) => return progress(format_args!("warning: {warning}")),
                Notice::Committees { done, newest } => {
                    format!("{done} of {newest} changes of committee verified")
                }
                Notice::References { done, all } => format!("{done} of {all} references looked up"),
                Notice::Statement { through, to } => {
                    format!("statement read through height {through} of {to}")
                }
                _ => return,
            };
            progressed.notify_one();
            let mut printed = printed.lock();
            if printed.elapsed() >= PROGRESS_PERIOD {
                *printed = Instant::now();
                progress(line);
            }
        }
    }
}

/// Adds the way out to errors that have one.
fn explain(light: &Light, error: anyhow::Error) -> anyhow::Error {
    let advice = match (code_of(&error).as_str(), light.remembered_anchor()) {
        ("stalled", _) => "--allow-stale takes the last state that a node has".to_owned(),
        ("bad_answer" | "catching_up", Some(anchor)) => format!(
            "only the history of the remembered anchor {} is believed. If that is wrong, remove it, \
             and give a checkpoint that you trust",
            anchor.display()
        ),
        ("not_permitted", _) => "--as names whose pass is used".to_owned(),
        _ => return error,
    };
    failure(&code_of(&error), format_args!("{error:#}; {advice}"))
}

/// A report of verified `fields`, which also says whether the verifier was anchored.
pub fn verified_report(status: CheckpointStatus, mut fields: Value, text: impl Display) -> Report {
    let (checkpoint, anchoring) = match status {
        CheckpointStatus::Anchored(checkpoint) => (
            Some(checkpoint),
            format!("anchored at the checkpoint of height {}", checkpoint.height),
        ),
        CheckpointStatus::TooOld { checkpoint, least } => {
            fields["least_checkpoint"] = json!(least);
            let advice = format!("give one of height {least} or later");
            (Some(checkpoint), format!("unanchored: the checkpoint is too old; {advice}"))
        }
        CheckpointStatus::Missing => {
            (None, "unanchored: with no --checkpoint, broken old keys could forge this".to_owned())
        }
    };
    (fields["anchored"], fields["checkpoint"]) = (json!(status.is_anchored()), json!(checkpoint));
    Report::new(&fields, format_args!("{text}\n{anchoring}"))
}
