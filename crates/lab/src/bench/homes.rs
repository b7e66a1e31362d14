//! Homes on this machine for nodes that start on a generated history.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::{Localnet, free_ports};
use keyturn::network::{GENESIS_FILE, Network, Validator};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{Amount, Checkpoint, Genesis, Height, ValidatorId, Weight};
use keyturn_crypto::Keys;
use keyturn_node::Config;
use keyturn_storage::{ChainReader, Record, Recovered};
use keyturn_store::{ChainStore, Label, SigningRecord};
use rayon::prelude::*;

use crate::history::{self, Plan, Shape, Sink};

/// The folder in which [`continuing`] generates a data directory.
pub const HISTORY: &str = "history";

/// Writes `count` homes into `dir`. Each has its addresses, and what `configure` adds to them.
pub fn lay_out(
    dir: &Path,
    genesis: &Genesis,
    count: usize,
    configure: impl Fn(usize, &Network, Config) -> Result<Config>,
) -> Result<Localnet> {
    let base_port = free_ports(2 * count as u16)?;
    let address = |port: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + port as u16));
    let node = |index| Validator {
        index,
        operator: format!("operator-{index}"),
        weight: Weight(1),
        home: PathBuf::new(),
        api: format!("http://{}", address(2 * index + 1)),
        p2p: address(2 * index).to_string(),
    };
    files::write_json(&dir.join(GENESIS_FILE), genesis)?;
    Network { genesis: dir.join(GENESIS_FILE), validators: (0..count).map(node).collect() }
        .write(dir)?;
    let nodes = Localnet::open(dir)?;
    for index in 0..count {
        let config =
            Config { p2p: address(2 * index), api: address(2 * index + 1), ..Config::default() };
        nodes.home(index).write_config(&configure(index, &nodes.network, config)?)?;
        nodes.home(index).write_genesis(genesis)?;
    }
    Ok(nodes)
}

/// The accounts of a genesis that funds `funded`.
pub fn allocation(funded: &TestAccounts) -> Vec<(Keys, Amount)> {
    let account = |index| (funded.signer(index).keys(), Amount(1_000_000_000));
    (0..funded.count).into_par_iter().map(account).collect()
}

/// Generates the history of `plan`, beside anything that is in [`HISTORY`] already. Then it writes homes
/// for the first `running` validators, which hold that, and for a follower with an empty disk. It also
/// gives the last generated block.
pub fn continuing(
    dir: &Path,
    plan: &Plan,
    shape: Shape,
    running: usize,
    workers: Option<NonZeroUsize>,
) -> Result<(Localnet, Checkpoint)> {
    let history = dir.join(HISTORY);
    let hash = history::generate(plan, Sink::store(&history, &plan.genesis)?, shape.seed, None)?;
    let configure = |index: usize, network: &Network, config: Config| {
        let others = network.validators[..running].iter().filter(|other| other.index != index);
        Ok(Config {
            validator: (index < running).then_some(ValidatorId(index as u32)),
            peers: others.map(|other| other.p2p.parse()).collect::<Result<_, _>>()?,
            workers: workers.unwrap_or(config.workers),
            ..config
        })
    };
    let last = ChainStore::open(&history, &plan.genesis)?.certificate(shape.head)?;
    let nodes = lay_out(dir, &plan.genesis, running + 1, configure)?;
    for (index, home) in (0..running).map(|index| (index, nodes.home(index))) {
        match index + 1 < running {
            true => share_data(&history, &home.data_dir())?,
            false => fs::rename(&history, home.data_dir())?,
        }
        // A record that lacked its validator's vote for the last block would count as lost.
        let vote = last.as_ref().and_then(|it| it.vote_of(ValidatorId(index as u32)));
        let records = Vec::from_iter(vote.map(Record::Signed));
        let signed = Recovered { records, ..Recovered::default() };
        SigningRecord::create(&home.data_dir(), &signed, &Label::default())?;
        for secret in plan.signers.secrets(index) {
            home.keys()?.add(secret.clone())?;
        }
    }
    Ok((with_time_for(nodes, shape.head), Checkpoint { height: shape.head, hash }))
}

/// Lets each wait last as long as it takes to check the headers up to `head`. A run that is slower
/// than a thousand blocks a second has failed.
pub fn with_time_for(nodes: Localnet, head: Height) -> Localnet {
    Localnet { timeout: nodes.timeout + Duration::from_millis(head.0), ..nodes }
}

/// Gives `to` the data directory `from`. It shares every file that a node adds nothing to, as long
/// as the committee stays. It shares the log of references too, to which all nodes add the same bytes.
pub fn share_data(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    let mut paths =
        fs::read_dir(from)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    for path in &paths {
        let target = to.join(path.file_name().expect("an entry has a name"));
        let is_fixed = match path.extension().and_then(|extension| extension.to_str()) {
            Some("sealed") => Some(path) != paths.last(),
            None => path.ends_with("references/entries"),
            kind => matches!(kind, Some("handovers" | "snapshots")),
        };
        if path.is_dir() {
            share_data(path, &target)?;
        } else if is_fixed {
            fs::hard_link(path, target)?;
        } else {
            fs::copy(path, target)?;
        }
    }
    Ok(())
}
