//! The state of governance as people and tools read it. Nothing here is signed or proved.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Hash, Keyring, ProtocolVersion, PublicKey, Retired, Scheme, SecretKey, Suite,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use super::prospect::{ClassicalEffect, Prospect};
use super::{
    AccountRules, AccountStatus, BlockSettings, Change, Parameter, ProposalId, Refusal,
    RetiredAccounts, Share, Statuses,
};
use crate::{Access, AccessChange, AssetTerms, Height, LastingLimits, Tree, ValidatorId, Weight};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GovernanceView {
    /// The genesis hash.
    #[schema(value_type = String)]
    pub network: Hash,
    /// The last committed block. The other fields hold for the block after it.
    pub height: Height,
    pub epoch_blocks: u64,
    #[schema(value_type = u16)]
    pub version: ProtocolVersion,
    /// The suite under which a control message must now be signed.
    #[schema(value_type = String)]
    pub suite: Suite,
    /// The schemes that are retired for good.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub retired: Retired,
    pub total_weight: Weight,
    pub next_cut_off: Height,
    /// The first activation height that leaves time to approve and to report ready.
    pub earliest_activation: Height,
    /// The approved proposal.
    pub pending: Option<PendingView>,
    /// From protocol version 5: the committee that takes over at this epoch's end, if it accepts.
    pub candidate: Option<CandidateView>,
    /// The proposals that wait for approvals, or for the pending one to end. Oldest first.
    pub open: Vec<ProposalView>,
    /// The latest closed proposals, oldest first.
    pub past: Vec<PastProposal>,
    /// The committee, then those that the pending proposal adds.
    pub validators: Vec<ValidatorView>,
    pub operators: Vec<OperatorView>,
    /// Absent before protocol version 3.
    pub parameters: Option<ParametersView>,
    /// Whether the network is closed, and its readers. Absent if it is open and has none.
    #[serde(default, skip_serializing_if = "Access::is_open")]
    pub access: Access,
}

/// The committee of the pending proposal if that has locked in, and else of rotated keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CandidateView {
    #[schema(value_type = String)]
    pub committee: Hash,
    pub first_height: Height,
    /// The height from which nodes accept. They decline at any time.
    pub accepts_from: Height,
    /// These weights are the candidate's.
    pub total_weight: Weight,
    pub accepted_weight: Weight,
    /// The weight that must accept.
    pub needed_weight: Weight,
    pub accepted: Vec<ValidatorId>,
    /// Those whose nodes have declined, or whose operators have asked to cancel the proposal.
    pub declined: Vec<ValidatorId>,
    /// The members with keys that have done neither.
    pub silent: Vec<ValidatorId>,
    /// Why it would not take over even if all the silent members that were ready accepted.
    pub obstacle: Option<String>,
}

/// What proposals set from protocol version 3 on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ParametersView {
    pub blocks: BlockSettings,
    pub accounts: AccountRules,
    /// The retired post-quantum schemes whose accounts are closed or frozen.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, AccountStatus>)]
    pub retired_accounts: RetiredAccounts,
    /// Absent before protocol version 5.
    pub lasting: Option<LastingLimits>,
    /// None while there is a list of openers.
    pub quotas: Option<QuotasView>,
    /// While a late-key window is open: the height from which members that have not registered
    /// have no keys, or else an earlier change of suite is due. They must register by the cut-off before it.
    pub late_keys_until: Option<Height>,
    /// The number of grants of new keys that are in force, and the root of their tree.
    pub grants: u32,
    #[schema(value_type = String)]
    pub grants_root: Hash,
}

/// How the room for new accounts is divided.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuotasView {
    /// Any account may open others until there are this many.
    pub common_until: u32,
    /// The accounts of genesis then have this many quotas between them, of `each` openings.
    pub count: u32,
    pub each: u32,
    /// How many of the quotas have nothing left.
    pub used_up: u32,
}

impl GovernanceView {
    /// What the accounts of each scheme may do, from protocol version 3 on.
    pub fn statuses(&self) -> Option<Statuses<'_>> {
        let ParametersView { accounts, retired_accounts: retired, .. } =
            self.parameters.as_ref()?;
        Some(Statuses { version: self.version, classical: accounts.classical, retired })
    }

    pub fn validator(&self, id: ValidatorId) -> Option<&ValidatorView> {
        self.validators.iter().find(|validator| validator.validator == id)
    }

    /// The validator for which the chain has a use for `key`, and that use.
    pub fn holder_of(&self, key: &PublicKey) -> Option<(ValidatorId, KeyState)> {
        self.validators.iter().find_map(|each| Some((each.validator, each.state_of(key)?)))
    }

    /// The pending proposal, then the open ones.
    pub fn all_live(&self) -> impl Iterator<Item = &ProposalView> {
        self.pending.iter().map(|pending| &pending.terms).chain(&self.open)
    }

    pub fn all_live_mut(&mut self) -> impl Iterator<Item = &mut ProposalView> {
        self.pending.iter_mut().map(|pending| &mut pending.terms).chain(&mut self.open)
    }

    /// The pending proposal, then the approved ones that will follow it.
    pub fn coming(&self) -> impl Iterator<Item = &ProposalView> {
        let following = self.open.iter().filter(|it| it.has_quorum && it.earliest.is_some());
        self.pending.iter().map(|pending| &pending.terms).chain(following)
    }

    /// The proposal `id`, if it is open or pending.
    pub fn live(&self, id: ProposalId) -> Option<&ProposalView> {
        self.all_live().find(|live| live.proposal == id)
    }

    pub fn closed(&self, id: ProposalId) -> Option<&PastProposal> {
        self.past.iter().find(|past| past.proposal == id)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposalView {
    #[schema(value_type = String)]
    pub proposal: ProposalId,
    pub proposer: ValidatorId,
    /// The change, in words.
    pub action: String,
    /// In words: the present values of what it changes, and the operators of the validators that it names.
    #[serde(default)]
    pub present: Vec<String>,
    /// The proposal's canonical encoding, in hex. Unlike `action`, it can be checked against the id.
    pub encoded: String,
    /// The suite and the protocol version after the change.
    #[schema(value_type = String)]
    pub suite: Suite,
    #[schema(value_type = u16)]
    pub version: ProtocolVersion,
    /// It moves when the proposal is postponed.
    pub activation_height: Height,
    #[schema(value_type = f64)]
    pub min_ready: Share,
    pub deadline: Height,
    pub approvals: Vec<ValidatorId>,
    pub approved_weight: Weight,
    pub cancellations: Vec<ValidatorId>,
    pub cancelled_weight: Weight,
    /// Whether more than two thirds approve. An open proposal then gets its turn if the pending one
    /// ends without voiding it.
    pub has_quorum: bool,
    /// What it makes of classical accounts, if it sets that.
    pub classical_accounts: Option<AccountStatus>,
    /// What it makes of the accounts of each retired scheme for which it sets that.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, AccountStatus>)]
    pub retired_accounts: BTreeMap<Scheme, AccountStatus>,
    /// The root of its list of grants, if it has one.
    #[schema(value_type = Option<String>)]
    pub grants_root: Option<Hash>,
    /// The action of the pending proposal, if this one is open and that one's activation voids it.
    pub voided_by: Option<String>,
    /// Whether its activation voids the open proposals.
    pub voids_others: bool,
    /// When it activates if it gets its approvals now, all nodes are ready, and nothing is cancelled.
    pub earliest: Option<Height>,
    /// Why it does not activate even then.
    pub obstacle: Option<String>,
    /// Why nobody should approve it, if it would leave no way to change the members again.
    pub dead_end: Option<String>,
    /// If it changes the suite: the validators that have yet to register a key for that.
    pub unregistered: Vec<ValidatorId>,
    #[serde(default)]
    pub prospect: Prospect,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingView {
    #[serde(flatten)]
    pub terms: ProposalView,
    pub state: Stage,
    /// The height from which nodes report ready. Until then, those of the last cut-off are shown.
    pub reports_from: Height,
    /// The height after which it locks in or is postponed.
    pub cut_off: Height,
    /// These weights are of the committee after the change.
    pub total_weight: Weight,
    pub registered_weight: Weight,
    pub ready_weight: Weight,
    /// The ready weight that it takes to lock in.
    pub needed_weight: Weight,
    /// How much ready weight could fail after the switch with no halt. Below 0, it is short.
    pub spare_weight: i64,
    pub not_ready: Vec<NotReady>,
    pub postponements: u64,
    /// Why it was last postponed.
    pub postponed_because: Option<String>,
    /// Whether that was because too few nodes accepted its committee.
    #[serde(default)]
    pub was_not_accepted: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Approved,
    Postponed,
    /// It has passed its cut-off. That is final, unless there is a `candidate`.
    Locked,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NotReady {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    pub reason: String,
    /// Whether its operator has nothing to do about that, as long as its node runs.
    #[serde(default)]
    pub done: bool,
}

/// Why a proposal was postponed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Delay {
    #[error("its turn came after the cut-off: it waited for approvals, or behind another proposal")]
    LateApproval,
    #[error("weight {ready} was registered and ready at the cut-off, and it takes {needed}")]
    NotReady { ready: Weight, needed: Weight },
    #[error("at the cut-off, {0}")]
    Refused(Refusal),
    #[error("only weight {approved} still approved it, and it takes {needed}")]
    NotApproved { approved: Weight, needed: Weight },
    #[error("validators declined, which left weight {ready} ready, and it takes {needed}")]
    Declined { ready: Weight, needed: Weight },
    #[error("weight {accepted} of the new committee accepted it, and it takes {needed}")]
    NotAccepted { accepted: Weight, needed: Weight },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PastProposal {
    #[schema(value_type = String)]
    pub proposal: ProposalId,
    pub proposer: ValidatorId,
    pub action: String,
    pub ending: Ending,
    /// The height at which it closed.
    pub height: Height,
    /// The action of the proposal whose activation voided it.
    pub voided_by: Option<String>,
}

impl PastProposal {
    /// How and when it closed, for people.
    pub fn fate(&self) -> String {
        let Self { ending, height, .. } = self;
        match &self.voided_by {
            Some(action) => format!("{ending} at height {height} by the proposal to {action}"),
            None => format!("{ending} at height {height}"),
        }
    }
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Activated,
    Cancelled,
    Lapsed,
    /// Another proposal activated.
    Voided,
    /// Its proposer opened another.
    Replaced,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorView {
    pub validator: ValidatorId,
    pub operator: String,
    /// 0 until an added validator's activation.
    pub weight: Weight,
    /// The sequence number of its next control message.
    pub sequence: u64,
    /// Whether the committee holds its key for every scheme of the suite.
    pub keyed: bool,
    /// Whether its operator is passed over as a leader, since it lately failed to lead.
    pub benched: bool,
    /// Every key that it needs now or may need later.
    pub keys: Vec<KeyView>,
    /// These four are about the pending proposal, and false if there is none.
    pub approved: bool,
    pub registered: bool,
    pub ready: bool,
    /// Whether it gets its vote, or all new keys, only with the change. It need not vote before.
    #[serde(default)]
    pub new_seat: bool,
}

impl ValidatorView {
    /// `None` if the chain has no use for `key`.
    pub fn state_of(&self, key: &PublicKey) -> Option<KeyState> {
        let fingerprint = key.fingerprint();
        self.keys.iter().find(|own| own.fingerprint == fingerprint).map(|own| own.state)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyView {
    #[schema(value_type = String)]
    pub scheme: Scheme,
    #[schema(value_type = String)]
    pub fingerprint: Hash,
    pub state: KeyState,
}

impl KeyView {
    pub fn secret<'a>(&self, keyring: &'a Keyring) -> Option<&'a SecretKey> {
        keyring.0.iter().find(|secret| secret.public().fingerprint() == self.fingerprint)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeyState {
    /// In the committee: it signs votes and control messages.
    Active,
    /// In the next epoch's committee, or in the candidate for it.
    Scheduled,
    /// It waits for its scheme's activation, a cut-off, or its node's report that it is ready.
    Registered,
    /// Named by a proposal.
    Proposed,
}

/// The sums over one operator's validators. Approval, registration and readiness are about the
/// pending proposal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OperatorView {
    pub operator: String,
    pub weight: Weight,
    pub validators: u32,
    pub keyed: u32,
    pub approved: u32,
    pub registered: u32,
    pub ready: u32,
}

/// A [`Change`] without its keys and proofs: all that is kept of a closed proposal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Summary {
    Suite(Suite),
    Version(ProtocolVersion),
    Members {
        add: Vec<(String, Weight, Hash)>,
        remove: Vec<ValidatorId>,
        reweigh: Vec<(ValidatorId, Weight)>,
    },
    Keys(ValidatorId, Hash),
    SuiteWithWindow(Suite, u16),
    Grants(Tree),
    Parameters(Vec<Parameter>),
    SetTimeBack(u64),
    NameAsset(AssetTerms),
    NewAsset(AssetTerms),
    Retire(Retired),
    Access(AccessChange),
}

impl Change {
    pub fn summary(&self) -> Summary {
        match self {
            Self::Suite(suite) => Summary::Suite(*suite),
            Self::Version(version) => Summary::Version(*version),
            Self::Members(members) => Summary::Members {
                add: (members.add.iter())
                    .map(|new| (new.operator.clone(), new.weight, new.keys.fingerprint()))
                    .collect(),
                remove: members.remove.clone(),
                reweigh: members.reweigh.clone(),
            },
            Self::Keys(new) => Summary::Keys(new.validator, new.keys.fingerprint()),
            Self::SuiteWithWindow(suite, epochs) => Summary::SuiteWithWindow(*suite, *epochs),
            Self::SetTimeBack(time_ms) => Summary::SetTimeBack(*time_ms),
            Self::NameAsset(terms) => Summary::NameAsset(*terms),
            Self::NewAsset(new) => Summary::NewAsset(new.terms()),
            Self::Retire(schemes) => Summary::Retire(schemes.clone()),
            Self::Access(change) => Summary::Access(change.clone()),
            Self::Grants(tree) => Summary::Grants(*tree),
            Self::Parameters(parameters) => Summary::Parameters(parameters.clone()),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Suite(suite) => write!(f, "change the suite to {suite}"),
            Self::Version(version) => write!(f, "raise the protocol version to {version}"),
            Self::Keys(id, keys) => write!(f, "give validator {id} the keys {keys}"),
            Self::SuiteWithWindow(suite, epochs) => {
                write!(f, "change the suite to {suite}, with {epochs} epochs for late keys")
            }
            Self::SetTimeBack(time_ms) => {
                write!(f, "let the time fall back as far as {}", crate::format_time(*time_ms))
            }
            Self::NameAsset(AssetTerms { code, decimals, issuer }) => {
                write!(f, "make {issuer} the issuer of {code}, which has {decimals} decimals")
            }
            Self::NewAsset(terms) => write!(f, "add the asset {terms}"),
            Self::Retire(schemes) => {
                let names: Vec<_> = schemes.iter().map(Scheme::to_string).collect();
                write!(f, "retire {} for good", names.join(" and "))
            }
            Self::Access(change) => change.fmt(f),
            Self::Grants(Tree { size, root }) => {
                write!(f, "grant new keys by the list of {size} with the root {root}")
            }
            Self::Parameters(parameters) => {
                let each: Vec<_> = parameters.iter().map(Parameter::to_string).collect();
                f.write_str(&each.join("; "))
            }
            Self::Members { add, remove, reweigh } => {
                let add = add.iter().map(|(operator, weight, keys)| {
                    format!("add a validator of {operator} with weight {weight} and keys {keys}")
                });
                let remove = remove.iter().map(|id| format!("remove validator {id}"));
                let reweigh = reweigh
                    .iter()
                    .map(|(id, weight)| format!("give validator {id} weight {weight}"));
                f.write_str(&add.chain(remove).chain(reweigh).collect::<Vec<_>>().join("; "))
            }
        }
    }
}

/// Shows each of these one-word states as JSON spells it.
macro_rules! display_as_json {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                Serialize::serialize(self, f)
            }
        }
    )*};
}

display_as_json!(Stage, Ending, KeyState);
