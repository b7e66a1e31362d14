//! What the uploader does next.

use std::ops::Range;
use std::time::{Duration, Instant};

use keyturn_archive::index::Span;
use keyturn_chain::Height;
use keyturn_storage::{ChainReader, Proofs, within};
use rangemap::RangeSet;

use super::Uploader;
use crate::archive::lacks::Holdings;
use crate::archive::tasks::Task;

/// The kinds of work that can each have a backlog of months.
#[derive(Clone, Copy)]
enum Queue {
    /// The oldest epoch that the node has to upload. Failing that, damage, and then a tier.
    Secure,
    /// The oldest epoch that is due to be pruned.
    Due,
    /// The newest epoch that only the archive has, whose index the node has yet to work out.
    Past,
    /// An epoch that a peer would prune.
    Asked,
}

/// They take turns, so that no backlog holds up another kind. What makes history safe gets two.
const TURNS: [Queue; 5] = [Queue::Due, Queue::Secure, Queue::Past, Queue::Secure, Queue::Asked];

impl Uploader<'_> {
    pub(super) fn choose(&mut self) -> Option<Task> {
        let (store, epochs) = (&self.node.store, self.node.store.epochs());
        let tip = self.node.reached.read().height;
        let first = epochs.of(store.headers_from());
        let ended = first..epochs.of(tip.next().back(self.stagger_blocks)).max(first);
        self.failed
            .due(|task| self.can_begin(task))
            .or_else(|| self.pressing(&ended))
            .or_else(|| self.spare_time(&ended))
    }

    /// A scrub, or another try of what has failed. On a slow store a scrub is always due, so no two
    /// come in a row while a failed task waits.
    fn spare_time(&mut self, ended: &Range<u64>) -> Option<Task> {
        let retry = self.failed.oldest(|task| self.can_begin(task));
        let may_scrub = !self.has_just_scrubbed || retry.is_none();
        let scrub = may_scrub.then(|| self.next_to_scrub(ended)).flatten();
        self.has_just_scrubbed = scrub.is_some();
        scrub.map(Task::Scrub).or(retry)
    }

    pub(super) fn can_begin(&self, task: Task) -> bool {
        !self.merger.is_busy() || task.span().is_none_or(|span| span.tier == 0)
    }

    /// A snapshot, or else the task of the next [queue](TURNS) that has one.
    fn pressing(&mut self, ended: &Range<u64>) -> Option<Task> {
        let (store, epochs) = (&self.node.store, self.node.store.epochs());
        let snapshots = store.snapshots().into_iter().filter(|&height| match height {
            Height::GENESIS => !self.has_genesis_accounts,
            _ => Some(epochs.of(height)) > self.snapshot_epoch,
        });
        let (holdings, due) = (Holdings::of(store), within(&store.due().epochs(), ended.clone()));
        let held = store.epochs_of(&store.stock().bodies);
        let asked = store.to_read_from_archive().into_iter().filter(|it| ended.contains(it));
        let past = within(&self.unread_past(), ended.clone());
        let known = self.state.known.lock();
        // The node goes on serving what it holds of an epoch that the archive cannot serve.
        let due = due.into_iter().flatten().filter(|&it| !known.lacks_bodies(Span::epoch(it)));
        // No look-up can search past an epoch that has no index, so pruning never passes one that failed.
        let lacks_index =
            |it: u64| self.failed.has(Task::Release(it)) && !known.tried.contains(&it);
        let due = due.take_while(|&it| !self.failed.may_pass() && !lacks_index(it));
        let untried = match ended.is_empty() {
            true => RangeSet::new(),
            false => known.tried.gaps(ended).collect(),
        };
        let uploads = untried.intersection(&held).flatten().map(Span::epoch);
        // An audit cannot tell an epoch that comes late from one that is lost.
        let uploads = uploads.take_while(|&it| !self.failed.may_pass_for(Task::Secure(it)));
        let come = known
            .lacking
            .iter()
            .filter(|(span, lack)| span.tier == 0 && lack.has_come(holdings.held(**span)));
        let mendable = known.suspects.iter().chain(come.map(|(span, _)| span));
        let mendable = mendable.copied().filter(|span| ended.contains(&span.epochs().start));
        let spans = uploads.chain(mendable).chain(self.unmerged.iter().rev().copied());
        let past = past.iter().cloned().flatten().rev().map(Span::epoch);
        let (mut spans, mut past) = (spans.map(Task::Secure), past.map(Task::Secure));
        let (mut due, mut asked) = (due.map(Task::Release), asked.map(Task::Release));
        let is_open = |&task: &Task| !self.failed.has(task) && self.can_begin(task);
        if let Some(snapshot) = snapshots.map(Task::Snapshot).find(is_open) {
            return Some(snapshot);
        }
        let mut turns = TURNS.iter().enumerate().cycle().skip(self.turn).take(TURNS.len());
        let (turn, task) = turns.find_map(|(turn, queue)| {
            let task = match queue {
                Queue::Secure => spans.find(is_open),
                Queue::Due => due.find(is_open),
                Queue::Past => past.find(is_open),
                Queue::Asked => asked.find(is_open),
            };
            Some((turn, task?))
        })?;
        self.turn = turn + 1;
        Some(task)
    }

    /// In the time of an epoch it checks one old span, and tries one that was lacking again. So the
    /// scrub costs what keeping up does. Each node starts elsewhere, and they share the work.
    fn next_to_scrub(&mut self, ended: &Range<u64>) -> Option<Span> {
        let mut known = self.state.known.lock();
        // It would upload a later epoch out of its turn.
        let ended = ended.start..ended.end.min(known.tried.last()?.end);
        if Instant::now() < self.scrub_at || ended.is_empty() {
            return None;
        }
        let gaps = || known.gaps().rev().map(|(span, _)| span);
        self.retried = gaps().find(|&span| Some(span) < self.retried).or(gaps().next());
        known.suspects.extend(self.retried);
        let genesis = &self.node.genesis;
        self.scrub_at = Instant::now()
            + Duration::from_millis(genesis.epoch_blocks * u64::from(genesis.block_ms));
        // Downwards, since it would never overtake the tip. A tier follows its first child.
        let tier = self.scrubbed.and_then(|last| {
            last.parent().filter(|it| {
                it.epochs().start == last.epochs().start && known.roots.contains_key(it)
            })
        });
        let above = self
            .scrubbed
            .map_or_else(|| rand::random_range(ended.clone()) + 1, |it| it.epochs().start);
        self.has_genesis_accounts &= above > ended.start;
        let epoch = if above > ended.start { above } else { ended.end } - 1;
        self.scrubbed = Some(tier.unwrap_or(Span::epoch(epoch)));
        // A tier is checked by merging it again.
        self.unmerged.extend(tier.filter(|it| !self.unmerged.contains(it)));
        self.scrubbed.filter(|span| span.tier == 0)
    }
}
