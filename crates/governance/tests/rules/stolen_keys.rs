//! Replacing a stolen key while a migration is postponed.

use keyturn_chain::ValidatorId;
use keyturn_chain::control::view::{Ending, KeyState};
use keyturn_chain::control::{Change, ProposalId, Refusal, Replacement, Request};
use keyturn_crypto::{Signer, Suite};

use crate::chain::*;

/// Validator 0 has proposed the hybrid suite, and only six of ten have keys for it. A thief has
/// validator 0's key, and the lattice key that is registered in its name is the thief's.
fn postponed(mut chain: Chain) -> (Chain, ProposalId) {
    chain.register(0..6, ML_DSA_65);
    let migration = chain.pass(chain.terms(HYBRID));
    chain.run_for(30);
    assert!(chain.pending().postponements > 0);
    (chain, migration)
}

fn pass_replacement(chain: &mut Chain) -> (ProposalId, Signer) {
    let signer = chain.new_signer();
    chain.nodes[0].keyring.0.extend_from_slice(signer.secrets());
    let change = Change::Keys(Replacement::sign(&chain.genesis.hash(), ValidatorId(0), &signer));
    let id = chain.propose(1, chain.terms(change)).unwrap();
    chain.all(1..10, Request::Approve(id));
    (id, signer)
}

#[test]
fn the_replacement_goes_first_and_the_migration_follows_without_the_thiefs_keys() {
    let (mut chain, migration) = postponed(Chain::of_version_3());
    let (replacement, signer) = pass_replacement(&mut chain);
    let activation = chain.pending().terms.activation_height;
    assert_eq!(chain.pending().terms.proposal, replacement);
    assert!(chain.view().live(migration).unwrap().has_quorum);

    // The thief cannot withdraw the migration, and enough keys for it do not let it pass first.
    assert_eq!(chain.refusal(HYBRID), Some(Refusal::ProposerBusy));
    chain.register(6..10, ML_DSA_65);
    chain.run_until(activation.0);
    assert_eq!(chain.ending(replacement), Some(Ending::Activated));
    assert_eq!(chain.suite(), Suite::CLASSICAL);
    let pending = chain.pending().terms;
    assert_eq!(pending.proposal, migration);
    assert_eq!(pending.approvals, Vec::from_iter((1..10).map(ValidatorId)));
    let own = chain.view().validator(ValidatorId(0)).unwrap().clone();
    assert_eq!(Vec::from_iter(own.keys.iter().map(|key| key.state)), [KeyState::Active]);

    chain.run_for(20);
    assert_eq!(chain.ending(migration), Some(Ending::Activated));
    assert_eq!(chain.governance.committee().members[0].keys, signer.keys());
}

#[test]
fn a_cancelled_replacement_gives_the_slot_back() {
    let (mut chain, migration) = postponed(Chain::of_version_3());
    chain.nodes.iter_mut().for_each(|node| node.up = false);
    let (replacement, _) = pass_replacement(&mut chain);
    chain.all(1..10, Request::Cancel(replacement));
    assert_eq!(chain.pending().terms.proposal, migration);
}

#[test]
fn before_version_3_the_replacement_waits() {
    let (mut chain, migration) = postponed(Chain::of_version_1(10));
    let (replacement, _) = pass_replacement(&mut chain);
    chain.run_for(30);
    assert_eq!(chain.pending().terms.proposal, migration);
    assert!(chain.view().live(replacement).unwrap().has_quorum);
}
