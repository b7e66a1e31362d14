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
    let read = async {
        let (account, block) = app.light().account_with_block(id).await?;
        Ok((app.light().asset_terms(account.standing.asset()).await?, account, block))
    };
    let (terms, account, block) = app.read(read).await?;
    let (asset, decimals) = terms.map(|it| (it.code, it.decimals)).unzip();
    let (kind, balance) = (account.standing.kind(), account.posting.balance);
    let (held, suspended) =
        (account.standing.held(), account.standing.suspension() != Suspension::None);
    let (height, time) = (block.height, block.time_ms);
    Ok(Json(AccountAnswer { id, kind, asset, decimals, balance, held, suspended, height, time }))
}
