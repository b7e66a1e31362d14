//! Joint accounts and new keys: what the seeds meet too seldom, or never with their short signatures.

use keyturn_chain::{Height, Outcome, Reason, Reference, ValidatorId};
use keyturn_crypto::{Scheme, SecretKey, Signer, Suite};
use keyturn_lab::sim::{Group, Schemes, Setup, Simulation};

use crate::running_with;

/// An owner of genesis, and the machine that it asks.
const ASKER: (usize, usize) = (0, 0);

fn with_full_signatures(seed: u64) -> Simulation {
    running_with(seed, Setup { schemes: Schemes::FullSize, ..Setup::new(4) })
}

fn outcome(network: &mut Simulation, reference: Reference) -> Option<Outcome> {
    let expiry = network.height() + network.genesis().window_blocks;
    network.wait_for(|it| it.outcome_of(reference).is_some() || it.height() > expiry);
    network.outcome_of(reference).map(|(_, outcome)| outcome)
}

#[test]
fn five_hybrid_holders_replace_their_policy() {
    let mut network = with_full_signatures(1);
    // The second rekey takes about 34,000 bytes.
    for threshold in [3, 4] {
        let rekey = network.rekey_to_joint(ASKER, threshold, &[Suite::HYBRID; 5]);
        assert_eq!(outcome(&mut network, rekey), Some(Outcome::Settled));
    }
}

#[test]
fn a_policy_is_refused_if_it_is_too_long_to_store_or_to_replace() {
    let mut network = with_full_signatures(2);
    let (strongest, bad) = (Suite::single(Scheme(3)), Outcome::Rejected(Reason::BadKeys));
    for (threshold, suites, right) in [
        (5, &[Suite::HASH_BASED; 6][..], Outcome::Settled),
        (6, &[Suite::HASH_BASED; 6], bad),
        (1, &[strongest; 6], Outcome::Settled),
        (1, &[strongest; 7], bad),
    ] {
        let opening = network.open_joint(ASKER, threshold, suites);
        assert_eq!(outcome(&mut network, opening), Some(right), "{threshold} of {suites:?}");
    }
}

#[test]
fn a_validator_gets_new_hybrid_keys_although_a_liar_registers_their_classical_half() {
    let mut network = running_with(3, Setup::new(4));
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(22));
    assert_eq!(network.suite_at(Height(22)), Suite::HYBRID);

    network.corrupt(3, []);
    let secret = |&scheme| SecretKey::from_seed(scheme, &[7; 32]);
    let new = Signer::new(Suite::HYBRID.schemes().iter().map(secret)).unwrap();
    let change = network.replace_keys(0, &new);
    network.take_classical_half(Group::from(3), &change);
    network.run_until(Height(90));
    let keys_of = |id| &network.committee_at(Height(90)).member(ValidatorId(id)).unwrap().keys;
    assert_eq!(keys_of(3).get(Scheme::ED25519), new.keys().get(Scheme::ED25519));
    network.audit();
    assert_eq!(*keys_of(0), new.keys());
}
