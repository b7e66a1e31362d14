//! Which transaction gets the status of the payment that has its reference.

use keyturn_chain::{Details, Height, Memo, Order, Outcome, Reason};
use keyturn_crypto::{Hash, MemberSecret, ProtocolVersion};
use keyturn_iso20022::{Ending, Instruction, Proved};

use crate::fields::{FULL, elements};
use crate::planning::{MEMBER, instructing, within};
use crate::{Bank, TRANSFER, UETR, account, code, edited, proved, transaction};

const SPECIFICATION: &str = include_str!("../../../../docs/specification/clients.md");
const SUMMARY: &str = "EUR 12.5 BBBBFRPPXXX";

fn order(bank: &Bank, text: &str) -> Order {
    let Instruction { reference, action, details, .. } = bank.only(text);
    Order { details, ..Order::new(account(0), reference, Height(9), action) }
}

/// The payment of `text` as an earlier release, or a JSON request, made it.
fn with_memo(text: &str, memo: &str) -> Order {
    let details = Details { created: None, memo: Memo::new(memo.as_bytes()).unwrap() };
    Order { details, ..order(&Bank::usual(), text) }
}

fn old_memo(sign: char, hashed: &str) -> String {
    format!("{SUMMARY} {sign}{:.8}", Hash::raw(hashed.as_bytes()).to_string())
}

/// The answer to `text` once `first` has settled under its reference.
fn after(first: &Order, bank: &Bank, text: &str) -> &'static str {
    let settled = Ending::Other(proved(Outcome::Settled), Some(first.clone().into()));
    bank.only(text).status(settled, false).as_ref().map_or("none", code)
}

#[test]
fn the_specification_has_the_content_and_the_commitment_of_its_example() {
    let bank = Bank::usual();
    let content = SPECIFICATION.lines().find(|it| it.starts_with("<Cdtr>")).unwrap();
    let Instruction { commitment, reference, details, .. } = bank.only(TRANSFER);
    assert_eq!(
        bank.secret.salt(&account(0).0, &reference.0).commit("pacs.008", content),
        commitment
    );
    let memo = format!("{SUMMARY} ~{:.32}", commitment.to_string());
    assert_eq!(details.memo.as_bytes(), memo.as_bytes());
    assert!(SPECIFICATION.contains(&format!("`{memo}`")), "{memo}");
}

#[test]
fn no_two_references_or_secrets_give_one_customer_the_same_mark() {
    let text = edited("INV-1", "NOTPROVIDED");
    let (bank, other) =
        (Bank::usual(), Bank { secret: MemberSecret::from_seed(&[2; 32]), ..Bank::usual() });
    let next = text.replace("0001<", "0002<");
    let memos = [(&bank, &text), (&bank, &next), (&other, &text)]
        .map(|(bank, it)| bank.only(it).details.memo);
    assert!(memos[0] != memos[1] && memos[0] != memos[2]);
}

#[test]
fn every_field_of_a_transaction_is_committed_to_unless_the_specification_frees_it() {
    let bank = Bank::of_one("USD", "021000021");
    let free = SPECIFICATION.lines().find(|it| it.contains("**Left out**")).unwrap();
    let commitment = |text: &str| bank.plan(text).ok().map(|it| it[0].commitment);
    let (own, mut changed) = (commitment(FULL), 0);
    for (path, end) in elements(FULL) {
        if path[0] == "CdtTrfTxInf" && !FULL[..end].trim_end().ends_with('>') {
            let other = commitment(&[&FULL[..end], "1", &FULL[end..]].concat());
            let is_free =
                (2..=path.len()).any(|end| free.contains(&format!("`{}`", path[1..end].join("/"))));
            assert!(other.is_none() || (other == own) == is_free, "{path:?}");
            changed += usize::from(other.is_some() && other != own);
        }
    }
    assert!(changed > 40, "{changed}");
}

#[test]
fn a_resend_may_be_written_anew_and_travel_with_other_transactions() {
    let bank = Bank::usual();
    let agent = "<InstgAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstgAgt>";
    let first = edited("<Dbtr>", &format!("{agent}<Dbtr>"));
    let other = transaction().replace("0001<", "0002<");
    for text in [
        edited("</GrpHdr>", &format!("{agent}</GrpHdr>")),
        first.replace("MSG-1", "MSG-2").replace("2027-01-04T", "2027-01-05T"),
        first.replace("<EndToEndId>", "<InstrId>7</InstrId><EndToEndId>").replace("2025-", "2026-"),
        first
            .replace("12.50", "012.5")
            .replace("3f2b8c1e", "3F2B8C1E")
            .replace("BBBBFRPP", "bbbbfrppXXX"),
        first
            .replace("Ann Lee", "\r\n Ann\r\n L<![CDATA[e]]>&#101; ")
            .replace("</Cdtr>", "<Id/></Cdtr>"),
        first.replace("</FIToFI", &format!("{other}</FIToFI")).replace("<NbOfTxs>1", "<NbOfTxs>2"),
    ] {
        assert_eq!(order(&bank, &text), order(&bank, &first), "{text}");
    }
}

#[test]
fn a_paid_transaction_stays_paid_whatever_has_changed_and_no_other_passes_for_it() {
    let bank = &Bank::usual();
    for text in [TRANSFER, &edited(UETR, "")] {
        let first = &order(bank, text);
        assert_eq!(after(first, &Bank::new("EUR", &["021000021", "BBBBFRPP"]), text), "ACSC");
        assert_eq!(after(first, &Bank::new("JPY", &[]), text), "ACSC");
        for (old, new, status) in [
            ("<ChrgBr>", "<SttlmTmReq><RjctTm>10:00:00</RjctTm></SttlmTmReq><ChrgBr>", "ACSC"),
            ("12.50", "12.51", "AM05"),
            ("EUR", "USD", "AM05"),
            ("BBBB", "CCCC", "none"),
            ("INV-1", "INV-2", "none"),
            ("Café Bleu", "Cafe Bleu", "none"),
            ("</Cdtr>", "</Cdtr><RmtInf><Ustrd>May</Ustrd></RmtInf>", "none"),
            // A TxId need be unique only for a time.
            ("2025-01-04<", "2025-02-04<", if text == TRANSFER { "ACSC" } else { "none" }),
        ] {
            assert_eq!(after(first, bank, &text.replace(old, new)), status, "{new}");
        }
    }
    let cancelled = Ending::Other(proved(Outcome::Rejected(Reason::Cancelled)), None);
    assert_eq!(code(&bank.only(TRANSFER).status(cancelled, false).unwrap()), "AM05");
}

#[test]
fn a_payment_with_no_mark_gives_no_transaction_of_its_amount_a_status() {
    let bank = &Bank::usual();
    for first in ["", "rent", SUMMARY].map(|memo| with_memo(TRANSFER, memo)) {
        assert_eq!(after(&first, bank, TRANSFER), "none");
        assert_eq!(after(&first, bank, &edited("12.50", "12")), "AM05");
    }
}

#[test]
fn only_a_matching_mark_of_release_0_4_1_keeps_its_status() {
    let (bank, unnamed) = (&Bank::usual(), edited("INV-1", "NOTPROVIDED"));
    let first = &with_memo(TRANSFER, &old_memo('#', "INV-1"));
    assert_eq!(after(first, bank, TRANSFER), "ACSC");
    assert_eq!(after(first, &Bank::new("EUR", &["021000021", "BBBBFRPP"]), TRANSFER), "ACSC");
    for other in [edited("INV-1", "INV-2"), edited("BBBB", "CCCC"), instructing(MEMBER, "<Dbtr>")] {
        assert_eq!(after(first, bank, &other), "none");
    }
    let first = &with_memo(&unnamed, &old_memo('~', "ANNLEE\n\n\nCAFBLEU\n\n"));
    assert_eq!(after(first, bank, &unnamed), "ACSC");
    assert_eq!(after(first, bank, &unnamed.replace("Ann", "Anne")), "none");
}

#[test]
#[should_panic(expected = "it passes for a resend")]
fn known_limit_another_creditor_does_not_match_a_mark_of_release_0_4_1() {
    let (first, other) =
        (with_memo(TRANSFER, &old_memo('#', "INV-1")), edited("Café Bleu", "Cy Fox"));
    assert_eq!(after(&first, &Bank::usual(), &other), "none", "it passes for a resend");
}

#[test]
fn an_old_payment_to_the_same_id_in_another_clearing_system_is_no_resend() {
    let mut bank = Bank::new("EUR", &[]);
    let [one, other] = [("USABA", 1), ("CACPA", 2)].map(|(system, to)| {
        bank.directory.insert("021000021", Some(system), account(to)).unwrap();
        let id = format!("<ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>");
        instructing(&MEMBER.replace("<MmbId>", &id), "<Dbtr>")
    });
    let old = with_memo(TRANSFER, &old_memo('#', "INV-1").replace("BBBBFRPPXXX", "021000021"));
    for first in [old, order(&bank, &one)] {
        assert_eq!([&one, &other].map(|it| after(&first, &bank, it)), ["ACSC", "none"]);
    }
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
    texts.extend([instructing(MEMBER, "<Dbtr>"), edited("12.50", "12")]);
    let mut firsts = Vec::from_iter(texts.iter().map(|it| order(&banks[80], it)));
    firsts.extend(["", SUMMARY, &old_memo('#', "INV-1")].map(|memo| with_memo(TRANSFER, memo)));
    for (first, text) in itertools::iproduct!(&firsts, &texts) {
        let forms = [text.clone(), text.replace("<NbOfTxs>1", "<NbOfTxs>2")];
        let all = itertools::iproduct!(&banks, &forms).map(|(bank, it)| after(first, bank, it));
        let all = Vec::from_iter(all);
        assert!(!all.contains(&"AM05") || all.iter().all(|it| *it == "AM05"), "{first:?} {text}");
    }
}

#[test]
fn a_payment_of_any_release_is_known_without_its_block() {
    let bank = Bank::usual();
    let late = bank.only(&within("<RjctTm>10:00:00</RjctTm>"));
    for (first, status) in [
        (order(&bank, TRANSFER), Some("ACSC")),
        (with_memo(TRANSFER, &old_memo('#', "INV-1")), Some("ACSC")),
        (with_memo(TRANSFER, SUMMARY), None),
    ] {
        let [paid, unfunded] = [Outcome::Settled, Outcome::Rejected(Reason::InsufficientFunds)]
            .map(|outcome| Proved { id: first.id(), ..proved(outcome) });
        let answer =
            |it: &Instruction, first| it.status(it.ending(account(0), first).unwrap(), false);
        assert_eq!(answer(&late, paid).as_ref().map(code), status);
        assert_eq!(code(&answer(&bank.only(TRANSFER), unfunded).unwrap()), "AM04");
        assert!(bank.only(&edited("12.50", "12")).ending(account(0), paid).is_none());
    }
}

#[test]
fn a_resend_asks_for_a_marking_claim_only_if_its_payment_has_no_mark() {
    let (bank, text) =
        (Bank { first_version: ProtocolVersion::V5, ..Bank::usual() }, edited(UETR, ""));
    let asks = |first: Order| {
        let first = Proved { id: first.id(), ..proved(Outcome::Settled) };
        bank.only(&text).marking_for(account(0), first).is_some()
    };
    let old = [SUMMARY, &old_memo('#', "INV-1")].map(|memo| with_memo(&text, memo));
    assert_eq!((old.map(asks), asks(order(&bank, &text))), ([true, false], false));
}
