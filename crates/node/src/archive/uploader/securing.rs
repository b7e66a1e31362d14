//! Checks and mends one span, and notes the outcome.

use std::io;
use std::time::Instant;

use keyturn_archive::index::{Root, Span, Trusted};
use keyturn_archive::{is_loss, is_unreadable};
use keyturn_storage::{ChainReader, Stock, without};
use rangemap::RangeSet;

use super::Uploader;
use super::merger::Merged;
use crate::archive::Known;
use crate::archive::lacks::{Holdings, Lack};
use crate::archive::rival::Prior;
use crate::archive::tasks::Task;

#[derive(Default)]
pub(super) struct Outcome {
    /// If it was worked out.
    root: Option<Root>,
    lack: Lack,
    has_seen_damage: bool,
}

/// What a pass has shown of an epoch's bodies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pass {
    /// It wrote nothing, and read every body, with all the signatures that the node holds.
    Clean,
    Wrote,
    Lacking,
}

impl Uploader<'_> {
    /// Lets the store and peers prune an epoch, just after a clean pass over it. However lately the node has
    /// seen it there, the archive may have lost it since.
    ///
    /// A pass that wrote proves too little: a directory that is unmounted and mounted again meanwhile
    /// gives back what went into its mount point.
    pub(super) fn release(&mut self, epoch: u64) -> io::Result<()> {
        for _ in 0..2 {
            match self.secure(Task::Release(epoch))? {
                Pass::Clean => {
                    let only = RangeSet::from_iter([Span::epoch(epoch).epochs()]);
                    self.node.store.release(&only, Instant::now());
                    self.node.store.note_read_from_archive(epoch);
                }
                Pass::Lacking => {}
                Pass::Wrote => continue,
            }
            return Ok(());
        }
        Err(io::Error::other(format!("epoch {epoch} does not stay as it was written")))
    }

    /// Checks and mends an epoch.
    pub(super) fn secure(&mut self, task: Task) -> io::Result<Pass> {
        let (span, before) = (task.span().expect("it is no snapshot"), self.written_bytes());
        let outcome = self.secure_epoch(task, span)?;
        self.note_outcome(span, outcome, self.written_bytes() > before)
    }

    fn known_lack(&self, span: Span) -> Lack {
        self.state.known.lock().lacking.get(&span).cloned().unwrap_or_default()
    }

    /// The archive was claimed before the work, and is claimed again before anything is believed.
    fn note_outcome(
        &mut self,
        span: Span,
        outcome: Outcome,
        has_written: bool,
    ) -> io::Result<Pass> {
        if span.tier == 0 && (has_written || outcome.lack.bodies.is_some()) {
            self.node.store.withdraw_releases(span.epochs());
        }
        self.claim()?;
        self.believe(span, outcome, has_written)
    }

    pub(super) fn believe(
        &mut self,
        span: Span,
        outcome: Outcome,
        has_written: bool,
    ) -> io::Result<Pass> {
        let Outcome { root, lack, has_seen_damage } = outcome;
        let (known_root, earlier) = (self.state.root(span), self.known_lack(span));
        if lack != earlier {
            let mut lacking = self.state.known.lock().lacking.clone();
            lacking.insert(span, lack.clone());
            lacking.retain(|_, lack| !lack.is_empty());
            // Before the root, which alone would say that the epoch is whole.
            self.lacks.write(&lacking)?;
            self.state.known.lock().lacking = lacking;
        }
        if let Some(root) = root.filter(|&root| known_root != Some(root)) {
            self.roots.add(span, root)?;
        }
        let known = &mut *self.state.known.lock();
        known.inherited.remove(&span);
        // Whatever had to be written again had been lost.
        let has_lost = (has_written && earlier.is_empty()) || lack.cause(false).is_some();
        let is_news = !known.suspects.remove(&span) && earlier.cause(false).is_none();
        known.damage_found +=
            u64::from(is_news && (has_seen_damage || (known_root.is_some() && has_lost)));
        known.roots.extend(root.map(|root| (span, root)));
        self.unmerged.retain(|&it| it != span);
        self.unmerged.extend(span.parent().filter(|&it| known.can_merge(it)));
        if span.tier == 0 {
            known.tried.insert(span.epochs());
            match lack.bodies {
                None => known.whole.insert(span.epochs()),
                Some(_) => known.whole.remove(span.epochs()),
            }
            self.tell_store(known);
        }
        if known_root.is_none() && root.is_some() {
            tracing::info!(epochs = ?span.epochs(), "archived");
        }
        Ok(match lack.bodies {
            Some(_) => Pass::Lacking,
            None if has_written => Pass::Wrote,
            None => Pass::Clean,
        })
    }

    /// Peers with no archive may ask for what this one has, and are asked for what it never got.
    pub(super) fn tell_store(&self, known: &Known) {
        let unsigned = known.lacking.iter().filter(|(_, lack)| lack.signatures.is_some());
        let unsigned = Vec::from_iter(unsigned.map(|(span, _)| span.epochs()));
        let epochs = self.node.store.epochs();
        let heights = |set: &RangeSet<u64>| {
            set.iter().map(|run| epochs.start(run.start).0..epochs.start(run.end).0).collect()
        };
        let signed = heights(&without(known.whole.clone(), &unsigned));
        self.node.store.note_archived(Stock { bodies: heights(&known.whole), signed });
        let rootless = known.lacking.keys().filter(|it| !known.roots.contains_key(it));
        let skipped = rootless.filter(|it| it.tier == 0).map(|it| it.epochs());
        self.node.store.note_skipped(skipped.collect());
    }

    pub(super) fn secure_epoch(&self, task: Task, span: Span) -> io::Result<Outcome> {
        let earlier = self.known_lack(span);
        let held = || Holdings::of(&self.node.store).held(span);
        let is_new = self.state.root(span).is_none();
        let is_compared = self.node.store.epochs().last(span.number) <= self.compared;
        let prior = if is_compared || !is_new { Prior::Own } else { Prior::New };
        let require_no_rival = || self.copier.require_same_history(span.number, prior).map(drop);
        // The other half of a fork gets an epoch's time for the headers that go with its bodies.
        let is_young =
            self.node.reached.read().height <= self.node.store.epochs().last(span.number + 1);
        let before_replacing = || match is_new && !is_compared && is_young {
            true => require_no_rival().and(Err(io::Error::other(format!(
                "the archive has other bodies of epoch {}, whose writer may still be uploading. \
                 The node replaces them once the next epoch has ended",
                span.number
            )))),
            false => Ok(()),
        };
        let indexes = is_new || !matches!(task, Task::Release(_));
        let (held_before, copied) = (
            held(),
            self.copier.copy_epoch(span.number, indexes, &require_no_rival, &before_replacing)?,
        );
        if let Some(error) = &copied.damage {
            let is_mended = copied.lacks.or(copied.unsigned).is_none();
            tracing::warn!(%error, is_mended, "the archive was damaged");
        }
        let snapshot = match matches!(task, Task::Scrub(_)) || earlier.snapshot.is_some() {
            true => self.copier.check_snapshots(span.number)?,
            false => None,
        };
        let lack = Lack {
            bodies: copied.lacks.map(|height| match &copied.damage {
                Some(error) => error.to_string(),
                None => format!("neither it nor this node has the body of block {height}"),
            }),
            signatures: copied.unsigned.map(|height| {
                format!("neither it nor this node has the signatures of block {height}")
            }),
            snapshot: snapshot.map(|height| {
                format!("the snapshot at height {height} is damaged; if no copy has it, delete it")
            }),
            certificates: copied.lacks_certificates,
            held: held_before.and(held()),
        };
        let lack = if lack.is_empty() { Lack::default() } else { lack };
        Ok(Outcome { root: copied.root, lack, has_seen_damage: copied.damage.is_some() })
    }

    pub(super) fn begin_merge(&mut self, span: Span) -> io::Result<()> {
        match span.children().map(|child| self.state.root(child)).collect() {
            Some(children) => self.merger.begin(span, children),
            // With a child's root lost from the node's own disk, the tier waits until that is back.
            None => self.note_outcome(span, Outcome::default(), false).map(drop),
        }
    }

    /// Says whether the merge wrote.
    pub(super) fn note_merged(&mut self, merged: Merged) -> io::Result<bool> {
        let Merged { span, root, has_written } = merged;
        let outcome = match root {
            Ok(root) => Outcome { root: Some(root), ..Outcome::default() },
            // That is rot, which a check of the children mends, or else it passes. So it is no gap.
            Err(error) if is_unreadable(&error) => {
                if !self.failed.has(Task::Secure(span)) {
                    self.state.known.lock().suspects.extend(span.children());
                }
                return Err(error);
            }
            Err(error) if is_loss(&error) => {
                let mut known = self.state.known.lock();
                if !known.lacking.contains_key(&span) {
                    known.suspects.extend(span.children());
                }
                let lack = Lack { bodies: Some(error.to_string()), ..Lack::default() };
                Outcome { root: None, lack, has_seen_damage: true }
            }
            Err(error) => return Err(error),
        };
        self.note_outcome(span, outcome, has_written).map(|_| has_written)
    }
}
