//! A verdict is reached once a node, and covers only the same bytes under the same keys.

use std::cell::Cell;

use keyturn_chain::{AccountId, Amount, Order, Outcome, Transfer};
use keyturn_crypto::registry::{Algorithm, Claim, Sign, simulate_on_this_thread};
use keyturn_crypto::{Scheme, Suite};
use keyturn_ledger::Admissibility::Fit;

use crate::bank::{Bank, batch, funded, pay, payment, signer, signer_of};

thread_local! {
    static CHECKS: Cell<usize> = const { Cell::new(0) };
}

/// A real scheme, with its checks counted.
struct Counting(Scheme);

impl Counting {
    fn real(&self) -> &'static dyn Algorithm {
        self.0.entry().unwrap().algorithm
    }
}

impl Algorithm for Counting {
    fn signature_len(&self) -> usize {
        self.real().signature_len()
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        self.real().accepts_key(key)
    }

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        self.real().expand(seed)
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        CHECKS.set(CHECKS.get() + 1);
        self.real().verify(claim)
    }
}

/// How many signatures `work` verifies.
fn checks<T>(work: impl FnOnce() -> T) -> usize {
    simulate_on_this_thread(Some(|scheme| match scheme {
        Scheme::ED25519 => &Counting(Scheme::ED25519),
        _ => &Counting(Scheme::ML_DSA_65),
    }));
    work();
    simulate_on_this_thread(None);
    CHECKS.take()
}

#[test]
fn admission_batches_and_execution_verify_each_signature_once_and_an_audit_again() {
    let bank = Bank::of_version_3(funded(3));
    let own = [bank.transfer(0, 1, pay(1, 1)), bank.bulk(1, &[payment(1, 0, 1), payment(2, 0, 1)])];
    let others = [bank.transfer(2, 1, pay(1, 1))];
    let admit = || bank.state.admit_many(&own).verify(&own);
    assert_eq!([checks(admit), checks(admit)], [2, 0]);

    let (batches, mut verified) = ([batch(&own), batch(&others), batch(&others)], Vec::new());
    assert_eq!(checks(|| verified = bank.state.pre_verify(&batches)), 1);
    assert_eq!(checks(|| bank.execute(&verified)), 0);
    let body = bank.execute(&verified).1.body;
    assert_eq!(checks(|| bank.state.prepare_audit(body).verify()), 3);
}

#[test]
fn a_lattice_transfer_that_a_second_lane_brings_later_is_not_verified_again_unless_it_differs() {
    let owner = signer_of(Suite::LATTICE, 7);
    let mut bank = Bank::of_version_3([funded(1), vec![(owner.keys(), Amount(9))]].concat());
    let order = Order { sender: AccountId::of(&owner.keys()), ..bank.order(0, 1, pay(0, 1)) };
    let valid = bank.sign(order.clone(), &owner);
    let larger = Transfer { order: Order { action: pay(0, 9), ..order }, ..valid.clone() };
    let mut spoiled = valid.clone();
    spoiled.signatures.0[3000] ^= 1;
    let in_a_lane =
        |sent: &Transfer| checks(|| bank.state.pre_verify(&[batch(std::slice::from_ref(sent))]));
    assert_eq!([&valid, &valid, &larger, &spoiled, &spoiled].map(in_a_lane), [1, 0, 1, 1, 1]);
    assert_eq!(bank.commit(&[larger, spoiled]), []);
    assert_eq!(bank.commit(&[valid]), [Outcome::Settled]);
}

#[test]
fn what_was_admitted_vouches_for_no_other_bytes_and_no_other_keys() {
    let mut bank = Bank::new(2);
    let admitted = bank.transfer(0, 1, pay(1, 1));
    assert_eq!(bank.state.admit(&admitted), Fit);
    let larger = Order { action: pay(1, 99), ..admitted.order.clone() };
    let mut spoiled = admitted.clone();
    spoiled.signatures.0[40] ^= 1;
    assert_eq!(bank.commit(&[Transfer { order: larger, ..admitted.clone() }, spoiled]), []);

    assert_eq!(
        bank.commit(&[bank.transfer(0, 2, bank.rekey(0, 2, &signer(9)))]),
        [Outcome::Settled]
    );
    assert_eq!(bank.commit(&[admitted]), []);
}

#[test]
fn a_bad_proof_of_new_keys_stays_bad_after_admission() {
    let mut bank = Bank::new(1);
    let unproved = bank.transfer(0, 1, bank.rekey(0, 2, &signer(9)));
    assert_eq!(bank.state.admit(&unproved), Fit);
    assert_eq!(bank.commit(&[unproved]), [Outcome::Rejected(keyturn_chain::Reason::BadProof)]);
}
