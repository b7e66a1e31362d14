//! The stream of commits.
//!
//! Each reader has only a position in the chain, and its next block is fetched when its socket has
//! room. So a slow reader falls behind, but misses nothing and holds no queue.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_api::{
    ApiError, BINARY, CommitQuery, CommitRecord, Encoded, JSON_LINES, TransferSummary, frames,
    paths,
};
use keyturn_chain::{Header, Height, encode};
use keyturn_store::ChainStore;

use super::blocks::{block_record, decode_evidence};
use crate::http::extract::{Answer, Form, Query, typed};
use crate::reader::Reader;

#[derive(Clone)]
struct Subscription {
    reader: Reader,
    form: Form,
    certificates: bool,
    transfers: bool,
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
pub async fn commits(Query(query): Query<CommitQuery>, form: Form, reader: Reader) -> Answer {
    let tip = reader.tip()?;
    let from = query.from.unwrap_or(tip).max(Height(1));
    let certificates = query.certificates.unwrap_or(true);
    let transfers = query.transfers.unwrap_or(false);
    let subscription = Subscription { reader, form, certificates, transfers };
    // A first block that the node lacks gets a proper error. A later one can only end the stream.
    let first = if from <= tip { Some(subscription.clone().parts(from).await?) } else { None };
    let later = stream::iter(from.0 + u64::from(first.is_some())..=u64::MAX)
        .then(move |height| subscription.clone().parts(Height(height)));
    let blocks = stream::iter(first.map(Ok)).chain(later);
    let parts = blocks.map_ok(|parts| stream::iter(parts).map(Ok::<_, ApiError>)).try_flatten();
    Ok(typed(if form == Form::Binary { BINARY } else { JSON_LINES }, Body::from_stream(parts)))
}

impl Subscription {
    /// Waits for the block at `height`, and gives the bytes to send for it.
    async fn parts(self, height: Height) -> Result<Vec<Bytes>, ApiError> {
        let Self { reader, form, certificates, transfers } = self;
        reader.wait_for(height).await;
        let header = reader.header(height).await?;
        let evidence = if certificates { Some(reader.evidence(height).await?) } else { None };
        let body = if transfers { Some(reader.body(height).await?) } else { None };
        match (form, body) {
            (Form::Binary, None) => Ok(frame(&header, evidence, None)),
            (Form::Binary, Some(body)) => {
                reader
                    .slowly(move |_| Ok(frame(&header, evidence, Some(encode(&body).into()))))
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
                    Ok(vec![line.into()])
                };
                reader.slowly(line).await
            }
        }
    }
}

/// A frame of [`keyturn_api::Commit`] in parts, so that all readers share the bytes of the evidence.
fn frame(header: &Header, evidence: Option<Bytes>, body: Option<Bytes>) -> Vec<Bytes> {
    let mut parts = vec![encode(header).into()];
    for optional in [evidence, body] {
        parts.push(encode(&optional.is_some()).into());
        parts.extend(optional);
    }
    let prefix = frames::prefix(parts.iter().map(Bytes::len).sum());
    parts.insert(0, prefix.to_vec().into());
    parts
}
