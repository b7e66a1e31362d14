//! Keys that a rekey has replaced get no new power.

use crate::support::{Sandbox, quick};

#[test]
#[cfg(feature = "protocol-2")]
fn no_account_is_given_the_keys_that_a_holder_has_replaced() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    for wallet in ["ann", "bob", "shop"] {
        sandbox.ok(&format!("account new {wallet} --suite classical"));
    }
    for wallet in ["ann", "shop"] {
        sandbox.ok(&format!("account open {wallet} --from test:0 --amount 10"));
    }
    sandbox.ok("account rekey ann --suite lattice");
    let joint = "account new joint --threshold 2 --holder bob";
    for holder in ["ann", "ann/account.json"] {
        let (status, json) = sandbox.run(&format!("{joint} {holder}"));
        assert!(status == 1 && json.to_string().contains("Replaced keys"), "{json}");
    }

    // A copy of the public file shows nothing, so the chain is asked before the keys get power.
    std::fs::copy(sandbox.path("ann/account.json"), sandbox.path("ann.json")).unwrap();
    sandbox.ok(&format!("{joint} ann.json"));
    for command in [
        "account open joint --from test:0 --amount 5000",
        "payment draft --from shop --new-keys joint --out draft",
        "payment draft --from shop --new-keys ann.json --out draft",
    ] {
        let (status, json) = sandbox.run(command);
        assert!(status == 1 && json.to_string().contains("has replaced these keys"), "{json}");
    }
}

/// An old backup is just what a thief of the old keys has, so nothing can let it pay.
#[test]
#[should_panic(expected = "the backup cannot pay")]
fn known_limit_a_backup_from_before_a_rekey_reaches_the_money() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 10");
    assert!(sandbox.command("cp").args(["-a", "bank", "backup"]).status().unwrap().success());
    sandbox.ok("account rekey bank --suite lattice");
    let (status, json) = sandbox.run("transfer --from backup --to test:1 --amount 1 --reference a");
    assert!(status == 0 || json["error"]["code"] != "missing_key", "the backup cannot pay");
}

#[test]
#[cfg(feature = "protocol-2")]
#[should_panic(expected = "the replaced keys hold the money")]
fn known_limit_keys_that_were_replaced_on_another_network_get_no_account() {
    let [first, second] = [Sandbox::new(), Sandbox::new()];
    first.network(&quick(1));
    first.ok("account new ann --suite classical");
    first.ok("account open ann --from test:0 --amount 10");
    first.ok("account rekey ann --suite lattice");
    std::fs::copy(first.path("ann/account.json"), second.path("ann.json")).unwrap();

    second.network(&quick(1));
    second.ok("account new bob --suite classical");
    let (_, made) = second.run("account new joint --threshold 2 --holder bob ann.json");
    let (status, opened) = second.run("account open joint --from test:0 --amount 5000");
    assert!(status != 0, "the replaced keys hold the money: {made} {opened}");
}
