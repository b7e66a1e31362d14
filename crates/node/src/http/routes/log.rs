//! Look-ups in the log of lasting references.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use keyturn_api::limits::MAX_REFERENCES;
use keyturn_api::{BINARY, ErrorCode, LogProofs, LogQuery, LogRecord, LogRecords, paths};
use keyturn_chain::{AccountId, Reference, decode, encode};

use super::transfers::require_at_most;
use crate::http::App;
use crate::http::extract::{Answer, Form, HeldBlocks, Path, Payload, malformed, typed};
use crate::reader::Reader;

/// What became of a lasting reference, proved from the log. A node needs no body for this.
///
/// The log has each reference that was used under protocol version 5 or later. Nothing proves that it
/// lacks one.
#[utoipa::path(
    get, path = paths::LOG_ENTRY, tag = "transfers",
    params(
        ("id" = String, Path, description = "The sender's account."),
        ("reference" = String, Path, description = "The reference that the sender chose."),
    ),
    responses((status = OK, body = LogRecord)),
)]
pub async fn log_entry(
    Path((sender, reference)): Path<(AccountId, Reference)>,
    blocks: HeldBlocks,
) -> Answer<Json<LogRecord>> {
    let search = async |reader: Reader| {
        let absent = || ErrorCode::NotFound.because("the log has no such reference");
        let proofs = reader.prove_uses(sender, vec![reference]).await?;
        let LogProofs { header, sender, mut inclusions } = proofs.ok_or_else(absent)?;
        let (_, inclusion) = inclusions.pop().ok_or_else(absent)?;
        Ok(Json(LogRecord::new(inclusion.proof(&sender), header)))
    };
    blocks.find(search).await
}

/// What became of up to 1,024 lasting references of one sender, under one header and one proof of the
/// account.
///
/// The answer leaves out those that the log lacks, and nothing proves that it lacks them.
#[utoipa::path(
    post, path = paths::LOG_ENTRIES, tag = "transfers",
    params(("id" = String, Path, description = "The sender's account.")),
    request_body(content((LogQuery = "application/json"), ("application/octet-stream"))),
    responses((status = OK, content(
        (LogRecords = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn log_entries(
    Path(sender): Path<AccountId>,
    State(app): State<Arc<App>>,
    form: Form,
    blocks: HeldBlocks,
    payload: Payload,
) -> Answer {
    let LogQuery { references } = match payload.form {
        Form::Json => payload.json()?,
        Form::Binary => decode(&payload.bytes).map_err(malformed)?,
    };
    require_at_most(MAX_REFERENCES, "references", references.len())?;
    let search = async |reader: Reader| {
        let searched = reader.tip()?;
        let proofs = reader.prove_uses(sender, references.clone()).await?;
        let has_all = proofs.as_ref().map_or(0, |it| it.inclusions.len()) == references.len();
        // Leaving one out is a "not found", which must reflect every block committed by now.
        if has_all || app.await_present().await? <= searched {
            return Ok(proofs);
        }
        Ok(reader.prove_uses(sender, references).await?)
    };
    let proofs = blocks.find(search).await?;
    Ok(match form {
        Form::Binary => typed(BINARY, encode(&proofs)),
        Form::Json => Json(proofs.map(LogRecords::from).unwrap_or_default()).into_response(),
    })
}
