//! The nodes of a run as the source of its audit.
//!
//! Each block comes from another node, and several are under way. So no node's link, distance or gaps
//! hold the audit up, and one that follows the chain costs each node little.

use std::collections::VecDeque;
use std::iter;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use borsh::BorshDeserialize;
use futures_util::future::join_all;
use keyturn::failure::Result;
use keyturn_api::{Span, Status, paths};
use keyturn_audit::{Depth, Fault, Source, Stream};
use keyturn_chain::{Body, Certificate, Epochs, Genesis, Handover, HeaderRun, Height, Witnesses};
use keyturn_client::Node;
use keyturn_crypto::Hash;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, timeout};

use super::books::{Books, Page};

const READ_AHEAD: usize = 8;
/// A node that sends nothing for this long is passed over.
const SILENCE: Duration = Duration::from_secs(3);
/// For how long something is asked for that no node gives.
const PATIENCE: Duration = Duration::from_secs(120);
const SURVEY_PAUSE: Duration = Duration::from_secs(1);

/// Says whether the clients have all their receipts. Until then, the audit follows the chain.
pub type IsOver<'a> = &'a (dyn Fn() -> bool + Sync);

pub struct Nodes<'a> {
    runtime: Runtime,
    pool: Arc<Pool>,
    epochs: Epochs,
    is_over: IsOver<'a>,
    head: Mutex<Head>,
    /// Every body that is read is entered here, so that the chain travels once.
    pub books: Mutex<Books>,
}

#[derive(Clone, Copy)]
enum Head {
    /// The end of an epoch, while the load goes on.
    Growing(Height),
    Last(Height),
}

struct Pool {
    all: Vec<Node>,
    /// Those that answered the last survey and have not failed since, in turn.
    ready: Mutex<VecDeque<(Node, Status)>>,
}

impl Pool {
    /// The newest height of a node that knows it to be the chain's.
    async fn survey(&self) -> Option<Height> {
        let ask = async |node: &Node| {
            Some((node.clone(), timeout(SILENCE, node.status()).await.ok()?.ok()?))
        };
        let found =
            VecDeque::from_iter(join_all(self.all.iter().map(ask)).await.into_iter().flatten());
        let current = found.iter().filter(|(_, status)| status.caught_up || status.halted);
        let newest = current.map(|(_, status)| status.height).max();
        *self.ready.lock() = found;
        newest
    }

    fn next(&self, height: Height) -> Option<Node> {
        let mut ready = self.ready.lock();
        let place = ready.iter().position(|(_, status)| status.height >= height)?;
        ready.rotate_left(place + 1);
        ready.back().map(|(node, _)| node.clone())
    }

    /// Asks nodes that have reached `height` in turn, until one gives what is wanted.
    async fn ask<T, F>(&self, height: Height, request: impl Fn(Node) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let (deadline, mut fault) = (Instant::now() + PATIENCE, Fault::missing("no node answers"));
        while Instant::now() < deadline {
            let Some(node) = self.next(height) else {
                sleep(SURVEY_PAUSE).await;
                self.survey().await;
                continue;
            };
            match request(node.clone()).await {
                Ok(value) => return Ok(value),
                Err(cause) => fault = cause,
            }
            self.ready.lock().retain(|(other, _)| other.url() != node.url());
        }
        Err(fault)
    }
}

async fn promptly<T>(request: impl Future<Output = keyturn_client::Result<T>>) -> Result<T, Fault> {
    Ok(timeout(SILENCE, request).await.map_err(|_| Fault::missing("the node is silent"))??)
}

async fn frames<T: BorshDeserialize>(
    node: &Node,
    path: &str,
    query: &impl Serialize,
) -> Result<Vec<T>, Fault> {
    let (mut frames, mut items) = (promptly(node.get_frames(path, query)).await?, Vec::new());
    loop {
        let received = frames.received();
        match timeout(SILENCE, frames.next()).await {
            Ok(item) => match item? {
                Some(item) => items.push(item),
                None => return Ok(items),
            },
            Err(_) if frames.received() > received => {}
            Err(_) => return Err(Fault::missing("the node is silent")),
        }
    }
}

/// The value at `key`, if it `is_whole`.
async fn one<T: BorshDeserialize>(
    node: Node,
    (path, key): (&str, u64),
    is_whole: impl Fn(&T) -> bool,
) -> Result<T, Fault> {
    let value = frames(&node, path, &Span { from: key, to: key }).await?.pop();
    value.filter(is_whole).ok_or_else(|| Fault::missing("no node holds all of it"))
}

impl<'a> Nodes<'a> {
    pub fn connect(genesis: &Genesis, all: Vec<Node>, is_over: IsOver<'a>) -> Result<Self> {
        let nodes = Self {
            runtime: Runtime::new()?,
            pool: Arc::new(Pool { all, ready: Mutex::default() }),
            epochs: genesis.epochs(),
            is_over,
            head: Mutex::new(Head::Growing(Height::GENESIS)),
            books: Mutex::new(Books::new(genesis)),
        };
        nodes.await_more().then_some(nodes).context("no node answers that has caught up")
    }

    /// Reads the bodies up to `last` that an audit has left out.
    pub fn read_rest(&self, last: Height) -> Result<(), Fault> {
        let first = self.books.lock().height.next();
        self.unsigned_bodies(first..=last).try_for_each(|body| body.map(drop))
    }

    /// What `fetch` makes of each of `heights`.
    fn stream<T: Send + 'static, F>(
        &self,
        heights: RangeInclusive<Height>,
        fetch: impl Fn(Node, Height) -> F + Copy + Send + Sync + 'static,
    ) -> Stream<'_, T>
    where
        F: Future<Output = Result<T, Fault>> + Send,
    {
        let mut tasks = (heights.start().0..=heights.end().0).map(Height).map(move |height| {
            let pool = self.pool.clone();
            self.runtime.spawn(async move { pool.ask(height, |node| fetch(node, height)).await })
        });
        let mut under_way = VecDeque::new();
        Box::new(iter::from_fn(move || {
            under_way.extend(tasks.by_ref().take(READ_AHEAD - under_way.len()));
            Some(self.runtime.block_on(under_way.pop_front()?).expect("a fetch does not panic"))
        }))
    }

    fn entered(&self, heights: RangeInclusive<Height>, is_signed: bool) -> Stream<'_, Body> {
        let pages = self.stream(heights, move |node, height| async move {
            let is_whole = |it: &Body| !(is_signed && matches!(it.witnesses, Witnesses::Pruned(_)));
            let body = one(node, (paths::BODIES, height.0), is_whole).await?;
            Ok((Page::of(height, &body), body))
        });
        Box::new(pages.map(|read| {
            let (page, body) = read?;
            self.books.lock().enter(page, &body);
            Ok(body)
        }))
    }

    fn ask<T, F>(&self, request: impl Fn(Node) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        self.runtime.block_on(self.pool.ask(self.head(), request))
    }
}

impl Source for Nodes<'_> {
    fn network(&self) -> Result<Hash, Fault> {
        self.ask(|node| async move { Ok(promptly(node.status()).await?.network) })
    }

    fn head(&self) -> Height {
        let (Head::Growing(height) | Head::Last(height)) = *self.head.lock();
        height
    }

    fn await_more(&self) -> bool {
        let Head::Growing(old) = *self.head.lock() else { return false };
        let mut answered = Instant::now();
        while answered.elapsed() < PATIENCE {
            let is_over = (self.is_over)();
            if let Some(newest) = self.runtime.block_on(self.pool.survey()) {
                let whole = self.epochs.first_header(self.epochs.of(newest)).back(1);
                if is_over || whole > old {
                    let head = if is_over { Head::Last(newest) } else { Head::Growing(whole) };
                    *self.head.lock() = head;
                    return true;
                }
                answered = Instant::now();
            }
            std::thread::sleep(SURVEY_PAUSE);
        }
        false
    }

    fn has_data_for(&self, _: Depth) -> bool {
        self.head() > Height::GENESIS
    }

    fn handovers(
        &self,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        self.handovers_after(0)
    }

    fn handovers_after(
        &self,
        mut after: u32,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        let mut all = Vec::new();
        loop {
            let page = self.ask(|node| async move { promptly(node.handovers(after)).await });
            let has_more = page.as_ref().is_ok_and(|(_, more)| *more);
            match page {
                Ok((page, _)) => {
                    after += page.len() as u32;
                    all.extend(page.into_iter().map(Ok));
                }
                Err(fault) => all.push(Err(fault)),
            }
            if !has_more {
                return Box::new(all.into_iter().map(|handover| (None, handover)));
            }
        }
    }

    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault> {
        let (first, last) = (self.epochs.first_header(epoch), self.epochs.last(epoch));
        let count = last.min(self.head()).next().since(first);
        let is_whole = |run: &HeaderRun| run.epoch == epoch && run.headers.len() as u64 >= count;
        self.ask(|node| one(node, (paths::RUNS, epoch), is_whole))
    }

    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate> {
        self.stream(heights, |node, height| one(node, (paths::CERTIFICATES, height.0), |_| true))
    }

    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        self.entered(heights, true)
    }

    fn unsigned_bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        self.entered(heights, false)
    }

    fn snapshot(&self, _: Height) -> Stream<'_, Vec<u8>> {
        match self.ask(|node| async move { frames(&node, paths::GENESIS_SNAPSHOT, &()).await }) {
            Ok(parts) => Box::new(parts.into_iter().map(Ok)),
            Err(fault) => Box::new(iter::once(Err(fault))),
        }
    }
}
