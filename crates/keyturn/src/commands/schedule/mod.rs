//! `keyturn schedule`: proposals, and where they stand.

mod action;
mod check;
mod show;

use std::path::PathBuf;

use keyturn_chain::control::view::{Ending, GovernanceView};
use keyturn_chain::control::{ProposalId, Share};
use keyturn_crypto::{Hash, Suite};
use serde_json::json;

use self::action::Action;
use super::block_on;
use super::homes::{Homes, Via};
use crate::failure::{Result, failure};
use crate::operator::obstacles;
use crate::operator::proposals::{self, Expected};
use crate::operator::{NodeAccess, OperatorClient, Outcome, Proposed, REFUSED, Terms, grants};
use crate::output::{Report, progress};
use crate::passes::As;
use crate::source::Roots;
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
        confirmed: Confirmed,
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        via: Via,
        #[command(flatten)]
        roots: Box<Roots>,
    },
    /// Check what a proposal does against its id, show that, and approve it
    Approve {
        #[command(flatten)]
        ballot: Ballot,
        #[command(flatten)]
        confirmed: Confirmed,
        /// The list that a proposal of `--grant-keys` was made from. The chain holds only its root
        #[arg(long, value_name = "FILE")]
        grant_keys: Option<PathBuf>,
    },
    /// Take back an approval, and ask to cancel the proposal, which takes more than two thirds
    Cancel(Ballot),
    /// Show the eras, the proposals, and whom they wait for
    Show {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        who: As,
    },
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
pub struct Confirmed {
    /// For a proposal that adds validators or readers, or replaces keys: the fingerprints of the new keys, as
    /// their operators have told them to you, separated by commas
    #[arg(long, value_name = "FINGERPRINT", value_delimiter = ',')]
    keys: Vec<Hash>,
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
            Self::Propose { home, action, confirmed, terms, via, roots } => {
                let readers = action.new_readers()?;
                let change = action.change(&roots)?;
                proposals::check_keys(&change, &confirmed.keys)?;
                let summary = change.summary();
                let operator_client = OperatorClient::open(&home, via.node.as_deref())?;
                let proposing = via.timeout.wait_for("the commit", async {
                    action::check_issuer(operator_client.link().node(), &change).await?;
                    action::check_readers(operator_client.link(), &readers).await?;
                    let proposed = operator_client.propose(change, terms).await?;
                    Ok((proposed, operator_client.link().view_of(proposed.proposal).await?))
                });
                let (proposed @ Proposed { proposal, activation_height, .. }, view) =
                    block_on(proposing)?;
                if let Some(past) =
                    view.closed(proposal).filter(|it| it.ending != Ending::Activated)
                {
                    let cause =
                        format!("it was proposed as {proposal}, and has closed: {}", past.fate());
                    return Err(failure(REFUSED, cause));
                }
                let live = view.live(proposal);
                let at = live.and_then(|live| live.earliest).unwrap_or(activation_height);
                match live.and_then(obstacles::obstacle) {
                    Some(why) => progress(format_args!("Proposed to {summary}, but {why}")),
                    None => progress(format_args!("Proposed to {summary} at height {at}")),
                }
                // The id alone, so that a script can keep it.
                Ok(Report::new(&proposed, proposal))
            }
            Self::Approve { ballot, confirmed: Confirmed { keys }, grant_keys } => {
                let grants = grant_keys.as_deref().map(grants::read).transpose()?;
                ballot.approve(&Expected { keys, grants })
            }
            Self::Cancel(ballot) => ballot.cancel(),
            Self::Show { source: Source { node, timeout }, who } => {
                let roots = Roots::default();
                let link = NodeAccess::with_passes(&node, who.passes(&roots)?)?;
                let has_pass = who.holder(&roots)?.is_some();
                block_on(link.warning_if_old(timeout, show::report(link.node(), has_pass)))
            }
            Self::Check { source: Source { node, timeout }, suite, min_ready } => {
                let link = NodeAccess::new(&node)?;
                let report = check::report(&link, suite, min_ready);
                block_on(timeout.wait_for("the node to show that it is current", report))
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
    fn approve(&self, expected: &Expected) -> Result<Report> {
        let id = self.proposal;
        let (view, proposal) =
            self.homes.any("the proposal", async |client| client.link().proposal(id).await)?;
        let subject = self.subject(view.clone());
        // A proposal that a node calls closed may be open, and is not signed unseen.
        let Some(proposal) = proposal else {
            if view.closed(id).is_none_or(|past| past.ending != Ending::Activated) {
                return Err(failure(REFUSED, format_args!("it has closed. {}", subject.1)));
            }
            if let Some(past) = view.closed(id) {
                expected.check_past(&past.action)?;
            }
            let unchanged = async |client: &OperatorClient| Ok(client.unchanged(&view));
            return self.cast(subject, "approved it", unchanged);
        };
        expected.check(&proposal.change)?;
        progress(format_args!("Approving the proposal to {}", proposal.change.summary()));
        self.cast(subject, "approved it", async |client| client.approve(id).await)
    }

    /// A proposal that nobody can derive can still be cancelled.
    fn cancel(&self) -> Result<Report> {
        let id = self.proposal;
        let view =
            self.homes.any("the proposal", async |client| client.link().view_of(id).await)?;
        self.cast(self.subject(view), "asked to cancel it", async |client| client.cancel(id).await)
    }

    fn subject(&self, mut view: GovernanceView) -> (String, String) {
        proposals::correct(&mut view);
        show::subject(&view, self.proposal)
    }

    fn cast(
        &self,
        (action, subject): (String, String),
        done: &str,
        step: impl AsyncFn(&OperatorClient) -> Result<Outcome>,
    ) -> Result<Report> {
        let outcomes = self.homes.each("the commit", step)?;
        let lines = outcomes.iter().map(|Outcome { validator, height, changed }| match changed {
            true => format!("validator {validator} {done} at height {height}\n"),
            false => format!("validator {validator} had nothing more to do\n"),
        });
        let fields = json!({"proposal": self.proposal, "action": action, "validators": outcomes});
        Ok(Report::new(&fields, format!("{subject}\n{}", lines.collect::<String>())))
    }
}
