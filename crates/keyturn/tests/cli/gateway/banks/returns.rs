//! Returns, recalls and disclosures.

use std::fs;

use reqwest::Method;

use super::*;
use crate::gateway::{refused, send};

/// `names` are the elements that name the original, and `rest` follows the amount.
pub fn repayment(id: &str, names: &str, sum: &str, rest: &str) -> String {
    let header = format!(
        "<MsgId>R</MsgId>{CREATED}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
    );
    let own = format!(
        r#"<RtrId>{id}</RtrId>{names}<RtrdIntrBkSttlmAmt Ccy="EUR">{sum}</RtrdIntrBkSttlmAmt>{rest}"#
    );
    document("pacs.004.001.09", "PmtRtr", &format!("<GrpHdr>{header}</GrpHdr><TxInf>{own}</TxInf>"))
}

fn assignment(id: &str, [from, to]: [&str; 2]) -> String {
    let [from, to] = [from, to].map(|it| agent("Agt", it));
    format!("<Assgnmt><Id>{id}</Id><Assgnr>{from}</Assgnr><Assgne>{to}</Assgne>{CREATED}</Assgnmt>")
}

pub fn recall(case: &str, to: &str, number: u32) -> String {
    let own = format!("<Undrlyg><TxInf><CxlId>C-1</CxlId>{}</TxInf></Undrlyg>", uetr(number));
    document("camt.056.001.08", "FIToFIPmtCxlReq", &(assignment(case, ["BANKDE00", to]) + &own))
}

#[test]
fn only_a_settled_payment_is_returned_and_only_once_also_after_a_rejected_return() {
    let town = Town::new();
    let ([alder, birch], sandbox) = (town.both(), &town.sandbox);
    let paid = about(&alder.transfer(&transfer(1), &birch, ACCEPT).0["id"]);
    let declined = about(&alder.transfer(&transfer(2), &birch, DECLINE).0["id"]);
    refused(409, "unpaid", birch.post(&repayment("R-1", &declined, "1", "")));
    refused(400, "malformed", birch.post(&repayment("R-1", &paid, "12.51", "")));
    refused(400, "malformed", birch.post(&repayment("R-1", &(paid.clone() + &uetr(2)), "1", "")));
    refused(
        400,
        "malformed",
        birch.post(&repayment("R-1", &paid, "1", &agent("InstdAgt", "BANKDE01"))),
    );

    let all = OPENING + 1250;
    sandbox.ok(&format!("transfer --from net/bank1 --to test:9 --amount {all} --reference out"));
    assert_eq!(birch.send(&repayment("R-1", &paid, "12", "")), "RJCT AM04");
    sandbox.ok(&format!("transfer --from test:9 --to net/bank1 --amount {all} --reference back"));
    assert_eq!(birch.send(&repayment("R-1", &paid, "12", "")), "RJCT AM04");

    // Of two returns that race through two copies, one is made.
    let copy = town.gateway(1, "");
    let rivals =
        [(&birch, repayment("R-2", &paid, "12", "")), (&copy, repayment("R-3", &paid, "12", ""))];
    for _ in 0..2 {
        let mut statuses = std::thread::scope(|scope| {
            rivals
                .each_ref()
                .map(|(bank, xml)| scope.spawn(|| bank.post(xml).0))
                .map(|it| it.join().unwrap())
        });
        statuses.sort();
        assert_eq!((statuses, town.paid()), ([200, 409], 50));
    }
    let [returned] = alder.receive();
    assert_eq!(
        (&returned["kind"], &returned["outcome"]),
        (&"pacs.004".into(), &"settled".into()),
        "{returned}"
    );
    assert_eq!(texts(&returned["xml"], &["OrgnlClrSysRef"]), "3f2b8c1e7a454d099b6e000000000001");
}

#[test]
fn a_bank_names_anothers_payment_with_no_id_of_the_inbox() {
    let town = Town::new();
    let [alder, birch] = town.both();
    let by_id = transfer(1).replace("<UETR>3f2b8c1e-7a45-4d09-9b6e-000000000001</UETR>", "");
    let (own, payer) = ("<OrgnlTxId>TX-1</OrgnlTxId>", agent("DbtrAgt", "BANKDE00"));
    let details = format!(
        r#"<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>{payer}</OrgnlTxRef>"#
    );
    std::thread::scope(|scope| {
        let status = scope.spawn(|| alder.send(&by_id));
        let [message] = birch.receive();
        refused(503, "unknown", birch.post(&repayment("R-1", own, "5", &details)));
        birch.send(&answer(&message["id"], ACCEPT));
        assert_eq!(status.join().unwrap(), "ACSC");
    });
    assert_eq!(
        [alder.send(&enquiry(own)), birch.send(&enquiry(&(own.to_owned() + &details)))],
        ["ACSC"; 2]
    );
    refused(
        400,
        "malformed",
        birch.post(&repayment("R-1", own, "5", &agent("InstdAgt", "BANKDE00"))),
    );
    assert_eq!(birch.send(&repayment("R-1", own, "5", &details)), "ACSC");
    assert_eq!((alder.receive::<1>()[0].get("problem"), town.paid()), (None, 750));
}

#[test]
fn a_recall_and_its_answer_are_delivered_once() {
    let town = Town::new();
    let [alder, birch] = town.both();
    assert_eq!(["K-1", "K-2"].map(|case| alder.send(&recall(case, "BANKDE01", 1))), ["ACTC"; 2]);
    refused(409, "conflict", alder.post(&recall("K-1", "BANKDE01", 2)));
    refused(400, "malformed", alder.post(&recall("K-1", "NONEDEFF", 1)));
    town.sandbox.ok("member add test:5 --agent MUTEDEFF --from test:0");
    refused(400, "no_message_key", alder.post(&recall("K-1", "MUTEDEFF", 1)));
    let [recalled] = birch.receive();
    assert_eq!((&recalled["kind"], &recalled["sent_as"]), (&"camt.056".into(), &"K-1".into()));

    let refusal = assignment("N-1", ["BANKDE01", "BANKDE00"]) + "<Sts><Conf>RJCR</Conf></Sts>";
    assert_eq!(birch.send(&document("camt.029.001.09", "RsltnOfInvstgtn", &refusal)), "ACTC");
    assert_eq!(texts(&alder.receive::<1>()[0]["xml"], &["Conf"]), "RJCR");
    town.sandbox.ok("member remove BANKDE01 --from test:0");
    assert_eq!(alder.send(&recall("K-3", "BANKDE01", 1)), "ACTC");
    assert_eq!(birch.page("").len(), 2);
}

#[test]
fn each_transaction_of_a_recall_is_delivered_and_an_invalid_one_sends_none() {
    let town = Town::new();
    let [alder, birch] = town.both();
    let with = |more: &str| {
        recall("K-1", "BANKDE01", 1)
            .replace("</Undrlyg>", &format!("<TxInf>{more}</TxInf></Undrlyg>"))
    };
    refused(400, "malformed", alder.post(&with("<Note/>")));
    assert_eq!(birch.page("").len(), 1, "it has only its opening");
    assert_eq!(alder.send(&with(&uetr(2))), "ACTC ACTC");
    assert_eq!(alder.send(&recall("K-2", "BANKDE01", 1)), "ACTC");
    let mut quoted = birch.receive::<2>().map(|it| texts(&it["xml"], &["OrgnlUETR"]));
    quoted.sort();
    assert_eq!(quoted.map(|it| format!("<OrgnlUETR>{it}</OrgnlUETR>")), [1, 2].map(uetr));
    assert_eq!(birch.page("").len(), 3);
}

#[test]
fn a_dated_payment_is_looked_up_and_returned_once() {
    let town = Town::new();
    let (sandbox, birch) = (&town.sandbox, town.gateway(1, "").caught_up());
    sandbox.ok("account new shop --dated");
    sandbox.ok("account open shop --from test:0 --amount 900");
    sandbox.ok("member key --from shop");
    let shop = Gateway::start(sandbox, "--from shop");
    let shop = Bank { gateway: shop, cursor: Mutex::default() }.caught_up();
    let created = keyturn_chain::format_time(keyturn_payments::period::now_ms());
    sandbox.ok(&format!(
        "transfer --from shop --to net/bank1 --amount 500 --reference A --created {created}"
    ));
    let path = format!("/v1/incoming/{}/A", town.id("shop"));
    refused(409, "created_needed", birch.gateway.get(&path));
    assert_eq!(birch.gateway.read(&format!("{path}?created={created}"))["amount"], "500");
    refused(404, "unpaid", birch.gateway.get(&format!("{path}?created=2027-01-01T00:00:00Z")));

    let paid = about(&birch.receive::<1>()[0]["id"]);
    assert_eq!([0; 2].map(|_| birch.send(&repayment("R-1", &paid, "4", ""))), ["ACSC"; 2]);
    refused(409, "conflict", birch.post(&repayment("R-2", &paid, "1", "")));
    let [returned] = shop.receive();
    assert_eq!((texts(&returned["xml"], &["OrgnlCreDtTm"]), town.paid()), (created, 100));
}

#[test]
fn a_bank_looks_up_what_each_payer_has_sent_under_one_reference() {
    let town = Town::new();
    let [alder, birch] = town.both();
    let look_up = |payer: &str, number: u32| {
        birch
            .gateway
            .get(&format!("/v1/incoming/{}/3f2b8c1e-7a45-4d09-9b6e-{number:012}", town.id(payer)))
    };
    alder.transfer(&transfer(1), &birch, DECLINE);
    std::thread::scope(|scope| {
        scope.spawn(|| alder.send(&transfer(2)));
        let [message] = birch.receive();
        assert_eq!(ok(look_up("net/bank0", 2))["outcome"], "held");
        birch.send(&answer(&message["id"], ACCEPT));
    });
    town.sandbox.ok("transfer --from test:3 --to net/bank1 --amount 7 --reference 3f2b8c1e7a454d099b6e000000000001");
    for (payer, number, outcome, amount) in [
        ("net/bank0", 1, "declined", "1250"),
        ("net/bank0", 2, "settled", "1250"),
        ("test:3", 1, "settled", "7"),
    ] {
        let answer = ok(look_up(payer, number));
        assert_eq!([&answer["outcome"], &answer["amount"]], [outcome, amount]);
    }
    refused(404, "unpaid", look_up("test:3", 2));
    refused(400, "malformed", birch.gateway.get("/v1/incoming/nobody/A"));
}

#[test]
fn no_payment_takes_the_reference_of_a_return_or_a_recall() {
    let town = Town::new();
    let (alder, to) = (town.gateway(0, ""), town.id("test:1"));
    for prefix in ["ff616e737772", "ff726574726e", "ff6e6f746573"] {
        let reference = format!("{prefix:0<32}");
        let payment = serde_json::json!({"reference": reference, "to": to, "amount": "1"});
        let request = alder.gateway.request(Method::POST, "/v1/payments").body(payment.to_string());
        let (status, refusal) = send(request);
        assert!(status == 400 && refusal.to_string().contains("is kept for"), "{refusal}");
        fs::write(
            town.sandbox.path("file.csv"),
            format!("reference,to,amount\n{reference},{to},1\n"),
        )
        .unwrap();
        for command in [
            format!("transfer --to {to} --amount 1 --reference {reference}"),
            "pay file.csv".into(),
        ] {
            let done =
                town.sandbox.keyturn(&format!("{command} --from net/bank0")).output().unwrap();
            let said = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
            assert!(!done.status.success() && said.contains("is kept for"), "{said}");
        }
    }
}

#[test]
fn either_bank_proves_a_message_and_neither_can_change_it() {
    let town = Town::new();
    let ([alder, birch], sandbox) = (town.both(), &town.sandbox);
    let [first, second] = [(1, DECLINE), (2, ACCEPT)].map(|(number, verdict)| {
        let id = alder.transfer(&transfer(number), &birch, verdict).0["id"].take();
        birch.gateway.read(&format!("/v1/iso20022/messages/{}", id.as_str().unwrap()))
    });
    let disclose =
        |xml| send(alder.gateway.request(Method::POST, "/v1/iso20022/disclose").body(xml));
    let changed = [1, 2].map(|it| first_outcome(disclose(transfer(it).replace("Ann", "Bob"))));
    assert_eq!(changed, ["declined", "settled"]);
    let write = |file: &Value| fs::write(sandbox.path("file"), file.to_string()).unwrap();
    for file in [&first, &ok(disclose(transfer(1)))] {
        write(file);
        let proved = sandbox.ok("message verify file");
        assert_eq!(
            [&proved["outcome"], &proved["code"], &proved["amount"]],
            ["declined", "AC04", "1250"]
        );
    }
    let renamed = first["content"].as_str().unwrap().replace("Ann", "Bob").into();
    for (field, forged) in
        [("content", &renamed), ("end", &second["end"]), ("receipt", &second["receipt"])]
    {
        write(&crate::gateway::with(&first, field, forged.clone()));
        sandbox.fails("invalid", "message verify file");
    }
}

#[test]
fn banks_pay_decline_recall_and_return_in_a_closed_network() {
    let town = Town::new();
    let [alder, birch] = town.both();
    let (message, said) = alder.transfer(&transfer(1), &birch, ACCEPT);
    assert_eq!((&*said, &*texts(&message["xml"], &["Nm"])), ("ACSC", "Ann Lee Café Bleu"));
    assert_eq!(alder.transfer(&transfer(2), &birch, DECLINE).1, "RJCT AC04");
    let copy = town.gateway(0, "");
    assert_eq!(copy.send(&transfers(&[(1, "12.50"), (2, "12.50")])), "ACSC RJCT AC04");
    assert_eq!([1, 9].map(|it| copy.send(&enquiry(&uetr(it)))), ["ACSC", "PDNG"]);

    ok(alder.post(&recall("K-1", "BANKDE01", 1)));
    assert_eq!(birch.receive::<1>()[0]["kind"], "camt.056");
    assert_eq!(birch.send(&repayment("R-1", &about(&message["id"]), "12", "")), "ACSC");
    assert_eq!(alder.receive::<1>()[0]["kind"], "pacs.004");
    assert_eq!(town.paid(), 50);
    assert_eq!(town.gateway(1, "").page(""), birch.page(""));

    town.net.stop(&[0]).unwrap();
    for word in ["Ann Lee", "Bleu", "INV-1"] {
        assert!(!super::transfers::holds(&town.net.dir, word.as_bytes()), "{word}");
    }
}
