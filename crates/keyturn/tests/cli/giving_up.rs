//! Nodes that have verified headers whose blocks are gone.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_crypto::Suite;

use crate::support::{Sandbox, ask, height, quick, reason, until, wait_blocks};

fn await_held_back(net: &Localnet) {
    let is_held = |node| reason(net, node).is_some_and(|it| it.starts_with("held back"));
    until("all are held back", || net.all().into_iter().all(is_held));
}

#[test]
fn nodes_are_resumed_below_their_headers_only_once_those_are_given_up() {
    lose_an_epoch_and_give_up(false);
}

#[test]
fn a_handover_is_given_up_with_its_block() {
    lose_an_epoch_and_give_up(true);
}

fn lose_an_epoch_and_give_up(migrates: bool) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    let pay = |reference| {
        sandbox
            .ok(&format!("transfer --from test:0 --to test:1 --amount 5 --reference {reference}"))
    };
    let kept = pay("KEPT")["height"].as_u64().unwrap();
    let cut = kept / 10 * 10 + 9;
    until("its epoch is over", || height(&net, 0).min(height(&net, 1)) > cut);
    let lost_epoch = pay("UNDONE")["height"].as_u64().unwrap() / 10 + 1;
    if migrates {
        block_on(net.migrate(Suite::HYBRID, Default::default())).unwrap();
    }
    until("that epoch is over", || height(&net, 0).min(height(&net, 1)) > 10 * lost_epoch + 10);
    net.kill(&[0, 1]).unwrap();
    for data in net.all().into_iter().map(|node| net.home(node).data_dir()) {
        let bodies = format!("bodies/{lost_epoch:012}.bodies");
        // A record that is kept has votes of the blocks that are given up.
        let record = (!migrates).then_some("signing.record");
        for name in [&bodies, "synced.mark"].into_iter().chain(record) {
            fs::remove_file(data.join(name)).unwrap();
        }
        let states = ["snapshots", "increments"].map(|name| fs::read_dir(data.join(name)).unwrap());
        let later = states.into_iter().flatten().map(|entry| entry.unwrap().path());
        later
            .filter(|path| !path.ends_with("000000000000.snapshots"))
            .for_each(|path| fs::remove_file(path).unwrap());
    }
    net.start(&[0, 1]).unwrap();
    until("the status tells of them", || {
        let said = sandbox.command("keyturn").args(["status", "--home", "net/node0"]).output();
        String::from_utf8(said.unwrap().stdout).unwrap().contains("cannot be resumed")
    });
    until("it has replayed what it holds", || height(&net, 0) == 10 * lost_epoch - 1);
    let last = ask(async { Ok(net.node(0)?.status().await?) }).unwrap();
    // A node that knows of a later committee does not even offer to be resumed.
    if !migrates {
        await_held_back(&net);
        for at in [String::new(), format!("--at {}:{}", last.height, last.hash)] {
            let refusal = sandbox.fails("refused", &format!("resume --home net/node0 {at}"));
            assert!(refusal.contains(&format!("blocks up to {}", last.headers)), "{refusal}");
        }
    }

    net.down().unwrap();
    let beyond = format!("node --home net/node0 --give-up-above {}", last.headers);
    assert!(sandbox.fails("bad_input", &beyond).ends_with(&format!("is {}", last.height)));
    for node in [0, 1, 1] {
        sandbox.ok(&format!("node --home net/node{node} --give-up-above {cut}"));
    }
    net.start(&[0, 1]).unwrap();
    await_held_back(&net);
    assert_eq!([0, 1].map(|node| height(&net, node)), [cut; 2]);
    let hash = ask(async { Ok(net.node(0)?.status().await?) }).unwrap().hash;
    for node in net.all() {
        sandbox.ok(&format!("resume --home net/node{node} --at {cut}:{hash}"));
    }
    until("the old heights are passed", || height(&net, 0) > last.headers.0 + 10);
    net.kill(&[0, 1]).unwrap();
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 2);

    sandbox.forget_anchors();
    let _ = fs::remove_file(sandbox.path("net/genesis.checkpoint"));
    assert_eq!(pay("KEPT")["height"], kept);
    assert!(pay("UNDONE")["height"].as_u64() > Some(last.headers.0));
    let url = &net.network.validators[0].api;
    sandbox.ok(&format!("audit --genesis net/genesis.json --node {url} --depth transfers"));
}
