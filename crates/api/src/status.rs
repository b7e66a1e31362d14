//! The state of one node.

use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_crypto::{Hash, Suite};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The node's last committed block, and its part in consensus.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The genesis hash.
    #[schema(value_type = String)]
    pub network: Hash,
    /// The release that it runs, such as `0.5.0`. Nodes before that one do not say.
    #[serde(default)]
    pub release: Option<String>,
    pub height: Height,
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub suite: Suite,
    /// The block's time, in milliseconds since 1970.
    pub time: u64,
    /// The height of its last verified header, which is ahead while it catches up.
    pub headers: Height,
    /// The number of the next height's committee.
    pub committee: u32,
    pub voting: bool,
    /// Why it is not voting.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// Until it is, most routes answer 503.
    pub caught_up: bool,
    /// Whether the chain has halted, as far as this node can tell.
    pub halted: bool,
    /// Null for a node that only follows.
    pub validator: Option<ValidatorId>,
    /// Whether it is a validator's second node, which waits for the signer and is well without voting.
    pub standby: bool,
    /// The round of the open height.
    pub round: Round,
    /// Whether its signing record may lack votes of its validator.
    pub record_lost: bool,
    /// Null until the chain names a process for its validator, which takes protocol version 5.
    #[serde(default)]
    pub seat: Option<Seat>,
    pub earliest: Earliest,
    /// The newest gap in each kind of history that its retention keeps.
    pub history_gaps: Vec<HistoryGap>,
    /// The last height that is safely in its archive. Null for a node that has none.
    pub archived: Option<Height>,
    /// Why it cannot keep its archive, or what that has lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_trouble: Option<String>,
    /// The free room where its data is.
    pub disk_free_bytes: Option<u64>,
    /// The whole days until that is used up, at the rate of the last day. Null while it does not shrink.
    pub disk_days_left: Option<u64>,
}

/// What a node with no link to a voter tells its clients and its operator.
pub const STRANDED: &str = "the node has no link to a validator that votes among its peers, so it can \
    neither pass on payments nor tell how far the chain has got; `peers` in its config.toml must name one";

/// What a node tells them while a closed network gives it only headers.
pub const SHUT_OUT: &str = "the network is closed, and no peer knows this node's keys as a \
    validator's or a reader's. A follower needs the setting `reader`, or `keyturn key certify`. A \
    validator that has missed a late-key window runs `keyturn key replace` and `keyturn key claim` \
    with `--node` and the URL of another validator's node";

/// The process that may sign for a validator, as of the node's last block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Seat {
    /// The id that the process drew at its start.
    pub id: String,
    /// The first height that belongs to it.
    pub since: Height,
    /// Whether it is this node, or this node's signer.
    pub own: bool,
}

/// The height from which on a node holds all data of a kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Earliest {
    /// Headers, seals and handovers. They are never pruned, so this is 1 once the node has checked
    /// the whole past.
    pub headers: Height,
    /// Each block's own certificate.
    pub certificates: Height,
    /// Bodies, with the index behind lookups of transfers and statements, on its disk or in its archive.
    pub bodies: Height,
    /// Bodies on its own disk.
    pub local_bodies: Height,
}

/// Heights of which a node should hold some kind of data, and does not.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryGap {
    pub kind: HistoryKind,
    /// More may be missing below.
    pub from: Height,
    pub to: Height,
    pub remedy: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryKind {
    Headers,
    Bodies,
    Certificates,
    GenesisAccounts,
}

/// The answer of a probe that passes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    pub ok: bool,
}
