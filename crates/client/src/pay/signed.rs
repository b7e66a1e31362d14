//! Sending payments that were signed elsewhere.

use keyturn_chain::{Action, Height, Outcome, SentOrder, Transfer};
use keyturn_crypto::Hash;

use super::asking::{Asking, Source};
use super::run::{Goal, Run, SignedOrder};
use super::shell::{Keys, Outlet};
use super::turn::Turn;
use crate::log::Sender;
use crate::{Client, Error, Paid, Payment, Record, Result, Search};

impl Client {
    pub(super) async fn pay_signed(
        &self,
        transfers: Vec<Transfer>,
        payments: &[Payment],
        search: Option<&Search>,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let Some(Transfer { order: first, .. }) = transfers.first() else { return Ok(Vec::new()) };
        let (light, window) = (self.light(), self.light().genesis().window_blocks);
        let mut places = 0..0;
        let orders = Vec::from_iter(transfers.iter().map(|Transfer { order, .. }| {
            places = places.end..places.end + order.member_count();
            SignedOrder {
                places: places.clone(),
                last_valid: order.last_valid,
                life: order.life.clone(),
            }
        }));
        if places.end != payments.len() {
            return Err(Error::Unfit("the transfers' members are not the payments"));
        }
        // Files of one sender and one last valid height may share any member.
        let _among_files =
            Turn::take(light, format!("{}-{}", first.sender, first.last_valid)).await;
        // A program in Python that sends a single transfer takes only this turn.
        let _turn = Turn::take(light, first.member(0).id().to_string()).await;
        let began = light.end_of_search(Height::GENESIS).await?;
        let sender = &light.live_sender(first.sender).await?;
        let settled = first.after().map(|&after| settled_row(sender, after, &transfers));
        // A change of keys cannot be repeated, since it ends the keys that signed it.
        let is_rekey =
            |it: &Payment| matches!(it.action, Action::Rekey { .. } | Action::Claim { .. });
        let is_new = search.is_none_or(|it| it.wallet.is_some())
            && first.id().first_valid(window) >= sender.log_since
            && payments.iter().all(is_rekey);
        let life = Search::since(first.id().first_valid(window).max(Height(1)));
        let search = search.unwrap_or(&life);
        let setup = light.setup(Goal::Submit { orders, is_new }, 0, began.max(sender.height));
        let mut run = Run::new(setup, sender.clone(), payments, None);
        let asking = Asking { light, sender, payments, search, source: Source::Signed };
        let outlet = Outlet { client: self, keys: &Keys::new(None, None), given: transfers };
        outlet.drive((&mut run, &asking), on_result, drop).await?;
        let mut results = run.into_results();
        for (paid, record) in results.iter_mut().zip(settled.unwrap_or_default()) {
            if matches!(paid, Paid::Refused(_)) {
                *paid = Paid::Before(record);
            }
        }
        light.keep_results(sender, &results).await;
        Ok(results)
    }
}

/// With no block at hand, the sender's hash still proves a `row` of long orders from before protocol version 5
/// to be settled, as far as nothing has followed it. The row starts at `hash`.
fn settled_row(sender: &Sender, mut hash: Hash, row: &[Transfer]) -> Vec<Record> {
    let (height, outcome, mut settled) = (Height::GENESIS, Outcome::Settled, Vec::new());
    for member in row.iter().flat_map(|transfer| transfer.order.members()) {
        let (id, reference) = (member.id(), member.reference);
        hash = SentOrder { transfer: id, reference, outcome }.hash_after(&hash);
        settled.push(Record { id, height, outcome });
        if hash == sender.account.sent().hash {
            return settled;
        }
    }
    Vec::new()
}
