//! What the view foretells of a proposal behind a replacement of keys, beside what then happens.

use std::time::Instant;

use keyturn_chain::control::view::Ending;
use keyturn_chain::control::{Change, Parameter, Proposal, ProposalId, Replacement, Request};
use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Scheme, Suite};

use crate::chain::*;

fn new_keys(chain: &mut Chain) -> Change {
    let signer = chain.new_signer();
    chain.nodes[0].keyring.0.extend_from_slice(signer.secrets());
    Change::Keys(Replacement::sign(&chain.genesis.hash(), ValidatorId(0), &signer))
}

fn slower() -> Change {
    Change::Parameters(vec![Parameter::BlockMs(600)])
}

/// Has validator `by` propose, and the first `approvers` approve.
fn pass(
    chain: &mut Chain,
    by: u32,
    change: Change,
    heights: [u64; 2],
    approvers: u32,
) -> ProposalId {
    let [activation, deadline] = heights.map(Height);
    let id = chain.propose(by, Proposal { activation, deadline, ..chain.terms(change) }).unwrap();
    chain.all(0..approvers, Request::Approve(id));
    id
}

fn with_a_replacement_at_80() -> (Chain, Change) {
    let mut chain = Chain::of_version_3();
    let change = new_keys(&mut chain);
    pass(&mut chain, 1, change.clone(), [80, 500], 10);
    (chain, change)
}

fn forecast(chain: &Chain, id: ProposalId) -> Result<u64, String> {
    let live = chain.view().live(id).unwrap().clone();
    live.earliest.map(|it| it.0).ok_or_else(|| live.obstacle.unwrap())
}

fn end(chain: &Chain, id: ProposalId) -> Option<(Ending, u64)> {
    chain.view().closed(id).map(|past| (past.ending, past.height.0))
}

#[test]
fn of_those_that_wait_one_lapses_one_activates_late_and_one_is_voided() {
    let (mut chain, _) = with_a_replacement_at_80();
    let [short, first, second] = [(2, 80), (3, u64::MAX), (4, 500)]
        .map(|(by, last)| pass(&mut chain, by, slower(), [60, last], 10));
    while chain.height() < 75 {
        assert!(forecast(&chain, short).unwrap_err().contains("lapses at height 75"));
        chain.run_for(1);
    }
    while chain.height() < 90 {
        assert_eq!(forecast(&chain, first), Ok(90));
        assert!(forecast(&chain, second).unwrap_err().contains("voids it"));
        chain.run_for(1);
    }
    let ends = [short, first, second].map(|id| end(&chain, id).unwrap());
    assert_eq!(ends, [(Ending::Lapsed, 75), (Ending::Activated, 90), (Ending::Voided, 90)]);
}

#[test]
fn a_quorum_that_needs_the_replaced_validator_is_said_to_need_its_approval_again() {
    let (mut chain, _) = with_a_replacement_at_80();
    let id = pass(&mut chain, 2, slower(), [60, 500], 7);
    assert!(forecast(&chain, id).unwrap_err().contains("approval that it needs, at height 80"));
    chain.run_until(105);
    assert_eq!(forecast(&chain, id), Ok(120));
    chain.all([0], Request::Approve(id));
    chain.run_until(120);
    assert_eq!(end(&chain, id), Some((Ending::Activated, 120)));
}

#[test]
fn a_second_proposal_of_the_same_keys_gets_no_height_and_neither_does_one_behind_it() {
    let (mut chain, change) = with_a_replacement_at_80();
    let twice = pass(&mut chain, 2, change, [80, u64::MAX], 10);
    let behind = pass(&mut chain, 3, slower(), [80, u64::MAX], 10);
    while chain.height() < 110 {
        assert!(forecast(&chain, twice).unwrap_err().contains("changes nothing; cancel it"));
        assert!(forecast(&chain, behind).unwrap_err().contains(&format!("behind {twice}")));
        chain.run_for(1);
    }
    chain.all(0..10, Request::Cancel(twice));
    assert_eq!(forecast(&chain, behind), Ok(120));
}

#[test]
fn a_forecast_ends_at_the_last_heights_too() {
    let (mut chain, _) = with_a_replacement_at_80();
    let id = pass(&mut chain, 2, slower(), [u64::MAX / 10 * 10, u64::MAX], 1);
    assert!(forecast(&chain, id).is_err());
}

#[test]
fn a_replacement_that_cannot_activate_is_not_said_to_erase_a_registered_key() {
    let (mut chain, change) = with_a_replacement_at_80();
    pass(&mut chain, 2, change, [80, u64::MAX], 10);
    let id = pass(&mut chain, 3, Change::Suite(Suite::HYBRID), [80, u64::MAX], 1);
    for (height, lacks_a_key) in [(70, true), (90, false)] {
        chain.run_until(height);
        chain.register(0..1, Scheme::ML_DSA_65);
        let view = chain.view();
        assert_eq!(view.live(id).unwrap().unregistered.contains(&ValidatorId(0)), lacks_a_key);
    }
}

#[test]
fn a_rotated_key_does_not_stand_in_for_the_lost_one_that_must_sign_its_report() {
    let mut chain = Chain::of_version_3();
    chain.register(0..1, Scheme::ED25519);
    let held = Vec::from_iter(chain.nodes[0].keyring.0.iter().map(|it| it.public().fingerprint()));
    assert!(!chain.governance.has_unusable_key(ValidatorId(0), &held));
    assert!(chain.governance.has_unusable_key(ValidatorId(0), &held[1..]));
}

#[test]
fn a_view_costs_in_proportion_to_the_approved_replacements() {
    let chains = [1, 9].map(|count| {
        let mut chain = Chain::of_version_3();
        for seat in 0..count {
            let signer = chain.new_signer();
            let keys = Replacement::sign(&chain.genesis.hash(), ValidatorId(seat), &signer);
            pass(&mut chain, seat, Change::Keys(keys), [200, 5000], 10);
        }
        chain
    });
    let time = |chain: &Chain| {
        let started = Instant::now();
        std::hint::black_box(chain.view());
        started.elapsed()
    };
    // In turns, so that a busy machine slows both alike.
    let times = Vec::from_iter((0..200).map(|_| chains.each_ref().map(time)));
    let [one, nine] = [0, 1].map(|which| times.iter().map(|it| it[which]).min().unwrap());
    assert!(nine < 10 * one, "the work is quadratic: {one:?} for one, {nine:?} for nine");
}

#[test]
fn keys_that_an_earlier_replacement_uses_up_get_no_height() {
    let (mut chain, first) = with_a_replacement_at_80();
    let second = new_keys(&mut chain);
    let second = pass(&mut chain, 2, second, [80, u64::MAX], 10);
    let again = pass(&mut chain, 3, first, [80, u64::MAX], 10);
    assert_eq!(forecast(&chain, second), Ok(90));
    let foretold = forecast(&chain, again);
    chain.run_until(110);
    assert!(foretold.is_err() && foretold == forecast(&chain, again), "{foretold:?}");
}
