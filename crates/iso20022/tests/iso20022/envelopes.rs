//! All kinds of message are held to the same rules.

use keyturn_chain::{Listing, Register, Row};
use keyturn_iso20022::Submission;

use crate::delivering::{HEADER, document, repaid, repayment};
use crate::{Bank, TRANSFER, account, edited, pay};

const ISO: &str = "urn:iso:std:iso:20022:tech:xsd";

fn every_kind() -> [(&'static str, String); 6] {
    let agent = "<Agt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></Agt>";
    let assignment = format!(
        "<Assgnmt><Id>K</Id><Assgnr>{agent}</Assgnr><Assgne>{agent}</Assgne><CreDtTm>2027-01-04T09:00:00Z</CreDtTm></Assgnmt>"
    );
    let group =
        "<OrgnlGrpInfAndSts><OrgnlMsgId>I</OrgnlMsgId><GrpSts>ACCP</GrpSts></OrgnlGrpInfAndSts>";
    let own = "<TxInf><OrgnlTxId>T</OrgnlTxId></TxInf>";
    [
        ("pacs.008", TRANSFER.split_once('\n').unwrap().1.to_owned()),
        ("pacs.002", document("pacs.002.001.10", "FIToFIPmtStsRpt", group)),
        ("pacs.004", repayment(HEADER, "")),
        ("pacs.028", document("pacs.028.001.03", "FIToFIPmtStsReq", own)),
        (
            "camt.056",
            document(
                "camt.056.001.08",
                "FIToFIPmtCxlReq",
                &format!("{assignment}<Undrlyg>{own}</Undrlyg>"),
            ),
        ),
        (
            "camt.029",
            document(
                "camt.029.001.09",
                "RsltnOfInvstgtn",
                &format!("{assignment}<Sts><Conf>RJCR</Conf></Sts>"),
            ),
        ),
    ]
}

fn is_taken(text: &str) -> bool {
    match Submission::parse(text.as_bytes()) {
        Ok(Submission::Transfers(it)) => {
            it.objection_of(&account(0), &Bank::usual().directory).is_none()
        }
        Ok(Submission::Other(_, objection)) => objection.is_none(),
        Err(_) => false,
    }
}

#[test]
fn a_message_of_any_kind_is_taken_only_alone_and_in_a_plain_envelope() {
    for (kind, body) in every_kind() {
        let headed = |header: &str| {
            format!(r#"<E><AppHdr xmlns="{ISO}:head.001.001.02">{header}</AppHdr>{body}</E>"#)
        };
        for text in [
            body.clone(),
            headed(&format!("<MsgDefIdr>{kind}.001.08</MsgDefIdr><CpyDplct>DUPL</CpyDplct>")),
            headed(&format!("<MsgDefIdr>{}.001.08</MsgDefIdr>", kind.to_uppercase())),
            headed("<Rltd><MsgDefIdr>pain.013</MsgDefIdr><CpyDplct>COPY</CpyDplct></Rltd>"),
        ] {
            assert!(is_taken(&text), "{text}");
        }
        let named = format!("<E><Hdr><OrgnlSndr>S</OrgnlSndr></Hdr>{body}</E>");
        assert_eq!(is_taken(&named), kind != "pacs.008", "{named}");
        let others =
            every_kind().into_iter().flat_map(|it| [it.1.clone() + &body, body.clone() + &it.1]);
        let wrong = [
            headed("<MsgDefIdr>admi.002.001.01</MsgDefIdr>"),
            headed("<CpyDplct>CO<!-- -->PY</CpyDplct>"),
            format!("<E><Hdr><CpyDplct>CODU</CpyDplct></Hdr>{body}</E>"),
            format!(r#"<Document xmlns="{ISO}:camt.998.001.03"><Data>{body}</Data></Document>"#),
            format!(r#"<E>{body}<Document xmlns="{ISO}:pacs.009.001.08"/></E>"#),
            format!("<Report><SplmtryData><Envlp>{body}</Envlp></SplmtryData></Report>"),
            format!("<Recall><OrgnlMsg>{body}</OrgnlMsg></Recall>"),
            format!("<E>{body}<TxInf/></E>"),
            format!("<!DOCTYPE d>{body}"),
            body.repeat(2),
        ];
        for text in wrong.into_iter().chain(others.map(|it| format!("<E>{it}</E>"))) {
            assert!(!is_taken(&text), "{text}");
        }
    }
}

#[test]
fn a_return_must_be_due_and_agree_with_its_total_and_its_payment() {
    let objection = |text: &str| repaid(&Bank::usual(), text).objection.map(|it| it.to_string());
    let on = |day| repayment(HEADER, &format!("<IntrBkSttlmDt>2027-01-{day}</IntrBkSttlmDt>"));
    let with = |before: &str, name: &str, amount: &str| {
        let (currency, sum) = amount.split_once(' ').unwrap();
        on("05").replace(before, &format!(r#"<{name} Ccy="{currency}">{sum}</{name}>{before}"#))
    };
    let total = |amount| with("<SttlmInf>", "TtlRtrdIntrBkSttlmAmt", amount);
    let original = |amount| with("<RtrdIntr", "OrgnlIntrBkSttlmAmt", amount);
    for (sound, wrong, cause) in [
        (on("05"), on("06"), "due on"),
        (total("EUR 1.50"), total("USD 1.50"), "currency"),
        (original("EUR 2"), original("USD 2"), "OrgnlIntrBkSttlmAmt"),
    ] {
        assert_eq!(objection(&sound), None);
        assert!(objection(&wrong).is_some_and(|it| it.contains(cause)), "{wrong}");
    }
}

fn supplemented(inner: &str) -> String {
    let spaces =
        r#"xmlns="urn:x" xmlns:t="urn:t" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance""#;
    edited(
        "</CdtTrfTxInf>",
        &format!("<SplmtryData><Envlp><D {spaces}>{inner}</D></Envlp></SplmtryData></CdtTrfTxInf>"),
    )
}

#[test]
fn a_document_is_delivered_with_its_meaning_or_not_at_all() {
    let bank = Bank::usual().sealing(None);
    for (text, kept) in [
        (edited("Ann Lee", "Ann\r\nLee"), "Ann\nLee"),
        (edited("Ann Lee", "Ann&#13;Lee"), "Ann&#13;Lee"),
        (supplemented("a <b>b</b> <i>c</i>"), "a <b>b</b> <i>c</i>"),
        (supplemented("<a>other:x</a>"), "other:x"),
        (edited("UTF-8", "ISO-8859-1").replace('é', "e"), "Cafe"),
    ] {
        let delivered = bank.delivered(&text).remove(0);
        assert!(delivered.contains(kept), "{delivered}");
    }
    let many = |each: fn(u32) -> String| String::from_iter((0..10).map(each));
    let (declared, used) =
        (many(|it| format!(" xmlns:p{it}='urn:p{it}'")), many(|it| format!(" p{it}:a='1'")));
    let nested =
        format!("<e{declared}>{}{}</e>", format!("<e{used}>").repeat(14), "</e>".repeat(14));
    for (text, cause) in [
        (supplemented(r#"<a xsi:type="Waived"/>"#), "xsi:type"),
        (supplemented(r#"<a xsi:nil="true"/>"#), "xsi:nil"),
        (supplemented("<a>t:FREE</a>"), "prefix t"),
        (supplemented(r#"<a code="t:FREE"/>"#), "prefix t"),
        (edited("UTF-8", "windows-1252"), "windows-1252"),
        (supplemented(&nested), "the other bank would refuse it"),
    ] {
        assert!(bank.plan(&text).unwrap_err().to_string().contains(cause), "{cause}");
        // A bank with no message key gets no document.
        assert_eq!(Bank::usual().codes(&text), ["ACSC"]);
    }
}

#[test]
fn a_bic_is_never_paid_to_a_member_id_with_the_same_letters() {
    for is_current in [true, false] {
        let row = |agent: &str, to, is_current| {
            Row::Listing(Listing {
                agent: agent.parse().unwrap(),
                account: account(to),
                is_current,
            })
        };
        let rows = vec![row("BBBBFRPP", 1, is_current), row("SGIBG:BBBBFRPP", 2, true)];
        let mut bank = Bank::new("EUR", &[]);
        bank.directory = bank.directory.with_register(&Register { is_on: true, rows });
        match is_current {
            true => assert_eq!(bank.only(TRANSFER).action, pay(1, 1250)),
            false => assert_eq!(bank.codes(TRANSFER), ["CNOR"]),
        }
    }
}
