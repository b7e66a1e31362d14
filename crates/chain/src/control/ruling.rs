//! What becomes of a control message.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::ProtocolVersion;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The outcome of a control message that was not dropped. Each uses up the sequence number.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    Applied,
    /// What it asks for was already so.
    Unchanged,
    Refused(Refusal),
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("a scheme is outside the protocol version in force")]
    OutsideVersion,
    #[error("a key is malformed, or one for which anyone can sign")]
    WeakKey,
    #[error("a key is in use, or has been before")]
    DuplicateKey,
    #[error("a proof of possession is not valid")]
    BadProof,
    #[error("a key may be rotated only once an epoch")]
    RotatedThisEpoch,
    #[error("the keys are not the validator's, or not one for each scheme of the suite")]
    WrongKeys,
    #[error("the activation height is not the start of an epoch")]
    Unaligned,
    #[error("the activation height has passed")]
    PastHeight,
    #[error("the deadline is before the first height at which the proposal can activate")]
    EarlyDeadline,
    #[error("min_ready must be from 0.67 to 1")]
    MinReady,
    #[error("the proposal changes nothing")]
    NoChange,
    #[error("the ratchet refuses it: a step adds one scheme or drops one")]
    RatchetStep,
    #[error("the ratchet refuses it: post-quantum strength never falls")]
    RatchetStrength,
    #[error("the protocol version never falls")]
    VersionFalls,
    #[error("a validator is not in the committee, or is named twice")]
    BadMember,
    #[error("a weight is outside 1 to 2^40, or an operator's name is not 1 to 64 bytes of text")]
    BadTerms,
    #[error("a committee has at most 1,024 members, and from version 3 a proposal adds at most 16")]
    TooManyMembers,
    #[error("a proposal must add, remove or move less than a third of the weight")]
    TooMuchWeight,
    #[error("this validator's earlier proposal is approved and pending; cancel that one first")]
    ProposerBusy,
    #[error("a proposal has locked in, and nothing else can happen until it activates")]
    LockedIn,
    #[error("no such proposal is known")]
    UnknownProposal,
    #[error("the proposal is closed")]
    Closed,
    #[error("the next cut-off does not decide on that proposal and height")]
    NotDue,
    #[error("the late-key window is over for this validator, which now needs keys by proposal")]
    WindowClosed,
    #[error("only a step that adds a scheme has a late-key window")]
    NeedlessWindow,
    #[error(
        "a parameter is named twice or is out of range: a block takes 20 to 60,000 ms and 1 to 64 \
         MiB, at most 1,024 accounts are openers, and no limit on lasting references is 0"
    )]
    BadParameter,
    #[error("the block time and the block's size at most double or halve at a time")]
    TooLargeAStep,
    #[error("it would lower the total weight to under 4: first add a validator, or raise a weight")]
    TooLittleWeight,
    #[error(
        "an asset has at most 18 decimals, which never change, there are at most 1,024 assets, and \
         an issuer needs keys with which an account may be opened"
    )]
    BadAsset,
    #[error("an asset already has this code")]
    AssetExists,
    #[error("no asset has this code, and the first asset has another")]
    UnknownAsset,
    #[error("the scheme is retired, and cannot return")]
    RetiredScheme,
    #[error("the last post-quantum scheme cannot be retired: first add another to the suite")]
    LastScheme,
    #[error("the accounts of a post-quantum scheme are closed or frozen only once it is retired")]
    NotRetired,
    #[error("the suite has a scheme that signs too slowly for votes, and is only for accounts")]
    SlowScheme,
    #[error("the quotas of that limit on accounts would promise more room than is left")]
    Overbooked,
    #[error(
        "a reader to remove is not listed, one to add is listed already or has no valid name, or there \
         would be more than 256"
    )]
    BadReader,
}

/// Why a control message has no outcome and changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dropped {
    #[error("the control message is longer than 64 KiB")]
    Oversized,
    #[error("the validator is not in the committee")]
    UnknownValidator,
    #[error("the validator's next sequence number is {0}")]
    OutOfSequence(u64),
    #[error("the control message is not signed under the suite in force")]
    StaleSuite,
    #[error(
        "the validator lacks a key of the suite in force, so it may only register a scheme that it \
         has never registered"
    )]
    Unkeyed,
    #[error("the control message is not signed by the validator's keys in the committee")]
    BadSignature,
    #[error("this request needs protocol version {0}, which is not in force yet")]
    NeedsVersion(ProtocolVersion),
    #[error("the list of grants in force does not give this validator these keys, or it has keys")]
    NotGranted,
    #[error("the notice has expired, or would change nothing")]
    StaleNotice,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn the_last_refusal_of_each_released_version_keeps_its_tag() {
        let last = [Refusal::NotDue, Refusal::TooLargeAStep, Refusal::TooLittleWeight];
        assert_eq!(encode(&last), [22, 26, 27]);
    }

    #[test]
    fn refusals_keep_the_tags_of_the_specification() {
        use super::Refusal::{BadAsset, Overbooked, SlowScheme, TooLargeAStep, TooLittleWeight};
        let tags =
            crate::encode(&[TooLargeAStep, TooLittleWeight, BadAsset, SlowScheme, Overbooked]);
        assert_eq!(tags, [26, 27, 28, 34, 35]);
    }
}
