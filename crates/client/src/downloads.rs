//! Fetching changes of committee can take minutes, so other reads wait for it and do not fetch the
//! same beside it. But a node may pretend to be sending them, so they wait only while it gets on
//! (journal/bug-one-liar-stops-a-client.md).

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::Node;

/// How long a lone download may take for its next step.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each download beside it multiplies that, since on a thin link each makes the others later.
const BACKOFF: u32 = 3;
const MOST_PATIENCE: Duration = Duration::from_secs(90);

#[derive(Debug, Default)]
pub(crate) struct Downloads {
    /// When the next step of each download is due, by its random id.
    dues: watch::Sender<HashMap<u64, Instant>>,
    /// The nodes whose download has ended overdue. Nobody waits for the first step of their next.
    idlers: Mutex<HashSet<String>>,
}

/// It ends when it is dropped.
pub(crate) struct Download<'a> {
    all: &'a Downloads,
    node: &'a Node,
    id: u64,
}

impl Downloads {
    /// Returns once no download is under way that is not overdue.
    pub async fn wait(&self) {
        let mut dues = self.dues.subscribe();
        loop {
            let last = dues.borrow_and_update().values().max().copied();
            let Some(last) = last else { return };
            if timeout_at(last, dues.changed()).await.is_err() {
                return;
            }
        }
    }

    /// Waits for its turn.
    pub async fn begin<'a>(&'a self, node: &'a Node) -> Download<'a> {
        let download = Download { all: self, node, id: rand::random() };
        loop {
            self.wait().await;
            if self.idlers.lock().contains(node.url()) {
                return download;
            }
            let begin = |dues: &mut HashMap<_, _>| {
                let is_free = dues.values().all(|due| *due <= Instant::now());
                is_free.then(|| download.set_due(dues)).is_some()
            };
            if self.dues.send_if_modified(begin) {
                return download;
            }
        }
    }
}

impl Download<'_> {
    pub fn note_progress(&self) {
        self.all.dues.send_modify(|dues| self.set_due(dues));
    }

    fn set_due(&self, dues: &mut HashMap<u64, Instant>) {
        let others = dues.keys().filter(|id| **id != self.id).count() as u32;
        let patience = PATIENCE.saturating_mul(BACKOFF.saturating_pow(others));
        dues.insert(self.id, Instant::now() + patience.min(MOST_PATIENCE));
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        let mut due = None;
        self.all.dues.send_if_modified(|dues| {
            due = dues.remove(&self.id);
            due.is_some()
        });
        if due.is_some_and(|due| due <= Instant::now()) {
            self.all.idlers.lock().insert(self.node.url().to_owned());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_download_holds_others_back_only_while_it_gets_on() {
        let (downloads, start) = (Downloads::default(), Instant::now());
        let node = &Node::new("http://127.0.0.1:1").unwrap();
        let first = downloads.begin(node).await;
        let progress = async {
            for _ in 0..10 {
                sleep(PATIENCE / 2).await;
                first.note_progress();
            }
        };
        let (second, ()) = tokio::join!(downloads.begin(node), progress);
        assert_eq!(start.elapsed(), 6 * PATIENCE);
        drop((first, second));
        let _third = downloads.begin(node).await;
        downloads.wait().await;
        assert_eq!(start.elapsed(), 6 * PATIENCE);
    }
}
