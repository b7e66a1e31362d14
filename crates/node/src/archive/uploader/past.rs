//! Reads the epochs that only the archive has, as a new or wiped node must.
//!
//! One epoch takes about twenty requests in a row, and half of those claim the archive. Small epochs
//! would spend their time waiting for the store, so several are read at once between two claims.

use std::sync::atomic::Ordering::Relaxed;
use std::{io, thread};

use keyturn_archive::index::Span;
use keyturn_storage::{ChainReader, Proofs, without};
use rangemap::RangeSet;

use super::Uploader;
use crate::archive::tasks::Task;

const EPOCHS_AT_ONCE: usize = 8;
/// Larger epochs fill the link one by one. Several at once would only hold up the uploads.
const SMALL_EPOCH_BYTES: u64 = 32 << 20;

impl Uploader<'_> {
    /// The epochs that the node has not tried, and of which it has all headers and no body.
    pub(super) fn unread_past(&self) -> RangeSet<u64> {
        let (store, epochs) = (&self.node.store, self.node.store.epochs());
        let ended = epochs.of(store.headers_from())..epochs.of(store.extent().headers.next());
        if ended.is_empty() {
            return RangeSet::new();
        }
        let untried = self.state.known.lock().tried.gaps(&ended).collect();
        without(untried, store.epochs_of(&store.stock().bodies).iter())
    }

    /// Secures `chosen`, and perhaps the epochs just before it. One of those that fails stays unread.
    pub(super) fn read_past(&mut self, chosen: Span) -> io::Result<()> {
        let unread = self.unread_past();
        let earlier = (0..chosen.number).rev().map(Span::epoch);
        let earlier = earlier
            .take_while(|&it| unread.contains(&it.number) && !self.failed.has(Task::Secure(it)));
        let count = if std::mem::take(&mut self.is_past_light) { EPOCHS_AT_ONCE } else { 1 };
        let spans = Vec::from_iter([chosen].into_iter().chain(earlier).take(count));

        let read_bytes = &self.state.traffic.read_bytes;
        let (read_before, written_before) = (read_bytes.load(Relaxed), self.written_bytes());
        let this = &*self;
        let outcomes = thread::scope(|scope| {
            let threads = Vec::from_iter(spans.iter().map(|&span| {
                let named = thread::Builder::new().name("past".to_owned());
                named.spawn_scoped(scope, move || this.secure_epoch(Task::Secure(span), span))
            }));
            Vec::from_iter(threads.into_iter().map(|it| it?.join().expect("a panic ends the node")))
        });
        let bytes_each = (read_bytes.load(Relaxed) - read_before) / spans.len() as u64;
        let has_written = self.written_bytes() > written_before;

        // The node has no body of these epochs, so there is no release to withdraw.
        self.claim()?;
        for (span, outcome) in spans.into_iter().zip(outcomes) {
            if span == chosen || outcome.is_ok() {
                self.believe(span, outcome?, has_written)?;
            }
        }
        self.is_past_light = bytes_each <= SMALL_EPOCH_BYTES && !has_written;
        Ok(())
    }
}
