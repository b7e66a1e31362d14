//! No sequence of orders creates or strands money, ends a hold twice, or settles part of any terms.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{
    AccountId, Action, Amount, Details, Hold, Leg, Order, Outcome, Pledge, Reference, Step,
    Suspension, Terms, Transfer,
};
use keyturn_crypto::Hash;
use keyturn_ledger::Redo;
use rand::prelude::*;

use crate::assets::in_usd;
use crate::bank::{Bank, WINDOW, id, signer};
use crate::once::rebuild;
use crate::snapshots::restore;

const PEOPLE: u32 = 3;
const LONGEST_HOLD: u32 = 12;

/// Draws orders that mostly build on earlier ones.
struct Crowd {
    rng: StdRng,
    /// Each with its owner. Those of the first asset come first.
    accounts: Vec<(AccountId, u32)>,
    pledges: Vec<Pledge>,
    terms: Vec<Terms>,
    orders: Vec<Order>,
}

fn recent<T: Clone>(all: &[T], rng: &mut StdRng) -> Option<T> {
    all[all.len().saturating_sub(12)..].choose(rng).cloned()
}

impl Crowd {
    fn pledge(&mut self) -> Pledge {
        let rng = &mut self.rng;
        let own = self.accounts.chunks(PEOPLE as usize).choose(rng).unwrap();
        let receivers = if rng.random_bool(0.05) { &self.accounts } else { own };
        let [sender, receiver] = [own, receivers].map(|some| some.choose(rng).unwrap().0);
        let amount = Amount(*[0, 1, 1, 2, 2, 3, 5, 8, 13, 21, 80].choose(rng).unwrap());
        Pledge {
            sender,
            reference: Reference(rng.random()),
            receiver,
            amount,
            details: Details::NONE,
        }
    }

    fn hold(&mut self, bank: &Bank, pledge: Pledge, terms: Option<Hash>) -> Order {
        let Pledge { sender, reference, receiver, amount, .. } = pledge;
        let blocks = self.rng.random_range(1..=LONGEST_HOLD);
        self.pledges.push(pledge);
        let hold = Action::Hold { receiver, amount, blocks, terms: terms.map(Into::into) };
        Order::new(sender, reference, bank.state.height() + WINDOW, hold)
    }

    fn draw(&mut self, bank: &Bank) -> Option<Vec<Order>> {
        let drawn = self.pledge();
        let Pledge { sender, reference, receiver, amount, .. } = drawn;
        let last_valid = bank.state.height() + WINDOW;
        let order = |sender, action| Some(vec![Order::new(sender, reference, last_valid, action)]);
        match self.rng.random_range(0..16) {
            0 => order(sender, Action::Issue { amount }),
            1 => order(sender, Action::Redeem { amount }),
            2 => {
                let all = [Suspension::Debits, Suspension::Credits, Suspension::Both];
                let suspension = all.get(self.rng.random_range(0..12)).copied().unwrap_or_default();
                order(sender, Action::Suspend { account: receiver, suspension })
            }
            3..6 => Some(vec![self.hold(bank, drawn, None)]),
            6..9 => {
                let pledge = recent(&self.pledges, &mut self.rng)?;
                let end =
                    [Action::Accept, Action::Decline, Action::Expire].choose(&mut self.rng)?;
                order(
                    if self.rng.random_bool(0.7) { pledge.receiver } else { sender },
                    end(pledge.into()),
                )
            }
            9..11 => {
                let pledges = [self.pledge(), self.pledge()];
                let mut legs = pledges.clone().map(|pledge| Leg::Accept(pledge.into())).to_vec();
                legs.insert(self.rng.random_range(0..3), Leg::Pay { receiver, amount });
                self.terms.push(Terms { sender, legs });
                let digest = self.terms.last().map(Terms::digest);
                Some(pledges.map(|pledge| self.hold(bank, pledge, digest)).into())
            }
            11..15 => {
                let Terms { sender, mut legs } = recent(&self.terms, &mut self.rng)?;
                legs.retain(|_| self.rng.random_bool(0.9));
                let step = |leg| Step {
                    reference: Reference(self.rng.random()),
                    details: Details::NONE,
                    leg,
                };
                let bulk =
                    Order::atomic(sender, last_valid, &Vec::from_iter(legs.into_iter().map(step)))?;
                let alone =
                    bulk.members().choose(&mut self.rng).filter(|_| self.rng.random_bool(0.1));
                Some(alone.into_iter().chain([bulk]).collect())
            }
            _ => Some(vec![recent(&self.orders, &mut self.rng)?]),
        }
    }
}

/// What the bodies alone say.
struct Observer {
    open: BTreeMap<Reference, Hold>,
    supplies: [u64; 2],
    met: BTreeSet<String>,
}

impl Observer {
    fn read(&mut self, bank: &Bank, first_asset: &[(AccountId, u32)]) {
        let (body, mut terms) = (bank.last_body(), BTreeMap::new());
        let outcomes = BTreeMap::from_iter(
            body.transfers.iter().map(|(it, outcome)| (it.order.reference, *outcome)),
        );
        for Transfer { order, .. } in
            body.signed_transfers().unwrap().iter().filter(|it| it.order.is_atomic())
        {
            let settled = order.references().filter(|it| outcomes[it] == Outcome::Settled).count();
            assert!(settled == 0 || settled == order.member_count(), "a part of {order:?} settled");
            terms.extend(order.references().map(|it| (it, order.terms().unwrap().digest())));
        }
        for (Transfer { order, .. }, outcome) in &body.transfers {
            self.met.insert(format!("{outcome:?}"));
            let supply =
                &mut self.supplies[usize::from(first_asset.iter().all(|it| it.0 != order.sender))];
            match (&order.action, order.pledge(0)) {
                _ if outcome.is_rejected() => {}
                (Action::Issue { amount }, _) if [id(0), in_usd(0)].contains(&order.sender) => {
                    *supply += amount.0
                }
                (Action::Redeem { amount }, _) => *supply -= amount.0,
                (_, Some(pledge)) => {
                    let hold = self.open.remove(&pledge.reference).expect("a hold has ended twice");
                    assert_eq!(hold.pledge, *pledge);
                    if *outcome == Outcome::Settled && hold.terms.is_some() {
                        assert_eq!(hold.terms.as_ref(), terms.get(&order.reference));
                        self.met.insert("settled terms".to_owned());
                    }
                }
                _ => self.open.extend(
                    Hold::of(order, bank.state.height(), WINDOW).map(|it| (order.reference, it)),
                ),
            }
        }
    }

    fn check(&self, bank: &Bank, accounts: &[(AccountId, u32)]) {
        for (own, supply) in accounts.chunks(PEOPLE as usize).zip(self.supplies) {
            let money = own.iter().map(|(id, _)| {
                let holds = self.open.values().filter(|hold| hold.pledge.sender == *id);
                let (account, held) =
                    (bank.state.account(id).unwrap(), holds.map(|it| it.pledge.amount.0).sum());
                assert_eq!(account.standing.held(), Amount(held));
                account.posting.balance.0 + held
            });
            assert_eq!(money.sum::<u64>(), supply);
        }
        assert_eq!(
            (bank.supplies(), bank.state.open_holds() as usize),
            (self.supplies.into(), self.open.len())
        );
        for hold in self.open.values() {
            let proof = bank.state.prove_hold(&hold.id).unwrap();
            assert_eq!((proof.check(bank.tip().unwrap()), &proof.hold), (Ok(()), hold));
        }
    }
}

#[test]
fn no_orders_create_or_strand_money_end_a_hold_twice_or_settle_part_of_any_terms() {
    let accounts =
        Vec::from_iter([id, in_usd].iter().flat_map(|of| (0..PEOPLE).map(|who| (of(who), who))));
    let (first, mut met) = (Bank::of_two_assets(PEOPLE), BTreeSet::new());
    let mut most_open = 0;
    for seed in 0..8 {
        let (mut bank, (pledges, terms, orders)) = (first.clone(), Default::default());
        let mut crowd = Crowd {
            rng: StdRng::seed_from_u64(seed),
            accounts: accounts.clone(),
            pledges,
            terms,
            orders,
        };
        let mut observer =
            Observer { open: BTreeMap::new(), supplies: [300; 2], met: BTreeSet::new() };
        let mut redo = Redo::new(bank.state.clone());
        let base = Vec::from_iter(bank.state.freeze().into_parts());
        for draws in [80; 16].into_iter().chain([0; LONGEST_HOLD as usize]) {
            let orders = Vec::from_iter((0..draws).filter_map(|_| crowd.draw(&bank)).flatten());
            let owner = |order: &Order| accounts.iter().find(|it| it.0 == order.sender).unwrap().1;
            bank.commit(&Vec::from_iter(
                orders.iter().map(|it| bank.sign(it.clone(), &signer(owner(it)))),
            ));
            crowd.orders.extend(orders);
            observer.read(&bank, &accounts[..PEOPLE as usize]);
            redo.add(bank.tip().unwrap().round, bank.last_body());
            match crowd.rng.random_range(0..8) {
                0 => bank.state = restore(&bank, bank.state.freeze()),
                _ if bank.state.height() == first.state.height() + 1 => {
                    bank.state = rebuild(&bank, first.state.height(), &base)
                }
                _ => {}
            }
            observer.check(&bank, &accounts);
            most_open = most_open.max(observer.open.len());
        }
        assert!(observer.open.is_empty(), "seed {seed} strands {:?}", observer.open);
        assert!(redo.finish(bank.tip()).is_ok(), "seed {seed}");
        met.extend(observer.met);
    }
    assert!(met.len() == 16 && most_open > 64, "only {met:?} were met, and {most_open} open holds");
}
