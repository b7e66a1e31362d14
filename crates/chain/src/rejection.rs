//! Why evidence is refused.

use keyturn_crypto::{KeyError, ProtocolVersion, Scheme, SignatureError, Suite};

use crate::{FORMAT_VERSION, Height, ValidatorId, Weight};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("malformed encoding: {0}")]
    Malformed(String),
    #[error("format version {0} is unknown; this build reads version {FORMAT_VERSION}")]
    UnknownFormat(u16),
    #[error("protocol version {0} is unknown to this build; upgrade it")]
    UnknownVersion(ProtocolVersion),
    #[error("invalid genesis: {0}")]
    Genesis(String),
    #[error("validator {0} is not in the committee")]
    UnknownSigner(ValidatorId),
    #[error("validator {0} lacks a key of the scheduled suite")]
    UnkeyedSigner(ValidatorId),
    #[error("validator {0} is repeated or out of order")]
    RepeatedSigner(ValidatorId),
    #[error("validator {0}: {1}")]
    Signature(ValidatorId, SignatureError),
    #[error("validator {0}: {1}")]
    Key(ValidatorId, KeyError),
    #[error("weight {weight} of {total} is not more than two thirds")]
    NoQuorum { weight: Weight, total: Weight },
    #[error("the certificate is not of the kind, height or block that it must be")]
    WrongStatement,
    #[error("the header at height {0} names a committee that the schedule does not assign to it")]
    WrongCommittee(Height),
    #[error("height {0} is before the first committee that is trusted")]
    BeforeSchedule(Height),
    #[error("invalid committee: {0}")]
    Committee(&'static str),
    #[error("the suite may not go from {0} to {1}: a step adds one scheme or drops one")]
    RatchetStep(Suite, Suite),
    #[error("the suite may not go from {0} to {1}: post-quantum strength never falls")]
    RatchetStrength(Suite, Suite),
    #[error("{0} is retired, and cannot return to the suite")]
    RetiredScheme(Scheme),
    #[error("invalid handover: {0}")]
    Handover(&'static str),
    #[error("the header at height {0} does not follow from the headers before it")]
    BrokenChain(Height),
    #[error("a certificate covers only blocks of its own epoch")]
    OtherEpoch,
    #[error("the Merkle path does not lead to the root")]
    Path,
    #[error("the block's contents do not match its header")]
    Contents,
    #[error("the state does not match the header")]
    State,
    #[error("invalid statement page: {0}")]
    StatementPage(&'static str),
}
