//! An archive that is away, foreign, or loses what it had.

use std::fs;

use keyturn::localnet::Init;
use keyturn_api::ErrorCode;
use keyturn_chain::Height;

use super::*;
use crate::history::copy;

#[test]
fn a_lost_damaged_or_swapped_object_gives_no_wrong_answer_and_is_mended() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    wait_blocks(&net, 0, 20);
    let paid = sandbox.ok(&format!("{PAY} rent"));
    new_home(&sandbox, "keeper", &[net.network.validators[0].p2p.clone()], "");
    let (_, keeper) = start_home(&sandbox, &net, "keeper");
    await_status(&keeper, "it has all", |now| {
        now.height > height_of(&paid) + 10 && now.earliest.bodies == Height(1)
    });
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, height_of(&paid) + 40);
    let (epoch, [made, _]) = (height_of(&paid).0 / 10, paths_of(&paid));
    cut_off(&sandbox, &net, "keeper");
    let paths = [epoch - 1, epoch].map(|epoch| object(&sandbox, "history", "bodies", epoch));
    let bodies = |of: u64| &paths[usize::from(of == epoch)];
    // A look-up that succeeds leaves its block in memory, so each fault starts with a restart.
    let restart = |fault: &dyn Fn()| {
        net.stop(&[0]).unwrap();
        fault();
        net.start(&[0]).unwrap();
        await_status(&node, "it votes", |now| now.voting && now.caught_up);
    };

    let flip = || {
        let mut bytes = fs::read(bodies(epoch)).unwrap();
        bytes.iter_mut().skip(80).step_by(16).for_each(|byte| *byte ^= 1);
        fs::write(bodies(epoch), bytes).unwrap();
    };
    let lose = || fs::remove_file(bodies(epoch)).unwrap();
    let swap = || _ = fs::copy(bodies(epoch - 1), bodies(epoch)).unwrap();
    for fault in [&flip as &dyn Fn(), &lose, &swap] {
        restart(fault);
        assert_eq!(
            made.each_ref().map(|path| look_up(&node, path)),
            [Err(Some(ErrorCode::Pruned)); 2]
        );
        sandbox.fails("pruned", "account statement test:90");
        let now = await_status(&node, "it shows the gap", is_troubled("gaps"));
        assert!(now.earliest.bodies > height_of(&paid));
        assert!(
            metric(&node, "archive_gaps") >= 1.0 && metric(&node, "archive_damage_total") >= 1.0
        );

        let _ = fs::remove_file(bodies(epoch));
        let heights = format!("--from {0} --to {0}", height_of(&paid));
        sandbox.ok(&format!("export --node {} --archive history {heights}", keeper.url()));
        await_status(&node, "it sees the mend", |now| now.archive_trouble.is_none());
        assert_served(&node, &paid);
    }

    // The indexes follow from the bodies, so the node mends those by itself.
    restart(&|| {
        ["pages", "root"].iter().for_each(|it| objects::remove_all(&sandbox, "history", it))
    });
    for path in &made {
        until("it finds the payment again", || match look_up(&node, path) {
            Ok(height) => height == height_of(&paid),
            Err(Some(ErrorCode::Busy)) => false,
            Err(code) => panic!("{path} gave {code:?}"),
        });
    }

    // With no roots of its own, it says "cannot say" until it has worked them out again.
    restart(&|| {
        fs::remove_file(net.home(0).data_dir().join("archive.roots")).unwrap();
        lose();
    });
    let [_, never_made] = paths_of(&paid);
    await_status(&node, "it shows the gap", is_troubled("gaps"));
    for path in &never_made {
        until("it has checked all that it suspects", || match look_up(&node, path) {
            Err(Some(ErrorCode::Pruned)) => true,
            Err(Some(ErrorCode::Busy)) => false,
            answer => panic!("{path} gave {answer:?}"),
        });
    }
}

#[test]
fn a_node_prunes_nothing_into_an_archive_that_is_foreign_or_has_gone_and_mends_what_that_lost() {
    let sandbox = Sandbox::new();
    // It first runs as a node of release 0.2 does, with no archive.
    let net = sandbox.network(&Init { archive: None, ..pruning(1, directory(&sandbox)) });
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    assert_eq!(status(&node).unwrap().archived, None);
    net.stop(&[0]).unwrap();
    sandbox.ok("localnet init --dir other");
    fs::create_dir(sandbox.path("history")).unwrap();
    copy(&sandbox, "other/genesis.json", "history");
    set_archive(&sandbox, "net/node0", "../../history");
    net.start(&[0]).unwrap();
    await_status(&node, "it names the cause", is_troubled("another network"));
    assert_eq!(fs::read_dir(sandbox.path("history")).unwrap().count(), 1);

    fs::remove_file(sandbox.path("history/genesis.json")).unwrap();
    await_status(&node, "it is archived", |now| now.archived > Some(height_of(&paid)));
    // No client asks for this one, so only the scrub can find that it is gone.
    let first = object(&sandbox, "history", "bodies", 0);
    fs::remove_file(&first).unwrap();
    until("the scrub has mended it", || {
        first.exists() && metric(&node, "archive_damage_total") >= 1.0
    });
    let damage = metric(&node, "archive_damage_total");
    fs::rename(sandbox.path("history"), sandbox.path("unmounted")).unwrap();
    await_status(&node, "it names the cause", is_troubled("genesis.json"));
    load_until_a_snapshot(&sandbox, &net);
    wait_blocks(&net, 0, 100);
    let now = status(&node).unwrap();
    assert_eq!((now.voting, now.earliest.local_bodies), (true, Height(1)));
    assert!(
        metric(&node, "archive_failing") == 1.0 && metric(&node, "archive_epochs_behind") > 2.0
    );

    // It comes back without what the node had uploaded, and already counted as safe.
    objects::remove_all(&sandbox, "unmounted", "bodies");
    let _ = fs::remove_dir_all(sandbox.path("history"));
    fs::rename(sandbox.path("unmounted"), sandbox.path("history")).unwrap();
    let last = await_pruning(&node, height_of(&paid) + 40).archived.unwrap();
    assert_served(&node, &paid);
    assert!(metric(&node, "archive_damage_total") > damage);
    sandbox.ok(&format!("{AUDIT} --archive history --to {last}"));
}

#[test]
fn a_node_that_has_dropped_signatures_moves_its_history_in_and_serves_it() {
    let sandbox = Sandbox::new();
    let init = Init {
        signature_blocks: Some(1),
        keep_certificates: true,
        ..pruning(1, directory(&sandbox))
    };
    let net = sandbox.network(&Init { archive: None, body_blocks: None, ..init });
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    load_until_a_snapshot(&sandbox, &net);
    let signed = format!("{AUDIT} --node {} --to {}", node.url(), height_of(&paid));
    until("the signatures are gone", || sandbox.run(&signed).1["problem"] == "missing");
    net.stop(&[0]).unwrap();
    let config = fs::read_to_string(net.home(0).config_path()).unwrap();
    fs::write(net.home(0).config_path(), config.replace("signature_blocks", "body_blocks"))
        .unwrap();
    set_archive(&sandbox, "net/node0", "../../history");
    sandbox.ok("node --accept-retention --home net/node0");
    net.start(&[0]).unwrap();
    let last = await_pruning(&node, height_of(&paid) + 40).archived.unwrap();
    assert_served(&node, &paid);
    let audit = |depth| {
        sandbox.run(&format!(
            "audit --genesis net/genesis.json --archive history --to {last} --depth {depth}"
        ))
    };
    assert_eq!(audit("certificates").1["certificates_checked"], last.0);
    assert_eq!(audit("transfers").1["problem"], "missing");
}

#[test]
fn a_follower_with_no_peers_is_exported_though_its_last_headers_have_no_bodies() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 35);
    let url = net.node(0).unwrap().url().to_owned();
    sandbox.ok(&format!("export --node {url} --archive source --to 29"));
    objects::remove(&sandbox, "source", "bodies", 2);
    net.down().unwrap();
    new_home(&sandbox, "alone", &[net.network.validators[0].p2p.clone()], "");
    assert!(
        sandbox.fails("bad_input", "restore --home alone --archive source").contains("block 20")
    );
    let alone = start_home(&sandbox, &net, "alone").1;
    await_status(&alone, "it has loaded", |now| (now.height.0, now.headers.0) == (19, 29));
    let exported = sandbox.ok(&format!("export --node {} --archive copy", alone.url()));
    assert_eq!(exported["bodies"], 19);
    assert_eq!(sandbox.ok(&format!("{AUDIT} --archive copy"))["blocks"], 19);
}

/// Starts a follower whose disk fails each read of these files, under whatever name, and waits until it
/// has all again.
fn mends_unreadable(files: &[&str]) {
    use std::os::unix::fs::MetadataExt;
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..quick(1) });
    let node = follower(&sandbox, &net, "sick", |it| it.retention.keep_certificates = true);
    let is_whole =
        |now: &Status| now.caught_up && now.height > Height(25) && now.history_gaps.is_empty();
    await_status(&node, "it has all", is_whole);
    // Upkeep writes some caches in its own time.
    for name in files {
        until(&format!("it has {name}"), || sandbox.path("sick/data").join(name).exists());
    }
    stop_home(&sandbox, "sick");
    let is_sound = files.iter().map(|name| {
        // The link keeps a new file from getting the same number.
        let link = sandbox.path(&name.replace('/', "-"));
        fs::hard_link(sandbox.path("sick/data").join(name), &link).unwrap();
        format!("it.st_ino != {}UL", link.metadata().unwrap().ino())
    });
    let is_sound = Vec::from_iter(is_sound).join(" && ");
    let source = format!(
        "#include <errno.h>\n#include <sys/stat.h>\n#include <sys/syscall.h>\n#include <unistd.h>
        static int is_sound(int file) {{
            struct stat it;
            return fstat(file, &it) || ({is_sound}) || !(errno = EIO);
        }}
        ssize_t pread64(int file, void *bytes, size_t len, off_t at) {{
            return is_sound(file) ? syscall(SYS_pread64, file, bytes, len, at) : -1;
        }}
        ssize_t read(int file, void *bytes, size_t len) {{
            return is_sound(file) ? syscall(SYS_read, file, bytes, len) : -1;
        }}"
    );
    build_shim(&sandbox, &source);
    let mut start = sandbox.keyturn("node --home sick");
    let mut process = start.env("LD_PRELOAD", sandbox.path("shim.so")).spawn().unwrap();
    let audit =
        format!("audit --genesis net/genesis.json --depth all --to 25 --node {}", node.url());
    until("it has all again", || {
        assert_eq!(process.try_wait().unwrap(), None, "the node has stopped");
        status(&node).is_some_and(|now| is_whole(&now))
            && sandbox.run(&format!("{audit} --timeout 5")).0 == 0
    });
    let found = metric(&node, "disk_damage_total");
    process.kill().and_then(|()| process.wait()).unwrap();
    assert!(found >= 2.0);
}

#[test]
fn a_node_fetches_again_what_its_disk_cannot_read() {
    mends_unreadable(&["bodies/000000000001.bodies", "snapshots/000000000000.snapshots"]);
}

#[test]
fn old_certificates_and_caches_that_cannot_be_read_stop_no_node() {
    let certificates = "certificates/000000000001.certificates";
    let caches = ["bodies.cache", "committees.cache", "roots.cache", "unsigned.cache"];
    mends_unreadable(&[&caches[..], &[certificates, "synced.mark"]].concat());
}

#[test]
#[should_panic(expected = "the node has stopped")]
fn known_limit_sealed_headers_that_cannot_be_read_stop_no_node() {
    mends_unreadable(&["sealed/000000000000.sealed"]);
}

/// A preloaded library makes `link` fail, as it does on Azure Files or a mounted bucket.
#[test]
fn an_archive_needs_no_hard_links() {
    let sandbox = Sandbox::new();
    let fails = "() { errno = EOPNOTSUPP; return -1; }";
    let source = format!("#include <errno.h>\nint link{fails}\nint linkat{fails}\n");
    build_shim(&sandbox, &source);
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 12);
    let export = format!("export --node {} --archive share", net.node(0).unwrap().url());
    let output = sandbox.keyturn(&export).env("LD_PRELOAD", sandbox.path("shim.so")).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    sandbox.ok(&format!("{AUDIT} --archive share"));
}
