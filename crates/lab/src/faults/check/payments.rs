//! What clients were told of their transfers, against what the chain did with them.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_api::{Encoded, ErrorCode, TransferRecord, TransferResult};
use keyturn_chain::{Height, Order, TransferId};

use crate::faults::record::{Answer, Exchange, Record, Request};
use crate::sim::judge::{Judge, Verdict, require};

fn submissions(record: &Record) -> impl Iterator<Item = (Exchange<'_>, &Order)> {
    record.exchanges().filter_map(|exchange| match exchange.request {
        Request::Submit(Encoded(transfer)) => Some((exchange, &transfer.order)),
        _ => None,
    })
}

pub fn receipts_are_on_the_chain(record: &Record, judge: &Judge) -> Verdict {
    for exchange in record.exchanges() {
        let Some(told) = exchange.answer.receipt() else { continue };
        let (Encoded(receipt), id) = (&told.receipt, told.summary.id);
        let is_there = judge.block(receipt.header.height).is_some_and(|(header, body)| {
            let held = body.transfers.get(receipt.position as usize);
            *header == receipt.header && held == Some(&(receipt.transfer.clone(), receipt.outcome))
        });
        let is_true = is_there
            && receipt.check_inclusion().is_ok()
            && *told == TransferRecord::from(receipt.clone());
        require!(is_true, Durability, "{exchange} acknowledged {id}, and the chain does not")?;
        let is_apt = answers(exchange, &receipt.transfer.order);
        require!(is_apt, ExactlyOnce, "{exchange} gave the receipt of {id} for another payment")?;
    }
    Ok(())
}

/// Whether the receipt of `held` is the right answer to the request.
fn answers(exchange: Exchange, held: &Order) -> bool {
    match (exchange.request, exchange.answer) {
        (Request::Lookup(id), _) => *id == held.id(),
        (Request::Submit(Encoded(sent)), Answer::Submitted(result)) => {
            let (sent, is_conflict) =
                (&sent.order, matches!(result, TransferResult::Failed { .. }));
            (sent.sender, sent.reference) == (held.sender, held.reference)
                && (sent.action != held.action) == is_conflict
        }
        _ => false,
    }
}

/// A transfer is in no block if it was ever called expired, or if no node ever took it.
pub fn refusals_are_final(record: &Record, judge: &Judge) -> Verdict {
    let committed: BTreeMap<TransferId, Height> = (judge.blocks().iter())
        .flat_map(|(header, body)| body.transfers.iter().map(|it| (it.0.order.id(), header.height)))
        .collect();
    let mut taken = BTreeSet::new();
    for (exchange, order) in submissions(record) {
        let (id, code) = (order.id(), exchange.answer.error().map(|error| error.code));
        let is_lie = code == Some(ErrorCode::Expired) && committed.contains_key(&id);
        require!(!is_lie, ExactlyOnce, "{exchange} called {id} expired, and it has an outcome")?;
        taken.extend((code != Some(ErrorCode::Busy)).then_some(id));
    }
    let untaken = committed.keys().find(|id| !taken.contains(id));
    require!(untaken.is_none(), ExactlyOnce, "{untaken:?} met only \"busy\", and has an outcome")?;

    let mut shown = BTreeMap::new();
    for exchange in record.exchanges() {
        if let Answer::Status(status) = exchange.answer {
            shown.insert(exchange.node, (exchange.ended_ms, status.height));
        }
        let Request::Lookup(id) = exchange.request else { continue };
        let is_denied = exchange.answer.error().is_some_and(|it| it.code == ErrorCode::NotFound);
        // A node that lags may not know it yet.
        let knows = shown.get(&exchange.node).is_some_and(|(at_ms, height)| {
            *at_ms < exchange.began_ms && committed.get(id).is_some_and(|at| at < height)
        });
        require!(!(is_denied && knows), Durability, "{exchange} denies the transfer {id}")?;
    }
    Ok(())
}

pub fn all_get_an_outcome(record: &Record, judge: &Judge) -> Verdict {
    require!(submissions(record).next().is_some(), Progress, "no payment was sent")?;
    submissions(record).try_for_each(|(_, Order { reference, .. })| {
        let outcome = judge.books.outcome_of(reference);
        require!(outcome.is_some(), Progress, "the payment {reference} never got an outcome")
    })
}
