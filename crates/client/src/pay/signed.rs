//! Sending payments that were signed elsewhere.

use std::ops::Range;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keyturn_api::ErrorCode;
use keyturn_chain::{Height, Receipt, Transfer};
use keyturn_crypto::Hash;
use tokio::time::sleep;

use super::tally::Tally;
use super::{Paid, Payments, conclude};
use crate::{Client, Error, Result};

/// A node may call a long order out of turn since it has not seen the block before. It is sent
/// again this often, a block apart, while the proved state shows that it is next.
const TURNS: usize = 20;

impl Client {
    /// As [`Self::pay_all`], for payments that were signed elsewhere: `transfers` has them as its
    /// members, in order. One that expires is refused, since it cannot be signed again here. Long
    /// orders go one after the other.
    pub async fn pay_signed(
        &self,
        transfers: Vec<Transfer>,
        payments: Payments<'_>,
        mut on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let Some(first) = transfers.first() else { return Ok(Vec::new()) };
        let mut tally = Tally::new(first.order.sender, payments);
        let proved = tally.search_through(self.light(), None, &mut on_result).await?;
        let (mut attempts, mut places) = (FuturesUnordered::new(), 0..0);
        let mut row = Vec::new();
        for transfer in transfers {
            row.extend(transfer.order.after.as_deref());
            places = places.end..places.end + transfer.order.member_count();
            let last_valid = transfer.order.last_valid;
            if last_valid <= proved {
                let expired = Paid::Refused(Error::Expired { last_valid });
                places.clone().for_each(|at| tally.note(at, expired.clone(), &mut on_result));
            }
            if places.clone().all(|place| !tally.is_open(place)) {
                continue;
            }
            if transfer.order.after.is_some() {
                self.send_long(
                    transfer,
                    (&row, places.clone()),
                    (&mut tally, proved),
                    &mut on_result,
                )
                .await?;
            } else {
                attempts.extend(self.attempts(transfer, places.clone()));
            }
        }
        while let Some((place, paid, receipt)) = attempts.next().await {
            receipt.inspect(|receipt| tally.recent.push(receipt));
            tally.note(place, paid, &mut on_result);
        }
        let cache = payments.search.and_then(|search| search.cache.as_deref());
        Ok(tally.finish(self.light(), cache).await)
    }

    /// Submits `transfer`. Each result comes with its place among `places`.
    fn attempts(
        &self,
        transfer: Transfer,
        places: Range<usize>,
    ) -> impl Iterator<Item = impl Future<Output = (usize, Paid, Option<Box<Receipt>>)>> {
        let (last_valid, window) =
            (transfer.order.last_valid, self.light().genesis().window_blocks);
        // A long order outlives the hold on its reference, so no rival's receipt settles its fate.
        let first = if transfer.order.after.is_some() {
            last_valid.next()
        } else {
            last_valid.back(window)
        };
        let valid = first..=last_valid;
        places.zip(self.submit_bulk(transfer, None)).map(move |(place, pending)| {
            let expired = Paid::Refused(Error::Expired { last_valid });
            conclude(pending, valid.clone())
                .map(move |(paid, receipt)| (place, paid.unwrap_or(expired), receipt))
        })
    }

    /// Sends a long order until it has outcomes, or is shown not to be its sender's next. `row` has the
    /// `after` of this order and of those before it, and `proved` is the height through which `tally` has searched.
    async fn send_long(
        &self,
        transfer: Transfer,
        (row, places): (&[Hash], Range<usize>),
        (tally, proved): (&mut Tally<'_>, Height),
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let (light, order) = (self.light(), &transfer.order);
        for turn in 1..=TURNS {
            let attempts: FuturesUnordered<_> =
                self.attempts(transfer.clone(), places.clone()).collect();
            let mut results: Vec<_> = attempts.collect().await;
            if results.iter().any(|(_, paid, _)| is_out_of_turn(paid)) {
                let (account, height) = light.account(order.sender).await?;
                let (sent, last_valid) = (account.sent().hash, order.last_valid);
                if row.last() == Some(&sent) && turn < TURNS {
                    sleep(light.block_time()).await;
                    continue;
                }
                // Someone else may have sent this very order.
                tally.search(light, &tally.search_after(proved), height, on_result).await?;
                let cause =
                    if row.contains(&sent) { Error::NotYet { last_valid } } else { Error::Voided };
                for (_, paid, _) in results.iter_mut().filter(|(_, paid, _)| is_out_of_turn(paid)) {
                    *paid = Paid::Refused(cause.clone());
                }
            }
            for (place, paid, receipt) in results {
                receipt.inspect(|receipt| tally.recent.push(receipt));
                tally.note(place, paid, on_result);
            }
            break;
        }
        Ok(())
    }
}

fn is_out_of_turn(paid: &Paid) -> bool {
    matches!(paid, Paid::Refused(error) if error.api_code() == Some(ErrorCode::OutOfTurn))
}
