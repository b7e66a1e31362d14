//! Proposals: the changes that validators approve together.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Domain, Hash, Keys, ProtocolVersion, Retired, Rule, Scheme, Signable, SignatureError,
    Signatures, Signer, Suite, hex_bytes,
};
use serde::{Deserialize, Serialize};

use super::{AccountStatus, Parameter};
use crate::{AccessChange, AssetTerms, Epochs, Height, NewAsset, Tree, ValidatorId, Weight};

hex_bytes!(
    /// The hash of a proposal, its proposer and the sequence number that opened it.
    ProposalId,
    32
);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub change: Change,
    /// The start of an epoch.
    pub activation: Height,
    pub min_ready: Share,
    /// The last height to which postponements may move the activation.
    pub deadline: Height,
}

impl Proposal {
    /// A week of production epochs.
    const DEFAULT_EPOCHS_TO_DEADLINE: u64 = 168;

    /// A proposal with the default `min_ready` and deadline.
    pub fn new(change: Change, activation: Height, epochs: Epochs) -> Self {
        let deadline = activation + epochs.start(Self::DEFAULT_EPOCHS_TO_DEADLINE).0;
        Self { change, activation, min_ready: Share::DEFAULT_READY, deadline }
    }

    pub fn id(&self, proposer: ValidatorId, sequence: u64) -> ProposalId {
        ProposalId(Hash::of(Domain::new("keyturn/1/proposal"), &(proposer, sequence, self)).0)
    }
}

/// A proposal's action.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Suite(Suite),
    Version(ProtocolVersion),
    Members(Membership),
    Keys(Replacement),
    /// Adds a scheme, with a late-key window of so many epochs in place of the default.
    SuiteWithWindow(Suite, u16),
    /// Replaces the list of [grants](super::Grant) in force.
    Grants(Tree),
    Parameters(Vec<Parameter>),
    /// Lets the block at its activation have a time as early as this, in milliseconds since 1970.
    SetTimeBack(u64),
    /// Gives the asset with this code another issuer, or else gives the first asset its terms.
    NameAsset(AssetTerms),
    NewAsset(NewAsset),
    /// Retires these schemes for good.
    Retire(Retired),
    Access(AccessChange),
}

impl Change {
    /// The first protocol version that has this kind of change.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Suite(_) | Self::Version(_) | Self::Members(_) | Self::Keys(_) => {
                ProtocolVersion::FIRST
            }
            Self::SuiteWithWindow(..) => Rule::LateKeyWindow.since(),
            Self::Retire(_) => Rule::Retirement.since(),
            Self::Access(_) => Rule::Closure.since(),
            Self::Grants(_) => Rule::Grants.since(),
            Self::SetTimeBack(_) => Rule::ProposerTime.since(),
            Self::NameAsset(_) | Self::NewAsset(_) => Rule::Clearing.since(),
            Self::Parameters(all) => {
                all.iter().map(Parameter::since).fold(Rule::Parameters.since(), Ord::max)
            }
        }
    }

    /// The suite that it changes to, if it changes the suite.
    pub fn suite(&self) -> Option<Suite> {
        match self {
            Self::Suite(suite) | Self::SuiteWithWindow(suite, _) => Some(*suite),
            _ => None,
        }
    }

    /// The root of its list of grants, if it has one.
    pub fn grants_root(&self) -> Option<Hash> {
        if let Self::Grants(tree) = self { Some(tree.root) } else { None }
    }

    /// What it makes of the accounts of each retired scheme for which it sets that.
    pub fn retired_accounts(&self) -> BTreeMap<Scheme, AccountStatus> {
        let Self::Parameters(parameters) = self else { return BTreeMap::new() };
        let set = parameters.iter().filter_map(|parameter| match parameter {
            Parameter::RetiredAccounts(scheme, status) => Some((*scheme, *status)),
            _ => None,
        });
        set.collect()
    }

    /// What it makes of classical accounts, if it sets that.
    pub fn classical_accounts(&self) -> Option<AccountStatus> {
        let Self::Parameters(parameters) = self else { return None };
        parameters.iter().find_map(|parameter| match parameter {
            Parameter::ClassicalAccounts(state) => Some(*state),
            _ => None,
        })
    }
}

/// Adds, removes and reweighs validators: less than a third of the weight in all.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// They get the next unused ids, in this order, when the proposal is approved.
    pub add: Vec<Applicant>,
    pub remove: Vec<ValidatorId>,
    pub reweigh: Vec<(ValidatorId, Weight)>,
}

impl Membership {
    /// The least total weight that a change may leave, if it lowers the total. Below it, a weight of
    /// 1 is a third or more.
    pub const LEAST_TOTAL: Weight = Weight(4);
    /// From protocol version 3. It bounds the proofs that one message makes every node verify.
    pub const MAX_APPLICANTS: usize = 16;
}

/// A would-be validator of a running network.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Applicant {
    pub operator: String,
    pub weight: Weight,
    /// One for each scheme of the suite in force.
    pub keys: Keys,
    /// By `keys`, over the other fields.
    pub proof: Signatures,
}

#[derive(BorshSerialize)]
struct Application<'a>(&'a str, Weight, &'a Keys);

impl Signable for Application<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/applicant");
}

impl Applicant {
    pub fn sign(network: &Hash, operator: String, weight: Weight, signer: &Signer) -> Self {
        let keys = signer.keys();
        let proof = signer.sign(network, &Application(&operator, weight, &keys));
        Self { operator, weight, keys, proof }
    }

    pub fn verify(&self, network: &Hash) -> Result<(), SignatureError> {
        let application = Application(&self.operator, self.weight, &self.keys);
        self.keys.verify(network, &application, &self.proof)
    }
}

/// New keys for a validator that lost its own, had them stolen, or has none of the suite.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    pub validator: ValidatorId,
    /// One for each scheme of the suite in force. Each is new, or the validator's present one.
    pub keys: Keys,
    /// By `keys`, over the other fields.
    pub proof: Signatures,
}

#[derive(BorshSerialize)]
struct Replacing<'a>(ValidatorId, &'a Keys);

impl Signable for Replacing<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/replacement");
}

impl Replacement {
    pub fn sign(network: &Hash, validator: ValidatorId, signer: &Signer) -> Self {
        let keys = signer.keys();
        Self { validator, proof: signer.sign(network, &Replacing(validator, &keys)), keys }
    }

    pub fn verify(&self, network: &Hash) -> Result<(), SignatureError> {
        self.keys.verify(network, &Replacing(self.validator, &self.keys), &self.proof)
    }
}

/// A part of the total weight, in ten-thousandths. Text and JSON show a fraction, such as 0.9.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "f64", try_from = "f64")]
pub struct Share(pub u16);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("expected a fraction from 0 to 1, such as 0.9")]
pub struct ShareError;

impl Share {
    pub const LEAST_READY: Self = Self(6_700);
    pub const DEFAULT_READY: Self = Self(9_000);
    pub const ALL: Self = Self(10_000);

    /// The ready weight that it takes to lock in, with this `min_ready` of `total`.
    pub fn gate(self, total: Weight) -> Weight {
        self.of(total).max(total.least_quorum())
    }

    /// The least weight that is at least this share of `total`.
    pub fn of(self, total: Weight) -> Weight {
        let weight = (u128::from(total.0) * u128::from(self.0)).div_ceil(Self::ALL.0.into());
        Weight(weight.try_into().unwrap_or(u64::MAX))
    }
}

impl From<Share> for f64 {
    fn from(share: Share) -> Self {
        Self::from(share.0) / Self::from(Share::ALL.0)
    }
}

impl TryFrom<f64> for Share {
    type Error = ShareError;

    fn try_from(fraction: f64) -> Result<Self, ShareError> {
        let parts = (fraction * f64::from(Self::ALL.0)).round();
        (0.0..=1.0).contains(&fraction).then_some(Self(parts as u16)).ok_or(ShareError)
    }
}

impl FromStr for Share {
    type Err = ShareError;

    fn from_str(text: &str) -> Result<Self, ShareError> {
        text.trim().parse::<f64>().map_err(|_| ShareError)?.try_into()
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}
