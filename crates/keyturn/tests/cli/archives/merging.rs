//! The merge of sixteen epochs' indexes into one.

use rustix::fs::{Mode, OFlags, open};

use super::*;

/// A named pipe in place of its first page makes this merge last, as a large one does for hours.
#[test]
fn epochs_are_uploaded_during_a_long_merge_of_indexes() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = net.node(0).unwrap();
    await_status(&node, "an epoch is archived", |now| now.archived > Some(Height(0)));
    let pages = sandbox.path("history/index/1/000000000000/000000.pages");
    fs::create_dir_all(pages.parent().unwrap()).unwrap();
    assert!(sandbox.command("mkfifo").arg(&pages).status().unwrap().success());

    await_status(&node, "uploads are far past the merge", |now| now.archived > Some(Height(330)));
    let root = |number: u64| sandbox.path(&format!("history/index/1/{number:012}.root"));
    assert!(!root(0).exists());

    let writer = sandbox.path("writer");
    fs::rename(&pages, &writer).unwrap();
    until("the merge goes on, and then the next", || {
        drop(open(&writer, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()));
        root(0).exists() && root(1).exists()
    });
    await_status(&node, "all is well", |now| now.archive_trouble.is_none());
}

#[test]
fn an_index_that_a_merge_cannot_read_for_now_is_no_gap() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = net.node(0).unwrap();
    await_status(&node, "an epoch is archived", |now| now.archived > Some(Height(0)));
    let folder = sandbox.path("history/index/0/000000000000");
    restart_with(&sandbox, &net, |_| {
        fs::remove_dir_all(&folder).unwrap();
        make_unreadable(&folder);
    });
    await_status(&node, "uploads are far past the merge", |now| now.archived > Some(Height(220)));
    assert!(!net.home(0).data_dir().join("archive.gaps").exists());

    fs::remove_file(folder).unwrap();
    until("the merge goes on", || sandbox.path("history/index/1/000000000000.root").exists());
    await_status(&node, "all is well", |now| now.archive_trouble.is_none());
}
