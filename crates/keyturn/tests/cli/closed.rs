//! Closed networks, with real nodes and the command line.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::{Localnet, free_ports};
use keyturn_client::Node;
use keyturn_node::{Config, Home};
use rustix::process::Signal;
use serde_json::Value;

use crate::closure::{Why, closed, open};
use crate::docs::run_page;
use crate::history::{new_home, start_home};
use crate::operators::{Traffic, activation, api, confirming, homes, pass};
use crate::signer::{Signer, move_key, operating, succeed, twins};
use crate::support::{Sandbox, height, quick, reason, status, until, wait_blocks};
use crate::wallets::shell;

fn peers(net: &Localnet) -> Vec<String> {
    net.network.validators.iter().map(|it| it.p2p.clone()).collect()
}

/// Has validator 0 propose with `options`, which name no keys of validators, and all others approve.
fn enact(sandbox: &Sandbox, net: &Localnet, options: &str) -> u64 {
    let proposed = sandbox.ok(&format!("schedule propose --home net/node0 {options}"));
    let (id, all) = (proposed["proposal"].as_str().unwrap(), homes(0..net.all().len()));
    sandbox.ok(&format!("schedule approve {all} --proposal {id}"));
    activation(sandbox, net, id)
}

/// Waits until `node` has executed blocks that are not yet committed.
#[track_caller]
fn keeps_up(net: &Localnet, node: &Node) {
    let goal = height(net, 1) + 5;
    until("it keeps up", || status(node).is_some_and(|it| it.height.0 >= goal));
}

/// Waits until `node` says that it is shut out, and sees that it gets no later payment. It can follow empty
/// blocks, and may have had the payments that were under way.
#[track_caller]
fn is_shut_out(sandbox: &Sandbox, net: &Localnet, node: &Node) {
    let says_so = |why: String| why.contains("the network is closed");
    until("it is shut out", || status(node).and_then(|it| it.reason).is_some_and(says_so));
    let paid = sandbox.ok("transfer --from test:0 --to test:1 --amount 1")["height"].as_u64();
    until("it has that header", || status(node).map(|it| it.headers.0) >= paid);
    wait_blocks(net, 1, 20);
    assert!(status(node).unwrap().height.0 < paid.unwrap());
}

fn text(value: &Value, field: &str) -> String {
    value[field].as_str().unwrap().to_owned()
}

#[test]
#[ignore = "needs curl"]
fn the_guide_to_closed_networks_runs_as_written() {
    let (_sandbox, output) = run_page("closed-networks.md");
    for words in ["refused\n", "verified by a certificate", r#""suites":[]"#] {
        assert!(output.contains(words), "{words:?} is not in:\n{output}");
    }
}

#[test]
fn a_closed_network_goes_through_both_migrations_and_waves_and_lets_all_its_own_back_in() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(4)));
    let traffic = Traffic::start(&net);
    let votes = |index| until("it votes", || reason(&net, index).is_none());
    let wave = |wipes: usize| {
        for index in net.all() {
            net.kill(&[index]).unwrap();
            if index == wipes {
                fs::remove_dir_all(net.home(index).data_dir()).unwrap();
                fs::remove_dir_all(net.home(index).dir().join("link")).unwrap();
            }
            wait_blocks(&net, (index + 1) % 4, 8);
            net.start(&[index]).unwrap();
            votes(index);
        }
    };

    // Validator 3 misses the change, and is even wiped meanwhile.
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    let id = pass(&sandbox, 0..4, "--suite hybrid --min-ready 0.67 --late-key-epochs 600");
    activation(&sandbox, &net, &id);
    net.kill(&[3]).unwrap();
    fs::remove_dir_all(net.home(3).data_dir()).unwrap();
    net.start(&[3]).unwrap();
    keeps_up(&net, &net.node(3).unwrap());
    sandbox.ok("key register --home net/node3 --scheme ml-dsa-65");
    votes(3);
    wave(1);
    sandbox.ok("localnet migrate --dir net --suite lattice");
    wave(2);

    // A newcomer reads from its approval on.
    let join =
        "join --home elm --operator elm --weight 1 --genesis net/genesis.json --out elm.json";
    sandbox.ok(&format!("{join} --node {}", api(&net, 0)));
    let keys = confirming(&sandbox, "elm.json");
    let id = sandbox.ok(&format!("schedule propose --home net/node0 --add elm.json {keys}"));
    let id = text(&id, "proposal");
    sandbox.ok(&format!("schedule approve {} --proposal {id} {keys}", homes(0..4)));
    new_home(&sandbox, "elm", &peers(&net), &format!("--node {}", api(&net, 0)));
    let (_, elm) = start_home(&sandbox, &net, "elm");
    activation(&sandbox, &net, &id);
    until("the newcomer votes", || status(&elm).is_some_and(|it| it.voting));
    traffic.finish();

    enact(&sandbox, &net, "--remove 4");
    is_shut_out(&sandbox, &net, &elm);
    let audit =
        format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 2));
    assert_eq!(
        sandbox.ok(&format!("{audit} --as net/reader"))["eras"].as_array().unwrap().len(),
        3
    );
    assert_eq!(sandbox.run(&format!("{audit} --as elm")).0, 1);
}

#[test]
fn a_laggard_past_its_window_is_told_to_ask_another_node_and_so_gets_back_in() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(4)));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    let id = pass(&sandbox, 0..3, "--suite hybrid --min-ready 0.67 --late-key-epochs 1");
    activation(&sandbox, &net, &id);
    is_shut_out(&sandbox, &net, &net.node(3).unwrap());

    let replace = "key replace --home net/node3 --out new.json";
    let advice = sandbox.fails("catching_up", replace);
    assert!(advice.contains("with `--node` and the URL of another validator's node"), "{advice}");

    let other = format!("--node {}", api(&net, 0));
    let keys = text(&sandbox.ok(&format!("{replace} {other}")), "keys");
    fs::write(sandbox.path("grants.csv"), format!("holder,old_keys,new_keys\n3,,{keys}\n"))
        .unwrap();
    let grant = "--grant-keys grants.csv";
    let id = sandbox.ok(&format!("schedule propose --home net/node0 {grant} --min-ready 0.67"));
    let id = text(&id, "proposal");
    sandbox.ok(&format!("schedule approve {} --proposal {id} {grant}", homes(1..3)));
    activation(&sandbox, &net, &id);
    sandbox.ok(&format!("key claim --home net/node3 {grant} {other}"));
    until("it votes", || reason(&net, 3).is_none());
    // No block commits without its vote.
    net.kill(&[2]).unwrap();
    sandbox.ok("transfer --from test:0 --to test:1 --amount 2");
}

#[test]
fn closing_a_loaded_network_shuts_out_its_followers_until_they_are_let_in() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::ClosesLater, quick(4)));
    let traffic = Traffic::start(&net);
    sandbox.ok("reader new regulator");
    let [(_, stranger), (_, reader)] = ["stranger", "follower"].map(|name| {
        new_home(&sandbox, name, &peers(&net), "");
        let home = Home::new(sandbox.path(name));
        let reader = (name == "follower").then(|| "../regulator".into());
        home.write_config(&Config { reader, ..home.config().unwrap() }).unwrap();
        start_home(&sandbox, &net, name)
    });
    keeps_up(&net, &stranger);

    enact(&sandbox, &net, "--close --add-reader regulator/reader.json");
    is_shut_out(&sandbox, &net, &stranger);
    keeps_up(&net, &reader);
    sandbox.ok(&format!("account show test:1 --node {}", reader.url()));
    sandbox.fails(
        "not_permitted",
        &format!("account show test:1 --as test:2 --node {}", reader.url()),
    );

    sandbox.ok("key certify stranger");
    sandbox.ok("key certify stranger/link/certificate.json --home net/node2");
    keeps_up(&net, &stranger);
    sandbox.ok("key rotate --home net/node2 --scheme ed25519 --wait");
    is_shut_out(&sandbox, &net, &stranger);
    enact(&sandbox, &net, "--remove-reader regulator/reader.json");
    is_shut_out(&sandbox, &net, &reader);
    traffic.finish();
}

#[test]
fn a_standby_and_a_node_whose_signer_is_down_go_on_reading() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&closed(quick(4)));
    let signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    let [active, standby] = twins(&sandbox, &net, port);
    // The operator's credential names the signer's own address.
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("net/node0/signer.json")).unwrap();
    let nodes = [&active, &standby].map(|it| it.process.home.config().unwrap().api_url());
    let nodes = nodes.map(|url| Node::new(&url).unwrap());
    block_on(net.up()).unwrap();
    standby.start();
    keeps_up(&net, &nodes[1]);

    succeed(operating(&sandbox, "key register --home net/node0 --scheme ml-dsa-65"));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(1..4)));
    let id = text(&sandbox.ok("schedule propose --home net/node1 --suite hybrid"), "proposal");
    sandbox.ok(&format!("schedule approve {} --proposal {id}", homes(1..4)));
    activation(&sandbox, &net, &id);
    keeps_up(&net, &nodes[1]);
    sandbox.ok("account show test:1 --as net/node0");

    active.process.signal(Signal::KILL).unwrap();
    until("the standby votes", || standby.is(true));
    drop(signer);
    fs::remove_dir_all(active.process.home.data_dir()).unwrap();
    active.start();
    nodes.iter().for_each(|node| keeps_up(&net, node));
}

#[test]
fn each_party_does_its_own_business_with_no_pass_but_its_own() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    enact(&sandbox, &net, "--asset EUR --decimals 2 --issuer test:0");
    for bank in ["alder", "birch", "cedar"] {
        sandbox.ok(&format!("account new {bank}"));
        sandbox.ok(&format!("account open {bank} --from test:0 --amount 1000"));
    }
    let birch = text(&sandbox.ok("account show birch"), "id");
    let pay = format!("transfer --from alder --to {birch} --amount 5 --reference first");
    let paid = text(&sandbox.ok(&pay), "id");
    assert_eq!(text(&sandbox.ok(&pay), "id"), paid);
    sandbox.ok(&format!("receipt get {paid} --as birch"));
    sandbox.fails("not_permitted", &format!("receipt get {paid} --as cedar"));
    sandbox.fails("not_permitted", &format!("receipt get {paid}"));
    sandbox.fails("not_permitted", &format!("account show {birch}"));
    sandbox.fails("not_permitted", "account statement birch --as alder");
    sandbox.fails("not_permitted", "account supply --as alder");
    fs::write(sandbox.path("day.csv"), format!("reference,to,amount\nsecond,{birch},7\n")).unwrap();
    for _ in 0..2 {
        sandbox.ok("pay day.csv --from alder");
    }
    for words in [
        "light",
        "checkpoint take --min-nodes 1 --out now.checkpoint",
        "account supply --as net/reader",
    ] {
        sandbox.ok(words);
    }
    sandbox.ok(&format!("schedule show --node {}", api(&net, 0)));

    // The receiver of a hold finds its end in its own statement, also when it answers again.
    for (verdict, state) in [("accept", "accepted"), ("decline", "declined")] {
        let held =
            format!("transfer --from alder --to {birch} --amount 9 --hold 60 --reference {state}");
        let id = text(&sandbox.ok(&held), "id");
        for _ in 0..2 {
            sandbox.ok(&format!("hold {verdict} {id} --from birch"));
        }
        for party in ["alder", "birch"] {
            assert_eq!(sandbox.ok(&format!("hold show {id} --as {party}"))["state"], state);
        }
        sandbox.fails("not_permitted", &format!("hold show {id} --as cedar"));
    }

    // One holder reads a joint account, and a draft is paid where no keys are.
    sandbox.ok("account new board --threshold 2 --holder alder birch");
    sandbox.ok("account open board --from alder --amount 50 --as alder --as birch");
    sandbox.ok("account show board --as birch");
    sandbox.fails("not_permitted", "account show board --as cedar");
    sandbox.ok(&format!("pass new --as alder --joint board --node {} --out pass", api(&net, 0)));
    sandbox.ok("payment draft day.csv --from board --out draft --as pass");
    sandbox.ok("payment sign draft --from alder --out one");
    sandbox.ok("payment sign one --from birch --out both");
    sandbox.ok("payment submit both --as pass");

    sandbox.ok(&format!("pass new --as cedar --node {} --out old", api(&net, 0)));
    sandbox.ok("account rekey cedar --suite lattice --without-backup");
    sandbox.fails("not_permitted", "account show cedar --as old");
    sandbox.ok("account lock cedar --from test:0");
    sandbox.fails("frozen", "transfer --from cedar --to birch --amount 1 --reference locked");
    let row = sandbox.ok("account replace cedar");
    let row = ["holder", "old_keys", "new_keys"].map(|it| text(&row, it)).join(",");
    fs::write(sandbox.path("grants.csv"), format!("holder,old_keys,new_keys\n{row}\n")).unwrap();
    let id = sandbox.ok("schedule propose --home net/node0 --grant-keys grants.csv");
    activation(&sandbox, &net, &text(&id, "proposal"));
    sandbox.ok("account claim cedar --grant-keys grants.csv");
    sandbox.ok("transfer --from cedar --to birch --amount 1 --reference unlocked");
    assert_eq!(sandbox.ok("account show birch")["balance"], "1029");
}

#[test]
#[ignore = "needs openssl"]
fn a_node_serves_tls_itself_and_takes_passes_for_its_certificates_names() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&closed(quick(1)));
    shell(
        &sandbox,
        "cd net/node0; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
         -subj /CN=node -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:0.0.0.0 \
         -keyout tls.key -out tls.pem",
    );
    let (home, [tls_certificate, tls_key]) =
        (net.home(0), ["tls.pem", "tls.key"].map(|it| Some(it.into())));
    home.write_config(&Config { tls_certificate, tls_key, ..home.config().unwrap() }).unwrap();
    net.start(&[0]).unwrap();
    // That address reaches this machine, but is not known to be loopback.
    let url = api(&net, 0).replace("http://127.0.0.1", "https://0.0.0.0");
    let mut pay =
        sandbox.keyturn(&format!("transfer --from test:0 --to test:1 --amount 1 --node {url}"));
    pay.env("SSL_CERT_FILE", "net/node0/tls.pem").env("NO_PROXY", "*");
    until("it is paid", || pay.output().unwrap().status.success());
}
