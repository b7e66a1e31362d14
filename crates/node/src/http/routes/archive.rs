//! History in bulk, for audits and exports.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use futures_util::{StreamExt, stream};
use keyturn_api::{ApiError, BINARY, ErrorCode, Span, frames, paths};
use keyturn_chain::{Height, encode};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;

use crate::http::App;
use crate::http::extract::{Answer, HeldBlocks, Query, malformed, typed};
use crate::reader::{Effort, Reader, lacks};

/// Small items are read until they fill this, so that each does not cost a turn and a write.
const CHUNK_BYTES: usize = 256 << 10;

/// Gives the encoding of the item with this number, if it is held.
type Read = fn(&ChainStore, u64) -> io::Result<Option<Vec<u8>>>;

/// Each epoch's headers under one certificate. The span counts epochs.
#[utoipa::path(get, path = paths::RUNS, tag = "archive", params(Span), responses(
    (status = OK, content_type = "application/octet-stream"),
))]
pub async fn runs(
    Query(span): Query<Span>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer {
    let epochs = app.handle.genesis.epochs();
    let reader = blocks.up_to(epochs.first_header(span.to)).await?;
    let (first, tip) = (epochs.first_header(span.from), reader.tip()?);
    reader.require_committed("header", first)?;
    let read: Read = |store, epoch| Ok(store.header_run(epoch)?.as_ref().map(encode));
    stream_of(app, reader, clip(span, epochs.of(tip))?, read, lacks("header", first)).await
}

/// Each block's own commit certificate.
#[utoipa::path(get, path = paths::CERTIFICATES, tag = "archive", params(Span), responses(
    (status = OK, content_type = "application/octet-stream"),
))]
pub async fn certificates(
    Query(span): Query<Span>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer {
    let read: Read = |store, height| Ok(store.certificate(Height(height))?.as_ref().map(encode));
    by_height(app, blocks, span, ("own certificate", false), read).await
}

/// Each block's body.
#[utoipa::path(get, path = paths::BODIES, tag = "archive", params(Span), responses(
    (status = OK, content_type = "application/octet-stream"),
))]
pub async fn bodies(
    Query(span): Query<Span>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer {
    let read: Read = |store, height| store.body_bytes(Height(height));
    by_height(app, blocks, span, ("body", true), read).await
}

/// The parts of the snapshot at height 0, which holds the first accounts.
#[utoipa::path(get, path = paths::GENESIS_SNAPSHOT, tag = "archive", responses(
    (status = OK, content_type = "application/octet-stream"),
))]
pub async fn genesis_snapshot(State(app): State<Arc<App>>, blocks: HeldBlocks) -> Answer {
    let reader = blocks.up_to(Height(1)).await?;
    let read: Read =
        |store, index| Ok(store.snapshot_part(Height::GENESIS, index as u32)?.as_ref().map(encode));
    let missing = ErrorCode::Pruned.because("this node does not hold the first accounts yet");
    stream_of(app, reader, Span { from: 0, to: u32::MAX.into() }, read, missing).await
}

async fn by_height(
    app: Arc<App>,
    blocks: HeldBlocks,
    span: Span,
    (what, is_body): (&str, bool),
    read: Read,
) -> Answer {
    let (reader, first) = (blocks.up_to(Height(span.to)).await?, Height(span.from));
    reader.require_committed(what, first)?;
    let span = clip(span, reader.tip()?.0)?;
    let store = &app.handle.store;
    let local = store.extent().earliest_body(reader.tip()?).max(store.signatures_from());
    if is_body && first < local && app.handle.archive.is_some() {
        match old_bodies(&reader, span, local).await {
            // The disk may hold what the archive lacks.
            Err(error) if error.code == ErrorCode::Pruned => {}
            bytes => return Ok(typed(BINARY, bytes?)),
        }
    }
    stream_of(app, reader, span, read, lacks(what, first)).await
}

/// The first bodies of `span` below `local`, from the archive. The client asks again for the rest.
async fn old_bodies(reader: &Reader, span: Span, local: Height) -> Result<Vec<u8>, ApiError> {
    const MOST_BLOCKS: usize = 32;
    const ENOUGH_BYTES: usize = 8 << 20;
    let heights = (span.from..=span.to.min(local.0 - 1)).map(Height).take(MOST_BLOCKS).collect();
    let read = reader.or_from_archive(Err(lacks("body", Height(span.from))), |past| {
        let (mut bytes, mut bodies) = (Vec::new(), past.bodies(heights));
        while bytes.len() < ENOUGH_BYTES {
            match bodies.next() {
                Some(Ok((_, body))) => bytes.extend(frames::frame(&body)),
                Some(Err(error)) if bytes.is_empty() => return Err(error),
                _ => break,
            }
        }
        Ok(bytes)
    });
    read.await
}

fn clip(Span { from, to }: Span, last: u64) -> Answer<Span> {
    if to < from {
        return Err(malformed(format!("`to` is {to}, which is below `from`")));
    }
    Ok(Span { from, to: to.min(last) })
}

async fn stream_of(
    app: Arc<App>,
    reader: Reader,
    span: Span,
    read: Read,
    missing: ApiError,
) -> Answer {
    let (first, rest) =
        app.in_bulk(reader.slowly(Effort::MOST, move |store| chunk(store, span, read))).await?;
    if first.is_empty() {
        return Err(missing.into());
    }
    let later = stream::try_unfold(rest, move |rest| {
        let (app, reader) = (app.clone(), reader.clone());
        async move {
            let Some(span) = rest else { return Ok(None) };
            app.in_bulk(reader.slowly(Effort::MOST, move |store| chunk(store, span, read)))
                .await
                .map(Some)
        }
    });
    Ok(typed(BINARY, Body::from_stream(stream::iter([Ok(first)]).chain(later))))
}

/// The frames of the first items of `span`, and what is left to send.
fn chunk(store: &ChainStore, span: Span, read: Read) -> io::Result<(Vec<u8>, Option<Span>)> {
    let mut bytes = Vec::new();
    for number in span.from..=span.to {
        if bytes.len() >= CHUNK_BYTES {
            return Ok((bytes, Some(Span { from: number, ..span })));
        }
        let Some(item) = read(store, number)? else { break };
        bytes.extend(frames::prefix(item.len()));
        bytes.extend(item);
    }
    Ok((bytes, None))
}
