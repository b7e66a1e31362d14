//! A node says that it can work exactly if a payment settles while the quorum needs it.

use std::fs;

use keyturn::localnet::{Init, Localnet, free_ports};
use serde_json::Value;

use crate::closure::{observed, scrape};
use crate::operators::{get, pass};
use crate::signer::succeed;
use crate::support::{BINARY, Sandbox, ask, quick, reason, until, wait_blocks};
use crate::wallets::sent_record::prune;

fn shown(sandbox: &Sandbox, words: &str) -> String {
    let mut command = sandbox.command(BINARY);
    command.args(words.split(' '));
    succeed(command)
}

struct Trial {
    net: Localnet,
    sandbox: Sandbox,
}

impl Trial {
    /// Each of these validators is needed.
    fn of(init: &Init) -> Self {
        let sandbox = Sandbox::new();
        let trial = Self { net: sandbox.voting_network(init), sandbox };
        trial.works("before");
        trial
    }

    fn pays(&self, reference: &str, seconds: u32) -> bool {
        let payment = format!("--from test:0 --to test:1 --amount 5 --reference {reference}");
        let words = format!("transfer --network net/network.json {payment} --timeout {seconds}");
        self.sandbox.run(&words).0 == 0
    }

    /// How the node `at` counts validator 0 among the missing.
    fn absence(&self, at: usize) -> Option<Value> {
        let missing = get(&self.net, at, "/v1/network")["missing"].as_array().unwrap().clone();
        missing.into_iter().find(|it| it["validator"] == 0).map(|it| it["reason"].clone())
    }

    fn is_ready(&self) -> bool {
        ask(async { Ok(self.net.node(0)?.ready().await?) }).is_ok()
    }

    fn works(&self, reference: &str) {
        until("it says that it works", || {
            self.is_ready() && reason(&self.net, 0).is_none() && self.absence(0).is_none()
        });
        assert!(self.pays(reference, 60));
    }

    fn is_hindered(&self, cause: &str, absence: &str) {
        until(cause, || reason(&self.net, 0).is_some_and(|it| it.contains(cause)));
        assert_eq!(self.absence(0), Some(absence.into()));
        until("it is not ready", || !self.is_ready());
        assert!(!self.pays("meanwhile", 2));
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.sandbox.path(from), self.sandbox.path(to)).unwrap();
    }
}

#[test]
fn a_node_without_the_log_of_references_is_missing() {
    let init = Init { window_blocks: Some(40), body_blocks: Some(40), ..quick(1) };
    let trial = Trial::of(&init);
    prune(&trial.sandbox, &trial.net);
    trial.net.down().unwrap();
    trial.rename("net/node0/data/references", "aside");
    trial.net.start(&[0]).unwrap();
    trial.is_hindered("the log of references", "behind");
}

#[test]
fn a_node_without_its_keys_is_missing_and_names_them_after_a_restart() {
    let trial = Trial::of(&quick(2));
    trial.rename("net/node0/keys", "aside");
    trial.is_hindered("missing key", "no_key");

    trial.net.down().unwrap();
    trial.net.start(&[0, 1]).unwrap();
    trial.is_hindered("missing key", "no_key");
    until("it sees the halt", || get(&trial.net, 0, "/v1/status")["halted"] == true);
    assert_eq!(trial.sandbox.ok("key list --home net/node0")["missing"][0]["scheme"], "ed25519");
    trial.sandbox.ok(&format!("schedule show --node {}", trial.net.node(0).unwrap().url()));

    trial.rename("aside", "net/node0/keys");
    trial.works("after");
}

#[test]
fn a_node_that_is_held_back_is_missing() {
    let trial = Trial::of(&quick(2));
    trial.net.stop(&[0]).unwrap();
    trial.rename("net/node0/data/signing.record", "aside");
    trial.net.start(&[0]).unwrap();
    trial.is_hindered("held back", "held_back");
    until("its peer knows", || trial.absence(1) == Some("held_back".into()));
    trial.sandbox.ok("resume --home net/node0");
    trial.works("after");
}

#[test]
fn nodes_that_wait_for_a_quorum_are_no_part_of_what_is_short() {
    let trial = Trial::of(&quick(3));
    let Trial { net, sandbox } = &trial;
    sandbox.ok("key rotate --home net/node2 --scheme ed25519 --wait");
    sandbox.ok("key retire --home net/node2 --scheme ed25519");
    wait_blocks(net, 0, 3);
    net.stop(&[2]).unwrap();
    until("the halt", || get(net, 0, "/v1/status")["halted"] == true);
    assert_eq!(sandbox.ok("account statement test:5 --to 2")["through"], 2);
    net.down().unwrap();
    net.start(&[0, 1]).unwrap();
    trial.is_hindered("once a quorum is up", "restarting");
    until("status says what is short", || {
        shown(sandbox, "status --home net/node0")
            .contains("2 more start with a quorum, which is 1 short")
    });

    trial.rename("net/node2/keys", "keys");
    let known = format!("--genesis net/genesis.json --node {}", net.node(0).unwrap().url());
    assert_eq!(sandbox.ok(&format!("init --home . {known}"))["validator"], 2);
    trial.rename("keys", "net/node2/keys");
    net.start(&[2]).unwrap();
    trial.works("after");
}

#[test]
fn status_answers_at_the_public_address_of_a_node_that_has_another_for_its_operator() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    let mut config = net.home(0).config().unwrap();
    config.admin = Some(([127, 0, 0, 1], free_ports(1).unwrap()).into());
    net.home(0).write_config(&config).unwrap();
    net.start(&[0]).unwrap();
    let words = format!("status --node http://{}", config.api);
    until("it commits", || sandbox.run(&words).1["node"]["height"].as_u64() > Some(0));
    let shown = shown(&sandbox, &words);
    assert!(shown.contains("is validator 0") && !shown.contains("Weight"), "{shown}");
}

#[test]
fn a_validator_that_is_about_to_leave_lacks_no_key() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&Init { epoch_blocks: Some(7200), ..quick(5) });
    pass(&sandbox, 0..4, "--remove 4");
    until("it sees the proposal", || get(&net, 4, "/v1/schedule")["pending"].is_object());
    let metrics = scrape(&observed(&net, 4)).unwrap();
    assert!(metrics.contains("\nkeyturn_pending_unregistered 0"));
    assert!(metrics.contains("\nkeyturn_start_time_seconds 1"));
}
