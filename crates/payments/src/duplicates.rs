//! Finds the rows of a begun file whose references have been edited since they were paid. To the
//! chain those are new payments (journal/payment-files.md).

use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;
use keyturn_chain::{AccountId, Height, Outcome, Reference};
use keyturn_client::{Fate, Light};

use crate::{Notice, Notify, Payroll, Result};

/// The rows that one run has signed together are looked for this many blocks apart.
const NEAR_BLOCKS: u64 = 20;

/// By their places, the rows with no outcome whose receiver and amount were paid together with other
/// rows, under a reference that the file lacks. `outcomes` are those of the rows up to `tip`.
pub(crate) async fn find(
    light: &Light,
    sender: AccountId,
    payroll: &Payroll,
    (outcomes, tip): (&[Fate], Height),
    notify: Notify<'_>,
) -> Result<BTreeMap<usize, Reference>> {
    let (mut heights, mut runs, mut found) = (Vec::new(), HashSet::new(), BTreeMap::new());
    for paid in outcomes {
        if let Fate::Made(record) = paid {
            heights.extend(record.proved_height());
            runs.insert(record.id.last_valid());
        }
    }
    if heights.is_empty() || !outcomes.iter().any(Fate::is_open) {
        return Ok(found);
    }
    let open = outcomes.iter().positions(Fate::is_open);
    let open = open.into_group_map_by(|&at| (payroll.rows[at].to, payroll.rows[at].amount.0));
    let mut open =
        open.into_iter().map(|(terms, at)| (terms, at.into_iter())).collect::<BTreeMap<_, _>>();
    let own = payroll.payments.iter().map(|it| it.reference);
    let own: HashSet<_> = own.chain(payroll.all_former().iter().map(|it| it.0)).collect();
    heights.sort_unstable();
    for near in heights.chunk_by(|one, next| next.since(*one) <= 2 * NEAR_BLOCKS).collect_vec() {
        let mut from = near[0].back(NEAR_BLOCKS);
        let to = tip.min(near[near.len() - 1] + NEAR_BLOCKS);
        while from <= to {
            let page = match light.statement_page(sender, from, to).await {
                Err(error) if error.is_pruned() => break,
                page => page?,
            };
            let lost = page.entries.iter().filter(|it| {
                it.role.is_senders()
                    && it.outcome == Outcome::Settled
                    && runs.contains(&it.transfer.last_valid())
                    && !own.contains(&it.reference)
            });
            found.extend(lost.filter_map(|it| {
                Some((open.get_mut(&(it.counterparty, it.amount.0))?.next()?, it.reference))
            }));
            from = page.through.next();
            notify(Notice::Progress);
        }
    }
    Ok(found)
}
