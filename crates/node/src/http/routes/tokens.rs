//! Tokens for passes.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use keyturn_api::{Encoded, ErrorCode, Token, TokenRequest, paths};

use crate::http::App;
use crate::http::access::{Cover, OnAdminAddress};
use crate::http::extract::{Answer, Payload};
use crate::reader::Effort;

/// A pass is verified only if it has the keys of an account that exists.
const REFUSAL_COVER: Duration = Duration::from_millis(10);

/// Gives a token for a signed pass. In a closed network, reads need one in the header `Keyturn-Token`.
#[utoipa::path(
    post, path = paths::TOKENS, tag = "node",
    request_body = TokenRequest,
    responses((status = OK, body = Token)),
)]
pub async fn token(
    State(app): State<Arc<App>>,
    admin: Option<Extension<OnAdminAddress>>,
    payload: Payload,
) -> Answer<Json<Token>> {
    let TokenRequest { pass: Encoded(signed) } = payload.json()?;
    app.names.require_among(&signed.pass.nodes, (payload.connection.address, admin.is_some()))?;
    let (signed, reader) = (Arc::new(signed), app.reader.taking(payload.connection.state()));
    let check = async || {
        let (doorkeeper, signed) = (app.doorkeeper.clone(), signed.clone());
        let judge = move |_: &_| Ok((Cover::of(REFUSAL_COVER), doorkeeper.token_for(&signed)));
        let (cover, token) = reader.slowly(Effort::LEAST, judge).await?;
        if token.is_err() {
            cover.end().await;
        }
        token
    };
    match check().await {
        // The keys may have come in a block that this node has yet to see.
        Err(refusal) if matches!(refusal.code, ErrorCode::NotPermitted | ErrorCode::Frozen) => {
            app.require_caught_up()?;
            app.await_present().await.map_err(|_| refusal)?;
            Ok(Json(check().await?))
        }
        token => Ok(Json(token?)),
    }
}
