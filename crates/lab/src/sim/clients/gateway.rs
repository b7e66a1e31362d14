//! A payer that keeps no state, as protocol version 5 allows, for a lasting account and a dated one.
//!
//! It never learns what it has paid. It signs its invoices again for ever, changes and cancels some, and
//! sends old bytes anew. Its callers' clocks are often wrong.

use std::collections::{BTreeSet, VecDeque};

use keyturn_chain::{
    AccountKind, Action, Amount, Details, Life, Memo, Order, Payment, Reference, Transfer,
};
use keyturn_crypto::Suite;

use super::owners::{Person, sole};
use crate::sim::Simulation;

/// The owner of its lasting account.
const LASTING: usize = 0;
/// The signed orders that may still be sent.
const KEPT_ORDERS: usize = 32;

#[derive(Default)]
pub struct Gateway {
    /// The owner of its dated account, which may not be open yet.
    dated: Option<usize>,
    /// Each with the owner that is to pay it.
    invoices: Vec<(usize, Payment)>,
    signed: VecDeque<Transfer>,
    /// The references that it has signed for different payments.
    pub contested: BTreeSet<Reference>,
}

impl Simulation {
    /// From now on the gateway pays whenever clients do.
    pub fn keep_gateway(&mut self) {
        self.clients.gateway = Some(Gateway::default());
    }

    pub(super) fn tend_gateway(&mut self) {
        let may_pay = self.clients.percent > 0;
        let Some(mut gateway) = self.clients.gateway.take_if(|_| may_pay) else { return };
        if self.clients.rng.percent(4) {
            let old = self.clients.rng.choose(&gateway.signed).cloned();
            old.into_iter().for_each(|old| self.send_to_any(old));
        }
        if self.clients.rng.percent(15) {
            let (owner, mut order) = self.draw_gateway_order(&mut gateway);
            let (rng, window) = (&mut self.clients.rng, self.genesis.window_blocks);
            if rng.percent(40) {
                let life = rng.one_of([window, 3 * window, Order::LONG_WINDOWS * window + 2]);
                (order.life, order.last_valid) = (Life::Long, self.judge.height() + life);
            }
            let transfer = self.sign_order(owner, order);
            gateway.signed.push_front(transfer.clone());
            gateway.signed.truncate(KEPT_ORDERS);
            self.send_to_any(transfer);
        }
        self.clients.gateway = Some(gateway);
    }

    fn draw_gateway_order(&mut self, gateway: &mut Gateway) -> (usize, Order) {
        let dated = *gateway.dated.get_or_insert_with(|| {
            let keys = sole(&self.new_signer(Suite::HYBRID));
            self.clients.owners.push(Person::of_kind(AccountKind::Dated, keys));
            self.clients.owners.len() - 1
        });
        let is_open = self.judge.books.keys_of(&self.clients.owners[dated].account).is_some();
        let rng = &mut self.clients.rng;
        let owner = if is_open && rng.percent(60) { dated } else { LASTING };
        let last_valid = self.judge.height() + rng.number(1..=self.genesis.window_blocks);
        let (sender, fresh) = (self.clients.owners[owner].account, Reference(rng.bytes()));
        if !is_open && rng.percent(50) {
            let keys = self.clients.owners[dated].first_keys.clone();
            let open = Action::Open {
                keys,
                amount: Amount(rng.number(0..=200)),
                kind: AccountKind::Dated,
                asset: None,
            };
            return (owner, Order::new(sender, fresh, last_valid, open));
        } else if owner == dated && rng.percent(3) {
            let keys = sole(&self.new_signer(Suite::HYBRID));
            return (
                owner,
                Order::new(sender, fresh, last_valid, self.rekeying(owner, fresh, keys)),
            );
        }
        let members = rng.one_of([1, 1, 2, 5]);
        let payments = Vec::from_iter((0..members).map(|_| self.draw_invoice(owner, gateway)));
        let mut order = Order::bulk(sender, last_valid, &payments).expect("it has members");
        if self.clients.rng.percent(10) {
            gateway.contested.insert(order.reference);
            order.action = Action::Cancel;
        }
        (owner, order)
    }

    /// A new invoice of `owner`, or one of any age, perhaps with another amount.
    fn draw_invoice(&mut self, owner: usize, gateway: &mut Gateway) -> Payment {
        let rng = &mut self.clients.rng;
        let own = gateway.invoices.iter().filter(|(payer, _)| *payer == owner);
        if let Some((_, old)) = rng.choose(own).filter(|_| rng.percent(50)) {
            let is_changed = rng.percent(15);
            gateway.contested.extend(is_changed.then_some(old.reference));
            return Payment { amount: Amount(old.amount.0 + u64::from(is_changed)), ..old.clone() };
        }
        let window_ms = self.genesis.window_blocks * u64::from(self.genesis.block_ms);
        let error_ms = rng.one_of([0, 500, window_ms / 3, 2 * window_ms]);
        let clock_ms =
            self.judge.state.time_ms().saturating_add(rng.number(0..=2 * error_ms)) - error_ms;
        let created = ((owner != LASTING) != rng.percent(4)).then_some(clock_ms);
        let memo = &[b'm'; Memo::MAX_BYTES][..rng.one_of([0, 0, 9, Memo::MAX_BYTES])];
        let details = Details { created, memo: Memo::new(memo).expect("it is short enough") };
        let receiver = rng.choose(&self.clients.owners).expect("genesis has accounts").account;
        let invoice = Payment {
            reference: Reference(rng.bytes()),
            receiver,
            amount: Amount(rng.number(0..=9)),
            details,
        };
        gateway.invoices.push((owner, invoice.clone()));
        invoice
    }
}
