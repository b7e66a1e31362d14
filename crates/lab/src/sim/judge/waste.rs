//! The check that an honest leader does not make every node verify a liar's garbage.

use std::collections::BTreeMap;

use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_protocol::Block;

use super::{Judge, Verdict, require};

/// They take about a tenth of a block's time to refuse. Forged transfers have no such limit, since
/// those of an account that has just changed its keys count as load.
const MAX_FORGED_CONTROLS: usize = 1000;

/// How many forged control messages each of the liars' batches holds.
#[derive(Default)]
pub struct Waste(BTreeMap<Hash, usize>);

impl Judge {
    pub fn note_garbage(&mut self, batch: &Batch) {
        self.waste.0.insert(batch.hash(), batch.controls.len());
    }

    /// An honest leader has made `block`.
    pub fn built(&self, block: &Block) -> Verdict {
        let forged: usize = block.batches.iter().filter_map(|it| self.waste.0.get(&it.hash)).sum();
        let height = block.header.height;
        require!(
            forged <= MAX_FORGED_CONTROLS,
            Soundness,
            "an honest leader names {forged} forged control messages at height {height}"
        )
    }
}
