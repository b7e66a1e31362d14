//! A payment's memo and creation time, as JSON shows them.

use keyturn_chain::{Annex, Details, ReasonCode};
use keyturn_crypto::Hash;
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

/// What an order of protocol version 7 adds. Each field is left out if it has none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnnexRecord {
    /// To the sealed message that came with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub commitment: Option<Hash>,
    /// Why the hold was declined, such as `AC04`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reason_code: Option<ReasonCode>,
}

impl From<Option<Annex>> for AnnexRecord {
    fn from(annex: Option<Annex>) -> Self {
        match annex {
            Some(Annex::Message(hash)) => Self { commitment: Some(hash), ..Self::default() },
            Some(Annex::Declined(code)) => Self { reason_code: Some(code), ..Self::default() },
            None => Self::default(),
        }
    }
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
