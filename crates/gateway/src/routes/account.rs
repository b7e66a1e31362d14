//! The account's balance.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use keyturn_chain::Suspension;

use crate::refusal::Answer;
use crate::wire::AccountAnswer;
use crate::{App, paths};

/// The account, as of the newest block that any node proves.
#[utoipa::path(get, path = paths::ACCOUNT, tag = "account", responses((status = OK, body = AccountAnswer)))]
pub async fn account(State(app): State<Arc<App>>) -> Answer<Json<AccountAnswer>> {
    let id = app.teller().account();
    let (account, block) =
        app.read(async { Ok(app.light().account_with_block(id).await?) }).await?;
    let (kind, balance) = (account.standing.kind(), account.posting.balance);
    let (held, suspended) =
        (account.standing.held(), account.standing.suspension() != Suspension::None);
    let (height, time) = (block.height, block.time_ms);
    Ok(Json(AccountAnswer { id, kind, balance, held, suspended, height, time }))
}
