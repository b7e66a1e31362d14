//! `keyturn init` and `keyturn join`: a home for a founder, a later validator or a follower.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keyturn_api::{NextCommittee, paths};
use keyturn_chain::control::Applicant;
use keyturn_chain::control::view::{GovernanceView, ValidatorView};
use keyturn_chain::{Checkpoint, Checkpoints, Genesis, Trust, ValidatorId};
use keyturn_client::Node;
use keyturn_crypto::Keyring;
use keyturn_files::AnchorFile;
use keyturn_ledger::State;
use keyturn_mesh::PeerAddress;
use keyturn_node::{Config, Home};
use keyturn_signer::store_of_home;
use serde_json::json;

use super::block_on;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::operator::ceremony::{self, Candidate};
use crate::operator::{Descriptor, NodeAccess, signed};
use crate::output::Report;
use crate::timeout::Timeout;
use crate::{files, source};

const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct Init {
    /// The home. Its keys say which validator it is; with none, its node only follows
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The list that the genesis was built from. Without it, the node fetches it from a peer
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    /// Where to listen for other nodes
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().p2p)]
    p2p: SocketAddr,
    /// Where to listen for HTTP
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().api)]
    api: SocketAddr,
    /// The other nodes, separated by commas. The list may name this one too
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    peers: Vec<PeerAddress>,
    /// On a running network: ask this node which validator has the home's keys
    #[arg(long, value_name = "URL")]
    node: Option<String>,
    /// Which validator this is, if the home has no keys yet, or its signer holds those of several
    #[arg(long, value_name = "ID")]
    validator: Option<u32>,
    #[command(flatten)]
    trusted: Trusted,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(Debug, clap::Args)]
pub struct Join {
    #[command(flatten)]
    candidate: Candidate,
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A node of the network, which says what suite is in force
    #[arg(long, value_name = "URL")]
    node: String,
    #[command(flatten)]
    trusted: Trusted,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(Debug, clap::Args)]
struct Trusted {
    /// Have the node believe only the history of this block: HEIGHT:HASH, or a file from
    /// `checkpoint take` (a genesis.checkpoint beside genesis.json counts too)
    #[arg(long, value_name = "CHECKPOINT", env = "KEYTURN_CHECKPOINT")]
    checkpoint: Option<String>,
}

impl Trusted {
    fn read(&self, genesis: &Genesis, file: &Path) -> Result<source::GivenCheckpoints> {
        source::GivenCheckpoints::read(genesis, file, self.checkpoint.as_deref())
    }
}

pub fn founder_id(genesis: &Genesis, keyring: &Keyring) -> Option<ValidatorId> {
    founder_ids(genesis, keyring).first().copied()
}

/// The founders whose keys are all in `keyring`.
fn founder_ids(genesis: &Genesis, keyring: &Keyring) -> Vec<ValidatorId> {
    let founders = (0..).map(ValidatorId).zip(&genesis.validators);
    founders.filter(|(_, each)| keyring.signer(&each.keys).is_ok()).map(|(id, _)| id).collect()
}

/// The validators of which `keyring` has a key.
fn holders_in(view: &GovernanceView, keyring: &Keyring) -> Vec<ValidatorId> {
    let is_held = |each: &&ValidatorView| each.keys.iter().any(|key| key.secret(keyring).is_some());
    view.validators.iter().filter(is_held).map(|each| each.validator).collect()
}

impl Init {
    pub fn run(self) -> Result<Report> {
        let (home, genesis) = (Home::new(&self.home), files::read_genesis(&self.genesis)?);
        if let Some(id) = self.renumber(&home, &genesis)? {
            let text = format!(
                "{} is now the home of validator {id}; restart its node",
                home.dir().display()
            );
            return Ok(Report::new(&json!({"validator": id, "network": genesis.hash()}), text));
        }
        ceremony::require_unused(&home)?;
        let given = self.trusted.read(&genesis, &self.genesis)?;
        let checkpoint = given.named_or_beside();
        let keyring = store_of_home(home.dir()).and_then(|keys| keys.keyring()).code(BAD_INPUT)?;
        let validator = match keyring.0.is_empty() {
            true => self.validator.map(|id| self.confirm(&genesis, ValidatorId(id))).transpose()?,
            false => Some(self.identify(&genesis, &keyring)?),
        };

        let data = home.data_dir();
        if let Some(path) = &self.accounts {
            let state = State::genesis(&genesis, ceremony::read_accounts_of(&genesis, path)?)?;
            keyturn_store::write_genesis_accounts(&data, &genesis, state.freeze().into_parts())?;
        }
        // It writes no signing record, which would claim that these keys have never voted.
        home.write_genesis(&genesis)?;
        // The settings have room for one.
        if let Some(other) = given.beside.filter(|it| Some(Checkpoint::of(it)) != checkpoint) {
            home.checkpoint_file(&genesis).write(other)?;
        }
        let Self { p2p, api, peers, .. } = self;
        // Last, so that an attempt that fails can be made again.
        home.write_config(&Config { validator, checkpoint, p2p, api, peers, ..Config::default() })?;

        let lack = if keyring.0.is_empty() { ", and has no keys yet" } else { "" };
        let role = validator.map_or("a follower".to_owned(), |id| format!("validator {id}{lack}"));
        let text = format!("{} is the home of {role}", home.dir().display());
        Ok(Report::new(&json!({"validator": validator, "network": genesis.hash()}), text))
    }

    /// Gives a newcomer's home its new id, if its proposal has ended and been made again.
    fn renumber(&self, home: &Home, genesis: &Genesis) -> Result<Option<ValidatorId>> {
        let old = home.config().ok().and_then(|config| config.validator);
        let (Some(url), Some(old)) = (&self.node, old) else { return Ok(None) };
        let link = NodeAccess::new(url)?;
        let view = block_on(self.timeout.wait_for("the node", link.view()))?;
        link.require_network(&view, home.genesis()?.hash())?;
        let keyring = store_of_home(home.dir()).and_then(|keys| keys.keyring()).code(BAD_INPUT)?;
        let holders = holders_in(&view, &keyring);
        let (&[new], true) = (&holders[..], holders != [old] && view.network == genesis.hash())
        else {
            return Ok(None);
        };
        // The file may have the operator's comments.
        let (path, line) = (home.config_path(), |id| format!("validator = {id}"));
        let text = files::read_text(&path)?;
        if !text.lines().any(|it| it == line(old)) {
            return Err(failure("exists", format!("set `{}` in {}", line(new), path.display())));
        }
        let lines =
            text.lines().map(|it| if it == line(old) { line(new) } else { it.to_owned() } + "\n");
        files::replace(&path, lines.collect::<String>().as_bytes()).map(|()| Some(new))
    }

    /// Checks that there is a validator `id`, for a home with no keys to tell by.
    fn confirm(&self, genesis: &Genesis, id: ValidatorId) -> Result<ValidatorId> {
        let Some(url) = &self.node else {
            let why = format!("validator {id} is no founder; on a running network, give --node");
            return genesis.committee().member(id).map(|_| id).ok_or(failure(BAD_INPUT, why));
        };
        let link = NodeAccess::new(url)?;
        let view = block_on(self.timeout.wait_for("the node", link.last_view()))?;
        link.require_network(&view, genesis.hash())?;
        let why = format!("{} knows no validator {id}", link.node().url());
        view.validator(id).map(|_| id).ok_or(failure(BAD_INPUT, why))
    }

    /// The validator whose keys these are.
    fn identify(&self, genesis: &Genesis, keyring: &Keyring) -> Result<ValidatorId> {
        let Some(url) = &self.node else {
            let why = "the home's keys are no founder's; on a running network, give --node";
            return self.choose(&founder_ids(genesis, keyring))?.ok_or(failure(BAD_INPUT, why));
        };
        let (link, network) = (NodeAccess::new(url)?, genesis.hash());
        let find = async {
            loop {
                let view = link.last_view().await?;
                link.require_network(&view, network)?;
                if let Some(id) = self.choose(&holders_in(&view, keyring))? {
                    return Ok(id);
                }
                tokio::time::sleep(ASK_EVERY).await;
            }
        };
        let awaited = "the approval of a proposal that names this home's keys";
        block_on(self.timeout.wait_for(awaited, find))
    }

    /// Picks among the validators whose keys the home has. In a token of release 0.2 they may be many.
    fn choose(&self, holders: &[ValidatorId]) -> Result<Option<ValidatorId>> {
        let is_named = |id: &&ValidatorId| self.validator.is_none_or(|it| it == id.0);
        match holders.iter().filter(is_named).collect::<Vec<_>>()[..] {
            [&holder] => Ok(Some(holder)),
            _ if holders.is_empty() => Ok(None),
            _ => {
                let ids = Vec::from_iter(holders.iter().map(ToString::to_string)).join(" and ");
                let why =
                    format!("the keys are those of validator {ids}; name one with --validator");
                Err(failure(BAD_INPUT, why))
            }
        }
    }
}

impl Join {
    pub fn run(self) -> Result<Report> {
        let (link, genesis) = (NodeAccess::new(&self.node)?, files::read_genesis(&self.genesis)?);
        let network = genesis.hash();
        let view = block_on(self.timeout.wait_for("the node", link.view()))?;
        link.require_network(&view, network)?;
        self.anchor_at(&genesis, self.trusted.read(&genesis, &self.genesis)?.blocks())?;
        let signer = self.candidate.signer(view.suite)?;
        let Candidate { operator, weight, out, .. } = self.candidate;
        let applicant = signed(|| Applicant::sign(&network, operator, weight, &signer))?;
        Descriptor::Applicant(applicant).publish(&out)
    }

    /// Writes the home's anchor, since its `config.toml` comes only with `init`.
    fn anchor_at(&self, genesis: &Genesis, given: Checkpoints) -> Result<()> {
        let Some(checkpoint) = given.latest else { return Ok(()) };
        let (node, path) =
            (Node::new(&self.node)?, paths::fill(paths::NEXT_COMMITTEE, checkpoint.height));
        let asked = async { Ok(node.get_binary(&path, &()).await?) };
        let NextCommittee { header, committee } =
            block_on(self.timeout.wait_for("the node", asked))?;
        let mut trust = Trust::new(genesis, Some(checkpoint))?;
        trust.start_at_checkpoint(header.0, &committee.0)?;
        if let Some(earlier) = given.earlier {
            let asked = async { Ok(node.ancestry(earlier.height, checkpoint.height).await?) };
            let path = block_on(self.timeout.wait_for("the node", asked))?;
            let block = trust.verify_ancestor(&path.header.0, Some(&path.ancestry.0))?;
            if Checkpoint::of(&block) != earlier {
                let why = format!("the checkpoints {earlier} and {checkpoint} conflict");
                return Err(failure(BAD_INPUT, why));
            }
        }
        let file = AnchorFile::new(&self.candidate.home, genesis.hash());
        let anchor = trust.anchor().expect("the checkpoint's header names a committee");
        file.advance(&anchor, |old| trust.includes(old))?;
        Ok(())
    }
}
