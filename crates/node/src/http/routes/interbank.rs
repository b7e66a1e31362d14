//! The ciphertexts of messages, and what the log has of orders and holds.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use keyturn_api::limits::MAX_REFERENCES;
use keyturn_api::{BINARY, EnvelopeQuery, Envelopes, paths};
use keyturn_chain::{AccountId, Action, Envelope, EnvelopeProof, Fact, Outcome, decode, encode};
use keyturn_storage::receipt_at;
use keyturn_store::ChainStore;

use super::transfers::require_at_most;
use crate::http::App;
use crate::http::access::{Need, Sight};
use crate::http::extract::{Answer, HeldBlocks, Path, Payload, Query, malformed, typed};
use crate::reader::{Effort, Reader};

/// What became of up to 1,024 lasting orders and holds, proved from the log with no account's record.
///
/// The answer leaves out those that the log lacks, and nothing proves that it lacks them.
#[utoipa::path(
    post, path = paths::FACTS, tag = "transfers",
    request_body(content(("application/octet-stream"))),
    responses((status = OK, content(("application/octet-stream")))),
)]
pub async fn facts(
    State(app): State<Arc<App>>,
    Extension(sight): Extension<Sight>,
    blocks: HeldBlocks,
    payload: Payload,
) -> Answer {
    let facts: Vec<Fact> = decode(&payload.bytes).map_err(malformed)?;
    require_at_most(MAX_REFERENCES, "facts", facts.len())?;
    let is_shown = |fact: &Fact, outcome| match fact {
        Fact::Order(order) => sight.meets(Need::Transfer(order, outcome)),
        Fact::End(pledge) => sight.meets(Need::Hold(pledge)),
    };
    // The log is not asked about what is another's. No outcome concerns more accounts than this one.
    let may_be_shown = (0u32..).zip(facts).filter(|(_, it)| is_shown(it, Outcome::Settled));
    let (places, facts): (Vec<_>, Vec<_>) = may_be_shown.unzip();
    let facts: Arc<[Fact]> = facts.into();
    let prove = async |reader: &Reader| {
        let Some(mut proofs) = reader.prove_facts(facts.clone()).await? else { return Ok(None) };
        proofs.inclusions.retain(|(at, it)| is_shown(&facts[*at as usize], it.entry.outcome));
        proofs.inclusions.iter_mut().for_each(|(at, _)| *at = places[*at as usize]);
        Answer::Ok((!proofs.inclusions.is_empty()).then_some(proofs))
    };
    let search = async |reader: Reader| {
        let searched = reader.tip()?;
        let proofs = prove(&reader).await?;
        let has_all = proofs.as_ref().map_or(0, |it| it.inclusions.len()) == facts.len();
        // Leaving one out is a "not found", which must reflect every block committed by now.
        if has_all || app.await_present().await? <= searched {
            return Ok(proofs);
        }
        prove(&reader).await
    };
    Ok(typed(BINARY, encode(&blocks.find(search).await?)))
}

/// The sealed messages that an account has received in one block, with their proofs.
#[utoipa::path(
    get, path = paths::ENVELOPES, tag = "accounts",
    params(("id" = String, Path, description = "The account's id."), EnvelopeQuery),
    responses((status = OK, content(("application/octet-stream")))),
)]
pub async fn envelopes(
    Path(account): Path<AccountId>,
    Query(EnvelopeQuery { height, receipts }): Query<EnvelopeQuery>,
    State(app): State<Arc<App>>,
    blocks: HeldBlocks,
) -> Answer {
    let reader = blocks.up_to(height).await?;
    app.await_block(height).await;
    reader.require_committed("messages", height)?;
    let block = reader.block(height).await?;
    let effort =
        if receipts { block.body.transfers.len() } else { block.body.enclosures.envelopes.len() };
    let prove = move |_: &ChainStore| {
        let is_for_it = |&position: &u32| {
            let transfer = block.body.transfers.get(position as usize);
            transfer.is_some_and(|(transfer, _)| {
                matches!(&transfer.order.action, Action::Message(it) if it.receiver == account)
            })
        };
        // All letters of an envelope have one receiver.
        let is_its = |it: &Envelope| it.letters.first().is_some_and(|it| is_for_it(&it.0));
        let proofs = EnvelopeProof::in_body(&block.body, block.contents, is_its);
        let is_received = |&position: &u32| {
            is_for_it(&position) && !block.body.transfers[position as usize].1.is_rejected()
        };
        let letters = proofs.iter().filter(|_| receipts).flat_map(|it| &it.envelope.letters);
        let receipt =
            |at| receipt_at(&block.header, &block.body, &block.contents, &block.levels, at);
        let receipts = letters.map(|it| it.0).filter(is_received).filter_map(receipt).collect();
        Ok(typed(BINARY, encode(&Envelopes { header: block.header.clone(), proofs, receipts })))
    };
    Ok(reader.slowly(Effort(effort), prove).await?)
}
