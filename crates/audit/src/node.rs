//! A running node as a source of history.

use std::cell::Cell;
use std::iter;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use keyturn_api::{ErrorCode, Health, HistoryKind, STRANDED, Span, Status, paths};
use keyturn_chain::{Body, Certificate, Genesis, Handover, HeaderRun, Height, Witnesses};
use keyturn_client::{Error, Node, Passes};
use keyturn_crypto::Hash;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::waiting::Patience;
use crate::{Depth, Fault, Source, Stream};

/// The certificates or bodies that one request asks for. An answer is read whole, since a stream
/// that is left waiting would hold up the others on its connection.
const SPAN_BLOCKS: u64 = 8;
/// How long a follower must have known of no later block, for its height to count as its last.
const REST: Duration = Duration::from_secs(3);
/// Requests in flight. The node may be voting on the same core that answers them.
const MAX_REQUESTS: usize = 4;
/// An answer that has brought this much more gets its whole timeout again.
const PROGRESS_BYTES: usize = 64 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Debug, Clone)]
pub struct NodeSource {
    client: Arc<Client>,
    status: Status,
    /// Whether it says that it sees no commits, as one does that is cut off.
    is_stalled: bool,
    pub(crate) patience: Option<Arc<Patience>>,
}

#[derive(Debug)]
struct Client {
    node: Node,
    timeout: Duration,
    requests: Semaphore,
    runtime: Runtime,
    /// The error of the first request that ran out of time.
    given_up: OnceLock<Error>,
}

impl Client {
    /// Repeats a request that may yet succeed, until the timeout. That includes "not found": only
    /// heights that the node has shown are asked for, and it shows a header a moment before the rest.
    ///
    /// The timeout runs out only once. After that the other requests get one try, or none from a
    /// node that is silent, since hundreds of them may be waiting.
    fn ask<T>(&self, request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        self.ask_by(async |_| request().await)
    }

    /// The same, of a request that may move its deadline.
    fn ask_by<T>(
        &self,
        request: impl AsyncFn(&Cell<Instant>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let may_pass = |error: &Error| match error.api_code() {
            Some(ErrorCode::NotFound) => true,
            // Another node may hold it, but this one will not.
            Some(ErrorCode::Pruned) => false,
            _ => error.is_transient(),
        };
        let mut deadline = None;
        self.runtime.block_on(async {
            loop {
                let permit = self.requests.acquire().await;
                if let Some(silence @ Error::Unreachable { .. }) = self.given_up.get() {
                    return Err(silence.clone());
                }
                let deadline = deadline.get_or_insert_with(|| Instant::now() + self.timeout);
                let moved = Cell::new(*deadline);
                let error = match self.until(&moved, request(&moved)).await {
                    Err(error) if may_pass(&error) => error,
                    result => return result,
                };
                if self.given_up.get().is_some() || Instant::now() + RETRY_AFTER >= *deadline {
                    self.given_up.get_or_init(|| error.clone());
                    return Err(error);
                }
                drop(permit);
                tokio::time::sleep(RETRY_AFTER).await;
            }
        })
    }

    async fn until<T>(
        &self,
        deadline: &Cell<Instant>,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut request = pin!(request);
        loop {
            match tokio::time::timeout_at(deadline.get().into(), &mut request).await {
                Ok(result) => return result,
                Err(_) if Instant::now() < deadline.get() => {}
                Err(_) => {
                    let cause = format!("no answer within {} s", self.timeout.as_secs_f64());
                    return Err(Error::Unreachable { node: self.node.url().to_owned(), cause });
                }
            }
        }
    }

    fn once<T>(&self, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.runtime.block_on(self.until(&Cell::new(Instant::now() + self.timeout), request))
    }

    /// As much of the span as the node holds, from its start.
    fn span<T: BorshDeserialize>(&self, path: &str, span: Span) -> Result<Vec<T>, Error> {
        let answer = self.ask_by(async |deadline| {
            let (mut frames, mut items) = (self.node.get_frames(path, &span).await?, Vec::new());
            let mut counted = 0;
            while items.len() as u64 <= span.to - span.from {
                match tokio::time::timeout(self.timeout / 4, frames.next()).await {
                    Ok(Ok(Some(item))) => items.push(item),
                    Ok(Err(error)) if items.is_empty() || !error.is_transient() => {
                        return Err(error);
                    }
                    Ok(_) => break,
                    Err(_) => {}
                }
                if frames.received() >= counted + PROGRESS_BYTES {
                    counted = frames.received();
                    deadline.set(Instant::now() + self.timeout);
                }
            }
            Ok(items)
        });
        match answer {
            Err(error) if error.api_code() == Some(ErrorCode::Pruned) => Ok(Vec::new()),
            answer => answer,
        }
    }
}

impl NodeSource {
    /// Asks the node at `url` for its status, and fails at once if it cannot be reached. After that,
    /// each request is repeated for up to `timeout` while the node is busy, catching up or away.
    pub fn connect(url: &str, timeout: Duration) -> Result<Self, Error> {
        Self::connect_as(url, Passes::default(), timeout)
    }

    /// As [`Self::connect`], with the pass of a validator or a reader, which a closed network asks for.
    pub fn connect_as(url: &str, passes: Passes, timeout: Duration) -> Result<Self, Error> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let (node, requests) =
            (Node::with_passes(url, passes, None)?, Semaphore::new(MAX_REQUESTS));
        let runtime = runtime.map_err(|error| Error::Unreachable {
            node: node.url().to_owned(),
            cause: error.to_string(),
        })?;
        let client = Client { node, timeout, requests, runtime, given_up: OnceLock::new() };
        let mut status = client.once(client.node.status())?;
        if !status.caught_up {
            let seen = Cell::new((status.height, Instant::now()));
            client.ask(async || require_final_height(&client.node, &seen).await)?;
            status = client.ask(async || client.node.status().await)?;
        }
        let ready = client.once(client.node.get::<Health>(paths::READY, &()));
        let is_stalled = ready.is_err_and(|error| error.api_code() == Some(ErrorCode::Stalled));
        Ok(Self { client: client.into(), status, is_stalled, patience: None })
    }

    /// Has an audit wait for what the node is still fetching, and `tell` when it does. It gives up if
    /// nothing comes for twice the timeout, since a busy node puts signatures off for up to 45 s.
    pub fn waiting(self, tell: fn(String)) -> Self {
        let patience = Patience::new(self.client.timeout.saturating_mul(2), tell);
        Self { patience: Some(patience.into()), ..self }
    }

    /// The last height of each gap of this kind that the node reports now.
    pub(crate) fn gap_ends(&self, kind: HistoryKind) -> Vec<Height> {
        let status = self.client.ask(async || self.client.node.status().await);
        let gaps = status.into_iter().flat_map(|status| status.history_gaps);
        gaps.filter(|gap| gap.kind == kind).map(|gap| gap.to).collect()
    }

    /// The genesis that the node claims.
    pub fn genesis(&self) -> Result<Genesis, Error> {
        self.client.ask(async || self.client.node.genesis().await)
    }

    /// It asks for each page only when that is needed.
    pub(crate) fn handovers_after(
        &self,
        number: u32,
    ) -> impl Iterator<Item = Result<Handover, Fault>> {
        let mut after = Some(number);
        let pages = iter::from_fn(move || {
            let number = after.take()?;
            Some(match self.client.ask(async || self.client.node.handovers(number).await) {
                Ok((page, more)) => {
                    after = number.checked_add(page.len() as u32).filter(|_| more);
                    page.into_iter().map(Ok).collect()
                }
                Err(error) => vec![Err(error.into())],
            })
        });
        pages.flatten()
    }

    pub(crate) fn genesis_accounts(&self) -> Stream<'static, Vec<u8>> {
        let client = self.client.clone();
        match client.ask(async || client.node.get_frames(paths::GENESIS_SNAPSHOT, &()).await) {
            Ok(mut frames) => Box::new(iter::from_fn(move || {
                client.once(frames.next()).map_err(Fault::from).transpose()
            })),
            Err(error) => Box::new(iter::once(Err(error.into()))),
        }
    }

    pub(crate) fn stream<T: BorshDeserialize + Send + 'static>(
        &self,
        path: &'static str,
        heights: RangeInclusive<Height>,
    ) -> Stream<'static, T> {
        let client = self.client.clone();
        let (mut from, last) = (heights.start().0, heights.end().0);
        let spans = iter::from_fn(move || {
            let span =
                (from <= last).then(|| Span { from, to: last.min(from + SPAN_BLOCKS - 1) })?;
            let items: Vec<_> = match client.span(path, span) {
                Ok(items) => items.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error.into())],
            };
            from += items.len() as u64;
            (!items.is_empty()).then_some(items)
        });
        Box::new(spans.flatten())
    }
}

/// Fails while the node is on its way to the chain's tip, when its height says little. A node that
/// was started in a halt cannot learn that it has caught up, but it gets no further either.
/// `seen` has its height, and since when.
async fn require_final_height(node: &Node, seen: &Cell<(Height, Instant)>) -> Result<(), Error> {
    // Only a node that has caught up says that there are no more.
    let Err(behind) = node.handovers(u32::MAX).await else { return Ok(()) };
    let status = node.status().await?;
    if seen.get().0 != status.height {
        seen.set((status.height, Instant::now()));
    }
    // A follower sees too few validators to know of a halt. With no peers, it gets no more bodies.
    let is_at_rest = (status.validator.is_none() || status.standby)
        && (status.headers == status.height || status.reason.as_deref() == Some(STRANDED))
        && seen.get().1.elapsed() >= REST;
    if (status.halted || is_at_rest) && status.height > Height::GENESIS {
        Ok(())
    } else {
        Err(behind)
    }
}

impl Source for NodeSource {
    fn network(&self) -> Result<Hash, Fault> {
        Ok(self.status.network)
    }

    fn head(&self) -> Height {
        self.status.height
    }

    fn may_be_behind(&self) -> bool {
        !self.status.caught_up || self.is_stalled
    }

    fn last_awaited(&self) -> Option<Height> {
        self.gap_ends(HistoryKind::Bodies).into_iter().max()
    }

    /// Every node keeps both for its newest blocks.
    fn has_data_for(&self, _: Depth) -> bool {
        self.head() > Height::GENESIS
    }

    fn handovers(
        &self,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        self.await_history(HistoryKind::Headers, Height::GENESIS);
        // A node that has not caught up does not say that there are no more.
        if !self.status.caught_up && self.status.committee == 0 {
            return Box::new(iter::empty());
        }
        Box::new(self.handovers_after(0).map(|handover| (None, handover)))
    }

    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault> {
        match self.client.span::<HeaderRun>(paths::RUNS, Span { from: epoch, to: epoch })?.pop() {
            Some(run) if run.epoch == epoch => Ok(run),
            Some(run) => Err(Fault::bad(format_args!("the node sent epoch {}", run.epoch))),
            None => Err(Fault::missing("the node does not hold it")),
        }
    }

    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate> {
        self.awaited((HistoryKind::Certificates, paths::CERTIFICATES), heights, |_| true)
    }

    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        let is_signed = |body: &Body| !matches!(body.witnesses, Witnesses::Pruned(_));
        self.awaited((HistoryKind::Bodies, paths::BODIES), heights, is_signed)
    }

    fn unsigned_bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        self.stream(paths::BODIES, heights)
    }

    fn snapshot(&self, height: Height) -> Stream<'_, Vec<u8>> {
        assert_eq!(height, Height::GENESIS, "it claims no other");
        let (mut parts, mut taken) = (self.genesis_accounts(), 0);
        Box::new(iter::from_fn(move || {
            let mut part = parts.next();
            if !matches!(part, Some(Ok(_))) {
                self.await_history(HistoryKind::GenesisAccounts, height);
                parts = self.genesis_accounts();
                part = parts.nth(taken);
            }
            taken += 1;
            part
        }))
    }
}
