//! `keyturn key certify`: a validator lets another node read a closed network.

use std::path::PathBuf;

use keyturn_client::each_alone;
use keyturn_crypto::{Scheme, Suite};
use keyturn_files::Purpose;
use keyturn_node::Home;
use keyturn_node::home::certify;
use keyturn_signer::store_of_home;
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::output::Report;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The other node's home, which gets new link keys, or a copy of its link/certificate.json
    #[arg(value_name = "NODE")]
    node: PathBuf,
    /// The validator's home. Without it, only the link keys and their unsigned file are made
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
    /// The post-quantum scheme of new link keys
    #[arg(long, default_value = "ml-dsa-65")]
    scheme: Scheme,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        if Suite::single(self.scheme).strength() == 0 {
            return Err(failure(USAGE, "link keys need a post-quantum scheme"));
        }
        let keys_of = |home: &PathBuf| {
            let network = Home::new(home).genesis()?.hash();
            let signers = each_alone(store_of_home(home)?.keyring()?);
            anyhow::ensure!(!signers.is_empty(), "{} has no validator's keys", home.display());
            Ok((network, signers))
        };
        let validator = self.home.as_ref().map(keys_of).transpose().code(BAD_INPUT)?;
        let file = if Purpose::Home.is_of(&self.node) {
            let node = Home::new(&self.node);
            node.new_link_keys(self.scheme).code(BAD_INPUT)?;
            node.link_certificate_file()
        } else if self.node.is_file() && validator.is_some() {
            self.node
        } else {
            return Err(failure(USAGE, "give a node's home, or its certificate.json and --home"));
        };
        let Some((network, signers)) = validator else {
            let text = format!("Have a validator certify {}, and put it back", file.display());
            return Ok(Report::new(&json!({"file": file, "certified": false}), text));
        };
        let keys = certify(&file, &network, &signers).code(BAD_INPUT)?.keys.fingerprint();
        let text = format!(
            "The link keys {keys} read the network until the validator has other keys: {}",
            file.display()
        );
        Ok(Report::new(&json!({"file": file, "certified": true, "keys": keys}), text))
    }
}
