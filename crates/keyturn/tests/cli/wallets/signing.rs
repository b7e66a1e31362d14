//! No drafter, outage or lack of a network gets a paid row signed before protocol version 5.
//! Release 0.3 makes the drafts that carry a history.

use keyturn::localnet::Localnet;
use keyturn_api::{Encoded, ErrorCode};
use keyturn_chain::{Action, Height, Order, encode};
use keyturn_client::{Payment, ReferenceText, Wallet};
use keyturn_crypto::{Hash, Owner};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::joint::{sign, with_board};
use super::{balance, edit_draft, shell, with_bank};
use crate::operators::{activation, api, pass};
use crate::paying::short_window;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{
    Sandbox, at_version, before_and_from_version_4, before_version_4, height, quick, until,
    wait_blocks,
};
use crate::version_4::run_old;

const DRAFT: &str = "payment draft --from bank/account.json --to test:1 --amount 7 --out draft";
const PAY: &str = "transfer --from bank --to test:1 --amount 7 --reference";

/// Leaves a draft that is true but for its reference, which is `rent`.
fn draft_rent_again(sandbox: &Sandbox, options: &str) {
    run_old(sandbox, &format!("{DRAFT} --reference other {options}"));
    shell(sandbox, "sed -i s/other/rent/ draft");
}

fn drop_history(draft: &mut Value) {
    draft.as_object_mut().unwrap().remove("history");
}

/// Signs the one bulk of `draft` into `signed`, as earlier releases did with no check.
pub fn sign_unchecked(sandbox: &Sandbox, wallet: &str) {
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
    let order = Order::in_a_row(field(&draft, "after"), orders).next().unwrap();
    let keyring = Wallet::open(&wallet).unwrap().keyring().unwrap();
    let signer = keyring.signer(field::<Owner>(&draft, "keys").sole().unwrap()).unwrap();
    draft["signatures"] =
        json!([Encoded(order.sign(&field(&draft, "network"), &signer).signatures)]);
    std::fs::write(sandbox.path("signed"), draft.to_string()).unwrap();
}

/// Writes a record in `bank/signed` as releases up to 0.3 did.
fn note_as_signed(sandbox: &Sandbox, net: &Localnet, reference: &str, after: Height) {
    let mut page = encode(&vec![(reference.parse::<ReferenceText>().unwrap().reference(), after)]);
    page.resize(4064, 0);
    let checksum = Hash::raw(&encode(&([0u64, 1, 0], &page)));
    let dir = sandbox.path(&format!("bank/signed/{}", net.genesis().unwrap().hash()));
    std::fs::create_dir_all(&dir).unwrap();
    std::fs::write(dir.join("1-0000000000000000-1.run"), [&checksum.0, &*page].concat()).unwrap();
}

fn field<T: DeserializeOwned>(object: &Value, name: &str) -> T {
    serde_json::from_value(object[name].clone()).unwrap()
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
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn an_offline_holder_signs_only_what_the_drafts_history_proves_unpaid() {
    let (sandbox, _net) = with_rent_drafted_again();
    let offline = "payment sign draft --from cy --offline --out signed";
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
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn the_history_of_an_older_account_has_its_payments_from_before_version_4() {
    let (sandbox, net) = with_bank(&before_version_4(short_window(1)));
    shell(&sandbox, "cp -a bank cold");
    sandbox.ok(&format!("{PAY} rent"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    let offline = "payment sign draft --from cold --offline --out signed";
    for reference in ["tax", "fee"] {
        draft_rent_again(&sandbox, "--valid-hours 1");
        sandbox.fails("conflict", offline);
        run_old(&sandbox, &format!("{DRAFT} --reference {reference} --valid-hours 1"));
        assert_eq!(sandbox.ok(offline)["checked"], true);
        sandbox.ok("payment submit signed");
        sandbox.ok("transfer --from test:0 --to bank --amount 7");
    }
}

#[test]
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn a_sole_owner_signs_no_paid_row_with_nodes_or_without() {
    let (sandbox, net) = with_bank(&at_version(4, short_window(1)));
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 45);
    draft_rent_again(&sandbox, "--valid-hours 1");
    sandbox.fails("conflict", "payment sign draft --from copy --out signed");
    draft_rent_again(&sandbox, "");
    sandbox.fails("conflict", "payment sign draft --from bank --offline --out signed");
}

#[test]
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn an_offline_copy_of_a_sole_wallet_refuses_a_short_draft_of_a_paid_row() {
    for init in before_and_from_version_4(short_window(1)) {
        let (sandbox, net) = with_bank(&init);
        let offline = "payment sign draft --from copy --offline --out signed";
        shell(&sandbox, "cp -a bank copy");
        run_old(&sandbox, &format!("{DRAFT} --reference rent"));
        let early = edit_draft(&sandbox, |_| ());
        sandbox.ok(&format!("{PAY} rent"));
        wait_blocks(&net, 0, 45);
        run_old(
            &sandbox,
            "payment draft --from test:2 --to test:1 --amount 7 --reference a --out draft",
        );
        let strangers = edit_draft(&sandbox, |_| ());
        for (code, source, fields) in [
            ("conflict", &early, &[][..]),
            ("bad_input", &early, &["history"]),
            ("unchecked", &early, &["history", "proof"]),
            ("bad_input", &strangers, &["history", "proof"]),
            ("unchecked", &Value::Null, &["history"]),
            ("unchecked", &Value::Null, &["proof"]),
        ] {
            draft_rent_again(&sandbox, "");
            edit_draft(&sandbox, |it| {
                fields.iter().for_each(|field| it[field] = source[field].clone())
            });
            sandbox.fails(code, offline);
        }
        run_old(&sandbox, &format!("{DRAFT} --reference tax"));
        assert_eq!(sandbox.ok(offline)["checked"], true);
    }
}

#[test]
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn an_expired_draft_is_signed_anew_offline_once_its_history_proves_it_unpaid() {
    let (sandbox, net) = with_bank(&at_version(4, short_window(1)));
    let offline = "payment sign draft --from bank --offline --out signed";
    for options in ["", "", "--valid-hours 9999"] {
        let signed = std::fs::read(sandbox.path("signed")).unwrap_or_default();
        let last_valid =
            serde_json::from_slice::<Value>(&signed).unwrap_or_default()["last_valid"].as_u64();
        until("it has expired", || Some(height(&net, 0)) > last_valid.map(|it| it + 1));
        run_old(&sandbox, &format!("{DRAFT} --reference rent {options}"));
        sandbox.ok(offline);
    }
    assert_eq!(super::settled_now(&sandbox.ok("payment submit signed")), 1);
}

#[test]
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn a_reference_whose_signature_lies_dormant_is_not_signed_again() {
    let (sandbox, net) = with_bank(&at_version(4, short_window(1)));
    let offline = "payment sign draft --from bank --offline --out signed";
    run_old(&sandbox, &format!("{DRAFT} --reference rent"));
    edit_draft(&sandbox, |it| {
        (it["unpaid_through"], it["last_valid"]) = (json!(100_000), json!(100_030));
    });
    sandbox.fails("unchecked", offline);
    // Earlier releases signed such a draft.
    note_as_signed(&sandbox, &net, "rent", Height(99_990));
    sandbox.fails("undecided", &format!("{PAY} rent"));
    run_old(&sandbox, &format!("{DRAFT} --reference rent --valid-hours 9999"));
    sandbox.fails("unchecked", offline);
    sandbox.fails("undecided", "payment sign draft --from bank --out signed");
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn a_short_draft_that_starts_where_a_signed_long_one_ends_is_not_signed() {
    let (sandbox, _net) = with_bank(&at_version(4, short_window(1)));
    let offline = "payment sign draft --from bank --offline --out signed";
    run_old(&sandbox, &format!("{DRAFT} --reference rent --valid-hours 1"));
    let end = edit_draft(&sandbox, |_| ())["last_valid"].as_u64().unwrap();
    sandbox.ok(offline);
    edit_draft(&sandbox, |it| {
        it.as_object_mut().unwrap().remove("after");
        (it["unpaid_through"], it["last_valid"]) = (json!(end), json!(end + 40));
    });
    sandbox.fails("unchecked", offline);
}

#[test]
fn two_drafts_with_drawn_references_are_two_payments_and_one_voids_the_other() {
    let (sandbox, _net) = with_bank(&at_version(4, quick(1)));
    for name in ["first", "second"] {
        sandbox.ok(&format!("{DRAFT} --again"));
        sandbox.ok(&format!("payment sign draft --from bank --offline --out {name}"));
    }
    sandbox.ok("payment submit first");
    let (status, report) = sandbox.run("payment submit second");
    assert!(status == 1 && report.to_string().contains("it is void"), "{report}");
}

#[test]
fn a_signed_bulk_that_has_a_paid_row_is_not_sent() {
    let (sandbox, net) = with_bank(&at_version(4, short_window(1)));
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
    sandbox.fails("unchecked", "payment sign draft --from cold --offline --out signed");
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

#[test]
#[ignore = "needs release 0.3, in KEYTURN_RELEASE_0_3"]
fn a_short_draft_that_was_checked_does_not_keep_a_long_one_from_being_signed_offline() {
    let (sandbox, net) =
        with_bank(&keyturn::localnet::Init { window_blocks: Some(80), ..at_version(4, quick(1)) });
    wait_blocks(&net, 0, 15);
    for options in ["", "--valid-hours 1"] {
        run_old(&sandbox, &format!("{DRAFT} --reference rent {options}"));
        sandbox.ok("payment sign draft --from bank --offline --out signed");
        shell(&sandbox, "test -e short || cp signed short");
    }
    assert_eq!(super::settled_now(&sandbox.ok("payment submit signed")), 1);
    assert_eq!(sandbox.ok("payment submit short")["paid_now"], "0");
}

#[test]
fn a_new_draft_with_a_reference_is_signed_only_with_nodes_before_version_5() {
    let (sandbox, _net) = with_bank(&at_version(4, quick(1)));
    for options in ["", "--valid-hours 1"] {
        let said = shell(&sandbox, &format!("keyturn {DRAFT} --reference rent {options}"));
        assert!(said.contains("must name nodes"), "{said}");
        sandbox.fails("unchecked", "payment sign draft --from bank --offline --out signed");
        assert_eq!(sandbox.ok("payment sign draft --from bank --out signed")["checked"], true);
    }
}
