use keyturn_chain::{Action, Details, Height, Memo, Order, Outcome, Reason};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_iso20022::{Ending, Instruction, Proved};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Bank, TRANSFER, UETR, account, code, edited, pay, proved, transaction};

const MEMBER: &str = "<ClrSysMmbId><MmbId>021000021</MmbId></ClrSysMmbId>";

pub fn instructing(id: &str, before: &str) -> String {
    edited(before, &format!("<InstdAgt><FinInstnId>{id}</FinInstnId></InstdAgt>{before}"))
}

/// A transfer of the bank's yesterday, with these times.
fn within(times: &str) -> String {
    let due = format!("2027-01-04</IntrBkSttlmDt><SttlmTmReq>{times}</SttlmTmReq>");
    edited("2025-01-04</IntrBkSttlmDt>", &due)
}

/// Messages that name their transaction and cannot be paid, each with its reason.
pub fn faulty() -> Vec<(String, &'static str)> {
    let in_header = |field: &str| edited("<SttlmInf>", &format!("{field}<SttlmInf>"));
    let later = "2027-01-05</IntrBkSttlmDt><SttlmTmReq><FrTm>08:01:00</FrTm></SttlmTmReq>";
    let amounts = ["12,50", "-1", "0", "1e3", "1 000", ".", "", "184467440737095516.16"];
    let others = [
        (edited("EUR", "USD"), "AM03"),
        (edited(r#" Ccy="EUR""#, ""), "AM03"),
        (edited("12.50", "12.501"), "CH20"),
        (edited("BBBBFRPP", "BBBBFRPP123"), "CNOR"),
        (edited("PP</BICFI>", &format!("PP</BICFI>{MEMBER}")), "CNOR"),
        (instructing("<Nm>Another bank</Nm>", "<Dbtr>"), "CNOR"),
        (edited("2025-01-04<", "2027-01-06<"), "DT01"),
        (edited("2025-01-04<", "04.01.2025<"), "DT01"),
        (edited("2025-01-04</IntrBkSttlmDt>", later), "DT01"),
        (in_header("<IntrBkSttlmDt>2027-01-06Z</IntrBkSttlmDt>"), "DT01"),
        (in_header("<CtrlSum>12.50000000000000001</CtrlSum>"), "AM10"),
        (in_header(r#"<TtlIntrBkSttlmAmt Ccy="EUR">12</TtlIntrBkSttlmAmt>"#), "AM10"),
        (in_header(r#"<TtlIntrBkSttlmAmt Ccy="USD">12.5</TtlIntrBkSttlmAmt>"#), "AM10"),
        (within("<RjctTm>23:59:59</RjctTm>"), "TM01"),
        (within("<TillTm>21:00:00Z</TillTm>"), "TM01"),
        (within("<RjctTm>noon</RjctTm>"), "DT01"),
        (in_header("<XpryDtTm>2027-01-05T07:59:59</XpryDtTm>"), "TM01"),
        (edited("<NbOfTxs>1", "<NbOfTxs>2"), "AM18"),
    ];
    amounts.map(|it| (edited("12.50", it), "AM12")).into_iter().chain(others).collect()
}

#[test]
fn a_transaction_that_cannot_be_paid_is_cancelled_with_its_reason() {
    let bank = Bank::usual();
    for (text, reason) in faulty() {
        assert_eq!(
            (bank.only(&text).action, bank.codes(&text)),
            (Action::Cancel, vec![reason]),
            "{text}"
        );
    }
    let other = transaction().replace("0001<", "0002<");
    let three = edited(transaction(), &[transaction(), &other, transaction()].concat());
    let three = three.replace("1</NbOfTxs>", "3</NbOfTxs><CtrlSum>37.5</CtrlSum>");
    assert_eq!(bank.codes(&three), ["AM05", "ACSC", "AM05"]);
}

#[test]
fn the_instructed_agent_is_paid_before_the_creditors() {
    let bank = Bank::usual();
    assert_eq!(bank.only(&edited("2025-01-04<", "2027-01-05<")).action, pay(1, 1250));
    for before in ["<Dbtr>", "</GrpHdr>"] {
        assert_eq!(bank.only(&instructing(MEMBER, before)).action, pay(2, 1250));
    }
    assert!(bank.directory.clone().insert("bbbbfrpp", None, account(9)).is_err());
}

#[test]
fn every_amount_is_paid_to_its_last_digit() {
    let mut rng = StdRng::seed_from_u64(1);
    for (currency, decimals) in [("JPY", 0), ("EUR", 2), ("KWD", 3)] {
        let bank = Bank::new(currency, &["BBBBFRPP"]);
        for _ in 0..300 {
            let units = (rng.random::<u64>() >> rng.random_range(0..64)).max(1);
            let mut text = format!("{units:04}");
            text.insert(text.len() - decimals, '.');
            text += &"0".repeat(rng.random_range(0..3));
            let message = edited("12.50", &text).replace("EUR", currency);
            assert_eq!(bank.only(&message).action, pay(1, units), "{text}");
        }
    }
}

#[test]
fn only_the_uetr_or_the_debtor_agents_own_id_names_a_payment() {
    let bank = Bank::usual();
    assert_eq!(bank.only(TRANSFER).reference.to_string(), "3f2b8c1e7a454d099b6e000000000001");
    let renamed = edited("-1<", "-2<").replace("12.50", "12.5");
    assert_eq!(order(&bank, &renamed), order(&bank, TRANSFER));
    assert_eq!(bank.only(&renamed.replace("INV-2", "INV-1")), bank.only(TRANSFER));
    let by_id = edited(UETR, "");
    for text in [&by_id, &by_id.replace("AAAADEFF", "AAAADEFFXXX")] {
        assert_eq!(bank.only(text).reference.0, Hash::raw(b"AAAADEFFXXX/TX-1").0[..16]);
    }
    for text in
        [by_id.replace("TX-1", "NOTPROVIDED"), by_id.replace("AAAADEFF", ""), edited("3f2b", "")]
    {
        assert!(bank.plan(&text).unwrap_err().to_string().contains("UETR"));
    }
    assert_eq!(bank.only(&edited("09:00:00.250Z", "23:00:00")), bank.only(TRANSFER));
}

#[test]
fn a_transfer_is_paid_within_its_times_however_they_are_written() {
    for times in [
        "<FrTm>24:00:00</FrTm>",
        "<FrTm>09:00:00.1234567891-01:00</FrTm><RjctTm>21:00:01Z</RjctTm>",
        "<TillTm>24:00:00.0+00:00</TillTm>",
    ] {
        assert_eq!(Bank::usual().codes(&within(times)), ["ACSC"], "{times}");
    }
}

fn order(bank: &Bank, text: &str) -> Order {
    let Instruction { reference, action, details, .. } = bank.only(text);
    Order { details, ..Order::new(account(0), reference, Height(9), action) }
}

/// The answer to `text` once `first` has settled under its reference.
fn after(first: &Order, bank: &Bank, text: &str) -> &'static str {
    let settled = Ending::Other(proved(Outcome::Settled), Some(first.clone().into()));
    bank.only(text).status(settled).as_ref().map_or("none", code)
}

#[test]
fn a_paid_transaction_stays_paid_whatever_has_changed_and_no_other_passes_for_it() {
    let (bank, first) = (&Bank::usual(), &order(&Bank::usual(), TRANSFER));
    assert_eq!(after(first, &Bank::new("EUR", &["021000021", "BBBBFRPP"]), TRANSFER), "ACSC");
    assert_eq!(after(first, &Bank::new("JPY", &[]), TRANSFER), "ACSC");
    assert_eq!(after(first, bank, &edited("2025-01-04<", "2030-01-04<")), "ACSC");
    assert_eq!(after(first, bank, &within("<RjctTm>10:00:00</RjctTm>")), "ACSC");
    for other in [edited("12.50", "12.51"), edited("EUR", "USD"), edited("BBBB", "CCCC")] {
        assert_eq!(after(first, bank, &other), "AM05");
    }
    assert_eq!(after(first, bank, &instructing(MEMBER, "<Dbtr>")), "none");
    let cancelled = Ending::Other(proved(Outcome::Rejected(Reason::Cancelled)), None);
    assert_eq!(code(&bank.only(TRANSFER).status(cancelled).unwrap()), "AM05");
}

#[test]
fn no_directory_or_fault_gives_one_transaction_both_statuses() {
    let ids = ["BBBBFRPP", "BBBBFRPP123", "CCCCFRPP", "021000021"];
    let banks = Vec::from_iter((0..81).map(|draw: u8| {
        let mut bank = Bank::new("EUR", &[]);
        let accounts = [1, 3, 9, 27].map(|place| draw / place % 3);
        for (id, to) in ids.iter().zip(accounts).filter(|it| it.1 > 0) {
            bank.directory.insert(id, None, account(to)).unwrap();
        }
        bank
    }));
    let mut texts = Vec::from_iter(ids[..3].iter().map(|id| edited("BBBBFRPP", id)));
    texts.push(instructing(MEMBER, "<Dbtr>"));
    let mut firsts = Vec::from_iter(texts.iter().map(|it| order(&banks[80], it)));
    firsts.push(Order { details: Details::NONE, ..firsts[0].clone() });
    for (first, text) in itertools::iproduct!(&firsts, &texts) {
        let forms = [text.clone(), text.replace("<NbOfTxs>1", "<NbOfTxs>2")];
        let all = itertools::iproduct!(&banks, &forms).map(|(bank, it)| after(first, bank, it));
        let all = Vec::from_iter(all);
        assert_ne!(all.contains(&"ACSC"), all.contains(&"AM05"), "{first:?} {text}");
    }
}

#[test]
fn another_payment_under_an_old_txid_is_never_settled_and_a_resend_is_never_rejected() {
    let (bank, named) = (&Bank { version: ProtocolVersion::V6, ..Bank::usual() }, edited(UETR, ""));
    let mark = &Hash::raw(b"INV-1").to_string()[..8];
    let memo = format!("EUR 12.5 BBBBFRPPXXX #{mark}");
    assert_eq!(bank.only(&named).details.memo.as_bytes(), memo.as_bytes());
    let after = |first: &str, text: &str| after(&order(bank, first), bank, text);
    assert_eq!(after(&named, &named.replace("INV-1", "INV-2")), "AM05");
    assert_eq!(after(&named, &named.replace("Ann", "Anne").replace("2025", "2026")), "ACSC");

    let unnamed = named.replace("INV-1", "NOTPROVIDED");
    assert_eq!(after(&unnamed, &unnamed.replace("Ann Lee", "ANN  LEE")), "ACSC");
    assert_eq!(after(&unnamed, &unnamed.replace("Ann Lee", "Anne Lee")), "none");
    assert_eq!([after(&unnamed, &named), after(&named, &unnamed)], ["none"; 2]);

    let greek = named.replace("INV-1", "TX-1").replace("Ann Lee", "Άννα");
    assert_eq!(after(&greek, &greek.replace("Άννα", "Ζωή")), "none");
}

#[test]
fn a_transaction_claims_the_spelling_of_its_message_unless_that_is_its_own() {
    let bank = Bank { version: ProtocolVersion::V6, ..Bank::usual() };
    let hashed = |agent: &str| Hash::raw(format!("{agent}/TX-1").as_bytes()).0[..16].to_vec();
    for (agent, claim, aliases) in [
        ("AAAADEFF", Some("AAAADEFF"), "AAAADEFF aaaadeff aaaadeffxxx"),
        ("AAAADEFFXXX", Some("AAAADEFF"), "AAAADEFF aaaadeff aaaadeffxxx"),
        ("AaaaDeffXxx", Some("AaaaDeff"), "AaaaDeff AAAADEFF aaaadeff aaaadeffxxx"),
        ("AAAADEFF123", None, "aaaadeff123"),
        ("021000021", None, ""),
    ] {
        let own = bank.only(&edited(UETR, "").replace("AAAADEFF", agent));
        assert_eq!(
            own.claims.first().map(|it| it.reference.0.to_vec()),
            claim.map(hashed),
            "{agent}"
        );
        assert!(
            own.aliases.iter().map(|it| it.0.to_vec()).eq(aliases.split_whitespace().map(hashed))
        );
    }
    assert_eq!(bank.only(TRANSFER).aliases, []);
}

#[test]
fn a_payment_has_the_memo_by_which_release_0_4_knows_its_resend() {
    for text in [TRANSFER, &edited(UETR, "")] {
        assert_eq!(Bank::usual().only(text).details.memo.as_bytes(), b"EUR 12.5 BBBBFRPPXXX");
    }
}

#[test]
fn from_version_6_another_payment_under_an_old_uetr_is_not_called_settled() {
    let bank = &Bank { version: ProtocolVersion::V6, ..Bank::usual() };
    let first = &order(bank, TRANSFER);
    assert_eq!(after(first, bank, &edited("INV-1", "INV-2")), "none");
    let unnamed = edited("INV-1", "NOTPROVIDED");
    let other = unnamed.replace("Ann Lee", "Cy Fox");
    assert_eq!([first, &order(bank, &unnamed)].map(|it| after(it, bank, &other)), ["none"; 2]);
    assert_eq!(after(first, bank, &edited("TX-1", "TX-2").replace("Ann", "Anne")), "ACSC");
    assert_eq!(after(&order(&Bank::usual(), TRANSFER), bank, TRANSFER), "ACSC");
}

#[test]
fn a_payment_to_the_same_id_in_another_clearing_system_is_no_resend() {
    let mut bank = Bank::new("EUR", &[]);
    let [one, other] = [("ATBLZ", 1), ("ITNCC", 2)].map(|(system, to)| {
        bank.directory.insert("021000021", Some(system), account(to)).unwrap();
        let id = format!("<ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>");
        instructing(&MEMBER.replace("<MmbId>", &id), "<Dbtr>")
    });
    assert_eq!([&one, &other].map(|it| after(&order(&bank, &one), &bank, it)), ["ACSC", "none"]);
}

#[test]
#[should_panic(expected = "it passes for a resend")]
fn known_limit_another_payment_under_the_txid_of_an_unmarked_one_is_a_duplicate() {
    let (bank, other) = (&Bank::usual(), edited(UETR, "").replace("INV-1", "INV-2"));
    let unmarked = order(bank, &edited(UETR, ""));
    assert_eq!(after(&unmarked, bank, &other), "AM05", "it passes for a resend");
}

#[test]
#[should_panic(expected = "it passes for a resend")]
fn known_limit_before_version_6_another_payment_under_an_old_uetr_is_not_called_settled() {
    let (bank, other) = (&Bank::usual(), edited("INV-1", "INV-2"));
    assert_ne!(after(&order(bank, TRANSFER), bank, &other), "ACSC", "it passes for a resend");
}

#[test]
fn a_payment_with_no_mark_is_known_without_its_block() {
    let (bank, text) = (&Bank { version: ProtocolVersion::V6, ..Bank::usual() }, TRANSFER);
    let (mut old, again) = (order(bank, text), bank.only(text));
    old.details.memo = Memo::new(b"EUR 12.5 BBBBFRPPXXX").unwrap();
    let first = Proved { id: old.id(), ..proved(Outcome::Settled) };
    assert_eq!(code(&again.status(again.ending(account(0), first).unwrap()).unwrap()), "ACSC");
    let late = within("<RjctTm>10:00:00</RjctTm>");
    assert!(bank.only(&late).ending(account(0), first).is_some());
    assert!(bank.only(&text.replace("12.50", "12")).ending(account(0), first).is_none());
}

#[test]
fn a_plan_of_version_5_heeds_the_mark_of_a_payment_after_the_raise() {
    let (old, new) = (&Bank::usual(), &Bank { version: ProtocolVersion::V6, ..Bank::usual() });
    for (text, answer) in [(TRANSFER, "none"), (&edited(UETR, ""), "AM05")] {
        let first = &order(new, text);
        assert_eq!(after(first, old, &text.replace("INV-1", "INV-2")), answer);
        assert_eq!(after(first, old, text), "ACSC");
    }
}

#[test]
fn a_late_resend_asks_for_a_marking_claim_only_if_its_payment_has_no_mark() {
    let (old, raised_from) = (&Bank::usual(), Some(ProtocolVersion::V5));
    let new = &Bank { version: ProtocolVersion::V6, raised_from, ..Bank::usual() };
    let late = new.only(&within("<RjctTm>10:00:00</RjctTm>").replace(UETR, ""));
    let asks = |payer| {
        let first = Proved { id: order(payer, &edited(UETR, "")).id(), ..proved(Outcome::Settled) };
        late.marking_for(account(0), first).is_some()
    };
    assert_eq!([old, new].map(asks), [true, false]);
}
