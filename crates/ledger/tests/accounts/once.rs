//! Version 5's rules against a model that forgets nothing, on random traffic that is mostly repeats.

use std::collections::BTreeSet;

use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{
    AccountId, Action, Details, Height, Life, Memo, Order, Payment, Transfer, decode,
};
use keyturn_ledger::{PreVerified, Rebuild, Redo, SnapshotError, State};
use rand::prelude::*;

use crate::bank::{Bank, WINDOW, batch, dated_id, funded, id, open_dated, payment, signer};
use crate::snapshots::restore;

const PER_BLOCK: usize = 4;
const PER_ACCOUNT: usize = 14;
const DATED: [u32; 2] = [2, 3];

/// Every order that has had an outcome, with its height.
#[derive(Default)]
struct Model(Vec<(u64, Order)>);

impl Model {
    fn sent_by(&self, sender: AccountId) -> impl Iterator<Item = &(u64, Order)> {
        self.0.iter().filter(move |(_, order)| order.sender == sender)
    }

    /// A payment counts once the first of its half window is released.
    fn floor(&self, sender: AccountId, height: u64) -> u64 {
        let (mut first, mut floor) = (None, 0);
        for (at, order) in self.sent_by(sender).filter(|(_, it)| it.details.created.is_some()) {
            let start = first.filter(|first| at - first <= WINDOW / 2).unwrap_or(*at);
            first = Some(start);
            floor =
                floor.max(order.details.created.filter(|_| start + WINDOW < height).unwrap_or(0));
        }
        floor
    }

    /// Why the block at `height`, whose parent has the time `now`, drops `member`.
    fn objection(&self, member: &Order, height: u64, now: u64) -> Option<&'static str> {
        let life = if member.life == Life::Long { 512 * WINDOW } else { WINDOW };
        let own = || self.sent_by(member.sender);
        let logged = || own().filter(|(_, it)| it.details.created.is_none());
        let uses = || own().filter(|(_, it)| it.reference == member.reference);
        let lasting =
            self.0.iter().filter(|(at, it)| *at == height && it.details.created.is_none());
        Some(match member.details.created {
            _ if !(height..=height + life).contains(&member.last_valid.0) => "not valid now",
            Some(_) if !DATED.map(dated_id).contains(&member.sender) => "wrong kind",
            _ if uses().any(|(at, _)| at + WINDOW >= height) => "held",
            None if uses().any(|(_, it)| it.details.created.is_none()) => "logged",
            None if lasting.count() == PER_BLOCK => "block full",
            None if logged().filter(|(at, _)| at / 10 == height / 10).count() == PER_ACCOUNT => {
                "epoch full"
            }
            Some(time) if time <= self.floor(member.sender, height) => "too old",
            Some(time) if time > now + WINDOW * 500 / 4 => "ahead",
            _ => return None,
        })
    }
}

fn draw(bank: &Bank, rng: &mut StdRng) -> Transfer {
    let (who, height) = (rng.random_range(0..4), bank.state.height());
    let (is_dated, members) = (DATED.contains(&who), rng.random_range(1..4));
    let payments = Vec::from_iter((0..members).map(|_| {
        let time = (bank.state.time_ms() + rng.random_range(0..40) * 250).saturating_sub(8000);
        let memo = Memo::new(&b"rent"[..rng.random_range(0..2)]).unwrap();
        let has_time = rng.random_bool(if is_dated { 0.8 } else { 0.05 });
        let details = Details { created: has_time.then_some(time), memo };
        let number = rng.random_range(0..2 * height.0 as u32);
        Payment { details, ..payment(number, rng.random_range(0..3), rng.random_range(0..5)) }
    }));
    let sender = if is_dated { dated_id(who) } else { id(who) };
    let mut order =
        Order::bulk(sender, height + rng.random_range(0..WINDOW + 3), &payments).unwrap();
    if rng.random_bool(0.5) {
        (order.life, order.last_valid) = (Life::Long, height + rng.random_range(0..100));
    }
    if rng.random_bool(0.1) {
        order.action = Action::Cancel;
    }
    bank.sign(order, &signer(who))
}

/// The tip's state, from the snapshot at `height` and an increment.
pub fn rebuild(bank: &Bank, height: Height, base: &[Vec<u8>]) -> State {
    let parts = Vec::from_iter(
        bank.state.freeze().into_increment(height, Default::default()).map(Result::unwrap),
    );
    let (old, own) = (decode(&base[0]).unwrap(), decode(&parts[0]).unwrap());
    let mut rebuild = Rebuild::new(&bank.genesis, old, own, bank.tip().unwrap()).unwrap();
    let read = |of: &[Vec<u8>], chunk: u32| Ok::<_, SnapshotError>(of[1 + chunk as usize].clone());
    while !rebuild.is_complete() {
        rebuild.add_some(|at| read(&parts, at), |at| read(base, at)).unwrap();
    }
    rebuild.into_redo().unwrap().finish(bank.tip()).unwrap()
}

#[test]
fn every_payment_has_one_outcome_at_most_and_the_model_says_which_through_every_kind_of_restart() {
    let mut first = Bank::of_version_5(funded(2));
    first.commit(&DATED.map(|who| first.transfer(0, u32::MAX - who, open_dated(who, 40))));
    let per_second = Parameter::LastingPerSecond(2 * PER_BLOCK as u32);
    first.enact(Change::Parameters(vec![
        per_second,
        Parameter::LastingPerAccount(PER_ACCOUNT as u32),
    ]));
    let mut objections = BTreeSet::new();
    for seed in 0..12 {
        let (mut rng, mut bank, mut model) =
            (StdRng::seed_from_u64(seed), first.clone(), Model::default());
        let (mut batches, mut redo) = (Vec::<PreVerified>::new(), Redo::new(bank.state.clone()));
        let mut base = (bank.state.height(), Vec::from_iter(bank.state.freeze().into_parts()));
        for _ in 0..6 * WINDOW {
            let mut new = PreVerified::from(batch(&[(); 4].map(|()| draw(&bank, &mut rng))));
            bank.look_up(&mut new);
            bank.state.pre_verify_next([&mut new], std::time::Duration::MAX);
            // Old batches come again, with the verdicts and answers of their own time.
            let again = Vec::from_iter((0..2).filter_map(|_| batches.choose(&mut rng).cloned()));
            batches.push(new.clone());
            let block = [again, vec![new]].concat();

            let (height, known, logged) =
                (bank.state.height().next().0, model.0.len(), bank.log.len());
            let transfers = block.iter().flat_map(|it| &it.batch().transfers);
            for member in transfers.flat_map(|transfer| transfer.order.members()) {
                match model.objection(&member, height, bank.state.time_ms()) {
                    Some(objection) => _ = objections.insert(objection),
                    None => model.0.push((height, member)),
                }
            }
            bank.commit_pre_verified(&block);
            let listed = Vec::from_iter(
                bank.last_body().transfers.iter().map(|(it, _)| (height, it.order.clone())),
            );
            assert_eq!(listed, model.0[known..], "seed {seed}");

            assert_eq!(redo.add(bank.tip().unwrap().round, bank.last_body()), bank.log[logged..]);
            if rng.random_bool(0.1) {
                base = (bank.state.height(), bank.state.freeze().into_parts().collect());
                bank.state = restore(&bank, bank.state.freeze());
            } else if rng.random_bool(0.1) {
                bank.state = rebuild(&bank, base.0, &base.1);
            }
        }
        assert!(redo.finish(bank.tip()).is_ok(), "seed {seed}");
        let names = model.0.iter().map(|(_, it)| (it.sender, it.reference, it.details.created));
        assert_eq!(BTreeSet::from_iter(names).len(), model.0.len(), "seed {seed}");
    }
    assert_eq!(objections.len(), 8, "only {objections:?} were met");
}
