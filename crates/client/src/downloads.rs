//! Fetching changes of committee can take minutes, so other reads wait for it and do not fetch the
//! same beside it. But a node may pretend to be sending them, so they wait only while it gets on
//! (journal/bug-one-liar-stops-a-client.md).

use std::collections::HashMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a lone download may take for its next step.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each download beside it multiplies that, since on a thin link each makes the others later.
const BACKOFF: u32 = 3;
const MOST_PATIENCE: Duration = Duration::from_secs(90);

/// When the next step of each download is due, by its random id.
#[derive(Debug, Default)]
pub(crate) struct Downloads(watch::Sender<HashMap<u64, Instant>>);

/// It ends when it is dropped.
pub(crate) struct Download<'a> {
    all: &'a Downloads,
    id: u64,
}

impl Downloads {
    /// Returns once no download is under way that is not overdue.
    pub async fn wait(&self) {
        let mut dues = self.0.subscribe();
        loop {
            let last = dues.borrow_and_update().values().max().copied();
            let Some(last) = last else { return };
            if timeout_at(last, dues.changed()).await.is_err() {
                return;
            }
        }
    }

    /// Waits for its turn.
    pub async fn begin(&self) -> Download<'_> {
        let download = Download { all: self, id: rand::random() };
        loop {
            self.wait().await;
            let begin = |dues: &mut HashMap<_, _>| {
                let is_free = dues.values().all(|due| *due <= Instant::now());
                is_free.then(|| download.set_due(dues)).is_some()
            };
            if self.0.send_if_modified(begin) {
                return download;
            }
        }
    }
}

impl Download<'_> {
    pub fn note_progress(&self) {
        self.all.0.send_modify(|dues| self.set_due(dues));
    }

    fn set_due(&self, dues: &mut HashMap<u64, Instant>) {
        let others = dues.keys().filter(|id| **id != self.id).count() as u32;
        let patience = PATIENCE.saturating_mul(BACKOFF.saturating_pow(others));
        dues.insert(self.id, Instant::now() + patience.min(MOST_PATIENCE));
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        self.all.0.send_if_modified(|dues| dues.remove(&self.id).is_some());
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_download_holds_others_back_only_while_it_gets_on() {
        let (downloads, start) = (Downloads::default(), Instant::now());
        let first = downloads.begin().await;
        let progress = async {
            for _ in 0..10 {
                sleep(PATIENCE / 2).await;
                first.note_progress();
            }
        };
        let (second, ()) = tokio::join!(downloads.begin(), progress);
        assert_eq!(start.elapsed(), 6 * PATIENCE);
        drop(second);
        downloads.wait().await;
        assert_eq!(start.elapsed(), 6 * PATIENCE);
    }
}
