//! Merges the runs of each stretch of heights into one, so that the number of files, and with it
//! the cost of a long search, follows the chain's length and not its traffic.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::{io, vec};

use super::run::{self, Entry, RunWriter};
use super::{Index, RUN_BLOCKS, State};

/// The runs that start in one stretch fit one run, however far the last of them reaches.
const STRETCH_BLOCKS: u64 = run::MAX_BLOCKS - RUN_BLOCKS as u64;
/// A merge takes at most this many steps. At one a commit, it ends long before the next is due.
const MAX_STEPS: u64 = STRETCH_BLOCKS / 4;
const MIN_STEP_ENTRIES: u64 = 1 << 15;

/// A run that is being read. Its file is opened for each page, since a stretch may have thousands.
#[derive(Debug)]
struct RunReader {
    heights: Range<u64>,
    unread: Range<u64>,
    page: vec::IntoIter<Entry>,
}

#[derive(Debug)]
pub(super) struct Merge {
    heights: Range<u64>,
    inputs: Vec<RunReader>,
    /// Each input's next entry, and its place in `inputs`.
    heads: BinaryHeap<Reverse<(Entry, usize)>>,
    step_entries: u64,
    draft: RunWriter,
}

impl State {
    /// The groups of adjacent runs that should each be one, oldest first.
    fn mergeable(&self) -> Vec<Vec<Range<u64>>> {
        let stretch = |run: &Range<u64>| run.start / STRETCH_BLOCKS;
        let is_written = |group: &[Range<u64>]| {
            let start = stretch(&group[0]) * STRETCH_BLOCKS;
            let heights = start.max(1)..start + STRETCH_BLOCKS;
            self.covered.gaps(&heights).next().is_none()
                && self.pending.range(heights).next().is_none()
        };
        let runs: Vec<_> = self.runs.iter().map(|(heights, _)| heights.clone()).collect();
        let groups = runs.chunk_by(|a, b| a.end == b.start && stretch(a) == stretch(b));
        groups.filter(|group| group.len() > 1 && is_written(group)).map(<[_]>::to_vec).collect()
    }

    fn holds_inputs(&self, merge: &Merge) -> bool {
        let held = self.runs.overlapping(&merge.heights).map(|(heights, _)| heights);
        held.eq(merge.inputs.iter().map(|input| &input.heights))
    }
}

impl Index {
    /// Takes one step of a merge, if one is due. Returns whether to go on at once, which it does
    /// only while several are: in step with the chain, a merge takes little from a busy core.
    pub(super) fn merge_some(&self) -> io::Result<bool> {
        let (mut current, due) = (self.merge.lock(), self.state.read().mergeable());
        // Pruning or damage may have taken an input.
        let merge = match (current.take().filter(|it| self.state.read().holds_inputs(it)), &*due) {
            (None, [oldest, ..]) => self.begin(oldest)?,
            (merge, _) => merge,
        };
        *current = merge.map(|merge| self.step(merge)).transpose()?.flatten();
        Ok(due.len() > 1)
    }

    fn begin(&self, runs: &[Range<u64>]) -> io::Result<Option<Merge>> {
        let (mut inputs, mut total) = (Vec::new(), 0);
        for heights in runs.iter().cloned() {
            let sizes = self.read(heights.start, |run| Ok((run.pages, run.entries()?)))?;
            let Some((pages, entries)) = sizes else { return Ok(None) };
            inputs.push(RunReader { heights, unread: 0..pages, page: Vec::new().into_iter() });
            total += entries;
        }
        let heights = runs[0].start..runs[runs.len() - 1].end;
        let draft = RunWriter::new(&self.folder, heights.clone(), total)?;
        let step_entries = total.div_ceil(MAX_STEPS).max(MIN_STEP_ENTRIES);
        let mut merge = Merge { heights, inputs, heads: BinaryHeap::new(), step_entries, draft };
        for at in 0..runs.len() {
            if !self.pull(&mut merge, at)? {
                return Ok(None);
            }
        }
        Ok(Some(merge))
    }

    /// Moves an input's next entry, if it has one, to the heads. Returns whether the input is sound.
    fn pull(&self, merge: &mut Merge, at: usize) -> io::Result<bool> {
        let RunReader { heights, unread, page } = &mut merge.inputs[at];
        if page.len() == 0
            && let Some(number) = unread.next()
        {
            let Some(entries) = self.read(heights.start, |run| run.page(number))? else {
                return Ok(false);
            };
            *page = entries.into_iter();
        }
        let moved = page.next().map(|entry| entry.moved(heights.start - merge.heights.start));
        merge.heads.extend(moved.map(|entry| Reverse((entry, at))));
        Ok(true)
    }

    /// Gives the merge back, unless it has ended or failed.
    fn step(&self, mut merge: Merge) -> io::Result<Option<Merge>> {
        for _ in 0..merge.step_entries {
            let Some(Reverse((entry, at))) = merge.heads.pop() else {
                return self.install(merge).map(|()| None);
            };
            merge.draft.push(entry)?;
            if !self.pull(&mut merge, at)? {
                return Ok(None);
            }
        }
        Ok(Some(merge))
    }

    fn install(&self, mut merge: Merge) -> io::Result<()> {
        merge.draft.finish()?;
        self.state.write().add_run(merge.heights);
        merge.inputs[1..].iter().try_for_each(|input| self.remove_file(input.heights.start))
    }
}
