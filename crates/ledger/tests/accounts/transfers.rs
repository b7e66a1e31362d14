use keyturn_chain::Outcome::{Rejected, Settled};
use keyturn_chain::{Action, Amount, Entry, Height, Order, Reason, Receipt, Transfer, Tree};
use keyturn_crypto::{Hash, Keys, PublicKey, Scheme, SignatureError, Signatures, Suite};
use keyturn_ledger::Admissibility::{Fit, Refused, Repeat};
use keyturn_ledger::{Holding, Place, Refusal};

use crate::bank::{
    BALANCE, Bank, WINDOW, batch, funded, id, open, pay, reference, signer, signer_of,
};

const FIRST: Place = Place { height: Height(1), position: 0 };

#[test]
fn a_settled_payment_has_a_receipt_and_provable_balances() {
    let mut bank = Bank::new(5);
    let transfers = [bank.transfer(0, 1, pay(1, 30)), bank.transfer(1, 1, pay(2, 130))];
    let (header, execution) = bank.execute(&[batch(&transfers).into()]);
    assert_eq!(execution.body.signed_transfers().unwrap(), transfers);
    assert!(execution.body.transfers.iter().all(|(_, outcome)| *outcome == Settled));
    let receipt = Receipt {
        transfer: execution.body.transfers[1].0.clone(),
        outcome: Settled,
        position: 1,
        path: execution.paths.path(1),
        contents: execution.contents,
        header: header.clone(),
    };
    receipt.check_inclusion().unwrap();
    assert_eq!(bank.balance(0), BALANCE, "execution alone changes nothing");

    bank.commit(&transfers);
    for (who, balance) in (0..).zip([70, 0, 230, 100, 100]) {
        let mut proof = bank.state.prove_account(&id(who)).unwrap();
        assert_eq!(proof.account.posting.balance, Amount(balance));
        proof.check(&header).unwrap();
        proof.account.posting.balance.0 += 1;
        assert!(proof.check(&header).is_err());
    }
}

#[test]
fn each_rejection_is_final_and_moves_no_money() {
    let mut bank = Bank::new(2);
    let keys = |scheme, bytes| Keys::from(PublicKey { scheme, bytes });
    let bad = |keys: keyturn_crypto::Owner| Action::open(keys, Amount(1));
    let cases = [
        (pay(1, BALANCE + 1), Reason::InsufficientFunds),
        (pay(1, u64::MAX), Reason::InsufficientFunds),
        (pay(9, 1), Reason::UnknownReceiver),
        (pay(1, 0), Reason::ZeroAmount),
        (open(&signer(1), 1), Reason::AccountExists),
        (open(&signer(9), BALANCE + 1), Reason::InsufficientFunds),
        (bad(Keys::default().into()), Reason::BadKeys),
        (bad(keys(Scheme::ED25519, vec![0; 32]).into()), Reason::BadKeys),
        (bad(keys(Scheme(200), vec![7; 32]).into()), Reason::BadKeys),
        (bank.rekey(1, 9, &signer(9)), Reason::BadProof),
    ];
    for (number, (action, reason)) in (0..).zip(cases) {
        let transfer = bank.transfer(0, number, action);
        assert_eq!(bank.commit(std::slice::from_ref(&transfer)), [Rejected(reason)]);
        assert!(matches!(bank.state.admit(&transfer), Repeat(_)));
    }
    assert_eq!([bank.balance(0), bank.balance(1)], [BALANCE; 2]);
    assert_eq!(bank.state.account(&id(9)), None);
}

#[test]
fn an_unfit_transfer_is_refused_by_name_and_leaves_no_trace() {
    refuse_unfit_transfers(Bank::new(2), 192 << 10);
    refuse_unfit_transfers(Bank::of_version_1(funded(2)), 32 << 10);
}

fn refuse_unfit_transfers(mut bank: Bank, max_bytes: usize) {
    bank.idle(1);
    let good = bank.transfer(0, 1, pay(1, 1));
    let until =
        |height| bank.sign(Order { last_valid: Height(height), ..good.order.clone() }, &signer(0));
    let huge = Keys::from(PublicKey { scheme: Scheme::ED25519, bytes: vec![1; max_bytes] });
    let forged = Refusal::Signature(SignatureError::Invalid(Scheme::ED25519));
    let cases = [
        (bank.transfer(9, 1, pay(1, 1)), Refusal::UnknownSender),
        (until(1), Refusal::Expired { last_valid: Height(1), open: Height(2) }),
        (until(13), Refusal::TooFarAhead { last_valid: Height(13), most: Height(12) }),
        (bank.transfer(0, 1, Action::open(huge, Amount(1))), Refusal::TooLarge(max_bytes)),
        (bank.sign(good.order.clone(), &signer(1)), forged),
        (good.order.clone().sign(&Hash::raw(b"another network"), &signer(0)), forged),
        (
            Transfer { signatures: Signatures::default(), ..good.clone() },
            Refusal::Signature(SignatureError::WrongSuite(Suite::CLASSICAL)),
        ),
    ];
    let (mut transfers, refusals): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    assert_eq!(bank.execute(&[batch(&transfers).into()]).0, bank.execute(&[]).0);

    transfers.extend([until(2), until(12)]);
    let answers: Vec<_> = refusals.into_iter().map(Refused).chain([Fit, Fit]).collect();
    assert_eq!(bank.state.admit_many(&transfers).verify(&transfers), answers);
    assert_eq!(bank.commit(&transfers), [Settled], "a forgery does not use up the reference");
}

#[test]
fn a_repeat_gets_no_rejected_receipt_but_the_first_one() {
    let mut bank = Bank::new(2);
    let first = bank.transfer(0, 1, pay(1, 60));
    let other = bank.transfer(0, 1, pay(1, 5));
    assert_eq!(bank.commit(&[first.clone(), first.clone(), other.clone()]), [Settled]);
    assert_eq!(bank.commit(&[first.clone(), other.clone()]), []);
    assert_eq!([bank.state.admit(&first), bank.state.admit(&other)], [Repeat(FIRST); 2]);
    assert_eq!(bank.balance(0), 40);
    assert_eq!(
        bank.commit(&[bank.transfer(1, 1, pay(0, 1))]),
        [Settled],
        "references are per sender"
    );
}

#[test]
fn a_reference_outlives_its_transfers_expiry() {
    let mut bank = Bank::of_version_1(funded(2));
    let brief = Order { last_valid: Height(1), ..bank.order(0, 1, pay(1, 10)) };
    assert_eq!(bank.commit(&[bank.sign(brief, &signer(0))]), [Settled]);
    for _ in 0..WINDOW {
        assert_eq!(bank.state.find(&id(0), &reference(1)), Some(FIRST));
        assert_eq!(bank.commit(&[bank.transfer(0, 1, pay(1, 10))]), []);
    }
    assert_eq!(bank.state.find(&id(0), &reference(1)), None);
    assert_eq!(bank.commit(&[bank.transfer(0, 1, pay(1, 10))]), [Settled]);
}

#[test]
fn the_longest_lived_transfer_expires_before_its_reference_is_released() {
    let mut bank = Bank::new(2);
    let order = Order { last_valid: Height(1 + WINDOW), ..bank.order(0, 1, pay(1, 10)) };
    let transfer = [bank.sign(order, &signer(0))];
    let outcomes: Vec<_> = (0..2 * WINDOW).flat_map(|_| bank.commit(&transfer)).collect();
    assert_eq!(outcomes, [Settled]);
}

#[test]
fn a_payment_to_oneself_settles_even_with_the_whole_supply() {
    let mut bank = Bank::with(vec![(signer(0).keys(), Amount(u64::MAX))]);
    assert_eq!(bank.commit(&[bank.transfer(0, 1, pay(0, u64::MAX))]), [Settled]);
    assert_eq!(bank.commit(&[bank.transfer(0, 2, open(&signer(1), u64::MAX))]), [Settled]);
    assert_eq!(bank.commit(&[bank.transfer(1, 1, pay(0, u64::MAX))]), [Settled]);
    assert_eq!([bank.balance(0), bank.balance(1)], [u64::MAX, 0]);
}

#[test]
fn a_new_account_receives_at_once_and_sends_from_the_next_block() {
    let mut bank = Bank::new(1);
    let spend = bank.transfer(7, 1, pay(0, 15));
    let early = bank.state.pre_verify(&[batch(std::slice::from_ref(&spend))]);
    let again = bank.transfer(0, 3, open(&signer(7), 1));
    let block =
        [bank.transfer(0, 1, open(&signer(7), 10)), bank.transfer(0, 2, pay(7, 5)), spend, again];
    assert_eq!(bank.commit(&block), [Settled, Settled, Rejected(Reason::AccountExists)]);
    assert_eq!(bank.commit_pre_verified(&early), [Settled]);
}

#[test]
fn new_keys_count_from_the_next_block_whenever_a_batch_was_pre_verified() {
    let mut bank = Bank::new(2);
    let new = signer_of(Suite::HYBRID, 50);
    let by_old = |number| bank.transfer(0, number, pay(1, 1));
    let by_new = |number| bank.sign(bank.order(0, number, pay(1, 10)), &new);
    let early = bank.state.pre_verify(&[batch(&[by_old(4)]), batch(&[by_new(5)])]);
    let block = [bank.transfer(0, 1, bank.rekey(0, 1, &new)), by_old(2), by_new(3)];
    assert_eq!(bank.commit(&block), [Settled, Settled]);
    assert_eq!(bank.balance(0), 99);
    assert_eq!(bank.commit_pre_verified(&early), [Settled]);
    assert_eq!(bank.balance(0), 89);
    assert_eq!(bank.state.admit(&block[0]), Repeat(FIRST), "a resend still finds its receipt");

    let holding = |money| Holding { accounts: 1, money: Amount(money) };
    let holdings = [(Suite::CLASSICAL, holding(111)), (Suite::HYBRID, holding(89))];
    assert_eq!(bank.state.holdings(), holdings.into());
}

#[test]
fn forgeries_in_one_lane_drop_nothing_else_in_a_large_block() {
    let mut bank = Bank::with(vec![(signer(0).keys(), Amount(5_000))]);
    let (order, signer) = (bank.order(0, 0, pay(0, 1)), signer(0));
    let sign = |number| bank.sign(Order { reference: reference(number), ..order.clone() }, &signer);
    let mut transfers: Vec<_> = (0..2_500).map(sign).collect();
    let forged = [0, 700, 701, 2_499];
    forged.iter().for_each(|&at| transfers[at].signatures.0[40] ^= 1);
    let batches: Vec<_> = transfers.chunks(17).map(batch).collect();
    assert_eq!(bank.commit_pre_verified(&bank.state.pre_verify(&batches)).len(), 2_496);
    assert!(forged.iter().all(|&at| bank.state.find(&id(0), &reference(at as u32)).is_none()));
}

#[test]
fn only_an_exact_copy_shares_a_verdict() {
    let bank = Bank::new(2);
    let good = bank.transfer(0, 1, pay(1, 1));
    let altered = Transfer { order: bank.order(0, 1, pay(1, 99)), ..good.clone() };
    let resigned = bank.sign(good.order.clone(), &signer(1));
    let forged = Refused(Refusal::Signature(SignatureError::Invalid(Scheme::ED25519)));
    let answers = |sent: [&Transfer; 5]| bank.state.admit_many(sent).verify(sent);
    assert_eq!(
        answers([&good, &altered, &resigned, &good, &resigned]),
        [Fit, forged, forged, Fit, forged]
    );
    assert_eq!(
        answers([&altered, &resigned, &good, &altered, &good]),
        [forged, forged, Fit, forged, Fit]
    );
}

#[test]
fn a_block_that_is_split_into_jobs_gives_the_plain_tree_and_running_hashes() {
    let mut bank = Bank::new(3_001);
    let action = |who| if who % 9 == 0 { open(&signer(5_000 + who), 1) } else { pay(who % 7, 1) };
    let transfers: Vec<_> = (0..2_900).map(|who| bank.transfer(who, 1, action(who))).collect();
    assert_eq!(bank.commit(&transfers), [Settled; 2_900]);
    let everyone = (0..3_001).chain((5_000..7_900).step_by(9));
    let accounts: Vec<_> = everyone.map(|who| bank.state.account(&id(who)).unwrap()).collect();
    let proof = bank.state.prove_account(&id(3)).unwrap();
    proof.check(bank.tip().unwrap()).unwrap();
    assert_eq!(proof.state.accounts, Tree::of(&accounts));
    let entries = Entry::of_account(&id(3), Height(1), &bank.blocks[0].1);
    let hash = entries.iter().fold(Hash::default(), |before, entry| entry.hash_after(&before));
    assert_eq!(proof.account.posting.entries_hash, hash);
}
