//! `keyturn schedule`: proposals, and where they stand.

mod show;

use std::path::{Path, PathBuf};

use keyturn_chain::control::{Change, Membership, ProposalId};
use keyturn_chain::{ValidatorId, Weight};
use keyturn_client::Node;
use keyturn_crypto::{ProtocolVersion, Suite};
use serde_json::json;

use super::block_on;
use super::homes::{Homes, Via};
use crate::failure::{Result, USAGE, failure};
use crate::operator::{Descriptor, Link, OperatorClient, Outcome, Proposed, Terms};
use crate::output::{Report, progress};
use crate::timeout::Timeout;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Propose a change, with this validator's approval
    Propose {
        /// The proposer's home
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        #[command(flatten)]
        action: Action,
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        via: Via,
    },
    /// Approve a proposal
    Approve(Ballot),
    /// Ask to cancel a proposal; more than two thirds must, before it locks in
    Cancel(Ballot),
    /// Show the eras, the proposals, and whom they wait for
    Show(Source),
    /// Wait until a proposal has activated
    Wait {
        #[command(flatten)]
        source: Source,
        /// The id that `propose` and `show` print
        #[arg(long, value_name = "ID")]
        proposal: ProposalId,
    },
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = true)]
pub struct Action {
    /// Change the suite, such as to hybrid or ml-dsa-65
    #[arg(long)]
    suite: Option<Suite>,
    /// Raise the protocol version
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u16>,
    /// Add the validator whose descriptor this is; may be repeated
    #[arg(long, value_name = "FILE")]
    add: Vec<PathBuf>,
    /// Remove a validator; may be repeated
    #[arg(long, value_name = "VALIDATOR")]
    remove: Vec<ValidatorId>,
    /// Give a validator a new weight; may be repeated
    #[arg(long, value_name = "VALIDATOR=WEIGHT", value_parser = new_weight)]
    reweigh: Vec<(ValidatorId, Weight)>,
    /// Replace a validator's keys, as this file from `key replace` asks
    #[arg(long, value_name = "FILE")]
    replace_keys: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct Ballot {
    #[command(flatten)]
    homes: Homes,
    /// The id that `propose` and `show` print
    #[arg(long, value_name = "ID")]
    proposal: ProposalId,
}

#[derive(Debug, clap::Args)]
pub struct Source {
    /// The node to ask
    #[arg(long, value_name = "URL")]
    node: String,
    #[command(flatten)]
    timeout: Timeout,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Propose { home, action, terms, via } => {
                let change = action.change()?;
                let summary = change.summary();
                let operator_client = OperatorClient::open(&home, via.node.as_deref())?;
                let proposing =
                    via.timeout.wait_for("the commit", operator_client.propose(change, terms));
                let proposed @ Proposed { proposal, activation_height, .. } = block_on(proposing)?;
                progress(format_args!("Proposed to {summary} at height {activation_height}"));
                // The id alone, so that a script can keep it.
                Ok(Report::new(&proposed, proposal))
            }
            Self::Approve(ballot) => ballot.cast("approved it", OperatorClient::approve),
            Self::Cancel(ballot) => ballot.cast("asked to cancel it", OperatorClient::cancel),
            Self::Show(Source { node, timeout }) => block_on(timeout.wait_for("the node", async {
                let node = Node::new(&node)?;
                let (report, genesis) = tokio::try_join!(node.schedule(), node.genesis())?;
                Ok(Report::new(&report, show::text(&report, genesis.block_ms)?))
            })),
            Self::Wait { source: Source { node, timeout }, proposal } => {
                let link = Link::new(&node)?;
                let height =
                    block_on(timeout.wait_for("the activation", link.activation(proposal)))?;
                let fields = json!({"proposal": proposal, "activation_height": height});
                Ok(Report::new(&fields, format!("it activated at height {height}")))
            }
        }
    }
}

impl Action {
    fn change(self) -> Result<Change> {
        let applicant = |path: &PathBuf| match Descriptor::read(path)? {
            Descriptor::Applicant(applicant) => Ok(applicant),
            other => Err(other.misplaced(path)),
        };
        let replacement = |path: &Path| match Descriptor::read(path)? {
            Descriptor::Replacement(replacement) => Ok(Change::Keys(replacement)),
            other => Err(other.misplaced(path)),
        };
        let add = self.add.iter().map(applicant).collect::<Result<_>>()?;
        let members = Membership { add, remove: self.remove, reweigh: self.reweigh };
        let changes = [
            self.suite.map(Change::Suite),
            self.protocol_version.map(|version| Change::Version(ProtocolVersion(version))),
            (members != Membership::default()).then_some(Change::Members(members)),
            self.replace_keys.as_deref().map(replacement).transpose()?,
        ];
        let changes: Vec<_> = changes.into_iter().flatten().collect();
        let [change] = changes.try_into().map_err(|_| {
            failure(
                USAGE,
                "a proposal has one action; only --add, --remove and --reweigh go together",
            )
        })?;
        Ok(change)
    }
}

impl Ballot {
    fn cast(
        self,
        done: &str,
        step: impl AsyncFn(&OperatorClient, ProposalId) -> Result<Outcome>,
    ) -> Result<Report> {
        let outcomes = self.homes.each("the commit", async |s| step(s, self.proposal).await)?;
        let lines = outcomes.iter().map(|Outcome { validator, height, changed }| match changed {
            true => format!("validator {validator} {done} at height {height}\n"),
            false => format!("validator {validator} had nothing more to do\n"),
        });
        let fields = json!({"proposal": self.proposal, "validators": outcomes});
        Ok(Report::new(&fields, lines.collect::<String>()))
    }
}

fn new_weight(text: &str) -> Result<(ValidatorId, Weight), &'static str> {
    let pair =
        text.split_once('=').and_then(|(id, weight)| id.parse().ok().zip(weight.parse().ok()));
    pair.ok_or("expected a validator's id and a weight, such as 3=20")
}
