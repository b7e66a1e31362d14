//! An object is right, lost, cold, or out of reach for now. The kind of an error says which.

use std::fmt::Display;
use std::io;

/// The kind of the error for an object in a class of storage that must be restored before a read.
pub const COLD: io::ErrorKind = io::ErrorKind::ResourceBusy;

/// The kind of the error for an object that the store keeps failing to give, while it answers for others.
pub(crate) const ROTTEN: io::ErrorKind = io::ErrorKind::NotSeekable;

/// The kind of the error for a store that says "try later", or that falls silent.
pub(crate) const AWAY: io::ErrorKind = io::ErrorKind::TimedOut;

/// Whether an object is absent or is not what was written.
pub fn is_loss(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof | ROTTEN)
}

pub fn is_cold(error: &io::Error) -> bool {
    error.kind() == COLD
}

pub(crate) fn is_absent(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}

pub(crate) fn damaged(name: &str, cause: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{name}: {cause}"))
}

pub(crate) fn absent(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} is absent"))
}

pub(crate) fn cut_short(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, format!("{name} is cut short"))
}

/// Turns "no such object" into `None`.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    (!result.as_ref().is_err_and(is_absent)).then_some(result).transpose()
}

/// Turns a [loss](is_loss) into `None`.
pub fn if_intact<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    (!result.as_ref().is_err_and(is_loss)).then_some(result).transpose()
}

/// Of the errors of two copies of one thing, the one that leaves more hope. So a thing counts as
/// lost only if every copy is.
pub(crate) fn most_hopeful(earlier: Option<io::Error>, later: io::Error) -> io::Error {
    let hope = |error: &io::Error| (!is_loss(error), !is_cold(error), !is_absent(error));
    earlier.filter(|earlier| hope(earlier) >= hope(&later)).unwrap_or(later)
}

/// The first of at least one copy that can be read.
pub(crate) fn first_good<T>(copies: impl IntoIterator<Item = io::Result<T>>) -> io::Result<T> {
    let mut failure = None;
    for copy in copies {
        match copy {
            Ok(copy) => return Ok(copy),
            Err(error) => failure = Some(most_hopeful(failure, error)),
        }
    }
    Err(failure.expect("there is a copy"))
}
