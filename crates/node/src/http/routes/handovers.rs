//! Committees and their changes: all that a light client needs to follow the chain.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use borsh::BorshSerialize;
use keyturn_api::limits::MAX_HANDOVERS;
use keyturn_api::{
    BINARY, Encoded, ErrorCode, HandoverDiffs, HandoverQuery, Handovers, NextCommittee, paths,
};
use keyturn_chain::{Handover, Height, encode};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;
use serde::Serialize;

use crate::http::App;
use crate::http::extract::{Answer, Form, HeldBlocks, Path, Query, typed};
use crate::reader::Effort;

/// Changes of committee, each with the whole new committee.
#[utoipa::path(
    get, path = paths::HANDOVERS, tag = "blocks", operation_id = "handovers",
    params(HandoverQuery),
    responses((status = OK, content(
        (Handovers = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn whole(
    Query(query): Query<HandoverQuery>,
    State(app): State<Arc<App>>,
    form: Form,
    blocks: HeldBlocks,
) -> Answer {
    page(query, &app, blocks, move |_, newest, handovers| {
        let handovers = handovers.into_iter().map(Encoded).collect();
        Ok(Some(in_form(form, Handovers { newest, handovers })))
    })
    .await
}

/// Changes of committee, each with only the members that change.
#[utoipa::path(
    get, path = paths::HANDOVER_DIFFS, tag = "blocks", operation_id = "handover_diffs",
    params(HandoverQuery),
    responses((status = OK, content(
        (HandoverDiffs = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn diffs(
    Query(query): Query<HandoverQuery>,
    State(app): State<Arc<App>>,
    form: Form,
    blocks: HeldBlocks,
) -> Answer {
    page(query, &app, blocks, move |store, newest, handovers| {
        let mut diffs = Vec::new();
        if !handovers.is_empty() {
            let Some(known) = store.committee(query.after)? else { return Ok(None) };
            let olds = [&known].into_iter().chain(handovers.iter().map(|next| &next.committee));
            diffs.extend(handovers.iter().zip(olds).map(|(next, old)| Encoded(next.diff(old))));
        }
        Ok(Some(in_form(form, HandoverDiffs { newest, diffs })))
    })
    .await
}

/// A header and the committee that it names for the next height: where a checkpoint starts.
#[utoipa::path(
    get, path = paths::NEXT_COMMITTEE, tag = "blocks",
    params(("height" = u64, Path)),
    responses((status = OK, content(
        (NextCommittee = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn next_committee(Path(height): Path<Height>, form: Form, blocks: HeldBlocks) -> Answer {
    let reader = blocks.up_to(height).await?;
    let header = Encoded(reader.header(height).await?);
    let read = move |store: &ChainStore| {
        let committee = store.committee_at(height.next())?.map(Encoded);
        Ok(committee.map(|committee| in_form(form, NextCommittee { header, committee })))
    };
    Ok(reader.held("committee", height, read).await?)
}

/// Reads the handovers that `query` asks for, and has `answer` shape them on the same thread.
async fn page(
    HandoverQuery { after }: HandoverQuery,
    app: &App,
    blocks: HeldBlocks,
    answer: impl FnOnce(&ChainStore, u32, Vec<Handover>) -> io::Result<Option<Response>>
    + Send
    + 'static,
) -> Answer {
    let reader = blocks.if_held(|_| after < app.handle.store.newest_committee()).await?;
    reader.tip()?;
    let read = move |store: &ChainStore| {
        let newest = store.newest_committee();
        let count = MAX_HANDOVERS.min(newest.saturating_sub(after) as usize);
        let handovers = store.handovers(after.saturating_add(1)).take(count);
        let handovers = handovers.collect::<io::Result<Vec<_>>>()?;
        if handovers.len() < count { Ok(None) } else { answer(store, newest, handovers) }
    };
    let lacks = format!("this node has yet to check the handovers after {after}; ask another");
    Ok(reader.slowly(Effort::LEAST, read).await?.ok_or_else(|| ErrorCode::Pruned.because(lacks))?)
}

pub fn in_form(form: Form, answer: impl BorshSerialize + Serialize) -> Response {
    match form {
        Form::Binary => typed(BINARY, encode(&answer)),
        Form::Json => Json(answer).into_response(),
    }
}
