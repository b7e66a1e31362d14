//! No drafter, outage or lack of a network gets a row signed that was paid before protocol version 5.

use keyturn::localnet::Localnet;
use keyturn_api::{Encoded, ErrorCode};
use keyturn_chain::{Action, Life, Order};
use keyturn_client::{Payment, ReferenceText, Wallet};
use keyturn_crypto::Owner;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{balance, edit_draft, shell, with_bank};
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
    shell(&sandbox, "cp -a bank cold");
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 45);
    let net = sandbox.upgrade(&net);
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
    sandbox.fails("conflict", &sign("bank --offline"));
    sandbox.fails("unchecked", &sign("cold --offline"));
    sandbox.fails("conflict", &sign("cold"));
    edit_draft(&sandbox, |it| _ = it.as_object_mut().unwrap().remove("proof"));
    sandbox.fails("unchecked", &sign("bank --offline"));
    edit_draft(&sandbox, |it| it["format"] = json!(1));
    for options in ["bank", "bank --offline"] {
        sandbox.fails("voided", &sign(options));
    }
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
    let (sandbox, _net) = with_bank(&quick(1));
    let thief = sandbox.ok("account new thief")["id"].take();
    sandbox.ok("payment draft --from bank --new-keys thief --out draft");
    let shown = sandbox.ok("payment sign draft --from thief --out draft");
    assert_eq!((&shown["action"], &shown["new_holders"]), (&json!("rekey"), &json!([thief])));
    for expected in ["--expect-rows 0", "--expect-total 0"] {
        sandbox.fails("bad_input", &format!("payment sign draft --from bank --out x {expected}"));
    }
}
