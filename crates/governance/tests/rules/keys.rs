//! Registration, rotation, laggards and replacement.

use keyturn_chain::control::view::Ending;
use keyturn_chain::control::{
    Author, Change, Dropped, Proposal, Refusal, Replacement, Request, Ruling, Share,
};
use keyturn_chain::{ValidatorId, Weight};
use keyturn_crypto::{Keyring, SecretKey, Signer, Suite};

use crate::chain::*;

fn is_scheduled(chain: &Chain, id: u32, key: &SecretKey) -> bool {
    let member = chain.governance.committee().member(ValidatorId(id)).unwrap();
    member.keys.get(key.public().scheme) == Some(key.public())
}

/// Gives the node of `id` only new keys, and proposes them.
fn replacement(chain: &mut Chain, id: u32) -> (Proposal, Signer) {
    let signer = chain.new_signer();
    chain.nodes[id as usize].keyring = Keyring(signer.secrets().to_vec());
    let change = Change::Keys(Replacement::sign(&chain.genesis.hash(), ValidatorId(id), &signer));
    (chain.terms(change), signer)
}

#[test]
fn a_proof_of_possession_names_the_chain_the_validator_and_the_sequence() {
    let mut chain = Chain::new(4);
    let key = chain.new_key(ML_DSA_65);
    let edits: [fn(&mut Author); 3] =
        [|a| a.network.0[0] ^= 1, |a| a.validator = ValidatorId(1), |a| a.sequence += 1];
    for edit in edits {
        let mut author = chain.author(0);
        edit(&mut author);
        assert_eq!(
            chain.all([0], author.register(&key).request),
            Ruling::Refused(Refusal::BadProof)
        );
    }
    assert_eq!(chain.send(&chain.author(0).register(&key)), Ruling::Applied);
    assert_eq!(chain.send(&chain.author(0).register(&key)), Ruling::Unchanged);
}

#[test]
fn duplicate_and_small_order_keys_are_refused() {
    let mut chain = Chain::new(4);
    chain.register(1..2, ML_DSA_65);
    for key in chain.nodes[1].keyring.0.clone() {
        assert_eq!(
            chain.send(&chain.author(0).register(&key)),
            Ruling::Refused(Refusal::DuplicateKey)
        );
    }
    let Request::Register(mut weak) = chain.author(0).register(&chain.new_key(ED25519)).request
    else {
        panic!()
    };
    // The neutral point, with a signature that ZIP-215 accepts on any message.
    weak.key.bytes = [&[1][..], &[0; 31]].concat();
    weak.proof.0 = [&[1][..], &[0; 63]].concat().into();
    assert!(weak.verify(&chain.genesis.hash(), ValidatorId(0), 2).is_ok());
    assert_eq!(chain.all([0], Request::Register(weak)), Ruling::Refused(Refusal::WeakKey));
}

#[test]
fn a_key_rotates_at_most_once_an_epoch_and_never_comes_back() {
    let mut chain = Chain::new(4);
    let old = chain.author(0);
    let new = chain.register(0..1, ED25519).remove(0);
    let again = chain.author(0).register(&chain.new_key(ED25519));
    assert_eq!(chain.send(&again), Ruling::Refused(Refusal::RotatedThisEpoch));
    chain.run_until(20);
    assert!(is_scheduled(&chain, 0, &new));

    let back = chain.author(0).register(&old.signer.secrets()[0]);
    assert_eq!(chain.send(&back), Ruling::Refused(Refusal::DuplicateKey));
    let by_old_key = Author { signer: old.signer, ..chain.author(0) }.register(&new);
    assert_eq!(chain.governance.dry_run(&by_old_key), Err(Dropped::BadSignature));
}

#[test]
fn trap_a_rotation_to_a_key_that_the_process_lacks_never_takes_effect() {
    let mut chain = Chain::new(10);
    let keys = chain.register(0..4, ED25519);
    chain.nodes[..4].iter_mut().for_each(|node| node.keyring.0.truncate(1));
    chain.run_until(30);
    assert_eq!(chain.schedule.committees().len(), 1);

    chain.nodes[0].keyring.0.push(keys[0].clone());
    chain.register(0..10, ML_DSA_65);
    chain.enact(HYBRID);
    assert!(is_scheduled(&chain, 0, &keys[0]));
    assert!(is_scheduled(&chain, 1, &chain.nodes[1].keyring.0[0]), "not even with a proposal");
}

#[test]
fn a_laggard_may_only_register_the_missing_scheme_and_only_once() {
    let mut chain = Chain::hybrid(7);
    let dropped = |chain: &Chain, control| chain.governance.dry_run(&control).err();
    let proposing = chain.author(9).sign(Request::Propose(chain.terms(LATTICE)));
    assert_eq!(dropped(&chain, proposing), Some(Dropped::Unkeyed));
    let rotating = chain.author(9).register(&chain.new_key(ED25519));
    assert_eq!(dropped(&chain, rotating), Some(Dropped::Unkeyed));

    let key = chain.register(9..10, ML_DSA_65).remove(0);
    while !is_scheduled(&chain, 9, &key) {
        let second = chain.author(9).register(&chain.new_key(ML_DSA_65));
        assert_eq!(dropped(&chain, second), Some(Dropped::Unkeyed));
        chain.run_for(1);
        assert!(chain.height() < 30);
    }
}

#[test]
fn a_classical_key_alone_cannot_replace_a_registered_lattice_key() {
    let mut chain = Chain::hybrid(10);
    let signer = chain.nodes[0].keyring.0[0].clone().into();
    let forged = Author { signer, ..chain.author(0) }.register(&chain.new_key(ML_DSA_65));
    assert_eq!(chain.governance.dry_run(&forged), Err(Dropped::BadSignature));
}

#[test]
fn a_dropped_scheme_s_keys_authorize_nothing_and_adding_it_back_takes_new_ones() {
    let mut chain = Chain::hybrid_of_version_1(7);
    let (laggard, old) = (chain.author(9), chain.nodes[0].keyring.0[0].clone());
    let unused = chain.new_key(ED25519);
    chain.send(&chain.author(1).register(&unused));
    chain.enact(LATTICE);
    let late = Author { suite: Suite::LATTICE, ..laggard }.register(&chain.new_key(ML_DSA_65));
    assert_eq!(chain.governance.dry_run(&late), Err(Dropped::Unkeyed));
    assert_eq!(chain.send(&chain.author(0).register(&old)), Ruling::Refused(Refusal::DuplicateKey));

    let id = chain.pass(chain.terms(HYBRID));
    assert_eq!(chain.pending().registered_weight, Weight(0));
    chain.register(0..7, ED25519);
    chain.run_for(30);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn a_validator_left_with_no_key_returns_by_a_proposal() {
    let mut chain = Chain::hybrid(9);
    chain.enact(LATTICE);
    let (proposal, _) = replacement(&mut chain, 9);
    chain.pass(Proposal { min_ready: Share::ALL, ..proposal });
    chain.run_for(20);
    assert_eq!(chain.keyed().len(), 10);
}

#[test]
fn replacing_stolen_keys_also_discards_what_the_thief_registered() {
    let mut chain = Chain::new(4);
    let (proposal, signer) = replacement(&mut chain, 3);
    let activation = proposal.activation.0;
    chain.pass(proposal);
    for (height, scheme) in [(activation - 9, ML_DSA_65), (activation - 2, ED25519)] {
        chain.run_until(height);
        let planted = chain.author(3).register(&chain.new_key(scheme));
        assert_eq!(chain.send(&planted), Ruling::Applied);
    }
    chain.run_until(activation);
    assert!(is_scheduled(&chain, 3, &signer.secrets()[0]));
    assert_eq!(chain.view().validators[3].keys.len(), 1);
}

#[test]
fn a_replacement_may_keep_the_half_that_was_not_lost_but_takes_no_other_used_key() {
    let mut chain = Chain::hybrid_of_version_1(10);
    let fresh = chain.new_key(ML_DSA_65);
    let with_half_of = |chain: &Chain, owner: usize, named| {
        let signer = Signer::new([chain.nodes[owner].keyring.0[0].clone(), fresh.clone()]).unwrap();
        let replacement = Replacement::sign(&chain.genesis.hash(), ValidatorId(named), &signer);
        Change::Keys(Replacement { validator: ValidatorId(3), ..replacement })
    };
    assert_eq!(chain.refusal(with_half_of(&chain, 2, 3)), Some(Refusal::DuplicateKey));
    assert_eq!(chain.refusal(with_half_of(&chain, 3, 2)), Some(Refusal::BadProof));
    chain.enact(with_half_of(&chain, 3, 3));
    assert!(is_scheduled(&chain, 3, &fresh));
}
