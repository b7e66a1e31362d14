//! What works on an open network, and not yet on a closed one. Each test is a reason of `closure::Why`.

use keyturn::localnet::Localnet;
use keyturn_api::Standings;
use keyturn_client::Node;
use keyturn_node::{Config, Home};
use serde_json::Value;

use crate::closure::{closed, scrape};
use crate::history::{follower, new_home, start_home};
use crate::operators::{activation, api, homes, pass};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, await_status, quick, until, wait_blocks};
use crate::wallets::{shell, with_bank};

fn with_closed_bank() -> (Sandbox, Localnet) {
    with_bank(&closed(quick(1)))
}

fn id(sandbox: &Sandbox, account: &str) -> String {
    sandbox.ok(&format!("account show {account}"))["id"].as_str().unwrap().to_owned()
}

fn write(sandbox: &Sandbox, name: &str, text: &str) {
    std::fs::write(sandbox.path(name), text).unwrap();
}

/// The result of a command that must succeed. Only the error `code` makes it fail with `limit`.
#[track_caller]
fn ok_but_for(sandbox: &Sandbox, (code, limit): (&str, &str), words: &str) -> Value {
    let (status, report) = sandbox.run(words);
    assert_ne!(report["error"]["code"], code, "{limit}");
    assert_eq!(status, 0, "{report}");
    report
}

#[test]
#[should_panic(expected = "the settler is refused")]
fn known_limit_a_party_checks_its_terms_on_a_closed_network() {
    let (sandbox, _net) = with_closed_bank();
    let [payer, bank] = ["test:1", "bank"].map(|it| id(&sandbox, it));
    write(&sandbox, "legs.csv", &format!("from,to,amount\n{payer},{bank},1\n"));
    sandbox.ok("terms draw legs.csv --name CYCLE --settler bank --out terms");
    sandbox.ok("terms hold terms --from test:1 --seconds 600");
    let limit = ("not_permitted", "the settler is refused");
    assert_eq!(
        ok_but_for(&sandbox, limit, "terms check terms --as bank")["legs"][0]["state"],
        "held"
    );
}

#[test]
#[should_panic(expected = "the newcomer is refused")]
fn known_limit_a_newcomer_makes_a_wallet_of_an_asset_on_a_closed_network() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    ok_but_for(
        &sandbox,
        ("not_permitted", "the newcomer is refused"),
        "account new bank --asset EUR",
    );
    sandbox.ok("account open bank --from test:0 --amount 5");
}

#[test]
#[should_panic(expected = "the new holder is refused")]
fn known_limit_a_new_holder_signs_a_change_of_keys_on_a_closed_network() {
    let (sandbox, _net) = with_closed_bank();
    sandbox.ok("account new heir");
    sandbox.ok("payment draft --from bank --new-keys heir --out draft");
    let limit = ("not_permitted", "the new holder is refused");
    ok_but_for(&sandbox, limit, "payment sign draft --from heir --out draft");
}

#[test]
#[should_panic(expected = "it is not told of the keys")]
fn known_limit_an_old_copy_of_a_wallet_is_told_what_it_lacks_on_a_closed_network() {
    let (sandbox, _net) = with_closed_bank();
    shell(&sandbox, "cp -a bank old; keyturn account rekey bank --without-backup --suite hybrid");
    let (_, report) = sandbox.run("transfer --from old --to test:1 --amount 1 --again");
    assert_ne!(report["error"]["code"], "not_permitted", "it is not told of the keys");
    assert_eq!(report["error"]["code"], "missing_key");
}

#[test]
#[should_panic(expected = "it is called a timeout")]
fn known_limit_a_leaving_holder_submits_a_change_of_keys_on_a_closed_network() {
    let (sandbox, _net) = with_closed_bank();
    sandbox.ok("account new heir");
    sandbox.ok("payment draft --from bank --new-keys heir --out draft");
    sandbox.ok("payment sign draft --from heir --offline --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    ok_but_for(&sandbox, ("timeout", "it is called a timeout"), "payment submit draft --as bank");
}

#[test]
#[should_panic(expected = "the holders are refused")]
fn known_limit_holders_claim_a_frozen_account_on_a_closed_network() {
    let (sandbox, net) = with_closed_bank();
    for holder in ["ann", "bob"] {
        sandbox.ok(&format!("account new {holder}"));
    }
    sandbox.ok("account new board --threshold 2 --holder ann bob");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--classical-accounts frozen"));
    until("it is frozen", || sandbox.observe("account show bank")["frozen"] == true);
    let step = |words: &str| {
        let (status, report) = sandbox.run(words);
        let is_refused =
            ["frozen", "not_permitted"].iter().any(|it| report["error"]["code"] == *it);
        assert!(!is_refused, "the holders are refused: {report}");
        assert_eq!(status, 0, "{report}");
        report
    };
    let row = step("account replace bank --new-keys board");
    let row = ["holder", "old_keys", "new_keys"].map(|it| row[it].as_str().unwrap()).join(",");
    write(&sandbox, "grants.csv", &format!("holder,old_keys,new_keys\n{row}\n"));
    let grant = sandbox.ok("schedule propose --home net/node0 --grant-keys grants.csv");
    activation(&sandbox, &net, grant["proposal"].as_str().unwrap());
    for words in [
        "payment draft --from bank --new-keys board --grant-keys grants.csv --out draft --as ann",
        "payment sign draft --from ann --out draft",
        "payment sign draft --from bob --out draft",
        "payment submit draft --as ann",
    ] {
        step(words);
    }
}

#[test]
#[should_panic(expected = "the liar is believed")]
fn known_limit_no_node_passes_an_unknown_receiver_off_as_open_on_a_closed_network() {
    let (sandbox, net) = with_closed_bank();
    let all_open = Fault::json(|said: &mut Standings| said.unknown.clear());
    let liar = Relay::new(api(&net, 0), "/v1/accounts?", all_open);
    write(&sandbox, "day.csv", &format!("to,amount,reference\n{:064x},1,PAY-A\n", 7));
    let nodes = format!("{},{}", liar.url, api(&net, 0));
    let (_, report) = sandbox.run(&format!("pay day.csv --from bank --dry-run --node {nodes}"));
    assert_ne!(report["problems"], 0, "the liar is believed");
    assert_eq!(report["problems"], 1, "{report}");
}

#[test]
#[should_panic(expected = "it gets no token")]
fn known_limit_a_wallet_with_a_slow_clock_reads_on_a_closed_network() {
    let (sandbox, _net) = with_closed_bank();
    let show = "account show bank --network net/network.json";
    let shown = crate::dates::with_clock(&sandbox, "-1h", show);
    assert_ne!(shown["error"]["code"], "not_permitted", "it gets no token");
    assert_eq!(shown["balance"], "1000");
}

#[test]
#[should_panic(expected = "the scraper is refused")]
fn known_limit_a_new_node_shows_its_metrics_to_its_operator_on_a_closed_network() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    let (home, _) = follower(&sandbox, &net, "new", "");
    let own = Node::new(&home.config().unwrap().api_url()).unwrap();
    assert!(scrape(&own).is_some(), "the scraper is refused");
}

#[test]
#[should_panic(expected = "its own node is shut out")]
fn known_limit_a_new_machine_asks_for_its_seat_on_a_closed_network() {
    let (sandbox, net) = with_closed_bank();
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let home = Home::new(sandbox.path("new"));
    let validator = net.home(0).config().unwrap().validator;
    home.write_config(&Config { validator, ..home.config().unwrap() }).unwrap();
    await_shut_out(&start_home(&sandbox, &net, "new").1);
    let limit = ("catching_up", "its own node is shut out");
    ok_but_for(&sandbox, limit, "key replace --home new --out keys.json");
}

#[test]
#[should_panic(expected = "its own node is shut out")]
fn known_limit_a_laggard_asks_for_its_seat_on_a_closed_network() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(4)));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    let hybrid = "--suite hybrid --min-ready 0.67 --late-key-epochs 1";
    activation(&sandbox, &net, &pass(&sandbox, 0..3, hybrid));
    await_shut_out(&net.node(3).unwrap());
    sandbox.ok("transfer --from test:0 --to test:1 --amount 1");
    wait_blocks(&net, 0, 20);
    let limit = ("catching_up", "its own node is shut out");
    ok_but_for(&sandbox, limit, "key replace --home net/node3 --out keys.json");
}

#[test]
#[should_panic(expected = "the pass is blamed")]
fn known_limit_a_closed_node_of_another_network_is_named_as_the_cause() {
    let (sandbox, other) = (Sandbox::new(), Sandbox::new());
    sandbox.stopped_network(&closed(quick(1)));
    let net = other.network(&closed(quick(1)));
    let get = format!("receipt get {} --as test:0 --node {}", "0".repeat(64), api(&net, 0));
    let (_, report) = sandbox.run(&get);
    assert_ne!(report["error"]["code"], "not_permitted", "the pass is blamed");
    assert!(report.to_string().contains("another network"), "{report}");
}

fn await_shut_out(node: &Node) {
    let says_so = |why: &String| why.contains("the network is closed");
    await_status(node, "it is shut out", |now| now.reason.as_ref().is_some_and(says_so));
}
