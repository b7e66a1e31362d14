//! Validators and their control messages.

use keyturn_chain::control::{Control, Ruling};
use keyturn_chain::{Height, Round, ValidatorId, Vote, Weight};
use keyturn_crypto::Suite;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Encoded;

/// The committee of the open height, and who in it is voting.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Validators {
    /// The last committed height.
    pub height: Height,
    pub committee: u32,
    #[schema(value_type = String)]
    pub suite: Suite,
    pub total_weight: Weight,
    pub voting_weight: Weight,
    pub validators: Vec<ValidatorSummary>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorSummary {
    pub validator: ValidatorId,
    pub operator: String,
    pub weight: Weight,
    /// Whether the committee holds its keys of the whole suite.
    pub keyed: bool,
    /// Whether this node has seen its votes lately.
    pub voting: bool,
    /// Whether this node cannot tell, as a follower with no link to it cannot.
    pub unknown: bool,
    /// Whether its node says that it cannot sign with a key that it has registered.
    pub unusable_key: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ControlSubmission {
    #[schema(value_type = String)]
    pub control: Encoded<Control>,
}

/// The ruling on a committed control message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControlRecord {
    pub height: Height,
    pub ruling: Ruling,
}

/// The equivocations that this node has seen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Equivocations {
    /// Since it started.
    pub count: u64,
    /// The first of each validator, also from before that.
    pub equivocations: Vec<Equivocation>,
}

/// Two conflicting statements that one validator signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Equivocation {
    pub validator: ValidatorId,
    pub height: Height,
    pub round: Round,
    #[schema(value_type = Vec<String>)]
    pub votes: [Encoded<Vote>; 2],
}

/// Why a validator's votes are missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// It is linked and names no cause, but sends no votes.
    Silent,
    /// This node has no link to it.
    NoLink,
    /// The committee lacks a key of it, or its node lacks the private half.
    NoKey,
    /// Its build lacks the protocol version that is in force.
    OldBuild,
    /// It is catching up.
    Behind,
    /// Its disk is too slow for it to keep up, or hangs.
    SlowDisk,
    /// It has just started, and does not sign yet.
    Restarting,
    /// It waits for its operator, since it lost its signing record during a halt.
    HeldBack,
    /// Another process signs with its keys.
    Twin,
    Stopping,
    /// It has links to too little of the weight.
    CutOff,
}

impl Absence {
    /// In the order of their codes, so a new one goes at the end.
    pub const ALL: [Self; 11] = [
        Self::Silent,
        Self::NoLink,
        Self::NoKey,
        Self::OldBuild,
        Self::Behind,
        Self::SlowDisk,
        Self::Restarting,
        Self::HeldBack,
        Self::Twin,
        Self::Stopping,
        Self::CutOff,
    ];

    /// The cause, for people.
    pub fn explain(self) -> &'static str {
        match self {
            Self::Silent => "silent: it is linked, but sends no votes",
            Self::NoLink => "no link",
            Self::NoKey => "no key: it lacks a key of the suite in force",
            Self::OldBuild => "old build: it lacks the protocol version in force",
            Self::Behind => "behind: it is catching up",
            Self::SlowDisk => "slow disk",
            Self::Restarting => "restarting: it does not sign yet",
            Self::HeldBack => "held back: it may have forgotten votes, and waits for the others",
            Self::Twin => "twin: another process signs with its keys",
            Self::Stopping => "stopping",
            Self::CutOff => "cut off: it hears too few of its peers",
        }
    }

    /// Its number between nodes.
    pub fn code(self) -> u8 {
        self as u8
    }

    /// A later build's code names no cause that this one knows.
    pub fn from_code(code: u8) -> Self {
        Self::ALL.get(usize::from(code)).copied().unwrap_or(Self::Silent)
    }
}

/// As JSON spells it.
impl std::fmt::Display for Absence {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, f)
    }
}
