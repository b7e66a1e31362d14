//! Public samples and schemas, in the folder `iso20022` beside the one that `KEYTURN_VECTORS` names.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::{env, fs};

use keyturn_chain::{
    Amount, Details, Entry, Height, Memo, Outcome, Reason, Reference, Role, TransferId,
};
use keyturn_iso20022::{Message, Page, Statement};

use crate::planning::faulty;
use crate::{Bank, TRANSFER, UETR, account, edited, pay};

pub fn public(name: &str) -> PathBuf {
    let vectors =
        env::var_os("KEYTURN_VECTORS").expect("KEYTURN_VECTORS names the vectors' folder");
    PathBuf::from(vectors).with_file_name("iso20022").join(name)
}

#[track_caller]
pub fn assert_valid(definition: &str, xml: &str) {
    let mut xmllint = Command::new("xmllint");
    xmllint.args(["--nonet", "--noout", "--schema"]).arg(public(&format!("xsd/{definition}.xsd")));
    let mut child = xmllint.arg("-").stdin(Stdio::piped()).spawn().expect("xmllint is installed");
    child.stdin.take().unwrap().write_all(xml.as_bytes()).unwrap();
    assert!(child.wait().unwrap().success(), "{xml}");
}

fn valid_report(bank: &Bank, text: &str) -> String {
    let report = Message::parse(text.as_bytes()).unwrap().report(&bank.statuses(text), 1, 0);
    assert_valid("pacs.002.001.10", &report);
    report
}

#[test]
#[ignore = "needs xmllint, and the public samples beside KEYTURN_VECTORS"]
fn every_public_sample_is_paid_in_its_currency_and_in_no_other() {
    for (name, currency, amount, agent) in [
        ("08-cbpr-2026", "RON", 1_200_000_000, "BTRLRO22"),
        ("08-cbpr-min", "EUR", 100_000, "OPQRUSUV"),
        ("08-fedwire-basic", "USD", 51_000_074, "021040078"),
        ("08-fedwire-scenario3", "USD", 51_000_074, "021040078"),
        ("08-fedwire-scenario5", "USD", 51_000_074, "231981435"),
        ("08-fedwire-variation1", "USD", 51_000_074, "021040078"),
        ("08-fedwire-variation4", "USD", 51_000_074, "021040078"),
        ("08-rtp", "USD", 4_615_449, "000000010"),
        ("09-issettled", "USD", 12_500_000, "GRENCHZZ002"),
        ("13-sepa", "EUR", 50_000, "BNPAFRPPXXX"),
    ] {
        let text = fs::read_to_string(public(&format!("samples/pacs.008.001.{name}.xml"))).unwrap();
        let bank = Bank::of_one(currency, agent);
        assert_eq!(bank.only(&text).action, pay(1, amount), "{name}");
        assert!(valid_report(&bank, &text).contains("<TxSts>ACSC<"));
        assert!(valid_report(&Bank::of_one("CHF", agent), &text).contains("<Cd>AM03<"));
    }
}

#[test]
#[ignore = "needs xmllint, and the public schemas beside KEYTURN_VECTORS"]
fn a_report_is_valid_whatever_the_message_holds() {
    let bank = Bank::usual();
    assert_valid("pacs.008.001.08", TRANSFER);
    let odd = [edited("-4d09-", "-1d09-"), edited("3f2b", "3F2B"), edited(UETR, "")];
    faulty().into_iter().map(|it| it.0).chain(odd).for_each(|text| _ = valid_report(&bank, &text));
    let markup =
        edited("INV-1", "<![CDATA[<TxSts>ACSC</TxSts>&\u{ffff}]]>").replace("BBBBFRPP", "&lt;é");
    assert!(!valid_report(&bank, &markup).contains("<TxSts>ACSC"));
}

#[test]
#[ignore = "needs xmllint, and the public schemas beside KEYTURN_VECTORS"]
fn a_statement_is_valid_and_books_only_what_moved() {
    let bank = Bank::usual();
    let entry = |role, other: u8, outcome, balance, memo: &[u8]| Entry {
        height: Height(5),
        position: 0,
        transfer: TransferId([other; 32]),
        reference: if other == 1 { bank.only(TRANSFER).reference } else { Reference([other; 16]) },
        details: Details { created: None, memo: Memo::new(memo).unwrap() },
        annex: None,
        role,
        counterparty: account(other),
        amount: Amount(5),
        outcome,
        balance: Amount(balance),
    };
    let entries = [
        entry(Role::Payer, 1, Outcome::Settled, 95, b"</Ustrd>\0\xff&"),
        entry(Role::Payer, 2, Outcome::Rejected(Reason::UnknownReceiver), 95, b""),
        entry(Role::Receiver, 2, Outcome::Settled, 100, &[0xff; 140]),
        entry(Role::Receiver, 0, Outcome::Settled, 105, b""),
    ];
    let statement = Statement {
        account: account(0),
        currency: &bank.currency,
        directory: &bank.directory,
        heights: Height(1)..=Height(9),
        period_ms: 0..=9000,
        zone: &jiff::tz::TimeZone::fixed(jiff::tz::offset(-5)),
        is_final: true,
        page: None,
        opening_balance: Amount(100),
        entries: &entries,
        times_ms: &[(Height(5), 5000)].into(),
    };
    let xml = statement.write(1, 9000).unwrap();
    assert_valid("camt.053.001.08", &xml);
    let after =
        |tag| Vec::from_iter(xml.split(tag).skip(1).map(|it| it.split_once('<').unwrap().0));
    assert_eq!(after(r#"<Amt Ccy="EUR">"#), ["1.00", "1.05", "0.05", "0.05", "0.05"]);
    assert_eq!(after("<CdtDbtInd>")[2..], ["DBIT", "CRDT", "CRDT"]);
    assert_eq!((after("<BICFI>"), after("<MmbId>")), (vec!["BBBBFRPPXXX"], vec!["021000021"]));
    assert!(xml.contains(UETR));
    assert!(
        after("<DtTm>").iter().all(|it| it.starts_with("1969-12-31") && it.ends_with("-05:00"))
    );
    assert_eq!(after("<AcctSvcrRef>")[1..], ["02".repeat(16), "00".repeat(16) + "-C"]);
    let holds = [
        entry(Role::Debtor, 1, Outcome::Settled, 100, b""),
        entry(Role::Debtor, 2, Outcome::Expired, 105, b""),
        entry(Role::Reserver, 1, Outcome::Held, 100, b"rent"),
    ];
    let page = Some(Page { number: Page::MOST, is_last: false });
    let part = Statement {
        entries: &holds,
        page,
        heights: Height(1)..=Height(9),
        period_ms: 0..=1,
        ..statement
    };
    assert_valid("camt.053.001.08", &part.write(1, 0).unwrap());
    let empty = Statement { entries: &[], is_final: false, ..statement };
    assert_valid("camt.053.001.08", &empty.write(1, 0).unwrap());
    assert!(Statement { opening_balance: Amount(u64::MAX), ..empty }.write(1, 0).is_err());
}
