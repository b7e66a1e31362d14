//! Atomic bulks, and holds that are bound to terms.

use keyturn_chain::Outcome::{Held, Rejected, Settled};
use keyturn_chain::Reason::*;
use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{Action, Amount, Details, Leg, Memo, Order, Pledge, Step, Terms, Transfer};
use keyturn_ledger::Admissibility::{Refused, Repeat};
use keyturn_ledger::Refusal;

use crate::assets::in_usd;
use crate::bank::{
    Bank, WINDOW, created, dated_id, funded, id, open_dated, pay, reference, signer,
};
use crate::holds::{hold, pledge};

fn pays(receiver: u32, amount: u64) -> Leg {
    Leg::Pay { receiver: id(receiver), amount: Amount(amount) }
}

impl Bank {
    /// Its references are numbered from `first`.
    fn atomic(&self, sender: u32, first: u32, legs: &[Leg]) -> Transfer {
        let step = |(number, leg): (u32, &Leg)| Step {
            reference: reference(number),
            details: Details::NONE,
            leg: leg.clone(),
        };
        let steps = Vec::from_iter((first..).zip(legs).map(step));
        let order = Order::atomic(id(sender), self.state.height() + WINDOW, &steps).unwrap();
        self.sign(order, &signer(sender))
    }

    fn bind(&self, who: u32, pledge: &Pledge, terms: &Terms) -> Transfer {
        let Pledge { sender, reference, receiver, amount, details } = pledge.clone();
        let action =
            Action::Hold { receiver, amount, blocks: 99, terms: Some(terms.digest().into()) };
        self.sign(Order { sender, reference, details, ..self.order(who, 0, action) }, &signer(who))
    }
}

#[test]
fn a_netting_cycle_names_its_defaulters_moves_nothing_and_settles_whole_once_they_have_paid() {
    let mut bank = Bank::of_version_5(funded(5));
    let debts = [1, 2, 3].map(|debtor| pledge(debtor, 1, 0, 90));
    let legs = [&debts.clone().map(|it| Leg::Accept(it.into()))[..], &[pays(4, 370)]].concat();
    let terms = Terms { sender: id(0), legs };
    let outcomes = bank.commit(&[bank.bind(2, &debts[1], &terms), bank.atomic(0, 10, &terms.legs)]);
    assert_eq!(outcomes[1..], [NoSuchHold, BulkFailed, NoSuchHold, BulkFailed].map(Rejected));
    assert_eq!([0, 2, 4].map(|who| bank.money(who)), [(100, 0), (10, 90), (100, 0)]);

    let late = [bank.bind(1, &debts[0], &terms), bank.bind(3, &debts[2], &terms)];
    assert_eq!(bank.commit(&late), [Held; 2]);
    assert_eq!(bank.commit(&[bank.atomic(0, 10, &terms.legs)]), []);
    let outcomes = bank.commit(&[bank.atomic(0, 20, &terms.legs), bank.atomic(0, 30, &terms.legs)]);
    assert_eq!(
        outcomes,
        [[Settled; 4], [NoSuchHold, NoSuchHold, NoSuchHold, BulkFailed].map(Rejected)].concat()
    );
    assert_eq!([0, 2, 4].map(|who| bank.money(who)), [(0, 0), (10, 0), (470, 0)]);
}

#[test]
fn terms_settle_once_though_their_dated_payer_holds_the_same_again() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[bank.transfer(0, 1, open_dated(5, 50))]);
    let debt = |bank: &Bank| Pledge {
        sender: dated_id(5),
        details: created(bank.state.time_ms()),
        ..pledge(5, 1, 0, 1)
    };
    let first = debt(&bank);
    let terms = Terms { sender: id(0), legs: vec![Leg::Accept(first.clone().into()), pays(1, 20)] };
    let outcomes = bank.commit(&[bank.bind(5, &first, &terms), bank.atomic(0, 10, &terms.legs)]);
    assert_eq!(outcomes, [Held, Settled, Settled]);
    bank.idle(WINDOW);
    let [same, later] = [first, debt(&bank)].map(|it| bank.bind(5, &it, &terms));
    let outcomes = bank.commit(&[same, later, bank.atomic(0, 20, &terms.legs)]);
    assert_eq!(outcomes, [Held, Rejected(NoSuchHold), Rejected(BulkFailed)]);
}

#[test]
fn two_assets_change_hands_only_by_the_very_terms_that_both_holds_name() {
    let mut bank = Bank::of_two_assets(3);
    let (euros, dollars) = (
        pledge(1, 1, 2, 50),
        Pledge { sender: in_usd(2), receiver: in_usd(1), ..pledge(2, 1, 1, 60) },
    );
    let [ours, theirs] = [&euros, &dollars].map(|it| Leg::Accept(it.clone().into()));
    let terms = Terms { sender: id(2), legs: vec![ours.clone(), theirs.clone()] };
    assert_eq!(
        bank.commit(&[bank.bind(1, &euros, &terms), bank.bind(2, &dollars, &terms)]),
        [Held; 2]
    );
    for cheat in [
        bank.transfer(2, 9, ours.clone().into()),
        bank.atomic(2, 10, &terms.legs[..1]),
        bank.atomic(1, 20, &terms.legs),
        bank.atomic(2, 30, &[ours, theirs, pays(0, 1)]),
    ] {
        assert_eq!(bank.commit(&[cheat])[0], Rejected(WrongTerms));
    }
    assert_eq!(bank.commit(&[bank.atomic(2, 40, &terms.legs)]), [Settled; 2]);
    let dollars = bank.state.account(&in_usd(1)).unwrap().posting.balance;
    assert_eq!((bank.balance(2), dollars, bank.supplies()), (150, Amount(160), vec![300, 300]));
}

#[test]
fn a_bulk_that_runs_short_on_the_way_pays_nobody() {
    let mut bank = Bank::of_version_5(funded(2));
    let short = bank.atomic(0, 10, &[pays(1, 60), pays(0, 41), pays(1, 1)]);
    assert_eq!(bank.commit(&[short]), [Rejected(BulkUnfunded); 3]);
    let exact = bank.atomic(0, 20, &[pays(1, 60), pays(0, 40), pays(1, 40)]);
    assert_eq!((bank.commit(&[exact]), bank.balance(0)), (vec![Settled; 3], 0));
}

#[test]
fn a_bulk_is_dropped_whole_with_any_member_and_its_other_references_stay_free() {
    let mut bank = Bank::of_version_5(funded(2));
    let limits = vec![Parameter::LastingPerSecond(6), Parameter::LastingPerAccount(5)];
    bank.enact(Change::Parameters(limits));
    let legs = [pays(1, 1), pays(1, 2)];
    let (bulk, rival) = (bank.atomic(0, 10, &legs), bank.transfer(0, 11, pay(1, 2)));
    assert_eq!(bank.commit(&[rival, bulk.clone()]), [Settled]);
    assert!(matches!(bank.admit(&bulk)[..], [Refused(Refusal::BrokenBulk), Repeat(_)]));
    // A block has room for three, and the account for five in all.
    let [first, second] = [9, 20].map(|number| bank.atomic(0, number, &legs));
    assert_eq!(bank.commit(&[bulk, first, second.clone()]), [Settled; 2]);
    assert_eq!(bank.commit(&[bank.transfer(0, 1, pay(1, 1)), second.clone()]), [Settled]);
    assert_eq!(bank.admit(&second), [Refusal::BrokenBulk, Refusal::LastingLimit].map(Refused));

    let twice = [(); 2].map(|()| Leg::Accept(pledge(0, 1, 1, 1).into()));
    let same_reference = Order { reference: reference(31), ..bank.atomic(1, 30, &legs).order };
    for repeating in [bank.atomic(1, 30, &twice), bank.sign(same_reference, &signer(1))] {
        assert_eq!(bank.admit(&repeating), [Refused(Refusal::RepeatsItself); 2]);
    }
}

#[test]
fn nobody_writes_a_memo_into_a_payers_statement_by_ending_its_hold() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[bank.transfer(0, 1, hold(1, 5, 99))]);
    let (pledge, memo) = (pledge(0, 1, 1, 5), Memo::new(b"paid in full").unwrap());
    let details = Details { memo, ..Details::NONE };
    let noted =
        |number, action| Order { details: details.clone(), ..bank.order(1, number, action) };
    let (payment, accept) = (noted(1, pay(0, 1)), noted(2, Action::Accept(pledge.clone().into())));
    let after_payment = |end: &Order| {
        Order::atomic(id(1), end.last_valid, &[&payment, end].map(|it| it.step().unwrap())).unwrap()
    };
    let honest = after_payment(&Order { details: Details::NONE, ..accept.clone() });
    for order in [after_payment(&accept), accept, noted(3, Action::Decline(pledge.into()))] {
        let transfer = bank.sign(order, &signer(1));
        assert_eq!(bank.admit(&transfer)[0], Refused(Refusal::MemoOnAnEnd));
        assert_eq!(bank.commit(&[transfer]), []);
    }
    assert_eq!(bank.commit(&[bank.sign(honest, &signer(1))]), [Settled; 2]);
}
