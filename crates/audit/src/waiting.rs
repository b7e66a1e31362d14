//! Lets an audit wait for history that its node is still fetching, or mending.

use std::iter;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use keyturn_api::HistoryKind;
use keyturn_chain::Height;

use crate::{NodeSource, Stream};

const PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct Patience {
    /// How long a gap may stay as it is.
    limit: Duration,
    tell: fn(String),
    /// It runs out only once, since a stream of each later epoch would wait again.
    has_run_out: AtomicBool,
}

impl Patience {
    pub fn new(limit: Duration, tell: fn(String)) -> Self {
        Self { limit, tell, has_run_out: false.into() }
    }
}

impl NodeSource {
    /// Returns once the node's gaps of this kind are below `height`, or no longer shrink. A node
    /// fills them from the top.
    pub(crate) fn await_history(&self, kind: HistoryKind, height: Height) {
        let Some(Patience { limit, tell, has_run_out }) = self.patience.as_deref() else { return };
        let (mut least, mut shrunk_at) = (None, Instant::now());
        while !has_run_out.load(Relaxed) {
            let ends = self.gap_ends(kind).into_iter().filter(|&end| end >= height);
            let left: u128 = ends.map(|end| u128::from(end.since(height)) + 1).sum();
            if left == 0 {
                return;
            } else if least.is_none() {
                tell(format!(
                    "Waiting for the node to fetch what it lacks from height {height} on"
                ));
            }
            if least.is_none_or(|least| left < least) {
                (least, shrunk_at) = (Some(left), Instant::now());
            }
            has_run_out.fetch_or(shrunk_at.elapsed() >= *limit, Relaxed);
            sleep(PAUSE);
        }
    }

    /// Asks once more for a value that the node lacks, or that is not whole, after waiting for it.
    pub(crate) fn awaited<T: BorshDeserialize + Send + 'static>(
        &self,
        (kind, path): (HistoryKind, &'static str),
        heights: RangeInclusive<Height>,
        is_whole: fn(&T) -> bool,
    ) -> Stream<'_, T> {
        let (mut next, last) = (*heights.start(), *heights.end());
        let mut values = self.stream(path, heights);
        Box::new(iter::from_fn(move || {
            let mut value = values.next();
            if next <= last
                && value.as_ref().is_none_or(|it| it.as_ref().is_ok_and(|it| !is_whole(it)))
            {
                // With no gap in its status, the node may have filled one since it answered.
                self.await_history(kind, next);
                values = self.stream(path, next..=last);
                value = values.next();
            }
            next = next.next();
            value
        }))
    }
}
