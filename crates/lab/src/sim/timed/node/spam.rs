//! A faulty validator in a timed run. It votes like any other, and also sends garbage at no cost.

use std::sync::Arc;

use keyturn_chain::control::Author;
use keyturn_chain::{Round, ValidatorId};
use keyturn_ledger::{Batch, State};
use keyturn_protocol::{Consensus, Limits, Message, Outgoing, To};

use super::Node;
use crate::sim::costs;
use crate::sim::liar::garbage::{Garbage, Spammer, draft_of};
use crate::sim::timed::Trouble;

/// As often as the longest batch fits in a block of 150 validators.
const REPEATS: usize = 104;

impl Node<'_> {
    pub(super) fn garbage(&self) -> Option<Garbage> {
        self.stage.troubles(self.me, self.now).find_map(|trouble| match trouble {
            Trouble::Spam(garbage) => Some(garbage),
            _ => None,
        })
    }

    /// For the height after `state`: the longest batch and forward that peers take, a batch that
    /// is short enough to go into a block, and a draft of the long one. Once it is throttled it
    /// sends only the short one, which its peers still read in time.
    pub(super) fn spam(&mut self, state: &State) {
        let Some(garbage) = self.garbage() else { return };
        let (stage, validator, committee) =
            (self.stage, ValidatorId(self.me as u32), state.committee());
        let keys = &committee.member(validator).expect("no validator leaves").keys;
        let signer = stage.keyrings[self.me].signer(keys).expect("it holds all its keys");
        let (network, suite) = (stage.genesis.hash(), committee.suite);
        let sequence = state.governance().sequence(validator);
        let author = Author { network, validator, sequence, suite, signer };
        let spammer = Spammer { network, state, author, accounts: &stage.account_ids };
        let (limits, height) =
            (Limits::new(stage.genesis.max_block_bytes, committee), state.height().next());
        let is_throttled = self.wire.is_throttled();
        let mut bundle = |bytes| spammer.bundle(garbage, bytes, &mut self.rng);
        let mut batch = |bytes| Arc::new(Batch::new(validator, height, bundle(bytes)));
        let mut lies = vec![Consensus::Batch(batch(garbage.sneaking_bytes()))];
        if !is_throttled {
            let long = batch(2 * limits.share);
            let draft = draft_of(&long, Round(0), if height.0 % 2 == 0 { 1 } else { REPEATS });
            lies.extend([draft, Consensus::Batch(long), Consensus::Forward(bundle(limits.share))]);
        }
        costs::take_charges();
        let to = To::Validators { first: None };
        let outgoing = |message| Outgoing { to, message: Message::Consensus(message) };
        self.post(lies.into_iter().map(outgoing).collect(), Vec::new());
    }
}
