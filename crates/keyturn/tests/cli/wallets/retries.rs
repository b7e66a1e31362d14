//! A wallet never repeats what it has signed, whatever `--since` says.

use keyturn_api::ErrorCode;

use super::{balance, shell, with_bank};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{before_version_4, height, wait_blocks};

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";

#[test]
fn a_later_since_repeats_nothing_that_the_wallet_has_signed() {
    let (sandbox, net) = with_bank(&before_version_4(short_window(1)));
    write_payments(&sandbox, 3);
    sandbox.ok("pay day.csv --from bank");
    let named = sandbox.ok(&format!("{PAY} rent"));
    let random = sandbox.ok("transfer --from bank --to test:1 --amount 1");
    wait_blocks(&net, 0, 45);
    let since = format!("--since {}", height(&net, 0));

    // Each starts with no cache, so only the record of signatures can stop it.
    let retry = |command: &str| {
        shell(&sandbox, "rm -rf bank/sent");
        sandbox.ok(&format!("{command} {since}"))
    };
    for first in [&named, &random] {
        let reference = first["reference"].as_str().unwrap();
        assert_eq!(retry(&format!("{PAY} {reference}"))["id"], first["id"]);
    }
    assert_eq!(retry("pay day.csv --from bank")["earlier"], 3);

    retry("payment draft day.csv --from bank/account.json --out draft");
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
}
