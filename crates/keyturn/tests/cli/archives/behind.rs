//! A node that has gone back to a backup, beside an archive that shows its later blocks only in part.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use super::*;
use crate::history::copy;
use crate::support::{resume, start_until_voting};

fn headers(sandbox: &Sandbox, epoch: u64) -> PathBuf {
    object(sandbox, "history", "headers", epoch)
}

fn start_held_back(net: &Localnet) -> Status {
    net.start(&[0]).unwrap();
    await_status(&net.node(0).unwrap(), "it is held back", |now| {
        now.reason.as_ref().is_some_and(|it| it.starts_with("held back"))
    })
}

/// Leaves a stopped lone validator with a copy of its home from before `meanwhile`. The same without
/// a trace is in `old`. Returns the epochs of the archive that it does not have whole.
fn gone_back(sandbox: &Sandbox, meanwhile: impl FnOnce()) -> (Localnet, RangeInclusive<u64>) {
    let init = Init { archive: Some(directory(sandbox)), keep_certificates: true, ..quick(1) };
    let net = sandbox.network(&init);
    let node = net.node(0).unwrap();
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    net.down().unwrap();
    sandbox.snapshot("net/node0", "old");
    start_until_voting(&net);
    meanwhile();
    let later = height_of(&sandbox.ok(&format!("{PAY} rent"))) + 60;
    await_status(&node, "it is archived", |now| now.archived >= Some(later));
    net.down().unwrap();
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    copy(sandbox, "old", "net/node0");
    let first = start_held_back(&net).headers.next().0 / 10;
    net.down().unwrap();
    (net, first..=last_epoch(sandbox, "history"))
}

fn remove_headers(sandbox: &Sandbox, epochs: impl Iterator<Item = u64>) {
    epochs.for_each(|epoch| fs::remove_file(headers(sandbox, epoch)).unwrap());
}

/// A node that has gone back with no trace then votes, as it must after a power cut. The archive returns
/// once other blocks have given it the seat.
pub fn start_while_the_archive_is_away(sandbox: &Sandbox, net: &Localnet) {
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    start_until_voting(net);
    await_status(&net.node(0).unwrap(), "it has the seat", |now| {
        now.seat.as_ref().is_some_and(|seat| seat.own)
    });
    fs::rename(sandbox.path("away"), sandbox.path("history")).unwrap();
}

#[test]
fn a_snapshot_from_before_the_archives_end_is_held_back_and_stays_so() {
    let sandbox = Sandbox::new();
    let (net, _) = gone_back(&sandbox, || ());
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    let last = start_held_back(&net).height;
    assert!(sandbox.fails("refused", &resume(&net, 0)).contains("later blocks"));
    net.down().unwrap();
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    assert_eq!(start_held_back(&net).height, last);
}

#[test]
fn a_snapshot_is_held_back_by_an_archive_that_comes_up_after_its_first_look() {
    let sandbox = Sandbox::new();
    let (net, _) = gone_back(&sandbox, || ());
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    net.start(&[0]).unwrap();
    let node = net.node(0).unwrap();
    await_status(&node, "it has stalled", |now| now.halted || now.voting);
    fs::rename(sandbox.path("away"), sandbox.path("history")).unwrap();
    let now = await_status(&node, "it has decided", |now| now.record_lost || now.voting);
    assert!(!now.voting, "{now:?}");
}

#[test]
fn a_snapshot_that_has_begun_to_vote_stops_once_its_archive_answers() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(2) });
    let node = net.node(0).unwrap();
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    net.down().unwrap();
    sandbox.snapshot("net", "old");
    start_until_voting(&net);
    let later = status(&node).unwrap().height + 30;
    await_status(&node, "it is archived", |now| now.archived >= Some(later));
    net.down().unwrap();
    fs::remove_dir_all(sandbox.path("net")).unwrap();
    sandbox.snapshot("old", "net");
    // The other validator is held back, so nothing commits.
    fs::remove_dir_all(net.home(1).data_dir()).unwrap();
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    net.start(&[0, 1]).unwrap();
    await_status(&node, "it has given up on its archive", |now| now.voting);
    fs::rename(sandbox.path("away"), sandbox.path("history")).unwrap();
    await_status(&node, "it has stopped", |now| !now.voting);
}

#[test]
fn resume_is_refused_if_the_newest_headers_are_rotten_or_cannot_be_read() {
    let sandbox = Sandbox::new();
    let (net, lost) = gone_back(&sandbox, || ());
    remove_headers(&sandbox, lost.clone().skip(1));
    for fault in [spoil, make_unreadable] {
        fault(&headers(&sandbox, *lost.start()));
        start_held_back(&net);
        await_status(&net.node(0).unwrap(), "it has looked", |now| {
            now.archive_trouble.as_deref() != Some(keyturn_node::ARCHIVE_IS_UNREAD)
        });
        let refusal = sandbox.fails("refused", &resume(&net, 0));
        assert!(refusal.contains("later blocks") && refusal.contains("archive.id"), "{refusal}");
        net.down().unwrap();
    }
}

#[test]
fn resume_is_refused_while_the_archive_is_away_and_its_way_on_works() {
    let sandbox = Sandbox::new();
    let (net, lost) = gone_back(&sandbox, || ());
    let node = net.node(0).unwrap();
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    start_held_back(&net);
    let refusal = sandbox.fails("refused", &resume(&net, 0));
    net.down().unwrap();

    for file in ["archive.id", "data/archive.roots"] {
        assert!(refusal.contains(file), "{refusal}");
        fs::remove_file(sandbox.path("net/node0").join(file)).unwrap();
    }
    let archive = Some(Location::Directory(sandbox.path("new")));
    net.home(0).write_config(&Config { archive, ..net.home(0).config().unwrap() }).unwrap();
    start_held_back(&net);
    await_status(&node, "it has looked", |now| now.archive_trouble.is_none());
    sandbox.ok(&resume(&net, 0));
    await_status(&node, "it uploads", |now| now.archived > Some(Height(lost.start() * 10)));
    net.down().unwrap();
    sandbox.ok(&format!("{AUDIT} --archive new"));
}

/// Lets the node decide other blocks, past the archive's end, while the headers of `epochs` have a
/// fault. The archive must have all of its first history once those are put back.
fn assert_loses_nothing(
    sandbox: &Sandbox,
    net: &Localnet,
    epochs: RangeInclusive<u64>,
    fault: impl Fn(&Path),
) {
    let audit = |more: &str| sandbox.ok(&format!("{AUDIT} --archive history{more}"));
    let (before, first) = (audit(""), objects::all(sandbox, "history", "headers"));
    let paths = Vec::from_iter(epochs.map(|epoch| headers(sandbox, epoch)));
    let saved = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    paths.iter().for_each(|path| fault(path));
    fs::remove_dir_all(sandbox.path("net/node0")).unwrap();
    sandbox.snapshot("old", "net/node0");
    start_while_the_archive_is_away(sandbox, net);
    let beyond = Height(before["blocks"].as_u64().unwrap() + 30);
    await_status(&net.node(0).unwrap(), "it has uploaded", |now| now.archived > Some(beyond));
    net.down().unwrap();
    for (path, bytes) in paths.iter().zip(saved) {
        let _ = fs::remove_file(path);
        fs::write(path, bytes).unwrap();
    }
    let head =
        format!(" --checkpoint {}:{}", before["blocks"], before["head_hash"].as_str().unwrap());
    assert_eq!(audit(&head)["head_hash"], before["head_hash"]);
    // The operator takes the second history out.
    let all = objects::all(sandbox, "history", "headers").into_iter();
    all.filter(|it| !first.contains(it)).for_each(|(_, path)| fs::remove_file(path).unwrap());
    assert_eq!(audit("")["head_hash"], before["head_hash"]);
}

#[test]
fn a_second_history_is_not_written_over_headers_that_are_rotten_or_cannot_be_read() {
    let sandbox = Sandbox::new();
    let (net, lost) = gone_back(&sandbox, || ());
    // The node may decide its next block as it did before, and that may end an epoch.
    let newest = *lost.start()..=lost.start() + 1;
    remove_headers(&sandbox, lost.skip(2));
    assert_loses_nothing(&sandbox, &net, newest.clone(), make_unreadable);
    assert_loses_nothing(&sandbox, &net, newest, spoil);
}

#[test]
fn a_second_history_is_not_written_into_a_hole_that_hides_a_change_of_committee() {
    let sandbox = Sandbox::new();
    let migrate = || drop(sandbox.ok("localnet migrate --dir net --suite hybrid"));
    let (net, lost) = gone_back(&sandbox, migrate);
    let hole = *lost.start()..=lost.end() - 1;
    assert_loses_nothing(&sandbox, &net, hole, |path| fs::remove_file(path).unwrap());
}

#[test]
fn a_node_with_no_roots_mends_the_unreadable_headers_of_its_own_history() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = net.node(0).unwrap();
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(39)));
    net.down().unwrap();
    let last = last_epoch(&sandbox, "history");
    make_unreadable(&headers(&sandbox, last));
    make_unreadable(&headers(&sandbox, 1));
    objects::remove(&sandbox, "history", "bodies", 1);
    fs::remove_file(net.home(0).data_dir().join("archive.roots")).unwrap();
    net.start(&[0]).unwrap();
    await_status(&node, "it has mended them", |now| now.archived > Some(Height(last * 10)));
    net.down().unwrap();
    sandbox.ok(&format!("{AUDIT} --archive history"));
}

#[test]
fn the_certificates_of_an_unfinished_upload_give_way_to_the_true_ones() {
    let sandbox = Sandbox::new();
    let (net, lost) = gone_back(&sandbox, || ());
    let (node, end) = (net.node(0).unwrap(), Height(lost.start() * 10 + 19));
    remove_headers(&sandbox, lost);
    start_held_back(&net);
    await_status(&node, "it has looked", |now| now.archive_trouble.is_none());
    sandbox.ok(&resume(&net, 0));
    await_status(&node, "it is archived", |now| now.archived >= Some(end));
    net.down().unwrap();
    sandbox
        .ok(&format!("audit --genesis net/genesis.json --archive history --depth all --to {end}"));
}

#[test]
fn resume_goes_by_what_the_archive_has_when_it_is_asked() {
    let sandbox = Sandbox::new();
    let (net, lost) = gone_back(&sandbox, || ());
    let node = net.node(0).unwrap();
    copy(&sandbox, "history/manifests", "later");
    remove_headers(&sandbox, lost);
    start_held_back(&net);
    await_status(&node, "it has looked", |now| now.archive_trouble.is_none());
    copy(&sandbox, "later/.", "history/manifests");
    assert!(sandbox.fails("refused", &resume(&net, 0)).contains("later blocks"));
    assert!(!status(&node).unwrap().voting);
}

#[test]
fn an_export_whose_last_headers_are_torn_is_completed() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let node = net.node(0).unwrap();
    wait_blocks(&net, 0, 30);
    for options in ["--to 19", "--to 29 --no-bodies"] {
        sandbox.ok(&format!("export --node {} --archive history {options}", node.url()));
    }
    let whole = fs::read(headers(&sandbox, 2)).unwrap();
    fs::write(headers(&sandbox, 2), &whole[..whole.len() - 20]).unwrap();
    restart_with(&sandbox, &net, |config| config.archive = Some(directory(&sandbox)));
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(39)));
    sandbox.ok(&format!("{AUDIT} --archive history --to 39"));
}

/// Starts the node with its archive in a bucket, whose reads wait while the result is locked.
fn start_on_a_shelf(sandbox: &Sandbox, net: &Localnet) -> Arc<Mutex<()>> {
    let (history, gate) = (sandbox.path("history"), Arc::new(Mutex::new(())));
    let passed = gate.clone();
    let url = shelf::serve(history.clone(), move |name| {
        drop(passed.lock());
        history.join(name)
    });
    let archive = Some("s3://shelf/main".parse().unwrap());
    net.home(0).write_config(&Config { archive, ..net.home(0).config().unwrap() }).unwrap();
    assert!(shelf::run(sandbox, &url, "localnet start --dir net 0").status.success());
    gate
}

fn held_back_on_a_shelf(sandbox: &Sandbox) -> (Localnet, Arc<Mutex<()>>) {
    let (net, lost) = gone_back(sandbox, || ());
    let node = net.node(0).unwrap();
    remove_headers(sandbox, lost);
    let gate = start_on_a_shelf(sandbox, &net);
    await_status(&node, "it has looked, and is held back", |now| {
        !is_troubled(keyturn_node::ARCHIVE_IS_UNREAD)(now)
            && now.reason.as_ref().is_some_and(|it| it.starts_with("held back"))
    });
    (net, gate)
}

#[test]
fn resume_does_not_wait_behind_a_read_that_hangs() {
    let sandbox = Sandbox::new();
    let (net, lost) = gone_back(&sandbox, || ());
    remove_headers(&sandbox, lost);
    // Each start reads this at once, and a named pipe holds that up.
    let accounts = object(&sandbox, "history", "snapshots", 0);
    fs::remove_file(&accounts).unwrap();
    assert!(sandbox.command("mkfifo").arg(&accounts).status().unwrap().success());
    start_held_back(&net);
    await_status(&net.node(0).unwrap(), "it has looked", |now| now.archive_trouble.is_none());
    sandbox.ok(&resume(&net, 0));
    assert!(!accounts.is_file(), "it has waited until that read was given up");
}

#[test]
fn a_request_to_resume_lapses_when_its_command_fails() {
    let sandbox = Sandbox::new();
    let (net, gate) = held_back_on_a_shelf(&sandbox);
    let node = net.node(0).unwrap();
    let closed = gate.lock().unwrap();
    until("a request is made and withdrawn", || {
        sandbox
            .fails("timeout", &format!("{} --timeout 2", resume(&net, 0)))
            .contains("is withdrawn")
    });
    drop(closed);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!await_status(&node, "it answers", |_| true).voting);
    sandbox.ok(&resume(&net, 0));
}

#[test]
fn uploads_go_on_above_a_newest_epoch_that_cannot_be_read() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let node = net.node(0).unwrap();
    wait_blocks(&net, 0, 20);
    sandbox.ok(&format!("export --node {} --archive history --to 19", node.url()));
    objects::into_old_layout(&sandbox, "history");
    for kind in ["headers", "bodies"] {
        make_unreadable(&sandbox.path(&format!("history/{kind}/000000000001.{kind}")));
    }
    restart_with(&sandbox, &net, |config| config.archive = Some(directory(&sandbox)));
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(39)));
    sandbox.ok(&format!("{AUDIT} --archive history --to 39"));

    // The same in the new layout, where its folder cannot be listed either.
    let mut last = 0;
    restart_with(&sandbox, &net, |_| {
        // The node may not have noted the very last.
        last = last_epoch(&sandbox, "history") - 1;
        let folder = object(&sandbox, "history", "table", last).parent().unwrap().to_owned();
        fs::remove_dir_all(&folder).unwrap();
        [folder, headers(&sandbox, last)].iter().for_each(|path| make_unreadable(path));
    });
    await_status(&node, "it uploads", |now| now.archived > Some(Height(10 * last + 40)));
}
