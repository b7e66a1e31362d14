//! The messages of other banks, as callers get them.

use keyturn_api::OutcomeKind;
use keyturn_chain::{AccountId, Amount, Reference};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct InboxAnswer {
    pub messages: Vec<InboxMessage>,
    /// Store it together with the messages, and give it with the next request.
    pub cursor: String,
    /// Whether the next request has more at once.
    pub more: bool,
}

/// The chain proves all its fields but `xml` and `sent_as`, which are its sender's word.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct InboxMessage {
    pub id: String,
    /// The other account. Null only for blocks that were skipped.
    #[schema(value_type = Option<String>)]
    pub from: Option<AccountId>,
    /// `pacs.008`, `pacs.004`, `camt.056` or `camt.029`. A `pacs.002` is the end of a credit transfer, and
    /// a `camt.053` a payment that came with no message.
    pub kind: String,
    /// A document with one transaction, whose `MsgId` or `Assgnmt/Id` is `id`. Null if it fails its checks.
    pub xml: Option<String>,
    /// Why it cannot be believed or read. With no `xml`, its `kind` is a guess.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
    /// The id that its sender gave the message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sent_as: Option<String>,
    /// The `id` of the credit transfer that it ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ends: Option<String>,
    /// Only `settled` has moved money to this account.
    pub outcome: Option<OutcomeKind>,
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    #[schema(value_type = Option<String>)]
    pub reference: Option<Reference>,
    /// Its block's time, in milliseconds since 1970.
    pub time: Option<u64>,
}

/// A message with its proofs, for `keyturn message verify`.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Disclosure {
    /// Such as `pacs.008`.
    pub kind: String,
    /// All of the message that its commitment covers, in the form that is hashed.
    pub content: String,
    /// In hex, as are the proof files.
    pub salt: String,
    /// Proves the order that has the commitment.
    pub receipt: String,
    /// Proves how its hold has ended. Null if it made none, or that is open.
    pub end: Option<String>,
}
