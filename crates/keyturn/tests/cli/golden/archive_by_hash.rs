//! The layout of archives that followed release 0.3's. Writers of different builds share an archive,
//! so each must get the same names and bytes for the same blocks.

use std::fs;

use keyturn_chain::Height;
use keyturn_node::Home;
use serde_json::Value;

use super::release_0_2::{Running, ok};
use super::{digest, files, scratch_copy};

const FOLDER: &str = "archive-by-hash";

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "11584bc4cd35e45fbeb9d7137d1aaffb929636467e4b9bf43bb4f1b8ddf57dba");
}

#[test]
fn it_passes_an_audit_and_a_node_that_is_restored_from_it_writes_the_same_objects() {
    let sandbox = scratch_copy(FOLDER);
    fs::copy(sandbox.path("archive/genesis.json"), sandbox.path("genesis.json")).unwrap();
    for depth in ["certificates", "transfers"] {
        let audit = format!("audit --genesis genesis.json --archive archive --depth {depth}");
        assert_eq!(ok(&sandbox, &audit)["blocks"], 169);
    }

    ok(&sandbox, "init --home home --genesis genesis.json --peers 127.0.0.1:1");
    let home = Home::new(sandbox.path("home"));
    let mut config = home.config().unwrap();
    (config.archive, config.retention.keep_certificates) = ("../again".parse().ok(), true);
    home.write_config(&config).unwrap();
    assert_eq!(ok(&sandbox, "restore --home home --archive archive")["height"], 169);
    let node = Running::start(&sandbox, "home", None);
    let paid: Value =
        serde_json::from_slice(&fs::read(sandbox.path("paid.json")).unwrap()).unwrap();
    node.until("it has uploaded", |now| now.archived >= Some(Height(159)));
    let found =
        ok(&sandbox, &format!("receipt get {} {}", paid["id"].as_str().unwrap(), node.source()));
    assert_eq!(found["hash"], paid["hash"]);

    // A node may wait for a block after an epoch before it uploads that.
    let mut golden = files(&sandbox.path("archive"));
    golden.retain(|name, _| {
        !name.starts_with("nodes") && !name.to_str().unwrap().contains("/000000000169-")
    });
    for (name, bytes) in golden {
        let path = sandbox.path("again").join(&name);
        node.until(&format!("it has written {}", name.display()), |_| path.exists());
        assert!(fs::read(path).unwrap() == bytes, "{} has other bytes", name.display());
    }
}
