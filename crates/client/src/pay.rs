//! Paying exactly once, however long ago an earlier attempt was.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use keyturn_api::ErrorCode;
use keyturn_chain::{
    AccountId, Action, Entry, Height, Order, Outcome, Receipt, Reference, Transfer, TransferId,
};
use keyturn_crypto::Signer;

use crate::{Answer, Client, Error, Pending, Result};

/// The most payments that wait for receipts at one time.
const IN_FLIGHT: usize = 4096;

/// An account, with its current keys.
#[derive(Debug, Clone)]
pub struct Payer {
    pub account: AccountId,
    pub signer: Signer,
}

/// What an account orders. All attempts at it have the same reference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payment {
    pub reference: Reference,
    pub action: Action,
}

/// A committed transfer, proved by its receipt or by the statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Record {
    pub id: TransferId,
    pub height: Height,
    pub outcome: Outcome,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Paid {
    /// It was submitted, and this is its receipt.
    Now(Record),
    /// The statement already held it.
    Before(Record),
    /// This other payment has its reference, so it was not made.
    Conflict(Record),
    /// As [`Answer::Refused`].
    Refused(Error),
}

impl Client {
    /// Makes each of `payments`, whose references differ, take effect at most once, and returns
    /// what became of each. `on_result` sees each as it ends.
    ///
    /// A reference is held only for a window of blocks, so the statement is read first: `since` is
    /// a height at or before the first attempt at any of them. `None` says that the references have
    /// never been used. A payment that expires with no outcome is signed again.
    pub async fn pay(
        &self,
        payer: &Payer,
        payments: &[Payment],
        since: Option<Height>,
        mut on_result: impl FnMut(&Paid),
    ) -> Result<Vec<Paid>> {
        let light = self.light();
        let places: HashMap<_, _> = payments.iter().map(|each| each.reference).zip(0..).collect();
        let mut results: Vec<Option<Paid>> = vec![None; payments.len()];
        let window = light.genesis().window_blocks;
        let mut proved = light.tip().await?.height;
        let (mut unread, mut first_open) = (since, 0);
        loop {
            if let Some(from) = unread {
                let note = |entry: &Entry| {
                    let Some(&place) = places.get(&entry.reference) else { return };
                    let found = payments[place].judge(payer, entry);
                    match &results[place] {
                        None => on_result(&found),
                        Some(Paid::Conflict(_)) => {}
                        Some(_) => return,
                    }
                    results[place] = Some(found);
                };
                light.scan_sent(payer.account, from, proved, note).await?;
            }
            let open = (first_open..payments.len()).filter(|&place| results[place].is_none());
            let open: Vec<_> = open.take(IN_FLIGHT).collect();
            let Some(&first) = open.first() else { break };
            let (last_valid, network) = (light.last_valid(proved), light.network());
            let sign = |&place: &usize| -> Transfer {
                payments[place].order(payer, last_valid).sign(&network, &payer.signer)
            };
            let sent: Vec<_> = open.iter().map(|place| self.submit(sign(place), None)).collect();
            for (place, pending) in open.into_iter().zip(sent) {
                results[place] = conclude(pending, last_valid.back(window)..=last_valid)
                    .await
                    .inspect(&mut on_result);
            }
            // The next attempts need a window of their own, and so a newer proof of absence.
            let is_stale = light.height().since(proved) > window / 4;
            let is_done = results[first..].iter().all(Option::is_some);
            (first_open, unread) = (first, (is_stale && !is_done).then(|| proved.next()));
            proved = if is_stale { light.height() } else { proved };
        }
        Ok(results.into_iter().flatten().collect())
    }
}

/// What became of an attempt, or `None` if it expired. Only a rival at one of the `valid` heights
/// holds the reference for as long as the attempt lives.
async fn conclude(mut pending: Pending, valid: RangeInclusive<Height>) -> Option<Paid> {
    let record = |receipt: Box<Receipt>| Record {
        id: receipt.transfer.order.id(),
        height: receipt.header.height,
        outcome: receipt.outcome,
    };
    match pending.answer().await {
        Answer::Committed(receipt) => Some(Paid::Now(record(receipt))),
        Answer::Conflict(receipt) if !valid.contains(&receipt.header.height) => {
            Some(Paid::Refused(Error::Reused {
                used: receipt.header.height,
                last_valid: *valid.end(),
            }))
        }
        Answer::Conflict(receipt) => Some(Paid::Conflict(record(receipt))),
        Answer::Refused(error) if error.api_code() == Some(ErrorCode::Expired) => None,
        Answer::Refused(error) => Some(Paid::Refused(error)),
    }
}

impl Payment {
    fn order(&self, payer: &Payer, last_valid: Height) -> Order {
        let (reference, action) = (self.reference, self.action.clone());
        Order { sender: payer.account, reference, last_valid, action }
    }

    /// Whether the statement's `entry` under this reference is this payment or another.
    fn judge(&self, payer: &Payer, entry: &Entry) -> Paid {
        let record = Record { id: entry.transfer, height: entry.height, outcome: entry.outcome };
        let is_own = self.order(payer, entry.transfer.last_valid()).id() == entry.transfer;
        if is_own { Paid::Before(record) } else { Paid::Conflict(record) }
    }
}
