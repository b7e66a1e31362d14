//! A writer starts only on an empty place, or on its own network's archive.

use std::fs;
use std::path::Path;
use std::time::Duration;

use keyturn_archive::{Access, Archive, Bucket, Location, is_loss};
use keyturn_chain::Genesis;
use tempfile::tempdir;

use crate::support::{Scratch, framed, genesis};

fn create(dir: &Path, genesis: &Genesis) -> Result<(), String> {
    let created = Archive::create(&Location::Directory(dir.into()), genesis);
    created.map(drop).map_err(|error| error.to_string())
}

#[test]
fn a_directory_with_another_use_is_refused_and_left_as_it_is() {
    let genesis_file = serde_json::to_string(&genesis()).unwrap();
    // A node's data has files with the names of an archive's, and its home has a genesis file.
    let data = [("bodies/000000000000.bodies", "blocks"), ("signing.record", "votes")];
    let home = [("genesis.json", &*genesis_file), ("config.toml", "")];
    for files in [data, home] {
        let dir = tempdir().unwrap();
        for (name, text) in files {
            fs::create_dir_all(dir.path().join(name).parent().unwrap()).unwrap();
            fs::write(dir.path().join(name), text).unwrap();
        }
        assert!(create(dir.path(), &genesis()).unwrap_err().contains(files[1].0));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }
}

#[test]
fn a_new_file_system_is_empty_and_an_archive_in_use_may_hold_notes() {
    let dir = tempdir().unwrap();
    for name in ["lost+found", ".snapshot"] {
        fs::create_dir(dir.path().join(name)).unwrap();
    }
    create(dir.path(), &genesis()).unwrap();
    fs::create_dir(dir.path().join("headers")).unwrap();
    fs::write(dir.path().join("README"), "").unwrap();
    create(dir.path(), &genesis()).unwrap();
}

#[test]
fn an_archive_that_has_lost_its_genesis_file_is_still_its_own_networks() {
    for (name, tag) in [("bodies/000000000003.bodies", b"body"), ("manifests/any.headers", b"head")]
    {
        let (scratch, other) = (Scratch::new(), Genesis { time_ms: 1, ..genesis() });
        scratch.write(name, &framed(*tag, [(30, 0u8)].into_iter()));
        fs::remove_file(scratch.path("genesis.json")).unwrap();
        assert!(create(scratch.dir.path(), &other).unwrap_err().contains("another network"));
        assert!(!scratch.path("genesis.json").exists());
        create(scratch.dir.path(), &genesis()).unwrap();
    }
}

/// A named pipe blocks whoever opens it, as a frozen mount does.
#[test]
fn a_directory_that_does_not_answer_fails_and_has_lost_nothing() {
    let dir = tempdir().unwrap();
    let mut mkfifo = std::process::Command::new("mkfifo");
    assert!(mkfifo.arg(dir.path().join("genesis.json")).status().unwrap().success());
    let access = Access { patience: Duration::from_secs(5), ..Access::default() };
    let bucket = Bucket::open(&Location::Directory(dir.path().into()), access).unwrap();
    let error = Archive::new(bucket, &genesis()).claimed_network().unwrap_err();
    assert!(!is_loss(&error) && error.to_string().contains("has not answered"), "{error}");
}
