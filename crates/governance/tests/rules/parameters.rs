//! Parameters by proposal, and the caps on a block's control messages.

use keyturn_chain::AccountId;
use keyturn_chain::control::{
    AccountRules, AccountStatus, Author, Change, Control, Dropped, Grants, Membership, Parameter,
    ProposalId, Refusal, Request,
};
use keyturn_crypto::Suite;

use crate::chain::*;

fn set(parameter: Parameter) -> Change {
    Change::Parameters(vec![parameter])
}

#[test]
fn what_version_3_brings_is_dropped_until_it_is_in_force() {
    let mut chain = Chain::of_version_1(4);
    let version = chain.terms(VERSION_3);
    let activation = version.activation.0;
    chain.pass(version);
    chain.run_until(activation - 2);
    let grants = Change::Grants(Grants::new([]).tree());
    for change in [set(Parameter::BlockMs(250)), Change::SuiteWithWindow(Suite::HYBRID, 1), grants]
    {
        let control = chain.author(0).sign(Request::Propose(chain.terms(change)));
        assert_eq!(
            chain.governance.dry_run(&control),
            Err(Dropped::NeedsVersion(keyturn_crypto::ProtocolVersion::V3))
        );
    }
}

#[test]
fn parameters_hold_from_exactly_the_activation_height_and_outlast_other_changes() {
    let mut chain = Chain::of_version_3();
    let frozen = Parameter::ClassicalAccounts(AccountStatus::Frozen);
    let proposal = chain.terms(Change::Parameters(vec![frozen, Parameter::BlockMs(250)]));
    let activation = proposal.activation;
    chain.pass(proposal);
    let next = |chain: &Chain| {
        (chain.governance.account_rules().classical, chain.governance.block_settings().block_ms)
    };
    chain.run_until(activation.0 - 2);
    assert_eq!(next(&chain), (AccountStatus::Open, 500));
    chain.run_for(1);
    assert_eq!(next(&chain), (AccountStatus::Frozen, 250));

    chain.enact(set(Parameter::MaxAccounts(5)));
    chain.register(0..10, ML_DSA_65);
    chain.enact(HYBRID);
    assert_eq!(next(&chain), (AccountStatus::Frozen, 250));
    assert_eq!(chain.governance.account_rules().max_accounts, 5);
    let at = |height| chain.genesis.block_settings(chain.schedule.committee_at(height)).block_ms;
    assert_eq!([activation.back(1), activation].map(at), [500, 250]);
}

#[test]
fn the_block_at_most_doubles_or_halves_and_stays_in_range() {
    let mut chain = Chain::of_version_3();
    let ids =
        |count: usize| (0..count).map(|n| AccountId(keyturn_crypto::Hash::raw(&n.to_le_bytes()).0));
    let openers = |count| Parameter::Openers(Some(ids(count).collect()));
    for (parameters, refusal) in [
        (vec![Parameter::BlockMs(250), Parameter::MaxBlockBytes(64 << 20)], None),
        (vec![Parameter::BlockMs(1000), openers(AccountRules::MAX_OPENERS)], None),
        (vec![Parameter::BlockMs(249)], Some(Refusal::TooLargeAStep)),
        (vec![Parameter::BlockMs(1001)], Some(Refusal::TooLargeAStep)),
        (vec![Parameter::MaxBlockBytes((16 << 20) - 1)], Some(Refusal::TooLargeAStep)),
        (vec![Parameter::MaxBlockBytes((64 << 20) + 1)], Some(Refusal::BadParameter)),
        (vec![Parameter::BlockMs(0)], Some(Refusal::BadParameter)),
        (vec![Parameter::BlockMs(250), Parameter::BlockMs(400)], Some(Refusal::BadParameter)),
        (vec![openers(AccountRules::MAX_OPENERS + 1)], Some(Refusal::BadParameter)),
        (vec![Parameter::BlockMs(500)], Some(Refusal::NoChange)),
        (vec![], Some(Refusal::NoChange)),
    ] {
        assert_eq!(
            chain.refusal(Change::Parameters(parameters.clone())),
            refusal,
            "{parameters:?}"
        );
    }
}

#[test]
fn a_full_block_still_takes_every_validators_first_message() {
    let mut chain = Chain::new(20);
    let four = |id| {
        let author = chain.author(id);
        let numbered = move |n| Author { sequence: author.sequence + n, ..author.clone() };
        (0..4).map(numbered).map(|author| author.sign(Request::Approve(ProposalId([0; 32]))))
    };
    let controls: Vec<_> = (0..20).flat_map(four).collect();
    let rulings = chain.block(&controls);
    let taken = rulings.chunks(4).map(|own| own.iter().flatten().count());
    let full_after = Control::FULL_BLOCK / 4;
    assert!(taken.eq((0..20).map(|id| if id < full_after { 4 } else { 1 })));
}

#[test]
fn one_proposal_adds_at_most_sixteen_validators() {
    let mut chain = Chain::of_version_3();
    for (count, refusal) in [(16, None), (17, Some(Refusal::TooManyMembers))] {
        let add = (0..count).map(|_| chain.applicant(1)).collect();
        let change = Change::Members(Membership { add, ..Default::default() });
        assert_eq!(chain.refusal(change), refusal);
    }
}
