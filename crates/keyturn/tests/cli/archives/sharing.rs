//! An archive that other nodes, or earlier lives of this one, have filled.

use std::fs;

use rustix::fs::{Mode, OFlags, open};

use super::*;
use crate::history::copy;
use crate::support::start_until_voting;

#[test]
fn a_node_that_is_behind_its_archive_is_not_resumed_and_never_writes_over_that_history() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = net.node(0).unwrap();
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    net.start(&[0]).unwrap();
    await_status(&node, "it votes", |now| now.voting && now.caught_up);
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let paid = height_of(&sandbox.ok(&format!("{PAY} rent")));
    await_status(&node, "it is archived", |now| now.archived >= Some(paid));
    net.down().unwrap();
    let head = || sandbox.ok(&format!("{AUDIT} --archive history"));
    let before = head();

    // A copy counts as a lost record, so the node waits for its operator.
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    copy(&sandbox, "old", "net/node0");
    net.start(&[0]).unwrap();
    await_status(&node, "it is held back", |now| {
        now.reason.as_ref().is_some_and(|it| it.starts_with("held back"))
    });
    sandbox.fails("refused", "resume --home net/node0");
    await_status(&node, "it is held back, and says what its archive has", |now| {
        now.reason.as_ref().is_some_and(|it| it.starts_with("held back"))
            && is_troubled(&format!("up to {}", before["blocks"]))(now)
    });
    assert!(sandbox.fails("refused", "resume --home net/node0").contains("keyturn restore"));
    net.down().unwrap();

    // A rollback with no trace asks nobody.
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    net.start(&[0]).unwrap();
    let beyond = Height(before["blocks"].as_u64().unwrap() + 30);
    await_status(&node, "its other history is longer", |now| now.height > beyond);
    await_status(&node, "it names the cause", is_troubled("another certified history"));
    assert_eq!(head()["head_hash"], before["head_hash"]);
    assert!(!sandbox.path("history/damaged").exists());
}

#[test]
fn a_new_node_leaves_a_lost_id_to_the_nodes_that_know_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let name_it = |config: &mut Config| config.archive = Some(directory(&sandbox));
    let old = follower(&sandbox, &net, "old", name_it);
    await_status(&old, "it uploads", |now| now.archived >= Some(Height(9)));
    let home = Home::new(sandbox.path("old"));
    let process = keyturn::localnet::Process { log: home.dir().join("log"), home };
    process.signal(rustix::process::Signal::STOP).unwrap();
    fs::remove_file(sandbox.path("history/.id")).unwrap();

    let new = follower(&sandbox, &net, "new", name_it);
    let later = status(&net.node(0).unwrap()).unwrap().height + 10;
    await_status(&new, "the new node uploads", |now| now.archived >= Some(later));
    assert!(!sandbox.path("history/.id").exists());
    process.signal(rustix::process::Signal::CONT).unwrap();
    await_status(&old, "the old node goes on", |now| now.archived >= Some(later + 10));
    let id = |home: &str| fs::read(sandbox.path(home).join("archive.id")).ok();
    until("the new node has the old id", || id("new") == id("old"));
}

#[test]
fn one_half_of_a_fork_leaves_the_other_an_epochs_time_to_finish_its_upload() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = net.node(0).unwrap();
    await_status(&node, "it uploads", |now| now.archived > Some(Height(0)));
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    start_until_voting(&net);
    let paid = height_of(&sandbox.ok(&format!("{PAY} rent")));
    await_status(&node, "it is archived", |now| now.archived >= Some(paid));
    net.down().unwrap();

    // The second half's node stands one epoch past that in which the two part.
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    net.start(&[0]).unwrap();
    await_status(&node, "it has other blocks", |now| now.height > paid + 20);
    let export = format!("export --node {} --archive second --to", node.url());
    let object = |archive: &str, kind: &str, epoch: u64| {
        sandbox.path(&format!("{archive}/{kind}/{epoch:012}.{kind}"))
    };
    let bodies = |archive, epoch| fs::read(object(archive, "bodies", epoch)).unwrap();
    let epoch = (0..).find(|&epoch| {
        sandbox.ok(&format!("{export} {}", epoch * 10 + 19));
        bodies("history", epoch) != bodies("second", epoch)
    });
    net.down().unwrap();
    new_home(&sandbox, "half", &[net.network.validators[0].p2p.clone()], "");
    let last = height_of(&sandbox.ok("restore --home half --archive second"));

    copy(&sandbox, "history/headers", "first");
    let later = (epoch.unwrap()..).map(|it| object("history", "headers", it));
    later.take_while(|it| it.exists()).for_each(|it| fs::remove_file(it).unwrap());
    set_archive(&sandbox, "half", "../history");
    let half = start_home(&sandbox, &net, "half").1;
    await_status(&half, "it has met the other's bodies", |now| {
        assert!(now.archived < Some(last.back(10)), "it has written over them");
        is_troubled("may still be uploading")(now)
    });
    fs::rename(sandbox.path("history/headers"), sandbox.path("common")).unwrap();
    fs::rename(sandbox.path("first"), sandbox.path("history/headers")).unwrap();
    await_status(&half, "it gives way", is_troubled("another certified history"));
    sandbox.ok(&format!("{AUDIT} --archive history --to {paid}"));
}

/// One half of a fork uploads an epoch's headers just after the other has uploaded its own bodies.
/// Returns the second half once its upload has ended, and the options that audit the first.
fn race_of_two_halves(sandbox: &Sandbox) -> (Localnet, String) {
    let net = sandbox.network(&Init { archive: Some(directory(sandbox)), ..quick(1) });
    let node = net.node(0).unwrap();
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    copy(sandbox, "history/headers", "common");
    start_until_voting(&net);
    let paid = height_of(&sandbox.ok(&format!("{PAY} rent")));
    await_status(&node, "it is archived", |now| now.archived >= Some(paid));
    net.down().unwrap();
    let swap_headers = |out: &str, other: &str| {
        fs::rename(sandbox.path("history/headers"), sandbox.path(out)).unwrap();
        fs::rename(sandbox.path(other), sandbox.path("history/headers")).unwrap();
    };
    swap_headers("first", "common");

    // A named pipe in place of the index holds the second half between its bodies and its headers.
    let epoch = format!("{:012}", paid.0 / 10);
    let pages = sandbox.path(&format!("history/index/0/{epoch}/000000.pages"));
    fs::remove_file(&pages).unwrap();
    assert!(sandbox.command("mkfifo").arg(&pages).status().unwrap().success());
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    net.start(&[0]).unwrap();
    until("it has written its own bodies", || {
        let beside_table = fs::read_dir(sandbox.path("history/bodies").join(&epoch)).unwrap();
        beside_table.count() > 1 || sandbox.path("history/damaged/bodies").exists()
    });
    swap_headers("second", "first");
    fs::rename(pages, sandbox.path("pipe")).unwrap();
    until("its upload ends", || {
        drop(open(sandbox.path("pipe"), OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()));
        status(&node).is_some_and(|now| {
            now.archived >= Some(paid) || is_troubled("another certified history")(&now)
        })
    });
    (net, format!("--archive history --to {paid}"))
}

#[test]
fn the_half_of_a_fork_that_loses_the_race_for_an_epoch_leaves_the_others_headers() {
    let sandbox = Sandbox::new();
    let (net, first_half) = race_of_two_halves(&sandbox);
    assert!(!sandbox.path("history/damaged/headers").exists());
    sandbox.ok(&format!("audit --genesis net/genesis.json {first_half}"));

    // From then on it writes nothing at all.
    let table = sandbox.path("history/bodies/000000000000/table");
    fs::remove_file(&table).unwrap();
    wait_blocks(&net, 0, 150);
    assert!(!table.exists());
}

#[test]
#[should_panic(expected = "the bodies are mixed")]
fn known_limit_the_halves_of_a_fork_mix_no_bodies_in_a_shared_archive() {
    let sandbox = Sandbox::new();
    let (_net, first_half) = race_of_two_halves(&sandbox);
    let report = sandbox.run(&format!("{AUDIT} {first_half}")).1;
    assert_ne!(report["problem"], "bad", "the bodies are mixed");
}
