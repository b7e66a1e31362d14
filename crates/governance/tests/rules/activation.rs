//! Readiness, lock-in, postponement and activation.

use keyturn_chain::control::view::{Ending, Stage};
use keyturn_chain::control::{Change, Control, Proposal, Refusal, Request, Ruling, Share};
use keyturn_chain::{Epochs, Height, Round, ValidatorId, Weight};
use keyturn_crypto::{ProtocolVersion, Signer, Suite};
use keyturn_governance::Governance;

use crate::chain::{VERSION_7, *};

fn at(chain: &Chain, change: Change, height: u64) -> Proposal {
    Proposal { activation: Height(height), ..chain.terms(change) }
}

#[test]
fn the_suite_changes_at_exactly_the_activation_height() {
    let mut chain = Chain::new(4);
    chain.register(0..4, ML_DSA_65);
    let id = chain.pass(at(&chain, HYBRID, 20));
    chain.run_until(14);
    assert_eq!(chain.pending().state, Stage::Approved);
    chain.run_until(18);
    assert_eq!((chain.pending().state, chain.suite()), (Stage::Locked, Suite::CLASSICAL));
    chain.run_until(19);
    assert_eq!((chain.pending().state, chain.suite()), (Stage::Locked, Suite::HYBRID));
    chain.run_until(20);
    assert_eq!((chain.view().pending, chain.ending(id)), (None, Some(Ending::Activated)));
    assert_eq!(chain.schedule.newest().first_height, Height(20));
}

#[test]
fn a_proposal_for_the_earliest_height_is_on_time_wherever_in_the_epoch_it_is_made() {
    for offset in 0..EPOCHS.0 {
        let mut chain = Chain::new(4);
        chain.register(0..4, ML_DSA_65);
        chain.run_for(offset);
        chain.enact(HYBRID);
    }
}

#[test]
fn sixty_percent_is_postponed_at_any_min_ready_and_seventy_only_at_the_default() {
    let mut chain = Chain::new(10);
    chain.register(0..6, ML_DSA_65);
    let first = chain.pass(at(&chain, HYBRID, 20));
    chain.run_until(25);
    let pending = chain.pending();
    assert_eq!((pending.state, pending.terms.activation_height), (Stage::Postponed, Height(40)));
    assert_eq!((pending.ready_weight, pending.spare_weight), (Weight(60), -7));
    assert_eq!(pending.not_ready[0].reason, "no ml-dsa-65 key is registered");
    assert!(pending.postponed_because.unwrap().contains("weight 60 was registered and ready"));

    chain.all(0..7, Request::Cancel(first));
    chain.register(6..7, ML_DSA_65);
    let second = chain.pass(Proposal::new(HYBRID, Height(50), EPOCHS));
    chain.run_until(50);
    let pending = chain.pending();
    assert_eq!((pending.ready_weight, pending.needed_weight), (Weight(70), Weight(90)));
    assert_eq!(chain.schedule.committees().len(), 1);

    chain.all(0..7, Request::Cancel(second));
    chain.enact(HYBRID);
    assert_eq!(chain.keyed(), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn exactly_min_ready_locks_in_and_exactly_two_thirds_never_does() {
    let mut chain = Chain::new(10);
    chain.register(0..9, ML_DSA_65);
    chain.pass(Proposal::new(HYBRID, Height(20), EPOCHS));
    chain.run_until(20);
    assert_eq!(chain.suite(), Suite::HYBRID);

    let mut chain = Chain::new(9);
    chain.register(0..6, ML_DSA_65);
    chain.pass(at(&chain, HYBRID, 20));
    chain.run_until(40);
    assert_eq!(chain.suite(), Suite::CLASSICAL);
}

#[test]
fn registration_without_a_running_node_that_holds_the_key_is_not_readiness() {
    let mut chain = Chain::new(10);
    chain.register(0..10, ML_DSA_65);
    chain.nodes[6..8].iter_mut().for_each(|node| node.up = false);
    chain.nodes[8..].iter_mut().for_each(|node| node.keyring.0.truncate(1));
    chain.pass(at(&chain, HYBRID, 20));
    chain.run_until(22);
    let pending = chain.pending();
    assert_eq!((pending.registered_weight, pending.ready_weight), (Weight(100), Weight(60)));

    chain.nodes[6].up = true;
    chain.run_until(30);
    assert_eq!(chain.suite(), Suite::HYBRID);
    assert_eq!(chain.keyed().len(), 10, "those that were down can vote as soon as they return");
}

/// Four validators whose cut-off for height 400 is at 300.
fn with_long_epochs() -> Chain {
    Chain::with_epochs(&[(0, 10), (1, 10), (2, 10), (3, 10)], Epochs(200))
}

#[test]
fn keys_that_are_lost_late_in_the_epoch_of_reports_postpone_until_they_are_back() {
    let mut chain = with_long_epochs();
    let keys = chain.register(0..4, ML_DSA_65);
    chain.pass(at(&chain, HYBRID, 400));
    chain.run_until(259);
    assert_eq!(chain.pending().not_ready[0].reason, "nodes report ready from height 261 on");
    chain.nodes[2..].iter_mut().for_each(|node| node.keyring.0.truncate(1));
    chain.run_until(400);
    let pending = chain.pending();
    assert_eq!((chain.suite(), pending.state), (Suite::CLASSICAL, Stage::Postponed));
    let chased = Vec::from_iter(pending.not_ready.iter().map(|late| late.validator.0));
    assert_eq!(chased, [2, 3]);
    assert!(pending.not_ready[0].reason.contains("at the last cut-off"), "{pending:?}");

    (2..4).for_each(|id| chain.nodes[id].keyring.0.push(keys[id].clone()));
    chain.run_until(600);
    assert_eq!(chain.suite(), Suite::HYBRID);
}

#[test]
fn a_rotated_key_that_is_lost_late_in_the_epoch_of_reports_leaves_the_old_one_in_use() {
    let mut chain = with_long_epochs();
    chain.run_until(101);
    let keys = chain.register(0..2, ED25519);
    chain.run_until(259);
    chain.nodes[1].keyring.0.truncate(1);
    chain.run_until(400);
    let members = &chain.governance.committee().members;
    let is_rotated = |id: usize| members[id].keys.get(ED25519) == Some(keys[id].public());
    assert_eq!([0, 1].map(is_rotated), [true, false]);
}

#[test]
fn a_build_that_is_rolled_back_late_in_the_epoch_of_reports_postpones_its_version() {
    let mut chain =
        Chain::starting(ProtocolVersion::V6, &[(0, 10), (1, 10), (2, 10), (3, 10)], Epochs(200));
    chain.pass(at(&chain, VERSION_7, 400));
    chain.run_until(259);
    chain.nodes[2..].iter_mut().for_each(|node| node.newest = ProtocolVersion::V6);
    chain.run_until(400);
    assert_eq!(chain.pending().state, Stage::Postponed);
}

#[test]
fn trap_readiness_counts_only_in_the_epoch_of_blocks_that_ends_at_its_cut_off() {
    let mut chain = Chain::new(1);
    chain.nodes[0].up = false;
    chain.register(0..1, ML_DSA_65);
    let id = chain.pass(at(&chain, HYBRID, 40));
    let coming = Signer::new(chain.nodes[0].keyring.0.clone()).unwrap();
    while chain.height() < 35 {
        let report = chain.author(0).ready(Some(id), Height(40), &coming);
        let is_open = (26..=35).contains(&(chain.height() + 1));
        let ruling = if is_open { Ruling::Applied } else { Ruling::Refused(Refusal::NotDue) };
        assert_eq!(chain.governance.dry_run(&report), Ok(ruling), "after {}", chain.height());
        chain.run_for(1);
    }
    let late = chain.author(0).ready(Some(id), Height(40), &coming);
    assert_eq!(chain.send(&late), Ruling::Refused(Refusal::NotDue));
}

#[test]
fn trap_readiness_from_before_a_postponement_does_not_count_after_it() {
    let mut chain = Chain::new(10);
    chain.register(0..6, ML_DSA_65);
    chain.pass(at(&chain, HYBRID, 20));
    chain.run_until(15);
    chain.nodes[..4].iter_mut().for_each(|node| node.keyring.0.truncate(1));
    chain.register(6..10, ML_DSA_65);
    chain.run_until(30);
    assert_eq!((chain.suite(), chain.pending().ready_weight), (Suite::CLASSICAL, Weight(60)));
}

#[test]
fn readiness_is_for_the_keys_that_it_names_and_proves() {
    let mut chain = Chain::new(1);
    chain.nodes[0].up = false;
    chain.register(0..1, ML_DSA_65);
    let id = chain.pass(at(&chain, HYBRID, 20));
    chain.run_until(5);
    let [classical, lattice] = chain.nodes[0].keyring.0.clone().try_into().unwrap();
    let other = chain.new_key(ML_DSA_65);
    let report = |chain: &Chain, keys: &[&_]| {
        let signer = Signer::new(keys.iter().copied().cloned()).unwrap();
        chain.author(0).ready(Some(id), Height(20), &signer)
    };
    for keys in [&[&classical][..], &[&lattice], &[&classical, &other]] {
        assert_eq!(chain.send(&report(&chain, keys)), Ruling::Refused(Refusal::WrongKeys));
    }
    let Request::Ready(mut unproved) = report(&chain, &[&classical, &lattice]).request else {
        panic!()
    };
    unproved.proof.0[64..].fill(0);
    assert_eq!(chain.all([0], Request::Ready(unproved)), Ruling::Refused(Refusal::BadProof));

    assert_eq!(chain.send(&report(&chain, &[&classical, &lattice])), Ruling::Applied);
    assert_eq!(chain.pending().ready_weight, Weight(10));
    assert_eq!(chain.send(&chain.author(0).register(&other)), Ruling::Applied);
    chain.run_until(20);
    assert_eq!(chain.suite(), Suite::CLASSICAL, "nobody has shown the key that would be used");
}

#[test]
fn each_of_150_nodes_reports_once_and_no_block_takes_them_all() {
    let mut chain = Chain::new(150);
    chain.register(0..150, ML_DSA_65);
    chain.pass(Proposal { min_ready: Share::ALL, ..at(&chain, HYBRID, 20) });
    chain.run_until(20);
    let is_report = |(it, _): &&(Control, _)| matches!(it.request, Request::Ready(_));
    let reports =
        Vec::from_iter(chain.bodies.iter().map(|body| body.iter().filter(is_report).count()));
    assert_eq!((reports.iter().sum::<usize>(), chain.suite()), (150, Suite::HYBRID));
    assert!(reports.iter().all(|&count| count < 75), "{reports:?}");
}

#[test]
fn a_key_registered_before_at_or_after_the_cut_off_gives_every_node_one_committee() {
    for (height, counts) in [(14, true), (15, true), (16, false)] {
        let mut chain = Chain::new(4);
        chain.register(0..3, ML_DSA_65);
        chain.pass(at(&chain, HYBRID, 20));
        chain.run_until(height - 1);
        chain.register(3..4, ML_DSA_65);
        chain.run_until(20);
        assert_eq!(chain.keyed().contains(&3), counts, "registered at {height}");

        let mut fresh = Governance::new(&chain.genesis);
        for body in &chain.bodies {
            fresh.run(Round(0), body.iter().map(|(control, _)| control));
        }
        assert_eq!(fresh.committee().hash(), chain.governance.committee().hash());
        chain.run_until(30);
        assert!(chain.keyed().contains(&3));
    }
}

#[test]
fn trap_a_scheme_that_the_binary_knows_is_refused_like_an_unknown_one_until_its_version() {
    let mut chain = Chain::of_version_1(4);
    let known = chain.author(0).register(&chain.new_key(ML_DSA_87));
    let Request::Register(mut unknown) = known.request.clone() else { panic!() };
    unknown.key.scheme.0 = 200;
    let outside = Refusal::OutsideVersion;
    assert_eq!(chain.send(&known), Ruling::Refused(outside));
    assert_eq!(chain.all([0], Request::Register(unknown.clone())), Ruling::Refused(outside));
    for scheme in [ML_DSA_87, unknown.key.scheme] {
        let suite = Suite::new([ED25519, scheme]).unwrap();
        assert_eq!(chain.refusal(Change::Suite(suite)), Some(outside));
    }
    chain.enact(Change::Version(ProtocolVersion(2)));
    chain.register(0..4, ML_DSA_87);
    assert_eq!(chain.refusal(Change::Version(ProtocolVersion(1))), Some(Refusal::VersionFalls));
}

#[test]
fn a_binary_that_lacks_a_version_learns_of_it_once_a_third_approve_and_never_reports_ready() {
    let (mut chain, next) = (Chain::of_version_6(10), ProtocolVersion::V7);
    chain.nodes[6..].iter_mut().for_each(|node| node.newest = ProtocolVersion::V6);
    let id = chain.propose(0, at(&chain, Change::Version(next), 20)).unwrap();
    chain.all(1..3, Request::Approve(id));
    assert_eq!(chain.governance.proposed_version(), None);
    chain.all([3], Request::Approve(id));
    assert_eq!(chain.governance.proposed_version(), Some((next, Height(20))));
    chain.all([3], Request::Cancel(id));
    assert_eq!(chain.governance.proposed_version(), None);
    chain.all(0..10, Request::Approve(id));
    chain.run_until(22);
    let waited_for: Vec<_> = chain.pending().not_ready.iter().map(|late| late.validator).collect();
    assert_eq!(waited_for, [6, 7, 8, 9].map(ValidatorId));

    chain.nodes[6].newest = next;
    chain.run_until(30);
    assert_eq!(chain.governance.committee().version, next);
}

#[test]
fn a_network_goes_from_the_first_version_straight_to_the_third() {
    let mut chain = Chain::of_version_1(4);
    chain.enact(Change::Version(ProtocolVersion::V3));
    assert_eq!(chain.schedule.newest().version, ProtocolVersion::V3);
    chain.register(0..4, ML_DSA_87);
}

#[test]
fn five_eras_lead_from_ed25519_to_ml_dsa_87() {
    let mut chain = Chain::hybrid(10);
    chain.enact(LATTICE);
    chain.register(0..10, ML_DSA_87);
    chain.enact(Change::Suite(Suite::new([ML_DSA_65, ML_DSA_87]).unwrap()));
    assert_eq!(chain.refusal(LATTICE), Some(Refusal::RatchetStrength));
    chain.enact(Change::Suite(Suite::single(ML_DSA_87)));
    assert_eq!(chain.schedule.eras(Height(chain.height())).len(), 5);
}

#[test]
fn a_report_for_a_rotation_does_not_renew_one_for_a_proposal() {
    let mut chain = Chain::of_version_6(2);
    chain.nodes[1].up = false;
    chain.pass(at(&chain, VERSION_7, 20));
    chain.run_until(15);
    chain.nodes[0].newest = ProtocolVersion::V6;
    chain.nodes[1].up = true;
    chain.register(0..1, ED25519);
    chain.run_until(30);
    let committee = chain.governance.committee();
    assert_eq!((committee.number, committee.version), (1, ProtocolVersion::V6));
}
