//! A node deletes history only once that is safe elsewhere.

use std::fs;

use super::*;
use crate::history::copy;

#[test]
fn a_new_node_archives_the_signatures_and_certificates_that_it_fetches_late() {
    let sandbox = Sandbox::new();
    let net =
        sandbox.network(&Init { keep_certificates: true, window_blocks: Some(40), ..quick(1) });
    wait_blocks(&net, 0, 100);
    load_until_a_snapshot(&sandbox, &net);
    (0..4).for_each(|_| load(&sandbox));
    wait_blocks(&net, 0, 60);
    let tip = status(&net.node(0).unwrap()).unwrap().height;
    let new = follower(&sandbox, &net, "new", |config| {
        config.archive = Some(directory(&sandbox));
        (config.retention.signature_blocks, config.retention.keep_certificates) = (Some(1), true);
        config.retention.archive_is_replicated = true;
    });
    let audit =
        format!("audit --genesis net/genesis.json --archive history --to {tip} --depth all");
    await_status(&new, "all is archived", |now| {
        now.archived >= Some(tip) && now.history_gaps.is_empty() && now.archive_trouble.is_none()
    });
    until("the archive passes", || sandbox.run(&audit).1["ok"] == true);
    assert_eq!(objects::all(&sandbox, "history", "unsigned"), []);
}

#[test]
fn no_export_and_no_older_copy_passes_for_a_nodes_archive() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    let first = await_status(&node, "it has begun", |now| now.archived > Some(Height(10))).height;
    net.stop(&[0]).unwrap();
    copy(&sandbox, "history", "older");
    net.start(&[0]).unwrap();
    await_status(&node, "it has gone on", |now| now.archived > Some(first + 30));
    sandbox.ok(&format!("export --node {} --archive export", node.url()));
    let swap = |out: &str, other: &str| {
        fs::rename(sandbox.path("history"), sandbox.path(out)).unwrap();
        fs::rename(sandbox.path(other), sandbox.path("history")).unwrap();
    };
    for (out, other) in [("own", "export"), ("export", "older")] {
        restart_with(&sandbox, &net, |_| swap(out, other));
        await_status(&node, "it refuses the place", is_troubled("is not the one"));
    }
    load_until_a_snapshot(&sandbox, &net);
    wait_blocks(&net, 0, 60);
    assert_eq!(status(&node).unwrap().earliest.local_bodies, Height(1));

    restart_with(&sandbox, &net, |_| {
        for name in ["archive.id", "data/archive.roots"] {
            fs::remove_file(net.home(0).dir().join(name)).unwrap();
        }
    });
    let last = await_pruning(&node, first + 30).archived.unwrap();
    sandbox.ok(&format!("{AUDIT} --archive history --to {last}"));
}

#[test]
fn an_epoch_with_a_lost_body_stays_on_the_disk_and_holds_up_no_other() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(40), ..quick(1) });
    let node = observed(&net, 0);
    let paid = (0..).map(|count| sandbox.ok(&format!("{PAY} rent-{count}")));
    let paid = paid
        .into_iter()
        .find(|it| height_of(it).0 > 10 && !height_of(it).0.is_multiple_of(10))
        .unwrap();
    let bodies = |epoch: u64| net.home(0).data_dir().join(format!("bodies/{epoch:012}.bodies"));
    let epoch = height_of(&paid).0 / 10;
    wait_blocks(&net, 0, 60);
    load_until_a_snapshot(&sandbox, &net);
    restart_with(&sandbox, &net, |config| {
        spoil(&bodies(epoch));
        (config.archive, config.retention.body_blocks) = (Some(directory(&sandbox)), Some(1));
        config.retention.archive_is_replicated = true;
    });
    until("later epochs are pruned", || !bodies(epoch + 1).exists());
    await_status(&node, "it shows the gap", is_troubled("gaps"));
    assert!(bodies(epoch).exists());
    assert_eq!(look_up(&node, &paths_of(&paid)[0][0]), Ok(height_of(&paid)));
}

#[test]
fn with_no_archive_a_node_prunes_only_once_its_keepers_keep_all_for_good() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: None, ..pruning(1, directory(&sandbox)) });
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    restart_with(&sandbox, &net, |config| config.retention.discard_last_copy = false);
    follower(&sandbox, &net, "pruner", |config| config.retention.body_blocks = Some(1_000_000));
    follower(&sandbox, &net, "stripper", |config| config.retention.signature_blocks = Some(1));
    let keeper = follower(&sandbox, &net, "keeper", |_| ());
    follower(&sandbox, &net, "second", |_| ());
    let list = |names: &[&str]| name_keepers(&sandbox, &net, names);
    // The keeper is linked too, but as a stranger.
    list(&["pruner", "stripper"]);
    wait_blocks(&net, 0, 40);
    load_until_a_snapshot(&sandbox, &net);
    until("it would prune", || metric(&node, "epochs_without_keeper") > 2.0);
    wait_blocks(&net, 0, 30);
    assert_eq!(status(&node).unwrap().earliest.local_bodies, Height(1));

    list(&["keeper", "second"]);
    let file = format!("bodies/{:012}.bodies", height_of(&paid).0 / 10);
    until("it prunes the payment", || !net.home(0).data_dir().join(&file).exists());
    until("the keeper serves it", || {
        look_up(&keeper, &paths_of(&paid)[0][0]) == Ok(height_of(&paid))
    });
}

#[test]
fn the_word_of_a_validator_lets_a_node_prune_only_if_its_operator_names_it_as_a_keeper() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(40), ..quick(1) });
    let wary = follower(&sandbox, &net, "wary", |config| config.retention.body_blocks = Some(1));
    let trusting = follower(&sandbox, &net, "trusting", |config| {
        (config.retention.body_blocks, config.keepers) = (Some(1), config.peers.clone());
        config.retention.discard_last_copy = true;
    });
    wait_blocks(&net, 0, 40);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&trusting, Height(30));
    wait_blocks(&net, 0, 60);
    until("the other would prune", || {
        assert_eq!(status(&wary).unwrap().earliest.local_bodies, Height(1));
        metric(&wary, "epochs_without_keeper") > 2.0
    });
}

#[test]
fn a_node_whose_archive_is_gone_lets_no_peer_prune() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    let peer = follower(&sandbox, &net, "peer", |config| {
        (config.retention.body_blocks, config.keepers) = (Some(1), config.peers.clone());
        config.retention.discard_last_copy = true;
    });
    await_status(&node, "it has begun", |now| now.archived > Some(Height(50)));
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    await_status(&node, "it shows the loss", is_troubled("is not the one"));
    load_until_a_snapshot(&sandbox, &net);
    until("the peer would prune", || metric(&peer, "epochs_without_keeper") > 0.0);
    wait_blocks(&net, 0, 30);
    assert_eq!(status(&peer).unwrap().earliest.local_bodies, Height(1));
}

/// Node 0 has no archive, and epochs that it would prune. Its only peer is a stranger so far.
pub fn beside_a_keeper(
    sandbox: &Sandbox,
    change: impl FnOnce(&mut Config),
) -> (Localnet, Node, Value) {
    let net = sandbox.network(&Init { archive: None, ..pruning(1, directory(sandbox)) });
    restart_with(sandbox, &net, |config| config.retention.discard_last_copy = false);
    let keeper = follower(sandbox, &net, "keeper", change);
    let paid = sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 200);
    load_until_a_snapshot(sandbox, &net);
    (net, keeper, paid)
}

/// Lets node 0 prune on that one node's word.
pub fn rely_on_the_keeper(sandbox: &Sandbox, net: &Localnet) {
    name_keepers(sandbox, net, &["keeper"]);
    restart_with(sandbox, net, |config| config.retention.discard_last_copy = true);
}

pub fn name_keepers(sandbox: &Sandbox, net: &Localnet, names: &[&str]) {
    let address = |name: &&str| Home::new(sandbox.path(name)).config().unwrap().p2p.into();
    let keepers = names.iter().map(address).collect();
    net.home(0).write_config(&Config { keepers, ..net.home(0).config().unwrap() }).unwrap();
}

#[test]
fn no_peer_prunes_what_an_archive_has_lost_unnoticed() {
    // The scrub reads one epoch in the time of one, so it cannot find all of these first.
    const LOST: u64 = 15;
    let sandbox = Sandbox::new();
    let (net, keeper, _) = beside_a_keeper(&sandbox, |config| {
        (config.archive, config.retention.body_blocks) = (Some(directory(&sandbox)), Some(1));
        config.retention.archive_is_replicated = true;
    });
    let file =
        |folder: &str, epoch: u64| sandbox.path(&format!("{folder}/bodies/{epoch:012}.bodies"));
    until("the keeper has them only in its archive", || {
        load(&sandbox);
        status(&keeper).is_some_and(|now| now.earliest.local_bodies > Height(10 * LOST + 10))
    });
    (0..LOST).for_each(|epoch| objects::remove(&sandbox, "history", "bodies", epoch));
    rely_on_the_keeper(&sandbox, &net);
    until("a later epoch is pruned", || !file("net/node0/data", LOST).exists());
    for epoch in 0..LOST {
        // The keeper may have fetched it from node 0 by now.
        let is_held =
            file("net/node0/data", epoch).exists() || has(&sandbox, "history", "bodies", epoch);
        assert!(is_held, "the last copy of epoch {epoch} is gone");
    }
    await_pruning(&net.node(0).unwrap(), Height(10 * LOST));
    until("all is pruned", || (0..LOST).all(|epoch| !file("net/node0/data", epoch).exists()));
    sandbox.ok(&format!("{AUDIT} --archive history --to {}", 10 * LOST));
}

#[test]
fn no_peer_prunes_what_has_rotted_unnoticed_on_its_keepers_disk() {
    let sandbox = Sandbox::new();
    let (net, keeper, paid) = beside_a_keeper(&sandbox, |_| ());
    let file = format!("data/bodies/{:012}.bodies", height_of(&paid).0 / 10);
    let last = height_of(&paid) + 20;
    await_status(&keeper, "it has all", |now| now.height > last && now.history_gaps.is_empty());
    spoil(&sandbox.path("keeper").join(&file));
    rely_on_the_keeper(&sandbox, &net);
    until("node 0 prunes the epoch", || !net.home(0).dir().join(&file).exists());
    sandbox.ok(&format!("{AUDIT} --node {} --to {last}", keeper.url()));
}

#[test]
fn an_older_copy_does_not_pass_for_the_archive_by_an_upload_that_went_into_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    await_status(&node, "it has begun", |now| now.archived > Some(Height(50)));
    restart_with(&sandbox, &net, |_| {
        // The node may not have noted the last.
        let epoch = last_epoch(&sandbox, "history") - 2;
        fs::remove_dir_all(object(&sandbox, "history", "table", epoch).parent().unwrap()).unwrap();
        objects::remove(&sandbox, "history", "headers", epoch);
    });
    await_status(&node, "it refuses the place", is_troubled("is not the one"));
}
