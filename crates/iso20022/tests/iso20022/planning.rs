use keyturn_chain::Action;
use keyturn_crypto::Hash;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Bank, TRANSFER, UETR, account, edited, pay, transaction};

pub const MEMBER: &str = "<ClrSysMmbId><MmbId>021000021</MmbId></ClrSysMmbId>";

pub fn instructing(id: &str, before: &str) -> String {
    edited(before, &format!("<InstdAgt><FinInstnId>{id}</FinInstnId></InstdAgt>{before}"))
}

/// A transfer of the bank's yesterday, with these times.
pub fn within(times: &str) -> String {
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
    assert_eq!(bank.only(&renamed).reference, bank.only(TRANSFER).reference);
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

#[test]
fn a_transaction_claims_the_spelling_of_its_message_unless_that_is_its_own() {
    let bank = Bank::usual();
    let hashed = |agent: &str| Hash::raw(format!("{agent}/TX-1").as_bytes()).0[..16].to_vec();
    for (agent, claim, others) in [
        ("AAAADEFF", Some("AAAADEFF"), "aaaadeff aaaadeffxxx"),
        ("AAAADEFFXXX", Some("AAAADEFF"), "aaaadeff aaaadeffxxx"),
        ("AaaaDeffXxx", Some("AaaaDeff"), "AaaaDeffXxx AAAADEFF aaaadeff aaaadeffxxx"),
        ("AAAADEFF123", None, "aaaadeff123"),
        ("021000021", None, ""),
        ("ALDER", Some("alder"), ""),
        ("Alder", Some("Alder"), "alder"),
    ] {
        let own = bank.only(&edited(UETR, "").replace("AAAADEFF", agent));
        assert_eq!(own.claim.map(|it| it.reference.0.to_vec()), claim.map(hashed), "{agent}");
        assert!(
            own.spellings.iter().map(|it| it.0.to_vec()).eq(others.split_whitespace().map(hashed))
        );
    }
    assert_eq!(bank.only(TRANSFER).spellings, []);
}
