//! A network of release 0.3 with wallets and drafts, which reaches this release by way of 0.4.1 and then
//! raises its protocol version to 7 under load and kills.

use std::fs;

use keyturn_api::ErrorCode;
use keyturn_crypto::Hash;
use serde_json::Value;

use crate::operators::api;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, wait_blocks};
use crate::version_4::{
    assert_audits_count, assert_each_row_settled_once, by_way_of_the_release, invoice, run_old,
    upgrade_under_load,
};

const DRAFT: &str = "payment draft --from vault --to shop --amount 1 --valid-hours 2";

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_way_from_version_4_loses_and_doubles_nothing_from_any_wallet_or_draft() {
    assert!((0..5).any(|_| checked_raise()), "no kill came just before the activation");
}

/// Says whether the kills came in time.
fn checked_raise() -> bool {
    let sandbox = Sandbox::of_release();
    begin_on_release_0_3(&sandbox);
    let net = by_way_of_the_release(&sandbox);
    let (was_in_time, outcome, invoices) = upgrade_under_load(&sandbox, &net, 7);

    wait_blocks(&net, 0, 105);
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let on_pruned = |command: &str| format!("{command} --node {}", pruned.url);
    sandbox.forget_anchors();
    // The backup lacks most of the account's earlier references, and no node here has them.
    sandbox.fails("pruned", &on_pruned(&invoice("backup", 1)));
    sandbox.fails("pruned", &on_pruned(&invoice("backup", invoices)));
    sandbox.ok(&on_pruned("transfer --from backup --to shop --amount 1 --again"));
    for number in 0..invoices {
        assert_eq!(sandbox.ok(&invoice("backup", number))["earlier"], true, "{number}");
    }
    let padded = "transfer --from backup --to shop --amount 1 --reference padded";
    assert_eq!(sandbox.ok(&on_pruned(padded))["earlier"], true);
    assert_eq!(sandbox.ok(&on_pruned(&invoice("backup", invoices)))["earlier"], false);
    assert_eq!(sandbox.ok(&invoice("bank", invoices))["earlier"], true);
    // This wallet's own record is whole.
    assert_eq!(sandbox.ok(&on_pruned(&invoice("idle", 0)))["earlier"], true);
    assert_eq!(sandbox.ok(&on_pruned(&invoice("idle", 1)))["earlier"], false);
    let list = fs::read_dir(sandbox.path("backup/earlier")).unwrap().next().unwrap().unwrap();
    fs::write(list.path(), []).unwrap();
    fs::remove_dir_all(sandbox.path("backup/sent")).unwrap();
    sandbox.fails("pruned", &on_pruned(&invoice("backup", 1)));
    assert_eq!(sandbox.ok(&invoice("backup", 1))["earlier"], true);
    finish_the_drafts(&sandbox);

    // Beside the invoices, the bank has paid three times, and each other wallet twice.
    let paid = invoices + 7;
    assert_eq!(sandbox.ok("account show shop")["balance"], (100_000 + paid).to_string());
    assert_each_row_settled_once(&sandbox, &outcome);
    assert_audits_count(&sandbox, &net, outcome.summary.offered + paid + 4);
    was_in_time
}

fn begin_on_release_0_3(sandbox: &Sandbox) {
    let old = |words: &str| run_old(sandbox, words);
    old(
        "localnet up --dir net --protocol-version 4 --accounts 101 --block-ms 100 --window-blocks 100",
    );
    for wallet in ["bank", "shop", "vault", "idle"] {
        old(&format!("account new {wallet}"));
        old(&format!("account open {wallet} --from test:100 --amount 100000"));
    }
    old(&invoice("idle", 0));
    old(&invoice("bank", 0));
    sandbox.snapshot("bank", "backup");
    sandbox.snapshot("vault", "cold");
    old(&invoice("bank", 1));
    // Release 0.1 gave this reference to the text with a space after it.
    let former = format!("{:.32}", Hash::raw(b"padded ").to_string());
    old(&format!("transfer --from bank --to shop --amount 1 --reference {former}"));
    for name in ["paid", "open"] {
        old(&format!("{DRAFT} --reference {name} --out {name}"));
        old(&format!("payment sign {name} --from vault --offline --out {name}"));
        old("payment submit paid");
    }
}

/// The long draft `paid` took effect before the raise, and `open` did not.
fn finish_the_drafts(sandbox: &Sandbox) {
    assert_eq!(sandbox.ok("payment submit paid")["earlier"], 1);
    let (status, void) = sandbox.run("payment submit open");
    assert_eq!((status, &void["unpaid"][0]["outcome"]), (1, &"refused".into()), "{void}");
    sandbox.fails("voided", "payment sign open --from vault --out again");
    assert_eq!(sandbox.ok(&format!("{DRAFT} --reference paid --out new"))["rows"], 0);
    assert_eq!(sandbox.ok(&format!("{DRAFT} --reference open --out new"))["rows"], 1);

    let mut repeat: Value =
        serde_json::from_slice(&fs::read(sandbox.path("new")).unwrap()).unwrap();
    repeat["payments"][0]["reference"] = "paid".into();
    fs::write(sandbox.path("repeat"), repeat.to_string()).unwrap();
    repeat["proof"].take();
    fs::write(sandbox.path("unproved"), repeat.to_string()).unwrap();
    let sign = |file: &str| format!("payment sign {file} --from cold --offline --out signed");
    sandbox.fails("unchecked", &sign("new"));
    sandbox.snapshot("vault/earlier", "cold/earlier");
    assert!(sandbox.fails("unchecked", &sign("repeat")).contains("has used the reference"));
    sandbox.fails("unchecked", &sign("unproved"));
    sandbox.fails("exists", "payment sign repeat --from vault --out signed");
    sandbox.ok(&sign("new"));
    assert_eq!(sandbox.ok("payment submit signed")["earlier"], 0);
    assert_eq!(sandbox.ok("payment submit open")["earlier"], 1);
    let direct = "transfer --from cold --to shop --amount 1 --reference";
    for name in ["paid", "open"] {
        assert_eq!(sandbox.ok(&format!("{direct} {name}"))["earlier"], true);
    }
}
