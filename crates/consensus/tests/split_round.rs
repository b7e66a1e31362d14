//! Rule 9: when votes stand in for a lost prepare certificate.

mod common;

use common::{Process, schedule, vote};
use keyturn_chain::Ballot::{self, Commit, Prepare, Skip};
use keyturn_chain::{Height, Round, Statement};
use keyturn_consensus::{Input, Proposal, Unrivalled, VoteSet};
use keyturn_crypto::Hash;

const X: Hash = Hash([1; 32]);
const Y: Hash = Hash([2; 32]);
const OPEN: Height = Height(1);

/// Each vote is a signer, a round and a ballot.
fn unrivalled(votes: &[(u32, u32, Ballot)]) -> Vec<Unrivalled> {
    let schedule = schedule(4);
    let sign = |&(signer, round, ballot)| {
        vote(&schedule, signer, Statement { height: OPEN, round: Round(round), ballot })
    };
    let mut set = VoteSet::new(OPEN, schedule.clone());
    for vote in schedule.verify_votes(votes.iter().map(sign).collect()) {
        set.count(vote.unwrap());
    }
    set.unrivalled()
}

const SPLIT: [(u32, u32, Ballot); 5] =
    [(0, 0, Prepare(X)), (1, 0, Prepare(X)), (0, 0, Commit(X)), (1, 0, Skip), (2, 0, Skip)];

#[test]
fn a_block_is_unrivalled_only_if_a_third_prepared_it_and_a_quorum_can_commit_no_other() {
    assert_eq!(unrivalled(&SPLIT).len(), 1);
    let useless = [(3, 0, Commit(Y)), (3, 1, Skip), (3, 1, Commit(X)), (3, 0, Prepare(Y))];
    for (place, other) in (0..SPLIT.len()).flat_map(|place| useless.map(|it| (place, it))) {
        let mut votes = SPLIT;
        votes[place] = other;
        assert!(unrivalled(&votes).is_empty(), "{votes:?}");
    }
    let mut twice = SPLIT;
    twice[4] = (0, 0, Skip);
    assert!(unrivalled(&twice).is_empty(), "a liar has counted twice");
}

#[test]
fn an_unrivalled_block_justifies_only_itself_and_no_commit_vote() {
    let signed_for = |block, prepared| {
        let mut process = Process::start(OPEN, |_| {});
        process.stall([(0, false), (1, false)]);
        let core = &mut process.core;
        core.step(Input::Unrivalled(unrivalled(&SPLIT)[0]));
        core.step(Input::Proposed(Proposal { round: Round(1), block, prepared }));
        core.step(Input::Valid(block));
        Vec::from_iter(core.statements().map(|own| (own.round, own.ballot)))
    };
    assert_eq!(signed_for(X, Some(Round(0))), [(Round(1), Prepare(X))]);
    assert_eq!(signed_for(Y, Some(Round(0))), []);
    assert_eq!(signed_for(Y, None), []);
}
