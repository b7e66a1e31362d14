//! A wallet never repeats what it has signed, whatever `--since` says.

use std::fs;

use keyturn::localnet::Init;
use keyturn_api::ErrorCode;
use serde_json::Value;

use super::{balance, shell, with_bank};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{before_and_from_version_4, before_version_4, height, until, wait_blocks};

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";

#[test]
fn a_later_since_repeats_nothing_that_the_wallet_has_signed() {
    before_and_from_version_4(short_window(1)).iter().for_each(retry_with_a_later_since);
}

fn retry_with_a_later_since(init: &Init) {
    let (sandbox, net) = with_bank(init);
    write_payments(&sandbox, 3);
    sandbox.ok("pay day.csv --from bank");
    let named = sandbox.ok(&format!("{PAY} rent"));
    let random = sandbox.ok("transfer --from bank --to test:1 --amount 1");
    wait_blocks(&net, 0, 45);

    // Each starts with a record of orders that begins too late, so only that of signatures can stop it.
    let retry = |command: &str| {
        shell(&sandbox, "rm -r bank/sent");
        let since = sandbox.ok("account forget bank")["since"].take();
        sandbox.ok(&format!("{command} --since {since}"))
    };
    for first in [&named, &random] {
        let reference = first["reference"].as_str().unwrap();
        assert_eq!(retry(&format!("{PAY} {reference}"))["id"], first["id"]);
    }
    assert_eq!(retry("pay day.csv --from bank")["earlier"], 3);

    // The drafter's copy of the wallet has signed nothing.
    shell(&sandbox, "cp -a bank copy; rm -r copy/sent copy/signed");
    let since = sandbox.ok("account forget copy")["since"].take();
    sandbox.ok(&format!("payment draft day.csv --from copy --out draft --since {since}"));
    let refusal = sandbox.fails("bad_input", "payment sign draft --from bank --out signed");
    assert!(refusal.contains("may be paid"), "{refusal}");
    assert_eq!(balance(&sandbox), 995);
}

#[test]
fn on_pruning_nodes_a_retry_stops_and_a_new_payment_goes_through() {
    let (sandbox, net) = with_bank(&before_version_4(short_window(1)));
    // From here on the wallet is as release 0.2 left it: it has only its cache.
    let cached = sandbox.ok(&format!("{PAY} cached"));
    sandbox.ok(&format!("{PAY} cached"));
    shell(&sandbox, "rm -rf bank/signed");
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 45);

    let api = &net.network.validators[0].api;
    let pruned = Relay::new(api, "statement", Fault::Refuse(ErrorCode::Pruned));
    let advice = sandbox.fails("pruned", &format!("{PAY} rent --node {}", pruned.url));
    assert!(!advice.contains("--since"), "{advice}");
    let since = height(&net, 0);
    let pruned = Relay::new(api, "statement", Fault::PrunedBelow(since));
    let late = format!("--since {since} --node {}", pruned.url);
    for _ in 0..2 {
        let refusal = sandbox.fails("pruned", &format!("{PAY} rent {late}"));
        assert!(refusal.contains("is not sent again"), "{refusal}");
        assert_eq!(sandbox.ok(&format!("{PAY} cached {late}"))["id"], cached["id"]);
        sandbox.ok(&format!("{PAY} new {late}"));
    }
    assert_eq!(balance(&sandbox), 997);
}

#[test]
fn a_wallet_that_cannot_match_its_sent_record_signs_nothing_on_pruning_nodes() {
    let (sandbox, net) = with_bank(&short_window(1));
    sandbox.ok(&format!("{PAY} rent"));
    shell(&sandbox, "rm bank/sent/recent");
    wait_blocks(&net, 0, 45);

    let since = height(&net, 0);
    let pruned = Relay::new(&net.network.validators[0].api, HISTORY, Fault::PrunedBelow(since));
    for reference in ["rent", "new"] {
        let late = format!("{PAY} {reference} --since {since} --node {}", pruned.url);
        let advice = sandbox.fails("pruned", &late);
        assert!(advice.contains("archive") && !advice.contains("--since"), "{advice}");
    }
    assert_eq!(balance(&sandbox), 999);

    let since = sandbox.ok("account forget bank")["since"].take();
    let late = format!("--since {since} --node {}", pruned.url);
    let refusal = sandbox.fails("pruned", &format!("{PAY} rent {late}"));
    assert!(refusal.contains("is not sent again"), "{refusal}");
    sandbox.ok(&format!("{PAY} new {late}"));
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn a_paid_draft_is_found_whatever_its_unsigned_height_says() {
    for init in before_and_from_version_4(Init { window_blocks: Some(200), ..short_window(1) }) {
        let (sandbox, net) = with_bank(&init);
        sandbox.ok("payment draft --from bank --to test:1 --amount 1 --reference rent --out draft");
        sandbox.ok("payment sign draft --from bank --out draft");
        assert_eq!(sandbox.ok("payment submit draft")["settled"], 1);

        let mut draft: Value =
            serde_json::from_slice(&fs::read(sandbox.path("draft")).unwrap()).unwrap();
        draft["unpaid_through"] = draft["last_valid"].clone();
        fs::write(sandbox.path("draft"), draft.to_string()).unwrap();
        until("it has expired", || Some(height(&net, 0)) > draft["last_valid"].as_u64());
        sandbox.forget_anchors();
        assert_eq!(sandbox.ok("payment submit draft")["earlier"], 1);
    }
}
