//! Tells another certified history in the archive from damage, which a node may write over.
//!
//! Validators that have all lost their blocks can certify other ones. The archive then has the only
//! copy of the first.

use std::io;
use std::io::ErrorKind::{NotFound, UnexpectedEof};

use keyturn_archive::{Kind, is_loss, is_unreadable};
use keyturn_chain::{Body, HeaderRun};
use keyturn_storage::Proofs;

use super::epoch::Copier;
use super::identity::ANOTHER_ARCHIVE;

/// The kind of the error for another history, and for one that may be another.
pub const RIVAL: io::ErrorKind = io::ErrorKind::AlreadyExists;

/// What is known of an epoch in the archive, apart from its headers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Prior {
    /// The node has seen its own history there, in this epoch or in a later one. A copy of the
    /// archive that went another way may have taken its place since.
    Own,
    /// The archive has had blocks of it, which may be anyone's.
    Filled,
    /// If it has no headers, nobody has finished uploading it.
    New,
}

/// How the archive's bodies of an epoch compare with the node's headers, up to the first damage.
/// A body has its proposer's clock, so another history has other ones, even with no payments.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bodies {
    AllOwn,
    /// They end early, and there may be none.
    FewerOwn,
    Damaged,
    Other,
}

pub fn agree(own: &HeaderRun, found: &HeaderRun) -> bool {
    own.parent == found.parent && own.headers.iter().zip(&found.headers).all(|(a, b)| a == b)
}

impl Copier {
    /// Fails if the archive's history has parted from the node's at `epoch` or before, or if damage
    /// hides whether it has. Only the epoch in which two histories part is sure to have the same
    /// committee in both, so this looks for that. Says whether the node had the headers to compare.
    pub fn require_same_history(&self, epoch: u64, prior: Prior) -> io::Result<bool> {
        // An epoch with no headers yet must still follow those of the one before, if they can be read.
        let mut is_before_new = false;
        for at in (0..=epoch).rev() {
            let may_be_lost = std::mem::take(&mut is_before_new);
            let own = match self.store.header_run(at) {
                Err(error) if may_be_lost && is_loss(&error) => break,
                own => own?,
            };
            let Some(own) = own else { return Ok(false) };
            let found = match self.archive.run(at) {
                Ok(found) => found,
                Err(error) if !is_loss(&error) => return Err(error),
                Err(loss) if may_be_lost && loss.kind() == NotFound => break,
                Err(_) if may_be_lost && self.compare_bodies(&own)? != Bodies::Other => break,
                Err(error) if (at, prior, error.kind()) == (epoch, Prior::New, NotFound) => {
                    is_before_new = true;
                    continue;
                }
                Err(loss) => match self.archive.intact_run(at) {
                    Ok(intact) if !agree(&own, &intact) => intact,
                    Err(error) if !is_loss(&error) => return Err(error),
                    _ if self.may_replace_lost(&own, &loss, prior)? => break,
                    _ => {
                        let cause = format!(
                            "the node cannot tell whether epoch {at} in the archive is of its own \
                             history, so it writes nothing there: {loss}. Put that object back \
                             from a copy, or {ANOTHER_ARCHIVE}"
                        );
                        return Err(io::Error::new(RIVAL, cause));
                    }
                },
            };
            if agree(&own, &found) {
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

    /// Whether `own` may take the place of headers that the archive does not give. Those that the store
    /// cannot read may be intact, so for them only what the archive shows just now counts.
    fn may_replace_lost(
        &self,
        own: &HeaderRun,
        loss: &io::Error,
        prior: Prior,
    ) -> io::Result<bool> {
        let mut later = self.archive.numbers(Kind::Headers)?;
        later.retain(|&epoch| epoch > own.epoch);
        if self.first_readable_agrees(&later)? {
            return Ok(true);
        }
        let was_own = prior == Prior::Own && !is_unreadable(loss);
        let is_torn_end = loss.kind() == UnexpectedEof && later.is_empty();
        Ok(match self.compare_bodies(own)? {
            Bodies::AllOwn => true,
            Bodies::FewerOwn => was_own || (is_torn_end && self.follows_own(own.epoch, prior)?),
            Bodies::Damaged => was_own,
            Bodies::Other => false,
        })
    }

    fn follows_own(&self, epoch: u64, prior: Prior) -> io::Result<bool> {
        epoch.checked_sub(1).map_or(Ok(true), |before| self.require_same_history(before, prior))
    }

    fn first_readable_agrees(&self, epochs: &[u64]) -> io::Result<bool> {
        for &epoch in epochs {
            let pair = self.store.header_run(epoch).and_then(|own| {
                own.map(|own| Ok((own, self.archive.intact_run(epoch)?))).transpose()
            });
            match pair {
                Err(error) if is_loss(&error) => {}
                pair => return Ok(pair?.is_some_and(|(own, found)| agree(&own, &found))),
            }
        }
        Ok(false)
    }

    fn compare_bodies(&self, own: &HeaderRun) -> io::Result<Bodies> {
        let read =
            self.archive.series(Kind::Bodies, own.epoch).items::<Body>().and_then(|mut all| {
                for header in &own.headers {
                    let Some(body) = all.next().transpose()? else { return Ok(Bodies::FewerOwn) };
                    if body.contents().hash() != header.contents {
                        return Ok(Bodies::Other);
                    }
                }
                Ok(Bodies::AllOwn)
            });
        read.or_else(|error| match error.kind() {
            NotFound | UnexpectedEof => Ok(Bodies::FewerOwn),
            _ if is_loss(&error) => Ok(Bodies::Damaged),
            _ => Err(error),
        })
    }
}
