//! Adding, removing and reweighing validators.

use keyturn_chain::control::view::{Ending, Stage};
use keyturn_chain::control::{
    Applicant, Author, Change, Dropped, Membership, Proposal, Refusal, Request, Share,
};
use keyturn_chain::{ValidatorId, Weight, encode};
use keyturn_crypto::ProtocolVersion;
use keyturn_governance::Governance;

use crate::chain::{EPOCHS, *};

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
    // Later versions take fewer applicants.
    let mut chain = Chain::starting(ProtocolVersion::FIRST, &[(0, 1000), (1, 1000)], EPOCHS);
    let applicants: Vec<_> = (0..500).map(|_| chain.applicant(1)).collect();
    let before = encode(&chain.governance).len();
    chain.propose(0, chain.terms(members(&applicants, &[], &[]))).unwrap();
    let grown = encode(&chain.governance).len() - before;
    assert!((64_000..Governance::MAX_MEMBER_BYTES).contains(&grown), "{grown}");
}
