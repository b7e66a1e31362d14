//! Proposals on a running network.

use keyturn::localnet::Localnet;
use serde_json::json;

use crate::operators::{Traffic, activation, api, get, homes, pass, postponed};
use crate::support::{Sandbox, height, quick, until, wait_blocks};

const HYBRID: &str = "ed25519+ml-dsa-65";

fn assert_switched_at(net: &Localnet, activation: u64) {
    for index in net.all() {
        until("every node follows", || height(net, index) > activation);
        let suite = |height| get(net, index, &format!("/v1/blocks/{height}"))["suite"].take();
        assert_eq!(
            [activation - 1, activation, activation + 1].map(suite),
            ["ed25519", HYBRID, HYBRID]
        );
        let eras = json!([
            {"from_height": 0, "suite": "ed25519"},
            {"from_height": activation, "suite": HYBRID},
        ]);
        assert_eq!(get(net, index, "/v1/schedule")["eras"], eras);
    }
}

#[test]
fn an_activation_waits_for_enough_keys_and_laggards_return_with_no_restart() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(10));
    let processes = || net.all().into_iter().map(|index| net.home(index).running_node().unwrap());
    let (traffic, first_processes) = (Traffic::start(&net), processes().collect::<Vec<_>>());
    let register =
        |indexes| sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(indexes)));
    let cancel =
        |id: &str| sandbox.ok(&format!("schedule cancel {} --proposal {id}", homes(0..10)));
    let refusal = |suite| {
        sandbox.fails("refused", &format!("schedule propose --home net/node0 --suite {suite}"))
    };
    assert!(refusal("lattice").contains("adds one scheme or drops one"));

    register(0..6);
    let id = pass(&sandbox, 0..10, "--suite hybrid --min-ready 0.67");
    assert_eq!(postponed(&sandbox, &net, 6)["not_ready"].as_array().unwrap().len(), 4);
    cancel(&id);

    register(0..7);
    let id = pass(&sandbox, 0..10, "--suite hybrid");
    assert_eq!(postponed(&sandbox, &net, 7)["state"], "postponed");
    cancel(&id);
    cancel(&id);

    // The default gives the laggards only 24 s here, which a busy machine can use up.
    let id = pass(&sandbox, 0..10, "--suite hybrid --min-ready 0.67 --late-key-epochs 600");
    assert_switched_at(&net, activation(&sandbox, &net, &id));
    sandbox.ok(&format!("schedule approve {} --proposal {id}", homes(0..10)));
    for index in 7..10 {
        let status = get(&net, index, "/v1/status");
        assert_eq!(status["voting"], false);
        assert!(status["reason"].as_str().unwrap().contains("ml-dsa-65"), "{status}");
    }

    register(7..10);
    until("the laggards vote", || {
        (7..10).all(|index| get(&net, index, "/v1/status")["voting"] == true)
    });
    assert!(processes().eq(first_processes));
    assert!(refusal("classical").contains("strength never falls"));
    traffic.finish();

    // With three others gone, no block commits without every laggard's vote.
    net.kill(&[4, 5, 6]).unwrap();
    wait_blocks(&net, 0, 5);
    let audit =
        format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 9));
    assert_eq!(sandbox.ok(&audit)["eras"].as_array().unwrap().len(), 2);
}

#[test]
fn a_bad_proposal_is_refused_with_its_cause() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    until("an epoch has passed", || height(&net, 0) > 10);
    for (options, code, cause) in [
        ("--suite hybrid --at 1000005", "refused", "not the start of an epoch"),
        ("--suite hybrid --at 10", "refused", "has passed"),
        ("--suite hybrid --at 1000000 --deadline 999990", "refused", "deadline"),
        ("--suite hybrid --min-ready 0.66", "refused", "from 0.67 to 1"),
        ("--suite hybrid --min-ready 90", "usage", "a fraction from 0 to 1"),
        ("--suite classical", "refused", "changes nothing"),
        ("--suite rsa", "usage", "unknown signature scheme"),
        ("--suite hybrid --remove 0", "usage", "one action"),
        ("--protocol-version 33", "usage", "this build knows protocol versions 1 to"),
        ("--late-key-epochs 3", "usage", "--suite"),
        ("--suite hybrid --block-ms 50", "usage", "one action"),
        ("--reweigh 0=3", "refused", "less than a third"),
        ("--remove 0", "refused", "total weight to under 4"),
        ("--reweigh 7=1", "refused", "not in the committee"),
        ("--add net/genesis.json", "bad_input", "not a descriptor"),
    ] {
        let message = sandbox.fails(code, &format!("schedule propose --home net/node0 {options}"));
        assert!(message.contains(cause), "{options}: {message}");
    }
    let unknown = format!("schedule approve --home net/node0 --proposal {}", "ab".repeat(32));
    assert!(sandbox.fails("refused", &unknown).contains("no proposal"));
}

#[test]
fn commands_that_race_for_one_sequence_number_all_get_through() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    std::thread::scope(|scope| {
        for words in [
            "key register --scheme ml-dsa-65",
            "key rotate --scheme ed25519 --wait",
            "schedule propose --suite hybrid",
        ] {
            let sandbox = &sandbox;
            scope.spawn(move || sandbox.ok(&format!("{words} --home net/node0")));
        }
    });
    until("hybrid activates", || get(&net, 0, "/v1/status")["suite"] == HYBRID);
    assert_eq!(get(&net, 0, "/v1/schedule")["past"].as_array().unwrap().len(), 1);
}

#[test]
fn migrate_gets_past_a_dead_node_once_its_terms_allow_for_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    net.kill(&[3]).unwrap();
    let stuck = pass(&sandbox, 0..3, "--suite hybrid");
    sandbox.ok("localnet migrate --dir net --suite hybrid --min-ready 0.7");
    let past = get(&net, 0, "/v1/schedule")["past"].take();
    assert_eq!((&past[0]["proposal"], &past[0]["ending"]), (&json!(stuck), &json!("cancelled")));

    net.start(&[3]).unwrap();
    until("it votes with its new key", || get(&net, 3, "/v1/status")["voting"] == true);
}

#[test]
fn operators_see_the_gate_before_they_propose_and_what_they_approve() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let check = |options| sandbox.run(&format!("schedule check --node {} {options}", api(&net, 0)));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    until("all three are seen to vote", || check("--suite hybrid --min-ready 0.75").0 == 0);
    let (status, gate) = check("--suite hybrid");
    assert_eq!((status, &gate["would_pass"]), (1, &json!(false)));
    let [late] = &gate["not_ready"].as_array().unwrap()[..] else { panic!("{gate}") };
    assert_eq!(
        (&late["validator"], &late["reason"]),
        (&json!(3), &json!("no ml-dsa-65 key is registered"))
    );
    assert_eq!(check("--suite lattice").1["error"]["code"], "refused");

    pass(&sandbox, 0..4, "--suite hybrid");
    let second = sandbox.ok("schedule propose --home net/node1 --max-accounts 500 --at 1000000");
    let id = second["proposal"].as_str().unwrap_or_default();
    let approved = sandbox.ok(&format!("schedule approve {} --proposal {id}", homes(0..3)));
    assert_eq!(approved["action"], "limit the accounts to 500");
    let shown =
        sandbox.command("keyturn").args(["schedule", "show", "--node", api(&net, 0)]).output();
    let shown = String::from_utf8(shown.unwrap().stdout).unwrap();
    assert!(shown.contains("waits for   the pending proposal to be cancelled"), "{shown}");
}

#[test]
fn a_late_key_that_the_node_cannot_open_fails_the_wait() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..3)));
    activation(&sandbox, &net, &pass(&sandbox, 0..4, "--suite hybrid --min-ready 0.7"));
    let mut register = sandbox.keyturn("key register --home net/node3 --scheme ml-dsa-65 --wait");
    let output = register.env("KEYTURN_PASSPHRASE", "unknown to the node").output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success() && said.contains("the same passphrase"), "{said}");
}
