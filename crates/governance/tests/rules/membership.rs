//! Adding, removing and reweighing validators.

use keyturn_chain::control::view::{Ending, Stage};
use keyturn_chain::control::{
    Applicant, Author, Change, Dropped, Membership, Proposal, Refusal, Request, Share,
};
use keyturn_chain::{Epochs, Height, ValidatorId, Weight, encode};
use keyturn_governance::Governance;

use crate::chain::*;

fn members(add: &[Applicant], remove: &[u32], reweigh: &[(u32, u64)]) -> Change {
    Change::Members(Membership {
        add: add.to_vec(),
        remove: remove.iter().copied().map(ValidatorId).collect(),
        reweigh: reweigh.iter().map(|&(id, weight)| (ValidatorId(id), Weight(weight))).collect(),
    })
}

fn weights(chain: &Chain) -> Vec<(u32, u64)> {
    chain.governance.committee().members.iter().map(|each| (each.id.0, each.weight.0)).collect()
}

#[test]
fn one_proposal_adds_removes_and_reweighs_and_no_id_is_reused() {
    let mut chain = Chain::new(6);
    let (leaver, applicant) = (chain.author(5), chain.applicant(4));
    chain.enact(members(&[applicant], &[5], &[(0, 15)]));
    assert_eq!(weights(&chain), [(0, 15), (1, 10), (2, 10), (3, 10), (4, 10), (6, 4)]);
    let control = leaver.register(&chain.new_key(ML_DSA_65));
    assert_eq!(chain.governance.dry_run(&control), Err(Dropped::UnknownValidator));

    chain.enact(members(&[], &[6], &[]));
    let applicant = chain.applicant(4);
    chain.enact(members(&[applicant], &[], &[]));
    assert_eq!(chain.keyed(), [0, 1, 2, 3, 4, 7]);
}

#[test]
fn a_third_of_the_weight_is_too_much_however_it_is_split() {
    let mut chain = Chain::new(6);
    let [light, heavy] = [5, 20].map(|weight| [chain.applicant(weight)]);
    for change in [
        members(&heavy, &[], &[]),
        members(&[], &[1, 2], &[]),
        members(&[], &[], &[(1, 21), (2, 1)]),
        members(&light, &[1], &[(2, 5)]),
    ] {
        assert_eq!(chain.refusal(change), Some(Refusal::TooMuchWeight));
    }
    assert_eq!(chain.refusal(members(&light, &[1], &[(2, 6)])), None);
}

#[test]
fn a_bad_membership_change_is_refused_by_name() {
    let mut chain = Chain::new(10);
    let good = chain.applicant(1);
    let cases = [
        (members(&[], &[], &[(1, 10)]), Refusal::NoChange),
        (members(&[], &[10], &[]), Refusal::BadMember),
        (members(&[], &[1], &[(1, 5)]), Refusal::BadMember),
        (members(&[], &[], &[(1, 0)]), Refusal::BadTerms),
        (members(&[], &[], &[(1, u64::MAX)]), Refusal::BadTerms),
        (
            members(&[Applicant { operator: "a\nb".into(), ..good.clone() }], &[], &[]),
            Refusal::BadTerms,
        ),
        (members(&[Applicant { weight: Weight(2), ..good.clone() }], &[], &[]), Refusal::BadProof),
        (
            members(&[Applicant { keys: Default::default(), ..good.clone() }], &[], &[]),
            Refusal::WrongKeys,
        ),
        (members(&[good.clone(), good], &[], &[]), Refusal::DuplicateKey),
    ];
    for (change, refusal) in cases {
        assert_eq!(chain.refusal(change), Some(refusal));
    }
}

#[test]
fn an_added_validator_counts_as_ready_only_once_its_own_node_runs() {
    let mut chain = Chain::new(4);
    let applicant = chain.applicant(10);
    chain.nodes[4].up = false;
    let terms = chain.terms(members(&[applicant], &[], &[]));
    let id = chain.pass(Proposal { min_ready: Share::DEFAULT_READY, ..terms });
    chain.run_for(20);
    let pending = chain.pending();
    assert_eq!((pending.state, pending.not_ready[0].validator), (Stage::Postponed, ValidatorId(4)));

    let signer = chain.nodes[4].keyring.0[0].clone().into();
    let early = Author { validator: ValidatorId(4), sequence: 0, signer, ..chain.author(0) };
    let cancel = early.sign(Request::Cancel(id));
    assert_eq!(chain.governance.dry_run(&cancel), Err(Dropped::UnknownValidator));
    chain.nodes[4].up = true;
    chain.run_for(20);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn lock_in_checks_the_change_again() {
    let mut chain = Chain::new(4);
    let applicant = chain.applicant(10);
    chain.pass(chain.terms(members(&[applicant], &[], &[])));
    chain.send(&chain.author(0).register(&chain.nodes[4].keyring.0[0]));
    chain.run_for(30);
    assert!(chain.pending().postponed_because.unwrap().contains("a key is in use"));
    assert_eq!(weights(&chain).len(), 4);
}

#[test]
fn weights_change_after_ed25519_is_dropped_while_some_lack_lattice_keys() {
    let mut chain = Chain::hybrid(7);
    chain.enact(LATTICE);
    chain.enact(members(&[], &[9], &[(7, 12), (8, 5)]));
    assert_eq!(weights(&chain)[7..], [(7, 12), (8, 5)]);

    // This would leave the keyed validators without a quorum.
    chain.pass(chain.terms(members(&[], &[], &[(7, 30)])));
    chain.run_for(30);
    assert_eq!((chain.pending().state, weights(&chain)[7]), (Stage::Postponed, (7, 12)));
}

#[test]
fn a_manifest_has_room_for_the_longest_proposal_of_every_member() {
    let mut chain = Chain::of(&[(0, 1000), (1, 1000)]);
    let applicants: Vec<_> = (0..500).map(|_| chain.applicant(1)).collect();
    let before = encode(&chain.governance).len();
    chain.propose(0, chain.terms(members(&applicants, &[], &[]))).unwrap();
    let grown = encode(&chain.governance).len() - before;
    assert!((64_000..Governance::MAX_MEMBER_BYTES).contains(&grown), "{grown}");
}

/// Of seven validators, the first `up` run. Two newcomers, 7 and 8, are approved and have not reported.
fn with_two_newcomers(up: usize) -> Chain {
    let validators = Vec::from_iter((0..7).map(|operator| (operator, 10)));
    let mut chain = Chain::with_epochs(&validators, Epochs(40));
    let applicants = [10, 10].map(|weight| chain.applicant(weight));
    chain.nodes[up..].iter_mut().for_each(|node| node.up = false);
    chain.pass(chain.terms(members(&applicants, &[], &[])));
    chain
}

fn reaches_enough(chain: &Chain, reached: u32) -> bool {
    let colleagues = chain.governance.colleagues(ValidatorId(7));
    colleagues.is_none_or(|it| it.lacking(|id| id.0 < reached).is_empty())
}

/// Whether newcomer 7, with links to the first `reached` validators, would report before the cut-off.
fn would_report(chain: &mut Chain, reached: u32) -> bool {
    let mut would = false;
    while chain.height() + 3 < Epochs(40).cut_off_for(Height(40)).0 {
        chain.run_for(1);
        would |= reaches_enough(chain, reached);
    }
    would
}

#[test]
fn a_newcomer_that_has_not_reported_does_not_stand_in_for_a_ready_member_out_of_reach() {
    assert!(!would_report(&mut with_two_newcomers(6), 5));
    assert!(would_report(&mut with_two_newcomers(6), 6));
    // Two that need each other do not wait for each other.
    assert!(would_report(&mut with_two_newcomers(5), 5));
}

#[test]
#[should_panic(expected = "it has no link to the other newcomer")]
fn known_limit_before_version_5_newcomers_that_need_each_other_try_the_link_between_them() {
    let mut chain = with_two_newcomers(5);
    chain.nodes[8].up = true;
    assert!(!would_report(&mut chain, 5), "it has no link to the other newcomer");
}

#[test]
#[should_panic(expected = "its quorum needs a link that nobody has tried")]
fn known_limit_before_version_5_a_member_that_reports_after_a_newcomer_counts_only_if_they_have_a_link()
 {
    let mut chain = with_two_newcomers(5);
    while !reaches_enough(&chain, 5) {
        chain.run_for(1);
    }
    // Newcomer 7 reports with no link to member 5, which now starts. Newcomer 8 never does.
    (chain.nodes[7].up, chain.nodes[5].up) = (true, true);
    chain.run_for(30);
    assert!(!chain.keyed().contains(&7), "its quorum needs a link that nobody has tried");
}

/// It cannot know that the other newcomer runs, and is only waiting for the same reason.
#[test]
#[should_panic(expected = "both wait")]
fn known_limit_before_version_5_two_newcomers_need_no_link_to_a_member_that_they_could_do_without()
{
    assert!(would_report(&mut with_two_newcomers(6), 5), "both wait");
}
