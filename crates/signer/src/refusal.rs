//! Why a signer refuses a request.

use std::{fmt, io};

use keyturn_crypto::Unsigned;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// The credential obtains no such thing.
    NotAllowed,
    /// The node is of another validator or network.
    WrongValidator,
    NoLease,
    UnknownKey,
    /// The statement could conflict with an earlier one.
    Guard,
    Token,
    Disk,
    Other,
}

/// An error that names its [`Reason`].
#[derive(Debug)]
pub struct Refused(Reason, String);

impl Reason {
    /// Each with its label in the metrics.
    pub const ALL: [(Self, &str); 8] = [
        (Self::NotAllowed, "not_allowed"),
        (Self::WrongValidator, "wrong_validator"),
        (Self::NoLease, "no_lease"),
        (Self::UnknownKey, "unknown_key"),
        (Self::Guard, "guard"),
        (Self::Token, "token"),
        (Self::Disk, "disk"),
        (Self::Other, "other"),
    ];

    pub fn because(self, cause: impl fmt::Display) -> Refused {
        Refused(self, format!("{cause:#}"))
    }

    pub fn of(error: &anyhow::Error) -> Self {
        match error.downcast_ref() {
            Some(&Refused(reason, _)) => reason,
            None if error.is::<keyturn_consensus::Refusal>() => Self::Guard,
            None if error.is::<Unsigned>() => Self::Token,
            None if error.is::<io::Error>() => Self::Disk,
            None => Self::Other,
        }
    }
}

impl fmt::Display for Refused {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.1)
    }
}

impl std::error::Error for Refused {}
