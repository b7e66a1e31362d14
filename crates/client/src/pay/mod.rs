//! Paying exactly once, however long ago an earlier attempt was.

mod next;
mod signed;
mod tally;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::path::Path;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Action, Height, Order, Receipt, Reference};
use keyturn_crypto::{Rule, Signer};

pub use self::next::NextPayment;
use self::tally::Tally;
use crate::{Answer, Client, Error, Light, Pending, Record, Result, Search};

/// The most payments that wait for receipts at one time.
const IN_FLIGHT: usize = 16_384;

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

/// Payments of one sender whose references differ, and how to find earlier attempts at them.
#[derive(Debug, Clone, Copy)]
pub struct Payments<'a> {
    pub list: &'a [Payment],
    /// Other references that a payment may have been made under, each with its place in the list.
    /// See [`ReferenceText::former`](crate::ReferenceText::former).
    pub former: &'a [(Reference, u32)],
    /// `None` says that the references have never been used.
    pub search: Option<&'a Search>,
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

impl Light {
    /// What has become of each of `payments` already, and the height up to which that is proved.
    pub async fn earlier_attempts(
        &self,
        sender: AccountId,
        payments: Payments<'_>,
    ) -> Result<(Vec<Option<Paid>>, Height)> {
        let mut tally = Tally::new(sender, payments);
        let proved = tally.search_through(self, None, &mut |_, _| ()).await?;
        Ok((tally.results, proved))
    }

    /// The most payments that one signature can cover under the newest committee that it knows.
    pub fn bulk_size(&self) -> usize {
        if self.version().has(Rule::Bulks) { Order::MAX_MEMBERS } else { 1 }
    }
}

impl Client {
    /// Makes each of `payments`, whose references differ, take effect at most once, and returns
    /// what became of each. `on_result` sees each as it ends.
    ///
    /// A reference is held only for a window of blocks, so the statement is read first: `since` is
    /// a height at or before the first attempt at any of them. `None` says that the references have
    /// never been used. A payment that expires with no outcome is signed again. From protocol
    /// version 3, one signature covers many payments.
    ///
    /// Dropping the future sends nothing more. Each payment that `on_result` has not seen is then in
    /// doubt, and the same call finishes it.
    pub async fn pay(
        &self,
        payer: &Payer,
        payments: &[Payment],
        since: Option<Height>,
        mut on_result: impl FnMut(&Paid),
    ) -> Result<Vec<Paid>> {
        let search = since.map(Search::since);
        let payments = Payments { list: payments, former: &[], search: search.as_ref() };
        self.pay_all(payer, payments, |_, paid| on_result(paid)).await
    }

    /// As [`Self::pay`], with a wallet's cache and former references. `on_result` also gets the
    /// payment's place.
    pub async fn pay_all(
        &self,
        payer: &Payer,
        payments: Payments<'_>,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let cache = payments.search.and_then(|search| search.cache.as_deref());
        self.pay_at(None, cache, payer, payments, on_result).await
    }

    /// As [`Self::pay_all`]. The first attempts are signed at the verified `height`, or at the tip.
    /// The wallet's `cache` is told of the receipts.
    async fn pay_at(
        &self,
        height: Option<Height>,
        cache: Option<&Path>,
        payer: &Payer,
        payments: Payments<'_>,
        mut on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let (light, window) = (self.light(), self.light().genesis().window_blocks);
        let mut tally = Tally::new(payer.account, payments);
        let mut proved = tally.search_through(light, height, &mut on_result).await?;
        if let Some(dir) = payments.search.and_then(|search| search.signed.as_ref()) {
            let open = payments.list.iter().zip(0..).filter(|&(_, place)| tally.is_open(place));
            light.note_signing(dir, open.map(|(payment, _)| payment.reference), proved)?;
        }
        let mut unsent: VecDeque<_> = (0..payments.list.len()).collect();
        let mut attempts = FuturesUnordered::new();
        loop {
            // New attempts need most of a window to live in, and so a newer proof of absence.
            if !unsent.is_empty() && light.height().since(proved) > window / 4 {
                let (search, to) = (tally.search_after(proved), light.height());
                tally.search(light, &search, to, &mut on_result).await?;
                proved = to;
            }
            while attempts.len() + Order::MAX_MEMBERS <= IN_FLIGHT && !unsent.is_empty() {
                let open =
                    std::iter::from_fn(|| unsent.pop_front()).filter(|&at| tally.is_open(at));
                let places: Vec<_> = open.take(Order::MAX_MEMBERS).collect();
                let (open, last_valid) =
                    (places.iter().map(|&at| &payments.list[at]), light.last_valid(proved));
                let orders = Payment::orders(open, payer.account, last_valid, light.bulk_size());
                let signed = orders.into_iter().map(|it| it.sign(&light.network(), &payer.signer));
                let signed: Vec<_> = signed.collect();
                // Signing takes long, and a caller that gave up meanwhile must have nothing more sent.
                tokio::task::yield_now().await;
                let pending = signed.into_iter().flat_map(|it| self.submit_bulk(it, None));
                for (place, pending) in places.into_iter().zip(pending) {
                    tally.was_sent[place] = true;
                    let valid = last_valid.back(window)..=last_valid;
                    attempts.push(async move { (place, conclude(pending, valid).await) });
                }
            }
            let Some((place, (paid, receipt))) = attempts.next().await else { break };
            receipt.filter(|_| cache.is_some()).inspect(|receipt| tally.recent.push(receipt));
            match paid {
                Some(paid) => tally.note(place, paid, &mut on_result),
                None => unsent.push_back(place),
            }
        }
        Ok(tally.finish(light, cache).await)
    }
}

/// What became of an attempt, or `None` if it must be signed again. Only a rival at one of the
/// `valid` heights holds the reference for as long as the attempt lives. A committed attempt
/// comes with its receipt.
async fn conclude(
    mut pending: Pending,
    valid: RangeInclusive<Height>,
) -> (Option<Paid>, Option<Box<Receipt>>) {
    let paid = match pending.answer().await {
        Answer::Committed(receipt) => {
            return (Some(Paid::Now(Record::of(&receipt))), Some(receipt));
        }
        Answer::Conflict(receipt) if !valid.contains(&receipt.header.height) => {
            Some(Paid::Refused(Error::Reused {
                used: receipt.header.height,
                last_valid: *valid.end(),
            }))
        }
        Answer::Conflict(receipt) => Some(Paid::Conflict(Record::of(&receipt))),
        Answer::Refused(error) => match error.api_code() {
            // A bulk is stale if it would outlive the hold on another member's reference. That member
            // has its answer by now, and is left out of the next.
            Some(ErrorCode::Expired | ErrorCode::Stale | ErrorCode::NeedsVersion3) => None,
            _ => Some(Paid::Refused(error)),
        },
    };
    (paid, None)
}

impl Payment {
    /// Orders whose members are `payments`, in bulks of up to `bulk_size`. `last_valid` must come
    /// from [`Light::last_valid`] of a height up to which none of them had an outcome.
    pub fn orders<'a>(
        payments: impl IntoIterator<Item = &'a Self>,
        sender: AccountId,
        last_valid: Height,
        bulk_size: usize,
    ) -> Vec<Order> {
        let singles: Vec<_> = payments.into_iter().map(|it| it.order(sender, last_valid)).collect();
        let alike =
            singles.chunk_by(|one, next| one.payment().is_some() && next.payment().is_some());
        let join = |orders: &[Order]| {
            let members: Vec<_> = orders.iter().filter_map(Order::payment).collect();
            Order::bulk(sender, last_valid, &members).unwrap_or_else(|| orders[0].clone())
        };
        alike.flat_map(|orders| orders.chunks(bulk_size)).map(join).collect()
    }

    fn order(&self, sender: AccountId, last_valid: Height) -> Order {
        Order {
            sender,
            reference: self.reference,
            last_valid,
            after: None,
            action: self.action.clone(),
        }
    }
}
