//! `network.json`: where a test network's genesis and validators are.

use std::path::{Path, PathBuf};

use keyturn_chain::Weight;
use serde::{Deserialize, Serialize};

use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;
use crate::setting::Setting;

pub const NETWORK_FILE: &str = "network.json";
pub const GENESIS_FILE: &str = "genesis.json";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    pub genesis: PathBuf,
    pub validators: Vec<Validator>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validator {
    pub index: usize,
    pub operator: String,
    pub weight: Weight,
    pub home: PathBuf,
    /// The base URL of its HTTP API.
    pub api: String,
    /// `HOST:PORT`.
    pub p2p: String,
}

impl Network {
    /// Reads the file `path`. In a copied directory, the genesis beside it stands in for a named
    /// one that is not there.
    pub fn read(path: &Path) -> Result<Self> {
        let mut network: Self = files::read_versioned(path, "a network file")?;
        if network.validators.is_empty() {
            return Err(failure(BAD_INPUT, format_args!("{} lists no validators", path.display())));
        }
        let beside = files::directory_of(path).join(GENESIS_FILE);
        if !network.genesis.exists() && beside.exists() {
            network.genesis = beside;
        }
        Ok(network)
    }

    /// Writes `directory/network.json`.
    pub fn write(&self, directory: &Path) -> Result<()> {
        files::write_json(&directory.join(NETWORK_FILE), &files::versioned(self))
    }

    /// Every validator's base URL.
    pub fn apis(&self) -> Vec<String> {
        self.validators.iter().map(|validator| validator.api.clone()).collect()
    }
}

/// The nodes to ask, if any are named: `nodes`, unless an option for a network beats their variable.
pub(crate) fn node_urls(
    nodes: &[Setting<String>],
    network: Option<&Setting<PathBuf>>,
) -> Result<Option<Vec<String>>> {
    let origin = nodes.first().map(|node| node.origin);
    match network.filter(|network| Some(network.origin) > origin) {
        Some(network) => Ok(Some(Network::read(&network.value)?.apis())),
        None => Ok(origin.map(|_| nodes.iter().map(|node| node.value.clone()).collect())),
    }
}
