//! A read of old history that pruning overtakes.

use super::deleting::name_keepers;
use super::*;

/// Opening a file waits while `holds/` has one of that name, and says so by writing into that.
const SHIM: &str = r#"
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    enum { CWD = -100, WRITE = 1 };
    int open64(const char *path, int flags, int mode) {
        char hold[8192];
        snprintf(hold, sizeof hold, "HOLDS%s", strrchr(path, '/') ?: "/");
        for (int file; (file = syscall(SYS_openat, CWD, hold, WRITE)) >= 0; usleep(10000)) {
            write(file, "+", 1);
            close(file);
        }
        return syscall(SYS_openat, CWD, path, flags, mode);
    }"#;

#[test]
fn a_statement_is_whole_though_a_block_of_it_is_pruned_while_the_archive_is_read() {
    let sandbox = Sandbox::new();
    let holds = sandbox.path("holds");
    fs::create_dir(&holds).unwrap();
    build_shim(&sandbox, &SHIM.replace("HOLDS", holds.to_str().unwrap()));
    let net = sandbox.stopped_network(&pruning(1, directory(&sandbox)));
    let mut up = sandbox.keyturn("localnet up --dir net");
    assert!(up.env("LD_PRELOAD", sandbox.path("shim.so")).output().unwrap().status.success());
    let node = net.node(0).unwrap();
    let keeper = follower(&sandbox, &net, "keeper", |_| ());
    let early = sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 20);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, height_of(&early));

    // A keeper that never runs keeps the next payment on the disk, once that is due to go.
    new_home(&sandbox, "absent", &[net.network.validators[0].p2p.clone()], "");
    name_keepers(&sandbox, &net, &["absent"]);
    until("it waits for the keeper", || metric(&node, "epochs_without_keeper") > 0.0);
    let late = height_of(&sandbox.ok(&format!("{PAY} fuel")));
    let later_snapshots = || {
        let files = fs::read_dir(net.home(0).data_dir().join("snapshots")).unwrap();
        let paths = files.map(|it| it.unwrap().path());
        let finished = paths.filter(|it| it.extension().is_some_and(|end| end == "snapshots"));
        finished.filter(|it| objects::number(it) > late.0 + 10).count()
    };
    // A node keeps two, and the bodies after them.
    for count in 1..=2 {
        until("a snapshot is taken", || {
            load(&sandbox);
            later_snapshots() >= count
        });
    }
    await_status(&keeper, "it has the payment", |now| {
        now.height > late + 10 && now.history_gaps.is_empty()
    });
    let now = await_status(&node, "it is archived", |now| now.archived >= Some(late + 50));
    assert!(now.earliest.local_bodies <= late);

    let hold =
        holds.join(objects::name(&object(&sandbox, "history", "bodies", height_of(&early).0 / 10)));
    fs::write(&hold, "").unwrap();
    let path = paths::fill(paths::STATEMENT, early["sender"].as_str().unwrap());
    let read = || {
        let page = ask(async { Ok(node.get::<Value>(&path, &()).await) }).unwrap();
        page.map(|page| page["entries"].as_array().unwrap().len()).map_err(|it| it.api_code())
    };
    let mut entries = std::thread::scope(|scope| {
        let reading = scope.spawn(read);
        until("the read waits", || reading.is_finished() || hold.metadata().unwrap().len() > 0);
        name_keepers(&sandbox, &net, &["keeper"]);
        await_pruning(&node, late);
        fs::remove_file(&hold).unwrap();
        reading.join().unwrap()
    });
    // On a slow machine, the node or the client may have given up on the archive meanwhile.
    until("it is not busy", || {
        let is_busy = matches!(entries, Err(None | Some(ErrorCode::Busy)));
        if is_busy {
            entries = read();
        }
        !is_busy
    });
    assert_eq!(entries, Ok(2));
}
