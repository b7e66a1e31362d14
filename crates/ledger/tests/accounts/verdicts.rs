//! A verdict is reached once a node, and covers only the same bytes under the same keys.

use std::cell::Cell;

use keyturn_chain::{Order, Outcome, Transfer};
use keyturn_crypto::registry::{Algorithm, Claim, Sign, simulate_on_this_thread};
use keyturn_crypto::{Scheme, Seed};
use keyturn_ledger::Admissibility::Fit;

use crate::bank::{Bank, batch, funded, pay, payment, signer};

thread_local! {
    static CHECKS: Cell<usize> = const { Cell::new(0) };
}

/// The real Ed25519, with its checks counted.
struct Counting;

fn real() -> &'static dyn Algorithm {
    Scheme::ED25519.entry().unwrap().algorithm
}

impl Algorithm for Counting {
    fn signature_len(&self) -> usize {
        real().signature_len()
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        real().accepts_key(key)
    }

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
        real().expand(seed)
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        CHECKS.set(CHECKS.get() + 1);
        real().verify(claim)
    }
}

/// How many signatures `work` verifies.
fn checks<T>(work: impl FnOnce() -> T) -> usize {
    simulate_on_this_thread(Some(|_| &Counting));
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
