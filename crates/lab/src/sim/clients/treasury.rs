//! One account whose wallet forgets which invoices it has paid.
//!
//! It signs any invoice again, as a short or a long order. What it has signed is sent late, out of
//! order and for ever. So only the chain's rules keep an invoice from being paid twice.

use std::collections::VecDeque;

use keyturn_chain::{AccountId, Amount, Height, Life, Order, Payment, Reference, Transfer};
use keyturn_crypto::{Hash, Owner};

use crate::sim::Simulation;
use crate::sim::judge::require;
use crate::sim::setup::ACCOUNTS;
use crate::sim::world::trace;

/// The owner whose account it is. Its other orders are those of a second machine.
pub const TREASURER: usize = ACCOUNTS - 1;
/// The signed orders that may still be sent.
const KEPT_ORDERS: usize = 24;

#[derive(Default)]
pub struct Treasury {
    invoices: Vec<Payment>,
    /// The last height at which a node proved the account.
    proved: Height,
    /// With the keys that have signed.
    signed: VecDeque<(Transfer, Owner)>,
    /// The holders take until this height to sign a row, and the wallet waits for them.
    signing_until: Height,
    /// The height at which the order whose turn it is was last sent.
    sent_at: Height,
    /// Whether some long order has its turn, and so must get its outcome.
    pub is_waiting: bool,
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
        let books = &self.judge.books;
        order.life == Life::Long
            && order.references().any(|it| books.outcome_of(&it).is_none())
            && books.keys_of(&order.sender) == Some(keys)
            && order.last_valid > self.judge.height()
            && !self.is_frozen(&order.sender)
    }

    pub(super) fn send_to_any(&mut self, transfer: Transfer) {
        let serving = self.serving();
        if let Some(machine) = self.clients.rng.choose(serving) {
            trace!(self, Messages, "m{machine} is given {:?}", transfer.order);
            // A node that is behind would offer a repeat too.
            let is_stale = self.process(machine).is_some() && self.clients.rng.percent(20);
            self.hand_in(machine, transfer, is_stale || !self.machines[machine].is_honest());
        }
    }

    fn pay_invoices(&mut self, treasury: &mut Treasury) {
        let (sender, window) = (self.clients.owners[TREASURER].account, self.genesis.window_blocks);
        let keys = self.judge.books.keys_of(&sender).expect("genesis has the account").clone();
        if self.clients.rng.percent(85) {
            self.prove(sender, treasury);
        }
        let (rng, proved) = (&mut self.clients.rng, treasury.proved);
        for _ in 0..rng.index(4) {
            let receiver = self.clients.owners[rng.index(ACCOUNTS)].account;
            let (reference, amount) = (Reference(rng.bytes()), Amount(rng.number(0..=9)));
            treasury.invoices.push(Payment::new(reference, receiver, amount));
        }
        let mut invoices = rng.shuffled(treasury.invoices.iter().cloned());
        invoices.truncate(1 + rng.index(6));

        if rng.percent(30) {
            let last_valid = proved + rng.number(1..=window);
            for invoice in invoices.into_iter().take(2) {
                let transfer = self.sign_order(TREASURER, invoice.order(sender, last_valid));
                treasury.signed.push_back((transfer.clone(), keys.clone()));
                self.send_to_any(transfer);
            }
        } else {
            let life = rng.one_of([window / 2, 3 * window / 2, Order::LONG_WINDOWS * window]);
            let (last_valid, bulks) = (proved + life, invoices.chunks(1 + rng.index(3)));
            let mut row: Vec<_> =
                bulks.flat_map(|it| Order::bulk(sender, last_valid, it)).collect();
            treasury.signing_until = proved + if rng.percent(5) { window + 2 } else { 0 };
            if rng.percent(15) && self.wants_joint() {
                let (reference, keys) = (self.clients.rng.bytes(), self.draw_joint(TREASURER));
                let reference = Reference(reference);
                let action = self.rekeying(TREASURER, reference, keys);
                row.push(Order::new(sender, reference, last_valid, action));
            }
            for mut order in row {
                // Some are drafts of protocol version 4, which must stay void.
                let is_old = self.clients.rng.percent(5);
                order.life = if is_old { Life::after(Some(Hash::default())) } else { Life::Long };
                treasury.signed.push_back((self.sign_order(TREASURER, order), keys.clone()));
            }
        }
        treasury.signed.drain(..treasury.signed.len().saturating_sub(KEPT_ORDERS));
    }

    fn prove(&mut self, account: AccountId, treasury: &mut Treasury) {
        let Some((header, _)) = self.judge.block(self.judge.height()) else { return };
        let proof = self.judge.state.prove_account(&account).expect("genesis has the account");
        let (height, is_valid) = (header.height, proof.check(header).is_ok());
        treasury.proved = height;
        self.check(require!(is_valid, Money, "the proof of {account} at {height} does not hold"));
    }
}
