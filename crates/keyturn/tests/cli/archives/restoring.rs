//! `restore` takes all that a node keeps of a true history, and nothing of another.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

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
    export(&sandbox, &net, "fickle");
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
    refuses_a_history_that_changes_after_its_check(&sandbox, moved);
    // Without the handover at its end, this export's last epoch is left to peers.
    let (_, handover) = objects::all(&sandbox, "true", "handovers").into_iter().max().unwrap();
    fs::remove_file(handover).unwrap();
    let restored = sandbox.ok("restore --home wiped --archive true");
    assert_eq!([&restored["height"], &restored["left_out"]], [moved - 11, 10]);
}

/// The store gives the true headers of each epoch for its check, and the forged ones from then on.
fn refuses_a_history_that_changes_after_its_check(sandbox: &Sandbox, moved: u64) {
    // Only in this layout can two histories have the same names.
    ["fickle", "forged"].into_iter().for_each(|it| objects::into_old_layout(sandbox, it));
    let (fickle, forged) = (sandbox.path("fickle"), sandbox.path("forged"));
    let mut asked = std::collections::BTreeSet::new();
    // These are also read before the check, to see that they call for the handover.
    let mut read_ahead = Some(format!("headers/{:012}.headers", moved / 10 - 1));
    let url = super::shelf::serve(fickle.clone(), move |name| {
        let is_forged = name.starts_with("headers/")
            && read_ahead.take_if(|it| it == name).is_none()
            && !asked.insert(name.to_owned());
        if is_forged && fickle.join(name).exists() && forged.join(name).exists() {
            forged.join(name)
        } else {
            fickle.join(name)
        }
    });
    let output = shelf::run(sandbox, &url, "restore --home wiped --archive s3://shelf/main");
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("changed while they were read"), "{error}");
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

#[test]
fn the_unfinished_last_epoch_of_an_export_is_restored_and_a_later_export_extends_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(10_000), ..quick(1) });
    let home = |name| new_home(&sandbox, name, &[net.network.validators[0].p2p.clone()], "");
    home("new");
    let mut paid = Vec::new();
    for name in ["first", "second"] {
        paid.push(sandbox.ok(&format!("{PAY} {name}")));
        export(&sandbox, &net, name);
        let blocks = &sandbox.ok(&format!("{AUDIT} --archive {name}"))["blocks"];
        let restored = sandbox.ok(&format!("restore --home new --archive {name}"));
        assert_eq!(&restored["height"], blocks);
        assert_eq!(sandbox.ok("restore --home new --archive first"), restored);
    }
    net.down().unwrap();
    let (_, new) = start_home(&sandbox, &net, "new");
    for paid in &paid {
        until("it has the receipt", || look_up(&new, &paths_of(paid)[0][0]) == Ok(height_of(paid)));
    }
}

#[test]
fn bodies_below_a_hole_are_restored_and_the_hole_is_named() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 45);
    for options in ["--to 19", "--to 29 --no-bodies", "--from 30"] {
        export(&sandbox, &net, &format!("backup {options}"));
    }
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let error = sandbox.fails("bad_input", "restore --home new --archive backup");
    assert!(error.contains("lacks block 20"), "{error}");
    let is_held =
        |epoch: u64| sandbox.path(&format!("new/data/bodies/{epoch:012}.bodies")).exists();
    assert_eq!([0, 1, 2, 3].map(is_held), [true, true, false, true]);
}

#[test]
fn certificates_that_a_wiped_node_and_its_archive_have_lost_come_back_from_a_replica() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..quick(1) });
    wait_blocks(&net, 0, 40);
    export(&sandbox, &net, "replica");
    restart_with(&sandbox, &net, |config| config.retention.keep_certificates = false);
    await_status(&net.node(0).unwrap(), "it prunes", |now| now.earliest.certificates > Height(29));
    let node = follower(&sandbox, &net, "new", |config| {
        (config.archive, config.retention.keep_certificates) = (Some(directory(&sandbox)), true);
        config.mend_from = vec!["../replica".parse().unwrap()];
    });
    let audit = "audit --genesis net/genesis.json --depth certificates --to 29";
    until("the archive has them", || sandbox.run(&format!("{audit} --archive history")).0 == 0);

    let gaps = await_status(&node, "it has its past", |now| now.earliest.headers == Height(1));
    assert!(gaps.history_gaps.iter().any(|gap| gap.remedy.contains("keyturn restore")));
    stop_home(&sandbox, "new");
    sandbox.ok("restore --home new");
    let (_, node) = start_home(&sandbox, &net, "new");
    await_status(&node, "it has caught up", |now| now.caught_up);
    sandbox.ok(&format!("{audit} --node {}", node.url()));
}

/// The key and the place of each frame of a file.
fn frames(bytes: &[u8]) -> Vec<(u64, Range<usize>)> {
    let (mut at, mut frames) = (50, Vec::new());
    while at < bytes.len() {
        let end = at + 20 + u32::from_le_bytes(bytes[at + 8..][..4].try_into().unwrap()) as usize;
        frames.push((u64::from_le_bytes(bytes[at..][..8].try_into().unwrap()), at..end));
        at = end;
    }
    frames
}

/// Flips a bit in the frame of `key`, and returns another frame.
fn flip_frame(path: &Path, key: u64) -> Vec<u8> {
    let (mut bytes, mut other) = (fs::read(path).unwrap(), Vec::new());
    for (found, frame) in frames(&bytes) {
        match found == key {
            true => bytes[frame.end - 1] ^= 1,
            false => other = bytes[frame].to_vec(),
        }
    }
    fs::write(path, bytes).unwrap();
    other
}

/// Flips a bit in the frame of `key`. Copies of another frame then put that out of the reach of a
/// start, which checks the last 2 MiB of a file.
fn rot(path: &Path, key: u64) {
    let (other, bytes) = (flip_frame(path, key), fs::read(path).unwrap());
    fs::write(path, [bytes, other.repeat((3 << 20) / other.len())].concat()).unwrap();
}

#[test]
fn what_has_rotted_on_the_disk_is_restored_too() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    wait_blocks(&net, 0, 30);
    export(&sandbox, &net, "backup");
    net.down().unwrap();
    let file = |kind| net.home(0).data_dir().join(format!("{kind}/000000000000.{kind}"));
    spoil(&file("snapshots"));
    for (kind, key) in [("bodies", 5), ("sealed", 3), ("handovers", 1)] {
        rot(&file(kind), key);
    }
    let restored = sandbox.ok("restore --home net/node0 --archive backup");
    assert_eq!(restored["bodies_from"], 1);
    start_until_voting(&net);
    let node = net.node(0).unwrap();
    sandbox.ok(&format!("{AUDIT} --node {} --to {}", node.url(), restored["height"]));
}

#[test]
fn the_blocks_before_a_hole_in_the_last_headers_are_restored_and_the_hole_is_named() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(100_000), ..quick(1) });
    let ends = [(); 3].map(|()| {
        wait_blocks(&net, 0, 3);
        export(&sandbox, &net, "backup");
        sandbox.ok(&format!("{AUDIT} --archive backup"))["blocks"].as_u64().unwrap()
    });
    fs::remove_file(&objects::all(&sandbox, "backup", "headers")[2].1).unwrap();
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let error = sandbox.fails("bad_input", "restore --home new --archive backup");
    assert!(
        error.contains(&format!("up to block {} is", ends[1]))
            && error.ends_with(&format!("block {}", ends[2])),
        "{error}"
    );
}

#[test]
fn a_rotten_body_that_waits_for_a_keeper_is_restored() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(40), ..quick(1) });
    restart_with(&sandbox, &net, |config| {
        (config.retention.body_blocks, config.retention.discard_last_copy) = (Some(1), false);
    });
    wait_blocks(&net, 0, 60);
    load_until_a_snapshot(&sandbox, &net);
    let snapshots = net.home(0).data_dir().join("snapshots");
    until("the snapshot is finished", || {
        let paths = fs::read_dir(&snapshots).unwrap().map(|it| it.unwrap().path());
        paths.filter(|it| it.extension().is_some_and(|end| end == "snapshots")).count() > 1
    });
    export(&sandbox, &net, "backup --to 19");
    net.down().unwrap();
    rot(&net.home(0).data_dir().join("bodies/000000000000.bodies"), 5);
    assert_eq!(sandbox.ok("restore --home net/node0 --archive backup")["bodies_from"], 1);
    start_until_voting(&net);
    sandbox.ok(&format!("{AUDIT} --node {} --to 9", net.node(0).unwrap().url()));
}

#[test]
fn rot_near_the_end_of_the_headers_costs_no_later_ones_and_a_real_loss_is_named() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 20);
    export(&sandbox, &net, "early --to 19");
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    wait_blocks(&net, 0, 2);
    export(&sandbox, &net, "backup");
    wait_blocks(&net, 0, 25);
    net.down().unwrap();
    let file = |kind| net.home(0).data_dir().join(format!("{kind}/000000000000.{kind}"));
    let whole = sandbox.ok(&restore("backup"));

    let good = fs::read(file("sealed")).unwrap();
    fs::write(file("sealed"), &good[..good.len() - 1]).unwrap();
    assert_eq!(sandbox.ok(&restore("backup")), whole);
    fs::write(file("sealed"), &good[..good.len() - 200]).unwrap();
    let error = sandbox.fails("bad_input", &restore("backup"));
    assert!(error.contains("000000000000.sealed") && error.contains("needs a peer"), "{error}");

    // The keys 3 to 5 are epoch 1's. The early export ends before the node's anchor.
    let rotten = [3, 4, 5].map(|key| ("sealed", key, "early"));
    for (kind, key, archive) in rotten.into_iter().chain([("handovers", 1, "backup")]) {
        fs::write(file("sealed"), &good).unwrap();
        flip_frame(&file(kind), key);
        assert_eq!(sandbox.ok(&restore(archive)), whole, "{kind} {key}");
    }
    start_until_voting(&net);
    sandbox.ok(&format!("{AUDIT} --node {} --to {}", net.node(0).unwrap().url(), whole["height"]));
}

/// A stopped lone validator with two handovers, a whole export, and an early one from before those.
/// Returns what `restore` says of it while it is whole.
fn with_two_exports(sandbox: &Sandbox) -> (Localnet, Value) {
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 20);
    export(sandbox, &net, "early --to 19");
    for suite in ["hybrid", "lattice"] {
        sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
    }
    wait_blocks(&net, 0, 12);
    export(sandbox, &net, "backup");
    net.down().unwrap();
    let whole = sandbox.ok(&restore("backup"));
    (net, whole)
}

fn restore(archive: &str) -> String {
    format!("restore --home net/node0 --archive {archive}")
}

fn first_file(net: &Localnet, kind: &str) -> PathBuf {
    net.home(0).data_dir().join(format!("{kind}/000000000000.{kind}"))
}

/// Zeroes so many bytes from the head of the frame of `key` on.
fn zero_frame(path: &Path, key: u64, len: usize) {
    let mut bytes = fs::read(path).unwrap();
    let (_, frame) = frames(&bytes).into_iter().find(|frame| frame.0 == key).unwrap();
    bytes[frame.start..][..len].fill(0);
    fs::write(path, bytes).unwrap();
}

fn starts_and_passes_an_audit(sandbox: &Sandbox, net: &Localnet, restored: &Value) {
    start_until_voting(net);
    let node = net.node(0).unwrap();
    sandbox.ok(&format!("{AUDIT} --node {} --to {}", node.url(), restored["height"]));
}

#[test]
fn a_file_of_handovers_that_was_cut_zeroed_or_removed_is_restored() {
    let sandbox = Sandbox::new();
    let (net, whole) = with_two_exports(&sandbox);
    let file = first_file(&net, "handovers");
    let good = fs::read(&file).unwrap();
    let faults: [(&str, &dyn Fn()); 5] = [
        ("backup", &|| fs::write(&file, &good[..good.len() - 1]).unwrap()),
        ("backup", &|| fs::remove_file(&file).unwrap()),
        ("backup", &|| drop(flip_frame(&file, 2))),
        ("early", &|| zero_frame(&file, 1, 20)),
        ("backup", &|| zero_frame(&file, 1, 512)),
    ];
    for (number, (archive, fault)) in faults.into_iter().enumerate() {
        fs::write(&file, &good).unwrap();
        fault();
        fs::remove_file(net.home(0).data_dir().join("committees.cache")).unwrap();
        assert_eq!(sandbox.ok(&restore(archive)), whole, "{number}");
    }
    starts_and_passes_an_audit(&sandbox, &net, &whole);
}

#[test]
fn a_damaged_head_among_the_sealed_epochs_costs_no_later_one() {
    let sandbox = Sandbox::new();
    let (net, whole) = with_two_exports(&sandbox);
    let file = first_file(&net, "sealed");
    let good = fs::read(&file).unwrap();
    // The early export has the keys up to 5. Of a later epoch, only a head may be lost.
    for (key, len) in [(0, 20), (3, 512), (6, 20), (7, 20), (8, 20)] {
        fs::write(&file, &good).unwrap();
        zero_frame(&file, key, len);
        assert_eq!(sandbox.ok(&restore("early")), whole, "{key}");
        fs::remove_file(file.with_added_extension("damaged")).unwrap();
    }

    // As after a kill: the tail is set aside, and nothing is in its place yet. A changed copy of an
    // epoch comes first, as a stranger's bytes in a payload could.
    let tail = frames(&good)[6].1.start;
    let mut changed = good[tail..].to_vec();
    changed[60] ^= 1;
    fs::write(file.with_added_extension("damaged"), [&changed, &good[tail..]].concat()).unwrap();
    fs::write(&file, &good[..tail]).unwrap();
    assert_eq!(sandbox.ok(&restore("early")), whole);
    starts_and_passes_an_audit(&sandbox, &net, &whole);
}

#[test]
fn bodies_are_restored_beside_rotten_headers_that_the_archive_lacks() {
    let sandbox = Sandbox::new();
    let (net, whole) = with_two_exports(&sandbox);
    let good = fs::read(first_file(&net, "sealed")).unwrap();
    // They include the epochs before each handover, and the newest.
    for epoch in 2..height_of(&whole).next().0 / 10 {
        fs::write(first_file(&net, "sealed"), &good).unwrap();
        fs::remove_file(first_file(&net, "bodies")).unwrap();
        flip_frame(&first_file(&net, "sealed"), 3 * epoch);
        let error = sandbox.fails("bad_input", &restore("early"));
        assert!(error.contains(&format!("the node's headers of epoch {epoch}")), "{error}");
        assert!(first_file(&net, "bodies").exists(), "{error}");
    }
    fs::write(first_file(&net, "sealed"), &good).unwrap();
    starts_and_passes_an_audit(&sandbox, &net, &whole);
}

#[test]
fn all_below_a_lacking_epoch_or_handover_is_restored_and_that_is_named() {
    let sandbox = Sandbox::new();
    let (net, _) = with_two_exports(&sandbox);
    let (_, first_handover) = objects::all(&sandbox, "backup", "handovers").remove(0);
    let headers = object(&sandbox, "backup", "headers", 2);
    for (home, lost, words) in [("a", first_handover, "the handover"), ("b", headers, "epoch 2")] {
        fs::remove_file(lost).unwrap();
        new_home(&sandbox, home, &[net.network.validators[0].p2p.clone()], "");
        let error = sandbox.fails("bad_input", &format!("restore --home {home} --archive backup"));
        assert!(error.contains("is restored") && error.contains(words), "{error}");
        let (_, node) = start_home(&sandbox, &net, home);
        await_status(&node, "it has the blocks below", |now| now.height >= Height(19));
    }
}

#[test]
fn an_export_from_a_later_height_extends_and_mends_a_node_that_has_the_blocks_before_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let moved = sandbox.ok("localnet migrate --dir net --suite lattice");
    let from = moved["activation_height"].as_u64().unwrap() - 10;
    wait_blocks(&net, 0, 2);
    export(&sandbox, &net, &format!("early --to {from}"));
    export(&sandbox, &net, &format!("late --from {from}"));
    net.down().unwrap();
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let restore = |archive| format!("restore --home new --archive {archive}");
    let error = sandbox.fails("bad_input", &restore("late"));
    assert!(error.contains(&format!("begins at block {from}")), "{error}");
    sandbox.ok(&restore("early"));
    let whole = sandbox.ok(&restore("late"));
    assert!(height_of(&whole).0 > from + 10 && whole["bodies_from"] == 1, "{whole}");

    let bodies = sandbox.path(&format!("new/data/bodies/{:012}.bodies", from / 10));
    fs::remove_file(&bodies).unwrap();
    fs::remove_dir_all(sandbox.path("new/data/snapshots")).unwrap();
    let error = sandbox.fails("bad_input", &restore("late"));
    assert!(error.contains("the snapshot at height 0") && bodies.exists(), "{error}");
    assert_eq!(sandbox.ok(&restore("early")), whole);
    let (_, new) = start_home(&sandbox, &net, "new");
    await_status(&new, "it has the state", |now| now.height == height_of(&whole));
}

#[test]
fn a_restore_that_stops_among_the_bodies_leaves_nothing_that_looks_damaged() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 30);
    export(&sandbox, &net, "backup");
    net.down().unwrap();
    make_unreadable(&object(&sandbox, "backup", "bodies", 1));
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let error = sandbox.run("restore --home new --archive backup").1.to_string();
    assert!(error.contains("cannot take the bodies of epoch 1"), "{error}");
    let (_, node) = start_home(&sandbox, &net, "new");
    await_status(&node, "it has executed what was restored", |now| {
        assert!(now.reason.as_ref().is_none_or(|it| !it.contains("damaged")), "{:?}", now.reason);
        now.height == Height(9)
    });
}

#[test]
fn damaged_heads_of_both_an_epoch_and_a_handover_are_mended_with_an_early_archive() {
    let sandbox = Sandbox::new();
    let (net, whole) = with_two_exports(&sandbox);
    let files = ["sealed", "handovers"].map(|kind| first_file(&net, kind));
    let good = files.each_ref().map(|file| fs::read(file).unwrap());
    for keys in [[3, 1], [3, 2], [6, 1], [0, 2]] {
        for ((file, good), key) in files.iter().zip(&good).zip(keys) {
            fs::write(file, good).unwrap();
            zero_frame(file, key, 20);
        }
        assert_eq!(sandbox.ok(&restore("early")), whole, "{keys:?}");
        files.iter().for_each(|it| drop(fs::remove_file(it.with_added_extension("damaged"))));
    }
    starts_and_passes_an_audit(&sandbox, &net, &whole);
}

/// A lone validator that has gone back to before its migration, and has passed that height with none.
/// The export `lost` has the migration. Returns the epoch that it starts there.
fn with_a_lost_migration(sandbox: &Sandbox) -> (Localnet, u64) {
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 10);
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    start_until_voting(&net);
    let moved = sandbox.ok("localnet migrate --dir net --suite hybrid")["activation_height"].take();
    let moved = moved.as_u64().unwrap();
    wait_blocks(&net, 0, 2);
    export(sandbox, &net, "lost");
    net.down().unwrap();
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    fs::rename(sandbox.path("old"), sandbox.path("net/node0")).unwrap();
    net.start(&[0]).unwrap();
    sandbox.forget_anchors();
    until("it has passed the migration", || height(&net, 0) > moved + 10);
    (net, moved / 10)
}

#[test]
fn a_handover_that_no_header_calls_for_is_passed_over() {
    let sandbox = Sandbox::new();
    let (net, _) = with_a_lost_migration(&sandbox);
    let is_audited_and_restored = |home| {
        let blocks = &sandbox.ok(&format!("{AUDIT} --archive backup"))["blocks"];
        sandbox.ok(&format!("{AUDIT} --archive backup --from {blocks}"));
        new_home(&sandbox, home, &[net.network.validators[0].p2p.clone()], "");
        let restored = sandbox.ok(&format!("restore --home {home} --archive backup"));
        assert_eq!(&restored["height"], blocks);
    };
    export(&sandbox, &net, "backup");
    for (_, path) in objects::all(&sandbox, "lost", "handovers") {
        fs::copy(&path, sandbox.path("backup/manifests").join(objects::name(&path))).unwrap();
    }
    objects::into_old_layout(&sandbox, "lost");
    copy(&sandbox, "lost/handovers", "backup");
    is_audited_and_restored("a");

    // The true committee of the same number starts later.
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    wait_blocks(&net, 0, 2);
    export(&sandbox, &net, "backup");
    net.down().unwrap();
    is_audited_and_restored("b");
    let whole = sandbox.ok(&restore("backup"));
    fs::remove_file(first_file(&net, "handovers")).unwrap();
    assert_eq!(sandbox.ok(&restore("backup")), whole);
    starts_and_passes_an_audit(&sandbox, &net, &whole);
}

#[test]
fn all_below_an_epoch_of_another_history_is_restored_unless_a_checkpoint_is_above_that() {
    let sandbox = Sandbox::new();
    let (net, epoch) = with_a_lost_migration(&sandbox);
    let now = status(&net.node(0).unwrap()).unwrap();
    export(&sandbox, &net, "backup");
    net.down().unwrap();
    ["backup", "lost"].into_iter().for_each(|it| objects::into_old_layout(&sandbox, it));
    copy(&sandbox, &format!("backup/headers/{epoch:012}.headers"), "lost/headers");
    for name in ["plain", "wary"] {
        new_home(&sandbox, name, &[net.network.validators[0].p2p.clone()], "");
    }
    let error = sandbox.fails("bad_input", "restore --home plain --archive lost");
    assert!(error.contains("is restored") && error.contains(&format!("epoch {epoch}")), "{error}");
    let (_, node) = start_home(&sandbox, &net, "plain");
    await_status(&node, "it has the blocks below", |now| now.height == Height(10 * epoch - 1));

    let home = Home::new(sandbox.path("wary"));
    let mut config = home.config().unwrap();
    config.checkpoint = Some(keyturn_chain::Checkpoint { height: now.height, hash: now.hash });
    home.write_config(&config).unwrap();
    sandbox.fails("bad_input", "restore --home wary --archive lost");
    // The archive has the checkpoint's epoch, and a lacking handover or epoch hides the seam.
    copy(&sandbox, &format!("backup/headers/{:012}.headers", now.height.0 / 10), "lost/headers");
    for (kind, epoch) in [("handovers", epoch), ("headers", epoch - 1)] {
        fs::remove_file(sandbox.path(&format!("lost/{kind}/{epoch:012}.{kind}"))).unwrap();
        let error = sandbox.fails("bad_input", "restore --home wary --archive lost");
        assert!(error.contains("nothing is taken"), "{error}");
    }
    sandbox.ok("restore --home wary --archive backup");
}

#[test]
fn a_last_handover_with_a_damaged_head_survives_a_kill_before_it_is_written_again() {
    let sandbox = Sandbox::new();
    let (net, whole) = with_two_exports(&sandbox);
    let file = first_file(&net, "handovers");
    let good = fs::read(&file).unwrap();
    let (key, last) = frames(&good).pop().unwrap();
    zero_frame(&file, key, 20);
    assert_eq!(sandbox.ok(&restore("early")), whole);
    // As after a kill between the cut and the write.
    fs::write(&file, &good[..last.start]).unwrap();
    assert_eq!(sandbox.ok(&restore("early")), whole);
}

#[test]
fn another_history_that_ends_below_the_nodes_is_named() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 10);
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    start_until_voting(&net);
    let end = height_of(&sandbox.ok(&format!("{PAY} rent"))).0;
    export(&sandbox, &net, &format!("lost --to {end}"));
    net.down().unwrap();
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    fs::rename(sandbox.path("old"), sandbox.path("net/node0")).unwrap();
    net.start(&[0]).unwrap();
    sandbox.forget_anchors();
    until("it is epochs ahead", || height(&net, 0) > end + 30);
    net.down().unwrap();
    let error = sandbox.fails("bad_input", &restore("lost"));
    assert!(error.contains("another history"), "{error}");
}

#[test]
fn two_copies_with_different_holes_restore_a_node_that_has_a_checkpoint() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 50);
    let now = status(&net.node(0).unwrap()).unwrap();
    wait_blocks(&net, 0, 10);
    for (name, hole) in [("first", 3), ("second", 1)] {
        export(&sandbox, &net, name);
        ["headers", "bodies"].iter().for_each(|kind| objects::remove(&sandbox, name, kind, hole));
    }
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let home = Home::new(sandbox.path("new"));
    let checkpoint = Some(keyturn_chain::Checkpoint { height: now.height, hash: now.hash });
    home.write_config(&Config { checkpoint, ..home.config().unwrap() }).unwrap();
    let error = sandbox.fails("bad_input", "restore --home new --archive first");
    assert!(error.contains("a second --archive"), "{error}");
    objects::into_old_layout(&sandbox, "second");
    let restored = sandbox.ok("restore --home new --archive first --archive second");
    assert!(height_of(&restored) > now.height && restored["bodies_from"] == 1, "{restored}");
}
