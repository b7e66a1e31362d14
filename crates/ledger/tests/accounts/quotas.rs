use keyturn_chain::control::{Change, Parameter, Refusal, Ruling};
use keyturn_chain::{Outcome, Reason};
use keyturn_crypto::ProtocolVersion;

use crate::bank::{Bank, funded, id, open, signer};
use crate::redo::{bodies, redo};

/// Three accounts of genesis. Of the room for 40 more, 10 are common and each has a quota of 10.
fn bank() -> Bank {
    let mut bank = Bank::of_version_3(funded(3));
    bank.enact(set(Parameter::MaxAccounts(43)));
    bank
}

fn set(parameter: Parameter) -> Change {
    Change::Parameters(vec![parameter])
}

/// How many of the accounts `new` the `opener` gets opened. All others must lack a quota.
fn opened(bank: &mut Bank, opener: u32, new: std::ops::Range<u32>) -> usize {
    let orders: Vec<_> = new.map(|who| bank.transfer(opener, who, open(&signer(who), 0))).collect();
    let outcomes = bank.commit(&orders);
    let settled = outcomes.iter().take_while(|it| **it == Outcome::Settled).count();
    assert_eq!(
        outcomes[settled..],
        vec![Outcome::Rejected(Reason::NoQuota); orders.len() - settled]
    );
    settled
}

#[test]
fn an_opener_and_all_that_it_opens_use_up_no_quota_but_its_own() {
    let mut bank = bank();
    assert_eq!(opened(&mut bank, 0, 100..102), 2);
    assert_eq!(opened(&mut bank, 100, 200..220), 8);
    assert_eq!(opened(&mut bank, 0, 300..320), 10);
    for helper in [0, 101, 200, 300] {
        assert_eq!(opened(&mut bank, helper, 400..402), 0);
    }
    assert_eq!(opened(&mut bank, 1, 500..520), 10);
    assert_eq!(opened(&mut bank, 2, 600..610), 10);
}

#[test]
fn a_rejected_opening_uses_no_quota_and_no_room_in_its_block() {
    let mut bank = bank();
    assert_eq!(opened(&mut bank, 0, 100..110), 10);
    let too_dear = |who| bank.transfer(1, who, open(&signer(who), u64::MAX));
    let mut orders: Vec<_> = (1000..2100).map(too_dear).collect();
    orders.push(bank.transfer(2, 1, open(&signer(200), 0)));
    assert_eq!(bank.commit(&orders)[1100..], [Outcome::Settled]);
    assert_eq!(opened(&mut bank, 1, 300..320), 10);
}

#[test]
fn a_higher_limit_enlarges_both_parts_and_a_list_of_openers_lifts_the_quotas() {
    let mut bank = bank();
    assert_eq!(opened(&mut bank, 0, 100..130), 20);
    bank.enact(set(Parameter::MaxAccounts(83)));
    assert_eq!(opened(&mut bank, 100, 200..230), 10);
    assert_eq!(opened(&mut bank, 0, 300..330), 10);
    bank.enact(set(Parameter::Openers(Some([id(100)].into()))));
    assert_eq!(opened(&mut bank, 100, 400..430), 30);
}

#[test]
fn beyond_1024_accounts_of_genesis_several_share_a_quota() {
    let mut bank = Bank::of_version_3(funded(1030));
    bank.enact(set(Parameter::MaxAccounts(1030 + 1368)));
    assert_eq!(opened(&mut bank, 0, 2000..2400), 344 + 1);
    assert_eq!(opened(&mut bank, 1024, 3000..3002), 0);
    assert_eq!(opened(&mut bank, 1025, 3002..3004), 1);
}

#[test]
fn what_quotas_have_paid_for_is_in_the_state_that_bodies_lead_to() {
    let first = Bank::of_version_3(funded(3)).state;
    let mut bank = bank();
    assert_eq!(opened(&mut bank, 0, 100..115), 15);
    assert_eq!(opened(&mut bank, 1, 200..203), 3);
    let redone = redo(&first, &bank, &bodies(&bank)).unwrap();
    assert_eq!(redone.governance().quotas_view().unwrap().common_until, 13 + 8);
}

#[test]
fn by_default_each_of_forty_banks_keeps_room_for_300_000_customers() {
    let quotas = Bank::of_version_3(funded(40)).state.governance().quotas_view().unwrap();
    assert_eq!((quotas.common_until - 40, quotas.count, quotas.each), (4_194_296, 40, 314_572));
}

#[test]
fn a_lower_limit_does_not_activate_once_openings_have_left_no_room_for_its_quotas() {
    for (count, activates) in [(10, true), (11, false)] {
        let mut bank = Bank::in_version(ProtocolVersion::V6, funded(3));
        let activation = bank.pass(set(Parameter::MaxAccounts(43)));
        bank.idle_until_open(activation.back(1));
        bank.state = crate::snapshots::restore(&bank, bank.state.freeze());
        assert_eq!(opened(&mut bank, 0, 100..100 + count), count as usize);
        assert_eq!(bank.state.governance().account_rules().max_accounts == 43, activates);
    }
}

#[test]
fn the_chain_refuses_a_limit_that_is_overbooked_when_it_is_proposed() {
    let mut bank = Bank::in_version(ProtocolVersion::V6, funded(3));
    assert_eq!(opened(&mut bank, 0, 100..111), 11);
    bank.state = crate::snapshots::restore(&bank, bank.state.freeze());
    let (proposal, _) = bank.proposal(set(Parameter::MaxAccounts(43)));
    let ruling = bank.state.governance().dry_run(&proposal);
    assert_eq!(ruling, Ok(Ruling::Refused(Refusal::Overbooked)));
}

#[test]
#[should_panic(expected = "another bank has used up its quota")]
fn only_from_version_6_openings_before_a_lower_limit_leave_each_bank_its_quota() {
    let mut bank = Bank::of_version_3(funded(3));
    let activation = bank.pass(set(Parameter::MaxAccounts(43)));
    assert_eq!(opened(&mut bank, 0, 100..125), 25);
    bank.idle_until_open(activation);
    let quota = bank.state.governance().quotas_view().unwrap().each.min(10);
    assert_eq!(opened(&mut bank, 0, 200..200 + quota), quota as usize);

    let order = |who| bank.transfer(1, who, open(&signer(who), 0));
    let orders = Vec::from_iter((300..300 + quota).map(order));
    let outcomes = bank.commit(&orders);
    assert_eq!(
        outcomes,
        vec![Outcome::Settled; orders.len()],
        "another bank has used up its quota"
    );
}

#[test]
#[should_panic(expected = "one account has used up the common room")]
fn known_limit_a_bank_that_is_not_in_genesis_can_open_accounts_whatever_others_open() {
    let mut bank = bank();
    assert_eq!(opened(&mut bank, 1, 100..101), 1);
    opened(&mut bank, 0, 200..230);
    assert_eq!(opened(&mut bank, 100, 300..301), 1, "one account has used up the common room");
}
