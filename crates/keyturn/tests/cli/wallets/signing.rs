//! No drafter, outage or lack of a network gets a paid row signed.

use keyturn::localnet::Localnet;
use keyturn_api::ErrorCode;
use serde_json::{Value, json};

use super::joint::{sign, with_board};
use super::{balance, edit_draft, shell, with_bank};
use crate::operators::{activation, api, pass};
use crate::paying::short_window;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, before_version_4, height, quick, until, wait_blocks};

const DRAFT: &str = "payment draft --from bank/account.json --to test:1 --amount 7 --out draft";
const PAY: &str = "transfer --from bank --to test:1 --amount 7 --reference";

/// Leaves a draft that is true but for its reference, which is `rent`.
fn draft_rent_again(sandbox: &Sandbox, options: &str) {
    sandbox.ok(&format!("{DRAFT} --reference other {options}"));
    shell(sandbox, "sed -i s/other/rent/ draft");
}

fn drop_history(draft: &mut Value) {
    draft.as_object_mut().unwrap().remove("history");
}

/// Ann and Bob have paid the rent, its hold has lapsed, and `draft` has it again.
fn with_rent_drafted_again() -> (Sandbox, Localnet) {
    let (sandbox, net) = with_board();
    sandbox.ok(&format!("{DRAFT} --reference rent"));
    sign(&sandbox, "ann bob");
    sandbox.ok("payment submit draft");
    wait_blocks(&net, 0, 45);
    draft_rent_again(&sandbox, "");
    sandbox.forget_anchors();
    (sandbox, net)
}

#[test]
fn a_check_that_meets_an_error_signs_nothing() {
    let (sandbox, net) = with_rent_drafted_again();
    edit_draft(&sandbox, drop_history);
    for (code, route, fault) in [
        ("timeout", "/v1", Fault::Hang),
        ("pruned", HISTORY, Fault::Refuse(ErrorCode::Pruned)),
        ("malformed", HISTORY, Fault::Refuse(ErrorCode::Malformed)),
    ] {
        let relay = Relay::new(api(&net, 0), route, fault);
        let timeout = if code == "timeout" { "--timeout 1" } else { "" };
        let sign = format!("payment sign draft --from cy --out signed --node {}", relay.url);
        sandbox.fails(code, &format!("{sign} {timeout}"));
        assert!(!sandbox.path("signed").exists());
    }
}

#[test]
fn an_offline_holder_signs_only_what_the_drafts_history_proves_unpaid() {
    let (sandbox, _net) = with_rent_drafted_again();
    let offline = "payment sign draft --from cy --offline --again --out signed";
    sandbox.fails("conflict", offline);
    shell(&sandbox, "cp draft whole");
    edit_draft(&sandbox, |it| it["history"] = json!("00".repeat(8)));
    sandbox.fails("bad_input", offline);
    edit_draft(&sandbox, drop_history);
    sandbox.fails("unchecked", offline);
    shell(&sandbox, "sed s/rent/other/ whole > draft");
    assert_eq!(sandbox.ok(offline)["checked"], true);
}

#[test]
fn the_history_of_an_older_account_has_its_payments_from_before_version_4() {
    let (sandbox, net) = with_bank(&before_version_4(short_window(1)));
    shell(&sandbox, "cp -a bank cold");
    sandbox.ok(&format!("{PAY} rent"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    let offline = "payment sign draft --from cold --offline --out signed";
    for reference in ["tax", "fee"] {
        draft_rent_again(&sandbox, "--valid-hours 1");
        sandbox.fails("conflict", offline);
        sandbox.ok(&format!("{DRAFT} --reference {reference} --valid-hours 1"));
        assert_eq!(sandbox.ok(offline)["checked"], true);
        sandbox.ok("payment submit signed");
        sandbox.ok("transfer --from test:0 --to bank --amount 7");
    }
}

#[test]
fn a_sole_owner_signs_no_paid_row_with_nodes_or_without() {
    let (sandbox, net) = with_bank(&short_window(1));
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 45);
    draft_rent_again(&sandbox, "--valid-hours 1");
    sandbox.fails("conflict", "payment sign draft --from copy --out signed");
    draft_rent_again(&sandbox, "");
    let offline = "payment sign draft --from bank --offline --again --out signed";
    shell(&sandbox, "mv bank/sent sent");
    sandbox.fails("unchecked", offline);
    shell(&sandbox, "mv sent bank/sent; rm -r bank/signed");
    sandbox.fails("conflict", offline);
    shell(&sandbox, "rm -r bank/sent");
    edit_draft(&sandbox, |it| it["since"] = it["unpaid_through"].clone());
    sandbox.fails("unchecked", offline);
}

#[test]
#[should_panic(expected = "it signs a paid row")]
fn known_limit_an_offline_copy_of_a_sole_wallet_refuses_a_short_draft_of_a_paid_row() {
    let (sandbox, _net) = with_bank(&quick(1));
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok(&format!("{PAY} rent"));
    draft_rent_again(&sandbox, "");
    let (status, _) = sandbox.run("payment sign draft --from copy --offline --out signed");
    assert!(status != 0, "it signs a paid row");
}

#[test]
fn an_expired_draft_is_signed_anew_offline_once_its_history_proves_it_unpaid() {
    let (sandbox, net) = with_bank(&short_window(1));
    let offline = "payment sign draft --from bank --offline --out signed";
    let last_valid = sandbox.ok(&format!("{DRAFT} --reference rent"))["last_valid"].as_u64();
    sandbox.ok(offline);
    until("it has expired", || Some(height(&net, 0)) > last_valid.map(|it| it + 1));
    sandbox.ok(&format!("{DRAFT} --reference rent"));
    let advice = sandbox.fails("unchecked", offline);
    assert!(advice.contains("--valid-hours 9999"), "{advice}");
    sandbox.ok(&format!("{DRAFT} --reference rent --valid-hours 9999"));
    sandbox.ok(offline);
    assert_eq!(sandbox.ok("payment submit signed")["paid_now"], "7");
}

#[test]
fn a_reference_whose_signature_lies_dormant_is_not_signed_again() {
    let (sandbox, _net) = with_bank(&short_window(1));
    let offline = "payment sign draft --from bank --offline --out signed";
    sandbox.ok(&format!("{DRAFT} --reference rent"));
    edit_draft(&sandbox, |it| {
        (it["unpaid_through"], it["last_valid"]) = (json!(100_000), json!(100_030));
    });
    sandbox.ok(offline);
    sandbox.fails("undecided", &format!("{PAY} rent"));
    sandbox.ok(&format!("{DRAFT} --reference rent --valid-hours 9999"));
    sandbox.fails("unchecked", offline);
    sandbox.fails("undecided", "payment sign draft --from bank --out signed");
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn a_short_draft_that_starts_where_a_signed_long_one_ends_is_not_signed() {
    let (sandbox, _net) = with_bank(&short_window(1));
    let offline = "payment sign draft --from bank --offline --out signed";
    sandbox.ok(&format!("{DRAFT} --reference rent --valid-hours 1"));
    let end = edit_draft(&sandbox, drop_history)["last_valid"].as_u64().unwrap();
    sandbox.ok(offline);
    edit_draft(&sandbox, |it| {
        it.as_object_mut().unwrap().remove("after");
        (it["unpaid_through"], it["last_valid"]) = (json!(end), json!(end + 40));
    });
    sandbox.fails("unchecked", offline);
}

#[test]
fn two_drafts_with_no_reference_are_two_payments_and_one_voids_the_other() {
    let (sandbox, _net) = with_bank(&quick(1));
    for name in ["first", "second"] {
        sandbox.ok(DRAFT);
        sandbox.ok(&format!("payment sign draft --from bank --offline --out {name}"));
    }
    sandbox.ok("payment submit first");
    let (status, report) = sandbox.run("payment submit second");
    assert!(status == 1 && report.to_string().contains("it is void"), "{report}");
}

#[test]
fn a_signed_bulk_that_has_a_paid_row_is_not_sent() {
    let (sandbox, net) = with_bank(&short_window(1));
    shell(&sandbox, "cp -a bank cold");
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 45);
    sandbox.ok(&format!("{DRAFT} --reference tax --valid-hours 1"));
    edit_draft(&sandbox, |it| {
        let mut rent = it["payments"][0].clone();
        rent["reference"] = json!("rent");
        it["payments"].as_array_mut().unwrap().push(rent);
        drop_history(it);
    });
    sandbox.ok("payment sign draft --from cold --offline --out signed");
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
