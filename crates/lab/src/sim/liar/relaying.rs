//! What liars do with the batches that they relay, and with their word on their own.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::{Consensus, Item, Message};

use super::Tactic;
use crate::sim::{Group, Simulation};

/// A delayed batch may miss its block, and the one after it.
const LONGEST_DELAY: Duration = Duration::from_secs(1);

impl Simulation {
    /// Returns whether `message` has been sent in a way of its own, or dropped.
    pub(super) fn relay_falsely(&mut self, from: usize, mut to: Group, message: &Message) -> bool {
        let Message::Consensus(Consensus::Relayed(items)) = message else { return false };
        let tactics = [Tactic::InventBatches, Tactic::DropBatches, Tactic::DelayBatches];
        let [invents, drops, delays] = tactics.map(|tactic| self.uses(from, tactic));
        if !matches!(items.first(), Some(Item::Batch(_))) || !(invents || drops || delays) {
            return false;
        }
        let mut sent = Vec::new();
        for item in items.iter() {
            if let (Item::Batch(batch), true) = (item, invents) {
                sent.push(Item::Batch(self.invent_beside(batch)));
            }
            // Half of the inventions take the place of the true batch.
            if !((invents || drops) && self.rng.percent(50)) {
                sent.push(item.clone());
            }
        }
        if drops && self.rng.percent(50) {
            to = to & self.side();
        }
        let delay = if delays { self.rng.up_to(LONGEST_DELAY) } else { Duration::ZERO };
        let message = Message::Consensus(Consensus::Relayed(Arc::new(sent)));
        self.after(delay, move |world| world.transmit(from, to, &message));
        true
    }

    /// A batch in the name of the lane of `batch`, with a forged transfer, for about the same height.
    fn invent_beside(&mut self, batch: &Batch) -> Arc<Batch> {
        let height = Height(batch.height().0 + self.rng.one_of([0, 0, 1, 2]));
        let bundle = Bundle::clone(&self.forged_batch(batch));
        let invented = Arc::new(Batch::new(batch.lane(), height, bundle));
        self.judge.note_invented(&invented);
        invented
    }

    /// Some of the batches that the lane has, among many that nobody has.
    pub(super) fn false_vouch(&mut self, own: &[u64]) -> Vec<u64> {
        let mut named = own.to_vec();
        named.retain(|_| self.rng.percent(50));
        let count = self.rng.one_of([0, 1, 100]);
        named.extend((0..count).map(|_| u64::from_le_bytes(self.rng.bytes())));
        self.rng.shuffled(named)
    }
}
