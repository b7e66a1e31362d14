//! Clients that pay and retry, and the nodes' admissions at which they wait.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{AccountId, Action, Amount, Height, Order, Outcome, Reference, Transfer};
use keyturn_crypto::Signer;
use keyturn_ledger::Bundle;
use keyturn_protocol::executor::Committed;
use keyturn_protocol::{Input, REOFFER_BLOCKS};
use keyturn_storage::{ChainReader, Extent, Proofs};

use super::judge::{Verdict, require};
use super::setup::{BALANCE, Founding};
use super::{Group, Simulation};

/// How long a client waits at one node before it tries another.
const PATIENCE: Duration = Duration::from_secs(3);

pub struct Clients {
    owners: Vec<(AccountId, Signer)>,
    /// The chance of a new payment at each tick.
    pub percent: u64,
    waiting: Vec<Payment>,
    /// What clients were told.
    pub acknowledged: Vec<(Reference, Height, Outcome)>,
    /// The payments whose last attempt expired with no outcome, by the height of their first.
    pub expired: Vec<Height>,
}

struct Payment {
    owner: usize,
    first_signed: Height,
    transfer: Transfer,
    retry_at: Duration,
    admissions: Vec<Admission>,
}

/// A process that holds a waiter for a payment, and its height when it last offered it.
struct Admission {
    machine: usize,
    life: u64,
    offered: Height,
}

impl Clients {
    pub fn new(founding: &Founding) -> Self {
        let owner = |signer: &Signer| (AccountId::of(&signer.keys()), signer.clone());
        Self {
            owners: founding.accounts.iter().map(owner).collect(),
            percent: 0,
            waiting: Vec::new(),
            acknowledged: Vec::new(),
            expired: Vec::new(),
        }
    }

    pub fn are_done(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn any_account(&self) -> AccountId {
        self.owners[0].0
    }
}

impl Simulation {
    /// Starts a payment at `machine`. Its client retries elsewhere until it has an outcome.
    pub fn pay_at(&mut self, machine: usize) -> Reference {
        let owner = self.rng.index(self.clients.owners.len());
        let receiver = match self.rng.choose(&self.clients.owners) {
            Some((known, _)) if self.rng.percent(97) => *known,
            _ => AccountId(self.rng.bytes()),
        };
        let (reference, first_signed) = (Reference(self.rng.bytes()), self.judge.height());
        let order = Order {
            sender: self.clients.owners[owner].0,
            reference,
            last_valid: first_signed + self.rng.number(1..=self.genesis.window_blocks),
            action: Action::Pay { receiver, amount: Amount(self.rng.number(0..=BALANCE.0 / 2)) },
        };
        let transfer = self.sign_order(owner, order);
        let mut payment =
            Payment { owner, first_signed, transfer, retry_at: self.now, admissions: Vec::new() };
        self.submit(&mut payment, machine);
        self.clients.waiting.push(payment);
        reference
    }

    fn sign_order(&mut self, owner: usize, order: Order) -> Transfer {
        self.judge.books.authorize(&order);
        order.sign(self.judge.network(), &self.clients.owners[owner].1)
    }

    fn serving(&self) -> Group {
        self.machines_that(|it| it.running().is_some_and(|process| process.status.caught_up))
    }

    pub(super) fn tend_clients(&mut self) {
        if self.rng.percent(self.clients.percent)
            && let Some(machine) = self.rng.choose(self.serving())
        {
            self.pay_at(machine);
        }
        let mut waiting = std::mem::take(&mut self.clients.waiting);
        waiting.retain_mut(|payment| self.now < payment.retry_at || self.retry(payment));
        self.clients.waiting = waiting;
    }

    /// Returns whether the payment still waits.
    fn retry(&mut self, payment: &mut Payment) -> bool {
        let order = &payment.transfer.order;
        let last_chance = payment.first_signed + self.genesis.window_blocks;
        let outcome = self.judge.books.outcome_of(&order.reference);
        if self.judge.height() >= last_chance {
            self.clients.expired.extend(outcome.is_none().then_some(payment.first_signed));
            return false;
        }
        // Nothing is promised to a client that only ever tries liars.
        let has_tried =
            payment.admissions.iter().any(|admission| self.machines[admission.machine].is_honest());
        let nodes = if has_tried { self.serving() } else { self.serving() & self.honest() };
        let Some(machine) = self.rng.choose(nodes) else { return true };
        if order.last_valid < last_chance {
            let order = Order { last_valid: last_chance, ..order.clone() };
            payment.transfer = self.sign_order(payment.owner, order);
        }
        // A node that has the outcome would not offer the repeat, but a stale or lying one does.
        self.submit(payment, machine);
        let known = self.process(machine).map(|process| process.height);
        outcome.is_none_or(|(height, _)| Some(height) > known)
    }

    fn submit(&mut self, payment: &mut Payment, machine: usize) {
        payment.retry_at = self.now + PATIENCE;
        let Some(process) = self.process(machine) else { return };
        payment.admissions.retain(|admission| admission.machine != machine);
        payment.admissions.push(Admission { machine, life: process.life, offered: process.height });
        self.offer_transfers(machine, vec![payment.transfer.clone()], false);
    }

    fn offer_transfers(&mut self, machine: usize, transfers: Vec<Transfer>, again: bool) {
        let bundle = Bundle { controls: Vec::new(), transfers };
        self.tell_replica(machine, Input::Offer { bundle, again });
    }

    /// admission of `machine` answers the waiters whose payments are in `block`, and offers again
    /// what has waited too long.
    pub(super) fn acknowledge(&mut self, machine: usize, block: &Committed) {
        let (height, life) = (block.header.height, self.process(machine).map(|it| it.life));
        let (mut overdue, mut answered) = (Vec::new(), Vec::new());
        for payment in &mut self.clients.waiting {
            let is_here = |admission: &&mut Admission| {
                admission.machine == machine && Some(admission.life) == life
            };
            let Some(admission) = payment.admissions.iter_mut().find(is_here) else { continue };
            let reference = payment.transfer.order.reference;
            let mut transfers = block.body.transfers.iter();
            if let Some((_, outcome)) = transfers.find(|(it, _)| it.order.reference == reference) {
                answered.push((reference, height, *outcome));
            } else if height >= admission.offered + REOFFER_BLOCKS {
                admission.offered = height;
                overdue.push(payment.transfer.clone());
            }
        }
        for answer @ (reference, ..) in answered {
            self.clients.acknowledged.push(answer);
            // The answer is sometimes lost on its way, and then the client pays again.
            if self.rng.percent(85) {
                self.clients.waiting.retain(|it| it.transfer.order.reference != reference);
            }
        }
        if !overdue.is_empty() {
            self.offer_transfers(machine, overdue, true);
        }
    }

    /// The check of P2: where the disk of `machine` has bodies, it has what clients were told.
    pub(super) fn check_acknowledgements(&self, machine: usize) -> Verdict {
        let chain = &self.machines[machine].disk.chain;
        let Extent { bodies_from, bodies_end, .. } = chain.extent();
        let held = (bodies_from.0..bodies_end.0).map(Height).flat_map(|height| {
            let transfers = chain.body(height).into_iter().flatten().flat_map(|it| it.transfers);
            transfers.map(move |(it, outcome)| (it.order.reference, (height, outcome)))
        });
        let held: BTreeMap<_, _> = held.collect();
        self.clients.acknowledged.iter().try_for_each(|&(reference, height, outcome)| {
            let is_kept = !(bodies_from..bodies_end).contains(&height)
                || held.get(&reference) == Some(&(height, outcome));
            require!(is_kept, Durability, "m{machine} lacks {reference}, acknowledged at {height}")
        })
    }
}
