//! `keyturn pass`: reading a closed network where no keys are, or with other programs.

use std::path::PathBuf;

use keyturn_chain::pass::Pass;
use keyturn_client::{Node, NodeName, Passes, Passholder};
use serde_json::json;

use super::block_on;
use crate::failure::{BAD_INPUT, Result, USAGE, failure};
use crate::files;
use crate::output::Report;
use crate::party::Party;
use crate::passes::As;
use crate::period::{format_time, now_ms};
use crate::source::Roots;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Sign a longer pass into a file. Whoever has the file reads as its signer does
    New {
        #[command(flatten)]
        signer: Signer,
        /// The base URL of a node that is to take it; may be repeated
        #[arg(long = "node", value_name = "URL", required = true, value_delimiter = ',')]
        nodes: Vec<String>,
        /// For how long it lasts. Only a change of keys ends it sooner
        #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..Pass::MAX_DAYS))]
        days: u64,
        /// Where to write it. Keep it secret
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print a token for the header Keyturn-Token, which lasts for up to 15 minutes at one node
    Token {
        #[command(flatten)]
        signer: Signer,
        /// The node's base URL
        #[arg(long, value_name = "URL")]
        node: String,
    },
}

#[derive(Debug, clap::Args)]
pub struct Signer {
    #[command(flatten)]
    who: As,
    /// Sign as one holder of this joint account
    #[arg(long, value_name = "ACCOUNT")]
    joint: Option<Party>,
    #[command(flatten)]
    roots: Roots,
}

impl Signer {
    /// For a pass in a file, give a `node` that it names.
    fn holder(&self, node: Option<&str>) -> Result<Passholder> {
        let joint = self.joint.as_ref().map(|it| it.id_alone(&self.roots)).transpose()?;
        let own = match node {
            Some(node) => self.who.holder_for_a_file(&self.roots, joint, node)?,
            None => self.who.holder(&self.roots)?,
        };
        let own = own.ok_or_else(|| failure(USAGE, "give --as"))?;
        let Some(joint) = joint else { return Ok(own) };
        own.holding(joint)
            .ok_or_else(|| failure(BAD_INPUT, "only a wallet can hold a joint account"))
    }
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::New { signer, nodes, days, out } => {
                let names =
                    nodes.iter().map(|it| it.parse()).collect::<Result<Vec<NodeName>, _>>()?;
                let names = names.iter().map(NodeName::to_string).collect();
                let (network, until) =
                    (signer.roots.genesis()?.hash(), now_ms() + days * 86_400_000);
                let holder = signer.holder(Some(&nodes[0]))?;
                if holder.needs_a_node()? {
                    let node = Node::with_passes(&nodes[0], Passes::default(), Some(network))?;
                    block_on(async { Ok(node.fetch_token(&holder).await?) })?;
                }
                let signed = holder.sign(&network, names, until)?;
                let pass = &signed.pass.0.pass;
                if pass.until_ms != until {
                    return Err(failure(BAD_INPUT, "a pass signs no other; give keys with --as"));
                }
                files::create_private(&out, &serde_json::to_vec(&signed)?)?;
                let fields = json!({"file": out, "account": pass.account, "nodes": pass.nodes, "until": until});
                let (file, end) = (out.display(), format_time(until));
                Ok(Report::new(&fields, format_args!("{file} serves until {end}. Keep it secret")))
            }
            Self::Token { signer, node } => {
                let genesis =
                    signer.roots.is_given().then(|| signer.roots.genesis()).transpose()?;
                let node =
                    Node::with_passes(&node, Passes::default(), genesis.map(|it| it.hash()))?;
                let token = block_on(async { Ok(node.fetch_token(&signer.holder(None)?).await?) })?;
                Ok(Report::new(&token, &token.token))
            }
        }
    }
}
