//! A faulty validator in a timed run. It votes like any other, and also sends garbage at no cost.

use std::sync::Arc;

use keyturn_chain::ValidatorId;
use keyturn_chain::control::Author;
use keyturn_ledger::{Batch, State};
use keyturn_mempool::Limits;
use keyturn_protocol::wiring::Mail;
use keyturn_protocol::{Consensus, Message, Outgoing, To};

use super::Node;
use crate::sim::costs;
use crate::sim::liar::garbage::{Garbage, Spammer};
use crate::sim::timed::Trouble;

/// What a throttled validator can send for a block, and still have its votes read in time.
const THROTTLED_BYTES: usize = 400_000;

impl Node<'_> {
    pub(super) fn garbage(&self) -> Option<Garbage> {
        self.stage.troubles(self.me, self.now).find_map(|trouble| match trouble {
            Trouble::Spam(garbage) => Some(garbage),
            _ => None,
        })
    }

    /// Floods the height after `state` with as much as peers read, all at once. When it is throttled
    /// it sends only the batch that is short enough to go into a block.
    pub(super) fn spam(&mut self, state: &State) {
        let Some(garbage) = self.garbage() else { return };
        let (stage, validator, committee) =
            (self.stage, ValidatorId(self.me as u32), state.committee());
        let keys = &committee.member(validator).expect("no validator leaves").keys;
        let signer = stage.keyrings[self.me].signer(keys).expect("it holds all its keys");
        let (network, suite) = (stage.genesis.hash(), committee.suite);
        let sequence = state.governance().sequence(validator);
        let author = Author { network, validator, sequence, suite, signer };
        let (accounts, last_valid) = (&stage.account_ids, state.height() + 10);
        let spammer = Spammer { network, state, author, accounts, last_valid };
        let (limits, height) =
            (Limits::new(stage.genesis.max_block_bytes, committee), state.height().next());
        let lies = if self.wire.is_throttled() {
            let bytes = garbage.sneaking_bytes().min(THROTTLED_BYTES);
            let bundle = spammer.bundle(garbage, bytes, &mut self.rng);
            vec![Consensus::Batch(Arc::new(Batch::new(validator, height, bundle)))]
        } else {
            // Its peers have the same last block, and so the same ration.
            let block_time = state.governance().block_settings().block_time().as_secs_f64();
            let ration = self.live().replica.ration();
            let most_bytes = ration.map_or(usize::MAX, |rate| (rate as f64 * block_time) as usize);
            spammer.flood(garbage, limits, most_bytes, &mut self.rng).at(height).into()
        };
        costs::take_charges();
        let to = To::Validators { first: None };
        let outgoing = |message| Outgoing { to, message: Message::Consensus(message) };
        self.post(Mail::Send(lies.into_iter().map(outgoing).collect()));
    }
}
