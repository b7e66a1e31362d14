//! One account whose invoices are paid as the specification tells a wallet to.
//!
//! Its wallet never asks the judge whether an invoice is paid. It is restored from old backups, is
//! shown stale proofs, and signs an invoice again whenever its record lacks it. What it has signed is
//! sent late, out of order and for ever. So only the rules keep an invoice from being paid twice.
//!
//! Under protocol version 5 its record ends with the frozen one, so it signs later invoices for ever.

use std::collections::{BTreeSet, VecDeque};

use keyturn_chain::{
    AccountId, Amount, Height, Life, Order, Payment, Receipt, Reference, SentOrder, Transfer,
};
use keyturn_crypto::{Hash, Owner, ProtocolVersion, Rule};

use crate::sim::Simulation;
use crate::sim::judge::{Judge, require};
use crate::sim::setup::ACCOUNTS;
use crate::sim::world::trace;

/// The owner whose account it is. Its other orders are those of a second machine.
pub const TREASURER: usize = ACCOUNTS - 1;
/// The signed orders that may still be sent.
const KEPT_ORDERS: usize = 24;

#[derive(Default)]
pub struct Treasury {
    invoices: Vec<Payment>,
    record: Record,
    backups: Vec<Record>,
    /// The last height at which a node proved the account, and the hash of its sent record there.
    proved: (Height, Hash),
    /// The first height of protocol version 5, once such a proof has shown it.
    lasting_since: Option<Height>,
    /// With the keys that have signed.
    signed: VecDeque<(Transfer, Owner)>,
    /// The holders take until this height to sign a row, and the wallet waits for them.
    signing_until: Height,
    /// The height at which the order whose turn it is was last sent.
    sent_at: Height,
    /// Whether some long order has its turn, and so must get its outcome.
    pub is_waiting: bool,
}

/// A wallet's record of the account's own orders, from genesis on.
#[derive(Clone, Default)]
struct Record {
    through: Height,
    hash: Hash,
    references: BTreeSet<Reference>,
    /// What later receipts say. It counts only once it leads to a proved hash.
    receipts: Vec<SentOrder>,
}

impl Treasury {
    pub fn note_receipt(&mut self, receipt: &Receipt) {
        let order = &receipt.transfer.order;
        let sent = SentOrder {
            transfer: order.id(),
            reference: order.reference,
            outcome: receipt.outcome,
        };
        if receipt.header.height > self.record.through && !self.record.receipts.contains(&sent) {
            self.record.receipts.push(sent);
        }
    }
}

impl Simulation {
    /// From now on the last account of genesis pays invoices, whenever clients pay.
    pub fn keep_treasury(&mut self) {
        self.clients.treasury = Some(Treasury::default());
    }

    pub(super) fn tend_treasury(&mut self) {
        let Some(mut treasury) = self.clients.treasury.take() else { return };
        let (height, is_busy) = (self.judge.height(), self.clients.percent > 0);
        let next = treasury
            .signed
            .iter()
            .find(|(it, keys)| self.has_its_turn(&it.order, keys))
            .map(|(it, _)| it.clone());
        treasury.is_waiting = next.is_some();
        if height >= treasury.signing_until || !is_busy {
            if let Some(next) = next.filter(|_| height > treasury.sent_at) {
                treasury.sent_at = height;
                self.send_to_any(next);
            }
            if is_busy && self.clients.rng.percent(4) {
                let old = self.clients.rng.choose(&treasury.signed).cloned();
                old.into_iter().for_each(|(old, _)| self.send_to_any(old));
            }
            if is_busy && self.clients.rng.percent(if treasury.is_waiting { 3 } else { 12 }) {
                self.pay_invoices(&mut treasury);
            }
        }
        self.clients.treasury = Some(treasury);
    }

    /// Whether `order`, which `keys` have signed, is long and must get an outcome.
    fn has_its_turn(&self, order: &Order, keys: &Owner) -> bool {
        let Judge { books, sent, .. } = &self.judge;
        let is_due = match &order.life {
            Life::Window => false,
            Life::After(hash) => {
                self.judge.committee().version == ProtocolVersion::V4
                    && **hash == sent.hash_of(&order.sender)
            }
            Life::Long => {
                order.references().any(|it| books.outcome_of(&it).is_none())
                    && books.keys_of(&order.sender) == Some(keys)
            }
        };
        is_due && order.last_valid > self.judge.height() && !self.is_frozen(&order.sender)
    }

    pub(super) fn send_to_any(&mut self, transfer: Transfer) {
        let serving = self.serving();
        if let Some(machine) = self.clients.rng.choose(serving) {
            trace!(self, Messages, "m{machine} is given {:?}", transfer.order);
            // A node that is behind would offer a repeat too.
            let is_stale = self.process(machine).is_some_and(|it| {
                self.judge.committee_at(it.height).version.has(Rule::LastingReferences)
            }) && self.clients.rng.percent(20);
            self.hand_in(machine, transfer, is_stale || !self.machines[machine].is_honest());
        }
    }

    fn pay_invoices(&mut self, treasury: &mut Treasury) {
        let (sender, window) = (self.clients.owners[TREASURER].account, self.genesis.window_blocks);
        let keys = self.judge.books.keys_of(&sender).expect("genesis has the account").clone();
        if self.clients.rng.percent(85) {
            self.prove(sender, treasury);
        }
        let rng = &mut self.clients.rng;
        if rng.percent(25) {
            // Some backups have only the keys.
            let backup = rng.choose(&treasury.backups).filter(|_| rng.percent(70));
            treasury.record = backup.cloned().unwrap_or_default();
        }
        let through = treasury.lasting_since.map_or(treasury.proved.0, |since| since.back(1));
        if !self.complete(sender, &mut treasury.record, (through, treasury.proved.1)) {
            return;
        }
        treasury.backups.push(treasury.record.clone());

        let (rng, (proved, hash)) = (&mut self.clients.rng, treasury.proved);
        for _ in 0..rng.index(4) {
            let receiver = self.clients.owners[rng.index(ACCOUNTS)].account;
            // One of nothing is rejected, which voids the rest of its row.
            let (reference, amount) = (Reference(rng.bytes()), Amount(rng.number(0..=9)));
            treasury.invoices.push(Payment::new(reference, receiver, amount));
        }
        let is_unpaid =
            |invoice: &&Payment| !treasury.record.references.contains(&invoice.reference);
        let mut unpaid = rng.shuffled(treasury.invoices.iter().filter(is_unpaid).cloned());
        unpaid.truncate(1 + rng.index(6));

        let has_long_orders = self.judge.committee().version.has(Rule::LongOrders);
        if !rng.percent(if has_long_orders { 70 } else { 20 }) {
            let last_valid = proved + rng.number(1..=window);
            for invoice in unpaid.into_iter().take(2) {
                let transfer = self.sign_order(TREASURER, invoice.order(sender, last_valid));
                treasury.signed.push_back((transfer.clone(), keys.clone()));
                self.send_to_any(transfer);
            }
        } else {
            let life = rng.one_of([window / 2, 3 * window / 2, Order::LONG_WINDOWS * window]);
            let (last_valid, bulks) = (proved + life, unpaid.chunks(1 + rng.index(3)));
            let mut row: Vec<_> =
                bulks.flat_map(|it| Order::bulk(sender, last_valid, it)).collect();
            treasury.signing_until = proved + if rng.percent(5) { window + 2 } else { 0 };
            if rng.percent(15) && self.wants_joint() {
                let (reference, keys) = (self.clients.rng.bytes(), self.draw_joint(TREASURER));
                let reference = Reference(reference);
                let action = self.rekeying(TREASURER, reference, keys);
                row.push(Order::new(sender, reference, last_valid, action));
            }
            for mut order in Order::in_a_row(hash, row) {
                if treasury.lasting_since.is_some() {
                    order.life = Life::Long;
                }
                treasury.signed.push_back((self.sign_order(TREASURER, order), keys.clone()));
            }
        }
        treasury.signed.drain(..treasury.signed.len().saturating_sub(KEPT_ORDERS));
    }

    fn prove(&mut self, account: AccountId, treasury: &mut Treasury) {
        let Some((header, _)) = self.judge.block(self.judge.height()) else { return };
        let proof = self.judge.state.prove_account(&account).expect("genesis has the account");
        let (height, is_valid) = (header.height, proof.check(header).is_ok());
        treasury.proved = (height, proof.account.sent().hash);
        treasury.lasting_since = proof.state.log.map(|log| log.since);
        self.check(require!(is_valid, Money, "the proof of {account} at {height} does not hold"));
    }

    /// Brings `record` up to a proof of `account`, and says whether it could. The statement is needed
    /// only if the record lacks an order, and half of the time it is pruned.
    fn complete(
        &mut self,
        account: AccountId,
        record: &mut Record,
        (height, hash): (Height, Hash),
    ) -> bool {
        if height < record.through {
            return false;
        }
        let led_to = record.receipts.iter().fold(record.hash, |hash, it| it.hash_after(&hash));
        if led_to == hash {
            record.references.extend(record.receipts.iter().map(|sent| sent.reference));
        } else if self.clients.rng.percent(50) {
            let blocks =
                (record.through.0 + 1..=height.0).flat_map(|it| self.judge.block(Height(it)));
            let orders = blocks.flat_map(|(_, body)| &body.transfers).map(|(it, _)| &it.order);
            record
                .references
                .extend(orders.filter(|it| it.sender == account).map(|it| it.reference));
        } else {
            return false;
        }
        (record.through, record.hash, record.receipts) = (height, hash, Vec::new());
        true
    }
}
