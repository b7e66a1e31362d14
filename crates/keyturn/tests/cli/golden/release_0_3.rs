//! The home and the archive of a node of release 0.3.

use std::fs;
use std::path::Path;

use keyturn_chain::Height;
use serde_json::{Value, json};

use super::release_0_2::{Running, ok};
use super::{digest, files, golden, scratch_copy};
use crate::support::until;

const FOLDER: &str = "release-0.3";

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "a6f08bad40826e4322ad6f234f30fe07f499eeac89492f603edd2fd2dba81ae3");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_node_takes_its_archive_as_it_is_prunes_into_it_and_serves_from_it() {
    let sandbox = scratch_copy(FOLDER);
    Running::too_early(&sandbox, "home").stop();
    Running::raise(&sandbox, None);
    // The changelog's step for a node that has an archive and no keeper.
    let path = sandbox.path("home/config.toml");
    let step = "[retention]\narchive_is_replicated = true";
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("[retention]", step)).unwrap();
    let node = Running::start(&sandbox, "home", None);
    node.until("it uploads", |now| now.voting && now.archived > Some(Height(170)));
    let online = |words: &str| ok(&sandbox, &format!("{words} {}", node.source()));
    let validator = json!({"index": 0, "operator": "operator-0", "weight": 1,
        "home": sandbox.path("home"), "api": node.api.url(), "p2p": "127.0.0.1:1"});
    let network =
        json!({"format": 1, "genesis": sandbox.path("genesis.json"), "validators": [validator]});
    fs::write(sandbox.path("network.json"), network.to_string()).unwrap();
    until("it has pruned all that the earlier release wrote", || {
        let options = "--accounts 50 --bulk 64 --rate 25000 --seconds 2 --timeout 150";
        ok(&sandbox, &format!("load --network network.json {options}"));
        !sandbox.path("home/data/bodies/000000000016.bodies").exists()
    });

    for line in fs::read_to_string(sandbox.path("paid.jsonl")).unwrap().lines() {
        let paid: Value = serde_json::from_str(line).unwrap();
        let found = online(&format!("receipt get {}", paid["id"].as_str().unwrap()));
        assert_eq!([&found["height"], &found["hash"]], [&paid["height"], &paid["hash"]]);
    }
    assert_eq!(ok(&sandbox, "account statement test:90 --network network.json")["debits"], "14");
    node.until("it has no trouble", |now| {
        now.archive_trouble.is_none() && now.history_gaps.is_empty() && now.earliest.bodies.0 == 1
    });
    let audit = "audit --genesis genesis.json --archive archive --depth transfers --to 169";
    ok(&sandbox, audit);
    // An upload's draft could vanish during the walk.
    node.stop();
    let now = files(&sandbox.path("archive"));
    assert!(!now.keys().any(|name| name.starts_with("damaged")));
    for (name, bytes) in golden(FOLDER) {
        if let Ok(name) = name.strip_prefix(Path::new("archive")) {
            assert!(now[name] == bytes, "{} has changed", name.display());
        }
    }
}
