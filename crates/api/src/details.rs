//! A payment's memo and creation time, as JSON shows them.

use keyturn_chain::Details;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Each field is left out if the order has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DetailsRecord {
    /// The payer's memo as text. Bytes that are not UTF-8 show as U+FFFD.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
    /// The memo's bytes, if they are not UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo_hex: Option<String>,
    /// When a dated account's payment was created, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<u64>,
}

impl From<&Details> for DetailsRecord {
    fn from(Details { created, memo }: &Details) -> Self {
        let bytes = memo.as_bytes();
        Self {
            memo: (!memo.is_empty()).then(|| String::from_utf8_lossy(bytes).into_owned()),
            memo_hex: str::from_utf8(bytes).is_err().then(|| hex::encode(bytes)),
            created: *created,
        }
    }
}
