//! Why a link ends.

use std::io;

use keyturn_chain::{Rejection, ValidatorId};
use keyturn_crypto::{Hash, SignatureError};

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("closed by the peer")]
    Closed,
    #[error("silent for too long")]
    Silent,
    #[error("another link to the same peer replaces it")]
    Replaced,
    #[error("it leads to a process that is linked already")]
    Redundant,
    #[error("it leads to this node itself")]
    Loop,
    #[error("TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("the peer has another genesis, with the hash {0}")]
    OtherGenesis(Hash),
    #[error("the peer names no protocol, so it runs no release from 0.3 on")]
    NoDialect,
    #[error("{0}")]
    Rejected(#[from] Rejection),
    #[error("a frame is of the unknown kind {0}")]
    UnknownFrame(u8),
    #[error("a message of {bytes} bytes or more is over the limit of {limit}")]
    TooLong { bytes: usize, limit: usize },
    #[error("hello must come first, and once")]
    OutOfTurn,
    #[error("data has come on a vote connection")]
    NotForVotes,
    #[error("its proof to be validator {0} fails: {1}")]
    BadProof(ValidatorId, SignatureError),
    #[error("there is no room for another {0}")]
    Full(&'static str),
    #[error("{0}")]
    Misbehaved(&'static str),
}

impl Fault {
    /// Whether this node turned the peer away, and the link did not just end.
    pub fn is_refusal(&self) -> bool {
        !matches!(
            self,
            Self::Io(_)
                | Self::Closed
                | Self::Silent
                | Self::Replaced
                | Self::Redundant
                | Self::Loop
        )
    }
}
