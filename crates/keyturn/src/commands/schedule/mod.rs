//! `keyturn schedule`: proposals, and where they stand.

mod action;
mod check;
mod show;

use std::path::PathBuf;

use keyturn_chain::control::{ProposalId, Share};
use keyturn_client::Node;
use keyturn_crypto::Suite;
use serde_json::json;

use self::action::Action;
use super::block_on;
use super::homes::{Homes, Via};
use crate::failure::Result;
use crate::operator::{NodeAccess, OperatorClient, Outcome, Proposed, Terms, grants};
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
        action: Box<Action>,
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        via: Via,
    },
    /// Approve a proposal, and show what it does
    Approve {
        #[command(flatten)]
        ballot: Ballot,
        /// The list that a proposal of `--grant-keys` was made from. The chain holds only its root
        #[arg(long, value_name = "FILE")]
        grant_keys: Option<PathBuf>,
    },
    /// Ask to cancel a proposal; more than two thirds must, before it locks in
    Cancel(Ballot),
    /// Show the eras, the proposals, and whom they wait for
    Show(Source),
    /// Say whether a suite would pass the gate today, and whom to chase. It proposes nothing
    Check {
        #[command(flatten)]
        source: Source,
        /// Such as hybrid or ml-dsa-65
        #[arg(long)]
        suite: Suite,
        /// The share of weight that must be ready
        #[arg(long, value_name = "FRACTION", default_value_t = Share::DEFAULT_READY)]
        min_ready: Share,
    },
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
                let proposing = via.timeout.wait_for("the commit", async {
                    let proposed = operator_client.propose(change, terms).await?;
                    Ok((proposed, operator_client.link().view_of(proposed.proposal).await?))
                });
                let (proposed @ Proposed { proposal, activation_height, .. }, view) =
                    block_on(proposing)?;
                match view.live(proposal).and_then(|live| live.voided_by.as_deref()) {
                    Some(pending) => {
                        progress(format_args!("Proposed to {summary}, but {}", show::doom(pending)))
                    }
                    None => progress(format_args!(
                        "Proposed to {summary} at height {activation_height}"
                    )),
                }
                // The id alone, so that a script can keep it.
                Ok(Report::new(&proposed, proposal))
            }
            Self::Approve { ballot, grant_keys } => {
                let list = grant_keys.as_deref().map(grants::read).transpose()?;
                ballot.cast("approved it", async |client, proposal| {
                    client.require_grants_of(proposal, list.as_ref()).await?;
                    client.approve(proposal).await
                })
            }
            Self::Cancel(ballot) => ballot.cast("asked to cancel it", OperatorClient::cancel),
            Self::Show(Source { node, timeout }) => block_on(timeout.wait_for("the node", async {
                let node = Node::new(&node)?;
                show::report(&node).await
            })),
            Self::Check { source: Source { node, timeout }, suite, min_ready } => {
                let node = Node::new(&node)?;
                block_on(timeout.wait_for("the node", check::report(&node, suite, min_ready)))
            }
            Self::Wait { source: Source { node, timeout }, proposal } => {
                let link = NodeAccess::new(&node)?;
                let height =
                    block_on(timeout.wait_for("the activation", link.activation(proposal)))?;
                let fields = json!({"proposal": proposal, "activation_height": height});
                Ok(Report::new(&fields, format!("it activated at height {height}")))
            }
        }
    }
}

impl Ballot {
    fn cast(
        self,
        done: &str,
        step: impl AsyncFn(&OperatorClient, ProposalId) -> Result<Outcome>,
    ) -> Result<Report> {
        let cast = self.homes.each("the commit", async |client| {
            let view = client.link().view_of(self.proposal).await?;
            let subject = show::subject(&view, self.proposal);
            Ok((subject, step(client, self.proposal).await?))
        })?;
        let (subjects, outcomes): (Vec<_>, Vec<_>) = cast.into_iter().unzip();
        let (action, subject) = &subjects[0];
        let lines = outcomes.iter().map(|Outcome { validator, height, changed }| match changed {
            true => format!("validator {validator} {done} at height {height}\n"),
            false => format!("validator {validator} had nothing more to do\n"),
        });
        let fields = json!({"proposal": self.proposal, "action": action, "validators": outcomes});
        Ok(Report::new(&fields, format!("{subject}\n{}", lines.collect::<String>())))
    }
}
