//! The checks for replaced keys stop no honest step in a closed network.

use crate::closure::closed;
use crate::operators::activation;
use crate::support::{Sandbox, quick};

fn open_treasury(sandbox: &Sandbox) -> &'static str {
    for holder in ["ann", "bob"] {
        sandbox.ok(&format!("account new {holder}"));
    }
    sandbox.ok("account new treasury --threshold 2 --holder ann bob");
    let opening = "account open treasury --from test:0 --amount 5 --reference OPEN";
    sandbox.ok(opening);
    opening
}

#[test]
fn a_settled_opening_is_repeated_after_a_holder_has_got_an_account() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&closed(quick(1)));
    let opening = open_treasury(&sandbox);
    let first = sandbox.ok(opening);
    sandbox.ok("account open ann --from test:1 --amount 5");
    assert_eq!(sandbox.ok(opening)["id"], first["id"]);
}

#[test]
fn a_locked_account_starts_its_recovery_and_is_told_of_its_new_message_key() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    open_treasury(&sandbox);
    let asset = "schedule propose --home net/node0 --asset EUR --decimals 2 --issuer test:0";
    activation(&sandbox, &net, sandbox.ok(asset)["proposal"].as_str().unwrap());
    sandbox.ok("account lock treasury --from test:0");
    sandbox.ok("account new cy");
    sandbox.ok("account new board --threshold 2 --holder ann cy");
    assert!(
        sandbox.ok("account replace treasury --new-keys board --as ann")["new_keys"].is_string()
    );

    sandbox.ok("account open bob --from test:0 --amount 5");
    sandbox.ok("member key --from bob --no-publish");
    sandbox.ok("account lock bob --from test:0");
    let said = String::from_utf8(sandbox.keyturn("account replace bob").output().unwrap().stderr);
    assert!(said.unwrap().contains("member.secret has a new message key. Back it up"));
}
