//! A clearing house and its members, each with an account in two assets.
//!
//! They issue, suspend, hold and settle terms. Each also tries what only another may do, ends holds
//! twice or by the time of another, and presents terms with a leg left out.

use std::collections::VecDeque;

use keyturn_chain::control::Change;
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, AssetCode, AssetTerms, Details, Item, Leg, Memo,
    NewAsset, Order, Pledge, Reference, Step, Suspension, Terms,
};
use keyturn_crypto::{Hash, Signer, Suite};

use crate::sim::Simulation;
use crate::sim::operators::Goal;

/// How many of their latest holds and terms they still act on.
const REMEMBERED: usize = 6;
/// The owner that opens their first account.
const FOUNDER: usize = 0;

pub struct House {
    /// The first three are of the first asset. The first of each three is its asset's issuer.
    accounts: Vec<Account>,
    pub(super) holds: VecDeque<Pledge>,
    /// The members of their latest dispatches, each with its sender.
    pub(super) sent: VecDeque<(AccountId, Item)>,
    terms: VecDeque<Terms>,
}

struct Account {
    id: AccountId,
    asset: Option<AssetCode>,
    kind: AccountKind,
    signer: Signer,
}

impl Account {
    fn opening(&self, amount: u64) -> Action {
        let (keys, amount) = (self.signer.keys().into(), Amount(amount));
        Action::Open { keys, amount, kind: self.kind, asset: self.asset }
    }
}

fn code(text: &str) -> AssetCode {
    text.parse().expect("it is a code")
}

impl House {
    /// The proposal that names the first asset, or else adds the second.
    pub fn proposal(&self, is_new: bool) -> Change {
        let [first, Account { kind, signer, .. }] = [0, 3].map(|at| &self.accounts[at]);
        match is_new {
            false => {
                Change::NameAsset(AssetTerms { code: code("EUR"), decimals: 2, issuer: first.id })
            }
            true => Change::NewAsset(NewAsset {
                code: code("USD"),
                decimals: 2,
                keys: signer.keys().into(),
                kind: *kind,
            }),
        }
    }

    pub(super) fn issuer_for(&self, account: AccountId) -> AccountId {
        self.accounts[if self.account(account).asset.is_none() { 0 } else { 3 }].id
    }

    fn account(&self, id: AccountId) -> &Account {
        self.accounts
            .iter()
            .find(|account| account.id == id)
            .expect("they deal only with each other")
    }
}

impl Simulation {
    /// From version 5 on, operators pass the house's assets, and it is at work whenever clients pay.
    pub fn keep_house(&mut self) {
        let mut accounts = Vec::new();
        for asset in [None, Some(code("USD"))] {
            for kind in self.clients.rng.shuffled([
                AccountKind::Lasting,
                AccountKind::Lasting,
                AccountKind::Dated,
            ]) {
                let signer = self.new_signer(Suite::HYBRID);
                let id = AccountId::in_asset(asset, kind, &signer.keys().into());
                accounts.push(Account { id, asset, kind, signer });
            }
        }
        self.clients.house = Some(House {
            accounts,
            holds: VecDeque::new(),
            sent: VecDeque::new(),
            terms: VecDeque::new(),
        });
        let goals = &mut self.agenda.goals;
        for is_new in self.clients.rng.shuffled([false, true]) {
            goals.push_front(Goal::Asset { is_new });
        }
    }

    pub(super) fn tend_house(&mut self) {
        let is_open = self.clients.percent > 0;
        let Some(mut house) = self.clients.house.take_if(|_| is_open) else { return };
        match self.clients.rng.index(30) {
            0..2 => self.open_or_fund(&house),
            2..4 => self.act_as_issuer(&house),
            4..6 => {
                let pledge = self.draw_pledge(&house);
                self.place_hold(&mut house, pledge, None);
            }
            6..9 => self.end_hold(&house),
            9 => self.agree_on_terms(&mut house),
            10..13 => self.present_terms(&house),
            13 if self.clients.rng.percent(30) => self.race_a_suspension(&mut house),
            14 if self.clients.rng.percent(40) => self.agree_on_a_cycle(&mut house),
            _ => {}
        }
        self.tend_banks(&mut house);
        house.holds.truncate(REMEMBERED);
        house.terms.truncate(REMEMBERED / 2);
        self.clients.house = Some(house);
    }

    fn open_or_fund(&mut self, house: &House) {
        let three =
            self.clients.rng.choose(house.accounts.chunks(3)).expect("there are two assets");
        match three.iter().position(|it| self.judge.books.keys_of(&it.id).is_none()) {
            Some(0) => {
                let sender = self.clients.owners[FOUNDER].account;
                let last_valid = self.judge.height() + self.genesis.window_blocks;
                let order = Order::new(
                    sender,
                    Reference(self.clients.rng.bytes()),
                    last_valid,
                    three[0].opening(60),
                );
                let transfer = self.sign_order(FOUNDER, order);
                self.send_to_any(transfer);
            }
            unopened => {
                let pay = Action::Pay {
                    receiver: three[1 + self.clients.rng.index(2)].id,
                    amount: Amount(20),
                };
                self.act(house, three[0].id, Action::Issue { amount: Amount(25) });
                self.act(house, three[0].id, unopened.map_or(pay, |at| three[at].opening(20)));
            }
        }
    }

    fn act_as_issuer(&mut self, house: &House) {
        let Pledge { sender, receiver: account, amount, .. } = self.draw_pledge(house);
        let rng = &mut self.clients.rng;
        let sender = if rng.percent(85) { house.issuer_for(sender) } else { sender };
        let action = match rng.index(12) {
            0 => Action::Issue { amount: rng.one_of([amount, Amount(u64::MAX)]) },
            1 => Action::Redeem { amount },
            2..4 => {
                let suspension =
                    rng.one_of([Suspension::Debits, Suspension::Credits, Suspension::Both]);
                Action::Suspend { account, suspension }
            }
            _ => Action::Suspend { account, suspension: Suspension::None },
        };
        self.act(house, sender, action);
    }

    /// An account makes a hold and is paid just as it is suspended.
    fn race_a_suspension(&mut self, house: &mut House) {
        let pledge = self.draw_pledge(house);
        let (account, receiver) = (pledge.sender, pledge.receiver);
        let suspend = Action::Suspend { account, suspension: Suspension::Both };
        self.act(house, house.issuer_for(account), suspend);
        self.act(house, receiver, Action::Pay { receiver: account, amount: Amount(1) });
        self.place_hold(house, pledge, None);
    }

    /// Its two accounts are mostly of one asset.
    pub(super) fn draw_pledge(&mut self, house: &House) -> Pledge {
        self.draw_pledge_of(house, None)
    }

    pub(super) fn draw_pledge_of(&mut self, house: &House, sender: Option<AccountId>) -> Pledge {
        let rng = &mut self.clients.rng;
        let open = house.accounts.iter().filter(|it| self.judge.books.keys_of(&it.id).is_some());
        let open = open.filter(|it| sender.is_none_or(|sender| it.id == sender));
        let (sender, may_cross) = (rng.choose(open).unwrap_or(&house.accounts[0]), rng.percent(5));
        let receivers = house.accounts.iter().filter(|it| may_cross || it.asset == sender.asset);
        let receiver = rng.choose(receivers).expect("the sender is one").id;
        let amount = Amount(if rng.percent(8) { rng.one_of([0, 150]) } else { rng.number(1..=9) });
        let memo = Memo::new(&b"invoice"[..amount.0 as usize % 3]).expect("it is short");
        let created = (sender.kind == AccountKind::Dated).then(|| self.judge.state.time_ms());
        let details = Details { created, memo };
        Pledge { sender: sender.id, reference: Reference(rng.bytes()), receiver, amount, details }
    }

    fn place_hold(&mut self, house: &mut House, pledge: Pledge, terms: Option<Hash>) {
        let Pledge { sender, reference, receiver, amount, details } = pledge.clone();
        let blocks = if terms.is_some() { 16 } else { self.clients.rng.number(0..=8) as u32 };
        let hold = Action::Hold { receiver, amount, blocks, terms: terms.map(Into::into) };
        let order = Order { reference, details, ..self.order_of(house, sender, hold) };
        self.send_for(house, order);
        house.holds.push_front(pledge);
    }

    fn end_hold(&mut self, house: &House) {
        let rng = &mut self.clients.rng;
        let Some(mut pledge) = rng.choose(&house.holds).cloned() else { return };
        pledge.amount.0 += u64::from(rng.percent(5));
        if let Some(created) = &mut pledge.details.created {
            // As an end that was signed for an earlier hold with the same reference.
            *created -= u64::from(rng.percent(30));
        }
        let sender = if rng.percent(85) { pledge.receiver } else { pledge.sender };
        let end = rng.one_of([Action::Accept, Action::Accept, Action::Decline, Action::Expire]);
        self.act(house, sender, end(pledge.into()));
    }

    fn agree_on_terms(&mut self, house: &mut House) {
        let count = self.clients.rng.index(3);
        let pledges = Vec::from_iter((0..count).map(|_| self.draw_pledge(house)));
        let Pledge { sender, receiver, amount, .. } = self.draw_pledge(house);
        let accepted = pledges.iter().map(|pledge| Leg::Accept(pledge.clone().into()));
        let paid = [Amount(1), amount].map(|amount| Leg::Pay { receiver, amount });
        let terms = Terms { sender, legs: self.clients.rng.shuffled(accepted.chain(paid)) };
        for pledge in pledges {
            self.place_hold(house, pledge, Some(terms.digest()));
        }
        house.terms.push_front(terms);
    }

    /// Its settler pays out far more than it has, from the hold that it accepts.
    fn agree_on_a_cycle(&mut self, house: &mut House) {
        let drawn = self.draw_pledge(house);
        let settler = drawn.sender;
        let (issuer, amount) = (house.issuer_for(settler), Amount(5_000));
        let pledge = Pledge { sender: issuer, receiver: settler, amount, ..drawn };
        let legs = [Leg::Accept(pledge.clone().into()), Leg::Pay { receiver: issuer, amount }];
        let terms = Terms { sender: settler, legs: legs.into() };
        self.act(house, issuer, Action::Issue { amount });
        self.place_hold(house, pledge, Some(terms.digest()));
        house.terms.push_front(terms);
    }

    fn present_terms(&mut self, house: &House) {
        let Some(Terms { sender, legs }) = self.clients.rng.choose(&house.terms) else { return };
        let legs = &legs[usize::from(self.clients.rng.percent(20))..];
        let members = Vec::from_iter(
            legs.iter().map(|leg| self.order_of(house, *sender, leg.clone().into())),
        );
        let steps: Vec<Step> = members.iter().filter_map(Order::step).collect();
        if self.clients.rng.percent(20) {
            self.send_for(house, members[members.len() - 1].clone());
        }
        self.send_for(
            house,
            Order::atomic(*sender, members[0].last_valid, &steps).expect("it has legs"),
        );
    }

    pub(super) fn act(&mut self, house: &House, sender: AccountId, action: Action) {
        let order = self.order_of(house, sender, action);
        self.send_for(house, order);
    }

    pub(super) fn order_of(&mut self, house: &House, sender: AccountId, action: Action) -> Order {
        let is_dated =
            house.account(sender).kind == AccountKind::Dated && !action.is_always_lasting();
        let details =
            Details { created: is_dated.then(|| self.judge.state.time_ms()), ..Details::NONE };
        let last_valid = self.judge.height() + self.genesis.window_blocks;
        Order {
            details,
            ..Order::new(sender, Reference(self.clients.rng.bytes()), last_valid, action)
        }
    }

    pub(super) fn send_for(&mut self, house: &House, order: Order) {
        self.judge.books.authorize(&order);
        let signer = &house.account(order.sender).signer;
        self.send_to_any(order.sign(self.judge.network(), signer));
    }
}
