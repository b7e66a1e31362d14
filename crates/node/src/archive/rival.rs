//! Tells another certified history in the archive from damage, which a node may write over.
//!
//! Validators that have all lost their blocks can certify other ones. The archive then has the only
//! copy of the first.

use std::io;

use keyturn_archive::{Kind, is_loss};
use keyturn_chain::{Body, HeaderRun};
use keyturn_storage::Proofs;

use super::epoch::Copier;
use super::identity::ANOTHER_ARCHIVE;

/// The kind of the error for another history, and for one that may be another.
pub const RIVAL: io::ErrorKind = io::ErrorKind::AlreadyExists;

/// What is known of an epoch in the archive, apart from its headers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Prior {
    /// The node has seen its own history there, in this epoch or in a later one.
    Own,
    /// The archive has had blocks of it, which may be anyone's.
    Filled,
    /// If it has no headers, nobody has finished uploading it.
    New,
}

impl Copier {
    /// Fails if the archive's history has parted from the node's at `epoch` or before, or if damage
    /// hides whether it has. Only the epoch in which two histories part is sure to have the same
    /// committee in both, so this looks for that. Says whether the node had the headers to compare.
    pub fn require_same_history(&self, epoch: u64, prior: Prior) -> io::Result<bool> {
        for at in (0..=epoch).rev() {
            let Some(own) = self.store.header_run(at)? else { return Ok(false) };
            let is_new = (at, prior) == (epoch, Prior::New);
            let found = match self.archive.run(at) {
                Ok(found) => found,
                Err(error) if !is_loss(&error) => return Err(error),
                Err(error) if is_new && error.kind() == io::ErrorKind::NotFound => break,
                Err(_) if prior == Prior::Own || self.has_bodies_of(&own)? => break,
                Err(error) => {
                    let cause = format!(
                        "the node cannot tell whether epoch {at} in the archive is of its own \
                         history, so it writes nothing there: {error}. Put that object back from a \
                         copy, or {ANOTHER_ARCHIVE}"
                    );
                    return Err(io::Error::new(RIVAL, cause));
                }
            };
            let agrees = own.headers.iter().zip(&found.headers).all(|(own, found)| own == found);
            if agrees && own.parent == found.parent {
                break;
            }
            if found.verify(&self.schedule_of(at)?).is_ok() {
                let cause = format!(
                    "the archive holds another certified history of epoch {at} than this node, so \
                     the node writes nothing there. To go on with the archive's, move data/ aside \
                     and run `keyturn restore`. To go on with the node's, {ANOTHER_ARCHIVE}"
                );
                return Err(io::Error::new(RIVAL, cause));
            }
        }
        Ok(true)
    }

    /// Whether the archive has the body of each of these blocks. A body has its proposer's clock, so
    /// another history has other ones, even with no payments.
    fn has_bodies_of(&self, own: &HeaderRun) -> io::Result<bool> {
        let has_all =
            self.archive.series(Kind::Bodies, own.epoch).items().and_then(|mut bodies| {
                for header in &own.headers {
                    let body: Option<Body> = bodies.next().transpose()?;
                    if body.is_none_or(|body| body.contents().hash() != header.contents) {
                        return Ok(false);
                    }
                }
                Ok(true)
            });
        has_all.or_else(|error| if is_loss(&error) { Ok(false) } else { Err(error) })
    }
}
