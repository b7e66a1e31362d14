//! The credit transfer.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use keyturn_api::ErrorCode;
use keyturn_chain::format_time;
use keyturn_payments::period::now_ms;

use super::*;
use crate::gateway::refused;
use crate::operators::{activation, api, pass};
use crate::relay::{Fault, Relay};
use crate::support::{at_version, quick, until};

pub fn holds(path: &Path, word: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|it| holds(&it.path(), word)),
        Err(_) => fs::read(path).unwrap_or_default().windows(word.len()).any(|it| it == word),
    }
}

#[test]
fn a_transfer_keeps_its_status_at_any_copy_with_no_history_and_no_node_has_a_customers_name() {
    let town = Town::new();
    let [alder, birch] = town.both();
    let (message, said) = alder.transfer(&transfer(1), &birch, ACCEPT);
    assert_eq!((&*said, &message["from"]), ("ACSC", &town.id("net/bank0").to_string().into()));
    let id = message["id"].as_str().unwrap();
    assert_eq!(texts(&message["xml"], &["MsgId", "Nm"]), format!("{id} Ann Lee Café Bleu"));
    assert_eq!(alder.transfer(&transfer(2), &birch, DECLINE).1, "RJCT AC04");
    let hasty = town.gateway(0, "--answer-within 1");
    assert_eq!(hasty.send(&transfers(&[(3, "1"), (4, "99000000")])), "RJCT AB05 RJCT AM04");
    let instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf></GrpHdr>";
    assert_eq!(alder.send(&transfer(5).replace("</GrpHdr>", instant)), "RJCT AB05");

    let pruned = Relay::new(
        api(&town.net, 0),
        "statement|/envelopes|/transfers/",
        Fault::Refuse(ErrorCode::Pruned),
    );
    let forgetful = town.gateway(0, &format!("--node {}", pruned.url));
    let all = transfers(&[(1, "12.50"), (2, "12.50"), (3, "1"), (4, "99000000")]);
    let ended = ["settled", "settled", "declined", "expired"];
    for (copy, outcomes) in [(&alder, ended), (&hasty, ended), (&forgetful, ["unknown"; 4])] {
        assert_eq!(copy.send(&all), "ACSC RJCT AC04 RJCT AB05 RJCT AM04");
        let [one, two, three] = [1, 2, 3].map(|it| transfers(&[(it, "13")]));
        let changed = [transfer(1).replace("Ann", "Bob"), one, two, three];
        assert_eq!(changed.map(|it| first_outcome(copy.post(&it))), outcomes);
    }
    let amount = r#"<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">12.5</IntrBkSttlmAmt></OrgnlTxRef>"#;
    assert_eq!(forgetful.send(&enquiry(&(uetr(2) + amount))), "RJCT AC04");
    town.sandbox.ok("member add test:5 --agent MUTEDEFF --from test:0");
    assert_eq!(alder.send(&transfer(6).replace("BANKDE01", "MUTEDEFF")), "ACSC");
    for (number, outcome) in [(1, "settled"), (2, "declined"), (3, "expired"), (6, "settled")] {
        let asked = enquiry(&(uetr(number) + &amount.replace("12.5", "99")));
        assert_eq!(first_outcome(alder.post(&asked)), outcome);
        refused(503, "pruned", forgetful.post(&asked));
    }
    assert_eq!([1, 3, 9].map(|it| alder.send(&enquiry(&uetr(it)))), ["ACSC", "RJCT AB05", "PDNG"]);

    // A copy that has seen nothing lists the same, and a second answer changes nothing.
    let fresh = town.gateway(1, "");
    assert_eq!(fresh.send(&answer(&message["id"], DECLINE)), "ACSC");
    let listed = fresh.page("");
    let kinds = Vec::from_iter(listed.iter().map(|it| it["kind"].as_str().unwrap()));
    assert_eq!(kinds[0], "camt.053");
    assert_eq!(kinds[1..], ["pacs.008", "pacs.002"].repeat(3));
    assert_eq!((&listed[1], &listed), (&message, &birch.page("")));
    assert_eq!(birch.send(&answer(&listed[5]["id"], ACCEPT)), "RJCT AB05");
    assert_eq!(town.paid(), 1250);

    town.net.stop(&[0]).unwrap();
    let reference = hex::decode(message["reference"].as_str().unwrap()).unwrap();
    assert!(holds(town.net.home(0).dir(), &reference), "the search can find what a node keeps");
    for word in ["Ann Lee", "Bleu", "INV-1"] {
        assert!(!holds(&town.net.dir, word.as_bytes()), "{word}");
    }
}

#[test]
fn an_end_finds_its_message_at_a_copy_that_starts_between_the_two() {
    let town = Town::new();
    let ([alder, birch], hasty) = (town.both(), town.gateway(0, "--answer-within 3"));
    std::thread::scope(|scope| {
        let both = scope.spawn(|| alder.send(&transfers(&[(1, "1"), (2, "2")])));
        let [one, two] = birch.receive();
        let late = scope.spawn(|| hasty.send(&transfer(3)));
        let ([three], between) = (birch.receive(), birch.cursor.lock().clone());
        assert_eq!(late.join().unwrap(), "RJCT AB05");
        assert_eq!(birch.send(&enquiry(&about(&one["id"]))), "PDNG");
        assert_eq!(first_outcome(alder.post(&transfers(&[(1, "7")]))), "held");
        for (wrong, cause) in [
            (uetr(2) + ACCEPT, "OrgnlUETR"),
            (format!("<OrgnlEndToEndId>X</OrgnlEndToEndId>{ACCEPT}"), "OrgnlEndToEndId"),
            ("<TxSts>RJCT</TxSts>".to_owned(), "needs a reason"),
            ("<TxSts>PDNG</TxSts>".to_owned(), "ACCP or RJCT"),
        ] {
            let refusal = refused(400, "malformed", birch.post(&answer(&one["id"], &wrong)));
            assert!(refusal["error"]["message"].as_str().unwrap().contains(cause), "{refusal}");
        }
        refused(400, "malformed", alder.post(&answer(&one["id"], ACCEPT)));
        assert_eq!(birch.send(&answer(&one["id"], &(uetr(1) + ACCEPT))), "ACSC");
        assert_eq!(birch.send(&answer(&two["id"], DECLINE)), "RJCT AC04");
        assert_eq!(both.join().unwrap(), "ACSC RJCT AC04");
        let ends = town.gateway(1, "").page(&format!("cursor={between}"));
        let named = Vec::from_iter(ends.iter().map(|it| &it["ends"]));
        assert_eq!(named, [&three["id"], &one["id"], &two["id"]]);
        assert_eq!(texts(&ends[1]["xml"], &["OrgnlEndToEndId", "TxSts"]), "INV-1 ACSC");
    });
}

/// The log has no end of a hold from before protocol version 7.
#[test]
fn a_status_request_gives_the_end_of_a_hold_that_ended_before_the_raise() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&at_version(6, quick(1)));
    let held = "--amount 5 --hold 600 --reference 3f2b8c1e-7a45-4d09-9b6e-000000000001";
    let id = sandbox.ok(&format!("transfer --from test:0 --to test:1 {held}"))["id"].take();
    sandbox.ok(&format!("hold accept {} --from test:1", id.as_str().unwrap()));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 7"));
    for step in ["key", "add test:0 --agent BANKDE00", "start"] {
        sandbox.ok(&format!("member {step} --from test:0"));
    }
    let bank =
        Bank { gateway: Gateway::start(&sandbox, "--from test:0"), cursor: Mutex::default() };
    assert_eq!(bank.send(&enquiry(&uetr(1))), "ACSC");
}

#[test]
fn a_cursor_within_a_block_misses_and_repeats_nothing_and_one_report_answers_all() {
    let town = Town::new();
    let ([alder, birch], copy) = (town.both(), town.gateway(1, ""));
    // Each is so long that few fill an answer, and packs so well that all fit one dispatch.
    let long = format!(
        "<SplmtryData><Envlp><a>{}</a></Envlp></SplmtryData></CdtTrfTxInf>",
        "a".repeat(120_000)
    );
    let xml =
        transfers(&Vec::from_iter((0..100).map(|it| (it, "1")))).replace("</CdtTrfTxInf>", &long);
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| until("it has a status", || alder.post(&xml).0 == 200));
        let (mut ids, mut cursors) = (Vec::new(), vec![birch.cursor.lock().clone()]);
        while ids.len() < 100 {
            let (bank, cursor) = ([&birch, &copy][cursors.len() % 2], cursors.last().unwrap());
            ids.extend(
                bank.page(&format!("cursor={cursor}&wait=30")).iter().map(|it| it["id"].clone()),
            );
            cursors.push(bank.cursor.lock().clone());
        }
        assert!(cursors.iter().any(|it| it.contains('.')), "{cursors:?}");
        assert!(ids.len() == 100 && ids.is_sorted_by(|one, next| one.as_str() < next.as_str()));
        let each = ids.iter().map(|id| format!("<TxInfAndSts>{}{ACCEPT}</TxInfAndSts>", about(id)));
        let all = document("pacs.002.001.10", "FIToFIPmtStsRpt", &String::from_iter(each));
        assert_eq!(copy.send(&all), ["ACSC"; 100].join(" "));
        payer.join().unwrap();
    });
    assert_eq!(town.paid(), 10_000);
}

#[test]
fn transfers_that_wait_for_a_silent_bank_hold_up_no_other() {
    let town = Town::new();
    town.sandbox.ok("account new mute");
    town.sandbox.ok("account open mute --from test:0 --amount 1");
    town.sandbox.ok("member add mute --agent MUTEDEFF --from test:0");
    town.sandbox.ok("member key --from mute");
    let [alder, birch] = town.both();
    let many = transfers(&Vec::from_iter((100..1100).map(|it| (it, "1"))));
    let request = alder.gateway.request(reqwest::Method::POST, "/v1/iso20022");
    std::thread::spawn(move || {
        crate::gateway::send(request.body(many.replace("BANKDE01", "MUTEDEFF")))
    });
    let held = || alder.gateway.read("/v1/account")["held"].take();
    until("all are held", || held() == "100000");
    assert_eq!(
        (&*alder.transfer(&transfer(1), &birch, ACCEPT).1, held()),
        ("ACSC", "100000".into())
    );
}

#[test]
fn a_running_gateway_follows_the_register() {
    let town = Town::new();
    let ([alder, birch], sandbox) = (town.both(), &town.sandbox);
    fs::write(
        sandbox.path("agents.csv"),
        format!("agent,account\nBANKDE01,{}\n", town.id("test:5")),
    )
    .unwrap();
    let with_file =
        "gateway --from net/bank0 --token-file token --listen 127.0.0.1:0 --directory agents.csv";
    assert!(sandbox.fails("bad_input", with_file).contains("no --directory"));
    assert_eq!(alder.transfer(&transfer(1), &birch, ACCEPT).1, "ACSC");

    sandbox.ok("member remove BANKDE01 --from test:0");
    assert_eq!(alder.send(&transfers(&[(1, "12.50"), (2, "1")])), "ACSC RJCT CNOR");
    sandbox.ok("member forget BANKDE01 --from test:0");
    assert_eq!(alder.send(&transfer(1)), "ACSC");

    // An account with no mailbox is paid at once, and a resend is the same payment once it has one.
    sandbox.ok("member add test:5 --agent BANKDE01 --from test:0");
    assert_eq!(alder.send(&transfers(&[(1, "12.50"), (3, "1")])), "ACSC ACSC");
    sandbox.ok("member key --from test:5");
    assert_eq!(alder.send(&transfers(&[(3, "1")])), "ACSC");
    let listed =
        Bank { gateway: Gateway::start(sandbox, "--from test:5"), cursor: Mutex::default() }
            .page("");
    assert_eq!(
        (listed.len(), &listed[0]["kind"], &listed[0]["amount"]),
        (1, &"camt.053".into(), &"100".into())
    );

    sandbox.ok("member add net/bank1 --agent BANKDE01 --move --from test:0");
    sandbox.ok("member key --from net/bank1");
    sandbox.ok("account lock net/bank1 --from test:0");
    assert_eq!(alder.send(&transfers(&[(1, "12.50"), (3, "1"), (4, "1")])), "ACSC ACSC RJCT AB08");
    assert_eq!(town.paid(), 1250);
}

#[test]
fn a_copy_with_an_old_file_waits_for_the_new_one_and_a_lost_key_is_a_problem() {
    let town = Town::new();
    let ([alder, birch], sandbox) = (town.both(), &town.sandbox);
    assert!(
        sandbox.command("cp").args(["-a", "net/bank1", "net/bank7"]).status().unwrap().success()
    );
    let copy = town.gateway(7, "");
    let (first, _) = alder.transfer(&transfer(1), &birch, ACCEPT);
    sandbox.ok("member key --from net/bank1 --rotate");
    let (second, _) = alder.transfer(&transfer(2), &birch, ACCEPT);
    refused(503, "missing_key", copy.gateway.get("/v1/iso20022/inbox"));
    refused(503, "missing_key", copy.post(&answer(&second["id"], ACCEPT)));
    fs::copy(sandbox.path("net/bank1/member.secret"), sandbox.path("net/bank7/member.secret"))
        .unwrap();
    until("it reads the file", || copy.gateway.get("/v1/iso20022/inbox").0 == 200);
    let listed = copy.page("");
    assert_eq!([&listed[1], &listed[3]], [&first, &second]);

    for bank in ["net/bank0", "net/bank1"] {
        fs::remove_file(sandbox.path(bank).join("member.secret")).unwrap();
        sandbox.ok(&format!("member key --from {bank} --lost"));
    }
    assert_eq!(first_outcome(alder.post(&transfer(1))), "settled");
    let listed = town.gateway(1, "").page("");
    assert!(listed[1]["problem"].as_str().unwrap().contains("no longer has"), "{}", listed[1]);
    assert_eq!(
        (texts(&listed[2]["xml"], &["TxSts"]), &listed[2]["ends"]),
        ("ACSC".into(), &first["id"])
    );
    assert_eq!(alder.transfer(&transfer(3), &birch, ACCEPT).1, "ACSC");
}

#[test]
fn a_deadline_that_passes_in_a_halt_gives_no_status_until_the_chain_has() {
    let town = Town::new();
    let (alder, birch) = (town.gateway(0, "--answer-within 4"), town.gateway(1, "").caught_up());
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| alder.post(&transfer(1)));
        let [message] = birch.receive();
        town.net.pause(&[0]).unwrap();
        refused(504, "undecided", birch.post(&answer(&message["id"], ACCEPT)));
        refused(504, "undecided", payer.join().unwrap());
        town.net.resume(&[0]).unwrap();
        assert_eq!(
            [birch.send(&answer(&message["id"], ACCEPT)), alder.send(&transfer(1))],
            ["RJCT AB05"; 2]
        );
    });
    assert_eq!(town.paid(), 0);
}

#[test]
fn the_chain_rejects_a_direct_payment_that_reaches_it_after_its_own_deadline() {
    let town = Town::new();
    town.sandbox.ok("member add test:5 --agent MUTEDEFF --from test:0");
    let is_busy = Arc::new(AtomicBool::new(true));
    let busy = Fault::While(is_busy.clone(), Fault::Refuse(ErrorCode::Busy).into());
    let relay = Relay::new(api(&town.net, 0), "/v1/transfers", busy);
    let (alder, deadline) = (town.gateway(0, &format!("--node {}", relay.url)), now_ms() + 10_000);
    let expiry = format!("<XpryDtTm>{}</XpryDtTm><NbOfTxs>", format_time(deadline));
    let xml = transfer(1).replace("BANKDE01", "MUTEDEFF").replace("<NbOfTxs>", &expiry);
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| alder.send(&xml));
        until("the deadline passes", || now_ms() > deadline);
        is_busy.store(false, Relaxed);
        assert_eq!(payer.join().unwrap(), "RJCT TM01");
    });
    assert_eq!(
        alder.gateway.read("/v1/payments/3f2b8c1e7a454d099b6e000000000001")["reason"],
        "late"
    );
}

#[test]
fn a_message_that_cannot_be_delivered_is_refused_and_moves_nothing() {
    let town = Town::new();
    let alder = town.gateway(0, "");
    let noise = hex::encode(Vec::from_iter((0..40_000).map(|_| rand::random::<u8>())));
    let with = |text: &str| {
        transfer(1).replace(
            "</CdtTrfTxInf>",
            &format!("<SplmtryData><Envlp><Note>{text}</Note></Envlp></SplmtryData></CdtTrfTxInf>"),
        )
    };
    for (xml, cause) in [
        (with(&noise), "too long"),
        (with(&"a".repeat(140_000)), "too long"),
        (with("&#1;"), "control character"),
        (transfer(1).replace("<ChrgBr>SLEV</ChrgBr>", ""), "CdtTrfTxInf needs ChrgBr"),
    ] {
        let refusal = refused(400, "malformed", alder.post(&xml));
        assert!(refusal["error"]["message"].as_str().unwrap().contains(cause), "{refusal}");
    }
    assert_eq!(alder.send(&enquiry(&uetr(1))), "PDNG");
}

#[test]
fn a_load_makes_credit_transfers_between_a_test_networks_banks() {
    let town = Town::new();
    town.sandbox.ok("localnet up --dir net");
    let summary = town.sandbox.ok("load --credit-transfers --rate 50 --seconds 2 --timeout 150");
    let count = |name: &str| summary[name].as_u64().unwrap();
    // A slow machine may let some expire. The load has held each status to the payer's statement.
    assert_eq!(
        (count("settled") + count("rejected"), count("bad_receipts")),
        (100, 0),
        "{summary}"
    );
    assert!(count("settled") > 0, "{summary}");
    town.sandbox.ok("localnet down --dir net");
    assert_eq!(keyturn::localnet::running_gateway(&town.sandbox.path("net/bank0")), None);
}
