//! Gateways whose indexes have read blocks that the operators then give up.

use keyturn::localnet::{Init, Localnet};
use keyturn_payments::period::now_ms;
use serde_json::Value;

use super::{Gateway, ok, orders, refused, with};
use crate::closure::closed;
use crate::support::{Sandbox, height, quick, reason, resume, until, wait_blocks};
use crate::wallets::{balance, shell};

const WINDOW: u64 = 40;

fn dated(sandbox: &Sandbox, reference: &str) -> Value {
    with(&orders(sandbox)(reference, 100), "created", now_ms())
}

/// The dated `bank` has paid `KEPT`, and then `UNDONE` at the height that this gives, which is given up. Its
/// gateway and that of `test:1` have both in their indexes.
fn after_giving_up() -> (Sandbox, Localnet, u64) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(Init { window_blocks: Some(WINDOW), ..quick(1) }));
    sandbox.ok("account new bank --dated");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let gateway = Gateway::start(&sandbox, "--from bank");
    let pay = |name| ok(gateway.pay(&dated(&sandbox, name)))["height"].as_u64().unwrap();
    let cut = pay("KEPT") / 10 * 10 + 9;
    wait_blocks(&net, 0, 5 * WINDOW);
    let (undone, shop) = (pay("UNDONE"), Gateway::start(&sandbox, "--from test:1"));
    for gateway in [gateway, shop] {
        until("it is indexed", || gateway.metric("indexed_height") >= undone);
        gateway.stop();
    }
    net.down().unwrap();
    sandbox.ok(&format!("node --home net/node0 --give-up-above {cut}"));
    net.start(&[0]).unwrap();
    until("it is held back", || reason(&net, 0).is_some_and(|it| it.starts_with("held back")));
    sandbox.ok(&resume(&net, 0));
    wait_blocks(&net, 0, 2);
    // Whatever else this machine has verified is of the old blocks too.
    shell(&sandbox, "find state-home -maxdepth 2 -type f -delete; rm -f net/genesis.checkpoint");
    (sandbox, net, undone)
}

#[test]
fn an_index_that_is_ahead_of_the_chain_misses_no_new_payment() {
    let (sandbox, net, _) = after_giving_up();
    let [bank, shop] =
        ["bank", "test:1"].map(|it| Gateway::start(&sandbox, &format!("--from {it}")));
    let paid = ok(bank.pay(&dated(&sandbox, "NEW")));
    wait_blocks(&net, 0, WINDOW + 5);
    for name in ["KEPT", "NEW"] {
        refused(409, "reused", bank.pay(&dated(&sandbox, name)));
    }
    let (payer, created) = (bank.read("/v1/account")["id"].take(), &paid["created"]);
    let path = format!("/v1/incoming/{}/NEW?created={created}", payer.as_str().unwrap());
    assert_eq!(shop.read(&path)["id"], paid["id"]);
    assert_eq!(balance(&sandbox), 800);
}

#[test]
fn an_index_that_the_new_blocks_have_passed_misses_no_payment_of_another_copy() {
    let (sandbox, net, undone) = after_giving_up();
    let mut command = sandbox.keyturn("gateway --from bank");
    command.env("XDG_STATE_HOME", sandbox.path("other"));
    let other = Gateway::run(&sandbox, command, keyturn::localnet::free_ports(1).unwrap());
    ok(other.pay(&dated(&sandbox, "NEW")));
    let goal = undone.max(height(&net, 0)) + 2 * WINDOW;
    until("the old heights are passed", || height(&net, 0) > goal);
    let bank = Gateway::start(&sandbox, "--from bank");
    refused(409, "reused", bank.pay(&dated(&sandbox, "NEW")));
    ok(bank.pay(&dated(&sandbox, "NEXT")));
    assert_eq!(balance(&sandbox), 700);
}
