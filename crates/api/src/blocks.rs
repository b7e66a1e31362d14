//! Blocks and their proofs.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Ancestry, Body, Committee, Evidence, Handover, HandoverDiff, Header, Height};
use keyturn_crypto::{Hash, Suite};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Encoded, TransferSummary};

/// A committed block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockRecord {
    pub height: Height,
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub suite: Suite,
    /// Milliseconds since 1970, for information only.
    pub time: u64,
    /// Null for genesis, which has none.
    #[schema(value_type = Option<String>)]
    pub header: Option<Encoded<Header>>,
}

/// The proof that a block is committed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceRecord {
    pub height: Height,
    /// The height that the certificate is on: this block's, or a later one of its epoch.
    pub certified_height: Height,
    pub signers: usize,
    #[schema(value_type = String)]
    pub evidence: Encoded<Evidence>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AncestryQuery {
    /// The later height, such as a checkpoint's.
    pub to: Height,
}

/// A header, and the hash path from it to a later one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AncestryRecord {
    #[schema(value_type = String)]
    pub header: Encoded<Header>,
    #[schema(value_type = String)]
    pub ancestry: Encoded<Ancestry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HandoverQuery {
    /// The number of the newest committee that the client knows. That of genesis is 0.
    #[serde(default)]
    pub after: u32,
}

/// Changes of committee, in order.
#[derive(
    Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Handovers {
    /// The number of the node's newest committee. Ask again if the list stops short of it.
    pub newest: u32,
    #[schema(value_type = Vec<String>)]
    pub handovers: Vec<Encoded<Handover>>,
}

/// Changes of committee in order, each as its difference from the committee before.
#[derive(
    Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct HandoverDiffs {
    /// The number of the node's newest committee. Ask again if the list stops short of it.
    pub newest: u32,
    #[schema(value_type = Vec<String>)]
    pub diffs: Vec<Encoded<HandoverDiff>>,
}

/// A header, and the committee that it names for the next height.
#[derive(
    Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct NextCommittee {
    #[schema(value_type = String)]
    pub header: Encoded<Header>,
    #[schema(value_type = String)]
    pub committee: Encoded<Committee>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CommitQuery {
    /// The first height to send. The default is the node's last committed one.
    pub from: Option<Height>,
    /// Whether to send each block's evidence. The default is true.
    pub certificates: Option<bool>,
    /// Whether to send each block's body. The default is false.
    pub transfers: Option<bool>,
}

/// One frame of the binary commit stream. Each header names its parent, so a gap would show.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub header: Header,
    pub evidence: Option<Evidence>,
    pub body: Option<Body>,
}

/// One line of the JSON commit stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitRecord {
    #[serde(flatten)]
    pub block: BlockRecord,
    /// The hash of the line before.
    #[schema(value_type = String)]
    pub parent: Hash,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub evidence: Option<Encoded<Evidence>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub body: Option<Encoded<Body>>,
    /// The body's transfers, in readable form.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfers: Option<Vec<TransferSummary>>,
}

/// A range of heights or epochs, with both ends included.
///
/// If the node lacks the first, it answers 404 or 410. Otherwise the stream ends at `to`, at the
/// tip, or before the first that it lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Span {
    pub from: u64,
    pub to: u64,
}
