//! An archive that other nodes, or earlier lives of this one, have filled.

use std::fs;

use keyturn_chain::Checkpoint;

use super::*;
use crate::history::copy;

#[test]
fn a_node_that_is_behind_its_archive_is_not_resumed_and_never_writes_over_that_history() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = observed(&net, 0);
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    net.start(&[0]).unwrap();
    await_status(&node, "it votes", |now| now.voting && now.caught_up);
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let paid = height_of(&sandbox.ok(&format!("{PAY} rent")));
    await_status(&node, "it is archived", |now| now.archived >= Some(paid));
    net.down().unwrap();
    let before = sandbox.ok(&format!("{AUDIT} --archive history"));

    // A copy counts as a lost record, so the node waits for its operator.
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    copy(&sandbox, "old", "net/node0");
    net.start(&[0]).unwrap();
    await_status(&node, "it is held back", |now| {
        now.reason.as_ref().is_some_and(|it| it.starts_with("held back"))
    });
    sandbox.fails("refused", &crate::support::resume(&net, 0));
    await_status(&node, "it is held back, and says what its archive has", |now| {
        now.reason.as_ref().is_some_and(|it| it.starts_with("held back"))
            && is_troubled(&format!("up to {}", before["blocks"]))(now)
    });
    assert!(sandbox.fails("refused", &crate::support::resume(&net, 0)).contains("keyturn restore"));
    net.down().unwrap();

    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    super::behind::start_while_the_archive_is_away(&sandbox, &net);
    let beyond = Height(before["blocks"].as_u64().unwrap() + 30);
    await_status(&node, "its other history is longer", |now| now.height > beyond);
    let second = await_status(&node, "it has uploaded, and names the fork", |now| {
        now.archived > Some(beyond) && is_troubled("two histories")(now)
    });
    await_status(&node, "it goes on", |now| now.archived >= Some(second.height));
    assert_eq!([metric(&node, "archive_forked"), metric(&node, "archive_failing")], [1.0, 0.0]);
    net.down().unwrap();

    let unchosen = sandbox.run(&format!("{AUDIT} --archive history")).1;
    assert!(unchosen["reason"].as_str().unwrap().contains("two histories"), "{unchosen}");
    let first = format!("{}:{}", before["blocks"], before["head_hash"].as_str().unwrap());
    let second = Checkpoint { height: second.height, hash: second.hash };
    for (name, checkpoint, payments) in
        [("first", first.parse().unwrap(), 1), ("second", second, 0)]
    {
        let report = sandbox.ok(&format!("{AUDIT} --archive history --checkpoint {checkpoint}"));
        assert_eq!(report["transfers_checked"], payments);
        new_home(&sandbox, name, &[net.network.validators[0].p2p.clone()], "");
        let restore = format!("restore --home {name} --archive history");
        assert!(sandbox.fails("bad_input", &restore).contains("two histories"));
        let (home, checkpoint) = (Home::new(sandbox.path(name)), Some(checkpoint));
        home.write_config(&Config { checkpoint, ..home.config().unwrap() }).unwrap();
        assert_eq!(sandbox.ok(&restore)["height"], report["blocks"]);
    }
}

#[test]
fn a_node_writes_its_lost_mark_and_the_genesis_file_again() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = observed(&net, 0);
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    fs::remove_dir_all(sandbox.path("history/nodes")).unwrap();
    let later = status(&node).unwrap().height + 20;
    await_status(&node, "it goes on", |now| now.archived >= Some(later));
    fs::remove_file(sandbox.path("history/genesis.json")).unwrap();
    until("it is back", || sandbox.path("history/genesis.json").exists());
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_of_release_0_4_shares_the_archive_with_an_upgraded_one_and_neither_loses_anything() {
    let sandbox = Sandbox::new();
    let new =
        sandbox.stopped_network(&crate::support::at_version(6, pruning(2, directory(&sandbox))));
    let old = new.clone().with_binary(crate::release::release());
    let (nodes, mut paid) = ([0, 1].map(|index| new.node(index).unwrap()), Vec::new());
    old.start(&[0, 1]).unwrap();
    for upgraded in [None, Some(0), Some(1)] {
        if let Some(index) = upgraded {
            old.stop(&[index]).and_then(|_| new.start(&[index])).unwrap();
        }
        nodes.iter().for_each(|node| _ = await_status(node, "it votes", |now| now.voting));
        paid.push(sandbox.ok(&format!("{PAY} rent-{}", paid.len())));
        let height = height_of(paid.last().unwrap());
        until("both have pruned it", || {
            load(&sandbox);
            nodes.iter().all(|it| status(it).is_some_and(|now| now.earliest.local_bodies > height))
        });
        for node in &nodes {
            paid.iter().for_each(|paid| assert_served(node, paid));
            assert_eq!(
                [metric(node, "archive_damage_total"), metric(node, "archive_gaps")],
                [0.0; 2]
            );
        }
    }
    sandbox.ok(&format!("{AUDIT} --archive history --to {}", height_of(&paid[2])));
    assert!(!sandbox.path("history/damaged").exists());
}

#[test]
fn a_flipped_bit_in_the_archives_genesis_is_named_and_mended() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = observed(&net, 0);
    let height = await_status(&node, "it uploads", |now| now.archived >= Some(Height(9))).height;
    net.down().unwrap();
    let path = sandbox.path("history/genesis.json");
    let whole = fs::read_to_string(&path).unwrap();
    let damaged = whole.replace("\"epoch_blocks\": 10", "\"epoch_blocks\": 11");
    assert_ne!(damaged, whole);
    fs::write(&path, damaged).unwrap();
    let (_, report) = sandbox.run("audit --genesis net/genesis.json --archive history");
    assert!(report["reason"].to_string().contains("genesis.json is damaged"), "{report}");
    net.start(&[0]).unwrap();
    await_status(&node, "it uploads again", |now| now.archived > Some(height + 10));
    assert_eq!(fs::read_to_string(&path).unwrap(), whole);
}
