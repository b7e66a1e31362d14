//! What the statement and the receipts say of each payment of a run.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{AccountId, Height, Order, Outcome};
use keyturn_crypto::Hash;
use tokio::time::Instant;

use super::{Paid, Payments};
use crate::sent::{Recent, Sent, Wanted};
use crate::{Light, Result, Search};

/// What is known of each payment.
pub(super) struct Tally<'a> {
    sender: AccountId,
    payments: Payments<'a>,
    wanted: Wanted,
    pub results: Vec<Option<Paid>>,
    pub was_sent: Vec<bool>,
    /// The orders whose receipts have come.
    pub recent: Recent,
}

impl<'a> Tally<'a> {
    pub fn new(sender: AccountId, payments: Payments<'a>) -> Self {
        let own = payments.list.iter().map(|payment| payment.reference).zip(0..);
        let wanted = Wanted::new(own.chain(payments.former.iter().copied()));
        let count = payments.list.len();
        let (results, was_sent) = (vec![None; count], vec![false; count]);
        Self { sender, payments, wanted, results, was_sent, recent: Recent::empty() }
    }

    /// Keeps the receipts' orders in the wallet's `cache`, or with none on this machine.
    pub async fn finish(self, light: &Light, cache: Option<&Path>) -> Vec<Paid> {
        light.note_sent(self.sender, cache, self.recent).await;
        self.results.into_iter().map(|paid| paid.expect("each has ended")).collect()
    }

    pub fn is_open(&self, place: usize) -> bool {
        self.results[place].is_none()
    }

    /// Searches through the verified `height`, or through the tip, and returns where it ended.
    pub async fn search_through(
        &mut self,
        light: &Light,
        mut height: Option<Height>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<Height> {
        let mut search = self.payments.search.cloned();
        // A first reading of a long statement can outlast the window, and is then continued.
        let longest = light.block_time().mul_f64(light.genesis().window_blocks as f64 / 4.0);
        let mut last_took = Duration::MAX;
        loop {
            let end = match height.take() {
                Some(height) => height,
                None => {
                    let since = search.as_ref().map(|search| search.since);
                    light.end_of_search(since.unwrap_or_default()).await?
                }
            };
            let Some(part) = &search else { return Ok(end) };
            let started = Instant::now();
            self.search(light, part, end, on_result).await?;
            let took = started.elapsed();
            let is_catching_up = took < last_took / 2;
            if took < longest || !is_catching_up {
                return Ok(end);
            }
            (search, last_took) = (Some(self.search_after(end)), took);
        }
    }

    /// The search that goes on from one that ended at `proved`.
    pub fn search_after(&self, proved: Height) -> Search {
        let first = self.payments.search.cloned().unwrap_or_default();
        Search { since: proved.next(), signed: None, ..first }
    }

    pub async fn search(
        &mut self,
        light: &Light,
        search: &Search,
        to: Height,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let mut found = light.search(self.sender, &self.wanted, search, to).await?;
        // In this order, look-ups among millions of references stay in the processor's cache.
        found.sort_unstable_by_key(|sent| sent.reference);
        let places = |sent: Sent| self.wanted.places(sent.reference).map(move |at| (at, sent));
        let mut found: Vec<_> = found.into_iter().flat_map(places).collect();
        found.sort_unstable_by_key(|&(place, sent)| (place, sent.record.height, sent.record.id));
        // An id covers a long order's `after`, which all of one sender's share in a block.
        let mut afters = HashMap::new();
        for outcomes in found.chunk_by(|one, next| one.0 == next.0) {
            let (place, mut judged) = (outcomes[0].0, Vec::new());
            for (_, sent @ Sent { record, .. }) in outcomes {
                let known = afters.get(&record.height).filter(|_| record.id.is_long());
                let mut paid = self.judge(place, sent, known.cloned().flatten());
                // A height can be a node's word, so only its own receipt shows a long order to differ.
                if record.id.is_long() && matches!(paid, Paid::Conflict(_)) {
                    let after = light.receipt_of(record).await?.transfer.order.after;
                    paid = self.judge(place, sent, after.clone());
                    afters.insert(record.height, after);
                }
                judged.push(paid);
            }
            let paid = judged.into_iter().rev().max_by_key(Paid::weight);
            self.note(place, paid.expect("it has one"), on_result);
        }
        Ok(())
    }

    /// Whether a transfer under one of this payment's references is the payment or another.
    fn judge(
        &self,
        place: usize,
        &Sent { reference, record }: &Sent,
        after: Option<Arc<Hash>>,
    ) -> Paid {
        let own = self.payments.list[place].order(self.sender, record.id.last_valid());
        match (Order { reference, after, ..own }).id() == record.id {
            true if self.was_sent[place] => Paid::Now(record),
            true => Paid::Before(record),
            false => Paid::Conflict(record),
        }
    }

    pub fn note(&mut self, place: usize, paid: Paid, on_result: &mut impl FnMut(usize, &Paid)) {
        let known = &mut self.results[place];
        if known.is_none() {
            on_result(place, &paid);
        }
        if known.as_ref().is_none_or(|known| known.weight() < paid.weight()) {
            *known = Some(paid);
        }
    }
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
