//! The record of a store's [`Gap`], and the writes that open and fill it.

use std::io;
use std::path::Path;

use keyturn_crypto::Hash;
use keyturn_storage::{Gap, GapWriter, PastEpochs};
use parking_lot::{Mutex, RwLock};

use super::{ChainStore, Parts};
use crate::frame::Preamble;
use crate::small_files::ValueFile;

/// The record holds a whole committee, so it is written only after this many epochs. A restart
/// fetches those since then again.
const RECORD_EVERY_EPOCHS: u64 = 128;

#[derive(Debug)]
pub(super) struct GapRecord {
    gap: RwLock<Option<Gap>>,
    /// With the gap's end as the file has it. Whoever changes the gap holds this.
    file: Mutex<(ValueFile<Gap>, u64)>,
}

impl GapRecord {
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let file =
            ValueFile::<Gap>::new(data.join("unchecked.past"), Preamble::new(*b"past", network));
        let gap = file.read()?;
        let end = gap.as_ref().map_or(0, |gap| gap.epochs.end);
        Ok(Self { gap: RwLock::new(gap), file: Mutex::new((file, end)) })
    }

    pub fn get(&self) -> Option<Gap> {
        self.gap.read().clone()
    }
}

impl Parts {
    pub(super) fn skip(&self, gap: Gap) -> io::Result<()> {
        let (file, recorded_end) = &mut *self.gap.file.lock();
        self.fence.raise_for(&gap.committee)?;
        file.write(&gap)?;
        *recorded_end = gap.epochs.end;
        *self.gap.gap.write() = Some(gap.clone());
        self.headers.skip_to(gap.epochs.end);
        self.bodies.adopt_up_to(self.headers.tip());
        self.handovers.hold_from(Some(gap.committee))
    }
}

impl GapWriter for ChainStore {
    fn fill(&mut self, past: &PastEpochs) -> io::Result<()> {
        let Parts { gap: record, handovers, headers, .. } = &*self.0;
        let (file, recorded_end) = &mut *record.file.lock();
        let Some(gap) = record.get().filter(|gap| gap.ends_with(past)) else { return Ok(()) };
        if let Some(handover) = &past.handover {
            handovers.prepend(handover, &past.committee)?;
        }
        headers.sealed.prepend(&past.runs)?;
        let rest = gap.without(past);
        match &rest {
            Some(rest) if rest.epochs.end + RECORD_EVERY_EPOCHS > *recorded_end => {}
            Some(rest) => {
                file.write(rest)?;
                *recorded_end = rest.epochs.end;
            }
            None => {
                file.remove()?;
                handovers.hold_from(None)?;
                headers.sealed.hold_from(0)?;
            }
        }
        *record.gap.write() = rest;
        Ok(())
    }
}
