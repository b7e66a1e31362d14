//! Lasting references: the log, its proofs and its bounds.

use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    Action, Details, Entry, Fate, Height, LastingLimits, Life, LogEntry, LogProof, Memo, Order,
    Payment, Place, Reason, Role, decode, encode,
};
use keyturn_ledger::Admissibility::{Fit, Refused, Repeat};
use keyturn_ledger::Refusal;

use crate::bank::{BALANCE, Bank, WINDOW, created, funded, id, pay, payment, signer};

fn proof(bank: &Bank, index: usize) -> LogProof {
    let path = Levels::new(merkle::leaves(&bank.log)).path(index);
    let proof = bank.state.prove_logged(bank.log[index], index as u64, path).unwrap();
    decode(&encode(&proof)).unwrap()
}

fn memo(bytes: &[u8]) -> Details {
    Details { created: None, memo: Memo::new(bytes).unwrap() }
}

#[test]
fn a_repeat_is_dropped_at_any_later_height_and_a_rejection_stays_final() {
    let mut bank = Bank::of_version_5(funded(2));
    let both = |bank: &Bank| [bank.transfer(0, 1, pay(1, 60)), bank.transfer(0, 2, pay(1, 60))];
    let first = both(&bank);
    assert_eq!(bank.commit(&first), [Settled, Rejected(Reason::InsufficientFunds)]);
    bank.commit(&[bank.transfer(1, 1, pay(0, 160))]);
    for _ in 0..3 * WINDOW {
        assert_eq!(bank.commit(&both(&bank)), []);
        assert_eq!(bank.admit(&first[1]), [Repeat(Place { height: Height(1), position: 1 })]);
    }
    let bulk = bank.bulk(0, &[payment(1, 1, 60), payment(3, 1, 1)]);
    assert_eq!(bank.admit(&bulk), [Repeat(bank.log[0].place()), Fit]);
    assert_eq!((bank.commit(&[bulk]), bank.balance(1)), (vec![Settled], 1));
}

#[test]
fn the_log_proves_an_outcome_a_conflict_and_a_cancellation_without_a_body() {
    let mut bank = Bank::of_version_5(funded(2));
    let long = Order { life: Life::Long, last_valid: Height(900), ..bank.order(0, 1, pay(1, 5)) };
    let others = [bank.transfer(0, 2, pay(1, 0)), bank.transfer(0, 3, Action::Cancel)];
    bank.commit(&[&[bank.sign(long, &signer(0))], &others[..]].concat());
    bank.idle(2 * WINDOW);
    let fate = |index, order: Order| {
        proof(&bank, index).check(bank.tip().unwrap()).unwrap();
        proof(&bank, index).fate_of(&order)
    };
    let same = bank.order(0, 1, pay(1, 5));
    assert_eq!(fate(0, same.clone()), Some(Fate::Own(Settled)));
    assert_eq!(fate(1, bank.order(0, 2, pay(1, 0))), Some(Fate::Own(Rejected(Reason::ZeroAmount))));
    assert_eq!(fate(2, bank.order(0, 3, pay(1, 5))), Some(Fate::Cancelled));
    let noted = Order { details: memo(b"rent"), ..same.clone() };
    for other in [bank.order(0, 1, pay(1, 6)), bank.order(0, 1, pay(0, 5)), noted] {
        assert_eq!(fate(0, other), Some(Fate::Conflict));
    }
    let dated = Order { details: created(1), ..same };
    for unrelated in [bank.order(1, 1, pay(1, 5)), bank.order(0, 2, pay(1, 5)), dated] {
        assert_eq!(fate(0, unrelated), None);
    }
    assert!(bank.log.iter().all(|entry| encode(entry).len() == LogEntry::BYTES));
}

#[test]
fn no_byte_of_a_log_proof_can_be_altered_nor_its_sender_swapped() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[1, 2, 3].map(|number| bank.transfer(0, number, pay(1, 1))));
    let (true_proof, header) = (proof(&bank, 1), bank.tip().unwrap());
    let bytes = encode(&true_proof);
    for at in 0..bytes.len() {
        let altered = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
        assert!(decode::<LogProof>(&altered).and_then(|it| it.check(header)).is_err(), "byte {at}");
    }
    let sender = bank.state.prove_account(&id(1)).unwrap();
    assert!(LogProof { sender, ..true_proof }.check(header).is_err());
}

#[test]
fn several_long_orders_wait_at_once_and_only_a_cancellation_withdraws_one() {
    let mut bank = Bank::of_version_5(funded(2));
    let long = |number, last_valid| {
        let order = Order { life: Life::Long, last_valid, ..bank.order(0, number, pay(1, 1)) };
        bank.sign(order, &signer(0))
    };
    let most = Height(1 + Order::LONG_WINDOWS * WINDOW);
    let refusal = Refusal::TooFarAhead { last_valid: most.next(), most };
    assert_eq!(bank.admit(&long(1, most.next())), [Refused(refusal)]);
    let drafts = [3, 2, 1].map(|number| long(number, most));
    let meanwhile = [bank.transfer(0, 2, Action::Cancel), bank.transfer(0, 4, pay(1, 10))];
    assert_eq!(bank.commit(&meanwhile), [Rejected(Reason::Cancelled), Settled]);
    let entry = &Entry::of_account(&id(0), Height(1), bank.last_body())[0];
    assert_eq!((entry.role, entry.change()), (Role::Canceller, 0));
    for outcomes in [2, 0] {
        bank.idle(2 * WINDOW);
        assert_eq!(bank.commit(&drafts).len(), outcomes);
    }
    assert_eq!(bank.commit(&[bank.transfer(0, 1, Action::Cancel)]), []);
    assert_eq!(bank.balance(1), BALANCE + 12);
}

#[test]
fn each_members_memo_is_signed_and_stands_in_both_statements() {
    let mut bank = Bank::of_version_5(funded(2));
    let noted = |number: u32| Payment {
        details: memo(&[number as u8; Memo::MAX_BYTES]),
        ..payment(number, 1, 1)
    };
    let mut payments = Vec::from_iter((0..Order::MAX_MEMBERS as u32).map(noted));
    let mut altered = bank.bulk(0, &payments);
    payments[7].details = Details::NONE;
    let bulk = bank.bulk(0, &payments);
    altered.order = bulk.order.clone();
    assert!(matches!(bank.admit(&altered)[0], Refused(Refusal::Signature(_))));
    altered.signatures.0 = vec![0; 146_072].into();
    assert_eq!(bank.admit(&altered)[0], Refused(Refusal::TooLarge(196_608)));

    assert_eq!(bank.commit(&[bulk]).len(), Order::MAX_MEMBERS);
    for (who, count) in [(0, Order::MAX_MEMBERS), (1, BALANCE as usize)] {
        let entries = Entry::of_account(&id(who), Height(1), bank.last_body());
        assert!(
            entries.iter().map(|it| &it.details).eq(payments[..count].iter().map(|it| &it.details))
        );
        let entries: Vec<Entry> = decode(&encode(&entries)).unwrap();
        let hash = entries.iter().fold(Default::default(), |hash, entry| entry.hash_after(&hash));
        assert_eq!(bank.state.account(&id(who)).unwrap().posting.entries_hash, hash);
    }
}

#[test]
fn the_log_grows_no_faster_than_a_proposal_allows_and_what_finds_no_room_can_come_later() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.enact(Change::Parameters(vec![
        Parameter::LastingPerSecond(5),
        Parameter::LastingPerAccount(4),
    ]));
    let next_epoch = bank.state.height().next() + bank.genesis.epoch_blocks;
    let payments = Vec::from_iter((0..6).map(|number| payment(number, 1, 1)));
    let both = |bank: &Bank| [bank.bulk(0, &payments), bank.transfer(1, 1, pay(1, 1))];
    assert_eq!([(); 3].map(|()| bank.commit(&both(&bank)).len()), [3, 2, 0]);
    assert_eq!(bank.admit(&both(&bank)[0])[4..], [Refused(Refusal::LastingLimit); 2]);
    bank.idle_until_open(next_epoch.back(1));
    assert_eq!([(); 2].map(|()| bank.commit(&both(&bank)).len()), [0, 2]);
    assert_eq!(bank.balance(1), BALANCE + 6);
}

#[test]
fn the_first_limits_carry_thirty_thousand_a_second_and_a_file_of_a_million_rows() {
    let bank = Bank::of_version_5(funded(1));
    assert!(bank.state.capacity().lasting * 1000 / bank.genesis.block_ms as usize >= 30_000);
    const { assert!(LastingLimits::FIRST.per_account > 1_000_000) };
}
