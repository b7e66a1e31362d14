//! Blocks and their proofs.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use bytes::Bytes;
use keyturn_api::{
    AncestryQuery, AncestryRecord, ApiError, BINARY, BlockRecord, Encoded, EvidenceRecord, paths,
};
use keyturn_chain::{Evidence, Header, Height, decode};
use keyturn_storage::Proofs;
use keyturn_store::ChainStore;

use crate::http::App;
use crate::http::extract::{Answer, Form, HeldBlocks, Path, Query, malformed, typed};
use crate::reader::{Effort, Reader, lacks};

/// A committed block.
#[utoipa::path(
    get, path = paths::BLOCK, tag = "blocks",
    params(("height" = u64, Path)),
    responses((status = OK, body = BlockRecord)),
)]
pub async fn block(
    Path(height): Path<Height>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<BlockRecord>> {
    let reader = blocks.up_to(height).await?;
    if height == Height::GENESIS {
        let (suite, time) = (app.handle.genesis.suite, app.handle.genesis.time_ms);
        return Ok(Json(BlockRecord { height, hash: app.network, suite, time, header: None }));
    }
    app.await_block(height).await;
    Ok(Json(block_record(&reader, reader.header(height).await?)?))
}

pub fn block_record(reader: &Reader, header: Header) -> Result<BlockRecord, ApiError> {
    let (height, hash, time) = (header.height, header.hash(), header.time_ms);
    let suite = reader.ledger(|ledger| ledger.schedule.suite_at(height))?;
    let suite = suite.ok_or_else(|| lacks("committee", height))?;
    Ok(BlockRecord { height, hash, suite, time, header: Some(Encoded(header)) })
}

/// The proof that a block is committed. It completes every receipt of that block.
#[utoipa::path(
    get, path = paths::EVIDENCE, tag = "blocks",
    params(("height" = u64, Path)),
    responses((status = OK, content(
        (EvidenceRecord = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn evidence(
    Path(height): Path<Height>,
    State(app): State<Arc<App>>,
    form: Form,
    blocks: HeldBlocks,
) -> Answer {
    let reader = blocks.up_to(height).await?;
    app.await_block(height).await;
    let bytes = reader.evidence(height).await?;
    if form == Form::Binary {
        return Ok(typed(BINARY, bytes));
    }
    let describe = move |_: &ChainStore| {
        let evidence = decode_evidence(&bytes)?;
        let certificate = &evidence.certificate;
        let (certified_height, signers) = (certificate.statement.height, certificate.signers.len());
        let evidence = Encoded(evidence);
        Ok(Json(EvidenceRecord { height, certified_height, signers, evidence }).into_response())
    };
    Ok(reader.slowly(Effort::LEAST, describe).await?)
}

pub fn decode_evidence(bytes: &Bytes) -> io::Result<Evidence> {
    decode(bytes).map_err(io::Error::other)
}

/// The hash path from a block to a later one, such as a checkpoint.
#[utoipa::path(
    get, path = paths::ANCESTRY, tag = "blocks",
    params(("height" = u64, Path), AncestryQuery),
    responses((status = OK, body = AncestryRecord)),
)]
pub async fn ancestry(
    Path(height): Path<Height>,
    Query(AncestryQuery { to }): Query<AncestryQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<AncestryRecord>> {
    let reader = blocks.up_to(to).await?;
    if to <= height {
        return Err(malformed(format!("`to` must be above the block's height, {height}")));
    }
    app.await_block(to).await;
    let header = Encoded(reader.header(height).await?);
    let path = reader.held("header", to, move |store| store.ancestry(height, to)).await?;
    Ok(Json(AncestryRecord { header, ancestry: Encoded(path) }))
}
