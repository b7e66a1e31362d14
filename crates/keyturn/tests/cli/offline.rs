//! Paying in three steps, with keys that see no network.

use std::fs;

use keyturn::localnet::Init;

use crate::paying::{short_window, write_payments};
use crate::support::{Sandbox, height, quick, until};

const DRAFT: &str = "payment draft --from bank/account.json --out draft";
const SIGN: &str = "payment sign draft --from bank --out signed";

fn with_bank(init: &Init) -> (Sandbox, keyturn::localnet::Localnet) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(init);
    sandbox.ok("account new bank --suite hybrid");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    (sandbox, net)
}

#[test]
fn a_file_is_signed_offline_in_bulks_and_paid_once() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_payments(&sandbox, 300);
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference invoice-7");
    let drafted = sandbox.ok(&format!("{DRAFT} day.csv"));
    assert_eq!((&drafted["rows"], &drafted["earlier"]), (&299.into(), &1.into()));
    sandbox.fails("bad_input", "payment submit draft");
    sandbox.fails("bad_input", &format!("{SIGN} --expect-total 300"));
    sandbox.fails("bad_input", "payment sign draft --from test:0 --out signed");

    let mut offline = sandbox.command(crate::support::BINARY);
    offline.args(format!("{SIGN} --genesis net/genesis.json --json").split(' '));
    let signed: serde_json::Value =
        serde_json::from_slice(&offline.output().unwrap().stdout).unwrap();
    assert_eq!(signed["signatures"], 2);
    let text = fs::read_to_string(sandbox.path("signed")).unwrap();
    fs::write(sandbox.path("changed"), text.replacen(r#""amount": "1""#, r#""amount": "9""#, 1))
        .unwrap();
    assert!(sandbox.fails("bad_input", "payment submit changed").contains("was changed"));

    // One of them is also paid by another way in the meantime.
    sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference invoice-9");
    for earlier in [1, 299] {
        let paid = sandbox.ok("payment submit signed");
        assert_eq!((&paid["settled"], &paid["earlier"]), (&299.into(), &earlier.into()));
    }
    assert_eq!(sandbox.ok("account show bank")["balance"], "700");
}

#[test]
fn a_signature_that_comes_too_late_pays_nothing_and_none_lies_dormant() {
    let (sandbox, net) = with_bank(&short_window(1));
    let draft = format!("{DRAFT} --to test:1 --amount 5 --reference rent");
    let last_valid = sandbox.ok(&draft)["last_valid"].as_u64().unwrap();
    sandbox.ok(SIGN);
    until("it has expired", || height(&net, 0) > last_valid);
    let (status, report) = sandbox.run("payment submit signed");
    assert!(status == 1 && report["unpaid"][0]["reason"].to_string().contains("sign it anew"));
    assert_eq!(sandbox.ok("account show bank")["balance"], "1000");

    let text = fs::read_to_string(sandbox.path("draft")).unwrap();
    let longer = text.replace(&format!("\"last_valid\": {last_valid}"), "\"last_valid\": 999999");
    fs::write(sandbox.path("draft"), longer).unwrap();
    assert!(sandbox.fails("bad_input", SIGN).contains("dormant"));
}
