//! An archive that other nodes, or earlier lives of this one, have filled.

use std::fs;

use super::*;
use crate::history::copy;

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
