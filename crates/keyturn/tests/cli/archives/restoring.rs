//! `restore` takes all that a node keeps of a true history, and nothing of another.

use std::fs;

use super::*;
use crate::history::copy;
use crate::support::{height, start_until_voting};

fn export(sandbox: &Sandbox, net: &Localnet, options: &str) {
    sandbox.ok(&format!("export --node {} --archive {options}", net.node(0).unwrap().url()));
}

#[test]
fn a_history_against_the_anchor_is_refused_before_anything_is_kept() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 10);
    export(&sandbox, &net, "short");
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    start_until_voting(&net);
    let moved = sandbox.ok("localnet migrate --dir net --suite hybrid")["activation_height"].take();
    let moved = moved.as_u64().unwrap();
    wait_blocks(&net, 0, 12);
    export(&sandbox, &net, &format!("true --to {}", moved - 1));
    net.down().unwrap();
    fs::rename(sandbox.path("net/node0"), sandbox.path("wiped")).unwrap();
    fs::remove_dir_all(sandbox.path("wiped/data")).unwrap();

    // The classical keys go on from the old copy.
    fs::rename(sandbox.path("old"), sandbox.path("net/node0")).unwrap();
    net.start(&[0]).unwrap();
    sandbox.forget_anchors();
    until("the other history is longer", || height(&net, 0) > moved + 10);
    export(&sandbox, &net, "forged");
    for (archive, words) in [("forged", "another history"), ("short", "before this node's anchor")]
    {
        let error =
            sandbox.fails("bad_input", &format!("restore --home wiped --archive {archive}"));
        assert!(error.contains(words) && !error.contains("remove"), "{error}");
    }
    // This export ends before a handover, so its last epoch is left to peers.
    assert_eq!(sandbox.ok("restore --home wiped --archive true")["height"], moved - 11);
}

#[test]
fn a_node_with_a_fresh_checkpoint_gets_all_the_bodies_and_certificates_that_it_keeps() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..pruning(1, directory(&sandbox)) });
    let (node, paid) = (net.node(0).unwrap(), sandbox.ok(&format!("{PAY} rent")));
    wait_blocks(&net, 0, 30);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, height_of(&paid) + 20);
    net.stop(&[0]).unwrap();
    copy(&sandbox, "history", "copy");
    net.start(&[0]).unwrap();
    wait_blocks(&net, 0, 12);
    let now = status(&node).unwrap();

    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let home = Home::new(sandbox.path("new"));
    let mut config = home.config().unwrap();
    config.checkpoint = Some(keyturn_chain::Checkpoint { height: now.height, hash: now.hash });
    config.retention.keep_certificates = true;
    home.write_config(&config).unwrap();
    let restored = sandbox.ok("restore --home new --archive copy");
    assert!(
        restored["bodies_from"] == 1
            && home.data_dir().join("certificates/000000000000.certificates").exists()
    );
    let (_, new) = start_home(&sandbox, &net, "new");
    await_status(&new, "it is whole", |now| now.caught_up && now.earliest.headers == Height(1));
    let audit = format!("audit --genesis net/genesis.json --node {} --depth all", new.url());
    sandbox.ok(&format!("{audit} --to {}", restored["height"]));
}
