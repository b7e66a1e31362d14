//! `restore` takes all that is intact, and succeeds if the node can then pay.

use super::*;

const RESTORE: &str = "restore --home new --archive history";

fn new_follower(sandbox: &Sandbox, net: &Localnet) -> Home {
    new_home(sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    Home::new(sandbox.path("new"))
}

/// A stopped network that has pruned, whose archive has a snapshot, and the manifest of the last of those.
fn with_an_archived_snapshot(sandbox: &Sandbox) -> (Localnet, std::path::PathBuf) {
    let net = sandbox.network(&pruning(1, directory(sandbox)));
    let node = net.node(0).unwrap();
    let paid = height_of(&sandbox.ok(&format!("{PAY} rent")));
    wait_blocks(&net, 0, 20);
    load_until_a_snapshot(sandbox, &net);
    let tip = await_pruning(&node, paid).height;
    let manifests = || {
        let all = objects::all(sandbox, "history", "snapshots").into_iter();
        all.filter(|(height, path)| *height > 0 && path.parent().unwrap().ends_with("manifests"))
    };
    until("it has uploaded the snapshot", || manifests().next().is_some());
    await_status(&node, "it is archived", |now| now.archived > Some(tip));
    net.down().unwrap();
    (net, manifests().max().unwrap().1)
}

#[test]
fn a_snapshot_that_the_store_cannot_give_is_passed_over_and_old_signatures_stay_out() {
    let sandbox = Sandbox::new();
    let (net, manifest) = with_an_archived_snapshot(&sandbox);
    let home = new_follower(&sandbox, &net);
    let mut config = home.config().unwrap();
    config.retention.signature_blocks = Some(1);
    home.write_config(&config).unwrap();
    let tip = sandbox.ok(RESTORE)["height"].take();
    let store = keyturn_store::ChainStore::open(&home.data_dir(), &net.genesis().unwrap()).unwrap();
    let stock = keyturn_storage::ChainReader::stock(&store);
    assert!(stock.bodies.contains(&1) && stock.signed != stock.bodies, "{stock:?}");
    drop(store);

    fs::remove_dir_all(home.data_dir()).unwrap();
    make_unreadable(&manifest);
    assert_eq!(sandbox.ok(RESTORE)["height"], tip);
}

#[test]
fn an_audit_of_a_directory_finds_a_damaged_snapshot_or_log() {
    let sandbox = Sandbox::new();
    let (_, manifest) = with_an_archived_snapshot(&sandbox);
    let segments = fs::read_dir(sandbox.path("history/references")).unwrap();
    for path in [segments.map(|it| it.unwrap().path()).min().unwrap(), manifest] {
        spoil(&path);
        let report = sandbox.run("audit --genesis net/genesis.json --archive history").1;
        assert!(report["reason"].to_string().contains(objects::name(&path)), "{report}");
        spoil(&path);
    }
}

#[test]
fn a_damaged_log_that_is_longer_than_its_snapshots_is_restored() {
    let sandbox = Sandbox::new();
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-0.4");
    for (from, to) in [("home", "new"), ("archive", "history")] {
        crate::history::copy(&sandbox, &format!("{golden}/{from}"), to);
    }
    let (data, genesis) = (sandbox.path("new/data"), Home::new(sandbox.path("new")).genesis());
    let open = || {
        let store = keyturn_store::ChainStore::open(&data, genesis.as_ref().unwrap()).unwrap();
        keyturn_storage::ChainReader::references(&store)
    };
    let log = open();
    let first = log.entries(0..1).unwrap();
    log.append(log.size(), &first).and_then(|()| log.sync()).unwrap();
    spoil(&data.join("references/entries"));
    sandbox.ok(RESTORE);
    assert_eq!(open().entries(0..1).unwrap(), first);
}

#[test]
fn neither_a_killed_writers_draft_nor_a_damaged_genesis_file_spoils_an_archive() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 5);
    fs::create_dir(sandbox.path("history")).unwrap();
    fs::write(sandbox.path("history/genesis.json#1"), "{").unwrap();
    let url = &net.network.validators[0].api;
    let exported = sandbox.ok(&format!("export --node {url} --archive history"));
    spoil(&sandbox.path("history/genesis.json"));
    new_follower(&sandbox, &net);
    assert_eq!(sandbox.ok(RESTORE)["height"], exported["headers"]);
}

#[test]
fn an_export_takes_the_bodies_of_a_node_that_ends_below_the_archives_headers() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(100_000), ..quick(1) });
    let url = &net.network.validators[0].api;
    wait_blocks(&net, 0, 3);
    let early = sandbox.ok(&format!("export --node {url} --archive history"));
    wait_blocks(&net, 0, 3);
    sandbox.ok(&format!("export --node {url} --archive copy --no-bodies"));
    net.down().unwrap();
    new_follower(&sandbox, &net);
    sandbox.ok(RESTORE);
    let behind = start_home(&sandbox, &net, "new").1;
    await_status(&behind, "it has loaded", |now| early["headers"] == now.height.0);
    let filled = sandbox.ok(&format!("export --node {} --archive copy", behind.url()));
    assert_eq!(filled["bodies"], early["headers"]);
}

#[test]
fn an_audit_whose_own_disk_fails_gives_no_verdict() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 2);
    let mut audit = sandbox.keyturn(&format!("{AUDIT} --node {}", net.network.validators[0].api));
    let output = audit.env("TMPDIR", sandbox.path("net/genesis.json/none")).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && said.contains("TMPDIR"), "{said}");
    assert!(!said.contains("missing"), "{said}");
}

#[test]
fn an_object_that_the_store_cannot_give_costs_no_more_than_a_lost_one() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 45);
    sandbox.ok(&format!("export --node {} --archive history --to 39", net.node(0).unwrap().url()));
    new_follower(&sandbox, &net);
    make_unreadable(&sandbox.path("history/genesis.json"));
    assert_eq!(sandbox.ok(RESTORE)["height"], 39);

    sandbox.ok(&format!("export --node {} --archive other --to 39", net.node(0).unwrap().url()));
    fs::remove_dir_all(sandbox.path("new/data")).unwrap();
    make_unreadable(&object(&sandbox, "other", "headers", 2));
    let error = sandbox.fails("bad_input", "restore --home new --archive other");
    assert!(error.contains("up to block 19 is restored"), "{error}");
}

#[test]
fn a_pruning_node_keeps_restored_bodies_until_it_has_rebuilt_its_log_from_them() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(40), ..quick(1) });
    let (node, paid) = (net.node(0).unwrap(), sandbox.ok(&format!("{PAY} rent")));
    wait_blocks(&net, 0, 20);
    load_until_a_snapshot(&sandbox, &net);
    wait_blocks(&net, 0, 60);
    sandbox.ok(&format!("export --node {} --archive copy", node.url()));
    restart_with(&sandbox, &net, |config| {
        (config.retention.body_blocks, config.retention.discard_last_copy) = (Some(1), true);
    });
    await_pruning(&node, height_of(&paid) + 10);
    net.down().unwrap();
    fs::remove_file(net.home(0).data_dir().join("references/entries")).unwrap();
    sandbox.ok("restore --home net/node0 --archive copy");
    net.start(&[0]).unwrap();
    until("it pays", || sandbox.run(&format!("{PAY} fuel --timeout 5")).0 == 0);
    await_pruning(&node, height_of(&paid) + 10);
}

#[test]
fn a_body_that_the_store_cannot_give_keeps_no_later_one_out() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 35);
    sandbox.ok(&format!("export --node {} --archive history --to 29", net.node(0).unwrap().url()));
    let home = new_follower(&sandbox, &net);
    make_unreadable(&object(&sandbox, "history", "bodies", 1));
    let error = sandbox.fails("bad_input", RESTORE);
    assert!(error.contains("cannot take the bodies of epoch 1"), "{error}");
    let later = home.data_dir().join("bodies/000000000002.bodies");
    assert!(later.exists(), "the later bodies are left out");
}

#[test]
fn old_bodies_that_the_store_does_not_give_fail_a_restore_and_are_not_called_missing() {
    let sandbox = Sandbox::new();
    let (net, _) = with_an_archived_snapshot(&sandbox);
    let path = object(&sandbox, "history", "bodies", 0);
    let bytes = fs::read(&path).unwrap();
    new_follower(&sandbox, &net);
    make_unreadable(&path);
    let said = sandbox.fails("bad_input", RESTORE);
    assert!(said.contains("lists and does not give"), "{said}");
    assert_eq!(sandbox.run(&format!("{AUDIT} --archive history")).1["problem"], "unavailable");
    fs::remove_file(&path).and_then(|()| fs::write(&path, bytes)).unwrap();
    assert_eq!(sandbox.ok(RESTORE)["bodies_from"], 1);
}

#[test]
fn a_later_snapshot_makes_up_for_lost_genesis_accounts() {
    let sandbox = Sandbox::new();
    let (net, _) = with_an_archived_snapshot(&sandbox);
    let all = objects::all(&sandbox, "history", "snapshots");
    all.iter().filter(|it| it.0 == 0).for_each(|(_, path)| fs::remove_file(path).unwrap());
    new_follower(&sandbox, &net);
    let restored = sandbox.ok(RESTORE);
    await_status(
        &start_home(&sandbox, &net, "new").1,
        "it has the state, and shows the gap",
        |now| now.height == height_of(&restored) && !now.history_gaps.is_empty(),
    );
}
