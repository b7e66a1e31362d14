//! The client through a proxy, and with a password in a node's URL.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::free_ports;
use keyturn_api::Status;
use keyturn_node::Config;

use crate::paying::write_payments;
use crate::programs::nginx;
use crate::relay::{Fault, Relay};
use crate::support::{BINARY, Sandbox, quick};

#[test]
#[ignore = "needs nginx"]
fn every_command_works_through_the_defaults_of_nginx() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    let (port, api) = (free_ports(1).unwrap(), &net.network.validators[0].api);
    let api_urls = vec![format!("http://127.0.0.1:{port}"), api.clone()];
    net.home(0).write_config(&Config { api_urls, ..net.home(0).config().unwrap() }).unwrap();
    block_on(net.up()).unwrap();
    let site = format!(
        "server {{ listen 127.0.0.1:{port};
             auth_basic node; auth_basic_user_file users; location / {{ proxy_pass {api}; }} }}"
    );
    fs::write(sandbox.path("users"), "bank:{PLAIN}s3cret\n").unwrap();
    let _nginx = nginx(&sandbox.path(""), &site, port);

    // These many lattice signatures are more than nginx takes in one request.
    write_payments(&sandbox, 700);
    sandbox.ok("account new bank --suite lattice");
    for command in [
        "account open bank --from test:0 --amount 1000 --receipt opened",
        "pay day.csv --from bank",
        "account statement bank",
        "light --follow 2",
        "checkpoint take --min-nodes 1",
    ] {
        let answer = sandbox.ok(&format!("{command} --node http://bank:s3cret@127.0.0.1:{port}"));
        assert!(!answer.to_string().contains("s3cret"), "{answer}");
    }
    let refusal = sandbox.fails("unauthorized", &format!("light --node http://127.0.0.1:{port}"));
    assert!(refusal.contains("401") && refusal.contains("password"), "{refusal}");
}

#[test]
fn a_password_in_a_url_is_never_printed() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let live = net.network.validators[0].api.replace("//", "//bank:s3cret@");
    let dead = format!("http://bank:s3cret@127.0.0.1:{}", free_ports(1).unwrap());
    let mistyped =
        ["s3cret,x", "x,s3cret", "12/s3cret", "s3cret?x"].map(|it| live.replace("s3cret", it));
    for url in [format!("{live},{dead}"), dead.clone(), live.replace("http", "htp")]
        .iter()
        .chain(&mistyped)
    {
        for words in [
            "light --json".to_owned(),
            "checkpoint take --min-nodes 1 --json".to_owned(),
            "account show test:0".to_owned(),
            "light --help".to_owned(),
            "status --help".to_owned(),
            "status --timeout 0.2".to_owned(),
            format!("light {url}"),
            format!("account show {url}"),
            format!("schedule show --timeout 0.2 --node {url}"),
        ] {
            let mut command = sandbox.command(BINARY);
            command.env("KEYTURN_NETWORK", "net/network.json").env("KEYTURN_NODES", url);
            let output = command.args(words.split(' ')).output().unwrap();
            let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(!printed.is_empty() && !printed.contains("s3cret"), "{words}: {printed}");
        }
    }
}

#[test]
fn a_nodes_words_cannot_steer_the_terminal() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let steer = Fault::json(|status: &mut Status| status.reason = Some("\u{1b}[2Jsettled".into()));
    let relay = Relay::new(&net.network.validators[0].api, "/v1/status", steer);
    let output = sandbox.command(BINARY).args(["status", "--node", &relay.url]).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(printed.contains("\u{fffd}[2Jsettled"), "{printed}");
}
