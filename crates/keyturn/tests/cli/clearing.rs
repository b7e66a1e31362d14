//! Assets and holds, where the guide does not go.

use std::fs;

use keyturn::localnet::Init;
use keyturn_chain::{Action, Amount, Reference};
use keyturn_client::Payment;
use serde_json::{Value, json};

use crate::closure::{Why, open};
use crate::operators::{activation, pass};
use crate::support::{Sandbox, quick, until};

#[test]
fn the_first_asset_gets_a_code_and_an_issuer_whose_orders_count_once() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::NewcomersAsset, quick(1)));
    let propose = "schedule propose --home net/node0 --decimals 2 --asset";
    sandbox.ok("account new plain");
    sandbox.fails("bad_input", &format!("{propose} USD --issuer plain"));
    sandbox.fails("bad_input", &format!("{propose} USD --issuer plain --new"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    sandbox.fails("bad_input", &format!("{propose} USD --issuer test:0"));

    sandbox.ok("account new bank --asset EUR");
    sandbox.ok("account open bank --from test:1 --amount 50");
    let issue = "account issue --amount 7 --reference one --from";
    for earlier in [false, true] {
        assert_eq!(sandbox.ok(&format!("{issue} test:0"))["earlier"], earlier);
    }
    assert_eq!(sandbox.run(&format!("{issue} bank")).1["reason"], "not_the_issuer");
    assert_eq!(sandbox.ok("account supply")["assets"][0]["supply"], "100000000007");

    sandbox.ok("account suspend bank --from test:0 --only debits");
    let shown = sandbox.ok("account show bank");
    assert_eq!(
        json!([shown["asset"], shown["suspended"], shown["suspension"]]),
        json!(["EUR", true, "debits"])
    );
    sandbox.fails("suspended", "transfer --from bank --to test:0 --amount 1 --reference a");
    sandbox.ok("transfer --from test:0 --to bank --amount 1");
}

#[test]
fn a_hold_verifies_as_paid_only_once_it_is_accepted_and_only_for_its_own_invoice() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    sandbox.speak_for("shop");
    sandbox.ok("account new shop --dated");
    sandbox.ok("account open shop --from test:1 --amount 0");
    let hold = |name: &str, seconds| {
        let words = format!(
            "transfer --from test:0 --to shop --amount 5 --reference {name} --memo {name} --hold {seconds}"
        );
        sandbox.ok(&format!("{words} --receipt held"))["id"].as_str().unwrap().to_owned()
    };
    let (first, second) = (hold("a", "3600"), hold("b", "3600"));
    assert_eq!(
        (hold("a", "3600"), &sandbox.ok("account show test:0")["held"]),
        (first.clone(), &json!("10"))
    );
    let (status, verified) = sandbox.run("receipt verify held");
    assert_eq!((status, &verified["outcome"]), (1, &json!("held")));
    sandbox.fails("bad_input", &format!("hold accept {first} --from test:0"));
    sandbox.fails("bad_input", "transfer --from test:0 --to shop --amount 5 --hold 9999999");

    let accept = format!("hold accept {first} --from shop --reference b --receipt paid");
    assert_eq!([(); 2].map(|()| sandbox.ok(&accept)["earlier"].take()), [false, true]);
    let paid = sandbox.ok("receipt verify paid --from test:0 --reference a --to shop --amount 5");
    assert_eq!(paid["memo"], "a");
    sandbox.fails("invalid", "receipt verify paid --reference b");
    let (status, late) = sandbox.run(&format!("hold decline {first} --from shop"));
    assert_eq!((status, &late["state"]), (1, &json!("accepted")));

    sandbox.ok(&format!("hold decline {second} --from shop/account.json --draft draft"));
    let mut disguised: Value =
        serde_json::from_slice(&fs::read(sandbox.path("draft")).unwrap()).unwrap();
    disguised["format"] = 2.into();
    fs::write(sandbox.path("disguised"), disguised.to_string()).unwrap();
    sandbox.fails("bad_input", "payment sign disguised --from shop --offline --out signed");
    assert_eq!(
        sandbox.ok("payment sign draft --from shop --offline --out signed")["action"],
        "decline"
    );
    assert_eq!(sandbox.ok("payment submit signed")["outcome"], "declined");

    let third = hold("c", "0.1");
    let show = |id: &str| sandbox.ok(&format!("hold show {id}"));
    until("it expires", || show(&third)["state"] == "expired");
    let (status, again) = sandbox
        .run("transfer --from test:0 --to shop --amount 5 --reference c --memo c --hold 0.1");
    assert_eq!((status, &again["outcome"], &again["id"]), (1, &json!("expired"), &json!(third)));
    let (status, late) = sandbox.run(&format!("hold accept {third} --from shop"));
    assert_eq!(
        (status, &late["outcome"], &late["id"]),
        (1, &json!("expired"), &show(&third)["end"])
    );
    assert_eq!([first, second].map(|id| show(&id)["state"].take()), ["accepted", "declined"]);
    assert_eq!(sandbox.ok("account statement shop")["credits"], "5");
    assert_eq!(sandbox.ok("account show test:0")["held"], "0");
}

#[test]
fn the_acceptance_of_one_hold_does_not_pass_for_that_of_a_later_one_with_the_same_pledge() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(100), ..quick(1) });
    sandbox.ok("account new payer --dated");
    sandbox.ok("account open payer --from test:0 --amount 50");
    let accept_a_new_hold = || {
        let shop = sandbox.ok("account show test:1");
        let (receiver, amount) = (shop["id"].as_str().unwrap().parse().unwrap(), Amount(5));
        let action = Action::Hold { receiver, amount, blocks: 3000, terms: None };
        let mut hold = Payment::new(Reference([1; 16]), action);
        hold.details.created = shop["time"].as_u64();
        let id = crate::wallets::send_unchecked(&sandbox, &net, "payer", &hold);
        format!("hold accept {id} --from test:1 --reference r")
    };
    sandbox.ok(&accept_a_new_hold());
    crate::support::wait_blocks(&net, 0, 102);
    sandbox.fails("conflict", &accept_a_new_hold());
    assert_eq!(sandbox.ok("account show payer")["held"], "5");
}

#[test]
fn no_help_offers_a_memo_that_its_command_refuses() {
    let sandbox = Sandbox::new();
    for (command, takes) in [("hold accept", false), ("hold decline", false), ("transfer", true)] {
        let help = sandbox.keyturn(&format!("{command} --help")).output().unwrap().stdout;
        assert_eq!(String::from_utf8(help).unwrap().contains("--memo"), takes, "{command}");
    }
}
