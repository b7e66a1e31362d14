//! The stream of commits.
//!
//! Each reader has only a position in the chain, and its next block is fetched when its socket has
//! room. So a slow reader falls behind, but misses nothing and holds no queue.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use keyturn_api::{
    ApiError, BINARY, CommitQuery, CommitRecord, Encoded, ErrorCode, JSON_LINES, TransferSummary,
    frames, paths,
};
use keyturn_chain::{Header, Height, encode};
use keyturn_serve::Connection;
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::blocks::{block_record, decode_evidence};
use crate::http::App;
use crate::http::extract::{Answer, Form, Query, streamed};
use crate::reader::{Effort, Reader};

/// Readers that keep up want one of this many newest blocks.
const SHARED_BLOCKS: u64 = 2;

/// A stream ends once so many polls in a row show that its node has fetched nothing of the blocks that
/// it skipped. A clock would also count the time for which the node was frozen.
const SKIPPED_PATIENCE: u32 = 120;
const SKIPPED_POLL: Duration = Duration::from_millis(250);

/// What a reader gets of each block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    form: Form,
    certificates: bool,
    transfers: bool,
}

/// The newest blocks as readers get them, and older ones that are still being sent. Each shape is made
/// once for all who want it, or a crowd that fell behind would be closed for the memory of its copies.
#[derive(Default)]
pub struct SharedCommits(Mutex<BTreeMap<(Height, Shape), Rendered>>);

type Rendered = Arc<OnceCell<Bytes>>;

#[derive(Clone)]
struct Subscription {
    app: Arc<App>,
    connection: Arc<Connection>,
    reader: Reader,
    shape: Shape,
}

/// Every block from a height on, without end.
///
/// Each header names its parent, so a gap would show. After a break, ask for the next height.
#[utoipa::path(
    get, path = paths::COMMITS, tag = "blocks",
    params(CommitQuery),
    responses((status = OK, content(
        (CommitRecord = "application/x-ndjson"), ("application/octet-stream"),
    ))),
)]
pub async fn commits(
    Query(query): Query<CommitQuery>,
    State(app): State<Arc<App>>,
    Extension(connection): Extension<Arc<Connection>>,
    form: Form,
    reader: Reader,
) -> Answer {
    let tip = reader.tip()?;
    let from = query.from.unwrap_or(tip).max(Height(1));
    let certificates = query.certificates.unwrap_or(true);
    let transfers = query.transfers.unwrap_or(false);
    let shape = Shape { form, certificates, transfers };
    let subscription = Subscription { app, connection, reader, shape };
    // A first block that the node lacks gets a proper error. A later one can only end the stream.
    let first = if from <= tip { Some(subscription.clone().next(from).await?) } else { None };
    let later = stream::iter(from.0 + u64::from(first.is_some())..=u64::MAX)
        .then(move |height| subscription.clone().next_once_held(Height(height)));
    let blocks = stream::iter(first.map(Ok)).chain(later);
    Ok(streamed(if form == Form::Binary { BINARY } else { JSON_LINES }, Body::from_stream(blocks)))
}

impl SharedCommits {
    /// Drops what no reader holds, and none that keeps up will want after `tip`.
    pub fn advance(&self, tip: Height) {
        self.0.lock().retain(|(height, _), cell| {
            let is_held =
                Arc::strong_count(cell) > 1 || cell.get().is_some_and(|it| !it.is_unique());
            is_held || *height + SHARED_BLOCKS > tip
        });
    }

    fn cell(&self, height: Height, shape: Shape) -> Rendered {
        self.0.lock().entry((height, shape)).or_default().clone()
    }
}

impl Subscription {
    /// A node that has skipped to a snapshot fetches the blocks before it later, and this waits for that.
    async fn next_once_held(self, height: Height) -> Result<Bytes, ApiError> {
        use ErrorCode::{Busy, CatchingUp, Pruned};
        let node = &self.app.handle;
        let kept = node.config.store_retention().blocks(node.genesis.window_blocks);
        let (mut lacked, mut polls) = (None, 0);
        loop {
            let error = match self.clone().next(height).await {
                Err(error) if matches!(error.code, Pruned | CatchingUp | Busy) => error,
                block => return block,
            };
            let headers_from = node.store.headers_from();
            let missing = node.store.missing(kept, node.store.extent().headers).bodies;
            let may_come = height < headers_from
                || node.archive.is_some()
                || height
                    >= node.store.first_kept(kept.bodies, kept.window, node.store.extent().headers);
            let lacks = Some((headers_from, missing.get(&height.0).cloned()));
            polls = if lacks == lacked { polls + 1 } else { 0 };
            lacked = lacks;
            if !may_come || polls >= SKIPPED_PATIENCE {
                return Err(error);
            }
            self.connection.keep_open(tokio::time::sleep(SKIPPED_POLL)).await;
        }
    }

    /// Waits for the block at `height`, and gives the bytes to send for it. They are one piece, since
    /// HTTP/2 clients take many tiny frames for an attack.
    async fn next(self, height: Height) -> Result<Bytes, ApiError> {
        self.connection.keep_open(self.reader.wait_for(height)).await;
        let (shared, tip) = (&self.app.shared_commits, self.reader.tip()?);
        let render = async || {
            // It takes a turn of its own, so one reader's other requests hold up nobody else.
            let render = self.shape.render(self.reader.taking(Arc::default()), height);
            if height + SHARED_BLOCKS > tip {
                return render.await;
            }
            shared.advance(tip);
            self.app.in_bulk(render).await
        };
        shared.cell(height, self.shape).get_or_try_init(render).await.cloned()
    }
}

impl Shape {
    async fn render(self, reader: Reader, height: Height) -> Result<Bytes, ApiError> {
        let header = reader.header(height).await?;
        let evidence = if self.certificates { Some(reader.evidence(height).await?) } else { None };
        let body = if self.transfers { Some(reader.body(height).await?) } else { None };
        match (self.form, body) {
            (Form::Binary, None) => Ok(frame(&header, evidence.as_deref(), None)),
            (Form::Binary, Some(body)) => {
                reader
                    .slowly(Effort::LEAST, move |_| {
                        Ok(frame(&header, evidence.as_deref(), Some(&encode(&body))))
                    })
                    .await
            }
            (Form::Json, body) => {
                let (parent, block) = (header.parent, block_record(&reader, header)?);
                let line = move |_: &ChainStore| {
                    let evidence = evidence.as_ref().map(decode_evidence).transpose()?.map(Encoded);
                    let transfers = body.as_ref().map(|body| {
                        let summary =
                            |(sent, outcome): &(_, _)| TransferSummary::new(sent, *outcome);
                        body.transfers.iter().map(summary).collect()
                    });
                    let body = body.map(Arc::unwrap_or_clone).map(Encoded);
                    let record = CommitRecord { block, parent, evidence, body, transfers };
                    let mut line = serde_json::to_vec(&record)?;
                    line.push(b'\n');
                    Ok(line.into())
                };
                reader.slowly(Effort::LEAST, line).await
            }
        }
    }
}

/// A frame of [`keyturn_api::Commit`], from parts that are encoded already.
fn frame(header: &Header, evidence: Option<&[u8]>, body: Option<&[u8]>) -> Bytes {
    let (header, flags) = (encode(header), [evidence, body].map(|it| encode(&it.is_some())));
    let parts =
        [&header, &flags[0], evidence.unwrap_or_default(), &flags[1], body.unwrap_or_default()];
    let prefix = frames::prefix(parts.iter().map(|part| part.len()).sum());
    [&[&prefix[..]], &parts[..]].concat().concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_block_is_shared_for_as_long_as_a_reader_holds_it() {
        let shared = SharedCommits::default();
        let shape = Shape { form: Form::Json, certificates: false, transfers: true };
        let being_sent = Bytes::from(vec![7; 100]);
        shared.cell(Height(1), shape).set(being_sent.clone()).unwrap();
        shared.advance(Height(9));
        assert!(shared.cell(Height(1), shape).initialized());
        drop(being_sent);
        shared.advance(Height(9));
        assert!(shared.0.lock().is_empty());
    }
}
