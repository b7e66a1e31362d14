//! Accounts and their statements.

use keyturn_chain::{
    AccountId, AccountKind, AccountProof, Amount, Entry, Header, Height, Reason, Reference, Role,
    StatementPage, TransferId,
};
use keyturn_crypto::{Hash, Suite};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{DetailsRecord, Encoded, OutcomeKind};

/// An account, as the block at `height` left it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountRecord {
    #[schema(value_type = String)]
    pub id: AccountId,
    #[schema(value_type = String)]
    pub balance: Amount,
    pub height: Height,
    /// That block's time, in milliseconds since 1970.
    #[serde(default)]
    pub time: u64,
    /// The suite of its current keys.
    #[schema(value_type = String)]
    pub suite: Suite,
    /// Whether the chain drops what those keys sign, since none is post-quantum. It still receives.
    #[serde(default)]
    pub frozen: bool,
    /// How the chain refuses a repeat from protocol version 5 on.
    #[serde(default)]
    pub kind: AccountKind,
    /// For a dated account: the next block drops each payment that was created at or before this
    /// time, in milliseconds since 1970.
    #[serde(default)]
    pub floor: Option<u64>,
    /// The number of entries in its statement.
    pub entries: u64,
    #[schema(value_type = String)]
    pub proof: Encoded<AccountProof>,
    /// The header that the proof leads to. Null at height 0.
    #[schema(value_type = Option<String>)]
    pub header: Option<Encoded<Header>>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The first height of the range. The default is 0.
    pub from: Option<Height>,
    /// The last height of the range, which must be committed. The default is the node's newest.
    pub to: Option<Height>,
    /// The page ends with the block in which it reaches this many entries. At most 1,000.
    pub limit: Option<u32>,
    /// The account's running hash before `from`. With it, the node needs no block from before then.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub hash_before: Option<Hash>,
    /// Answer also if the node cannot confirm that it has the newest block, as in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StateQuery {
    /// Answer also if the node cannot confirm that it has the newest block, as in a halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StandingsQuery {
    /// Up to 100 accounts' ids, with commas between them.
    pub ids: String,
}

impl StandingsQuery {
    /// So many fit the 8 KB that proxies usually allow a request's first line.
    pub const MAX_IDS: usize = 100;
}

/// Those of some receivers that a payer should know about. It is the node's word, with no proof.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Standings {
    /// These have no account.
    #[schema(value_type = Vec<String>)]
    pub unknown: Vec<AccountId>,
    /// These can only receive.
    #[schema(value_type = Vec<String>)]
    pub frozen: Vec<AccountId>,
}

/// All of an account's entries from the height `from` through the height `through`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementRecord {
    pub from: Height,
    pub through: Height,
    /// The `from` of the next page, or null if this page ends the range.
    pub next: Option<Height>,
    #[schema(value_type = String)]
    pub opening_balance: Amount,
    #[schema(value_type = String)]
    pub closing_balance: Amount,
    pub entries: Vec<EntryRecord>,
    /// Evidence for its header completes this proof.
    #[schema(value_type = String)]
    pub page: Encoded<StatementPage>,
}

/// What one transfer did to one account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EntryRecord {
    pub height: Height,
    #[schema(value_type = String)]
    pub transfer: TransferId,
    #[schema(value_type = String)]
    pub reference: Reference,
    pub role: Role,
    #[schema(value_type = String)]
    pub counterparty: AccountId,
    /// As ordered. It moved only if the transfer settled.
    #[schema(value_type = String)]
    pub amount: Amount,
    pub outcome: OutcomeKind,
    pub reason: Option<Reason>,
    /// The balance after this entry.
    #[schema(value_type = String)]
    pub balance: Amount,
    #[serde(flatten)]
    pub details: DetailsRecord,
}

impl From<&Entry> for EntryRecord {
    fn from(entry: &Entry) -> Self {
        let Entry { height, transfer, reference, role, counterparty, amount, balance, .. } = *entry;
        let (outcome, reason) = OutcomeKind::split(entry.outcome);
        let details = (&entry.details).into();
        Self {
            height,
            transfer,
            reference,
            role,
            counterparty,
            amount,
            outcome,
            reason,
            balance,
            details,
        }
    }
}

/// All money, by the suite of the keys that hold it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Supply {
    pub height: Height,
    #[schema(value_type = String)]
    pub total: Amount,
    /// The part that rests on keys with no post-quantum strength.
    #[schema(value_type = String)]
    pub classical: Amount,
    pub suites: Vec<Holding>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    #[schema(value_type = String)]
    pub suite: Suite,
    pub accounts: u64,
    #[schema(value_type = String)]
    pub balance: Amount,
}
