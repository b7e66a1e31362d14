//! Proposing, approving, cancelling, lapsing and voiding.

use keyturn_chain::control::view::{Ending, Stage};
use keyturn_chain::control::{Change, Proposal, ProposalId, Refusal, Request, Ruling, Share};
use keyturn_chain::{Height, ValidatorId, Weight};
use keyturn_crypto::{ProtocolVersion, Suite};

use crate::chain::{VERSION_3, *};

const UPGRADE: Change = Change::Version(ProtocolVersion::V7);

#[test]
fn the_ratchet_refuses_a_jump_and_every_step_down() {
    assert_eq!(Chain::new(4).refusal(LATTICE), Some(Refusal::RatchetStep));
    let mut chain = Chain::hybrid(10);
    assert_eq!(chain.refusal(CLASSICAL), Some(Refusal::RatchetStrength));
    assert_eq!(chain.refusal(HYBRID), Some(Refusal::NoChange));
    chain.enact(LATTICE);
    assert_eq!(chain.refusal(CLASSICAL), Some(Refusal::RatchetStrength));
}

#[test]
fn bad_terms_are_refused_by_name() {
    let mut chain = Chain::new(4);
    chain.run_until(26);
    let cases = [
        (41, 6_700, 100, Refusal::Unaligned),
        (20, 6_700, 100, Refusal::PastHeight),
        (50, 6_700, 49, Refusal::EarlyDeadline),
        (30, 6_700, 39, Refusal::EarlyDeadline),
        (50, 6_699, 100, Refusal::MinReady),
        (50, 10_001, 100, Refusal::MinReady),
    ];
    for (activation, min_ready, deadline, refusal) in cases {
        let (activation, deadline) = (Height(activation), Height(deadline));
        let proposal =
            Proposal { change: HYBRID, activation, min_ready: Share(min_ready), deadline };
        let control = chain.author(0).sign(Request::Propose(proposal));
        assert_eq!(chain.governance.dry_run(&control), Ok(Ruling::Refused(refusal)));
    }
}

#[test]
fn approval_and_cancellation_each_take_more_than_two_thirds() {
    let mut chain = Chain::new(9);
    let id = chain.propose(0, chain.terms(HYBRID)).unwrap();
    chain.all(1..6, Request::Approve(id));
    assert_eq!(chain.all([5], Request::Approve(id)), Ruling::Unchanged);
    assert_eq!((chain.view().pending, chain.view().open[0].approved_weight), (None, Weight(60)));
    chain.all([6], Request::Approve(id));

    chain.all(0..6, Request::Cancel(id));
    assert_eq!(chain.all([5], Request::Cancel(id)), Ruling::Unchanged);
    assert_eq!(chain.pending().terms.cancelled_weight, Weight(60));
    chain.all(6..9, Request::Cancel(id));
    assert_eq!((chain.view().pending, chain.ending(id)), (None, Some(Ending::Cancelled)));
    assert_eq!(chain.all([0], Request::Approve(id)), Ruling::Refused(Refusal::Closed));
    let unknown = Request::Approve(ProposalId([1; 32]));
    assert_eq!(chain.all([0], unknown), Ruling::Refused(Refusal::UnknownProposal));
}

#[test]
fn nothing_undoes_a_lock_in_and_approving_what_is_active_is_harmless() {
    let mut chain = Chain::of_version_1(4);
    let id = chain.pass(Proposal::new(VERSION_3, Height(20), EPOCHS));
    chain.run_until(15);
    assert_eq!(chain.all(0..4, Request::Cancel(id)), Ruling::Refused(Refusal::LockedIn));
    assert_eq!(chain.propose(1, chain.terms(HYBRID)), Err(Refusal::LockedIn));
    chain.run_until(20);
    assert_eq!(chain.all(0..4, Request::Approve(id)), Ruling::Unchanged);
    assert_eq!(chain.all(0..4, Request::Cancel(id)), Ruling::Refused(Refusal::Closed));
}

#[test]
fn a_late_approval_postpones_to_the_next_height_that_is_still_open() {
    let mut chain = Chain::of_version_6(4);
    let id = chain.propose(0, Proposal::new(UPGRADE, Height(10), EPOCHS)).unwrap();
    chain.run_until(25);
    chain.all(1..4, Request::Approve(id));
    let pending = chain.pending();
    assert_eq!((pending.state, pending.terms.activation_height), (Stage::Postponed, Height(40)));
    assert_eq!(
        pending.postponed_because.unwrap(),
        "its turn came after the cut-off: it waited for approvals, or behind another proposal"
    );
    chain.run_until(40);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn proposals_lapse_once_no_activation_is_left_before_their_deadline() {
    let mut chain = Chain::new(4);
    let terms = Proposal { deadline: Height(30), ..Proposal::new(HYBRID, Height(20), EPOCHS) };
    let ids = [chain.pass(terms.clone()), chain.propose(1, terms).unwrap()];
    chain.run_until(24);
    assert_eq!(ids.map(|id| chain.ending(id)), [None; 2]);
    chain.run_until(25);
    assert_eq!(ids.map(|id| chain.ending(id)), [Some(Ending::Lapsed); 2]);
}

#[test]
fn a_proposal_may_activate_at_its_very_deadline() {
    let mut chain = Chain::of_version_6(4);
    let id =
        chain.pass(Proposal { deadline: Height(20), ..Proposal::new(UPGRADE, Height(20), EPOCHS) });
    chain.run_until(20);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}

#[test]
fn trap_an_unapproved_proposal_does_not_hold_the_slot() {
    let mut chain = Chain::of_version_6(4);
    let squatter = chain.propose(3, Proposal::new(UPGRADE, Height(1_000_000), EPOCHS)).unwrap();
    chain.register(0..4, ML_DSA_65);
    chain.enact(HYBRID);
    assert_eq!(chain.ending(squatter), Some(Ending::Voided));
}

#[test]
fn trap_a_stale_proposal_cannot_be_approved_eras_later_to_step_down() {
    let mut chain = Chain::of_version_6(10).into_hybrid(10);
    let stale = chain.propose(9, chain.terms(LATTICE)).unwrap();
    chain.enact(UPGRADE);
    chain.register(0..10, ML_DSA_87);
    chain.enact(Change::Suite(Suite::new([ED25519, ML_DSA_65, ML_DSA_87]).unwrap()));
    assert_eq!(chain.all(0..10, Request::Approve(stale)), Ruling::Refused(Refusal::Closed));
    chain.run_for(30);
    assert_eq!(chain.suite().strength(), 5);
}

#[test]
fn a_second_approved_proposal_waits_for_the_slot() {
    let mut chain = Chain::of_version_6(4);
    let first = chain.pass(chain.terms(HYBRID));
    assert_eq!(chain.refusal(UPGRADE), Some(Refusal::ProposerBusy));
    let second = chain.propose(1, chain.terms(UPGRADE)).unwrap();
    chain.all(0..4, Request::Approve(second));
    assert_eq!(chain.pending().terms.proposal, first);
    chain.all(0..4, Request::Cancel(first));
    assert_eq!(chain.pending().terms.proposal, second);
}

#[test]
fn a_validator_has_one_open_proposal_and_cannot_flood_out_the_record_of_activations() {
    let mut chain = Chain::of_version_6(4);
    let activated = chain.enact(UPGRADE);
    let ids: Vec<_> = (0..100).map(|_| chain.propose(3, chain.terms(HYBRID)).unwrap()).collect();
    let view = chain.view();
    assert_eq!((view.open.len(), view.open[0].proposer, view.past.len()), (1, ValidatorId(3), 64));
    assert_eq!(chain.ending(ids[98]), Some(Ending::Replaced));
    assert_eq!(chain.ending(activated), Some(Ending::Activated));
}

#[test]
fn validators_that_have_cancelled_do_not_report_ready() {
    let mut chain = Chain::new(4);
    chain.register(0..4, ML_DSA_65);
    let id = chain.propose(0, Proposal { activation: Height(50), ..chain.terms(HYBRID) }).unwrap();
    chain.all(1..3, Request::Approve(id));
    chain.all(1..3, Request::Cancel(id));
    chain.run_until(60);
    assert_eq!((chain.ending(id), chain.pending().ready_weight.0), (None, 20));

    chain.all(1..3, Request::Approve(id));
    chain.run_until(80);
    assert_eq!(chain.ending(id), Some(Ending::Activated));
}
