//! A read of old history that pruning overtakes.

use std::path::Path;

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
    // A keeper that never runs keeps all on the disk, while it becomes due to go.
    new_home(&sandbox, "absent", &[net.network.validators[0].p2p.clone()], "");
    name_keepers(&sandbox, &net, &["absent"]);
    block_on(net.up()).unwrap();
    let node = observed(&net, 0);
    let [early, late] = ["rent", "fuel"].map(|reference| {
        let paid = sandbox.ok(&format!("{PAY} {reference}"));
        wait_blocks(&net, 0, 10);
        paid
    });
    load_until_a_snapshot(&sandbox, &net);
    let tip = status(&node).unwrap().height;
    await_status(&node, "it is archived", |now| now.archived >= Some(tip + 50));

    // From here on, holds keep the later payment there, since the node prunes only what it has read back.
    net.down().unwrap();
    name_keepers(&sandbox, &net, &[]);
    sandbox.ok("node --accept-retention --home net/node0");
    let hold = |part: &Path| {
        let hold = holds.join(objects::name(part));
        fs::write(&hold, "").map(|()| hold).unwrap()
    };
    let parts = objects::all(&sandbox, "history", "bodies").into_iter();
    let later = parts.filter(|(end, _)| *end >= height_of(&late).0);
    let later = Vec::from_iter(later.map(|(_, part)| hold(&part)));
    let mut up = sandbox.keyturn("localnet up --dir net");
    assert!(up.env("LD_PRELOAD", sandbox.path("shim.so")).output().unwrap().status.success());
    let now = await_pruning(&node, height_of(&early));
    assert!(now.earliest.local_bodies <= height_of(&late));
    let hold = hold(&object(&sandbox, "history", "bodies", height_of(&early).0 / 10));

    let path = paths::fill(paths::STATEMENT, early["sender"].as_str().unwrap());
    let read = || {
        let mut entries = Err(None);
        // On a slow machine, the node or the client may give up on the archive meanwhile.
        until("it gives an answer that stands", || {
            let page = ask(async { Ok(node.get::<Value>(&path, &()).await) }).unwrap();
            let may_pass = page
                .as_ref()
                .is_err_and(|it| it.is_transient() && it.api_code() != Some(ErrorCode::Pruned));
            entries =
                page.map(|it| it["entries"].as_array().unwrap().len()).map_err(|it| it.api_code());
            !may_pass
        });
        entries
    };
    std::thread::scope(|scope| {
        let reading = scope.spawn(read);
        until("the read waits", || hold.metadata().unwrap().len() > 0);
        later.iter().for_each(|hold| fs::remove_file(hold).unwrap());
        await_pruning(&node, height_of(&late));
        fs::remove_file(&hold).unwrap();
        assert_eq!(reading.join().unwrap(), Ok(2));
    });
}
