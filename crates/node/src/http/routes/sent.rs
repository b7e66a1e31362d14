//! An account's own orders. No block is read for the payments that it received.

use std::io;
use std::sync::Arc;

use axum::extract::State;
use keyturn_api::{Encoded, ErrorCode, OwnOrder, SentPage, SentQuery, paths};
use keyturn_chain::{AccountId, Committee, Genesis, Height};
use keyturn_crypto::Rule;
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;

use super::handovers::in_form;
use super::statement::MAX_TRANSFERS_READ;
use crate::http::App;
use crate::http::extract::{Answer, Form, HeldBlocks, Path, Query, malformed};
use crate::reader::{Effort, Reader};

/// The most blocks on one page.
const MAX_BLOCKS: usize = 1000;

/// An account's own orders in a range of heights, as far as this node's disk holds them.
#[utoipa::path(
    get, path = paths::SENT, tag = "accounts",
    params(("id" = String, Path, description = "The account's id."), SentQuery),
    responses((status = OK, content(
        (SentPage = "application/json"), ("application/octet-stream"),
    ))),
)]
pub async fn sent(
    Path(account): Path<AccountId>,
    Query(SentQuery { from, to }): Query<SentQuery>,
    State(app): State<Arc<App>>,
    form: Form,
    blocks: HeldBlocks,
) -> Answer {
    let is_recorded = |reader: &Reader| {
        let holds =
            reader.ledger(|at| to <= at.height && at.state.governance().has(Rule::SentRecords));
        holds.unwrap_or(false)
    };
    let reader = blocks.in_a_halt(is_recorded).await?;
    if to < from {
        return Err(malformed("`to` is below `from`"));
    }
    app.await_block(to).await;
    reader.require_committed("orders", to)?;
    let newest = reader.ledger(|ledger| ledger.schedule.committees().last().cloned())?;
    let too_early = || ErrorCode::NeedsVersion4.because("accounts have no sent record yet");
    let newest = newest.filter(|it| it.version.has(Rule::SentRecords)).ok_or_else(too_early)?;
    let genesis = app.handle.genesis.clone();
    let read = move |store: &ChainStore| {
        let Some(activation) = activation(store, &genesis, &newest)? else { return Ok(None) };
        let (through, orders) = page(store, account, from.max(activation), to)?;
        Ok(Some(in_form(form, SentPage { activation, through, orders })))
    };
    let lacks = "this node has yet to check when protocol version 4 began; ask another";
    Ok(reader.slowly(Effort::MOST, read).await?.ok_or_else(|| ErrorCode::Pruned.because(lacks))?)
}

/// The first height with sent records, which `later` has, unless the committee before that height
/// is not held. The ledger's schedule cannot tell, since a start cuts off its past.
fn activation(
    store: &ChainStore,
    genesis: &Genesis,
    later: &Committee,
) -> io::Result<Option<Height>> {
    let first = genesis.committee();
    if first.version.has(Rule::SentRecords) {
        return Ok(Some(first.first_height));
    }
    // Versions only rise, and the committees that a store lacks are its oldest.
    let (mut below, mut is_below_known) = (first.number, true);
    let (mut above, mut height) = (later.number, later.first_height);
    while below + 1 < above {
        let middle = below.midpoint(above);
        match store.committee(middle)? {
            Some(it) if it.version.has(Rule::SentRecords) => {
                (above, height) = (middle, it.first_height)
            }
            held => (below, is_below_known) = (middle, held.is_some()),
        }
    }
    Ok(is_below_known.then_some(height))
}

/// The first of the orders from `from` through `to`, and the height at which those end.
fn page(
    store: &ChainStore,
    sender: AccountId,
    from: Height,
    to: Height,
) -> io::Result<(Height, Vec<Encoded<OwnOrder>>)> {
    let (mut orders, mut transfers_read) = (Vec::new(), 0);
    for (count, height) in (1..).zip(store.sender_heights(&sender, from..=to, MAX_BLOCKS)?) {
        let transfers = store.body(height)?.unwrap_or_default().transfers;
        for (transfer, outcome) in transfers.iter().filter(|(it, _)| it.order.sender == sender) {
            let (reference, transfer) = (transfer.order.reference, transfer.order.id());
            orders.push(Encoded(OwnOrder { reference, transfer, height, outcome: *outcome }));
        }
        transfers_read += transfers.len();
        if count == MAX_BLOCKS || transfers_read >= MAX_TRANSFERS_READ {
            return Ok((height, orders));
        }
    }
    Ok((to, orders))
}
