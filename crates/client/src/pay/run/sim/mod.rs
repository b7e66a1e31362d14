//! Runs many [`Run`]s of one account at once against the real ledger, beside earlier releases.
//!
//! A seed draws the network's versions, the account's kind, the calls, and the faults: delays, lost and
//! replayed orders, false refusals, pruned and hidden answers, and calls that are dropped. No bill may be paid
//! twice, each result must agree with the ledger, and each call must end once the faults do.
//! `KEYTURN_SEEDS=A..B` chooses other seeds.

mod bills;
mod chain;
mod judge;
mod nodes;

use std::collections::{BTreeMap, HashSet};
use std::panic::catch_unwind;

use itertools::Itertools;
use keyturn_chain::{AccountKind, Height, Life, Order, Reference, Transfer, TransferId};
use keyturn_crypto::ProtocolVersion;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::bills::{BILLS, Kind, kind_of};
use self::chain::{BLOCK_MS, Chain, WINDOW};
use super::{Asked, Ending, Goal, Member, Question, Run, Setup, SignedOrder, Signing, View, slots};
use crate::Payment;
use crate::fate::Proof;
use crate::log::Sender;
use crate::pay::packing::Packing;

const SEEDS: std::ops::Range<u64> = 0..200;
const BLOCKS_WITH_FAULTS: u64 = 5 * WINDOW;

struct World {
    random: StdRng,
    chain: Chain,
    has_faults: bool,
    /// Each transfer that has left, with the heights at which someone offers it to a block.
    sent: Vec<(Height, Transfer)>,
    /// The bills that a call or an earlier release has been given.
    begun: HashSet<u64>,
    first_created: BTreeMap<u64, u64>,
    /// How many runs have signed each reference with each last valid height.
    signings: BTreeMap<(Reference, Height), u64>,
    /// What runs have said can never take effect.
    too_old: Vec<Order>,
    expired: Vec<Order>,
    /// The deadline of each order that was signed for a payment that has one.
    deadlines: BTreeMap<TransferId, u64>,
    /// How often each kind of result has come.
    seen: BTreeMap<String, u64>,
}

/// What a shell knows of its run.
struct Call {
    goal: Goal,
    payments: &'static [Payment],
    sender: Sender,
    asked: Height,
    began: Height,
    given: Vec<Transfer>,
    signed: HashSet<TransferId>,
    was_deceived: bool,
}

struct Shell {
    run: Run<'static>,
    call: Call,
    /// Each with the heights at which it was asked and is answered.
    questions: Vec<(Asked, Question, [Height; 2])>,
    /// Each with its members that have not ended, and the time to give it up.
    attempts: Vec<(Transfer, Vec<Option<Member>>, Option<u64>)>,
}

impl World {
    fn fault(&mut self, chance: f64) -> bool {
        self.has_faults && self.random.random_bool(chance)
    }

    fn lag(&mut self) -> usize {
        if self.fault(0.3) { self.random.random_range(1..4) } else { 0 }
    }

    fn delay(&mut self) -> u64 {
        if self.fault(0.1) { self.random.random_range(0..WINDOW + 4) } else { self.lag() as u64 }
    }

    fn send(&mut self, transfer: &Transfer) {
        let due = self.chain.height() + self.delay();
        self.sent.push((due, transfer.clone()));
        // Whoever has seen it can offer it again, also in its last block.
        if self.fault(0.3) {
            self.sent.push((transfer.order.last_valid.back(1).min(due + WINDOW), transfer.clone()));
        }
    }

    fn commit(&mut self) {
        let height = self.chain.height();
        let due = self.sent.extract_if(.., |it| it.0 <= height).map(|it| it.1).collect();
        self.chain.commit(due);
    }

    /// An earlier release pays a bill that nobody has been given, or one that it contests.
    fn pay_as_before(&mut self) {
        let bill = self.random.random_range(1..=BILLS);
        let is_contested = kind_of(bill) == Kind::Contested && self.chain.version().is_live();
        if !self.begun.insert(bill) && !is_contested {
            return;
        }
        // It searched for its own earlier orders.
        let order = self.old_order(bill);
        if self.chain.orders.iter().any(|it| it.0.reference == order.reference) {
            return;
        }
        let transfer = self.chain.sign(order);
        match is_contested {
            true => self.send(&transfer),
            false => self.chain.commit(vec![transfer]),
        }
    }

    fn call(&mut self) -> Option<Shell> {
        let (share, is_lasting) =
            (Goal::Share { joins: false }, self.chain.sender(0).floor().is_none());
        let look_up = Goal::LookUp { proof: Proof::AtAnyCost, is_signed: false };
        let submit = Goal::Submit { orders: Vec::new(), is_new: false };
        let goals = [share.clone(), share.clone(), share, Goal::List, Goal::Whole, look_up, submit];
        let mut goal = goals.choose(&mut self.random).unwrap().clone();
        let mut bills = Vec::from_iter(1..=BILLS);
        bills.retain(|&it| !matches!(goal, Goal::Whole) || kind_of(it) == Kind::Leg);
        let count = self.random.random_range(1..=4);
        let bills = Vec::from_iter(bills.sample(&mut self.random, count).copied());
        let is_shared = matches!(goal, Goal::Share { .. });
        let mut payments =
            Vec::from_iter(bills.iter().filter_map(|&it| self.payment(it, is_shared)));
        self.begun.extend(bills);
        let (asked, mut given) = (self.chain.height(), Vec::new());
        if let Goal::Submit { orders, .. } = &mut goal {
            // Its signer has refused what is misspelt. A dated draft can outlive any check of its references.
            payments.retain(|it| {
                is_lasting && it.name.text().is_some_and(|it| it.right_spelling().is_none())
            });
            payments.retain(|it| it.name.text().is_some_and(|it| it.namesake().is_none()));
            let last_valid = asked.back(2) + self.random.random_range(0..WINDOW);
            for order in Payment::orders(&payments, self.chain.payer, last_valid, 2) {
                let first = orders.last().map_or(0, |it| it.places.end);
                orders.push(SignedOrder {
                    places: first..first + order.member_count(),
                    last_valid,
                    life: Life::Long,
                });
                given.push(self.chain.sign(Order { life: Life::Long, ..order }));
            }
        }
        if payments.is_empty() {
            return None;
        }
        // A teller keeps the state with which it began, unless a payment's time is far from now.
        let age = if is_shared && self.fault(0.5) {
            self.random.random_range(0..2 * WINDOW as usize)
        } else {
            0
        };
        let (sender, began) = (self.chain.sender(age), asked.back(self.lag() as u64));
        let setup = Setup {
            goal: goal.clone(),
            window: WINDOW,
            first_version: self.chain.genesis.version,
            has_old_clients: self.chain.end_of_orders_before(ProtocolVersion::V7).is_none(),
            slot: self.random.random_range(0..slots(WINDOW)),
            began: began.max(sender.height),
        };
        let (payments, signed) = (&*payments.leak(), HashSet::new());
        let run = Run::new(setup, sender.clone(), payments, None);
        let call =
            Call { goal, payments, sender, asked, began, given, signed, was_deceived: false };
        Some(Shell { run, call, questions: Vec::new(), attempts: Vec::new() })
    }

    /// Lets one run do all that it can before the next block, and says whether it goes on.
    fn step(&mut self, Shell { run, call, questions, attempts }: &mut Shell) -> bool {
        let now = self.chain.height();
        let (height, version) = (now.back(self.lag() as u64).max(call.began), self.chain.version());
        let (time_ms, now_ms) = (Chain::time_at(height), Chain::time_at(now));
        let view = View { height, time_ms, block_ms: BLOCK_MS, version, now_ms };
        for (transfer, members, give_up_ms) in attempts.iter_mut() {
            let is_given_up = give_up_ms.is_some_and(|it| it <= now_ms);
            for (member, ending) in members.iter_mut().zip(self.endings(transfer)) {
                if let Some(ending) = ending.or(is_given_up.then_some(Ending::Lapsed)) {
                    member
                        .take()
                        .into_iter()
                        .for_each(|member| run.end_attempt(member, Ending::clone(&ending)));
                }
            }
        }
        attempts.retain(|it| it.1.iter().any(Option::is_some));
        loop {
            if let Some(attempt) = run.next_attempt(&view) {
                let transfers = self.sign(call, attempt.signing, &attempt.members);
                let orders = transfers.iter().flat_map(|it| it.order.members());
                for (order, member) in
                    orders.zip(&attempt.members).filter(|it| it.1.claim.is_none())
                {
                    self.deadlines
                        .extend(call.payments[member.place].deadline.map(|it| (order.id(), it)));
                }
                let mut members = attempt.members.into_iter().map(Some);
                for transfer in transfers {
                    for it in transfer.order.members().filter(|it| call.signed.insert(it.id())) {
                        *self.signings.entry((it.reference, it.last_valid)).or_default() += 1;
                    }
                    let is_lost = self.fault(0.1);
                    if !is_lost {
                        self.send(&transfer);
                    }
                    let own = members.by_ref().take(transfer.order.member_count()).collect();
                    attempts.push((transfer, own, attempt.give_up_ms));
                }
            } else if let Some((asked, question)) = run.next_question(&view) {
                let pause = u64::from(matches!(question, Question::Pause));
                questions.push((asked, question, [now, now + pause + self.delay()]));
            } else if let Some(at) = questions.iter().position(|it| it.2[1] <= now) {
                let (asked, question, [height, _]) = questions.remove(at);
                run.answer(asked, self.answer(call, question, height));
            } else {
                break;
            }
        }
        for place in run.take_ended() {
            self.judge(call, place, run.result(place).unwrap());
        }
        match run.is_over() {
            Ok(false) => {
                assert!(!(questions.is_empty() && attempts.is_empty()), "it waits for nothing");
                return !self.fault(0.02);
            }
            Ok(true) if matches!(call.goal, Goal::LookUp { .. }) => {
                self.judge_fates(call, &run.fates())
            }
            Ok(true) => {
                let results =
                    (0..call.payments.len()).map(|place| run.result(place).unwrap().clone());
                self.judge_whole(call, &results.collect_vec());
            }
            Err(_) => {}
        }
        false
    }

    fn sign(&self, call: &Call, signing: Signing, members: &[Member]) -> Vec<Transfer> {
        let (sender, version) = (self.chain.payer, self.chain.version());
        let payments = members.iter().map(|it| it.payment(sender, call.payments)).collect_vec();
        let orders = match signing {
            Signing::Given(number) => return vec![call.given[number].clone()],
            Signing::Atomic { last_valid } => {
                Vec::from_iter(Payment::atomic_order(&payments, sender, last_valid))
            }
            Signing::Bulks { last_valid } => {
                let network = self.chain.genesis.hash();
                Packing { network, version, sender, last_valid }.orders(&payments).unwrap()
            }
        };
        orders.into_iter().map(|it| self.chain.sign(it)).collect()
    }
}

fn simulate(seed: u64) -> BTreeMap<String, u64> {
    let mut random = StdRng::seed_from_u64(seed);
    let first = ProtocolVersion(random.random_range(4..=7));
    let is_dated = first >= ProtocolVersion::V5 && random.random_bool(0.4);
    let raises_at = random.random_range(0..2 * BLOCKS_WITH_FAULTS);
    let mut world = World {
        chain: Chain::new(first, if is_dated { AccountKind::Dated } else { AccountKind::Lasting }),
        random,
        has_faults: false,
        sent: Vec::new(),
        begun: HashSet::new(),
        first_created: BTreeMap::new(),
        signings: BTreeMap::new(),
        too_old: Vec::new(),
        expired: Vec::new(),
        deadlines: BTreeMap::new(),
        seen: BTreeMap::new(),
    };
    let has_old_clients = |world: &World| !is_dated && world.chain.version() < ProtocolVersion::V7;
    (0..8).filter(|_| !is_dated && first < ProtocolVersion::V7).for_each(|_| world.pay_as_before());
    if !first.is_live() {
        world.chain.propose(ProtocolVersion::V6);
    }
    let ready = world.chain.height() + if first.is_live() { 2 } else { 2 * WINDOW };
    while world.chain.height() < ready {
        world.commit();
    }
    assert!(world.chain.version().is_live());
    let mut shells = Vec::new();
    for block in 0..BLOCKS_WITH_FAULTS + 4 * WINDOW {
        world.has_faults = block < BLOCKS_WITH_FAULTS;
        if block == raises_at && world.has_faults && first < ProtocolVersion::V7 {
            world.chain.propose(ProtocolVersion::V7);
        }
        if has_old_clients(&world) && world.fault(0.15) {
            world.pay_as_before();
        }
        while world.fault(0.4) {
            shells.extend(world.call());
        }
        shells.retain_mut(|shell| world.step(shell));
        world.commit();
    }
    assert!(shells.is_empty(), "a call never ends");
    world.judge_chain();
    world.seen
}

#[test]
fn no_bill_is_paid_twice_and_each_result_is_true() {
    let chosen = std::env::var("KEYTURN_SEEDS").ok().map(|it| {
        let (first, end) = it.split_once("..").expect("give A..B");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let mut seen = BTreeMap::<String, u64>::new();
    for seed in chosen.clone().unwrap_or(SEEDS) {
        let own = catch_unwind(|| simulate(seed)).unwrap_or_else(|_| panic!("seed {seed} fails"));
        own.into_iter().for_each(|(result, count)| *seen.entry(result).or_default() += count);
    }
    println!("{seen:?}");
    let all = "Now,Before,Conflict,rejected as late,Late,TooOld,Expired,Misspelt,Respelt,Claimed,Redated,Reused,Repeats";
    let unseen = all.split(',').filter(|it| !seen.contains_key(*it)).collect_vec();
    assert!(chosen.is_some() || unseen.is_empty(), "no seed gives {unseen:?}");
}
