//! Random traffic of protocol version 7, against a model that is written from the specification.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::Outcome::{Declined, Delivered, Expired, Held, Rejected, Settled};
use keyturn_chain::Reason::*;
use keyturn_chain::control::Change;
use keyturn_chain::{
    AccountId, Action, Amount, End, Item, Order, Outcome, Pledge, Purpose, Reason, ReasonCode,
    Reference, Transfer, Verdict, decode, encode,
};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_ledger::Redo;
use rand::prelude::*;

use crate::bank::{BALANCE, Bank, WINDOW, funded, id, pay, signer};
use crate::credit_transfers::{capsules, item, message};
use crate::holds::hold;
use crate::once::rebuild;
use crate::register::{key, lock, publish};
use crate::snapshots::restore;

const BANKS: u32 = 4;

/// A sender and a reference.
type Name = (AccountId, Reference);

struct OpenHold {
    pledge: Pledge,
    until: u64,
    deadline: Option<u64>,
}

/// It forgets nothing. Person 0 is the issuer.
#[derive(Default)]
struct Model {
    balances: BTreeMap<AccountId, u64>,
    keys: BTreeMap<AccountId, Hash>,
    locked: BTreeSet<AccountId>,
    used: BTreeSet<Name>,
    open: BTreeMap<Name, OpenHold>,
    ended: Vec<(Pledge, Outcome, ReasonCode)>,
}

/// The open block, and what the model was before it.
struct Scene {
    height: u64,
    earliest: u64,
    time: u64,
    keys: BTreeMap<AccountId, Hash>,
    locked: BTreeSet<AccountId>,
}

fn unless(is_so: bool, reason: Reason) -> Result<(), Reason> {
    if is_so { Err(reason) } else { Ok(()) }
}

impl Model {
    /// The members that the block lists with their outcomes, and then the names of the holds that expire.
    fn run(
        &mut self,
        bank: &Bank,
        transfers: &[Transfer],
    ) -> (Vec<(Order, Outcome)>, BTreeSet<Name>) {
        let (keys, locked) = (self.keys.clone(), self.locked.clone());
        let (height, earliest) = (bank.state.height().0 + 1, bank.state.time_ms());
        let (scene, mut listed) =
            (Scene { height, earliest, time: bank.time_in(0), keys, locked }, Vec::new());
        for Transfer { order: whole, .. } in transfers {
            if scene.locked.contains(&whole.sender) || whole.last_valid.0 < height {
                continue;
            }
            for (index, order) in whole.members().enumerate() {
                let deadline = whole.item(index).part.deadline;
                let is_stale = whole.as_dispatch().is_some_and(|it| match &order.action {
                    Action::Message(message) => {
                        let used = it.capsules()[it.capsule_place(index).unwrap()].key;
                        scene.keys.get(&message.receiver) != Some(&used)
                    }
                    _ => false,
                });
                let is_dropped = is_stale && deadline.is_none_or(|it| it >= scene.earliest);
                if !is_dropped && self.used.insert((order.sender, order.reference)) {
                    let outcome = self.decide(&scene, &order, deadline).unwrap_or_else(Rejected);
                    listed.push((order, outcome));
                }
            }
        }
        let is_due =
            |it: &OpenHold| it.until <= height || it.deadline.is_some_and(|it| it < earliest);
        let due = BTreeSet::from_iter(self.open.iter().filter(|it| is_due(it.1)).map(|it| *it.0));
        due.iter().for_each(|name| _ = self.end(name, Expired, ReasonCode::NONE));
        (listed, due)
    }

    fn decide(
        &mut self,
        scene: &Scene,
        order: &Order,
        deadline: Option<u64>,
    ) -> Result<Outcome, Reason> {
        unless(deadline.is_some_and(|it| it < scene.time), Late)?;
        let (receiver, amount, blocks) = match &order.action {
            Action::Pay { receiver, amount } => (*receiver, *amount, None),
            Action::Hold { receiver, amount, blocks, .. } => {
                (*receiver, *amount, Some(u64::from(*blocks)))
            }
            Action::Message(it) => match it.purpose {
                Purpose::Pay(amount) => (it.receiver, amount, None),
                Purpose::Hold(amount) => (it.receiver, amount, Some(512 * WINDOW)),
                Purpose::Tell => return Ok(Delivered),
            },
            Action::End(end) => return self.answer(scene, order.sender, &end.pledge, end.verdict),
            Action::Accept(pledge) => {
                return self.answer(scene, order.sender, pledge, Verdict::Accept);
            }
            Action::Publish(it) => {
                unless(self.locked.contains(&order.sender), Locked)?;
                self.keys.insert(order.sender, it.key.fingerprint());
                return Ok(Settled);
            }
            Action::Lock { account, is_locked: true } => {
                self.locked.insert(*account);
                self.keys.remove(account);
                return Ok(Settled);
            }
            Action::Lock { account, .. } => {
                self.locked.remove(account);
                return Ok(Settled);
            }
            _ => return Err(Cancelled),
        };
        unless(amount.0 == 0, ZeroAmount)?;
        let left = self.balances[&order.sender].checked_sub(amount.0).ok_or(InsufficientFunds)?;
        self.balances.insert(order.sender, left);
        let Some(blocks) = blocks else {
            *self.balances.get_mut(&receiver).unwrap() += amount.0;
            return Ok(Settled);
        };
        let (sender, reference, details) = (order.sender, order.reference, order.details.clone());
        let pledge = Pledge { sender, reference, receiver, amount, details };
        self.open
            .insert(pledge.name(), OpenHold { pledge, until: scene.height + blocks, deadline });
        Ok(Held)
    }

    fn answer(
        &mut self,
        scene: &Scene,
        sender: AccountId,
        pledge: &Pledge,
        verdict: Verdict,
    ) -> Result<Outcome, Reason> {
        let hold =
            self.open.get(&pledge.name()).filter(|it| it.pledge == *pledge).ok_or(NoSuchHold)?;
        unless(sender != pledge.receiver, NotTheReceiver)?;
        if let Verdict::Decline(code) = verdict {
            return Ok(self.end(&pledge.name(), Declined, code));
        }
        unless(hold.deadline.is_some_and(|it| it < scene.time), Late)?;
        unless(scene.locked.contains(&pledge.sender), Locked)?;
        Ok(self.end(&pledge.name(), Settled, ReasonCode::NONE))
    }

    fn end(&mut self, name: &Name, outcome: Outcome, code: ReasonCode) -> Outcome {
        let pledge = self.open.remove(name).unwrap().pledge;
        let paid = if outcome == Settled { pledge.receiver } else { pledge.sender };
        *self.balances.get_mut(&paid).unwrap() += pledge.amount.0;
        self.ended.push((pledge, outcome, code));
        outcome
    }
}

/// Banks that resend, answer late or twice, and seal to keys that are gone.
struct Traffic {
    rng: StdRng,
    numbers: std::ops::RangeFrom<u32>,
    /// The number of the key that each has last published.
    keys: Vec<u32>,
    sent: Vec<(u32, Item)>,
    signed: Vec<Transfer>,
}

impl Traffic {
    fn item(&mut self, bank: &Bank, who: u32) -> Option<Item> {
        let (rng, number) = (&mut self.rng, self.numbers.next()?);
        let (receiver, amount) = (rng.random_range(0..BANKS), *[0, 1, 1, 2, 3, 5, 90].choose(rng)?);
        let edge = bank.time_in(rng.random_range(0..7)) - 1000 + rng.random_range(0..3) - 1;
        let deadline = rng.random_bool(0.8).then_some(edge);
        let recent = &self.sent[self.sent.len().saturating_sub(80)..];
        Some(match rng.random_range(0..16) {
            0 => item(number, pay(receiver, amount), deadline),
            1 => item(number, hold(receiver, amount, rng.random_range(1..5)), deadline),
            2 => item(number, message(receiver, Purpose::Pay(Amount(amount))), deadline),
            3 => item(number, message(receiver, Purpose::Tell), deadline),
            4..8 => item(number, message(receiver, Purpose::Hold(Amount(amount))), Some(edge)),
            8..10 => {
                let (_, mut again) = self.sent.iter().filter(|it| it.0 == who).choose(rng)?.clone();
                again.part.deadline = again.part.deadline.map(|_| edge);
                let is_cancelled = rng.random_bool(0.1);
                if is_cancelled {
                    Item { reference: again.reference, ..item(0, Action::Cancel, None) }
                } else {
                    again
                }
            }
            _ => {
                let pledge = |(payer, item): &(u32, Item)| {
                    let order = Order::new(
                        id(*payer),
                        item.reference,
                        bank.state.height(),
                        item.part.action.clone(),
                    );
                    Some(keyturn_chain::Hold::of(&order, order.last_valid, WINDOW)?.pledge)
                };
                let is_own = rng.random_bool(0.95);
                let pledge = recent
                    .iter()
                    .filter_map(pledge)
                    .filter(|it| (it.receiver == id(who)) == is_own)
                    .choose(rng)?;
                let decline = Verdict::Decline(["", "AC04", "MS3"].choose(rng)?.parse().ok()?);
                let verdict = if rng.random_bool(0.7) { Verdict::Accept } else { decline };
                End { pledge, verdict }.order(bank.state.height() + WINDOW).into()
            }
        })
    }

    fn transfer(&mut self, bank: &Bank, model: &Model) -> Option<Transfer> {
        let (who, number) = (self.rng.random_range(0..BANKS), self.numbers.next()?);
        match self.rng.random_range(0..40) {
            0..3 => return self.signed.choose(&mut self.rng).cloned(),
            3..7 => {
                self.keys[who as usize] = number;
                return Some(bank.transfer(who, number, publish(number)));
            }
            7..11 => {
                return Some(bank.transfer(0, number, lock(who.max(1), self.rng.random_bool(0.3))));
            }
            11..14 => {
                let pledge = model.open.values().choose(&mut self.rng)?.pledge.clone();
                let receiver = (0..BANKS).find(|it| id(*it) == pledge.receiver)?;
                return Some(bank.transfer(receiver, number, Action::Accept(pledge.into())));
            }
            _ => {}
        }
        let items =
            Vec::from_iter((0..self.rng.random_range(1..12)).filter_map(|_| self.item(bank, who)));
        let capsules =
            capsules(
                &items,
                |to| if self.rng.random_bool(0.9) { self.keys[to as usize] } else { to },
            );
        let ordinary = items.iter().filter(|it| !it.reference.is_for_ends());
        self.sent.extend(ordinary.map(|item| (who, item.clone())));
        let order = Order::dispatch(id(who), bank.state.height() + WINDOW, items, capsules).ok()?;
        Some(bank.sign(order, &signer(who)))
    }
}

#[test]
fn the_model_predicts_every_outcome_and_logged_end_through_every_kind_of_restart() {
    let mut first = Bank::in_version(ProtocolVersion::V6, funded(BANKS)).with_issuer();
    // So each increment below is over a snapshot of version 6.
    let (base_height, base) =
        (first.state.height(), Vec::from_iter(first.state.freeze().into_parts()));
    first.enact(Change::Version(ProtocolVersion::V7));
    let (redo_from, first) = (first.state.clone(), first.with_members(BANKS));
    let mut met = BTreeSet::new();
    for seed in 0..16 {
        let (mut bank, (sent, signed)) = (first.clone(), Default::default());
        let (rng, keys) = (StdRng::seed_from_u64(seed), (0..BANKS).collect());
        let mut traffic = Traffic { rng, numbers: 1.., keys, sent, signed };
        let mut model = Model {
            balances: (0..BANKS).map(|who| (id(who), BALANCE)).collect(),
            keys: (0..BANKS).map(|who| (id(who), key(who).fingerprint())).collect(),
            ..Model::default()
        };
        let mut redo = Redo::new(redo_from.clone());
        let mut redone = redo.add(Default::default(), bank.last_body());
        let logged_before = bank.log.len() - redone.len();
        let rebuilt_at = traffic.rng.random_range(0..20);
        for (block, draws) in [10; 25].into_iter().chain([0; 8]).enumerate() {
            let transfers =
                Vec::from_iter((0..draws).filter_map(|_| traffic.transfer(&bank, &model)));
            assert_eq!(decode::<Vec<Transfer>>(&encode(&transfers)).unwrap(), transfers);
            let (listed, due) = model.run(&bank, &transfers);
            met.extend(bank.commit(&transfers).iter().map(|outcome| format!("{outcome:?}")));
            let body = bank.last_body().clone();
            let ordered = body.ordered().iter().map(|(it, outcome)| (it.order.clone(), *outcome));
            assert_eq!(Vec::from_iter(ordered), listed, "seed {seed}");
            let expired = body.expiries().iter().map(|it| it.0.order.pledge(0).unwrap().name());
            assert_eq!(BTreeSet::from_iter(expired), due, "seed {seed}");
            assert!(body.signed_transfers().unwrap().iter().all(|it| transfers.contains(it)));
            traffic.signed.extend(transfers);

            let mut lean = body;
            lean.prune_witnesses();
            redone.extend(redo.add(Default::default(), &lean));
            if block == rebuilt_at {
                bank.state = rebuild(&bank, base_height, &base);
            } else if block > rebuilt_at && traffic.rng.random_bool(0.2) {
                bank.state = restore(&bank, bank.state.freeze());
            }
            for who in 0..BANKS {
                let holds = model.open.values().filter(|it| it.pledge.sender == id(who));
                let held = holds.map(|it| it.pledge.amount.0).sum();
                assert_eq!(bank.money(who), (model.balances[&id(who)], held), "seed {seed}");
            }
        }
        assert_eq!(model.balances.values().sum::<u64>(), BALANCE * u64::from(BANKS), "seed {seed}");
        assert!(
            redo.finish(bank.tip()).is_ok() && redone == bank.log[logged_before..],
            "seed {seed}"
        );
        let ends = Vec::from_iter(bank.log.iter().filter(|it| it.key.is_of_end()));
        assert_eq!(ends.len(), model.ended.len(), "seed {seed}");
        for (pledge, outcome, code) in &model.ended {
            let entry = ends.iter().find(|it| it.ends(pledge)).unwrap();
            assert_eq!((entry.outcome, entry.reason_code()), (*outcome, *code), "seed {seed}");
        }
        assert_eq!(BTreeSet::from_iter(bank.log.iter().map(|it| it.key)).len(), bank.log.len());
    }
    assert_eq!(met.len(), 12, "only {met:?} were met");
}
