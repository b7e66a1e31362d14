//! Seeded random blocks, against a model that is too simple to be wrong in the same way.

use keyturn_chain::control::Change;
use keyturn_chain::{
    AccountId, Action, Entry, Height, Order, Outcome, Reason, Reference, Transfer, Tree,
};
use keyturn_crypto::{Hash, Keys, Owner, ProtocolVersion};
use keyturn_ledger::Place;
use rand::prelude::*;

use crate::bank::{
    BALANCE, Bank, WINDOW, batch, funded, id, open, pay, payment, reference, signer,
};
use crate::snapshots::restore;

const FUNDED: u32 = 3;
/// Enough for the tree to grow by several levels, and the array by a page.
const PEOPLE: u32 = 40;
const REFERENCES: u32 = 12;

#[derive(Clone)]
struct Person {
    id: AccountId,
    keys: Owner,
    balance: u64,
}

/// A transfer, with the truth about its signatures.
#[derive(Clone)]
struct Offer {
    transfer: Transfer,
    signed_by: Keys,
    proved: bool,
}

#[derive(Default)]
struct Model {
    people: Vec<Person>,
    used: Vec<(AccountId, Reference, Place)>,
}

impl Model {
    fn find(&self, sender: AccountId, reference: Reference, open: Height) -> Option<Place> {
        let mut held = self.used.iter().filter(|(.., place)| open <= place.height + WINDOW);
        held.find(|used| (used.0, used.1) == (sender, reference)).map(|used| used.2)
    }

    fn block(&mut self, height: Height, has_bulks: bool, offers: &[Offer]) -> Vec<Outcome> {
        let (start, mut outcomes) = (self.people.clone(), Vec::new());
        let usable =
            offers.iter().filter(|offer| has_bulks || offer.transfer.order.member_count() == 1);
        let members =
            usable.flat_map(|offer| offer.transfer.order.members().map(move |it| (it, offer)));
        for (order, Offer { signed_by, proved, .. }) in members {
            let is_sender =
                |person: &Person| person.id == order.sender && person.keys == *signed_by;
            if let Some(sender) = start.iter().position(is_sender)
                && (height..=height + WINDOW).contains(&order.last_valid)
                && self.find(order.sender, order.reference, height).is_none()
            {
                let place = Place { height, position: outcomes.len() as u32 };
                self.used.push((order.sender, order.reference, place));
                let refused = self.act(sender, &order.action, *proved).err();
                outcomes.push(refused.map_or(Outcome::Settled, Outcome::Rejected));
            }
        }
        outcomes
    }

    fn act(&mut self, sender: usize, action: &Action, proved: bool) -> Result<(), Reason> {
        let place = |id| self.people.iter().position(|person| person.id == id);
        let (receiver, amount) = match action {
            Action::Pay { amount, .. } if amount.0 == 0 => return Err(Reason::ZeroAmount),
            Action::Pay { receiver, amount } => {
                (place(*receiver).ok_or(Reason::UnknownReceiver)?, amount.0)
            }
            Action::Open { keys, .. } if place(AccountId::of_owner(keys)).is_some() => {
                return Err(Reason::AccountExists);
            }
            Action::Open { amount, .. } => (self.people.len(), amount.0),
            Action::Rekey { .. } if !proved => return Err(Reason::BadProof),
            Action::Rekey { keys, .. } => {
                self.people[sender].keys = keys.clone();
                return Ok(());
            }
            _ => {
                unreachable!("no member is one")
            }
        };
        let left = self.people[sender].balance.checked_sub(amount);
        self.people[sender].balance = left.ok_or(Reason::InsufficientFunds)?;
        if let Action::Open { keys, .. } = action {
            self.people.push(Person {
                id: AccountId::of_owner(keys),
                keys: keys.clone(),
                balance: 0,
            });
        }
        self.people[receiver].balance += amount;
        Ok(())
    }
}

/// Each person moves between its first keys and one other set.
fn offer(bank: &Bank, rng: &mut StdRng) -> Offer {
    let sender = rng.random_range(0..PEOPLE).min(rng.random_range(0..PEOPLE) / 2);
    let (other, number) = (rng.random_range(0..PEOPLE), rng.random_range(0..REFERENCES));
    let (amount, proved) = (rng.random_range(0..BALANCE / 5), rng.random_bool(0.7));
    let mut keys = || signer(sender + PEOPLE * u32::from(rng.random_bool(0.3)));
    let (signer_now, signer_next) = (keys(), keys());
    let action = match rng.random_range(0..10) {
        0 => bank.rekey(sender, number + u32::from(!proved), &signer_next),
        1..4 => open(&signer(other), amount),
        _ => pay(other, amount),
    };
    let last_valid = bank.state.height() + rng.random_range(0..WINDOW + 4);
    let mut order = Order { last_valid, ..bank.order(sender, number, action) };
    if let Some(first) = order.payment().filter(|_| rng.random_bool(0.3)) {
        let mut another = |amount| payment(rng.random_range(0..REFERENCES), other, amount);
        let payments = [first, another(1), another(amount), another(2)];
        order = Order::bulk(order.sender, last_valid, &payments).unwrap();
    }
    Offer { transfer: bank.sign(order, &signer_now), signed_by: signer_now.keys(), proved }
}

fn assert_agree(bank: &Bank, model: &Model) {
    let mut accounts = Vec::new();
    for Person { id, keys, balance } in &model.people {
        let proof = bank.state.prove_account(id).unwrap();
        proof.check(bank.tip().unwrap()).unwrap();
        assert_eq!((&proof.account.keys, proof.account.posting.balance.0), (keys, *balance));
        let blocks = bank.blocks.iter();
        let entries = blocks.flat_map(|(header, body)| Entry::of_account(id, header.height, body));
        let hash = entries.fold(Hash::default(), |before, entry| entry.hash_after(&before));
        assert_eq!(proof.account.posting.entries_hash, hash);
        for reference in (0..REFERENCES).map(reference) {
            let open = bank.state.height().next();
            assert_eq!(bank.state.find(id, &reference), model.find(*id, reference, open));
        }
        accounts.push(proof.account);
    }
    assert_eq!(bank.state.prove_account(&id(0)).unwrap().state.accounts, Tree::of(&accounts));
}

#[test]
fn the_ledger_agrees_with_the_model_through_late_batches_restores_and_version_3() {
    let mut most_people = 0;
    for seed in 0..8 {
        println!("seed {seed}");
        let (mut rng, mut bank) = (StdRng::seed_from_u64(seed), Bank::of_version_1(funded(FUNDED)));
        let person =
            |who| Person { id: id(who), keys: signer(who).keys().into(), balance: BALANCE };
        let mut model = Model { people: (0..FUNDED).map(person).collect(), ..Model::default() };
        let mut waiting = Vec::new();
        let mut activation = Height(u64::MAX);
        for step in 0..100 {
            if step == 12 * seed {
                activation = bank.pass(Change::Version(ProtocolVersion::V3));
            }
            for _ in 0..2 {
                let count = rng.random_range(0..20);
                let offers: Vec<_> = (0..count).map(|_| offer(&bank, &mut rng)).collect();
                let transfers: Vec<_> = offers.iter().map(|sent| sent.transfer.clone()).collect();
                waiting.push((offers, bank.state.pre_verify(&[batch(&transfers)]).remove(0)));
            }
            // A batch may come late, twice or never.
            let named = waiting.iter().filter(|_| rng.random_bool(0.4)).cloned();
            let (offers, pre_verified): (Vec<_>, Vec<_>) = named.unzip();
            waiting.retain(|_| rng.random_bool(0.6));
            let open = bank.state.height().next();
            let expected = model.block(open, open >= activation, &offers.concat());
            assert_eq!(bank.commit_pre_verified(&pre_verified), expected);
            if rng.random_bool(0.2) {
                bank.state = restore(&bank, bank.state.freeze());
                assert_agree(&bank, &model);
            }
        }
        assert_agree(&bank, &model);
        most_people = most_people.max(model.people.len());
    }
    assert!(most_people > 32, "some seed must fill a page of accounts");
}
