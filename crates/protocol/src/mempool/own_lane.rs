//! This node's own lane: what waits for its next batch, and what it passes on to other lanes.
//!
//! A batch goes to every peer, so a large one clogs this node's link and misses its block. Its
//! transfers are then offered again. So nothing may make a lane's batch much larger than the mean,
//! and least of all a late block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::control::Control;
use keyturn_chain::{Height, Transfer, ValidatorId};
use keyturn_ledger::Bundle;

use super::queue::{Queue, size};
use super::{BatchStore, Limits};
use crate::replica::effects::{Effects, to};
use crate::replica::peers::Peers;
use crate::{Consensus, Peer};

/// A lane spreads only what would cost it more than this to send to all of its peers.
const CHEAP_EGRESS_BYTES: usize = 200_000;
/// It would rather send this much than have transfers miss a block, or trust a helper twice.
const BEARABLE_EGRESS_BYTES: usize = 2_000_000;
/// The least that is worth a message of its own to another lane.
const MIN_PORTION_BYTES: usize = 1024;

/// When in a height a lane passes transfers on.
#[derive(Debug, Clone, Copy)]
pub enum Occasion {
    /// Before the cut, to the lanes that are no further away than this.
    InTime(Duration),
    /// The same, for the cut of this height, in whole portions as they come in.
    Ahead(Duration, Height),
    /// At the cut, what the lane cannot bear. That gets into the next block.
    Overflow,
}

/// Sizes in bytes, which follow the last block and the number of lanes.
#[derive(Debug, Default)]
struct Sizes {
    mean: usize,
    fair: usize,
    bearable: usize,
}

#[derive(Debug)]
struct Loan {
    helper: ValidatorId,
    /// The height whose batch should carry it.
    due: Height,
    transfers: Vec<Transfer>,
}

#[derive(Debug, Default)]
pub struct OwnLane {
    controls: Queue<Control>,
    /// From this node's clients. These may go to another lane.
    fresh: Queue<Transfer>,
    /// Forwarded by a peer, so that nothing circles, or lost once, so that no helper can censor.
    staying: Queue<Transfer>,
    /// How much of what was lost once has joined `staying` since the last cut.
    retained_bytes: usize,
    /// The bytes that each peer has forwarded at this height. All guests share one entry.
    forwarded: BTreeMap<Option<ValidatorId>, usize>,
    loans: Vec<Loan>,
    /// How much has been lent at this height.
    lent_bytes: usize,
    open: Height,
    /// The lanes whose votes came before the last commit. The others would carry a loan late.
    prompt: BTreeSet<ValidatorId>,
    sizes: Sizes,
    turn: usize,
}

impl OwnLane {
    /// Each validator starts at another helper, or all that are busy would fill the same lanes.
    pub fn new(me: Option<ValidatorId>) -> Self {
        Self { turn: me.map_or(0, |me| me.0 as usize), ..Self::default() }
    }

    /// Takes what this node's clients send. It is `lost` if it was offered before.
    pub fn offer(&mut self, bundle: Bundle, lost: bool, limits: Limits) {
        self.controls.extend(bundle.controls, limits.block / 4);
        for transfer in bundle.transfers {
            let stays = lost && self.retained_bytes < self.sizes.bearable;
            self.retained_bytes += if stays { size(&transfer) } else { 0 };
            let queue = if stays { &mut self.staying } else { &mut self.fresh };
            queue.extend([transfer], limits.block / 4);
        }
    }

    /// Takes what only this lane is to carry.
    pub fn carry(&mut self, bundle: Bundle, limits: Limits) {
        self.controls.extend(bundle.controls, limits.block / 4);
        self.staying.extend(bundle.transfers, limits.block / 4);
    }

    /// Whether a peer may still have this lane check and carry `bundle` at this height.
    pub fn admits(&mut self, from: Peer, bundle: &Bundle, limits: Limits) -> bool {
        let sender = match from {
            Peer::Validator(id) => Some(id),
            Peer::Guest(_) => None,
        };
        let used = self.forwarded.entry(sender).or_default();
        let admits = *used < limits.share && size(bundle) <= limits.batch();
        *used += if admits { size(bundle) } else { 0 };
        admits
    }

    /// Takes back what it spread to lanes that then sent no batch, since those have probably died.
    pub fn advance(
        &mut self,
        open: Height,
        batch_store: &BatchStore,
        peers: &Peers,
        limits: Limits,
    ) {
        let others = peers.validators().count();
        let mean = batch_store.last_block_bytes / (others + 1);
        let fair = (mean * 3 / 2).max(CHEAP_EGRESS_BYTES / others.max(1)).min(limits.share);
        let bearable = fair.max(BEARABLE_EGRESS_BYTES / others.max(1)).min(limits.share);
        (self.open, self.sizes) = (open, Sizes { mean, fair, bearable });
        self.prompt = live_lanes(peers, open).map(|(id, _)| id).collect();
        self.forwarded.clear();
        self.lent_bytes = 0;
        let ended = self.loans.extract_if(.., |loan| loan.due < open);
        let lost = ended.filter(|loan| batch_store.recent_bytes(loan.helper) == 0);
        let transfers = lost.flat_map(|loan| loan.transfers).collect();
        self.offer(Bundle { controls: Vec::new(), transfers }, true, limits);
    }

    pub fn has_transfers(&self) -> bool {
        self.has_staying() || self.fresh.bytes() > 0
    }

    pub fn has_staying(&self) -> bool {
        self.staying.bytes() > 0
    }

    /// What goes in the next batch.
    pub fn cut(&mut self, limits: Limits) -> Bundle {
        let controls = self.controls.take(&mut { limits.share });
        Bundle { controls, transfers: self.take_transfers(limits.share) }
    }

    /// The transfers of an early batch, which is no larger than is fair.
    pub fn cut_early(&mut self) -> Bundle {
        Bundle { controls: Vec::new(), transfers: self.take_transfers(self.sizes.fair) }
    }

    fn take_transfers(&mut self, most: usize) -> Vec<Transfer> {
        self.retained_bytes = 0;
        // Half of the room is kept for this node's own clients, whatever peers forward.
        let kept = self.fresh.bytes().min(most / 2);
        let mut room = most - kept;
        let mut transfers = self.staying.take(&mut room);
        let ran_over = transfers.iter().map(size).sum::<usize>() > most;
        transfers.extend(self.fresh.take(&mut if ran_over { 0 } else { room + kept }));
        transfers
    }

    /// Passes what this lane holds beyond a fair size to lanes with spare room.
    pub fn spread(
        &mut self,
        occasion: Occasion,
        batch_store: &BatchStore,
        peers: &Peers,
        limits: Limits,
        fx: &mut Effects,
    ) {
        let Sizes { mean, fair, bearable } = self.sizes;
        let least = MIN_PORTION_BYTES.max(mean / 8);
        // It passes on more than the excess, to leave room for what comes in before the cut.
        let (from, down_to, reach, due) = match occasion {
            Occasion::InTime(reach) => (fair, fair / 2, reach, self.open),
            Occasion::Ahead(reach, due) => (fair / 2 + least, fair / 2, reach, due),
            Occasion::Overflow => (bearable, bearable, Duration::MAX, self.open.next()),
        };
        // Helpers admit less than a block in all, and a stalled height would keep loans for ever.
        if self.fresh.bytes() <= from || self.lent_bytes >= limits.block {
            return;
        }
        let helpers = self.helpers(reach, batch_store, peers);
        let excess = self.fresh.bytes() - down_to;
        let portion = (excess / helpers.len().max(1) + 1).max(least).min(limits.share / 2);
        let smallest = if let Occasion::Ahead(..) = occasion { portion } else { 0 };
        for _ in 0..helpers.len() {
            let left = self.fresh.bytes().saturating_sub(down_to);
            let transfers =
                self.fresh.take(&mut if left < smallest { 0 } else { portion.min(left) });
            let bundle = Bundle { controls: Vec::new(), transfers: transfers.clone() };
            let Some(helper) = self.forward(&helpers, bundle, fx) else { break };
            self.lent_bytes += size(&transfers);
            self.loans.push(Loan { helper, due, transfers });
        }
    }

    fn helpers(
        &self,
        reach: Duration,
        batch_store: &BatchStore,
        peers: &Peers,
    ) -> Vec<ValidatorId> {
        let mut helpers: Vec<_> = live_lanes(peers, self.open)
            .filter(|&(id, round_trip)| {
                round_trip / 2 <= reach && !batch_store.suspects.contains(id)
            })
            .map(|(id, _)| id)
            .filter(|id| self.prompt.contains(id))
            .collect();
        // The fullest third probably have an excess of their own.
        let mut sizes: Vec<_> = helpers.iter().map(|&id| batch_store.recent_bytes(id)).collect();
        sizes.sort_unstable();
        let usual = sizes.get(sizes.len() * 2 / 3).copied().unwrap_or_default();
        let most = usual.clamp(self.sizes.fair, 2 * self.sizes.fair);
        helpers.retain(|&id| batch_store.recent_bytes(id) <= most);
        helpers
    }

    /// For a node with no lane: passes everything on to the validators in turn.
    pub fn hand_over(&mut self, peers: &Peers, limits: Limits, fx: &mut Effects) {
        if self.fresh.bytes() + self.staying.bytes() + self.controls.bytes() == 0 {
            return;
        }
        let helpers: Vec<_> = live_lanes(peers, self.open).map(|(id, _)| id).collect();
        for _ in 0..helpers.len() {
            let controls = self.controls.take(&mut (limits.share / 4));
            let transfers = self.take_transfers(limits.share / 4);
            self.forward(&helpers, Bundle { controls, transfers }, fx);
        }
    }

    fn forward(
        &mut self,
        helpers: &[ValidatorId],
        bundle: Bundle,
        fx: &mut Effects,
    ) -> Option<ValidatorId> {
        (bundle != Bundle::default()).then(|| {
            self.turn += 1;
            let helper = helpers[self.turn % helpers.len()];
            fx.send(to(helper), Consensus::Forward(bundle));
            helper
        })
    }
}

/// The validators that voted a moment ago, with their round trips.
fn live_lanes(peers: &Peers, open: Height) -> impl Iterator<Item = (ValidatorId, Duration)> {
    let live = peers.validators().filter(move |(_, link)| link.voting && link.heard.next() >= open);
    live.map(|(id, link)| (id, link.round_trip))
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Action, Amount, Order, Reference};
    use keyturn_crypto::Signatures;

    use super::*;
    use crate::Message;

    const OTHERS: usize = 149;
    const OPEN: Height = Height(9);
    const LIMITS: Limits = Limits { block: 32 << 20, share: 100_000 };

    fn payments(count: usize) -> Bundle {
        let (sender, reference) = (AccountId([1; 32]), Reference([2; 16]));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order { sender, reference, last_valid: OPEN, action };
        let transfer = Transfer { order, signatures: Signatures(vec![0; 64]) };
        Bundle { controls: Vec::new(), transfers: vec![transfer; count] }
    }

    /// A lane whose peers all vote, lie 40 ms away, and never send a batch.
    struct Lane(OwnLane, BatchStore, Peers);

    impl Lane {
        fn new() -> Self {
            let mut lane = Self(OwnLane::default(), BatchStore::default(), Peers::default());
            for peer in (0..OTHERS).map(|id| Peer::Validator(ValidatorId(id as _))) {
                lane.2.link(peer, Duration::from_millis(80), Duration::ZERO);
                lane.2.saw_vote(peer, OPEN + 5, Duration::ZERO);
            }
            lane.advance(OPEN);
            lane
        }

        fn advance(&mut self, open: Height) {
            self.0.advance(open, &self.1, &self.2, LIMITS);
        }

        /// The number of transfers that it passes on.
        fn spread(&mut self, occasion: Occasion) -> usize {
            let mut fx = Effects::default();
            self.0.spread(occasion, &self.1, &self.2, LIMITS, &mut fx);
            let count = |sent: &crate::Outgoing| match &sent.message {
                Message::Consensus(Consensus::Forward(bundle)) => bundle.transfers.len(),
                other => panic!("{other:?}"),
            };
            fx.ready.outbox.iter().map(count).sum()
        }

        fn cut(&mut self) -> usize {
            let bundle = self.0.cut(LIMITS);
            assert!(size(&bundle) * OTHERS < BEARABLE_EGRESS_BYTES * 5 / 4, "{}", size(&bundle));
            bundle.transfers.len()
        }
    }

    #[test]
    fn what_was_lost_stays_only_as_far_as_the_link_bears_it() {
        for (lost, all_stay) in [(50, true), (3000, false)] {
            let mut lane = Lane::new();
            lane.0.offer(payments(lost), true, LIMITS);
            let (spread, kept) = (lane.spread(Occasion::InTime(Duration::MAX)), lane.cut());
            assert_eq!((spread + kept, spread == 0), (lost, all_stay));
            assert!(kept >= 50);
        }
    }

    #[test]
    fn an_excess_that_no_lane_can_take_in_time_is_owed_a_block_later() {
        let mut lane = Lane::new();
        lane.0.offer(payments(3000), false, LIMITS);
        assert_eq!(lane.spread(Occasion::InTime(Duration::from_millis(5))), 0);
        let overflow = lane.spread(Occasion::Overflow);
        assert_eq!(overflow + lane.cut(), 3000);

        lane.advance(OPEN + 1);
        assert_eq!(lane.cut(), 0);
        lane.advance(OPEN + 2);
        assert_eq!(lane.spread(Occasion::InTime(Duration::MAX)) + lane.cut(), overflow);
    }

    #[test]
    fn clients_that_resend_through_a_stall_do_not_pile_up_loans() {
        let mut lane = Lane::new();
        let ahead = Occasion::Ahead(Duration::MAX, OPEN + 1);
        for _ in 0..200 {
            lane.0.offer(payments(3000), false, LIMITS);
            lane.spread(ahead);
        }
        let lent: usize = lane.0.loans.iter().flat_map(|loan| &loan.transfers).map(size).sum();
        assert!(lent < 2 * LIMITS.block, "{lent}");

        lane.advance(OPEN + 1);
        assert!(lane.spread(Occasion::InTime(Duration::MAX)) > 0);
    }
}
