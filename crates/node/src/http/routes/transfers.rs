//! Submitting transfers and looking them up.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use borsh::BorshDeserialize;
use futures_util::stream;
use keyturn_api::frames::frame;
use keyturn_api::limits::{MAX_JSON_PAYMENTS, MAX_TRANSFERS};
use keyturn_api::{
    ApiError, BINARY, ErrorCode, LogProofs, LogRecord, Progress, Proved, Receipts, ReferenceQuery,
    Submission, SubmissionAnswer, SubmissionQuery, TransferRecord, TransferResult, paths,
};
use keyturn_chain::{AccountId, Height, Reference, Transfer, TransferId, decode};
use keyturn_mempool::admission::Reply;
use keyturn_storage::receipt_at;
use tokio::sync::mpsc::unbounded_channel;

use crate::admission::Client;
use crate::http::App;
use crate::http::access::{Caller, Cover, Need, Sight};
use crate::http::extract::{
    Answer, Form, HeldBlocks, Path, Payload, Query, failed, malformed, streamed,
};
use crate::reader::Reader;

/// How many times its own length a quoted transfer takes while an answer is made of it.
const FRAME_COPIES: usize = 2;
const JSON_COPIES: usize = 8;
/// About what a text that is no transfer takes until the answer. Admission bounds only the others.
const MALFORMED_BYTES: usize = 512;
/// Only its block tells whom a transfer concerns, and that may have to be read from the disk.
const MISS_COVER: Duration = Duration::from_millis(20);

/// Submits one or many signed transfers, and answers after the commit with a result for each payment.
///
/// A resend gets the first receipt, or a proof from the log if the node lacks that block.
/// In binary, the body is a list of transfers; the status comes as
/// soon as the node has taken them, and frames of results follow.
#[utoipa::path(
    post, path = paths::TRANSFERS, tag = "transfers",
    params(SubmissionQuery),
    request_body(content((Submission = "application/json"), ("application/octet-stream"))),
    responses((status = OK, content(
        (SubmissionAnswer = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn submit(
    State(app): State<Arc<App>>,
    Query(query): Query<SubmissionQuery>,
    caller: Caller,
    payload: Payload,
) -> Answer {
    let room = app
        .admission
        .drive(|admission, _| admission.require_room(Client::at(payload.connection.address)));
    app.require_caught_up()?;
    room.map_err(|error| app.name_the_cause(error))?;
    match payload.form {
        Form::Binary => {
            submit_binary(&app, caller, &payload, query.joint_proofs.unwrap_or(false)).await
        }
        Form::Json if query.joint_proofs == Some(true) => {
            Err(malformed("joint_proofs: only a binary answer has those"))
        }
        Form::Json => submit_json(&app, caller, payload).await,
    }
}

async fn submit_binary(
    app: &App,
    caller: Caller,
    Payload { bytes, connection: caller_at, .. }: &Payload,
    joins_proofs: bool,
) -> Answer {
    require_at_most(
        MAX_TRANSFERS,
        "transfers",
        u32::deserialize(&mut &bytes[..]).map_or(0, |count| count as usize),
    )?;
    let transfers: Vec<Transfer> = decode(bytes).map_err(malformed)?;
    let mut payments = 0;
    let with_index = |transfer: Transfer| {
        let next = payments + transfer.order.member_count() as u32;
        (std::mem::replace(&mut payments, next), transfer)
    };
    let transfers = Vec::from_iter(transfers.into_iter().map(with_index));
    // No more than one frame a payment goes in, and the connection is charged for each.
    let (frames, mut unsent) = unbounded_channel();
    let connection = caller_at.clone();
    let reply = move |reply: Reply| {
        let Some(room) = connection.reserve(FRAME_COPIES * reply.quoted_bytes()) else { return };
        let bytes = match joins_proofs {
            true => frame(&reply.with_joint_proof()),
            false => frame(&reply.with_paths()),
        };
        drop(room);
        drop(frames.send(connection.hold(bytes.into())));
    };
    app.hand_in((caller, caller_at), transfers, reply).await?;
    let frames = stream::poll_fn(move |context| {
        unsent.poll_recv(context).map(|frame| frame.map(Ok::<_, Infallible>))
    });
    Ok(streamed(BINARY, Body::from_stream(frames)))
}

async fn submit_json(app: &App, caller: Caller, payload: Payload) -> Answer {
    let (texts, is_alone) = match payload.json()? {
        Submission { transfer: Some(one), transfers: None } => (vec![one], true),
        Submission { transfer: None, transfers: Some(many) } => (many, false),
        _ => return Err(malformed("the body needs exactly one of `transfer` and `transfers`")),
    };
    let is_bulk = |it: Transfer| it.order.action.is_bulk();
    let gets_no_list = is_alone && !parse(&texts[0]).is_ok_and(is_bulk);
    let mut results = settle(app, caller, &payload, &texts).await?;
    Ok(match results.pop_if(|_| gets_no_list) {
        Some(result) => match &result {
            TransferResult::Failed { error, .. } => failed(error.code, &result),
            TransferResult::Committed(_) => Json(SubmissionAnswer::One(result)).into_response(),
        },
        None => Json(SubmissionAnswer::Many { results }).into_response(),
    })
}

async fn settle(
    app: &App,
    caller: Caller,
    payload: &Payload,
    texts: &[String],
) -> Answer<Vec<TransferResult>> {
    require_at_most(MAX_TRANSFERS, "transfers", texts.len())?;
    // One for each result: the payment as its receipt is made from it, or why there is none.
    let (mut parsed, mut transfers) = (Vec::new(), Vec::new());
    for transfer in texts.iter().map(|text| parse(text)) {
        transfers.extend(transfer.iter().map(|transfer| (parsed.len() as u32, transfer.clone())));
        match transfer {
            Ok(Transfer { order, .. }) if order.action.is_bulk() => {
                parsed.extend(order.members().map(|member| Ok(Transfer::bare(member))));
            }
            other => parsed.push(other),
        }
    }
    require_at_most(MAX_JSON_PAYMENTS, "payments in JSON", parsed.len())?;
    let closed =
        || ErrorCode::Undecided.because("the connection is closed, since it held too much");
    let unparsed = parsed.iter().filter(|it| it.is_err()).count();
    let _errors = payload.connection.reserve(MALFORMED_BYTES * unparsed).ok_or_else(closed)?;
    let (sender, mut progress) = unbounded_channel();
    let connection = payload.connection.clone();
    let reply = move |reply: Reply| {
        if let Some(room) = connection.reserve(JSON_COPIES * reply.quoted_bytes()) {
            drop(sender.send((reply.with_paths(), room)));
        }
    };
    app.hand_in((caller, &payload.connection), transfers, reply).await?;
    let failure = |error| TransferResult::Failed { error, first: None };
    let mut results: Vec<_> = parsed.iter().map(|one| one.clone().err().map(failure)).collect();
    let mut charges = Vec::new();
    while let Some((next, mut charge)) = progress.recv().await {
        charge.add(borsh::object_length(&next).expect("counting takes every write"));
        charges.push(charge);
        match next {
            Progress::Failed(errors) => {
                errors.into_iter().for_each(|(at, why)| results[at as usize] = Some(failure(why)));
            }
            Progress::Committed(receipts) => {
                let Receipts { header, contents, inclusions } = *receipts;
                for (at, inclusion) in inclusions {
                    let sent = parsed[at as usize].as_ref().expect("only those were submitted");
                    let receipt = inclusion.receipt(sent, &header, &contents);
                    let is_own = sent.order.is_same_payment(&receipt.transfer.order);
                    let first = Proved::ByReceipt(Box::new(receipt.into()));
                    results[at as usize] = Some(result(is_own, header.height, first));
                }
            }
            Progress::Logged(proofs) => {
                let LogProofs { header, sender, inclusions } = *proofs;
                for (at, inclusion) in inclusions {
                    let sent = parsed[at as usize].as_ref().expect("only those were submitted");
                    let (entry, proof) = (inclusion.entry, inclusion.proof(&sender));
                    let first = Proved::ByLog(Box::new(LogRecord::new(proof, header.clone())));
                    results[at as usize] =
                        Some(result(entry.is_of(&sent.order), entry.height, first));
                }
            }
        }
    }
    Ok(results.into_iter().collect::<Option<_>>().ok_or_else(closed)?)
}

pub fn require_at_most(most: usize, what: &str, count: usize) -> Result<(), ApiError> {
    if count <= most {
        return Ok(());
    }
    Err(ErrorCode::TooLarge.because(format!("a request has at most {most} {what}, not {count}")))
}

fn parse(text: &str) -> Result<Transfer, ApiError> {
    let malformed = |cause| ErrorCode::Malformed.because(format!("not a transfer: {cause}"));
    let bytes = hex::decode(text).map_err(|error| malformed(format!("bad hex: {error}")))?;
    decode(&bytes).map_err(|error| malformed(error.to_string()))
}

/// `first` has used a payment's reference at `height`, and `is_own` if it is that very payment.
fn result(is_own: bool, height: Height, first: Proved) -> TransferResult {
    if is_own {
        return TransferResult::Committed(first);
    }
    let message = format!("another payment, at height {height}, holds this reference");
    TransferResult::Failed { error: ErrorCode::Conflict.because(message), first: Some(first) }
}

/// A committed transfer, with its receipt.
#[utoipa::path(
    get, path = paths::TRANSFER, tag = "transfers",
    params(("id" = String, Path, description = "The transfer's id.")),
    responses((status = OK, body = TransferRecord)),
)]
pub async fn transfer(
    Path(id): Path<TransferId>,
    Extension(sight): Extension<Sight>,
    blocks: HeldBlocks,
) -> Answer<Json<TransferRecord>> {
    let search = async |reader: Reader| {
        let (height, position) = reader.find_transfer(id).await.map_err(|it| sight.blur(it))?;
        let found = record(&reader, height, position).await?;
        let receipt = &found.receipt.0;
        if sight.meets(Need::Transfer(&receipt.transfer.order, receipt.outcome)) {
            return Ok(found);
        }
        // It gets the very answer of an id that nothing has, at the same heights.
        let mut absent = id;
        absent.0[31] ^= 1;
        let miss = reader.find_transfer(absent).await.err();
        Err(sight.blur(miss.unwrap_or_else(|| Need::AnyAccount.refusal())).into())
    };
    let covered = async |reader: Reader| {
        let (cover, found) = (Cover::of(MISS_COVER), search(reader).await);
        if found.is_err() && sight != Sight::Everything {
            cover.end().await;
        }
        found
    };
    blocks.find(covered).await
}

/// The sender's newest transfer with this reference, and its receipt.
#[utoipa::path(
    get, path = paths::REFERENCE, tag = "transfers",
    params(
        ("id" = String, Path, description = "The sender's account."),
        ("reference" = String, Path, description = "The reference that the sender chose."),
        ReferenceQuery,
    ),
    responses((status = OK, body = TransferRecord)),
)]
pub async fn reference(
    Path((sender, reference)): Path<(AccountId, Reference)>,
    Query(query): Query<ReferenceQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer<Json<TransferRecord>> {
    let reader = blocks.accepting(query.stale).await?;
    app.require_current(query.stale).await?;
    let from = query.from.unwrap_or_default();
    let (tip, held) = reader.ledger(|at| (at.height, at.state.find(&sender, &reference)))?;
    let held = match held {
        // In a lasting account that is the last use, and spares a search of all history.
        None if reader.floor_of(&sender)?.is_none() => reader
            .prove_uses(sender, vec![reference])
            .await
            .ok()
            .flatten()
            .map(|it| it.inclusions[0].1.entry.place()),
        held => held,
    };
    let (height, position) = match held.filter(|place| place.height >= from) {
        Some(place) => (place.height, place.position),
        None => reader.find_reference(sender, reference, from..=tip).await?,
    };
    record(&reader, height, position).await
}

async fn record(reader: &Reader, height: Height, position: u32) -> Answer<Json<TransferRecord>> {
    let block = reader.block(height).await?;
    let receipt = receipt_at(&block.header, &block.body, &block.contents, &block.levels, position);
    let damaged = || ErrorCode::Internal.because("the node's index points outside a block");
    Ok(Json(receipt.ok_or_else(damaged)?.into()))
}
