//! Signing control messages with a home's keys.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use keyturn_chain::control::view::{Ending, GovernanceView, KeyState, ValidatorView};
use keyturn_chain::control::{
    Author, Change, Control, Proposal, ProposalId, Refusal, Request, Ruling, Share,
};
use keyturn_chain::{Epochs, Height, ValidatorId};
use keyturn_crypto::{Hash, Keyring, Signer};
use keyturn_governance::DeadEnd;
use keyturn_node::Home;
use keyturn_signer::{KeyStore, store_of_home};
use serde::Serialize;
use tokio::time::sleep;

use super::link::PAUSE;
use super::{NodeAccess, REFUSED, signed};
use crate::failure::{BAD_INPUT, Result, WithCode, code_of, failure};

/// Acts for one validator.
#[derive(Clone)]
pub struct OperatorClient {
    pub(super) home: Home,
    pub(super) validator: ValidatorId,
    pub(super) network: Hash,
    pub(super) keys: Arc<dyn KeyStore>,
    pub(super) link: NodeAccess,
}

/// What a step came to.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Outcome {
    pub validator: ValidatorId,
    /// A committed height at which it holds.
    pub height: Height,
    /// False if it was already so.
    pub changed: bool,
}

#[derive(Debug, Clone, Copy, Serialize)]
pub struct Proposed {
    pub proposal: ProposalId,
    pub activation_height: Height,
    pub min_ready: Share,
    pub deadline: Height,
}

/// The parts of a proposal that have defaults.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct Terms {
    /// The activation height: the start of an epoch [default: the earliest]
    #[arg(long, value_name = "HEIGHT")]
    pub at: Option<Height>,
    /// The share of weight that must be ready, from 0.67 to 1 [default: 0.9, and 0.67 for
    /// --replace-keys]
    #[arg(long, value_name = "FRACTION")]
    pub min_ready: Option<Share>,
    /// The last height to which it may be postponed [default: 168 epochs after the activation]
    #[arg(long, value_name = "HEIGHT")]
    pub deadline: Option<Height>,
}

impl OperatorClient {
    /// Acts through the node at `url`, or else through the home's own.
    pub fn open(home: &Path, url: Option<&str>) -> Result<Self> {
        let home = Home::new(home);
        let config = home.config().code(BAD_INPUT)?;
        let follower = || format!("{} names no validator", home.config_path().display());
        let passes = keyturn_client::Passes::default();
        passes.only(crate::passes::of_validator(home.dir()));
        Ok(Self {
            validator: config.validator.with_context(follower).code(BAD_INPUT)?,
            network: home.genesis().code(BAD_INPUT)?.hash(),
            keys: store_of_home(home.dir()).code(BAD_INPUT)?,
            link: NodeAccess::with_passes(url.unwrap_or(&config.api_url()), passes)?,
            home,
        })
    }

    pub fn validator(&self) -> ValidatorId {
        self.validator
    }

    /// Tells it from the validators of all networks.
    pub fn identity(&self) -> (ValidatorId, Hash) {
        (self.validator, self.network)
    }

    pub fn link(&self) -> &NodeAccess {
        &self.link
    }

    pub async fn propose(&self, change: Change, terms: Terms) -> Result<Proposed> {
        let mut sent: Vec<Proposed> = Vec::new();
        loop {
            let view = self.checked(self.link.settled_view().await?)?;
            // An attempt whose answer was lost may have committed, and must not be made twice.
            let is_known = |id| view.live(id).is_some() || view.closed(id).is_some();
            if let Some(earlier) = sent.iter().find(|sent| is_known(sent.proposal)) {
                return Ok(*earlier);
            }
            if change.since() > view.version {
                let first = format!("first raise the protocol version to {}", change.since());
                return Err(failure(
                    REFUSED,
                    format_args!("it is too new for this network: {first}"),
                ));
            }
            let members = view.validators.iter().map(|it| (it.validator, it.weight));
            if let Some(dead_end) = DeadEnd::of(&change, view.version, members) {
                return Err(failure(REFUSED, dead_end));
            }
            let activation = terms.at.unwrap_or(view.earliest_activation);
            let mut proposal = Proposal::new(change.clone(), activation, Epochs(view.epoch_blocks));
            // A thief of the old keys can use up the sequence numbers of the seat's report. Nobody
            // else's keys change, so a quorum that is ready now is as able afterwards.
            if matches!(change, Change::Keys(_)) {
                proposal.min_ready = Share::LEAST_READY;
            }
            proposal.min_ready = terms.min_ready.unwrap_or(proposal.min_ready);
            proposal.deadline = terms.deadline.unwrap_or(proposal.deadline);
            let author = self.author(&view)?;
            let proposed = Proposed {
                proposal: proposal.id(self.validator, author.sequence),
                activation_height: activation,
                min_ready: proposal.min_ready,
                deadline: proposal.deadline,
            };
            let control = signed(|| author.sign_in(view.version, Request::Propose(proposal)))?;
            // A node gives the cause of a refusal only in words.
            let is_late =
                |error: &anyhow::Error| error.to_string() == Refusal::PastHeight.to_string();
            match self.send(&author, &control).await {
                Ok(Some(_)) => return Ok(proposed),
                Ok(None) => {}
                Err(error) if terms.at.is_none() && is_late(&error) => sleep(PAUSE).await,
                Err(error) => return Err(error),
            }
            sent.push(proposed);
        }
    }

    /// Signs the id alone. The caller has made the proposal, or has
    /// [derived](super::proposals::derive) it: a node's description is not enough.
    pub async fn approve(&self, proposal: ProposalId) -> Result<Outcome> {
        let view = self.checked(self.link.view_of(proposal).await?)?;
        let is_needless = |view: &GovernanceView| {
            let is_pending = view.pending.as_ref().is_some_and(|p| p.terms.proposal == proposal);
            view.live(proposal).is_some_and(|live| live.approvals.contains(&self.validator))
                || (is_pending && view.validator(self.validator).is_some_and(|own| !own.keyed))
        };
        let view = self.confirm(view, is_needless).await?;
        if is_needless(&view)
            || view.closed(proposal).is_some_and(|it| it.ending == Ending::Activated)
        {
            return Ok(self.unchanged(&view));
        }
        let open = view.open.iter().find(|open| open.proposal == proposal);
        if let Some(dead_end) = open.and_then(|open| open.dead_end.clone()) {
            return Err(failure(REFUSED, dead_end));
        }
        self.submit(view, |_| Request::Approve(proposal)).await
    }

    pub async fn cancel(&self, proposal: ProposalId) -> Result<Outcome> {
        let view = self.checked(self.link.view_of(proposal).await?)?;
        let is_needless = |view: &GovernanceView| {
            view.live(proposal).is_some_and(|live| live.cancellations.contains(&self.validator))
        };
        let view = self.confirm(view, is_needless).await?;
        if is_needless(&view)
            || view.closed(proposal).is_some_and(|it| it.ending != Ending::Activated)
        {
            return Ok(self.unchanged(&view));
        }
        self.submit(view, |_| Request::Cancel(proposal)).await
    }

    /// Reads `view` anew if it shows that a step `is_needless`. A node that is cut off does not know
    /// that the step has since been undone.
    pub(super) async fn confirm(
        &self,
        view: GovernanceView,
        is_needless: impl Fn(&GovernanceView) -> bool,
    ) -> Result<GovernanceView> {
        if is_needless(&view) { self.checked(self.link.present_view().await?) } else { Ok(view) }
    }

    /// Signs until a message commits. The running node signs its readiness under the same sequence
    /// numbers, and the suite may change on the way.
    pub(super) async fn submit(
        &self,
        mut view: GovernanceView,
        request: impl Fn(&Author) -> Request,
    ) -> Result<Outcome> {
        loop {
            let author = self.author(&view)?;
            let control = signed(|| author.sign_in(view.version, request(&author)))?;
            if let Some(outcome) = self.send(&author, &control).await? {
                return Ok(outcome);
            }
            view = self.view().await?;
        }
    }

    /// The outcome of what `author` has signed, or `None` if it must be signed again.
    pub(super) async fn send(&self, author: &Author, control: &Control) -> Result<Option<Outcome>> {
        let outcome = |(height, ruling)| match ruling {
            Ruling::Refused(refusal) => Err(failure(REFUSED, refusal)),
            _ => Ok(Outcome {
                validator: self.validator,
                height,
                changed: ruling == Ruling::Applied,
            }),
        };
        let sent = self.link.send(control).await;
        // The validator's own rotation may have taken over since it was signed.
        if sent.as_ref().is_err_and(|error| code_of(error) == "forged")
            && self.author(&self.view().await?)?.signer.keys() != author.signer.keys()
        {
            return Ok(None);
        }
        sent?.map(outcome).transpose()
    }

    pub(super) async fn view(&self) -> Result<GovernanceView> {
        self.checked(self.link.view().await?)
    }

    fn checked(&self, view: GovernanceView) -> Result<GovernanceView> {
        self.link.require_network(&view, self.network).map(|()| view)
    }

    pub(super) fn standing<'a>(&self, view: &'a GovernanceView) -> Result<&'a ValidatorView> {
        view.validator(self.validator).context("it is not in the committee").code(REFUSED)
    }

    pub fn unchanged(&self, view: &GovernanceView) -> Outcome {
        Outcome { validator: self.validator, height: view.height, changed: false }
    }

    pub(super) fn author(&self, view: &GovernanceView) -> Result<Author> {
        self.author_from(view, &self.keys.keyring().code(BAD_INPUT)?)
    }

    pub(super) fn author_from(&self, view: &GovernanceView, keyring: &Keyring) -> Result<Author> {
        const REMEDY: &str = "`keyturn key replace` starts a proposal for new keys";
        let standing = self.standing(view)?;
        let active = standing.keys.iter().filter(|key| key.state == KeyState::Active);
        let secrets = active.map(|key| {
            let missing = || format!("the home lacks its scheduled {} key; {REMEDY}", key.scheme);
            key.secret(keyring).cloned().with_context(missing).code("missing_key")
        });
        let signer = Signer::new(secrets.collect::<Result<Vec<_>>>()?).map_err(|_| {
            failure("missing_key", format_args!("it has no key in the committee; {REMEDY}"))
        })?;
        let Self { network, validator, .. } = *self;
        Ok(Author { network, validator, sequence: standing.sequence, suite: view.suite, signer })
    }
}
