//! Gateways of joint accounts.

use std::thread;

use serde_json::{Value, json};

use super::clearing::{balance, post};
use super::{Gateway, earlier, ok, orders, refused};
use crate::closure::{Why, open};
use crate::operators::{activation, pass};
use crate::support::{Sandbox, quick};
use crate::wallets::shell;

/// Opens `treasury`, which takes two of `ann`, `bob` and `cy`, and gives its id.
fn open_treasury(sandbox: &Sandbox) -> Value {
    for (holder, suite) in [("ann", "lattice"), ("bob", "hybrid"), ("cy", "classical")] {
        sandbox.ok(&format!("account new {holder} --suite {suite}"));
    }
    sandbox.ok("account new treasury --threshold 2 --holder ann bob cy");
    sandbox.ok("account open treasury --from test:0 --amount 100000")["receiver"].take()
}

/// Gives `account` the keys of the wallet `new`. `signers` has the new holders, and then the old.
fn rekey(sandbox: &Sandbox, account: &str, new: &str, signers: &str) {
    sandbox.ok(&format!("payment draft --from {account} --new-keys {new} --out {new}.json"));
    for holder in signers.split(' ') {
        sandbox.ok(&format!("payment sign {new}.json --from {holder} --out {new}.json"));
    }
    sandbox.ok(&format!("payment submit {new}.json"));
}

#[test]
fn a_gateway_with_too_few_holders_does_not_start_and_says_how_many_it_lacks() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&open(Why::MissingKeys, quick(1)));
    open_treasury(&sandbox);
    sandbox.ok("account new stranger");
    let start = "gateway --from treasury --token-file token --listen 127.0.0.1:0";
    for (holders, lacking) in [("", 2), ("--holder stranger", 2), ("--holder ann ann stranger", 1)]
    {
        let (status, said) = sandbox.run(&format!("{start} {holders}"));
        assert_eq!((status, &said["error"]["code"]), (1, &json!("missing_key")));
        assert!(said.to_string().contains(&format!("the keys of {lacking} more")), "{said}");
    }
    shell(&sandbox, "for key in cy/keys/*.key; do echo >$key; done");
    sandbox.fails("bad_input", &format!("{start} --holder ann bob cy"));
}

#[test]
fn joint_accounts_send_every_kind_of_order_through_their_gateways() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let t = open_treasury(&sandbox);
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer treasury"));
    sandbox.ok("account new house --dated --threshold 3 --holder ann bob cy");
    let h = sandbox.ok("account open house --from test:0 --amount 0")["receiver"].take();
    let issuer = Gateway::start(&sandbox, "--from treasury --holder ann bob cy");
    let house = Gateway::start(&sandbox, "--from house --holder cy --holder bob ann");
    let pay = |name, amount| json!({"reference": name, "to": h, "amount": amount});
    for (path, body) in [
        ("issue", json!({"reference": "IN", "amount": 500})),
        ("redeem", json!({"reference": "OUT", "amount": 200})),
        ("suspend", json!({"reference": "STOP", "account": h})),
        ("reinstate", json!({"reference": "GO", "account": h})),
        ("payments", pay("A", 1)),
        ("atomic", json!({"payments": [pay("B", 2), pay("C", 4)]})),
    ] {
        assert_eq!(ok(post(&issuer, &format!("/v1/{path}"), &body))["outcome"], "settled");
    }
    for (end, state) in [("accept", "accepted"), ("decline", "declined")] {
        let held = ok(issuer.pay(&super::with(&pay(end, 8), "hold", 600)));
        let path = format!("/v1/holds/{}/{end}", held["id"].as_str().unwrap());
        assert_eq!(ok(post(&house, &path, &Value::Null))["state"], state);
    }
    let legs =
        [json!({"from": t, "to": h, "amount": 32}), json!({"from": h, "to": t, "amount": 16})];
    let terms =
        ok(post(&house, "/v1/terms/draw", &json!({"name": "DAY", "settler": h, "legs": legs})));
    ok(post(&issuer, "/v1/terms/hold?seconds=600", &terms));
    assert_eq!(ok(post(&house, "/v1/terms/settle", &terms))["outcome"], "settled");
    assert_eq!([&issuer, &house].map(balance), [100_269, 31]);

    let other = Gateway::start(&sandbox, "--from treasury --holder bob cy");
    assert_eq!(ok(other.pay(&pay("A", 1)))["earlier"], true);
    other.save_receipt(&sandbox, "/v1/payments/C/receipt");
    sandbox.ok("receipt verify proof --from treasury --to house --amount 4");
}

#[test]
fn a_joint_accounts_gateway_pays_through_two_changes_of_holders_and_both_migrations() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&open(Why::NewHolder, quick(4)));
    open_treasury(&sandbox);
    sandbox.ok("account new dee --suite lattice");
    sandbox.ok("account new eve --suite lattice");
    sandbox.ok("account new second --threshold 2 --holder ann bob");
    sandbox.ok("account new third --threshold 3 --holder ann dee eve");
    let gateway = Gateway::start(&sandbox, "--from treasury --holder ann bob dee eve");
    let (order, mut paid) = (orders(&sandbox), Vec::new());
    thread::scope(|scope| {
        let changes = scope.spawn(|| {
            // The same two go on signing, but a signature names all the holders.
            rekey(&sandbox, "treasury", "second", "ann bob ann");
            sandbox.ok("localnet migrate --dir net --suite hybrid");
            shell(&sandbox, "mv bob away");
            rekey(&sandbox, "treasury", "third", "dee eve ann away");
            sandbox.ok("localnet migrate --dir net --suite lattice");
        });
        let mut is_last = false;
        while !is_last {
            is_last = changes.is_finished();
            paid.push(ok(gateway.pay(&order(&format!("PAY-{}", paid.len()), 1))));
        }
    });
    assert_eq!(ok(gateway.pay(&order("PAY-0", 1))), earlier(&paid[0]));
    assert_eq!(balance(&gateway), 100_000 - paid.len() as u64);
}

#[test]
fn a_gateway_follows_an_account_that_becomes_joint_only_if_it_has_enough_holders() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&open(Why::NewHolder, quick(1)));
    open_treasury(&sandbox);
    sandbox.ok("account open cy --from test:0 --amount 9");
    let [alone, helped] =
        ["", "--holder bob"].map(|it| Gateway::start(&sandbox, &format!("--from cy {it}")));
    rekey(&sandbox, "cy", "treasury", "ann cy");
    let rent = orders(&sandbox)("rent", 1);
    let said = refused(503, "missing_key", alone.pay(&rent));
    assert!(said.to_string().contains("the keys of 1 more"), "{said}");
    assert_eq!(ok(helped.pay(&rent))["outcome"], "settled");
}
