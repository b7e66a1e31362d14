//! Paying exactly once, however long ago an earlier attempt was.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Action, Height, Order, Outcome, Receipt, Reference, Transfer};
use keyturn_crypto::{ProtocolVersion, Signer};
use tokio::time::Instant;

use crate::sent::{Sent, Wanted};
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

impl Paid {
    /// Of a reference's several outcomes, the one that counts most: money that moved must not be
    /// reported as unpaid.
    fn weight(&self) -> u8 {
        match self {
            Self::Now(record) | Self::Before(record) if record.outcome == Outcome::Settled => 3,
            Self::Now(_) | Self::Before(_) => 2,
            Self::Conflict(_) => 1,
            Self::Refused(_) => 0,
        }
    }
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
        if self.version() >= ProtocolVersion::V3 { Order::MAX_MEMBERS } else { 1 }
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
        self.pay_at(None, payer, payments, on_result).await
    }

    /// As [`Self::pay_all`]. The first attempts are signed at the verified `height`, or at the tip.
    pub(crate) async fn pay_at(
        &self,
        height: Option<Height>,
        payer: &Payer,
        payments: Payments<'_>,
        mut on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let (light, window) = (self.light(), self.light().genesis().window_blocks);
        let mut tally = Tally::new(payer.account, payments);
        let mut proved = tally.search_through(light, height, &mut on_result).await?;
        let mut unsent: VecDeque<_> = (0..payments.list.len()).collect();
        let mut attempts = FuturesUnordered::new();
        loop {
            // New attempts need most of a window to live in, and so a newer proof of absence.
            if !unsent.is_empty() && light.height().since(proved) > window / 4 {
                let (from, to) = (proved.next(), light.height());
                tally.search(light, from, to, &mut on_result).await?;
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
                let pending = signed.flat_map(|transfer| self.submit_bulk(transfer, None));
                for (place, pending) in places.into_iter().zip(pending) {
                    tally.was_sent[place] = true;
                    let valid = last_valid.back(window)..=last_valid;
                    attempts.push(async move { (place, conclude(pending, valid).await) });
                }
            }
            match attempts.next().await {
                Some((place, Some(paid))) => tally.note(place, paid, &mut on_result),
                Some((place, None)) => unsent.push_back(place),
                None => break,
            }
        }
        Ok(tally.finish())
    }

    /// As [`Self::pay_all`], for payments that were signed elsewhere: `transfers` has them as its
    /// members, in order. One that expires is refused, since it cannot be signed again here.
    pub async fn pay_signed(
        &self,
        transfers: Vec<Transfer>,
        payments: Payments<'_>,
        mut on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let Some(first) = transfers.first() else { return Ok(Vec::new()) };
        let (light, window) = (self.light(), self.light().genesis().window_blocks);
        let mut tally = Tally::new(first.order.sender, payments);
        let proved = tally.search_through(light, None, &mut on_result).await?;
        let (mut attempts, mut places) = (FuturesUnordered::new(), 0..0);
        for transfer in transfers {
            places = places.end..places.end + transfer.order.member_count();
            let last_valid = transfer.order.last_valid;
            let expired = Paid::Refused(Error::Expired { last_valid });
            if last_valid <= proved {
                places.clone().for_each(|at| tally.note(at, expired.clone(), &mut on_result));
            }
            if places.clone().all(|place| !tally.is_open(place)) {
                continue;
            }
            for (place, pending) in places.clone().zip(self.submit_bulk(transfer, None)) {
                let (valid, expired) = (last_valid.back(window)..=last_valid, expired.clone());
                let concluded = conclude(pending, valid).map(|paid| paid.unwrap_or(expired));
                attempts.push(concluded.map(move |paid| (place, paid)));
            }
        }
        while let Some((place, paid)) = attempts.next().await {
            tally.note(place, paid, &mut on_result);
        }
        Ok(tally.finish())
    }
}

/// What is known of each payment.
struct Tally<'a> {
    sender: AccountId,
    payments: Payments<'a>,
    wanted: Wanted,
    results: Vec<Option<Paid>>,
    was_sent: Vec<bool>,
}

impl<'a> Tally<'a> {
    fn new(sender: AccountId, payments: Payments<'a>) -> Self {
        let own = payments.list.iter().map(|payment| payment.reference).zip(0..);
        let wanted = Wanted::new(own.chain(payments.former.iter().copied()));
        let count = payments.list.len();
        Self { sender, payments, wanted, results: vec![None; count], was_sent: vec![false; count] }
    }

    fn finish(self) -> Vec<Paid> {
        self.results.into_iter().map(|paid| paid.expect("each has ended")).collect()
    }

    fn is_open(&self, place: usize) -> bool {
        self.results[place].is_none()
    }

    /// Searches through the verified `height`, or through the tip, and returns where it ended.
    async fn search_through(
        &mut self,
        light: &Light,
        mut height: Option<Height>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<Height> {
        let mut since = self.payments.search.map(|search| search.since);
        // A first reading of a long statement can outlast the window, and is then continued.
        let longest = light.block_time().mul_f64(light.genesis().window_blocks as f64 / 4.0);
        let mut last_took = Duration::MAX;
        loop {
            let end = match height.take() {
                Some(height) => height,
                None => light.end_of_search(since.unwrap_or_default()).await?,
            };
            let Some(from) = since.filter(|&from| from <= end) else { return Ok(end) };
            let started = Instant::now();
            self.search(light, from, end, on_result).await?;
            let took = started.elapsed();
            let is_catching_up = took < last_took / 2;
            if took < longest || !is_catching_up {
                return Ok(end);
            }
            (since, last_took) = (Some(end.next()), took);
        }
    }

    async fn search(
        &mut self,
        light: &Light,
        since: Height,
        to: Height,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let search = Search { since, cache: self.payments.search.and_then(|it| it.cache.clone()) };
        let found = light.search(self.sender, &self.wanted, &search, to).await?;
        let places = |sent: Sent| self.wanted.places(sent.reference).map(move |at| (at, sent));
        let mut found: Vec<_> = found.into_iter().flat_map(places).collect();
        found.sort_by_key(|&(place, _)| place);
        for outcomes in found.chunk_by(|one, next| one.0 == next.0) {
            let place = outcomes[0].0;
            let judged = outcomes.iter().map(|(_, sent)| self.judge(place, sent));
            self.note(place, judged.rev().max_by_key(Paid::weight).expect("it has one"), on_result);
        }
        Ok(())
    }

    /// Whether a transfer under one of this payment's references is the payment or another.
    fn judge(&self, place: usize, &Sent { reference, record }: &Sent) -> Paid {
        let own = self.payments.list[place].order(self.sender, record.id.last_valid());
        match (Order { reference, ..own }).id() == record.id {
            true if self.was_sent[place] => Paid::Now(record),
            true => Paid::Before(record),
            false => Paid::Conflict(record),
        }
    }

    fn note(&mut self, place: usize, paid: Paid, on_result: &mut impl FnMut(usize, &Paid)) {
        let known = &mut self.results[place];
        if known.is_none() {
            on_result(place, &paid);
        }
        if known.as_ref().is_none_or(|known| known.weight() < paid.weight()) {
            *known = Some(paid);
        }
    }
}

/// What became of an attempt, or `None` if it must be signed again. Only a rival at one of the
/// `valid` heights holds the reference for as long as the attempt lives.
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
        Answer::Refused(error) => match error.api_code() {
            // A bulk is stale if it would outlive the hold on another member's reference. That member
            // has its answer by now, and is left out of the next.
            Some(ErrorCode::Expired | ErrorCode::Stale | ErrorCode::NeedsVersion3) => None,
            _ => Some(Paid::Refused(error)),
        },
    }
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
        Order { sender, reference: self.reference, last_valid, action: self.action.clone() }
    }
}
