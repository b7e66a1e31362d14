//! A payment's memo and creation time, as JSON shows them.

use keyturn_chain::Details;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Each field is left out if the order has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DetailsRecord {
    /// The payer's memo as text. A zero byte, and bytes that are not UTF-8, show as U+FFFD.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
    /// The memo's bytes, if `memo` does not show them exactly.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo_hex: Option<String>,
    /// When a dated account's payment was created, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<u64>,
}

impl From<&Details> for DetailsRecord {
    fn from(Details { created, memo }: &Details) -> Self {
        let bytes = memo.as_bytes();
        // Databases refuse text with a zero byte, so a stranger could stop a bank's booking with one.
        let text = String::from_utf8_lossy(bytes).replace('\0', "\u{fffd}");
        Self {
            memo_hex: (text.as_bytes() != bytes).then(|| hex::encode(bytes)),
            memo: (!memo.is_empty()).then_some(text),
            created: *created,
        }
    }
}
