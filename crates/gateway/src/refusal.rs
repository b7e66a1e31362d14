//! Answers other than 200. Callers act on the status alone, so 404, 409 and 410 are given only on a
//! proof, and whatever is only the nodes' word is a 503.

use std::fmt::Display;

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use keyturn_client::Error;

use crate::wire::{Cause, ErrorBody};

pub type Answer<T = Response> = Result<T, Refusal>;

#[derive(Debug, Clone)]
pub struct Refusal {
    status: StatusCode,
    pub body: Box<ErrorBody>,
}

impl Refusal {
    pub fn new(status: u16, code: &str, message: impl Display) -> Self {
        // Parsers quote their input.
        let message = format!("{:.1000}", message.to_string());
        let error = Cause { code: code.to_owned(), message };
        let status = StatusCode::from_u16(status).expect("it is a status");
        Self { status, body: ErrorBody { error, ..ErrorBody::default() }.into() }
    }

    pub fn malformed(cause: impl Display) -> Self {
        Self::new(400, "malformed", cause)
    }

    pub fn undecided() -> Self {
        Self::new(
            504,
            "undecided",
            "no outcome came in time, and one still may; send the same again",
        )
    }

    pub fn busy(things: &str) -> Self {
        Self::new(429, "busy", format_args!("too many {things} are under way; send it again"))
    }

    /// For a request of which other parts have been sent, so that it can get no 400.
    pub fn after_sending(mut self) -> Self {
        if self.status == StatusCode::BAD_REQUEST {
            self.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        self
    }

    /// Whether the same request may get another answer later.
    pub fn is_passing(&self) -> bool {
        self.status.is_server_error()
    }

    /// For a caller with no token. A cause may name accounts and files.
    pub fn without_details(self) -> Self {
        Self::new(self.status.as_u16(), &self.body.error.code, "the gateway is not ready")
    }

    pub fn with(mut self, add: impl FnOnce(&mut ErrorBody)) -> Self {
        add(&mut self.body);
        self
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        match error {
            Error::Unfit(_)
            | Error::Misspelt { .. }
            | Error::OtherCursor
            | Error::SinceAboveTip { .. } => Self::malformed(error),
            Error::TooOld => Self::new(410, "too_old", error),
            // A repeat would pay as soon as the other payment's hold on the reference lapses.
            Error::Reused { last_valid, .. } => {
                Self::new(409, "reused", error).with(|body| body.last_valid = Some(last_valid))
            }
            Error::Redated { .. } => Self::new(409, "reused", error),
            Error::Busy | Error::Withdrawn => Self::new(429, "busy", error),
            _ => Self::new(503, &error.code(), error),
        }
    }
}

impl From<keyturn_payments::Error> for Refusal {
    fn from(error: keyturn_payments::Error) -> Self {
        match error {
            keyturn_payments::Error::Client(error) => error.into(),
            keyturn_payments::Error::BadInput(cause) => Self::malformed(cause),
            keyturn_payments::Error::Conflict(cause) => Self::new(409, "conflict", cause),
            _ => Self::new(503, &error.code(), error),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.body)).into_response();
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => (RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

#[cfg(test)]
mod tests {
    use keyturn_api::ErrorCode::*;

    use super::*;

    #[test]
    fn a_nodes_word_never_ends_a_payment() {
        for code in [NotFound, Conflict, TooOld, Pruned, Malformed, Frozen, Expired, CreatedAhead] {
            let said = Error::Api { node: "a liar".to_owned(), error: code.because("no") };
            assert_eq!(Refusal::from(said).status, 503, "{code:?}");
        }
    }
}
