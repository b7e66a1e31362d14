//! Clients that pay and retry through the nodes' real admission.
//!
//! They keep the one rule that protects a payer, on the last valid height, and are otherwise as
//! awkward as can be: they put one payment in many bulks, also after it has its outcome.

mod banks;
mod gateway;
mod holders;
mod house;
mod owners;
mod treasury;
mod trial;

use std::rc::Rc;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use keyturn_api::{ErrorCode, LogProofs, Progress, Receipts};
use keyturn_chain::{AccountId, Action, Fate, Height, Order, Outcome, Reference, Transfer};
use keyturn_crypto::{Keys, ProtocolVersion, Suite};
use keyturn_ledger::Bundle;
use keyturn_protocol::Input;
use keyturn_storage::{ChainReader, Extent, Proofs};

use self::gateway::Gateway;
use self::house::House;
use self::owners::{Person, sole};
use self::treasury::Treasury;
use super::judge::{Verdict, require};
use super::machine::Thread;
use super::rng::SimRng;
use super::setup::Founding;
use super::world::trace;
use super::{Group, Seed, Simulation};

/// How long a client waits at one node before it tries another, in time and in blocks.
const PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_BLOCKS: u64 = 6;
/// The answered payments that may still turn up in a bulk.
const REMEMBERED: usize = 16;

pub struct Clients {
    owners: Vec<Person>,
    /// Decides all that clients and thieves do with versions 4 and 5. A run that has none of it is the same
    /// whatever is drawn here.
    pub rng: SimRng,
    /// The chance of a new payment at each tick.
    pub percent: u64,
    /// The chance that it is a change of keys or a new account.
    pub key_percent: u64,
    /// The chance that an attempt is a bulk, from version 3. A tenth as many come before that.
    pub bulk_percent: u64,
    /// The chance that new keys are a joint policy, from version 4. Thieves are busier with it too.
    pub joint_percent: u64,
    /// How often a thief had all the signatures that a frozen joint account needs.
    pub thefts_in_freeze: u64,
    treasury: Option<Treasury>,
    gateway: Option<Gateway>,
    /// Whether a seeded run gets a clearing house. It takes no draw, so other runs stay as they are.
    pub wants_house: bool,
    pub house: Option<House>,
    waiting: Vec<Payment>,
    answered: Vec<Payment>,
    /// What clients were told.
    pub acknowledged: Vec<(Reference, Height, Outcome)>,
    /// The payments whose last attempt expired with no outcome, by the height of their first.
    pub expired: Vec<Height>,
}

#[derive(Clone)]
struct Payment {
    owner: usize,
    first_signed: Height,
    order: Order,
    attempts: u32,
    retry_at: Duration,
    retry_height: Height,
    /// Whether its last attempt went singly to an honest node, with all the time that it has left.
    /// If not, the next does: nothing is promised to a client that only tries liars.
    had_fair_chance: bool,
    /// The last height at which its sender was [held up](Simulation::is_held_up).
    held_up_at: Option<Height>,
}

impl Clients {
    pub fn new(founding: &Founding, seed: Seed) -> Self {
        Self {
            owners: founding.accounts.iter().map(sole).map(Person::new).collect(),
            rng: SimRng::new(Seed(!seed.0)),
            percent: 0,
            key_percent: 0,
            bulk_percent: 0,
            joint_percent: 0,
            thefts_in_freeze: 0,
            treasury: None,
            gateway: None,
            wants_house: seed.0 % 4 == 3,
            house: None,
            waiting: Vec::new(),
            answered: Vec::new(),
            acknowledged: Vec::new(),
            expired: Vec::new(),
        }
    }

    pub fn are_done(&self) -> bool {
        self.waiting.is_empty() && self.treasury.as_ref().is_none_or(|it| !it.is_waiting)
    }

    /// Whether different payments were signed with `reference`.
    fn is_contested(&self, reference: Reference) -> bool {
        self.gateway.as_ref().is_some_and(|gateway| gateway.contested.contains(&reference))
    }

    pub fn first_keys(&self, account: &AccountId) -> Option<Keys> {
        self.owners.iter().find(|it| it.account == *account)?.first_keys.sole().cloned()
    }

    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.owners.iter().map(|owner| owner.account)
    }
}

impl Simulation {
    /// Starts a payment at `machine`. Its client retries elsewhere until it has an outcome.
    pub fn pay_at(&mut self, machine: usize) -> Reference {
        let (owner, reference) = (self.draw_owner(), Reference(self.rng.bytes()));
        let action = self.draw_action(owner, reference);
        self.order_at(machine, owner, reference, action)
    }

    /// As [`Self::pay_at`], from the account of this owner.
    pub fn pay_from(&mut self, owner: usize, machine: usize) -> Reference {
        let (reference, action) = (Reference(self.rng.bytes()), self.draw_pay());
        self.order_at(machine, owner, reference, action)
    }

    /// Has `machine` put a payment under a used `reference` of this owner into a batch, as a stale node does.
    pub fn offer_again(&mut self, owner: usize, reference: Reference, machine: usize) {
        let last_valid = self.judge.height() + self.genesis.window_blocks;
        let order =
            Order::new(self.clients.owners[owner].account, reference, last_valid, self.draw_pay());
        let bundle =
            Bundle { controls: Vec::new(), transfers: vec![self.sign_order(owner, order)] };
        self.tell_replica(machine, Input::Offer { bundle, again: false });
    }

    /// Has an owner ask `machine` for new classical keys.
    pub fn rekey(&mut self, owner: usize, machine: usize) -> Reference {
        self.rekey_to(Suite::CLASSICAL, owner, machine)
    }

    /// The same for keys of any suite.
    pub fn rekey_to(&mut self, suite: Suite, owner: usize, machine: usize) -> Reference {
        let (reference, signer) = (Reference(self.rng.bytes()), self.new_signer(suite));
        let action = self.rekeying(owner, reference, sole(&signer));
        self.order_at(machine, owner, reference, action)
    }

    fn order_at(
        &mut self,
        machine: usize,
        owner: usize,
        reference: Reference,
        action: Action,
    ) -> Reference {
        let mut payment = self.begin_payment(owner, reference, action);
        self.submit(&mut payment, machine, true);
        self.clients.waiting.push(payment);
        // A story that pays means this very moment.
        if self.machines[machine].running().is_some() {
            self.run_admission(machine);
        }
        reference
    }

    fn begin_payment(&mut self, owner: usize, reference: Reference, action: Action) -> Payment {
        let (sender, first_signed) = (self.clients.owners[owner].account, self.judge.height());
        let last_valid = first_signed + self.rng.number(1..=self.genesis.window_blocks);
        Payment {
            owner,
            first_signed,
            order: Order::new(sender, reference, last_valid, action),
            attempts: 0,
            retry_at: self.now + PATIENCE,
            retry_height: first_signed + PATIENCE_BLOCKS,
            had_fair_chance: false,
            held_up_at: self.is_held_up(&sender).then_some(first_signed),
        }
    }

    pub(super) fn serving(&self) -> Group {
        self.machines_that(|it| it.running().is_some_and(|process| process.status.caught_up))
    }

    pub(super) fn tend_clients(&mut self) {
        if self.rng.percent(self.clients.percent)
            && let Some(machine) = self.rng.choose(self.serving())
        {
            self.pay_at(machine);
        }
        self.tend_treasury();
        self.tend_gateway();
        self.tend_house();
        let (now, height) = (self.now, self.judge.height());
        for index in 0..self.clients.waiting.len() {
            if self.is_held_up(&self.clients.waiting[index].order.sender) {
                let payment = &mut self.clients.waiting[index];
                (payment.held_up_at, payment.had_fair_chance) = (Some(height), false);
            }
        }
        let is_due = |it: &Payment| now >= it.retry_at || height >= it.retry_height;
        while let Some(due) = self.clients.waiting.iter().position(is_due) {
            let mut payment = self.clients.waiting.remove(due);
            if self.retry(&mut payment) {
                self.clients.waiting.push(payment);
            }
        }
    }

    /// Returns whether the payment still waits.
    fn retry(&mut self, payment: &mut Payment) -> bool {
        let last_chance = payment.first_signed + self.genesis.window_blocks;
        let outcome = self.judge.books.outcome_of(&payment.order.reference);
        if self.judge.height() >= last_chance {
            // After a thaw it takes one wait until the next attempt, and one for that to commit.
            let was_held_up =
                payment.held_up_at.is_some_and(|at| at + 2 * PATIENCE_BLOCKS > last_chance);
            // Owners also make claims that no grant in force covers.
            let is_claim = matches!(payment.order.action, Action::Claim { .. });
            let is_too_new = payment.order.since() > self.judge.committee().version;
            let is_lost = outcome.is_none() && !was_held_up && !is_claim && !is_too_new;
            self.clients.expired.extend(is_lost.then_some(payment.first_signed));
            return false;
        }
        let must_be_fair = !payment.had_fair_chance && outcome.is_none();
        let nodes = self.serving() & if must_be_fair { self.honest() } else { Group::ALL };
        (payment.retry_at, payment.retry_height) =
            (self.now + PATIENCE / 30, self.judge.height().next());
        let Some(machine) = self.rng.choose(nodes) else { return true };
        payment.order.last_valid = last_chance;
        self.submit(payment, machine, !must_be_fair);
        let known = self.process(machine).map(|process| process.height);
        outcome.is_none_or(|(height, _)| Some(height) > known)
    }

    fn submit(&mut self, payment: &mut Payment, machine: usize, may_be_bulk: bool) {
        (payment.retry_at, payment.retry_height) =
            (self.now + PATIENCE, self.judge.height() + PATIENCE_BLOCKS);
        payment.attempts += 1;
        let bulk = may_be_bulk.then(|| self.draw_bulk(payment)).flatten();
        let is_honest = self.machines[machine].is_honest();
        let has_time =
            payment.order.last_valid == payment.first_signed + self.genesis.window_blocks;
        payment.had_fair_chance = is_honest && bulk.is_none() && has_time;
        let order = bulk.unwrap_or_else(|| payment.order.clone());
        let (reference, first) = (payment.order.reference, payment.first_signed);
        trace!(self, Messages, "m{machine} is given {reference} of height {first}: {order:?}");
        let transfer = self.sign_order(payment.owner, order);
        // A node that has the outcome would not offer a repeat, but a stale or lying one does.
        let is_old_kind = transfer.order.since() == ProtocolVersion::FIRST;
        let skips_admission = !is_honest || (is_old_kind && self.rng.percent(10));
        self.race(&transfer);
        self.hand_in(machine, transfer, skips_admission);
    }

    /// Gives `transfer` to the API of `machine`, and maybe also straight to its replica.
    pub(super) fn hand_in(&mut self, machine: usize, transfer: Transfer, skips_admission: bool) {
        if skips_admission {
            let bundle = Bundle { controls: Vec::new(), transfers: vec![transfer.clone()] };
            self.tell_replica(machine, Input::Offer { bundle, again: false });
        }
        self.queue(machine, Thread::Api, |queues| queues.submitted.push(transfer));
    }

    /// A bulk of `payment` and others of its sender: new, waiting and answered ones, some twice.
    fn draw_bulk(&mut self, payment: &Payment) -> Option<Order> {
        let is_first = payment.attempts == 1;
        if payment.order.payment().is_none() || !self.rng.percent(self.clients.bulk_percent) {
            return None;
        }
        for _ in 0..self.rng.index(3) * usize::from(is_first) {
            let (reference, action) = (Reference(self.rng.bytes()), self.draw_pay());
            let fresh =
                Payment { attempts: 1, ..self.begin_payment(payment.owner, reference, action) };
            self.clients.waiting.push(fresh);
        }
        let (window, open) = (self.genesis.window_blocks, self.judge.height().next());
        let known = self.clients.waiting.iter().chain(&self.clients.answered).chain([payment]);
        let others =
            known.filter(|it| it.owner == payment.owner && it.first_signed + window >= open);
        let mut members: Vec<_> =
            others.filter(|_| self.rng.percent(50)).take(REMEMBERED).collect();
        members.push(payment);
        let last_valid = members.iter().map(|it| it.first_signed + window).min()?;
        let payments = self.rng.shuffled(members.iter().filter_map(|it| it.order.payment()));
        Order::bulk(payment.order.sender, last_valid, &payments)
    }

    /// The client hears from `machine` what has become of the payments of `transfer`.
    pub(super) fn hear_reply(
        &mut self,
        machine: usize,
        transfer: Rc<Transfer>,
        progress: Progress,
    ) {
        if !self.machines[machine].is_honest() {
            return;
        }
        if let Progress::Failed(errors) = &progress {
            errors.iter().for_each(|(_, error)| self.follow_advice(&transfer, error.code));
            let gives_up = |code| matches!(code, ErrorCode::Stalled | ErrorCode::Undecided);
            for (member, _) in errors.iter().filter(|(_, error)| gives_up(error.code)) {
                self.retry_soon(transfer.order.member(*member as usize).reference);
            }
        }
        let verdict = match progress {
            Progress::Committed(receipts) => self.take_receipts(&transfer, *receipts),
            Progress::Logged(proofs) => self.take_log_proofs(&transfer, *proofs),
            Progress::Failed(errors) => errors.into_iter().try_for_each(|(member, error)| {
                let order = transfer.order.member(member as usize);
                trace!(self, Messages, "m{machine} refuses {}: {:?}", order.reference, error.code);
                let block = self.judge.books.outcome_of(&order.reference);
                let block = block.and_then(|(height, _)| self.judge.block(height));
                let holds = |(it, _): &(Transfer, _)| it.order.id() == order.id();
                let is_false = error.code == ErrorCode::Expired
                    && block.is_some_and(|(_, body)| body.transfers.iter().any(holds));
                require!(!is_false, ExactlyOnce, "m{machine} calls {} expired", order.reference)?;
                let is_true =
                    error.code != ErrorCode::TooOld || self.judge.references.is_too_old(&order);
                require!(is_true, ExactlyOnce, "m{machine} calls {} too old", order.reference)
            }),
        };
        self.check(verdict);
    }

    /// A node has handed the payment back, so its attempt there was no fair chance.
    fn retry_soon(&mut self, reference: Reference) {
        for payment in self.clients.waiting.iter_mut().filter(|it| it.order.reference == reference)
        {
            (payment.had_fair_chance, payment.retry_height) = (false, self.judge.height().next());
        }
    }

    fn take_receipts(&mut self, transfer: &Transfer, receipts: Receipts) -> Verdict {
        let Receipts { header, contents, inclusions } = receipts;
        self.judge.agrees(header.height, header.hash())?;
        for (member, inclusion) in inclusions {
            let order = transfer.order.member(member as usize);
            let own =
                if order == transfer.order { transfer.clone() } else { Transfer::bare(order) };
            let receipt = inclusion.receipt(&own, &header, &contents);
            let reference = own.order.reference;
            let is_valid = receipt.check_inclusion().is_ok()
                && receipt.transfer.order.reference == reference
                && (receipt.transfer.order.is_same_payment(&own.order)
                    || self.clients.is_contested(reference));
            require!(is_valid, Durability, "the receipt of {reference} does not prove it")?;
            self.acknowledge(reference, header.height, receipt.outcome);
        }
        Ok(())
    }

    fn take_log_proofs(&mut self, transfer: &Transfer, proofs: LogProofs) -> Verdict {
        let LogProofs { header, sender, inclusions } = proofs;
        self.judge.agrees(header.height, header.hash())?;
        for (member, inclusion) in inclusions {
            let (order, proof) = (transfer.order.member(member as usize), inclusion.proof(&sender));
            let is_valid = proof.check(&header).is_ok()
                && proof.fate_of(&order).is_some_and(|fate| {
                    matches!(fate, Fate::Own(_)) || self.clients.is_contested(order.reference)
                });
            require!(
                is_valid,
                Durability,
                "the log's entry of {} does not prove it",
                order.reference
            )?;
            self.acknowledge(order.reference, proof.entry.height, proof.entry.outcome);
        }
        Ok(())
    }

    fn acknowledge(&mut self, reference: Reference, height: Height, outcome: Outcome) {
        self.clients.acknowledged.push((reference, height, outcome));
        // The answer is sometimes lost on its way, and then the client pays again.
        if self.rng.percent(85) {
            let Clients { waiting, answered, .. } = &mut self.clients;
            answered.extend(waiting.extract_if(.., |it| it.order.reference == reference));
            answered.drain(..answered.len().saturating_sub(REMEMBERED));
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
        let told: HashSet<_> = self.clients.acknowledged.iter().map(|it| it.0).collect();
        let held: HashMap<_, _> = held.filter(|(reference, _)| told.contains(reference)).collect();
        self.clients.acknowledged.iter().try_for_each(|&(reference, height, outcome)| {
            let is_kept = !(bodies_from..bodies_end).contains(&height)
                || held.get(&reference) == Some(&(height, outcome));
            require!(is_kept, Durability, "m{machine} lacks {reference}, acknowledged at {height}")
        })
    }
}
