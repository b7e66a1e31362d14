//! No element of a message is dropped: it changes the order, is refused, or is listed as harmless.

use keyturn_chain::Action;

use crate::{Bank, TRANSFER, account, edited};

/// Every element of a group header and a transaction in versions 2 to 13, but for those of a cover.
pub const FULL: &str = include_str!("full.xml");
const MANUAL: &str = include_str!("../../../../docs/iso20022.md");

/// Each element's path below the body, and the place at which its content ends.
pub fn elements(text: &str) -> Vec<(Vec<&str>, usize)> {
    let (mut open, mut all) = (Vec::new(), Vec::new());
    for (at, _) in text.match_indices('<') {
        let name = text[at + 1..].split(['>', ' ']).next().unwrap();
        if name.starts_with('/') {
            all.extend(open.get(2..).filter(|it| !it.is_empty()).map(|it| (Vec::from(it), at)));
            open.pop();
        } else {
            open.push(name);
        }
    }
    all
}

fn is_listed_as_harmless(path: &[&str]) -> bool {
    let list = MANUAL.lines().find(|it| it.starts_with("| Harmless |")).unwrap_or_default();
    path.iter().any(|name| {
        let numbered = name.replace(['1', '2', '3'], "N");
        [name, &*numbered].iter().any(|it| list.contains(&format!("`{it}`")))
    })
}

#[test]
fn a_change_to_any_field_counts_unless_the_manual_calls_that_field_harmless() {
    let bank = Bank::of_one("USD", "021000021");
    let without = |text: &str, name: &str| {
        let (start, end) = (format!("<{name}>"), format!("</{name}>"));
        let (start, end) = (text.rfind(&start).unwrap(), text.rfind(&end).unwrap() + end.len());
        [&text[..start], &text[end..]].concat()
    };
    // A field may count only where the one that goes before it is absent.
    let mut forms = vec![FULL.to_owned()];
    for name in ["UETR", "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "InstdAgt", "InstdAgt"] {
        forms.push(without(forms.last().unwrap(), name));
    }
    let mut dropped = Vec::from_iter(elements(FULL).into_iter().filter_map(|(path, end)| {
        (!FULL[..end].trim_end().ends_with('>') && !is_listed_as_harmless(&path)).then_some(path)
    }));
    assert!(dropped.len() > 15);
    for form in &forms {
        let order = |text: &str| {
            bank.plan(text).ok().map(|it| {
                (it[0].reference, it[0].action.clone(), it[0].details.clone(), it[0].claim.clone())
            })
        };
        assert_ne!(bank.only(form).action, Action::Cancel);
        for (path, end) in elements(form) {
            let start = form[..end].rfind('>').unwrap() + 1;
            if order(&[&form[..start], "COVE", &form[end..]].concat()) != order(form) {
                dropped.retain(|it| *it != path);
            }
        }
    }
    assert!(dropped.is_empty(), "{dropped:?}");
}

#[test]
fn an_unknown_element_is_refused_by_name_unless_a_harmless_one_holds_it() {
    let bank = Bank::of_one("USD", "021000021");
    for (path, end) in elements(FULL).into_iter().filter(|it| !is_listed_as_harmless(&it.0)) {
        let text = [&FULL[..end], "<Novel>1</Novel>", &FULL[end..]].concat();
        let error = bank.plan(&text).expect_err(&path.join("/")).to_string();
        assert!(error.contains("Novel") || error.contains(path[path.len() - 1]), "{error}");
    }
}

#[test]
fn what_asks_for_another_way_to_pay_is_refused_by_name() {
    let agent = |role| format!("<{role}><FinInstnId><BICFI>CCCCITRR</BICFI></FinInstnId></{role}>");
    let window = "<SttlmTmReq><RjctTm>09:00:00</RjctTm><RjctTm>23:00:00</RjctTm></SttlmTmReq>";
    for (before, more, name) in [
        ("</SttlmInf>", &*agent("InstdRmbrsmntAgt"), "InstdRmbrsmntAgt"),
        ("<Dbtr>", &agent("IntrmyAgt1"), "IntrmyAgt1"),
        ("</GrpHdr>", window, "SttlmTmReq"),
        ("<ChrgBr>", window, "RjctTm"),
        ("<ChrgBr>", r#"<Purp xmlns="urn:other">hold it</Purp>"#, "Purp"),
        ("<ChrgBr>", "<SttlmTmReq>09:00:00</SttlmTmReq>", "SttlmTmReq"),
        ("</Document>", "<CdtTrfTxInf/>", "CdtTrfTxInf"),
    ] {
        let error = Bank::usual().plan(&edited(before, &[more, before].concat())).expect_err(name);
        assert!(error.to_string().contains(name), "{error}");
    }
}

#[test]
fn a_transfer_that_another_message_quotes_is_not_paid() {
    let body = TRANSFER.split_once('\n').unwrap().1;
    let iso = "urn:iso:std:iso:20022:tech:xsd";
    for text in [
        format!(r#"<Document xmlns="{iso}:camt.056.001.08"><A>{body}</A></Document>"#),
        format!(r#"<E>{body}<Document xmlns="{iso}:pacs.002.001.10"/></E>"#),
        format!("<Report><SplmtryData><Envlp>{body}</Envlp></SplmtryData></Report>"),
        format!(r#"<Document xmlns="urn:swift:xsd:camt.056.001.08"><A>{body}</A></Document>"#),
        format!("<Recall><OrgnlMsg>{body}</OrgnlMsg></Recall>"),
        format!("<E><AppHdr><MsgDefIdr>camt.056.001.08</MsgDefIdr></AppHdr>{body}</E>"),
    ] {
        assert!(Bank::usual().plan(&text).is_err(), "{text}");
    }
    let header =
        "<MsgDefIdr>pacs.008.001.08</MsgDefIdr><Rltd><MsgDefIdr>pain.013</MsgDefIdr></Rltd>";
    for envelope in ["head.003.001.01", "nvlp.001.001.01"] {
        let text = format!(r#"<E xmlns="{iso}:{envelope}"><AppHdr>{header}</AppHdr>{body}</E>"#);
        assert_eq!(Bank::usual().codes(&text), ["ACSC"]);
    }
}

#[test]
fn a_transaction_needs_its_debtor_and_its_creditor() {
    for party in ["<Dbtr><Nm>Ann Lee</Nm></Dbtr>", "<Cdtr><Nm>Café Bleu</Nm></Cdtr>"] {
        assert!(Bank::usual().plan(&edited(party, "")).unwrap_err().to_string().contains("Cdtr"));
    }
}

#[test]
fn a_transaction_must_name_the_sender_if_the_directory_lists_that() {
    let mut bank = Bank::usual();
    assert_eq!(bank.codes(&edited("AAAADEFF", "ZZZZUS33")), ["ACSC"]);
    for (id, of) in [("AAAADEFF", 0), ("37040044", 0), ("AAAADEFF777", 7)] {
        bank.directory.insert(id, None, account(of)).unwrap();
    }
    let instructed_by = |id: &str, before: &str| {
        let agent = format!("<InstgAgt><FinInstnId>{id}</FinInstnId></InstgAgt>{before}");
        edited("AAAADEFF", "ZZZZUS33").replace(before, &agent)
    };
    for (text, is_paid) in [
        (edited("AAAADEFF", "aaaadeffXXX"), true),
        (edited("AAAADEFF", "AAAADEFF123"), true),
        (instructed_by("<BICFI>AAAADEFF</BICFI>", "</GrpHdr>"), true),
        (instructed_by("<ClrSysMmbId><MmbId>37040044</MmbId></ClrSysMmbId>", "<Dbtr>"), true),
        (instructed_by("<Nm>AAAADEFF</Nm>", "<Dbtr>"), false),
        (edited("AAAADEFF", "AAAADEFF777"), false),
        (edited("AAAADEFF", ""), false),
    ] {
        assert_eq!(bank.plan(&text).is_ok(), is_paid, "{text}");
    }
}
