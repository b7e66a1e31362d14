//! What each route needs of its caller.

use axum::extract::{FromRequestParts, MatchedPath};
use axum::http::request::Parts;
use keyturn_api::{ApiError, CommitQuery, ErrorCode, RegisterQuery, StandingsQuery, paths};
use keyturn_chain::{AccountId, AssetId, Order, Outcome, Pledge};
use keyturn_serve::extract::{Answer, Path, Query};
use serde::Deserialize;

/// Whom a closed network shows something to. Validators and readers meet every known need.
#[derive(Debug, Clone, Copy)]
pub enum Need<'a> {
    Nothing,
    AnyAccount,
    Account(AccountId),
    /// An account of this asset.
    Asset(AssetId),
    /// Its sender, or an account that gets an entry from it.
    Transfer(&'a Order, Outcome),
    /// Its sender or its receiver.
    Hold(&'a Pledge),
    Overseer,
    /// The route has no rule, so nobody gets it, in an open network either.
    Unknown,
}

/// Marks a request that has come to the operator's own address.
#[derive(Clone, Copy)]
pub struct OnAdminAddress;

#[derive(Deserialize)]
struct InPath {
    id: AccountId,
}

impl Need<'_> {
    /// It reads parameters just as the routes do, so that no spelling gets past it.
    pub async fn of(parts: &mut Parts) -> Answer<Self> {
        let route = parts.extensions.get::<MatchedPath>().cloned();
        Ok(match route.as_ref().map_or("", MatchedPath::as_str) {
            paths::HEALTH | paths::READY | paths::STATUS | paths::NETWORK => Self::Nothing,
            paths::OPENAPI | paths::PAGE | paths::GENESIS | paths::TOKENS => Self::Nothing,
            paths::BLOCK | paths::EVIDENCE | paths::ANCESTRY => Self::Nothing,
            paths::HANDOVERS | paths::HANDOVER_DIFFS | paths::NEXT_COMMITTEE => Self::Nothing,
            paths::RUNS | paths::CERTIFICATES => Self::Nothing,
            paths::SCHEDULE | paths::VALIDATORS | paths::EQUIVOCATIONS => Self::Nothing,
            // What is sent is signed. The results of transfers are screened one by one.
            paths::TRANSFERS | paths::CONTROLS => Self::Nothing,
            paths::COMMITS => match query::<CommitQuery>(parts).await?.transfers {
                Some(true) => Self::Overseer,
                _ => Self::Nothing,
            },
            paths::STANDINGS => match query::<StandingsQuery>(parts).await? {
                query if query == StandingsQuery::of_nobody() => Self::Nothing,
                _ => Self::AnyAccount,
            },
            paths::ASSETS => Self::AnyAccount,
            // These then leave out what does not concern the caller.
            paths::TRANSFER | paths::HOLD | paths::HOLDS | paths::FACTS => Self::AnyAccount,
            paths::REGISTER => Self::Asset(query::<RegisterQuery>(parts).await?.asset),
            paths::ACCOUNT
            | paths::REFERENCE
            | paths::LOG_ENTRY
            | paths::LOG_ENTRIES
            | paths::STATEMENT
            | paths::FOLLOW
            | paths::SENT
            | paths::ENVELOPES => {
                Self::Account(Path::<InPath>::from_request_parts(parts, &()).await?.0.id)
            }
            paths::METRICS if parts.extensions.get::<OnAdminAddress>().is_some() => Self::Nothing,
            // The supply is by suite, and an account may be alone in its suite.
            paths::METRICS | paths::SUPPLY => Self::Overseer,
            paths::BODIES | paths::GENESIS_SNAPSHOT => Self::Overseer,
            _ => Self::Unknown,
        })
    }

    /// It tells nothing that the request did not.
    pub fn refusal(self) -> ApiError {
        let who = match self {
            Self::Unknown => return ErrorCode::NotPermitted.because("this route has no rule"),
            Self::Nothing | Self::AnyAccount => "its accounts, validators and readers".to_owned(),
            Self::Account(id) => format!("the account {id}, validators and readers"),
            Self::Asset(_) => "that asset's accounts, validators and readers".to_owned(),
            Self::Transfer(..) | Self::Hold(_) => "its parties, validators and readers".to_owned(),
            Self::Overseer => "validators and readers".to_owned(),
        };
        ErrorCode::NotPermitted
            .because(format!("the network is closed, and shows this only to {who}"))
    }
}

async fn query<T: serde::de::DeserializeOwned>(parts: &mut Parts) -> Answer<T> {
    Ok(Query::from_request_parts(parts, &()).await?.0)
}
