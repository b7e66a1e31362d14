//! Retiring a scheme.

use keyturn_chain::control::{AccountStatus, Change, Dropped, Parameter, Refusal, Ruling};
use keyturn_crypto::{Scheme, Suite};

use crate::chain::*;

fn retire<const N: usize>(schemes: [Scheme; N]) -> Change {
    Change::Retire(schemes.into())
}

fn freeze(scheme: Scheme) -> Change {
    Change::Parameters(vec![Parameter::RetiredAccounts(scheme, AccountStatus::Frozen)])
}

fn lattice() -> Chain {
    let mut chain = Chain::new(4);
    chain.register(0..4, ML_DSA_65);
    for change in [HYBRID, LATTICE] {
        chain.enact(change);
    }
    chain
}

#[test]
fn the_only_way_out_is_to_add_a_scheme_then_to_retire_the_old_one_and_then_to_drop_it() {
    let mut chain = lattice();
    let (both, hash_based) =
        (Change::Suite(Suite::LATTICE_AND_HASH), Change::Suite(Suite::HASH_BASED));
    assert_eq!(chain.refusal(retire([ML_DSA_65])), Some(Refusal::LastScheme));
    chain.register(0..4, Scheme::SLH_DSA_128F);
    chain.register(0..1, ML_DSA_87);
    chain.enact(both.clone());
    assert_eq!(chain.refusal(hash_based.clone()), Some(Refusal::RatchetStrength));
    assert_eq!(chain.refusal(freeze(ML_DSA_65)), Some(Refusal::NotRetired));

    chain.enact(retire([ED25519, ML_DSA_65, ML_DSA_87]));
    assert_eq!(chain.view().retired, [ED25519, ML_DSA_65, ML_DSA_87].into());
    assert!(chain.view().validators[0].keys.iter().all(|key| key.scheme != ML_DSA_87));
    assert_eq!(chain.refusal(retire([ML_DSA_65])), Some(Refusal::NoChange));
    assert_eq!(chain.refusal(retire([Scheme::SLH_DSA_128F])), Some(Refusal::LastScheme));
    assert_eq!(chain.refusal(LATTICE), Some(Refusal::RatchetStrength));
    assert_eq!(chain.refusal(freeze(ED25519)), Some(Refusal::BadParameter));

    chain.enact(hash_based);
    assert_eq!(chain.refusal(both), Some(Refusal::RetiredScheme));
    let key = chain.new_key(ML_DSA_65);
    assert_eq!(
        chain.send(&chain.author(0).register(&key)),
        Ruling::Refused(Refusal::RetiredScheme)
    );
}

#[test]
fn a_classical_network_keeps_a_scheme_that_it_can_vote_with() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.refusal(retire([Scheme(200)])), Some(Refusal::OutsideVersion));
    assert_eq!(
        chain.refusal(retire([ML_DSA_65, ML_DSA_87, Scheme::SLH_DSA_128F])),
        Some(Refusal::LastScheme)
    );
    assert_eq!(chain.refusal(retire([ML_DSA_65, ML_DSA_87])), None);
}

#[test]
fn a_retired_key_alone_registers_nothing_from_the_cut_off_on() {
    let mut chain = lattice();
    chain.register(0..3, Scheme::SLH_DSA_128F);
    chain.enact(Change::Suite(Suite::LATTICE_AND_HASH));
    chain.enact(retire([ML_DSA_87]));
    assert!(chain.governance.committee().trusts_old_keys());

    let proposal = chain.terms(retire([ML_DSA_65]));
    let activation = proposal.activation.0;
    chain.pass(proposal);
    chain.run_until(activation - 4);
    let (mut forger, key) = (chain.author(3), chain.new_key(Scheme::SLH_DSA_128F));
    chain.send(&forger.register(&key));
    chain.run_until(activation + 20);
    assert_eq!(chain.keyed(), [0, 1, 2]);
    forger.sequence += 1;
    assert_eq!(chain.governance.dry_run(&forger.register(&key)), Err(Dropped::Unkeyed));
}
