//! After a classical break: whoever has every validator's first key runs a whole other network from
//! the same genesis, and migrates it to lattice keys of its own.

use std::fs;
use std::net::SocketAddr;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet, free_ports};
use keyturn_chain::{Checkpoint, Header, Height};
use keyturn_crypto::Suite;
use keyturn_node::Config;

use crate::support::{BINARY, Sandbox, height, quick, until, wait_blocks};

const PAY: &str = "transfer --from test:0 --to test:1";

/// Two running networks of one validator, with the same genesis and classical key.
fn fork(sandbox: &Sandbox) -> [Localnet; 2] {
    let honest =
        Localnet::init(&sandbox.path("net"), &Init { keep_certificates: true, ..quick(1) })
            .unwrap();
    sandbox.snapshot("net", "forged");
    let honest = honest.with_binary(BINARY);
    block_on(honest.up()).unwrap();

    let mut forged = Localnet::open(&sandbox.path("forged")).unwrap().with_binary(BINARY);
    let port = free_ports(2).unwrap();
    let [p2p, api] = [port, port + 1].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let config = Config { p2p, api, ..forged.home(0).config().unwrap() };
    forged.home(0).write_config(&config).unwrap();
    forged.network.validators[0].api = config.api_url();
    forged.network.write(&forged.dir).unwrap();
    block_on(forged.up()).unwrap();
    [honest, forged]
}

async fn first_header(net: &Localnet) -> anyhow::Result<Header> {
    Ok(net.node(0)?.block(Height(1)).await?.header.unwrap().0)
}

fn migrate(net: &Localnet) {
    for suite in [Suite::HYBRID, Suite::LATTICE] {
        block_on(net.migrate(suite, Default::default())).unwrap();
    }
}

#[test]
fn a_forged_history_with_its_own_migration_fools_only_unanchored_verifiers() {
    let sandbox = Sandbox::new();
    let [honest, forged] = fork(&sandbox);
    let [good, bad] =
        [&honest, &forged].map(|net| format!("--node {}", net.network.validators[0].api));
    let classical = Checkpoint::of(&block_on(first_header(&honest)).unwrap());
    sandbox.ok(&format!("{PAY} --amount 1 --receipt true-old {good}"));
    sandbox.ok(&format!("{PAY} --amount 999 --receipt false-old {bad}"));
    std::thread::scope(|scope| {
        scope.spawn(|| migrate(&honest));
        migrate(&forged);
    });
    let taken = sandbox.ok(&format!("checkpoint take --min-nodes 1 --out anchor {good}"));
    let (anchor, anchor_height) =
        (taken["checkpoint"].as_str().unwrap(), taken["height"].as_u64().unwrap());
    assert_eq!(taken["post_quantum"], true);
    until("the forgery passes the checkpoint", || height(&forged, 0) > anchor_height);
    sandbox.ok(&format!("{PAY} --amount 1 --receipt true-new {good}"));

    // A client that has run before refuses the forgery with no checkpoint, and is not stopped by it.
    let true_balance = sandbox.ok(&format!("account show test:1 {good}"))["balance"].take();
    for command in ["light", "account show test:1", "account statement test:1"] {
        let (status, refusal) = sandbox.run(&format!("{command} {bad}"));
        let message = refusal["error"]["message"].as_str().unwrap();
        assert!(status == 1 && message.contains(".anchor"), "{message}");
        assert_eq!(sandbox.ok(&format!("{command} {bad} {good}"))["anchored"], false);
    }
    assert_eq!(sandbox.ok(&format!("account show test:1 {bad} {good}"))["balance"], true_balance);
    // Nor does an older, classical checkpoint make it forget.
    let shared = format!("light --checkpoint {classical}");
    assert_eq!(sandbox.run(&format!("{shared} {bad}")).0, 1);
    sandbox.ok(&format!("{shared} {bad} {good}"));

    sandbox.forget_anchors();
    sandbox.ok(&format!("{PAY} --amount 999 --receipt false-new {bad}"));

    let audit = "audit --genesis net/genesis.json --depth certificates";
    for fooled in [
        &format!("{audit} {bad}"),
        &format!("light {bad}"),
        "receipt verify false-old",
        "receipt verify false-new",
    ] {
        assert_eq!(sandbox.ok(fooled)["anchored"], false, "{fooled}");
    }
    assert_eq!(sandbox.ok(&format!("light {bad}"))["suite"], "ml-dsa-65");
    // Its first contact was the forger, so the true checkpoint contradicts what it remembers.
    let (status, refusal) = sandbox.run(&format!("light {good} --checkpoint {anchor}"));
    assert!(status == 1 && refusal.to_string().contains(".anchor"), "{refusal}");
    sandbox.forget_anchors();

    let (status, report) = sandbox.run(&format!("{audit} {bad} --checkpoint {anchor}"));
    assert_eq!((status, &report["ok"]), (1, &false.into()));
    for command in ["light", "account show test:1", "checkpoint prove --block 1 --out p"] {
        sandbox.fails("bad_answer", &format!("{command} {bad} --checkpoint {anchor}"));
    }
    for (receipt, cause) in [("false-old", "only a hash path"), ("false-new", "another history")] {
        let refusal =
            sandbox.fails("invalid", &format!("receipt verify {receipt} --checkpoint anchor"));
        assert!(refusal.contains(cause), "{refusal}");
    }
    sandbox.fails("invalid", "checkpoint prove --receipt false-old --out p --checkpoint anchor");

    // The true history passes, and a forger among the nodes costs nothing.
    for command in [
        &format!("{audit} {good} --checkpoint {anchor}"),
        &format!("light {bad} {good} --checkpoint {anchor}"),
        &format!(
            "checkpoint prove --receipt true-old --out renewed {bad} {good} --checkpoint {anchor}"
        ),
        &format!("checkpoint verify renewed --checkpoint {anchor}"),
        "receipt verify true-new --checkpoint anchor",
    ] {
        assert_eq!(sandbox.ok(command)["anchored"], true, "{command}");
    }
    sandbox.ok(&format!("{PAY} --amount 1 --receipt short {good} --checkpoint anchor"));
    assert_eq!(
        sandbox.ok(&format!("receipt verify short --checkpoint {anchor}"))["suite"],
        "ml-dsa-65"
    );
    assert!(sandbox.fails("invalid", "receipt verify short").contains("needs a checkpoint"));
    for command in ["light", "checkpoint take"] {
        sandbox.forget_anchors();
        sandbox.fails("nodes_disagree", &format!("{command} {good} {bad}"));
    }
}

#[test]
fn a_fork_is_reported_though_a_later_committee_of_one_side_is_remembered() {
    let sandbox = Sandbox::new();
    let [honest, forged] = fork(&sandbox);
    let [good, bad] =
        [&honest, &forged].map(|net| format!("--node {}", net.network.validators[0].api));
    sandbox.ok(&format!("{PAY} --amount 1 {good}"));
    sandbox.ok("key rotate --scheme ed25519 --home net/node0");
    until("the rotation is remembered", || sandbox.ok(&format!("light {good}"))["committee"] == 1);
    for nodes in [format!("{good} {bad}"), format!("{bad} {good}")] {
        sandbox.fails("nodes_disagree", &format!("light {nodes}"));
    }
}

#[test]
fn a_fork_under_one_committee_is_reported_and_remembered() {
    let sandbox = Sandbox::new();
    let [honest, forged] = fork(&sandbox);
    let [good, bad] =
        [&honest, &forged].map(|net| format!("--node {}", net.network.validators[0].api));
    sandbox.ok(&format!("{PAY} --amount 1 {good}"));
    sandbox.ok(&format!("{PAY} --amount 999 {bad}"));
    sandbox.fails("nodes_disagree", &format!("light {good} {bad}"));

    let remembered = sandbox.ok(&format!("light --state state {good}"))["height"].as_u64().unwrap();
    until("the forgery is longer", || height(&forged, 0) > remembered + 20);
    sandbox.fails("nodes_disagree", &format!("light --state state {bad}"));
    assert!(
        sandbox.ok(&format!("light --state state --follow 2 {good}"))["height"].as_u64()
            > Some(remembered)
    );
    sandbox.fails("too_few_nodes", &format!("checkpoint take {good} {good}"));
}

#[test]
fn a_tip_that_is_the_checkpoint_itself_is_reported_with_its_own_suite() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    block_on(net.migrate(Suite::HYBRID, Default::default())).unwrap();
    let activated = height(&net, 0).max(height(&net, 1));
    until("node 0 is past the activation", || height(&net, 0) >= activated);
    net.kill(&[1]).unwrap();

    until("the chain stands at a checkpoint", || {
        let taken = sandbox.ok("checkpoint take --min-nodes 1 --out anchor");
        let seen = sandbox.ok("light --checkpoint anchor");
        assert_eq!(seen["suite"], "ed25519+ml-dsa-65");
        seen["height"] == taken["height"]
    });
}

#[test]
fn no_changed_or_missing_byte_of_a_proof_goes_unnoticed() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let id = sandbox.ok(&format!("{PAY} --amount 1 --receipt by-certificate"))["id"].take();
    wait_blocks(&net, 0, 25);
    let anchor = sandbox.ok("checkpoint take --min-nodes 1 --out anchor")["checkpoint"].take();
    sandbox.ok(&format!(
        "checkpoint prove --transfer {} --checkpoint anchor --out by-hashes --as test:0",
        id.as_str().unwrap()
    ));

    for (name, checkpoint) in
        [("by-certificate", None), ("by-hashes", serde_json::from_value(anchor).unwrap())]
    {
        let trust = keyturn_chain::Trust::new(&net.genesis().unwrap(), checkpoint).unwrap();
        let verifies = |bytes: &[u8]| {
            keyturn_chain::ProofFile::from_bytes(bytes)
                .is_ok_and(|file| file.verify(&mut trust.clone()).is_ok())
        };
        let bytes = fs::read(sandbox.path(name)).unwrap();
        assert!(verifies(&bytes));
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 1;
            assert!(!verifies(&changed) && !verifies(&bytes[..place]), "byte {place} of {name}");
        }
    }
    let mut later = fs::read(sandbox.path("by-hashes")).unwrap();
    later[8] = 2;
    fs::write(sandbox.path("later"), later).unwrap();
    assert!(
        sandbox.fails("bad_input", "receipt verify later").contains("format version 2 is unknown")
    );
}

#[test]
fn every_tool_refuses_a_forger_once_a_nodes_checkpoint_lies_beside_the_genesis() {
    let sandbox = Sandbox::new();
    let [honest, forged] = fork(&sandbox);
    let [good, bad] =
        [&honest, &forged].map(|net| format!("--node {}", net.network.validators[0].api));
    let written = sandbox.path("net/node0/genesis.checkpoint");
    assert!(!written.exists());
    block_on(honest.migrate(Suite::HYBRID, Default::default())).unwrap();
    until("the node writes its checkpoint", || written.exists());
    let switch = sandbox.ok("light")["eras"][1]["from_height"].as_u64().unwrap();
    until("the forgery passes the checkpoint", || height(&forged, 0) > switch);
    for (receipt, node) in [("true", &good), ("false", &bad)] {
        sandbox.ok(&format!("{PAY} --amount 9 --receipt {receipt} {node}"));
        sandbox.forget_anchors();
    }
    let audit_part = |name: &str, node: &str| {
        let report = sandbox.ok(&format!("audit --genesis net/genesis.json --to {switch} {node}"));
        std::fs::write(sandbox.path(name), report.to_string()).unwrap();
        format!("audit-join --genesis net/genesis.json --to {switch} {name}")
    };
    let join_forged_part = audit_part("forged-part", &bad);

    let published = sandbox.path("net/genesis.checkpoint");
    std::fs::copy(&written, &published).unwrap();
    assert!(sandbox.fails("bad_input", &join_forged_part).contains("without the checkpoint"));
    sandbox.ok(&audit_part("true-part", &good));
    let checkpoint = sandbox.ok("receipt verify true")["checkpoint"].take();
    let checkpoint: Checkpoint = checkpoint.as_str().unwrap().parse().unwrap();
    assert_eq!(checkpoint.height, Height(switch - 1));
    sandbox.fails("invalid", "receipt verify false");
    let join = "join --genesis net/genesis.json --home new --operator o --weight 1 --out o.json";
    for command in ["audit --genesis net/genesis.json", "light", "account show test:1", join] {
        assert_eq!(sandbox.run(&format!("{command} {bad}")).0, 1, "{command}");
        sandbox.ok(&format!("{command} {good}"));
        sandbox.forget_anchors();
    }
    sandbox.ok("init --home follower --genesis net/genesis.json");
    let follower = keyturn_node::Home::new(sandbox.path("follower"));
    assert_eq!(follower.config().unwrap().checkpoint, Some(checkpoint));
    assert_ne!(sandbox.run("light --state net/genesis.checkpoint").0, 0);

    forged.stop(&[0]).unwrap();
    std::fs::copy(&written, sandbox.path("forged/node0/genesis.checkpoint")).unwrap();
    let (status, refusal) = sandbox.run("node --home forged/node0");
    assert!(status == 1 && refusal.to_string().contains("checkpoint"), "{refusal}");

    std::fs::write(&published, "damaged").unwrap();
    assert!(sandbox.fails("bad_input", "receipt verify false").contains("genesis.checkpoint"));
}

#[test]
fn a_named_checkpoint_does_not_hide_the_one_beside_the_genesis() {
    let sandbox = Sandbox::new();
    let [honest, forged] = fork(&sandbox);
    let [good, bad] =
        [&honest, &forged].map(|net| format!("--node {}", net.network.validators[0].api));
    let mut passed = 0;
    let takes = [("early", &forged, &bad), ("true", &honest, &good), ("late", &forged, &bad)];
    for (name, net, node) in takes {
        sandbox.ok(&format!("{PAY} --amount 1 --reference {name} {node}"));
        until("it is above the last checkpoint", || height(net, 0) > passed);
        let taken = sandbox.ok(&format!("checkpoint take --min-nodes 1 --out {name} {node}"));
        passed = taken["height"].as_u64().unwrap();
        sandbox.forget_anchors();
    }
    let genesis = "--genesis net/genesis.json";
    let part = sandbox.ok(&format!("audit {genesis} --to {passed} --checkpoint late {bad}"));
    std::fs::write(sandbox.path("part"), part.to_string()).unwrap();
    sandbox.ok(&format!("light --checkpoint late {bad}"));

    std::fs::copy(sandbox.path("true"), sandbox.path("net/genesis.checkpoint")).unwrap();
    let refuses = |command: String| assert_ne!(sandbox.run(&command).0, 0, "{command}");
    refuses(format!("audit-join {genesis} --to {passed} part"));
    for named in ["--checkpoint late", "--checkpoint early"] {
        for command in ["light", "account show test:1", &format!("audit {genesis}")] {
            refuses(format!("{command} {named} {bad}"));
            sandbox.forget_anchors();
        }
        refuses(format!("join {genesis} --home new --operator o --weight 1 --out o {named} {bad}"));
        refuses(format!("audit-join {genesis} --to {passed} {named} part"));
    }
    sandbox.ok(&format!("export --archive copy {bad}"));
    sandbox.ok(&format!("init --home restored {genesis} --checkpoint early"));
    refuses("restore --home restored --archive copy".to_owned());

    forged.stop(&[0]).unwrap();
    let checkpoint = keyturn_node::Home::new(sandbox.path("restored")).config().unwrap().checkpoint;
    forged
        .home(0)
        .write_config(&Config { checkpoint, ..forged.home(0).config().unwrap() })
        .unwrap();
    std::fs::copy(sandbox.path("true"), sandbox.path("forged/node0/genesis.checkpoint")).unwrap();
    let refusal = sandbox.run("node --home forged/node0").1.to_string();
    assert!(refusal.contains("genesis.checkpoint"), "{refusal}");
}

#[test]
#[should_panic(expected = "the forged receipt passes")]
fn known_limit_a_verifier_with_no_anchor_refuses_a_forgers_receipt() {
    let sandbox = Sandbox::new();
    let [_honest, forged] = fork(&sandbox);
    let node = &forged.network.validators[0].api;
    sandbox.ok(&format!("{PAY} --amount 999 --receipt false --node {node}"));
    sandbox.forget_anchors();
    assert_ne!(sandbox.run("receipt verify false").0, 0, "the forged receipt passes");
}
