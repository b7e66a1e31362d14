//! Drops the signatures of old transfers, by writing their epochs' bodies anew.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Body, Epochs, Height, Witnesses, decode};
use keyturn_crypto::Hash;
use keyturn_storage::damaged;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::Bodies;
use crate::frame::{Preamble, is_damage};
use crate::frame_file::FrameFile;
use crate::small_files::ValueFile;

/// The bytes of bodies that one step reads.
const STEP_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub(crate) struct SignaturePruner {
    epochs: Epochs,
    file: ValueFile<Noted>,
    /// As in [`Noted`], for readers that must not wait for a step.
    kept_from: AtomicU64,
    work: Mutex<Work>,
}

/// If this is lost, the epochs are only looked through again.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct Noted {
    /// No body from this height on is pruned.
    kept_from: Height,
    done_epochs: Vec<Range<u64>>,
}

#[derive(Debug)]
struct Work {
    done_epochs: RangeSet<u64>,
    begun: Option<Rewrite>,
}

/// An epoch's new file, which has the bodies below `next`.
#[derive(Debug)]
struct Rewrite {
    epoch: u64,
    next: Height,
    draft: FrameFile,
}

enum Step {
    Unfinished,
    Rewritten,
    /// Before protocol version 3, a body's contents need its signatures.
    NotPrunable,
    /// A body is damaged. The epoch is begun again once it is whole.
    Interrupted,
}

impl SignaturePruner {
    pub fn open(data: &Path, network: Hash, epochs: Epochs) -> io::Result<Self> {
        let file = ValueFile::new(data.join("signatures.cache"), Preamble::new(*b"sigs", network));
        let noted: Noted = file.read_or_default()?;
        let work = Work { done_epochs: noted.done_epochs.into_iter().collect(), begun: None };
        Ok(Self { epochs, file, kept_from: noted.kept_from.0.into(), work: Mutex::new(work) })
    }

    /// A height from which on no body is pruned.
    pub fn kept_from(&self) -> Height {
        Height(self.kept_from.load(Ordering::Relaxed))
    }

    /// Does a bounded part of pruning the whole epochs below `keep_from`. Returns whether more waits.
    pub fn advance(&self, bodies: &Bodies, keep_from: u64) -> io::Result<bool> {
        let mut work = self.work.lock();
        let mut due = bodies.whole_epochs();
        due.remove(keep_from..u64::MAX);
        work.done_epochs.iter().for_each(|done| due.remove(done.clone()));
        if let Some(gone) = work.begun.take_if(|begun| !due.contains(&begun.epoch)) {
            bodies.discard_draft(gone.epoch);
        }
        let mut rewrite = match (work.begun.take(), due.first()) {
            (Some(begun), _) => begun,
            (None, Some(&Range { start: epoch, .. })) => Rewrite {
                epoch,
                next: self.epochs.first_header(epoch),
                draft: bodies.draft(epoch)?,
            },
            (None, None) => return Ok(false),
        };
        let epoch = rewrite.epoch;
        match self.copy_some(bodies, &mut rewrite)? {
            Step::Unfinished => {
                work.begun = Some(rewrite);
                return Ok(true);
            }
            Step::Interrupted => {
                bodies.discard_draft(epoch);
                return Ok(false);
            }
            Step::NotPrunable => bodies.discard_draft(epoch),
            Step::Rewritten => {
                rewrite.draft.sync()?;
                self.kept_from.fetch_max(rewrite.next.0, Ordering::Relaxed);
                bodies.publish_draft(epoch)?;
            }
        }
        work.done_epochs.insert(epoch..epoch + 1);
        let done_epochs = work.done_epochs.iter().cloned().collect();
        self.file.write(&Noted { kept_from: self.kept_from(), done_epochs }).map(|()| true)
    }

    fn copy_some(&self, bodies: &Bodies, rewrite: &mut Rewrite) -> io::Result<Step> {
        let mut read_bytes = 0;
        while rewrite.next <= self.epochs.last(rewrite.epoch) {
            if read_bytes >= STEP_BYTES {
                return Ok(Step::Unfinished);
            }
            let bytes = match bodies.bytes(rewrite.next) {
                Ok(Some(bytes)) => bytes,
                Err(error) if !is_damage(&error) => return Err(error),
                _ => return Ok(Step::Interrupted),
            };
            let mut body: Body = decode(&bytes).map_err(damaged)?;
            if body.witnesses == Witnesses::Inline {
                return Ok(Step::NotPrunable);
            }
            body.prune_witnesses();
            rewrite.draft.append(rewrite.next.0, &body)?;
            (rewrite.next, read_bytes) = (rewrite.next.next(), read_bytes + bytes.len());
        }
        Ok(Step::Rewritten)
    }
}
