//! What people are told of a proposal is what the rules then do.

use keyturn_chain::control::AccountStatus::{Closed, Frozen, Open};
use keyturn_chain::control::view::ClassicalEffect::{Freezes, Unfreezes};
use keyturn_chain::control::view::{Ending, Prospect};
use keyturn_chain::control::{Change, Parameter, Proposal, ProposalId, Replacement, Request};
use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::ProtocolVersion;

use crate::chain::{Chain, HYBRID, ML_DSA_65};

fn prospect(chain: &Chain, id: ProposalId) -> Prospect {
    chain.view().live(id).unwrap().prospect.clone()
}

#[test]
fn a_proposal_lapses_at_the_height_that_was_foretold() {
    for (deadline, is_approved) in [(40, false), (49, false), (40, true), (47, true)] {
        let mut chain = Chain::new(4);
        let proposal = Proposal { deadline: Height(deadline), ..chain.terms(HYBRID) };
        let id =
            if is_approved { chain.pass(proposal) } else { chain.propose(0, proposal).unwrap() };
        while chain.ending(id).is_none() {
            assert_eq!(prospect(&chain, id).lapses_at, Some(Height(35)));
            chain.run_for(1);
        }
        assert_eq!((chain.ending(id), chain.height()), (Some(Ending::Lapsed), 35));
    }
}

#[test]
fn a_proposal_that_waits_behind_a_stuck_one_shows_where_it_lapses() {
    let mut chain = Chain::of_version_6(4);
    chain.pass(chain.terms(HYBRID));
    let change = Change::Version(ProtocolVersion::V7);
    let id = chain.propose(1, Proposal { deadline: Height(40), ..chain.terms(change) }).unwrap();
    assert!(chain.view().live(id).unwrap().voided_by.is_some());
    assert_eq!(prospect(&chain, id).lapses_at, Some(Height(35)));
    chain.run_until(35);
    assert_eq!(chain.ending(id), Some(Ending::Lapsed));
}

#[test]
fn a_last_candidate_can_still_lapse_but_no_final_proposal_can() {
    let mut chain = Chain::of_version_1(4);
    let changes =
        [Change::Version(ProtocolVersion::V5), Change::Parameters(vec![Parameter::MaxAccounts(5)])];
    for (change, at, lapses_at) in [(&changes[0], 20, None), (&changes[1], 40, Some(Height(39)))] {
        let (activation, deadline) = (Height(at), Height(at));
        let id = chain.pass(Proposal { activation, deadline, ..chain.terms(change.clone()) });
        chain.run_until(at - 5);
        assert_eq!(prospect(&chain, id).lapses_at, lapses_at);
        chain.run_until(at);
    }
}

#[test]
fn closing_frozen_accounts_is_shown_to_unfreeze_them() {
    let mut chain = Chain::of_version_3();
    for (state, effect) in
        [(Closed, None), (Frozen, Some(Freezes)), (Closed, Some(Unfreezes)), (Open, None)]
    {
        let id =
            chain.pass(chain.terms(Change::Parameters(vec![Parameter::ClassicalAccounts(state)])));
        assert_eq!(prospect(&chain, id).classical, effect);
        chain.run_for(30);
    }
}

#[test]
fn nobody_is_awaited_or_chased_who_has_done_all_that_it_can() {
    let mut chain = Chain::of_version_6(10);
    chain.register(0..8, ML_DSA_65);
    chain.pass(Proposal { activation: Height(20), ..chain.terms(HYBRID) });
    chain.run_until(15);
    chain.register(8..9, ML_DSA_65);
    let late = chain.pending().not_ready.into_iter().map(|it| (it.validator.0, it.done));
    assert_eq!(Vec::from_iter(late), [(8, true), (9, false)]);
    chain.run_until(30);
    assert_eq!(chain.keyed().len(), 9);

    let id = chain.propose(0, chain.terms(Change::Version(ProtocolVersion::V7))).unwrap();
    chain.all(1..6, Request::Cancel(id));
    assert_eq!(prospect(&chain, id).awaited, [6, 7, 8].map(ValidatorId));
}

#[test]
fn a_wait_is_blamed_on_the_proposal_just_ahead() {
    let mut chain = Chain::of_version_3();
    let [first, second, third] = [0, 1, 2].map(|by| {
        let new = Replacement::sign(&chain.genesis.hash(), ValidatorId(by), &chain.new_signer());
        let id = chain
            .propose(by, Proposal { activation: Height(50), ..chain.terms(Change::Keys(new)) })
            .unwrap();
        chain.all(0..10, Request::Approve(id));
        (id, chain.view().live(id).unwrap().action.clone())
    });
    let behind = [first.0, second.0, third.0].map(|id| prospect(&chain, id).behind);
    assert_eq!(behind, [None, Some(first.1), Some(second.1)]);
    chain.run_until(51);
    assert!(chain.pending().postponed_because.unwrap().contains("behind another proposal"));
}
