//! `keyturn genesis`: the ceremony that founds a network.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Context;
use keyturn_chain::control::BlockSettings;
use keyturn_chain::{Access, Founder, Genesis, Weight};
use keyturn_crypto::{Hash, ProtocolVersion, Rule, Suite};
use keyturn_signer::store_of_home;
use serde_json::json;

use super::init::founder_id;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::files;
use crate::operator::ceremony::{self, Candidate};
use crate::operator::{Descriptor, signed};
use crate::output::{Report, progress};
use crate::period::format_time;

/// A genesis has the time of its descriptors, so it is ahead only by the founders' clocks.
const MAX_LEAD_MS: u64 = 60_000;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a founder's keys at home, and its signed public descriptor
    Descriptor {
        /// The network's name
        #[arg(long, value_parser = ceremony::name)]
        name: String,
        #[command(flatten)]
        candidate: Candidate,
        /// The network's first suite. Whoever breaks a classical genesis can forge a whole history
        #[arg(long, default_value = "hybrid")]
        suite: Suite,
    },
    /// Check the descriptors and build the genesis. The same input always gives the same hash
    Build(Build),
    /// Check a genesis, and show its hash and what it holds
    Verify(Verify),
}

#[derive(Debug, clap::Args)]
pub struct Build {
    /// The network's name
    #[arg(long, value_parser = ceremony::name)]
    name: String,
    /// A CSV file with the columns account (the path of an account.json) and balance
    #[arg(long, value_name = "FILE")]
    accounts: PathBuf,
    /// The blocks in an epoch [default: 7200]
    #[arg(long, value_name = "E")]
    epoch_blocks: Option<u64>,
    /// The time between blocks [default: 500]
    #[arg(long, value_name = "MS")]
    block_ms: Option<u32>,
    /// How many blocks ahead a transfer may expire [default: 1200]
    #[arg(long, value_name = "W")]
    window_blocks: Option<u64>,
    /// The network's first protocol version [default: the newest]
    #[arg(long, value_name = "VERSION", value_parser = ceremony::protocol_version)]
    protocol_version: Option<ProtocolVersion>,
    /// Let anyone read every account. From protocol version 7 a network is otherwise closed, for good
    #[arg(long)]
    open: bool,
    /// Let the reader whose reader.json this is see everything; may be repeated
    #[arg(long = "reader", value_name = "FILE")]
    readers: Vec<PathBuf>,
    /// Where to write the genesis
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The founders' descriptors, in any order
    #[arg(required = true, value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct Verify {
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Also check that it has this hash
    #[arg(long)]
    hash: Option<Hash>,
    /// Also check that it funds exactly these accounts
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// Also check that this home holds a founder's keys
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Descriptor { name, candidate, suite } => {
                let signer = candidate.signer(suite)?;
                let Candidate { operator, weight, out, .. } = candidate;
                let founder = signed(|| Founder::sign(&name, operator, weight, &signer))?;
                let time_ms = now_ms()?;
                Descriptor::Founder { time_ms, founder }.publish(&out)
            }
            Self::Build(build) => build.run(),
            Self::Verify(verify) => verify.run(),
        }
    }
}

impl Build {
    fn run(self) -> Result<Report> {
        let (founders, time_ms) = ceremony::read_founders(&self.name, &self.descriptors)?;
        let suite = founders.first().and_then(|first| first.keys.suite()).context("no founder")?;
        let accounts = keyturn_ledger::allocation(ceremony::read_accounts(&self.accounts)?);
        let usual = Genesis::new(self.name, time_ms, founders, accounts.code(BAD_INPUT)?);
        let version = self.protocol_version.unwrap_or_else(ProtocolVersion::usual);
        // Founders that build an earlier version's genesis with an earlier release get the same hash.
        let max_block_bytes = match version.has(Rule::ManyOutcomes) {
            true => BlockSettings::USUAL_BLOCK_BYTES,
            false => usual.max_block_bytes,
        };
        let readers = self.readers.iter().map(|it| ceremony::read_reader(it));
        let mut readers = readers.collect::<Result<Vec<_>>>()?;
        readers.sort_by_key(|reader| reader.keys);
        let genesis = Genesis {
            access: Access { is_closed: version.has(Rule::Closure) && !self.open, readers },
            suite,
            version,
            epoch_blocks: self.epoch_blocks.unwrap_or(usual.epoch_blocks),
            block_ms: self.block_ms.unwrap_or(usual.block_ms),
            window_blocks: self.window_blocks.unwrap_or(usual.window_blocks),
            max_block_bytes,
            ..usual
        };
        genesis.check().code(BAD_INPUT)?;
        if !self.out.is_file() || self.out.metadata()?.len() == 0 {
            Destination::new(&self.out)?.write_json(&genesis)?;
        } else if files::read_genesis(&self.out).ok().as_ref() != Some(&genesis) {
            let out = self.out.display();
            return Err(failure("exists", format_args!("{out} exists, and is not this genesis")));
        }
        Ok(describe(&genesis))
    }
}

impl Verify {
    fn run(self) -> Result<Report> {
        let genesis = files::read_genesis(&self.genesis)?;
        if self.hash.is_some_and(|hash| hash != genesis.hash()) {
            let hash = genesis.hash();
            return Err(failure(
                BAD_INPUT,
                format_args!("it is another genesis: its hash is {hash}"),
            ));
        }
        if genesis.time_ms > now_ms()? + MAX_LEAD_MS {
            let time = format_time(genesis.time_ms);
            let cause = format!(
                "its time, {time}, is ahead of this machine's clock, and no block could have an \
                 earlier one"
            );
            return Err(failure(BAD_INPUT, cause));
        }
        self.accounts.map(|path| ceremony::read_accounts_of(&genesis, &path)).transpose()?;
        if let Some(home) = self.home {
            let keyring =
                store_of_home(&home).and_then(|keys| keys.stored_keyring()).code(BAD_INPUT)?;
            let absent = || format!("{} holds no founder's keys", home.display());
            let id = founder_id(&genesis, &keyring).with_context(absent).code(BAD_INPUT)?;
            progress(format_args!("{} holds the keys of validator {id}", home.display()));
        }
        Ok(describe(&genesis))
    }
}

fn now_ms() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64)
}

fn describe(genesis: &Genesis) -> Report {
    let Genesis { name, version, suite, epoch_blocks, block_ms, window_blocks, accounts, .. } =
        genesis;
    let (hash, committee) = (genesis.hash(), genesis.committee());
    let mut text = format!(
        "Genesis {hash}\nNetwork {name:?}: {suite}, a block every {block_ms} ms, epochs of \
         {epoch_blocks}, a window of {window_blocks}\nProtocol version {version}\n\
         Accounts: {}, with a supply of {}\nIts time is {}, and a block has at most {} bytes\n",
        accounts.count,
        accounts.supply,
        format_time(genesis.time_ms),
        genesis.max_block_bytes
    );
    let Access { is_closed, readers } = &genesis.access;
    text += if *is_closed { "It is closed\n" } else { "It is open: anyone reads every account\n" };
    for reader in readers {
        text += &format!("  reader {:?}, keys {:.16}\n", reader.name, reader.keys);
    }
    let mut validators = Vec::new();
    let mut operators: BTreeMap<&str, Weight> = BTreeMap::new();
    for member in &committee.members {
        let (id, operator, weight) = (member.id, &member.operator, member.weight);
        let keys = member.keys.fingerprint();
        text += &format!("  validator {id}: {operator:?}, weight {weight}, keys {keys:.16}\n");
        validators
            .push(json!({"validator": id, "operator": operator, "weight": weight, "keys": keys}));
        *operators.entry(operator).or_default() += weight;
    }
    operators.retain(|_, weight| !weight.is_under_a_third_of(committee.total_weight()));
    for operator in operators.keys() {
        progress(format_args!("warning: {operator:?} has the weight to halt the network alone"));
    }
    let fields = json!({
        "hash": hash, "name": name, "suite": suite, "epoch_blocks": epoch_blocks,
        "block_ms": block_ms, "window_blocks": window_blocks, "accounts": accounts,
        "validators": validators, "version": version, "time": genesis.time_ms,
        "max_block_bytes": genesis.max_block_bytes, "closed": is_closed, "readers": readers,
    });
    Report::new(&fields, text)
}
