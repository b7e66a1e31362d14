//! Who may read what in a closed network (docs/specification/closed-networks.md).
//!
//! Every route has a [`Need`], every caller has a [`Sight`], and [`Sight::meets`] decides each read.

mod cover;
mod names;
mod needs;
mod orders;
pub mod proposals;
mod results;
mod tokens;

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::header::WWW_AUTHENTICATE;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use keyturn_api::{ApiError, ErrorCode, MAX_TOKENS, OR_ANOTHERS, TOKEN_HEADER};
use keyturn_chain::{AccountId, AssetId};
use keyturn_serve::extract::{Failure, discard_body};

pub use self::cover::Cover;
pub use self::names::Names;
pub use self::needs::{Need, OnAdminAddress};
pub use self::tokens::{Doorkeeper, is_frozen, outlook};
use super::App;

/// What a caller may see at one moment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Sight {
    /// The network is open, or the caller is a validator or a reader.
    Everything,
    /// What concerns these accounts, each with its asset. A stranger has none.
    Accounts(Vec<(AccountId, AssetId)>),
}

impl Sight {
    pub fn meets(&self, need: Need<'_>) -> bool {
        let own = match self {
            Self::Everything => return !matches!(need, Need::Unknown),
            Self::Accounts(own) => own,
        };
        let mut own = own.iter();
        match need {
            Need::Nothing => true,
            Need::AnyAccount => own.next().is_some(),
            Need::Account(wanted) => own.any(|(id, _)| *id == wanted),
            Need::Asset(wanted) => own.any(|(_, asset)| *asset == wanted),
            Need::Transfer(order, outcome) => own.any(|(id, _)| order.concerns(id, outcome)),
            Need::Hold(pledge) => own.any(|(id, _)| [pledge.sender, pledge.receiver].contains(id)),
            Need::Overseer | Need::Unknown => false,
        }
    }

    /// An id is a hash, so to tell what is absent from what is another's would confirm a guess.
    pub fn blur(&self, error: ApiError) -> ApiError {
        match (self, error.code) {
            (Self::Accounts(_), ErrorCode::NotFound) => {
                error.code.because(format_args!("{error}{OR_ANOTHERS}"))
            }
            _ => error,
        }
    }
}

/// A request's tokens, which are looked at only when something depends on them.
#[derive(Clone)]
pub struct Caller {
    doorkeeper: Arc<Doorkeeper>,
    tokens: Option<HeaderValue>,
}

impl FromRequestParts<Arc<App>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, Infallible> {
        let tokens = parts.headers.get(TOKEN_HEADER).cloned();
        Ok(Self { doorkeeper: app.doorkeeper.clone(), tokens })
    }
}

impl Caller {
    fn tokens(&self) -> impl Iterator<Item = &str> + Clone {
        let list = self.tokens.iter().filter_map(|it| it.to_str().ok());
        list.flat_map(|it| it.split(',')).map(str::trim).take(MAX_TOKENS)
    }

    pub fn meets(&self, need: Need<'_>) -> bool {
        self.require(need).is_ok()
    }

    fn require(&self, need: Need<'_>) -> Result<Sight, Refusal> {
        let (sight, are_all_valid) = self.doorkeeper.sight(self.tokens())?;
        // Such a route leaves out what concerns none of the caller's accounts. For an ended token, that would
        // call the caller's own payment absent.
        let is_partial =
            !are_all_valid && matches!((need, &sight), (Need::AnyAccount, Sight::Accounts(_)));
        if sight.meets(need) && !is_partial {
            return Ok(sight);
        }
        let needs_a_token = !are_all_valid || sight == Sight::Accounts(Vec::new());
        Err(Refusal { error: need.refusal(), needs_a_token })
    }
}

struct Refusal {
    error: ApiError,
    /// Whether a token is missing or has ended, so that a new one may help.
    needs_a_token: bool,
}

impl From<ApiError> for Refusal {
    fn from(error: ApiError) -> Self {
        Self { error, needs_a_token: false }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut response = Failure(self.error).into_response();
        if self.needs_a_token {
            *response.status_mut() = StatusCode::UNAUTHORIZED;
            let scheme = HeaderValue::from_static("Keyturn-Token");
            response.headers_mut().insert(WWW_AUTHENTICATE, scheme);
        }
        response
    }
}

/// Stands before every route, and hands it the caller's [`Sight`]. The network may close, or keys may
/// change, while a route waits. So it decides again before each part of the answer.
pub async fn guard(caller: Caller, request: Request, next: Next) -> Response {
    let (mut parts, body) = request.into_parts();
    let need = match Need::of(&mut parts).await {
        Ok(Need::Nothing) => return next.run(Request::from_parts(parts, body)).await,
        Ok(need) => need,
        Err(malformed) => return malformed.into_response(),
    };
    match caller.require(need) {
        Ok(sight) => parts.extensions.insert(sight),
        Err(refusal) => {
            discard_body(&parts, body);
            return refusal.into_response();
        }
    };
    let response = next.run(Request::from_parts(parts, body)).await;
    if let Err(refusal) = caller.require(need) {
        return refusal.into_response();
    }
    response.map(|body| {
        if body.size_hint().exact().is_some() {
            return body;
        }
        Body::from_stream(body.into_data_stream().map(move |part| {
            caller.require(need).map_err(|refusal| axum::Error::new(refusal.error))?;
            part
        }))
    })
}
