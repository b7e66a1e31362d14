//! Which nodes a command asks about themselves, where it verifies nothing.

use std::path::PathBuf;

use keyturn_node::Home;

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::network::node_urls;
use crate::setting::Setting;

// The ways to name them other than `--node`, whose help each command words for itself.
#[derive(Debug, clap::Args)]
pub struct Asked {
    /// Ask the node of this home
    #[arg(long, value_name = "H")]
    home: Option<PathBuf>,
    /// A test network's network.json, which gives the nodes
    #[arg(long, value_name = "FILE", env = "KEYTURN_NETWORK")]
    network: Option<Setting<PathBuf>>,
}

impl Asked {
    pub fn urls(&self, nodes: &[Setting<String>]) -> Result<Vec<String>> {
        match &self.home {
            Some(home) => Ok(vec![Home::new(home).config().code(BAD_INPUT)?.api_url()]),
            None => node_urls(nodes, self.network.as_ref())?
                .ok_or_else(|| failure(USAGE, "give --node URL or --home H")),
        }
    }
}
