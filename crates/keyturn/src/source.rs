//! The options that say which network a command trusts, and which nodes it asks.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use keyturn_chain::{Checkpoint, Genesis, Header, Trust};
use keyturn_client::Light;
use serde_json::{Value, json};

use crate::commands::block_on;
use crate::failure::{BAD_INPUT, Result, USAGE, failure};
use crate::files;
use crate::network::Network;
use crate::output::Report;
use crate::test_accounts::TestAccounts;
use crate::timeout::Timeout;

/// What a verifier takes on trust.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Network")]
pub struct Roots {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "KEYTURN_GENESIS")]
    genesis: Option<PathBuf>,
    /// A test network's network.json, which gives the genesis, the nodes and the accounts test:N
    #[arg(long, value_name = "FILE", env = "KEYTURN_NETWORK")]
    network: Option<PathBuf>,
    /// Believe only the history of this block: HEIGHT:HASH, or a file from `checkpoint take`
    #[arg(long, value_name = "CHECKPOINT", env = "KEYTURN_CHECKPOINT")]
    checkpoint: Option<String>,
}

/// [`Roots`], and the nodes to ask.
#[derive(Debug, clap::Args)]
pub struct Source {
    #[command(flatten)]
    pub roots: Roots,
    /// A node's base URL. Give several, and any may fail
    #[arg(long = "node", value_name = "URL", env = "KEYTURN_NODES", value_delimiter = ',')]
    nodes: Vec<String>,
    #[command(flatten)]
    pub timeout: Timeout,
}

impl Roots {
    /// A verifier that asks no node.
    pub fn trust(&self) -> Result<Trust> {
        let (checkpoint, header) = self.checkpoint()?.unzip();
        let mut trust = Trust::new(&self.genesis()?, checkpoint)?;
        if let Some(header) = header.flatten() {
            trust.learn_checkpoint(header)?;
        }
        Ok(trust)
    }

    pub fn require_checkpoint(&self) -> Result<Checkpoint> {
        Ok(self.checkpoint()?.ok_or_else(|| failure(USAGE, "give --checkpoint"))?.0)
    }

    pub fn test_accounts(&self) -> Result<TestAccounts> {
        let network = self.network.as_ref();
        let network =
            network.ok_or_else(|| failure(USAGE, "the accounts test:N need --network"))?;
        TestAccounts::read(files::directory_of(network))
    }

    fn genesis(&self) -> Result<Genesis> {
        match (&self.genesis, &self.network) {
            (Some(genesis), _) => files::read_genesis(genesis),
            (None, Some(network)) => files::read_genesis(&Network::read(network)?.genesis),
            (None, None) => Err(failure(USAGE, "give --genesis FILE or --network FILE")),
        }
    }

    /// The checkpoint, with its header if it came in a file.
    fn checkpoint(&self) -> Result<Option<(Checkpoint, Option<Header>)>> {
        self.checkpoint.as_deref().map(read_checkpoint).transpose()
    }
}

/// Reads `HEIGHT:HASH`, or a file from `checkpoint take`, which also has the header.
pub fn read_checkpoint(text: &str) -> Result<(Checkpoint, Option<Header>)> {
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
    fn light(&self) -> Result<Light> {
        let genesis = self.roots.genesis()?;
        let nodes = match &self.roots.network {
            _ if !self.nodes.is_empty() => self.nodes.clone(),
            Some(network) => Network::read(network)?.apis(),
            None => return Err(failure(USAGE, "give --node URL or --network FILE")),
        };
        let checkpoint = self.roots.checkpoint()?.map(|(checkpoint, _)| checkpoint);
        Ok(Light::new(genesis, checkpoint, &nodes)?)
    }

    /// Runs `work` with a light client, within the timeout.
    pub fn run<T>(&self, awaited: &str, work: impl AsyncFnOnce(Light) -> Result<T>) -> Result<T> {
        block_on(self.timeout.wait_for(awaited, work(self.light()?)))
    }
}

/// A report of verified `fields`, which also says whether the verifier was anchored.
pub fn verified_report(
    checkpoint: Option<Checkpoint>,
    mut fields: Value,
    text: impl Display,
) -> Report {
    fields["anchored"] = json!(checkpoint.is_some());
    fields["checkpoint"] = json!(checkpoint);
    let anchoring = match checkpoint {
        Some(checkpoint) => format!("anchored at the checkpoint of height {}", checkpoint.height),
        None => "unanchored: with no --checkpoint, broken old keys could forge this".to_owned(),
    };
    Report::new(&fields, format_args!("{text}\n{anchoring}"))
}
