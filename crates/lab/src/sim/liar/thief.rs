//! Attacks on the signatures of holders.
//!
//! The thief has the secrets of one holder fewer than an account needs, and of all its former ones.
//! From a frozen account it also takes every holder that the forger can sign for.

use keyturn_chain::{Action, Amount, Life, Order, Reference, Transfer};
use keyturn_crypto::{Digest, Joint, Owner, Signatures, Signer};

use crate::sim::Simulation;
use crate::sim::world::trace;

/// A holder's number, and then its signatures.
type Part = Vec<u8>;

impl Simulation {
    /// Now and then tries to pay itself from someone's account, by a short order or a long one.
    pub(in crate::sim) fn tend_thief(&mut self) {
        if self.clients.percent == 0 || !self.clients.rng.percent(self.clients.joint_percent / 10) {
            return;
        }
        let open =
            self.clients.accounts().filter_map(|it| Some((it, self.judge.books.keys_of(&it)?)));
        let mut open: Vec<_> = open.map(|(account, keys)| (account, keys.clone())).collect();
        open = self.clients.rng.shuffled(open);
        if self.clients.rng.percent(70) {
            open.sort_by_key(|(account, keys)| (keys.sole().is_some(), !self.is_frozen(account)));
        }
        let (rng, (sender, keys)) = (&mut self.clients.rng, open.swap_remove(0));
        let order = Order {
            sender,
            reference: Reference(rng.bytes()),
            last_valid: self.judge.height() + self.genesis.window_blocks / 2,
            life: if rng.percent(50) { Life::Long } else { Life::Window },
            details: Default::default(),
            action: Action::Pay { receiver: sender, amount: Amount(1) },
        };
        let former = self.judge.books.former_keys_of(&sender).filter(|_| rng.percent(20)).cloned();
        let parts = match former {
            Some(former) => self.parts_of(0..former.threshold(), (&former, &former), &order),
            None => self.stolen_parts(&keys, &order),
        };
        trace!(self, Messages, "the thief sends {order:?}");
        self.slip_in(Transfer { order, signatures: Signatures(parts.concat().into()) });
    }

    fn stolen_parts(&mut self, keys: &Owner, order: &Order) -> Vec<Part> {
        let needed = keys.threshold();
        let mut holders = self.clients.rng.shuffled(0..keys.holders().len());
        let is_forged =
            |at: &usize| self.is_forger_at_work() && self.can_forge(&keys.holders()[*at]);
        holders.sort_by_key(|at| !is_forged(at));
        // With a forger about, no freeze is ever lifted.
        let has_enough = self.is_frozen(&order.sender) && is_forged(&holders[0]);
        holders.truncate(needed);
        holders.sort_unstable();
        if has_enough {
            self.clients.thefts_in_freeze += u64::from(keys.sole().is_none());
            return self.parts_of(holders, (keys, keys), order);
        }
        let lacking = self.clients.rng.index(needed);
        let mut parts = self.parts_of(holders.iter().copied(), (keys, keys), order);
        match self.clients.rng.index(4) {
            0 => drop(parts.remove(lacking)),
            1 if needed > 1 => parts[lacking] = parts[(lacking + 1) % needed].clone(),
            2 => {
                // The holders did approve this order, but for an account with another policy.
                let other = self.policy_like(keys);
                parts = self.parts_of(holders, (keys, &other), order);
            }
            _ => {
                let suite = keys.holders()[holders[lacking]].suite().expect("a holder has keys");
                let impostor = self.new_holder(suite);
                parts[lacking] = self.part(holders[lacking], &impostor, keys, order);
            }
        }
        parts
    }

    /// Another policy that has all the holders of `keys`.
    fn policy_like(&mut self, keys: &Owner) -> Owner {
        let mut holders = keys.holders().to_vec();
        if let Some(suite) = keys.sole().and_then(|keys| keys.suite()) {
            holders.push(self.new_holder(suite).keys());
        }
        let threshold = keys.threshold() % holders.len() + 1;
        Joint::new(threshold as u8, holders).expect("the policy is sound").into()
    }

    /// Now and then races `genuine` with the same order under other signatures. Only those of a sole
    /// holder on the digest are valid, and only from the version that has them.
    pub(in crate::sim) fn race(&mut self, genuine: &Transfer) {
        if !self.clients.rng.percent(self.clients.joint_percent / 8) {
            return;
        }
        let Some(keys) = &self.judge.books.signer_of(&genuine.order).cloned() else { return };
        let (order, needed) = (genuine.order.clone(), keys.threshold());
        let mut parts =
            self.parts_of(0..keys.holders().len().min(needed + 1), (keys, keys), &order);
        let (has_surplus, rng) = (parts.len() > needed, &mut self.clients.rng);
        if !(has_surplus && rng.percent(30)) {
            parts.truncate(needed);
            match rng.index(2) {
                0 => parts.reverse(),
                _ => parts[rng.index(needed)][1] ^= 1,
            }
        }
        self.slip_in(Transfer { order, signatures: Signatures(parts.concat().into()) });
    }

    /// The true parts of these holders of `keys`, as they would sign for the policy `named`.
    fn parts_of(
        &self,
        holders: impl IntoIterator<Item = usize>,
        (keys, named): (&Owner, &Owner),
        order: &Order,
    ) -> Vec<Part> {
        let part =
            |at| self.part(at, &self.holder_of(&order.sender, &keys.holders()[at]), named, order);
        holders.into_iter().map(part).collect()
    }

    fn part(&self, number: usize, holder: &Signer, named: &Owner, order: &Order) -> Part {
        let signatures = holder.sign(self.judge.network(), &Digest::new(named, order));
        [&[number as u8], &signatures.0[..]].concat()
    }

    /// Gives `transfer` to a liar, who checks nothing, or to any node.
    fn slip_in(&mut self, transfer: Transfer) {
        let (serving, liars) = (self.serving(), self.liars());
        let liar =
            self.clients.rng.choose(serving & liars).filter(|_| self.clients.rng.percent(60));
        if let Some(machine) = liar.or_else(|| self.clients.rng.choose(serving)) {
            self.hand_in(machine, transfer, liar.is_some());
        }
    }
}
