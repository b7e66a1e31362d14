//! The registers of banks.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use keyturn_api::{ErrorCode, RegisterQuery, RegisterRecord, paths};
use keyturn_store::ChainStore;

use crate::http::App;
use crate::http::extract::{Answer, HeldBlocks, Query};
use crate::reader::Effort;

/// All of an asset's register, with its proof: each bank's account and message key.
#[utoipa::path(get, path = paths::REGISTER, tag = "accounts", params(RegisterQuery), responses(
    (status = OK, body = RegisterRecord),
))]
pub async fn register(
    Query(RegisterQuery { asset, stale }): Query<RegisterQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer {
    let reader = blocks.accepting(stale).await?;
    app.require_current(stale).await?;
    let (height, proved) =
        reader.ledger(|at| (at.height, at.state.register(asset).zip(at.header.clone())))?;
    let (register, header) = proved.ok_or_else(|| {
        ErrorCode::NotFound.because(format!(
            "there is no asset {} at {height}, or no block of protocol version 7",
            asset.0
        ))
    })?;
    let effort = Effort(register.rows());
    let describe = move |_: &ChainStore| {
        Ok(Json(RegisterRecord::new(register.into_proof(), header)).into_response())
    };
    Ok(reader.slowly(effort, describe).await?)
}
