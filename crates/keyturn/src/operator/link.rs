//! Reading the schedule from a node, and sending it control messages.

use std::time::Duration;

use keyturn_api::{ErrorCode, SHUT_OUT, ScheduleReport, StateQuery, Status, Validators, paths};
use keyturn_chain::control::view::{Ending, GovernanceView, Stage};
use keyturn_chain::control::{Control, ProposalId, Ruling};
use keyturn_chain::{Era, Height};
use keyturn_client::{Error, Node, Passes};
use keyturn_crypto::Hash;
use tokio::time::{Instant, sleep, timeout};

use super::{REFUSED, obstacles};
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::progress;
use crate::timeout::Timeout;

pub(super) const PAUSE: Duration = Duration::from_millis(100);
/// Enough for a node that has just been started to open its port, and to show its peers its keys.
const UNREACHABLE_PATIENCE: Duration = Duration::from_secs(10);
/// How long a command that also answers in a halt waits for its node to show that it is current.
const CURRENT_PATIENCE: Duration = Duration::from_secs(3);
/// How far one node may be behind the one that told the operator of a proposal.
const LAG_BLOCKS: u64 = 3;
const LAG: Duration = Duration::from_secs(3);

/// A validator that has started in a halt gives its schedule only to those who accept an old one.
pub async fn last_schedule(node: &Node) -> Result<ScheduleReport, Error> {
    match node.schedule().await {
        Err(error) if error.api_code() == Some(ErrorCode::CatchingUp) => {
            let own = node.get(paths::SCHEDULE, &StateQuery { stale: Some(true) }).await;
            own.map_err(|_| error)
        }
        answer => answer,
    }
}

/// Whether the node is down, or shut out of a closed network. Waiting mends neither.
fn needs_its_operator(error: &Error) -> bool {
    matches!(error, Error::Unreachable { .. })
        || matches!(error, Error::Api { error, .. } if error.message == SHUT_OUT)
}

/// A node, and any others that may stand in while it fails.
#[derive(Clone)]
pub struct NodeAccess {
    nodes: Vec<Node>,
    /// That of the first node, with any password.
    url: String,
}

impl NodeAccess {
    pub fn new(url: &str) -> Result<Self> {
        Self::with_passes(url, Passes::default())
    }

    pub fn with_passes(url: &str, passes: Passes) -> Result<Self> {
        Ok(Self { nodes: vec![Node::with_passes(url, passes, None)?], url: url.to_owned() })
    }

    pub fn node(&self) -> &Node {
        &self.nodes[0]
    }

    pub(super) fn given_url(&self) -> &str {
        &self.url
    }

    pub(super) fn with_stand_ins(&self, others: &[Node]) -> Self {
        Self { nodes: self.nodes.iter().chain(others).cloned().collect(), url: self.url.clone() }
    }

    pub async fn view(&self) -> Result<GovernanceView> {
        Ok(self.persist(|node| async move { node.schedule().await }).await?.governance)
    }

    /// As [`Self::view`], for a command that has to work in a halt too.
    pub async fn last_view(&self) -> Result<GovernanceView> {
        Ok(self.persist(|node| async move { last_schedule(&node).await }).await?.governance)
    }

    pub(super) async fn eras(&self) -> Result<Vec<Era>> {
        Ok(self.persist(|node| async move { node.schedule().await }).await?.eras)
    }

    /// A view with every block that was committed at the call. The schedule is given in any state.
    pub async fn present_view(&self) -> Result<GovernanceView> {
        let ask = |node: Node| async move { node.confirm_present().await.and(node.status().await) };
        let present = self.persist(ask).await?.height;
        self.watch(|view| Ok((view.height >= present).then(|| view.clone()))).await
    }

    /// Gives what `read` does, for a command that has to answer in a halt too. It warns unless the
    /// node has first shown that it is current.
    pub async fn warning_if_old<T>(
        &self,
        limit: Timeout,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let patience = CURRENT_PATIENCE.min(limit.timeout / 2);
        let both = async { Ok((timeout(patience, self.is_current()).await, read.await?)) };
        let (is_current, answer) = limit.wait_for("the node", both).await?;
        if !matches!(is_current, Ok(Ok(true))) {
            progress("warning: the node has not shown that it is current, so this may be old");
        }
        Ok(answer)
    }

    async fn is_current(&self) -> Result<bool> {
        let status = self.node().status().await?;
        Ok(status.caught_up && !status.halted && self.node().confirm_present().await.is_ok())
    }

    pub(super) async fn status(&self) -> Result<Status> {
        Ok(self.persist(|node| async move { node.status().await }).await?)
    }

    pub(super) async fn validators(&self) -> Result<Validators> {
        Ok(self.persist(|node| async move { node.validators().await }).await?)
    }

    /// Checks that the node that gave `view` runs the genesis whose hash is `network`.
    pub fn require_network(&self, view: &GovernanceView, network: Hash) -> Result<()> {
        let other = format!("{} runs another genesis, {}", self.node().url(), view.network);
        if view.network == network { Ok(()) } else { Err(failure(BAD_INPUT, other)) }
    }

    /// Asks until `find` gives a value or an error.
    pub async fn watch<T>(
        &self,
        mut find: impl FnMut(&GovernanceView) -> Result<Option<T>>,
    ) -> Result<T> {
        loop {
            if let Some(found) = find(&self.view().await?)? {
                return Ok(found);
            }
            sleep(2 * PAUSE).await;
        }
    }

    /// A view that holds `proposal`, which another node may have committed a moment before this one.
    pub async fn view_of(&self, proposal: ProposalId) -> Result<GovernanceView> {
        let mut first = None;
        self.watch(|view| {
            let (height, since) = *first.get_or_insert((view.height, Instant::now()));
            if view.live(proposal).is_some() || view.closed(proposal).is_some() {
                Ok(Some(view.clone()))
            } else if view.height.since(height) < LAG_BLOCKS || since.elapsed() < LAG {
                Ok(None)
            } else {
                Err(failure(REFUSED, format_args!("no proposal {proposal} is known")))
            }
        })
        .await
    }

    /// A view in which no activation is about to happen, since another node may be past it.
    pub(super) async fn settled_view(&self) -> Result<GovernanceView> {
        let is_settled = |view: &GovernanceView| {
            let locked = view.pending.as_ref().filter(|pending| pending.state == Stage::Locked);
            locked.is_none_or(|locked| locked.terms.activation_height > view.height + LAG_BLOCKS)
        };
        self.watch(|view| Ok(is_settled(view).then(|| view.clone()))).await
    }

    /// Waits until the node is caught up and sees commits.
    pub(super) async fn until_current(&self) -> Result<()> {
        Ok(self.persist(|node| async move { node.ready().await }).await?)
    }

    /// Waits for the first block under `proposal`, and returns its height.
    pub async fn activation(&self, proposal: ProposalId) -> Result<Height> {
        let first_seen = self.view_of(proposal).await?.height;
        let (mut told, mut told_hindrance) = (None, None);
        self.watch(|view| {
            let is_short = view.live(proposal).is_some_and(|it| view.lacks_approvals(it));
            let hindrance = view.live(proposal).and_then(obstacles::obstacle);
            let hindrance = hindrance.or(is_short.then(|| "it lacks approvals".to_owned()));
            if hindrance != told_hindrance {
                hindrance.iter().for_each(|why| progress(format_args!("waiting, but {why}")));
                told_hindrance = hindrance;
            }
            if let Some(pending) = view.pending.as_ref().filter(|p| p.terms.proposal == proposal)
                && let (Stage::Postponed, Some(why)) = (pending.state, &pending.postponed_because)
                && told.replace(pending.postponements) != Some(pending.postponements)
            {
                let height = pending.terms.activation_height;
                progress(format_args!("postponed to height {height}: {why}"));
            }
            match view.closed(proposal) {
                Some(past) if past.ending != Ending::Activated => {
                    let (ending, height) = (past.ending, past.height);
                    let by = past.voided_by.as_ref().map(|it| format!(" by the proposal to {it}"));
                    let by = by.unwrap_or_default();
                    Err(failure(
                        REFUSED,
                        format_args!("the proposal closed at height {height}: {ending}{by}"),
                    ))
                }
                // The chain lists only so many closed proposals, and drops unapproved ones first.
                None if view.live(proposal).is_none() && view.height > first_seen => Err(failure(
                    REFUSED,
                    "the proposal has closed, and the schedule no longer says how",
                )),
                past => Ok(past.map(|past| past.height)),
            }
        })
        .await
    }

    /// The height and the ruling of `control`'s commit, or `None` if it must be signed again.
    pub(super) async fn send(&self, control: &Control) -> Result<Option<(Height, Ruling)>> {
        let send = |node: Node| async move { node.control(control.clone()).await };
        match self.persist(send).await {
            Ok(record) => Ok(Some((record.height, record.ruling))),
            Err(error) if error.api_code() == Some(ErrorCode::Stale) => {
                sleep(PAUSE).await;
                Ok(None)
            }
            Err(Error::Api { error, .. }) if error.code == ErrorCode::Refused => {
                Err(failure(REFUSED, error))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn persist<T, F>(&self, request: impl Fn(Node) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut reached = Instant::now();
        loop {
            for (place, node) in (1..).zip(&self.nodes) {
                match request(node.clone()).await {
                    Err(error) if needs_its_operator(&error) => {
                        if place == self.nodes.len() && reached.elapsed() >= UNREACHABLE_PATIENCE {
                            return Err(error);
                        }
                    }
                    Err(error) if error.api_code().is_some_and(ErrorCode::is_transient) => {
                        reached = Instant::now();
                    }
                    result => return result,
                }
            }
            sleep(PAUSE).await;
        }
    }
}
