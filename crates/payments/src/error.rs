//! Why payments were not read, drafted, signed or sent.

use std::fmt::Display;

use keyturn_files::FileError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A file or a value cannot be used.
    #[error("{0}")]
    BadInput(String),
    /// Another payment has one of the references.
    #[error("{0}")]
    Conflict(String),
    /// A draft's payment has been made.
    #[error("{0}")]
    Made(String),
    /// A row may have been paid under another reference.
    #[error("{0}")]
    Duplicate(String),
    /// A dated account has paid under one of the references with another creation time.
    #[error("{0}")]
    Reused(String),
    /// The chain has rejected a payment, or would.
    #[error("{0}")]
    Rejected(String),
    /// The chain's rules do not allow what is asked.
    #[error("{0}")]
    Refused(String),
    /// The sender's account is frozen.
    #[error("{0}")]
    Frozen(String),
    /// The signer cannot show that a draft is unpaid.
    #[error("{0}")]
    Unchecked(String),
    /// The account has sent an order since the draft was made.
    #[error("{0}")]
    Voided(String),
    /// The draft's last valid height is past.
    #[error("{0}")]
    Expired(String),
    /// A dated account's payment has had no outcome, and can get none.
    #[error("{0}")]
    TooOld(String),
    /// Nothing proves yet whether the draft will take effect.
    #[error("{0}")]
    Undecided(String),
    /// The answer is in blocks that no node has.
    #[error("{0}")]
    Pruned(String),
    #[error("{0}")]
    MissingKey(String),
    #[error("{0}")]
    TooFewSignatures(String),
    /// A token or a signer did not sign.
    #[error("{0}")]
    Unsigned(String),
    #[error("cannot look up the sender")]
    Sender(#[source] keyturn_client::Error),
    #[error(
        "cannot search for earlier attempts; name a node that keeps all bodies, or has an archive"
    )]
    Search(#[source] keyturn_client::Error),
    #[error(transparent)]
    Client(#[from] keyturn_client::Error),
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        Self::bad_input(error)
    }
}

impl Error {
    pub(crate) fn bad_input(cause: impl Display) -> Self {
        Self::BadInput(cause.to_string())
    }

    /// The failure of a search for earlier attempts. It has the remedy if nodes have pruned them.
    pub fn of_search(error: keyturn_client::Error) -> Self {
        if error.is_pruned() { Self::Search(error) } else { Self::Client(error) }
    }

    /// The failure of a look-up of the sender's account or keys.
    pub fn of_sender(error: keyturn_client::Error) -> Self {
        match error {
            keyturn_client::Error::MissingKey(_) | keyturn_client::Error::File(_) => error.into(),
            _ => Self::Sender(error),
        }
    }

    /// A `snake_case` name of the cause, for scripts.
    pub fn code(&self) -> String {
        match self {
            Self::BadInput(_) => "bad_input",
            Self::Conflict(_) => "conflict",
            Self::Made(_) => "exists",
            Self::Duplicate(_) => "duplicate",
            Self::Reused(_) => "reused",
            Self::Rejected(_) => "rejected",
            Self::Refused(_) => "refused",
            Self::Frozen(_) => "frozen",
            Self::Unchecked(_) => "unchecked",
            Self::Voided(_) => "voided",
            Self::Expired(_) => "expired",
            Self::TooOld(_) => "too_old",
            Self::Undecided(_) => "undecided",
            Self::Pruned(_) => "pruned",
            Self::MissingKey(_) => "missing_key",
            Self::TooFewSignatures(_) => "too_few_signatures",
            Self::Unsigned(_) => "unsigned",
            Self::Sender(error) | Self::Search(error) | Self::Client(error) => return error.code(),
        }
        .to_owned()
    }
}
