//! `keyturn key certify`: a validator lets another node read a closed network.

use std::path::PathBuf;

use anyhow::Context;
use keyturn_chain::Committee;
use keyturn_crypto::{Scheme, Signer, Suite};
use keyturn_files::Purpose;
use keyturn_node::Home;
use keyturn_node::home::{certified_keys, certify};
use keyturn_signer::store_of_home;
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::operator::REFUSED;
use crate::output::Report;

const GIVE_A_NODE: &str = "give a node's home, or its certificate.json and --home";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The other node's home, which gets new link keys, or a copy of its link/certificate.json
    #[arg(value_name = "NODE")]
    node: PathBuf,
    /// The validator's home. Without it, only the link keys and their unsigned file are made
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
    /// The post-quantum scheme of new link keys [default: the first that the network has not retired]
    #[arg(long)]
    scheme: Option<Scheme>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        if self.scheme.is_some_and(|it| Suite::single(it).strength() == 0) {
            return Err(failure(USAGE, "link keys need a post-quantum scheme"));
        }
        let validator = self.home.as_deref().map(Home::new);
        let node = Purpose::Home.is_of(&self.node).then(|| Home::new(&self.node));
        let Some(judge) = validator.as_ref().filter(|_| self.node.exists()).or(node.as_ref())
        else {
            return Err(failure(USAGE, GIVE_A_NODE));
        };
        let committee = judge.newest_committee().code(BAD_INPUT)?;
        let signers = validator.as_ref().map(signers_of);
        let signers = signers.transpose().code(BAD_INPUT)?;
        let file = match &node {
            Some(node) => {
                let scheme = self.scheme.or(committee.link_scheme());
                let scheme = scheme.context("this build knows no scheme for link keys")?;
                require_taken(&committee, Suite::single(scheme))?;
                node.new_link_keys(scheme).code(BAD_INPUT)?;
                node.link_certificate_file()
            }
            None if self.node.is_file() => {
                let suite = certified_keys(&self.node).code(BAD_INPUT)?.suite();
                require_taken(&committee, suite.context("it names no keys").code(BAD_INPUT)?)?;
                self.node.clone()
            }
            None => return Err(failure(USAGE, GIVE_A_NODE)),
        };
        let Some(signers) = signers else {
            let text = format!("Have a validator certify {}, and put it back", file.display());
            return Ok(Report::new(&json!({"file": file, "certified": false}), text));
        };
        let network = judge.genesis().code(BAD_INPUT)?.hash();
        let keys = certify(&file, &network, signers).code(BAD_INPUT)?.fingerprint();
        let text = format!(
            "The link keys {keys} read the network until the validator has other keys, or their scheme is retired: {}",
            file.display()
        );
        Ok(Report::new(&json!({"file": file, "certified": true, "keys": keys}), text))
    }
}

fn signers_of(home: &Home) -> Result<Vec<Signer>> {
    let signers = home.lending_signers(&store_of_home(home.dir())?.keyring()?)?;
    anyhow::ensure!(!signers.is_empty(), "{} has no validator's keys", home.dir().display());
    Ok(signers)
}

fn require_taken(committee: &Committee, suite: Suite) -> Result<()> {
    if committee.takes_link_keys(suite) {
        return Ok(());
    }
    let other = committee.link_scheme().map(|it| format!(" with --scheme {it}"));
    let cause = format!(
        "the network takes no link keys of {suite}. Run `key certify` on the node's home{}",
        other.unwrap_or_default()
    );
    Err(failure(REFUSED, cause))
}
