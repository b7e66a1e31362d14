//! The late-key window, and the grants that bring laggards back after it.

use keyturn_chain::control::{
    Author, Change, Control, Dropped, Grant, Grants, Refusal, Replacement, Request, Ruling,
};
use keyturn_chain::{Committee, Height, Roster, ValidatorId, encode};
use keyturn_crypto::{Keys, ProtocolVersion, PublicKey, Scheme, Signer, Suite};

use crate::chain::*;

/// The hybrid era has just begun under version 3, without validators 7, 8 and 9.
fn hybrid_with_window(epochs: u16) -> Chain {
    let mut chain = Chain::of_version_3();
    chain.register(0..7, ML_DSA_65);
    chain.enact(Change::SuiteWithWindow(Suite::HYBRID, epochs));
    chain
}

fn keys(chain: &Chain, id: u32) -> Keys {
    chain.governance.committee().member(ValidatorId(id)).unwrap().keys.clone()
}

fn author(chain: &Chain, id: u32, signer: Signer) -> Author {
    let validator = ValidatorId(id);
    Author { validator, sequence: chain.governance.sequence(validator), signer, ..chain.author(0) }
}

/// What someone who holds validator `id`'s first Ed25519 key would send to take its seat.
fn late_registration(chain: &mut Chain, id: u32) -> Control {
    let signer = chain.all_keys.signer(&chain.genesis.validators[id as usize].keys).unwrap();
    author(chain, id, signer).register(&chain.new_key(ML_DSA_65))
}

fn claim(chain: &Chain, id: u32, signer: &Signer, grants: &Grants, granted: Grant) -> Control {
    let request = Request::Claim(signer.keys(), grants.path_of(&granted).unwrap());
    author(chain, id, signer.clone()).sign(request)
}

#[test]
fn a_laggard_registers_until_the_windows_last_cut_off_and_then_has_no_keys() {
    let mut chain = hybrid_with_window(2);
    let until = chain.height() + 20;
    assert_eq!(chain.view().parameters.unwrap().late_keys_until, Some(Height(until)));
    chain.run_until(until - 6);
    let in_time = late_registration(&mut chain, 7);
    assert_eq!(chain.send(&in_time), Ruling::Applied);
    let too_late = late_registration(&mut chain, 8);
    assert_eq!(chain.send(&too_late), Ruling::Refused(Refusal::WindowClosed));
    assert!(chain.governance.committee().trusts_old_keys());

    chain.run_until(until - 1);
    assert!(!chain.schedule.newest().trusts_old_keys());
    assert_eq!(chain.keyed(), Vec::from_iter(0..8));
    assert_eq!([keys(&chain, 8), keys(&chain, 9)], [Keys::default(), Keys::default()]);
    let forged = late_registration(&mut chain, 9);
    assert_eq!(chain.governance.dry_run(&forged), Err(Dropped::Unkeyed));
}

#[test]
fn with_no_window_a_key_that_misses_the_cut_off_never_counts() {
    let mut chain = Chain::of_version_3();
    chain.register(0..7, ML_DSA_65);
    let proposal = chain.terms(Change::SuiteWithWindow(Suite::HYBRID, 0));
    let activation = proposal.activation.0;
    chain.pass(proposal);
    chain.run_until(activation - 4);
    let key = chain.new_key(ML_DSA_65);
    assert_eq!(chain.send(&chain.author(9).register(&key)), Ruling::Refused(Refusal::WindowClosed));
    chain.run_until(activation + 20);
    assert_eq!((chain.suite(), keys(&chain, 9)), (Suite::HYBRID, Keys::default()));
}

#[test]
fn the_window_ends_with_a_handover_even_if_nobody_is_late() {
    let mut chain = Chain::of_version_3();
    chain.register(0..10, ML_DSA_65);
    chain.enact(HYBRID);
    let (number, until) = (chain.schedule.newest().number, chain.height() + 240);
    chain.run_until(until + 30);
    let newest = chain.schedule.newest();
    assert_eq!((newest.number, newest.first_height), (number + 1, Height(until)));
    assert!(!newest.trusts_old_keys());
}

#[test]
fn on_a_hybrid_network_the_window_runs_from_version_3s_activation() {
    let mut chain = Chain::hybrid_of_version_1(8);
    chain.run_for(300);
    chain.enact(VERSION_3);
    let (first, until) = (chain.governance.committee().clone(), chain.height() + 240);
    assert_eq!(encode(&first), encode(&**first), "an older build derives this committee too");

    // Neither another committee nor a second proposal moves its end.
    chain.register(0..1, ED25519);
    chain.run_for(30);
    assert_ne!(chain.governance.committee().number, first.number);
    chain.run_until(until - 2);
    assert_eq!(keys(&chain, 9).suite(), Some(Suite::CLASSICAL));
    chain.run_for(1);
    assert_eq!(keys(&chain, 9), Keys::default());
}

#[test]
fn a_later_window_is_not_for_the_laggards_of_an_earlier_one() {
    let mut chain = Chain::of_version_3();
    chain.register(0..9, ML_DSA_65);
    chain.enact(HYBRID);
    chain.register(0..8, ML_DSA_87);
    let all_three = Suite::new([ED25519, ML_DSA_65, ML_DSA_87]).unwrap();
    chain.enact(Change::SuiteWithWindow(all_three, 1000));
    assert_eq!([8, 9].map(|id| keys(&chain, id).suite()), [Some(Suite::HYBRID), None]);
}

#[test]
fn only_a_step_that_adds_a_scheme_names_a_window() {
    let mut chain = hybrid_with_window(1);
    let step = Change::SuiteWithWindow(Suite::LATTICE, 5);
    assert_eq!(chain.refusal(step), Some(Refusal::NeedlessWindow));
}

#[test]
fn laggards_return_by_one_proposal_and_nobody_else_can_use_it() {
    let mut chain = hybrid_with_window(0);
    let signers = [7, 8, 9].map(|id| (id, chain.new_signer()));
    let grant = |(id, signer): &(u32, Signer)| {
        Grant::of_seat(ValidatorId(*id), signer.keys().fingerprint())
    };
    let grants = Grants::new(signers.iter().map(grant));
    let [seven, eight, nine] = &signers;
    let early = claim(&chain, 7, &seven.1, &grants, grant(seven));
    assert_eq!(chain.governance.dry_run(&early), Err(Dropped::NotGranted));
    chain.enact(Change::Grants(grants.tree()));

    let forger = chain.new_signer();
    let with_other_keys = claim(&chain, 7, &forger, &grants, grant(seven));
    let for_another_seat = claim(&chain, 8, &seven.1, &grants, grant(seven));
    for control in [with_other_keys, for_another_seat] {
        assert_eq!(chain.governance.dry_run(&control), Err(Dropped::NotGranted));
    }
    let without_the_secrets = author(&chain, 7, forger).sign(early.request.clone());
    assert_eq!(chain.governance.dry_run(&without_the_secrets), Err(Dropped::BadSignature));

    for holder in [seven, eight] {
        for ruling in [Ruling::Applied, Ruling::Unchanged] {
            let control = claim(&chain, holder.0, &holder.1, &grants, grant(holder));
            assert_eq!(chain.send(&control), ruling);
        }
        chain.nodes[holder.0 as usize].keyring.0.extend_from_slice(holder.1.secrets());
        chain.run_for(20);
        assert_eq!(keys(&chain, holder.0), holder.1.keys());
    }

    // A new list takes the place of the old one.
    chain.enact(Change::Grants(Grants::new([]).tree()));
    let revoked = claim(&chain, 9, &nine.1, &grants, grant(nine));
    assert_eq!(chain.governance.dry_run(&revoked), Err(Dropped::NotGranted));
}

#[test]
fn a_grant_does_not_replace_keys_that_a_validator_has() {
    let mut chain = hybrid_with_window(0);
    let signer = chain.new_signer();
    let keyless = Grant::of_seat(ValidatorId(0), signer.keys().fingerprint());
    let exact = Grant { old: keys(&chain, 0).fingerprint(), ..keyless };
    let grants = Grants::new([keyless, exact]);
    chain.enact(Change::Grants(grants.tree()));
    for granted in [keyless, exact] {
        let control = claim(&chain, 0, &signer, &grants, granted);
        assert_eq!(chain.governance.dry_run(&control), Err(Dropped::NotGranted));
    }
}

#[test]
fn a_blank_key_from_before_version_3_does_not_spoil_the_committee_that_activates_it() {
    let mut roster = Roster::clone(Chain::hybrid_of_version_1(10).governance.committee());
    let classical = roster.members[9].keys.get(ED25519).unwrap().clone();
    let blank = PublicKey { scheme: ML_DSA_65, bytes: vec![0; 1952] };
    roster.members[9].keys = Keys::new([classical, blank]).unwrap();
    assert_eq!(Committee::new(Roster { version: ProtocolVersion::V3, ..roster }).check(), Ok(()));
}

#[test]
fn the_view_ends_the_window_with_a_coming_change_of_suite() {
    let mut chain = hybrid_with_window(24);
    chain.pass(chain.terms(Change::Suite(Suite::LATTICE)));
    let activation = chain.pending().terms.activation_height;
    assert_eq!(chain.view().parameters.unwrap().late_keys_until, Some(activation));
}

#[test]
fn the_view_does_not_doom_new_keys_that_go_before_a_migration() {
    let mut chain = Chain::of_version_3();
    chain.pass(chain.terms(Change::Suite(Suite::HYBRID)));
    let signer = chain.new_signer();
    let keys = Replacement::sign(&chain.genesis.hash(), ValidatorId(2), &signer);
    let id = chain.propose(1, chain.terms(Change::Keys(keys))).unwrap();
    assert_eq!(chain.view().open[0].voided_by, None);
    chain.all(0..10, Request::Approve(id));
    assert_eq!(chain.pending().terms.proposal, id);
}

#[test]
fn a_claim_with_keys_of_a_later_version_fails_to_verify_as_in_a_build_that_lacks_them() {
    let mut chain = hybrid_with_window(0);
    let signer = Signer::from(chain.new_key(Scheme::SLH_DSA_128F));
    let granted = Grant::of_seat(ValidatorId(7), signer.keys().fingerprint());
    let grants = Grants::new([granted]);
    chain.enact(Change::Grants(grants.tree()));
    let forged = claim(&chain, 7, &signer, &grants, granted);
    let verifies =
        |version| forged.verify(version, chain.schedule.network(), &signer.keys()).is_ok();
    assert_eq!([ProtocolVersion::V4, ProtocolVersion::V5].map(verifies), [false, true]);
}

#[test]
fn a_step_is_known_to_erase_a_claim_just_when_it_would() {
    let mut verdicts = Vec::new();
    for (blocks, epochs_later) in (0..=EPOCHS.0).flat_map(|blocks| [(blocks, 0), (blocks, 1)]) {
        let mut chain = hybrid_with_window(0);
        chain.register(0..7, ML_DSA_87);
        let signer = chain.new_signer();
        let granted = Grant::of_seat(ValidatorId(7), signer.keys().fingerprint());
        let grants = Grants::new([granted]);
        chain.enact(Change::Grants(grants.tree()));
        chain.run_until(chain.view().next_cut_off.0);
        chain.nodes[7].keyring.0.extend_from_slice(signer.secrets());
        assert_eq!(chain.send(&claim(&chain, 7, &signer, &grants, granted)), Ruling::Applied);

        chain.run_for(blocks);
        let mut step =
            chain.terms(Change::Suite(Suite::new([ED25519, ML_DSA_65, ML_DSA_87]).unwrap()));
        step.activation = step.activation + epochs_later * EPOCHS.0;
        let is_foreseen = chain.governance.erases_claim(&Request::Propose(step.clone())).is_some();
        let (activation, id) = (step.activation, chain.propose(0, step).unwrap());
        assert_eq!(chain.governance.erases_claim(&Request::Approve(id)).is_some(), is_foreseen);
        chain.all(chain.keyed(), Request::Approve(id));
        chain.run_until(activation.0);
        assert_eq!(keys(&chain, 7) != signer.keys(), is_foreseen, "{blocks} blocks later");
        verdicts.push(is_foreseen);
    }
    assert!(verdicts.contains(&true) && verdicts.contains(&false));
}

/// The forger is played by using the laggard's own private key.
#[test]
#[should_panic(expected = "the forger has the seat")]
fn only_from_version_3_a_forger_of_ed25519_cannot_take_a_laggards_seat() {
    let mut chain = Chain::hybrid_of_version_1(9);
    chain.run_for(300);
    assert!(!chain.keyed().contains(&9));
    let forged = late_registration(&mut chain, 9);
    chain.block(&[forged]);
    chain.run_for(20);
    assert!(!chain.keyed().contains(&9), "the forger has the seat");
}
