//! The merge of sixteen epochs' indexes into one.

use rustix::fs::{Mode, OFlags, open};

use super::*;

/// A named pipe in place of its first page makes this merge last, as a large one does for hours.
#[test]
#[should_panic(expected = "the merge holds up the uploads")]
fn known_limit_epochs_are_uploaded_during_a_long_merge_of_indexes() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = net.node(0).unwrap();
    await_status(&node, "an epoch is archived", |now| now.archived > Some(Height(0)));
    let pages = sandbox.path("history/index/1/000000000000/000000.pages");
    fs::create_dir_all(pages.parent().unwrap()).unwrap();
    assert!(sandbox.command("mkfifo").arg(&pages).status().unwrap().success());

    await_status(&node, "a merge is due", |now| now.archived >= Some(Height(159)));
    let now = await_status(&node, "uploads fall behind, or are far past the merge", |now| {
        now.archived.is_some_and(|it| it + 30 < now.height || it > Height(300))
    });
    until("the merge is at the pipe's other end", || {
        open(&pages, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()).is_ok()
    });
    assert!(now.archived > Some(Height(300)), "the merge holds up the uploads");
}
