//! The clearing house's members as banks, from protocol version 7 on.
//!
//! They send credit transfers with deadlines close to the blocks' times, send them again with other
//! deadlines and ciphertexts, answer late, twice or for another bank, and seal to keys that are gone.

use keyturn_chain::{
    AccountId, Action, Amendment, AssetId, Capsule, End, Item, Message, Order, Part, Pledge,
    Publication, Purpose, Verdict,
};
use keyturn_crypto::{Hash, MessageKey, MessageScheme, ProtocolVersion, Rule};

use super::house::House;
use crate::sim::Simulation;
use crate::sim::operators::Goal;

/// How many members of their latest dispatches they may send again.
const REMEMBERED: usize = 12;

impl Simulation {
    /// Has operators raise the version to 7, once the house has its assets.
    pub fn raise_for_banks(&mut self) {
        let goals = &mut self.agenda.goals;
        let last = goals.iter().rposition(|it| matches!(it, Goal::Asset { .. }));
        goals.insert(last.map_or(0, |at| at + 1), Goal::Version(ProtocolVersion::V7));
    }

    pub(super) fn tend_banks(&mut self, house: &mut House) {
        if !self.judge.committee().version.has(Rule::CreditTransfers) {
            return;
        }
        let pledge = self.draw_pledge(house);
        let (bank, issuer) = (pledge.sender, house.issuer_for(pledge.sender));
        match self.clients.rng.index(24) {
            0..2 => self.keep_register(house, pledge),
            2..4 if self.key_of(bank, bank).is_none() || self.clients.rng.percent(15) => {
                let rng = &mut self.clients.rng;
                let secrets = [Hash([1; 32]), Hash([2; 32])];
                let key =
                    MessageKey { scheme: MessageScheme::X_WING, bytes: rng.bytes::<8>().into() };
                let (secret, replaces) =
                    (secrets[usize::from(rng.percent(15))], rng.choose(secrets));
                self.act(
                    house,
                    bank,
                    Action::Publish(Publication { secret, key, replaces }.into()),
                );
            }
            4 if bank != issuer => {
                let is_locked = self.clients.rng.percent(20);
                self.act(house, issuer, Action::Lock { account: bank, is_locked });
            }
            5..10 => self.send_transfers(house, bank),
            10..16 => self.answer(house),
            _ => {}
        }
        house.sent.truncate(REMEMBERED);
    }

    fn keep_register(&mut self, house: &House, Pledge { sender, receiver: account, .. }: Pledge) {
        let sender = if self.clients.rng.percent(90) { house.issuer_for(sender) } else { sender };
        let item = |_| {
            let rng = &mut self.clients.rng;
            let agent = format!("BANKDEF{}", rng.index(4)).parse().expect("it is a BIC");
            let amendment = match rng.index(8) {
                0 => Amendment::Start,
                1 => Amendment::Remove(agent),
                2 => Amendment::Forget(agent),
                _ => Amendment::Add { agent, account, may_move: rng.percent(30) },
            };
            Item::from(self.order_of(house, sender, Action::Amend(amendment.into())))
        };
        let items = Vec::from_iter((0..2).map(item));
        self.dispatch(house, sender, items);
    }

    /// The fingerprint of the key that `receiver` has in the register of the asset of `sender`.
    fn key_of(&self, sender: AccountId, receiver: AccountId) -> Option<Hash> {
        let state = &self.judge.state;
        let asset = state.account(&sender).map_or(AssetId::FIRST, |it| it.standing.asset());
        let register = state.register(asset)?.into_proof().register;
        Some(register.mailbox(&receiver)?.key.as_ref()?.fingerprint())
    }

    fn send_transfers(&mut self, house: &mut House, bank: AccountId) {
        let again = house.sent.iter().filter(|(sender, _)| *sender == bank).map(|it| it.1.clone());
        let mut items = Vec::from_iter(again.filter(|_| self.clients.rng.percent(25)));
        for _ in 0..=self.clients.rng.index(3) {
            let Pledge { receiver, amount, .. } = self.draw_pledge_of(house, Some(bank));
            let commitment = Hash(self.clients.rng.bytes());
            let message =
                |purpose| Action::Message(Message { receiver, commitment, purpose }.into());
            let action = match self.clients.rng.index(8) {
                0 => Action::Pay { receiver, amount },
                1 => Action::Hold { receiver, amount, blocks: 5, terms: None },
                2 => message(Purpose::Pay(amount)),
                3 => message(Purpose::Tell),
                _ => message(Purpose::Hold(amount)),
            };
            let order = self.order_of(house, bank, action);
            if order.holds(0).is_some() {
                let (reference, details) = (order.reference, order.details.clone());
                house.holds.push_front(Pledge {
                    sender: bank,
                    reference,
                    receiver,
                    amount,
                    details,
                });
            }
            items.push(order.into());
            house.sent.push_front((bank, items[items.len() - 1].clone()));
        }
        let block_ms = u64::from(self.judge.state.governance().block_settings().block_ms);
        for Item { part: Part { action, deadline, ciphertext }, .. } in &mut items {
            let rng = &mut self.clients.rng;
            *deadline =
                Some(self.judge.state.time_ms().saturating_add(rng.number(0..=12 * block_ms)));
            let bytes = vec![rng.bytes::<1>()[0]; rng.one_of([1, 1024, 1025])];
            *ciphertext = matches!(action, Action::Message(_)).then(|| bytes.into());
        }
        self.dispatch(house, bank, items);
    }

    fn answer(&mut self, house: &House) {
        let Some(first) = self.clients.rng.choose(&house.holds) else { return };
        let is_own = self.clients.rng.percent(90);
        let bank = if is_own { first.receiver } else { first.sender };
        let last_valid = self.judge.height() + self.genesis.window_blocks;
        let end = |pledge: &Pledge| {
            let rng = &mut self.clients.rng;
            let decline = Verdict::Decline(rng.one_of(["", "AC04"]).parse().expect("it is a code"));
            let verdict = if rng.percent(70) { Verdict::Accept } else { decline };
            let mut item = Item::from(End { pledge: pledge.clone(), verdict }.order(last_valid));
            // The judge knows an order by its reference alone.
            item.reference.0[15] ^= u8::from(bank != pledge.receiver);
            item
        };
        let items = house
            .holds
            .iter()
            .filter(|it| it.receiver == first.receiver && (is_own || it.sender == bank))
            .map(end)
            .collect();
        self.dispatch(house, bank, items);
    }

    fn dispatch(&mut self, house: &House, bank: AccountId, items: Vec<Item>) {
        let mut receivers = Vec::new();
        for item in &items {
            if let Action::Message(message) = &item.part.action
                && !receivers.contains(&message.receiver)
            {
                receivers.push(message.receiver);
            }
        }
        let capsule = |receiver| {
            let key = self.key_of(bank, receiver).filter(|_| self.clients.rng.percent(95));
            Capsule {
                key: key.unwrap_or_default(),
                encapsulation: self.clients.rng.bytes::<8>().into(),
            }
        };
        let capsules = receivers.into_iter().map(capsule).collect();
        let last_valid = self.judge.height() + self.genesis.window_blocks;
        self.send_for(
            house,
            Order::dispatch(bank, last_valid, items, capsules).expect("it is well made"),
        );
    }
}
