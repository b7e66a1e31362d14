//! Drops the signatures of old transfers, by writing their epochs' bodies anew.

use std::io;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Body, Epochs, Height, Witnesses, decode};
use keyturn_crypto::Hash;
use keyturn_storage::{damaged, without};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::{Bodies, ChainStore};
use crate::frame::{Preamble, is_damage};
use crate::frame_file::FrameFile;
use crate::small_files::ValueFile;

/// The bytes of bodies that one step reads.
const STEP_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub(crate) struct SignaturePruner {
    epochs: Epochs,
    file: ValueFile<Noted>,
    /// The epochs that were found [not prunable](Step::NotPrunable).
    unprunable: Mutex<RangeSet<u64>>,
    begun: Mutex<Option<Rewrite>>,
}

/// If this is lost, the epochs are only looked through again.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct Noted {
    /// No body from this height on was pruned when this was written. Only earlier releases read it.
    kept_from: Height,
    /// Earlier releases also named those that they had pruned.
    done_epochs: Vec<Range<u64>>,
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
    pub fn open(data: &Path, network: Hash, epochs: Epochs, bodies: &Bodies) -> io::Result<Self> {
        let file = ValueFile::new(data.join("signatures.cache"), Preamble::new(*b"sigs", network));
        let (noted, signed): (Noted, _) = (file.read_or_default()?, bodies.stock().signed);
        let is_signed = |epoch: &u64| signed.contains(&epochs.last(*epoch).0);
        let unprunable = noted.done_epochs.iter().cloned().flatten().filter(is_signed);
        let unprunable = RangeSet::from_iter(unprunable.map(|epoch| epoch..epoch + 1));
        let pruner =
            Self { epochs, file, unprunable: Mutex::new(unprunable), begun: Mutex::default() };
        // The signatures of a pruned epoch may come back, and it must not then pass for unprunable.
        if !pruner.unprunable.lock().iter().eq(&noted.done_epochs) {
            pruner.note(bodies)?;
        }
        Ok(pruner)
    }

    fn note(&self, bodies: &Bodies) -> io::Result<()> {
        let stock = bodies.stock();
        let kept_from = without(stock.bodies, stock.signed.iter()).last().map_or(0, |it| it.end);
        let done_epochs = self.unprunable.lock().iter().cloned().collect();
        self.file.write(&Noted { kept_from: Height(kept_from), done_epochs })
    }

    /// The whole epochs that have signatures to lose.
    pub fn prunable(&self, store: &ChainStore) -> RangeSet<u64> {
        let bodies = &store.0.bodies;
        let signed = &store.epochs_of(&bodies.stock().signed) & &bodies.whole_epochs();
        without(signed, self.unprunable.lock().iter())
    }

    /// Does a bounded part of pruning the epochs `due`. Returns whether more waits.
    pub fn advance(&self, bodies: &Bodies, due: &RangeSet<u64>) -> io::Result<bool> {
        let mut begun = self.begun.lock();
        if let Some(gone) = begun.take_if(|begun| !due.contains(&begun.epoch)) {
            bodies.discard_draft(gone.epoch);
        }
        let mut rewrite = match (begun.take(), due.first()) {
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
                *begun = Some(rewrite);
                return Ok(true);
            }
            Step::Interrupted => {
                bodies.discard_draft(epoch);
                return Ok(false);
            }
            Step::NotPrunable => {
                bodies.discard_draft(epoch);
                self.unprunable.lock().insert(epoch..epoch + 1);
            }
            Step::Rewritten => {
                rewrite.draft.sync()?;
                bodies.publish_draft(epoch)?;
            }
        }
        self.note(bodies).map(|()| true)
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
