//! Accounts and their statements.

use keyturn_chain::{AccountId, Amount, Height};
use keyturn_crypto::Suite;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// An account, as the block at `height` left it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountRecord {
    #[schema(value_type = String)]
    pub id: AccountId,
    #[schema(value_type = String)]
    pub balance: Amount,
    #[schema(value_type = u64)]
    pub height: Height,
    /// The suite of its current keys.
    #[schema(value_type = String)]
    pub suite: Suite,
    /// The number of entries in its statement.
    pub entries: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The first height of the range. The default is 0.
    #[param(value_type = Option<u64>)]
    pub from: Option<Height>,
    /// The last height of the range. The default is the node's last committed one.
    #[param(value_type = Option<u64>)]
    pub to: Option<Height>,
    /// The page ends with the block in which it reaches this many entries. At most 1,000.
    pub limit: Option<u32>,
}

/// All money, by the suite of the keys that hold it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Supply {
    #[schema(value_type = u64)]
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
