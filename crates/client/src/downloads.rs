//! Fetching changes of committee can take minutes, so other reads wait for it and do not fetch the
//! same beside it. But a node may send them slowly on purpose. So now and then another node is tried
//! for one page, and goes on if it is much faster (journal/bugs/dripped-handovers.md).

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Node;

/// How long a lone download keeps others from starting, and may take for its next step.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each download beside it multiplies that, since on a thin link each makes the others later.
const BACKOFF: u32 = 3;
const MOST_PATIENCE: Duration = Duration::from_secs(90);
/// A download goes on beside an older one only if it is this many times as fast.
const LEAD: f64 = 2.0;
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Downloads {
    /// By each download's random id.
    paces: watch::Sender<HashMap<u64, Pace>>,
    /// The nodes whose download has ended overdue. Nobody waits for their next.
    idlers: Mutex<HashSet<String>>,
}

#[derive(Debug)]
struct Pace {
    node: String,
    began: Instant,
    /// No other download begins before this.
    turn_ends: Instant,
    /// When its next step is due.
    due: Instant,
    handovers: usize,
    paused: Duration,
}

/// It ends when it is dropped.
pub(crate) struct Download<'a> {
    all: &'a Downloads,
    id: u64,
}

impl Pace {
    fn speed(&self) -> f64 {
        let busy = self.began.elapsed().saturating_sub(self.paused).max(PAUSE);
        self.handovers as f64 / busy.as_secs_f64()
    }

    fn gives_way_to(&self, other: &Self) -> bool {
        let gets_on = Instant::now() < other.due;
        other.began < self.began && gets_on && self.speed() <= LEAD * other.speed()
    }
}

impl Downloads {
    /// Returns once another download may begin.
    pub async fn wait(&self) {
        let mut paces = self.paces.subscribe();
        loop {
            let last = paces.borrow_and_update().values().map(|pace| pace.turn_ends).max();
            let Some(last) = last else { return };
            if timeout_at(last, paces.changed()).await.is_err() {
                return;
            }
        }
    }

    /// Waits for its turn. A node gets no second one while its first gets on.
    pub async fn begin(&self, node: &Node) -> Download<'_> {
        let id = rand::random();
        let begin = |paces: &mut HashMap<_, Pace>| {
            let (began, node) = (Instant::now(), node.url().to_owned());
            let is_over = |other: &Pace| {
                other.turn_ends <= began && (other.node != node || other.due <= began)
            };
            if !paces.values().all(is_over) {
                return false;
            }
            let is_idler = self.idlers.lock().contains(&node);
            let due = if is_idler { began } else { began + patience(paces.len()) };
            let paused = Duration::ZERO;
            paces.insert(id, Pace { node, began, turn_ends: due, due, handovers: 0, paused });
            true
        };
        loop {
            self.wait().await;
            if self.paces.send_if_modified(begin) {
                return Download { all: self, id };
            }
            sleep(PAUSE).await;
        }
    }
}

impl Download<'_> {
    /// Comes between two pages, with the number of `handovers` in the first. It pauses for as long as
    /// an older download gets on about as fast.
    pub async fn note_progress(&self, handovers: usize) {
        self.update(handovers, Duration::ZERO);
        while self.gives_way() {
            let since = Instant::now();
            sleep(PAUSE).await;
            self.update(0, since.elapsed());
        }
    }

    fn gives_way(&self) -> bool {
        let paces = self.all.paces.borrow();
        paces.values().any(|other| paces[&self.id].gives_way_to(other))
    }

    fn update(&self, handovers: usize, paused: Duration) {
        self.all.paces.send_if_modified(|paces| {
            let due = Instant::now() + patience(paces.len() - 1);
            let own = paces.get_mut(&self.id).expect("it has begun");
            (own.due, own.handovers, own.paused) =
                (due, own.handovers + handovers, own.paused + paused);
            false
        });
    }
}

fn patience(others: usize) -> Duration {
    PATIENCE.saturating_mul(BACKOFF.saturating_pow(others as u32)).min(MOST_PATIENCE)
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        let mut pace = None;
        self.all.paces.send_modify(|paces| pace = paces.remove(&self.id));
        let overdue = pace.filter(|pace| pace.due <= Instant::now());
        self.all.idlers.lock().extend(overdue.map(|pace| pace.node));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::select_all;

    use super::*;

    /// Each node gives 320 handovers, in pages of some size that take some seconds. Returns the
    /// seconds until one has given all, and how many pages were asked for.
    async fn race(nodes: &[(usize, u64)]) -> (u64, usize) {
        let (downloads, start, pages) = (Downloads::default(), Instant::now(), Cell::new(0));
        let fetch = async |(place, &(page, seconds)): (u32, &(usize, u64))| {
            sleep(place * PAUSE).await;
            let node = Node::new(&format!("http://127.0.0.1:{}", place + 1)).unwrap();
            let download = downloads.begin(&node).await;
            for _ in 0..320 / page {
                pages.set(pages.get() + 1);
                sleep(Duration::from_secs(seconds)).await;
                download.note_progress(page).await;
            }
        };
        select_all((0..).zip(nodes).map(|node| Box::pin(fetch(node)))).await;
        (start.elapsed().as_secs(), pages.get())
    }

    #[tokio::test(start_paused = true)]
    async fn among_equal_nodes_one_gives_all_and_each_other_one_page() {
        assert_eq!(race(&[(16, 4); 4]).await, (80, 23));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_drips_or_hangs_costs_one_turn() {
        for slow in [(1, 4), (16, 4), (16, 1000)] {
            assert_eq!(race(&[slow, (16, 1)]).await.0, 25, "{slow:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_node_that_has_let_its_time_pass() {
        let (downloads, node) = (Downloads::default(), &Node::new("http://127.0.0.1:1").unwrap());
        let (start, first) = (Instant::now(), downloads.begin(node).await);
        downloads.wait().await;
        drop(first);
        let _second = downloads.begin(node).await;
        downloads.wait().await;
        assert_eq!(start.elapsed(), PATIENCE);
    }
}
