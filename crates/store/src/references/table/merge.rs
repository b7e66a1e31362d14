//! Merges runs of one size, so that their number grows with the logarithm of the keys'.

use std::sync::Arc;
use std::{io, vec};

use super::run::{Label, Run, RunWriter};
use super::slot::Slot;
use crate::layout::Folder;

/// How many runs become one.
pub(super) const FAN_IN: usize = 4;

/// A run that is being read.
#[derive(Debug)]
struct Cursor {
    next_page: u64,
    page: vec::IntoIter<Slot>,
    /// The slots of the later pages.
    unread: u64,
}

impl Cursor {
    #[inline]
    fn peek(&mut self, run: &Run) -> io::Result<Option<Slot>> {
        while self.page.len() == 0 && self.unread > 0 {
            let bytes = run.page(self.next_page)?;
            self.page =
                Vec::from_iter(bytes.as_chunks().0.iter().map(Slot::from_bytes)).into_iter();
            self.next_page += 1;
            self.unread -= self.page.len() as u64;
        }
        Ok(self.page.as_slice().first().copied())
    }
}

#[derive(Debug)]
pub(super) struct Merge {
    /// They are adjacent, and the oldest is first.
    pub inputs: [Arc<Run>; FAN_IN],
    cursors: [Cursor; FAN_IN],
    output: RunWriter,
}

impl Merge {
    pub fn new(folder: &Folder, inputs: [Arc<Run>; FAN_IN]) -> io::Result<Self> {
        let [first, .., last] = inputs.each_ref().map(|run| &run.label);
        let label = Label::new(first.numbers.start..last.numbers.end, last.salt, last.stamp);
        let cursors = inputs.each_ref().map(|run| Cursor {
            next_page: 0,
            page: vec::IntoIter::default(),
            unread: run.label.slots(),
        });
        Ok(Self { output: RunWriter::new(folder, label)?, inputs, cursors })
    }

    /// Merges up to so many slots, and says whether all are merged.
    pub fn step(&mut self, slots: u64) -> io::Result<bool> {
        for _ in 0..slots {
            let mut least: Option<(usize, Slot)> = None;
            for (at, (cursor, run)) in self.cursors.iter_mut().zip(&self.inputs).enumerate() {
                let is_less = |slot: &Slot| least.is_none_or(|(_, it)| slot.tag < it.tag);
                least = cursor.peek(run)?.filter(is_less).map(|slot| (at, slot)).or(least);
            }
            let Some((at, slot)) = least else { return Ok(true) };
            self.cursors[at].page.next();
            self.output.push(slot)?;
        }
        Ok(false)
    }

    pub fn finish(self) -> io::Result<Run> {
        self.output.finish()
    }
}
