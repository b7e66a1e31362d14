//! What liars do to keep honest validators from leading, and their clients off the chain.
//!
//! The stories of P7 name no message. All that they assume of the protocol is in this file.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::control::{Control, ProposalId, Request};
use keyturn_chain::{
    AccountId, Action, Ballot, Body, Height, Order, Reference, Round, Statement, Transfer, Vote,
};
use keyturn_crypto::{Hash, Keys, Signatures};
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::Limits;
use keyturn_protocol::{BatchRef, Block, Consensus, Item, Message, Proposal, Task};

use super::Tactic;
use super::garbage::{Garbage, Spammer};
use crate::sim::{Group, Simulation, wire_length};

/// Late enough that the signer seems slow, and too early for anyone to replace the relay.
const RELAY_DELAY: Duration = Duration::from_millis(100);
/// As many batches as peers keep of one lane, but for one.
const SMALL_BATCHES: usize = 15;

impl Simulation {
    /// What `liar` sends of its own accord, once a height.
    pub(in crate::sim) fn shut_out(&mut self, liar: usize) {
        if self.uses(liar, Tactic::FillBlocks) {
            let transfers = self.block_of_bulks(self.limits().batch());
            self.send_batch(liar, Bundle { controls: Vec::new(), transfers });
        }
        if self.uses(liar, Tactic::FloodControls) {
            (0..SMALL_BATCHES).for_each(|_| self.send_unsigned_control(liar));
        }
    }

    /// Returns whether `message` has been sent in a way of its own.
    pub(super) fn relay_late(&mut self, from: usize, to: Group, message: &Message) -> bool {
        let Message::Consensus(Consensus::Relayed(votes)) = message else { return false };
        if !self.uses(from, Tactic::Slander) {
            return false;
        }
        let (own, honest): (Vec<_>, Vec<_>) =
            votes.iter().cloned().partition(|item| self.judge.is_liar(item.origin()));
        let [own, honest] =
            [own, honest].map(|votes| Message::Consensus(Consensus::Relayed(Arc::new(votes))));
        self.transmit(from, to, &own);
        self.after(RELAY_DELAY, move |world| world.transmit(from, to, &honest));
        true
    }

    /// Whether a liar keeps `message` from its own node.
    pub(super) fn ignores(&self, liar: usize, message: &Consensus) -> bool {
        matches!(message, Consensus::Forward(_)) && self.uses(liar, Tactic::Censor)
    }

    pub(in crate::sim) fn empty_own_block(&self, machine: usize, task: &mut Task) {
        if let Task::Build { candidates, .. } = task
            && self.uses(machine, Tactic::Censor)
        {
            candidates.clear();
        }
    }

    /// Fills the lane of `liar` with rekeys of accounts that do not exist. They look dear, but are
    /// dropped unverified, so nobody is blamed for them.
    pub fn stuff_lane(&mut self, liar: usize) {
        for _ in 0..3 {
            let bundle = self.stuffing();
            self.send_batch(liar, bundle);
        }
    }

    /// As a relay, `liar` brings such batches in the names of the honest lanes.
    pub fn stuff_relayed_lanes(&mut self, liar: usize) {
        for lane in self.honest() {
            let (lane, open) = (self.machines[lane].validator, self.height().next());
            let invent = |_| Item::Batch(Batch::new(lane, open, self.stuffing()).into());
            let items = Vec::from_iter((0..3).map(invent));
            self.tell_honest(liar, Consensus::Relayed(items.into()));
        }
    }

    fn stuffing(&mut self) -> Bundle {
        let action = Action::Rekey { keys: Keys::default().into(), proof: Signatures::default() };
        let (sender, reference) = (AccountId(self.rng.bytes()), Reference([0; 16]));
        let order = Order::new(sender, reference, self.height().next(), action);
        let transfer = Transfer { order, signatures: Signatures::default() };
        let count = (self.limits().batch() - 64) / wire_length(&transfer);
        Bundle { controls: Vec::new(), transfers: vec![transfer; count] }
    }

    /// Fills the lane of `liar` with payments from the account of `owner` that are wrongly signed.
    pub fn forge_payments_of(&mut self, liar: usize, owner: usize) {
        let accounts = [self.clients.accounts().nth(owner).expect("the owner exists")];
        let author = self.author_at(liar).expect("the liar holds its keys");
        let (network, state, bytes) = (author.network, &self.judge.state, self.limits().batch());
        let last_valid = state.height() + 10;
        let spammer = Spammer { network, state, author, accounts: &accounts, last_valid };
        let bundle = spammer.bundle(Garbage::ForgedTransfers, bytes - 64, &mut self.rng);
        self.send_batch(liar, bundle);
    }

    /// Has `liar` send the longest proposal that peers take, unsigned, whether or not it leads.
    pub fn propose_junk(&mut self, liar: usize, height: Height, round: Round) {
        let (signer, hash) = (self.machines[liar].validator, Hash::default());
        let batches = vec![BatchRef { lane: signer, bytes: 0, hash }; Limits::BATCHES];
        let (header, contents) = (self.header_at(Height(1)).clone(), Body::default().contents());
        let ballot = Ballot::Propose { block: hash, prepared: None };
        let (statement, signatures) = (Statement { height, round, ballot }, Signatures::default());
        let (vote, block) =
            (Vote { signer, statement, signatures }, Arc::new(Block { header, contents, batches }));
        self.tell_honest(liar, Consensus::Proposal(Proposal { vote, block, late_us: 0 }));
    }

    /// Has `liar` send a batch with one control message of the cheapest kind.
    pub fn send_unsigned_control(&mut self, liar: usize) {
        let control = Control {
            validator: self.machines[liar].validator,
            sequence: u64::MAX,
            suite: self.judge.committee().suite,
            request: Request::Cancel(ProposalId(self.rng.bytes())),
            signatures: Signatures::default(),
        };
        self.send_batch(liar, Bundle { controls: vec![control], transfers: Vec::new() });
    }

    fn limits(&self) -> Limits {
        let settings = self.judge.state.governance().block_settings();
        Limits::new(settings.max_block_bytes, self.judge.committee())
    }

    fn send_batch(&mut self, liar: usize, bundle: Bundle) {
        let batch = Batch::new(self.machines[liar].validator, self.height().next(), bundle);
        self.transmit(
            liar,
            !Group::from(liar),
            &Message::Consensus(Consensus::Batch(batch.into())),
        );
    }

    fn tell_honest(&mut self, liar: usize, message: Consensus) {
        self.transmit(liar, self.honest(), &Message::Consensus(message));
    }
}
