//! The payments of the trial of P7: those that must get in, and those that are to crowd them out.

use std::time::Duration;

use keyturn_api::ErrorCode;
use keyturn_chain::{Action, Amount, Order, Reference, Transfer};

use crate::sim::judge::Accepted;
use crate::sim::machine::Thread;
use crate::sim::{Simulation, wire_length};

const RESEND_AFTER: Duration = Duration::from_millis(100);

impl Simulation {
    /// Gives `machine` a payment that its client sends again only if a node tells it to.
    pub fn pay_once_at(&mut self, machine: usize) -> Reference {
        let owner = self.draw_owner();
        let order = self.empty_payment(owner);
        let Order { reference, last_valid, .. } = order;
        self.judge.accepted(Accepted::Transfer { reference, last_valid });
        let transfer = self.sign_order(owner, order);
        self.queue(machine, Thread::Api, |queues| queues.submitted.push(transfer));
        reference
    }

    /// A node has answered `transfer` with an error. The judge goes on counting while it is resent.
    pub(super) fn follow_advice(&mut self, transfer: &Transfer, code: ErrorCode) {
        if !self.judge.awaits(transfer.order.reference) {
            return;
        } else if code == ErrorCode::Frozen {
            return self.judge.refused(transfer.order.reference);
        }
        self.judge.inclusion.iter_mut().for_each(|inclusion| inclusion.resends += 1);
        let transfer = transfer.clone();
        self.after(RESEND_AFTER, move |world| {
            if let Some(machine) = world.rng.choose(world.honest() & world.voters()) {
                world.queue(machine, Thread::Api, |queues| queues.submitted.push(transfer));
            }
        });
    }

    /// As many valid bulks as fit in `bytes`.
    pub(in crate::sim) fn block_of_bulks(&mut self, mut bytes: usize) -> Vec<Transfer> {
        let (owner, mut bulks) = (self.draw_owner(), Vec::new());
        loop {
            let orders = Vec::from_iter((0..Order::MAX_MEMBERS).map(|_| self.empty_payment(owner)));
            let payments: Vec<_> = orders.iter().filter_map(Order::payment).collect();
            let bulk = Order::bulk(orders[0].sender, orders[0].last_valid, &payments);
            let bulk = self.sign_order(owner, bulk.expect("it has members"));
            // A batch has a few bytes of its own.
            let Some(left) = bytes.checked_sub(wire_length(&bulk) + 64) else { break };
            bytes = left;
            bulks.push(bulk);
        }
        bulks
    }

    fn empty_payment(&mut self, owner: usize) -> Order {
        let (sender, reference) = (self.clients.owners[owner].account, Reference(self.rng.bytes()));
        // A node that is a block or two behind must not find it too far ahead.
        let last_valid = self.judge.height() + (self.genesis.window_blocks - 2);
        let action = Action::Pay { receiver: sender, amount: Amount(0) };
        Order::new(sender, reference, last_valid, action)
    }
}
