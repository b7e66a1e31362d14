//! The check that an honest leader does not make every node verify a liar's garbage or inventions.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_protocol::Block;

use super::{Judge, Verdict, require};

/// They take about a tenth of a block's time to refuse. Forged transfers have no such limit, since
/// those of an account that has just changed its keys count as load.
const MAX_FORGED_CONTROLS: usize = 1000;

#[derive(Default)]
pub struct Waste {
    /// How many forged control messages each of the liars' batches holds.
    forged: BTreeMap<Hash, usize>,
    /// The batches that relays have made in the name of a lane.
    invented: BTreeSet<Hash>,
}

impl Judge {
    pub fn note_garbage(&mut self, batch: &Batch) {
        self.waste.forged.insert(batch.hash(), batch.controls.len());
    }

    pub fn note_invented(&mut self, batch: &Batch) {
        self.waste.invented.insert(batch.hash());
    }

    /// An honest leader has made `block`.
    pub fn built(&self, block: &Block) -> Verdict {
        let forged: usize =
            block.batches.iter().filter_map(|it| self.waste.forged.get(&it.hash)).sum();
        let height = block.header.height;
        for named in block.batches.iter().filter(|named| !self.is_liar(named.lane)) {
            let (is_true, lane) = (!self.waste.invented.contains(&named.hash), named.lane);
            require!(is_true, Soundness, "block {height} names a batch that {lane} never sent")?;
        }
        require!(
            forged <= MAX_FORGED_CONTROLS,
            Soundness,
            "an honest leader names {forged} forged control messages at height {height}"
        )
    }
}
