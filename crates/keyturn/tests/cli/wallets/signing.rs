//! No drafter, outage or lack of a network gets a row signed that was paid before protocol version 5.

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_api::{Encoded, ErrorCode};
use keyturn_chain::{AccountProof, Action, Life, Order, ProofFile, Subject, decode, encode};
use keyturn_client::{Payment, ReferenceText, Wallet};
use keyturn_crypto::Owner;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{balance, edit_draft, shell, with_bank};
use crate::closure::{Why, open};
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, at_version, quick, wait_blocks};

const DRAFT: &str = "payment draft --from bank/account.json --to test:1 --amount 7 --out draft";
const PAY: &str = "transfer --from bank --to test:1 --amount 7 --reference";

/// Signs the one bulk of `draft` into `signed`, as earlier releases did with no check.
fn sign_unchecked(sandbox: &Sandbox, wallet: &str) {
    let (wallet, mut draft) = (sandbox.path(wallet), edit_draft(sandbox, |_| ()));
    let payment = |line: &Value| {
        let text = line["reference"].as_str().unwrap().parse::<ReferenceText>().unwrap();
        Payment::new(
            text,
            Action::Pay { receiver: field(line, "to"), amount: field(line, "amount") },
        )
    };
    let payments: Vec<_> = draft["payments"].as_array().unwrap().iter().map(payment).collect();
    let orders =
        Payment::orders(&payments, field(&draft, "sender"), field(&draft, "last_valid"), 256);
    let order = Order { life: Life::Long, ..orders[0].clone() };
    let keyring = Wallet::open(&wallet).unwrap().keyring().unwrap();
    let signer = keyring.signer(field::<Owner>(&draft, "keys").sole().unwrap()).unwrap();
    draft["signatures"] =
        json!([Encoded(order.sign(&field(&draft, "network"), &signer).signatures)]);
    std::fs::write(sandbox.path("signed"), draft.to_string()).unwrap();
}

fn field<T: DeserializeOwned>(object: &Value, name: &str) -> T {
    serde_json::from_value(object[name].clone()).unwrap()
}

/// The bank has paid the rent before version 5, its copy `cold` knows nothing of that, and `draft` has it again.
fn with_rent_drafted_again() -> (Sandbox, Localnet) {
    let (sandbox, net) = super::with_old_bank(&at_version(4, short_window(1)));
    draft_rent_again(sandbox, &net)
}

fn draft_rent_again(sandbox: Sandbox, net: &Localnet) -> (Sandbox, Localnet) {
    shell(&sandbox, "cp -a bank cold");
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(net, 0, 45);
    let net = sandbox.upgrade(net);
    sandbox.ok(&format!("{DRAFT} --reference other --valid-hours 1"));
    shell(&sandbox, "sed -i s/other/rent/ draft");
    sandbox.forget_anchors();
    (sandbox, net)
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_paid_row_is_not_signed_with_nodes_or_without() {
    let (sandbox, _net) = with_rent_drafted_again();
    let sign = |options: &str| format!("payment sign draft --out signed --from {options}");
    assert!(sandbox.fails("unchecked", &sign("bank --offline")).contains("has used the reference"));
    sandbox.fails("unchecked", &sign("cold --offline"));
    sandbox.fails("exists", &sign("cold"));
    edit_draft(&sandbox, |it| _ = it.as_object_mut().unwrap().remove("proof"));
    sandbox.fails("unchecked", &sign("bank --offline"));
    edit_draft(&sandbox, |it| it["format"] = json!(1));
    for options in ["bank", "bank --offline"] {
        sandbox.fails("voided", &sign(options));
    }
}

/// The two parts of the proof that a draft of `wallet` would carry now.
fn proof_of(sandbox: &Sandbox, net: &Localnet, wallet: &str) -> (AccountProof, ProofFile) {
    let id = Wallet::open(&sandbox.path(wallet)).unwrap().id;
    let proof = block_on(async { Ok(sandbox.light(net).proved_state(id).await?) });
    decode(&encode(&proof.unwrap().unwrap())).unwrap()
}

/// Each false proof shows an account that has sent nothing, so only its own check stops the row.
#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn no_false_proof_gets_a_paid_row_signed_offline() {
    let (sandbox, net) = super::with_old_bank(&at_version(4, short_window(1)));
    let early = proof_of(&sandbox, &net, "bank");
    sandbox.ok("account new stranger");
    sandbox.ok("account open stranger --from test:0 --amount 1");
    let (sandbox, net) = draft_rent_again(sandbox, &net);
    let [honest, strangers] = ["bank", "stranger"].map(|it| proof_of(&sandbox, &net, it));
    assert_eq!([&early, &strangers, &honest].map(|it| it.0.account.sent().count), [0, 0, 1]);

    let (mut emptied, mut block) = honest.clone();
    emptied.account.standing = strangers.0.account.standing;
    let mut grafted = early.0.clone();
    (grafted.state.log, grafted.state.books) = (honest.0.state.log, honest.0.state.books);
    assert!([&emptied, &grafted].iter().all(|it| it.account.sent().count == 0));
    let Subject::Block(header) = &mut block.subject else { panic!("it proves a block") };
    header.state = grafted.state.root();
    grafted.check(header).unwrap();

    let sign = |wallet| format!("payment sign draft --offline --out signed --from {wallet}");
    for (case, proof, code, words) in [
        ("a stranger's", strangers, "bad_input", "not the sender's"),
        ("before the raise", early, "unchecked", "under version 5"),
        ("a changed account", (emptied, honest.1.clone()), "unchecked", "not proved"),
        ("under another block", (grafted.clone(), honest.1.clone()), "unchecked", "not proved"),
        ("a changed header", (grafted, block), "unchecked", "not proved"),
    ] {
        edit_draft(&sandbox, |it| it["proof"] = json!(Encoded(proof)));
        for wallet in ["bank", "cold"] {
            let said = sandbox.fails(code, &sign(wallet));
            assert!(said.contains(words) && !sandbox.path("signed").exists(), "{case}: {said}");
        }
    }
    edit_draft(&sandbox, |it| it["proof"] = json!(Encoded(honest)));
    assert!(sandbox.fails("unchecked", &sign("bank")).contains("has used the reference"));
    edit_draft(&sandbox, |it| it["payments"][0]["reference"] = json!("tax"));
    assert_eq!(sandbox.ok(&sign("bank"))["checked"], true);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_check_that_meets_an_error_signs_nothing() {
    let (sandbox, net) = with_rent_drafted_again();
    for (code, route, fault) in [
        ("timeout", "/v1", Fault::Hang),
        ("pruned", HISTORY, Fault::Refuse(ErrorCode::Pruned)),
        ("malformed", HISTORY, Fault::Refuse(ErrorCode::Malformed)),
    ] {
        let relay = Relay::new(api(&net, 0), route, fault);
        let timeout = if code == "timeout" { "--timeout 1" } else { "" };
        let sign = format!("payment sign draft --from cold --out signed --node {}", relay.url);
        sandbox.fails(code, &format!("{sign} {timeout}"));
        assert!(!sandbox.path("signed").exists());
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn two_drafts_with_drawn_references_are_two_payments_and_one_voids_the_other() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, quick(1)));
    for name in ["first", "second"] {
        sandbox.ok(&format!("{DRAFT} --again"));
        sandbox.ok(&format!("payment sign draft --from bank --offline --out {name}"));
    }
    sandbox.ok("payment submit first");
    sandbox.upgrade(&net);
    assert_eq!(sandbox.ok("payment submit first")["earlier"], 1);
    let (status, report) = sandbox.run("payment submit second");
    assert!(status == 1 && report.to_string().contains("it is void"), "{report}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_signed_bulk_that_has_a_paid_row_is_not_sent() {
    let (sandbox, _net) = with_rent_drafted_again();
    edit_draft(&sandbox, |it| {
        let mut tax = it["payments"][0].clone();
        tax["reference"] = json!("tax");
        it["payments"].as_array_mut().unwrap().insert(0, tax);
    });
    sign_unchecked(&sandbox, "cold");
    let (status, report) = sandbox.run("payment submit signed");
    assert!(status == 1 && report.to_string().contains("would repeat"), "{report}");
    assert_eq!(balance(&sandbox), 993);
}

#[test]
fn a_change_of_keys_is_named_in_json_and_is_never_the_payments_that_are_expected() {
    let (sandbox, _net) = with_bank(&open(Why::NewHolder, quick(1)));
    let thief = sandbox.ok("account new thief")["id"].take();
    sandbox.ok("payment draft --from bank --new-keys thief --out draft");
    let shown = sandbox.ok("payment sign draft --from thief --out draft");
    assert_eq!((&shown["action"], &shown["new_holders"]), (&json!("rekey"), &json!([thief])));
    for expected in ["--expect-rows 0", "--expect-total 0"] {
        sandbox.fails("bad_input", &format!("payment sign draft --from bank --out x {expected}"));
    }
}
