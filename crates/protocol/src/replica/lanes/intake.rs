//! This node's own lane: what waits for its next batch, and what it passes on to other lanes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::BorshSerialize;
use keyturn_chain::control::Control;
use keyturn_chain::{Height, Transfer, ValidatorId};
use keyturn_ledger::Bundle;

use super::{Limits, Shelf};
use crate::replica::effects::{Effects, to};
use crate::replica::peers::Peers;
use crate::{Consensus, Peer};

/// A lane spreads only what would cost it more than this to send to all of its peers.
const CHEAP_EGRESS_BYTES: usize = 200_000;
/// The least that is worth a message of its own to another lane.
const MIN_PORTION_BYTES: usize = 1024;

fn size(item: &impl BorshSerialize) -> usize {
    borsh::object_length(item).expect("measuring writes nothing")
}

#[derive(Debug)]
struct Queue<T> {
    items: VecDeque<T>,
    bytes: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T: BorshSerialize> Queue<T> {
    /// Adds items until it holds `cap` bytes. Whoever waits for the rest offers them again.
    fn extend(&mut self, items: Vec<T>, cap: usize) {
        for item in items {
            if self.bytes < cap {
                self.bytes += size(&item);
                self.items.push_back(item);
            }
        }
    }

    /// Takes the oldest items until they have used up `room`.
    fn take(&mut self, room: &mut usize) -> Vec<T> {
        let mut taken = Vec::new();
        while *room > 0
            && let Some(item) = self.items.pop_front()
        {
            let bytes = size(&item);
            self.bytes -= bytes;
            *room = room.saturating_sub(bytes);
            taken.push(item);
        }
        taken
    }
}

#[derive(Debug, Default)]
pub struct Intake {
    controls: Queue<Control>,
    /// From this node's clients. These may go to another lane.
    fresh: Queue<Transfer>,
    /// Offered again or forwarded by a peer. These stay, so that nothing circles.
    staying: Queue<Transfer>,
    /// The bytes that each peer has forwarded at this height. All guests share one entry.
    forwarded: BTreeMap<Option<ValidatorId>, usize>,
    /// What this lane has spread at this height, and to whom.
    lent: Vec<(ValidatorId, Vec<Transfer>)>,
    turn: usize,
}

impl Intake {
    /// Each validator starts at another helper, or all that are busy would fill the same lanes.
    pub fn new(me: Option<ValidatorId>) -> Self {
        Self { turn: me.map_or(0, |me| me.0 as usize), ..Self::default() }
    }

    pub fn offer(&mut self, bundle: Bundle, stays: bool, limits: Limits) {
        self.controls.extend(bundle.controls, limits.block / 4);
        let queue = if stays { &mut self.staying } else { &mut self.fresh };
        queue.extend(bundle.transfers, limits.block / 4);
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
    pub fn advance(&mut self, shelf: &Shelf, limits: Limits) {
        self.forwarded.clear();
        for (helper, transfers) in self.lent.drain(..) {
            if shelf.recent_bytes(helper) == 0 {
                self.staying.extend(transfers, limits.block / 4);
            }
        }
    }

    pub fn has_staying(&self) -> bool {
        !self.staying.items.is_empty()
    }

    /// What goes in the next batch.
    pub fn cut(&mut self, limits: Limits) -> Bundle {
        let controls = self.controls.take(&mut { limits.share });
        // Half of the room is kept for this node's own clients, whatever peers forward.
        let mut room = limits.share - self.fresh.bytes.min(limits.share / 2);
        let kept = limits.share - room;
        let mut transfers = self.staying.take(&mut room);
        let ran_over = transfers.iter().map(size).sum::<usize>() > limits.share;
        transfers.extend(self.fresh.take(&mut if ran_over { 0 } else { room + kept }));
        Bundle { controls, transfers }
    }

    /// The transfers of an early batch: no more than a lane's mean, since the rest may be spread.
    pub fn cut_early(&mut self, shelf: &Shelf, peers: &Peers, limits: Limits) -> Bundle {
        let mean = shelf.last_block_bytes / (peers.validators().count() + 1);
        let mut room = mean.min(limits.share);
        Bundle { controls: Vec::new(), transfers: self.fresh.take(&mut room) }
    }

    /// Passes what this lane holds beyond a fair size to lanes with spare room, no further away
    /// than `reach`. A batch goes to every peer, so one big batch would clog this node's link.
    pub fn spread(
        &mut self,
        open: Height,
        reach: Duration,
        shelf: &Shelf,
        peers: &Peers,
        limits: Limits,
        fx: &mut Effects,
    ) {
        let lanes = peers.validators().count().max(1);
        let mean = shelf.last_block_bytes / (lanes + 1);
        let fair = (mean * 3 / 2).max(CHEAP_EGRESS_BYTES / lanes).min(limits.share);
        let excess = self.fresh.bytes.saturating_sub(fair);
        if excess == 0 {
            return;
        }
        let mut helpers: Vec<_> = live_lanes(peers, open)
            .filter(|&(id, round_trip)| round_trip / 2 <= reach && !shelf.suspects.contains(id))
            .map(|(id, _)| id)
            .collect();
        // The fullest third probably have an excess of their own.
        let mut sizes: Vec<_> = helpers.iter().map(|&id| shelf.recent_bytes(id)).collect();
        sizes.sort_unstable();
        let usual = sizes.get(sizes.len() * 2 / 3).copied().unwrap_or_default();
        helpers.retain(|&id| shelf.recent_bytes(id) <= usual.clamp(fair, 2 * fair));
        // It passes on more than the excess, to leave room for what comes in before the cut.
        let mut left = excess + fair / 2;
        let portion =
            (left / helpers.len().max(1) + 1).max(MIN_PORTION_BYTES).min(limits.share / 2);
        for _ in 0..helpers.len() {
            let transfers = self.fresh.take(&mut portion.min(left));
            left = left.saturating_sub(transfers.iter().map(size).sum());
            let bundle = Bundle { controls: Vec::new(), transfers: transfers.clone() };
            let helper = self.forward(&helpers, bundle, fx);
            self.lent.extend(helper.map(|helper| (helper, transfers)));
        }
    }

    /// For a node with no lane: passes everything on to the validators in turn.
    pub fn hand_over(&mut self, open: Height, peers: &Peers, limits: Limits, fx: &mut Effects) {
        if self.fresh.bytes + self.staying.bytes + self.controls.bytes == 0 {
            return;
        }
        let helpers: Vec<_> = live_lanes(peers, open).map(|(id, _)| id).collect();
        for _ in 0..helpers.len() {
            let controls = self.controls.take(&mut (limits.share / 4));
            let mut room = limits.share / 4;
            let mut transfers = self.staying.take(&mut room);
            transfers.extend(self.fresh.take(&mut room));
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
