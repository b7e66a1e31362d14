//! Why a command failed: a message for people and a stable code for scripts.

use std::fmt::Display;

use keyturn_chain::{Distrust, Rejection};

pub type Result<T, E = anyhow::Error> = std::result::Result<T, E>;

/// The code of a wrong command line, which alone exits with status 2.
pub const USAGE: &str = "usage";
/// The code of a file or value that cannot be used.
pub const BAD_INPUT: &str = "bad_input";
pub const TIMEOUT: &str = "timeout";

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Coded {
    code: String,
    message: String,
}

/// An error with a `snake_case` code. Context that is added later keeps the code.
pub fn failure(code: &str, message: impl Display) -> anyhow::Error {
    Coded { code: code.to_owned(), message: message.to_string() }.into()
}

pub trait WithCode<T> {
    /// Gives the error a `snake_case` code.
    fn code(self, code: &str) -> Result<T>;
}

impl<T, E: Into<anyhow::Error>> WithCode<T> for Result<T, E> {
    fn code(self, code: &str) -> Result<T> {
        self.map_err(|error| failure(code, format_args!("{:#}", error.into())))
    }
}

/// The code that `error` was given, or else the one that its type implies.
pub fn code_of(error: &anyhow::Error) -> String {
    if let Some(coded) = error.downcast_ref::<Coded>() {
        coded.code.clone()
    } else if let Some(error) = error.downcast_ref::<keyturn_client::Error>() {
        error.code()
    } else if let Some(error) = error.downcast_ref::<keyturn_payments::Error>() {
        error.code()
    } else if error.is::<Rejection>() || error.is::<Distrust>() {
        "invalid".to_owned()
    } else if error.is::<std::io::Error>() {
        "io".to_owned()
    } else {
        "failed".to_owned()
    }
}
