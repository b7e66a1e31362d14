//! Why data does not prove a block.

use std::fmt::Display;
use std::io;

use keyturn_api::ErrorCode;
use keyturn_archive::{is_cold, is_loss};
use keyturn_chain::{Height, Rejection};
use serde::{Deserialize, Serialize};

use crate::Failure;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// The source lacks the data. That says nothing against the block.
    #[error("missing data")]
    Missing,
    /// The source may have the data, and has not given it for now.
    #[error("the source is unavailable")]
    Unavailable,
    #[error("bad data")]
    Bad,
    /// The data is of a format or protocol version that this build does not know.
    #[error("unsupported version")]
    Unsupported,
    /// The auditor's own machine has failed, so there is no verdict.
    #[error("the audit cannot go on")]
    Aborted,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{problem}: {cause}")]
pub struct Fault {
    pub problem: Problem,
    pub cause: String,
}

impl Fault {
    pub fn missing(cause: impl Display) -> Self {
        Self { problem: Problem::Missing, cause: cause.to_string() }
    }

    pub fn bad(cause: impl Display) -> Self {
        Self { problem: Problem::Bad, cause: cause.to_string() }
    }

    /// Names the thing that has the fault.
    pub(crate) fn of(self, what: impl Display) -> Self {
        Self { cause: format!("{what}: {}", self.cause), ..self }
    }

    /// Makes it the reason why `height` is not proved.
    pub(crate) fn at(self, height: Height) -> Failure {
        Failure { first_bad_height: height, problem: self.problem, reason: self.to_string() }
    }
}

impl From<Rejection> for Fault {
    fn from(rejection: Rejection) -> Self {
        let problem = match rejection {
            Rejection::UnknownFormat(_) | Rejection::UnknownVersion(_) => Problem::Unsupported,
            _ => Problem::Bad,
        };
        Self { problem, cause: rejection.to_string() }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        let problem = match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput => Problem::Bad,
            io::ErrorKind::Unsupported => Problem::Unsupported,
            _ if is_loss(&error) || is_cold(&error) => Problem::Missing,
            _ => Problem::Unavailable,
        };
        Self { problem, cause: error.to_string() }
    }
}

impl From<keyturn_client::Error> for Fault {
    fn from(error: keyturn_client::Error) -> Self {
        match error {
            keyturn_client::Error::BadAnswer { .. } => Self::bad(error),
            _ if error.is_pruned() || error.api_code() == Some(ErrorCode::NotFound) => {
                Self::missing(error)
            }
            _ => Self { problem: Problem::Unavailable, cause: error.to_string() },
        }
    }
}
