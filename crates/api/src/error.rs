//! Errors.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The cause of an error, for programs.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request, or a transfer in it, cannot be decoded, or the request has an unknown parameter.
    Malformed,
    /// The signatures are not those of the signer's current keys.
    Forged,
    /// The transfer's last valid height has passed with no outcome. Sign it anew with the same
    /// reference.
    Expired,
    /// The transfer's last valid height is further ahead than the window allows. Sign it anew with the
    /// same reference.
    BeyondWindow,
    /// The sender has no account.
    UnknownSender,
    /// The ledger would drop or refuse this control message, or the message would leave no way to
    /// change the members.
    Refused,
    /// There was no such route, block, account, transfer or validator when the request arrived.
    NotFound,
    /// The route does not take this method.
    MethodNotAllowed,
    /// The request took too long to arrive.
    Timeout,
    /// Another payment holds the reference.
    Conflict,
    /// The control message's sequence number or suite is no longer current: read `/v1/schedule`, and
    /// sign again. Or a payment of the bulk had its outcome too long ago: sign the bulk again without
    /// that payment.
    Stale,
    /// This node does not hold the data. Ask another.
    Pruned,
    /// The request, or a transfer in it, is larger than the limits allow.
    TooLarge,
    /// The node is overloaded, and has not taken the request, or this transfer of it. Send it again
    /// later, or to another node.
    Busy,
    /// The node failed, for example to read its disk. Ask another.
    Internal,
    /// The node is behind the chain. Ask another.
    CatchingUp,
    /// The node sees no commits, or cannot confirm that it has the newest block. Ask another.
    Stalled,
    /// No outcome came in time. One still may: send the same bytes again.
    Undecided,
    /// The validators have frozen accounts with the sender's kind of keys, or its issuer has locked it.
    Frozen,
    /// The claim's account is not frozen, or no proposal in force grants it these keys.
    NotGranted,
    /// A bulk or a claim came before protocol version 3.
    NeedsVersion3,
    /// A joint account, a long order or a signature on a digest came before protocol version 4.
    NeedsVersion4,
    /// Only under protocol version 4: the long order is not its sender's next, or a rejected attempt
    /// still holds its reference. It has had no outcome. A node that has pruned a block in which it
    /// could have had one says `pruned` instead.
    OutOfTurn,
    /// A memo, a `created`, a cancellation, a dated account or a long order without `after` came before
    /// protocol version 5.
    NeedsVersion5,
    /// The order has an `after`, so no block takes it from protocol version 5 on.
    AfterRetired,
    /// The order has a `created`, and is no payment of a dated account.
    NotDated,
    /// The payment's `created` is at or below its sender's floor, so no attempt at it takes effect any
    /// more. An earlier attempt may have, in a block that this node lacks.
    TooOld,
    /// The payment's `created` is too far ahead of the blocks' time. Send the same bytes again later.
    CreatedAhead,
    /// The sender has used as many lasting references as it may in this epoch. Send the same bytes
    /// again later.
    LastingLimit,
    /// The issuer has stopped debits from the sender's account. The same bytes can take effect once the
    /// account is reinstated.
    Suspended,
    /// Another member of the atomic bulk has a used reference or is refused. That member's own result
    /// says which.
    BrokenBulk,
    /// A message, a deadline, a bulk of holds, a change of the register or a lock came before protocol
    /// version 7.
    NeedsVersion7,
    /// The message is not sealed to a key that its receiver has now. Read the register, and seal it anew
    /// under the same reference.
    StaleMessageKey,
    /// The sender has all the open holds for which there is room. Send the same bytes again later.
    NoRoomForHold,
    /// The network is closed, and this is not for the caller to see. The status is 401 if the request
    /// has no valid token: get one for a pass, and ask again.
    NotPermitted,
}

impl ErrorCode {
    /// The HTTP status of an answer that holds only this error.
    pub fn status(self) -> u16 {
        match self {
            Self::Malformed
            | Self::Forged
            | Self::Expired
            | Self::BeyondWindow
            | Self::UnknownSender
            | Self::Refused
            | Self::Frozen
            | Self::BrokenBulk
            | Self::Suspended
            | Self::NotGranted
            | Self::NeedsVersion3
            | Self::NeedsVersion4
            | Self::OutOfTurn
            | Self::NeedsVersion5
            | Self::NeedsVersion7
            | Self::StaleMessageKey
            | Self::NoRoomForHold
            | Self::AfterRetired
            | Self::NotDated
            | Self::CreatedAhead
            | Self::LastingLimit => 400,
            Self::NotPermitted => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::Timeout => 408,
            Self::Conflict | Self::Stale => 409,
            Self::Pruned | Self::TooOld => 410,
            Self::TooLarge => 413,
            Self::Busy => 429,
            Self::Internal => 500,
            Self::CatchingUp | Self::Stalled => 503,
            Self::Undecided => 504,
        }
    }

    /// Whether the cause lies with the node, so that the same request may succeed later or elsewhere.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Timeout | Self::Pruned | Self::Busy) || self.status() >= 500
    }

    pub fn because(self, message: impl ToString) -> ApiError {
        ApiError { code: self, message: message.to_string() }
    }
}

#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// The cause, for people.
    pub message: String,
}

/// The body of every answer whose status is not 200.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: ApiError,
}
