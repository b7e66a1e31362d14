//! Balances.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use keyturn_api::limits::MAX_HOLDS;
use keyturn_api::{
    AccountRecord, ApiError, AssetRecord, Assets, BINARY, Encoded, ErrorCode, HoldProofs,
    HoldRecord, HoldersGroup, Holding, Standings, StandingsQuery, StateQuery, Supply, paths,
};
use keyturn_chain::{AccountId, AccountProof, Amount, Header, TransferId, decode, encode};

use super::transfers::require_at_most;
use crate::http::App;
use crate::http::access::{Cover, Need, Sight, is_frozen};
use crate::http::extract::{Answer, HeldBlocks, Path, Payload, Query, malformed, typed};
use crate::reader::Reader;

/// To find another's hold takes a little longer than to find none.
const HOLDS_COVER: Duration = Duration::from_millis(1);

/// An account's balance, with its proof.
#[utoipa::path(
    get, path = paths::ACCOUNT, tag = "accounts",
    params(("id" = String, Path, description = "The account's id."), StateQuery),
    responses((status = OK, body = AccountRecord)),
)]
pub async fn account(
    Path(id): Path<AccountId>,
    Query(query): Query<StateQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<AccountRecord>> {
    let reader = blocks.accepting(query.stale).await?;
    app.require_current(query.stale).await?;
    let (proof, header) = prove(&reader, &id)?;
    let suite = proof.account.keys.suite().expect("every account has keys");
    let frozen = reader.ledger(|at| is_frozen(&at.state, &proof.account))?;
    let standing = proof.account.standing;
    let terms = reader.ledger(|at| at.state.governance().asset_terms(standing.asset()).copied())?;
    Ok(Json(AccountRecord {
        id,
        balance: proof.account.posting.balance,
        height: proof.state.height,
        time: header.as_ref().map_or(app.handle.genesis.time_ms, |header| header.time_ms),
        suite,
        frozen,
        locked: standing.is_locked(),
        kind: proof.account.standing.kind(),
        floor: proof.account.standing.floor().map(|floor| floor.at(proof.state.height.next())),
        asset: terms.map(|terms| terms.code),
        suspension: standing.suspension(),
        held: standing.held(),
        entries: proof.account.posting.entries,
        proof: Encoded(proof),
        header: header.map(Encoded),
    }))
}

/// Which of some accounts do not exist, and which are frozen.
///
/// A closed network tells an account only whether others exist, and their assets.
#[utoipa::path(get, path = paths::STANDINGS, tag = "accounts", params(StandingsQuery), responses(
    (status = OK, body = Standings),
))]
pub async fn standings(
    Query(query): Query<StandingsQuery>,
    State(app): State<Arc<App>>,
    sight: Option<Extension<Sight>>,
    reader: Reader,
) -> Answer<Json<Standings>> {
    app.require_current(None).await?;
    let ids = query.ids.split(',').take(StandingsQuery::MAX_IDS + 1).map(str::parse);
    let ids: Vec<AccountId> = ids.collect::<Result<_, _>>().map_err(malformed)?;
    if ids.len() > StandingsQuery::MAX_IDS {
        return Err(malformed(format_args!("give at most {} ids", StandingsQuery::MAX_IDS)));
    }
    let mut standings = Standings::default();
    reader.ledger(|ledger| {
        for id in ids {
            let is_shown = sight.as_ref().is_some_and(|it| it.meets(Need::Account(id)));
            let account = ledger.state.account(&id);
            let open = (account.as_ref())
                .filter(|it| !(is_shown && it.standing.suspension().stops_credits()));
            standings.takes.push(open.map(|it| it.standing.asset()));
            match account {
                None => standings.unknown.push(id),
                Some(it) if is_shown && is_frozen(&ledger.state, &it) => standings.frozen.push(id),
                Some(_) => {}
            }
        }
    })?;
    Ok(Json(standings))
}

/// The account at the tip, and the tip's header unless that is genesis.
pub fn prove(reader: &Reader, id: &AccountId) -> Result<(AccountProof, Option<Header>), ApiError> {
    reader.ledger(|ledger| match ledger.state.prove_account(id) {
        Some(proof) => Ok((proof, ledger.header.clone())),
        None => Err(ErrorCode::NotFound.because(format!("no account {id} at {}", ledger.height))),
    })?
}

/// Each asset's terms and supply, with their proof.
#[utoipa::path(get, path = paths::ASSETS, tag = "accounts", params(StateQuery), responses(
    (status = OK, body = Assets),
))]
pub async fn assets(
    Query(query): Query<StateQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<Assets>> {
    let reader = blocks.accepting(query.stale).await?;
    app.require_current(query.stale).await?;
    Ok(Json(reader.ledger(|at| {
        let proved = at.state.prove_assets().map(Encoded).zip(at.header.clone().map(Encoded));
        let (proof, header) = proved.unzip();
        Assets {
            assets: AssetRecord::all(at.state.assets(), |_| std::iter::empty()),
            proof,
            header,
        }
    })?))
}

/// All money, by the suite of the keys that hold it.
#[utoipa::path(get, path = paths::SUPPLY, tag = "accounts", params(StateQuery), responses(
    (status = OK, body = Supply),
))]
pub async fn supply(
    Query(query): Query<StateQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<Supply>> {
    let reader = blocks.accepting(query.stale).await?;
    app.require_current(query.stale).await?;
    let (height, holdings, holders, assets, proved) = reader.ledger(|at| {
        let suites =
            |id| at.state.holdings_of(id).into_iter().map(|(on, it)| (on, it.accounts, it.money));
        let proved = at.state.prove_assets().map(Encoded).zip(at.header.clone().map(Encoded));
        let assets = AssetRecord::all(at.state.assets(), suites);
        (at.height, at.state.holdings(), at.state.holdings_by_holders(), assets, proved)
    })?;
    let holders = (holders.into_iter())
        .map(|((asset, suites), held)| HoldersGroup {
            asset,
            suites: Vec::from_iter(suites),
            accounts: held.accounts,
            balance: held.money,
        })
        .collect();
    let (proof, header) = proved.unzip();
    let suites: Vec<_> = (holdings.into_iter())
        .map(|(suite, held)| Holding { suite, accounts: held.accounts, balance: held.money })
        .collect();
    let sum = |counts: fn(&&Holding) -> bool| {
        Amount(suites.iter().filter(counts).map(|holding| holding.balance.0).sum())
    };
    let (total, classical) = (sum(|_| true), sum(|holding| holding.suite.strength() == 0));
    Ok(Json(Supply { height, total, classical, suites, holders, assets, proof, header }))
}

/// An open hold, with its proof. Its sender's statement shows how any other has ended.
#[utoipa::path(
    get, path = paths::HOLD, tag = "accounts",
    params(("id" = String, Path, description = "The id of the order that made the hold."), StateQuery),
    responses((status = OK, body = HoldRecord)),
)]
pub async fn hold(
    Path(id): Path<TransferId>,
    Query(query): Query<StateQuery>,
    State(app): State<Arc<App>>,
    Extension(sight): Extension<Sight>,
    blocks: HeldBlocks,
) -> Answer<Json<HoldRecord>> {
    let reader = blocks.accepting(query.stale).await?;
    app.require_current(query.stale).await?;
    let (height, shown) = reader.ledger(|at| {
        let own = at.state.hold_with_slot(&id).filter(|it| sight.meets(Need::Hold(&it.1.pledge)));
        (at.height, own.and_then(|_| at.state.prove_hold(&id).zip(at.header.clone())))
    })?;
    let absent = || ErrorCode::NotFound.because(format!("no hold {id} is open at {height}"));
    let (proof, header) = shown.ok_or_else(|| sight.blur(absent()))?;
    Ok(Json(HoldRecord::new(proof, header)))
}

/// Those of up to 256 holds that are open in the node's last block, under one proof.
///
/// That block may not be the newest, so a hold that is left out may be open all the same.
#[utoipa::path(
    post, path = paths::HOLDS, tag = "accounts",
    request_body(content(("application/octet-stream"))),
    responses((status = OK, content(("application/octet-stream")))),
)]
pub async fn holds(
    Extension(sight): Extension<Sight>,
    blocks: HeldBlocks,
    payload: Payload,
) -> Answer {
    let ids: Vec<TransferId> = decode(&payload.bytes).map_err(malformed)?;
    require_at_most(MAX_HOLDS, "holds", ids.len())?;
    let (reader, cover) = (blocks.accepting(Some(true)).await?, Cover::of(HOLDS_COVER));
    let (header, open, (state, nodes)): (_, Vec<_>, _) = reader.ledger(|at| {
        let open = ids.iter().filter_map(|id| at.state.hold_with_slot(id));
        let shown = open.filter(|(_, hold)| sight.meets(Need::Hold(&hold.pledge))).collect();
        (at.header.clone(), shown, at.state.hold_tree())
    })?;
    if open.len() < ids.len() && sight != Sight::Everything {
        cover.end().await;
    }
    let proofs = header.and_then(|header| HoldProofs::new(header, state, open, nodes));
    Ok(typed(BINARY, encode(&proofs)))
}
