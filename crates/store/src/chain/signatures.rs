//! Drops the signatures of old transfers, by writing their epochs' bodies anew.
//!
//! An epoch may wait long for its turn, and its draft may take long to write. If its release has
//! ended by then, the finished draft waits for another.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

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
/// This many finished drafts may wait, so a lost archive or keeper costs little room.
const MAX_WAITING: usize = 4;
/// After this long, the oldest of so many makes room for another.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug)]
pub(crate) struct SignaturePruner {
    epochs: Epochs,
    file: ValueFile<Noted>,
    /// The epochs that were found [not prunable](Step::NotPrunable).
    unprunable: Mutex<RangeSet<u64>>,
    begun: Mutex<Option<Rewrite>>,
    /// The epochs whose drafts are finished and synced, and since when.
    waiting: Mutex<VecDeque<(u64, Instant)>>,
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
        let pruner = Self {
            epochs,
            file,
            unprunable: Mutex::new(unprunable),
            begun: Mutex::default(),
            waiting: Mutex::default(),
        };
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

    /// Does a bounded part of pruning those of the epochs `due` that were once `released`. Returns
    /// whether more waits. `take_release` has the last word, just before an epoch's signatures go.
    pub fn advance(
        &self,
        bodies: &Bodies,
        due: &RangeSet<u64>,
        released: &RangeSet<u64>,
        take_release: impl Fn(u64) -> bool,
    ) -> io::Result<bool> {
        let (mut begun, mut waiting) = (self.begun.lock(), self.waiting.lock());
        let mut undrafted = due & released;
        if let Some(gone) = begun.take_if(|begun| !due.contains(&begun.epoch)) {
            bodies.discard_draft(gone.epoch);
        }
        for (epoch, since) in std::mem::take(&mut *waiting) {
            undrafted.remove(epoch..epoch + 1);
            if !due.contains(&epoch) {
                bodies.discard_draft(epoch);
            } else if released.contains(&epoch) && bodies.publish_draft(epoch, &take_release)? {
                self.note(bodies)?;
            } else {
                waiting.push_back((epoch, since));
            }
        }
        if waiting.len() >= MAX_WAITING {
            // These epochs may be lost elsewhere for good, and must not hold up all later ones.
            let Some((oldest, _)) = waiting.pop_front_if(|it| it.1.elapsed() >= PATIENCE) else {
                return Ok(false);
            };
            bodies.discard_draft(oldest);
        }
        let mut rewrite = match (begun.take(), undrafted.first()) {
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
                if !bodies.publish_draft(epoch, &take_release)? {
                    waiting.push_back((epoch, Instant::now()));
                    return Ok(true);
                }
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
