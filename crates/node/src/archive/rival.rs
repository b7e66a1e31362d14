//! Tells another certified history in the archive from damage, which a node may write over.
//!
//! Validators that have all lost their blocks can certify other ones. The archive then has the only
//! copy of the first.

use std::io;

use keyturn_archive::is_loss;
use keyturn_storage::Proofs;

use super::epoch::Copier;

/// The kind of the error for another history.
pub const RIVAL: io::ErrorKind = io::ErrorKind::AlreadyExists;

impl Copier {
    /// Fails if the archive's history has parted from the node's at `epoch` or before. Only the epoch
    /// in which two histories part is sure to have the same committee in both, so this looks for that.
    pub fn require_same_history(&self, epoch: u64) -> io::Result<()> {
        for epoch in (0..=epoch).rev() {
            let found = match self.archive.intact_run(epoch) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                Err(error) if is_loss(&error) => continue,
                found => found?,
            };
            let Some(own) = self.store.header_run(epoch)? else { break };
            let agrees = own.headers.iter().zip(&found.headers).all(|(own, found)| own == found);
            if agrees && own.parent == found.parent {
                break;
            }
            if found.verify(&self.schedule_of(epoch)?).is_ok() {
                return Err(io::Error::new(
                    RIVAL,
                    format!(
                        "the archive holds another certified history of epoch {epoch} than this node, so \
                     the node writes nothing there. To go on with the archive's, move data/ aside \
                     and run `keyturn restore`. To go on with the node's, give it another archive"
                    ),
                ));
            }
        }
        Ok(())
    }
}
