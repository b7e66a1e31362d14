//! What the end of a height shows of this node's batches and of its peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{AccountId, Committee, Height, ValidatorId};
use keyturn_ledger::Batch;
use keyturn_mempool::credit::{Delivered, Fate};

use crate::Block;
use crate::replica::Context;
use crate::replica::tuning::{FALLING_BEHIND, overdue_after, sync_delay};

#[derive(Clone, Copy)]
pub struct Closed<'a> {
    pub open: Height,
    pub committee: &'a Committee,
    /// The block below the open height, unless sync has brought it.
    pub committed: Option<&'a Block>,
    pub expired: &'a [Arc<Batch>],
    pub rekeyed: &'a BTreeSet<AccountId>,
    pub took: Duration,
    /// How many blocks the chain is past the one that this node was waiting for.
    pub behind: u64,
}

impl Closed<'_> {
    pub(super) fn has_lost_own_batch(&self, cx: &Context) -> bool {
        self.expired.iter().any(|batch| Some(batch.lane()) == cx.lane())
    }

    /// Whether the block has left out batches of a third of the weight that went before their lanes' cuts.
    pub(super) fn has_leftovers(&self, cx: &Context) -> bool {
        let left = cx.batch_store.waiting().filter(|it| it.height().next() < self.open);
        let weight = self.committee.weight_of(BTreeSet::from_iter(left.map(|it| it.lane())));
        !weight.is_under_a_third_of(self.committee.total_weight())
    }

    /// What has become of the bytes that this node had `under_way`.
    pub(super) fn delivered(&self, under_way: usize, cx: &Context) -> Delivered {
        let Some(lane) = cx.lane() else {
            // Its requests for blocks leave behind its passes, so the blocks are as late as those.
            let (block, way) = (cx.pacemaker.block, sync_delay(cx.peers.one_way()));
            let behind = self.behind.saturating_sub(way.div_duration_f64(block).round() as u64);
            let is_slow = self.took > overdue_after(block).mul_f64(FALLING_BEHIND) + way;
            let slowest = match behind + u64::from(is_slow) {
                0 => Fate::Timely,
                1 => Fate::Late,
                _ => Fate::Lost,
            };
            return Delivered { arrived: under_way, under_way: 0, slowest };
        };
        let (store, copies) = (&cx.batch_store, cx.columns.length());
        let slowest = if self.has_lost_own_batch(cx) {
            Fate::Lost
        } else if store.waiting_in(lane).any(|batch| store.is_on_last_try(batch)) {
            Fate::Late
        } else {
            Fate::Timely
        };
        let waiting = store.waiting_bytes(lane);
        Delivered { arrived: copies * store.carried(lane), under_way: copies * waiting, slowest }
    }

    /// The peers that may be passed transfers, and whether each is far. Each node's list begins after
    /// itself, so that they try them in different orders.
    pub(super) fn carriers(&self, cx: &Context) -> Vec<(ValidatorId, bool)> {
        let reach = cx.tuning.reach(cx.peers.one_way());
        let is_fit = |id| cx.lane().is_none() || cx.health.is_sound(id);
        let fit = cx.peers.live(self.open).filter(|(id, _)| is_fit(*id));
        let mut peers = Vec::from_iter(fit.map(|(id, round_trip)| (id, round_trip > reach)));
        let before = peers.iter().filter(|(id, _)| Some(*id) < cx.lane()).count();
        peers.rotate_left(before);
        peers
    }
}
