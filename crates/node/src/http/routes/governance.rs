//! The schedule, validators and their control messages.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use keyturn_api::limits::COMMIT_TIMEOUT;
use keyturn_api::{
    ApiError, ControlRecord, ControlSubmission, Encoded, Equivocations, ErrorCode, NetworkStatus,
    ScheduleReport, StateQuery, ValidatorSummary, Validators, paths,
};
use keyturn_chain::control::{Control, Dropped, Refusal, Ruling};
use keyturn_chain::{Height, Member};
use keyturn_ledger::Bundle;
use keyturn_mempool::REOFFER_BLOCKS;

use crate::http::App;
use crate::http::access::{Caller, Need, OnAdminAddress, proposals};
use crate::http::extract::{Answer, HeldBlocks, Payload, Query};
use crate::reader::{Effort, Reader};

/// The eras, the pending proposal with whom to chase, and all other proposals.
#[utoipa::path(get, path = paths::SCHEDULE, tag = "governance", params(StateQuery), responses(
    (status = OK, body = ScheduleReport),
))]
pub async fn schedule(
    State(app): State<Arc<App>>,
    Query(query): Query<StateQuery>,
    admin: Option<Extension<OnAdminAddress>>,
    caller: Caller,
    blocks: HeldBlocks,
) -> Answer {
    let reader = blocks.accepting(query.stale).await?;
    let (eras, governance) =
        reader.ledger(|at| (at.schedule.eras(at.height), at.state.governance().clone()))?;
    // The view hashes every validator's keys.
    let view = move |_: &_| Ok((governance.view(), governance.named_accounts()));
    let (governance, accounts) = reader.slowly(Effort::LEAST, view).await?;
    let declined = app.seen.lock().declines.behind(&governance);
    let hides_accounts = !(accounts.is_empty() || admin.is_some() || caller.meets(Need::Overseer));
    let report = ScheduleReport { eras, declined, hides_accounts, governance };
    Ok(match hides_accounts {
        true => Json(proposals::without(&accounts, report)).into_response(),
        false => Json(report).into_response(),
    })
}

/// Submits a control message, and answers after the commit with its ruling.
#[utoipa::path(
    post, path = paths::CONTROLS, tag = "governance",
    request_body = ControlSubmission,
    responses((status = OK, body = ControlRecord)),
)]
pub async fn control(
    State(app): State<Arc<App>>,
    reader: Reader,
    payload: Payload,
) -> Answer<Json<ControlRecord>> {
    let ControlSubmission { control: Encoded(control) } = payload.json()?;
    let ruling = tokio::time::timeout(COMMIT_TIMEOUT, await_ruling(&app, &reader, control)).await;
    let undecided = "no commit came in time; the message may still commit";
    Ok(Json(ruling.map_err(|_| ErrorCode::Undecided.because(undecided))??))
}

/// Offers the message until a block holds it, or the ledger would drop it.
async fn await_ruling(
    app: &App,
    reader: &Reader,
    control: Control,
) -> Result<ControlRecord, ApiError> {
    let (id, mut again, mut is_confirmed) = (control.id(), false, false);
    let mut searched = reader.tip()?;
    loop {
        let (tip, ruling) = dry_run(reader, &control).await?;
        let verdict = match ruling {
            // Once it has been offered, only a block can tell its ruling.
            Ok(Ruling::Refused(why)) if !again => {
                // The node's own objection has the figures.
                let fuller = objection(reader, &control)?.filter(|_| why == Refusal::Overbooked);
                Err(fuller.unwrap_or_else(|| ErrorCode::Refused.because(why)))
            }
            Ok(_) if !again => objection(reader, &control)?.map_or(Ok(()), Err),
            ruling => ruling.map(drop).map_err(explain),
        };
        // A later state may have taken a message that this one refuses.
        if verdict.is_err() && !again && !std::mem::replace(&mut is_confirmed, true) {
            app.require_current(None).await?;
            continue;
        }
        if verdict.is_ok() {
            let bundle = Bundle { controls: vec![control.clone()], transfers: Vec::new() };
            app.handle.offer(bundle, std::mem::replace(&mut again, true));
        }
        // A message that has just committed is out of sequence too, so look before refusing.
        let until = if verdict.is_ok() { tip + REOFFER_BLOCKS } else { tip };
        while searched < until {
            searched = searched.next();
            reader.wait_for(searched).await;
            let body = reader.body(searched).await?;
            let mut own = body.controls.iter().filter(|(c, _)| c.validator == control.validator);
            if let Some(&(_, ruling)) = own.find(|(committed, _)| committed.id() == id) {
                return Ok(ControlRecord { height: searched, ruling });
            }
        }
        verdict?;
        app.require_caught_up()?;
    }
}

/// Why the node does not offer a message that the chain would take.
fn objection(
    reader: &Reader,
    Control { validator, request, .. }: &Control,
) -> Result<Option<ApiError>, ApiError> {
    let cause = reader.ledger(|at| {
        let governance = at.state.governance();
        (governance.dead_end(request).map(|it| it.to_string()))
            .or_else(|| governance.erases_claim(request).map(|it| it.to_string()))
            .or_else(|| governance.withdraws_approval(*validator, request).map(|it| it.to_string()))
            .or_else(|| governance.overbooks(request).map(|it| it.to_string()))
    })?;
    Ok(cause.map(|cause| ErrorCode::Refused.because(cause)))
}

/// The tip, and what the block after it would do with `control`.
async fn dry_run(
    reader: &Reader,
    control: &Control,
) -> Result<(Height, Result<Ruling, Dropped>), ApiError> {
    let governance = reader.ledger(|ledger| ledger.state.governance().clone())?;
    let control = control.clone();
    reader
        .slowly(Effort::LEAST, move |_| Ok((governance.height(), governance.dry_run(&control))))
        .await
}

fn explain(dropped: Dropped) -> ApiError {
    let code = match dropped {
        Dropped::Oversized => ErrorCode::TooLarge,
        Dropped::OutOfSequence(_) | Dropped::StaleSuite | Dropped::StaleNotice => ErrorCode::Stale,
        Dropped::BadSignature => ErrorCode::Forged,
        Dropped::UnknownValidator
        | Dropped::Unkeyed
        | Dropped::NeedsVersion(_)
        | Dropped::NotGranted => ErrorCode::Refused,
    };
    code.because(dropped)
}

/// The committee of the open height, and whose votes this node has seen lately.
#[utoipa::path(get, path = paths::VALIDATORS, tag = "governance", params(StateQuery), responses(
    (status = OK, body = Validators),
))]
pub async fn validators(
    Query(query): Query<StateQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<Validators>> {
    let reader = blocks.accepting(query.stale).await?;
    let (height, committee) =
        reader.ledger(|at| (at.height, at.schedule.committee_at(at.height.next()).clone()))?;
    let NetworkStatus { missing, unknown, .. } = app.network_status();
    let mut voters = Vec::from_iter(committee.members.iter().map(|member| member.id));
    voters.retain(|id| !unknown.contains(id) && missing.iter().all(|it| it.validator != *id));
    let me = app.handle.config.validator.filter(|_| !app.stands_by());
    let summary = |member: &Member| ValidatorSummary {
        validator: member.id,
        operator: member.operator.clone(),
        weight: member.weight,
        keyed: committee.is_keyed(member),
        voting: voters.contains(&member.id),
        unknown: unknown.contains(&member.id),
        unusable_key: app.handle.board.has_unusable_key(member.id, me),
    };
    Ok(Json(Validators {
        height,
        committee: committee.number,
        suite: committee.suite,
        total_weight: committee.total_weight(),
        validators: committee.members.iter().map(summary).collect(),
        voting_weight: committee.weight_of(voters),
    }))
}

/// Conflicting statements that validators have signed, as far as this node has seen them.
#[utoipa::path(get, path = paths::EQUIVOCATIONS, tag = "governance", responses(
    (status = OK, body = Equivocations),
))]
pub async fn equivocations(State(app): State<Arc<App>>) -> Json<Equivocations> {
    let equivocations = app.seen.lock().equivocations.values().cloned().collect();
    Json(Equivocations { count: app.metrics.equivocations.get(), equivocations })
}
