//! The small files that release 0.3 added to a home, or gave a version.

use std::fs;
use std::path::Path;

use keyturn::commands::block_on;
use keyturn_api::{Equivocations, paths};
use keyturn_chain::{Height, ValidatorId};
use keyturn_node::Home;
use keyturn_store::{ChainStore, Custodian, Retention, SigningRecord};

use super::{Running, place};
use crate::golden::{digest, files, golden, scratch_copy};
use crate::support::Sandbox;

const FOLDER: &str = "home-0.3";

fn bytes(name: &str) -> Vec<u8> {
    golden(FOLDER).remove(Path::new(name)).unwrap()
}

/// The home of release 0.1, with these golden files laid over it.
fn home_with(names: &[&str]) -> (Sandbox, Home) {
    let sandbox = scratch_copy("format-1");
    let home = Home::new(sandbox.path("home"));
    names.iter().for_each(|name| fs::write(home.dir().join(name), bytes(name)).unwrap());
    place(&home, None);
    (sandbox, home)
}

fn open(home: &Home) -> ChainStore {
    ChainStore::open(&home.data_dir(), &home.genesis().unwrap()).unwrap()
}

#[test]
fn the_files_have_not_changed() {
    assert_eq!(digest(FOLDER), "178dfbe9c1dee50abf6bb95ca45906faf72a31a3e68a3ff43bbe63df16e2449e");
}

#[test]
fn the_mark_and_the_retention_hold_what_they_did() {
    let (_sandbox, home) = home_with(&["data/synced.mark", "data/retention.record"]);
    let (store, newest) = (open(&home), "certificates/000000000004.certificates");
    assert_eq!(store.file_that_lost_headers(), Some(home.data_dir().join(newest)));
    assert_eq!(
        store.adopt_retention(Retention::default(), Custodian::Nobody).unwrap(),
        Err("retention.keep_certificates")
    );
}

#[test]
fn the_signing_mark_names_the_last_frame_of_its_record() {
    let (_sandbox, home) = home_with(&["data/signing.mark", "data/signing.record"]);
    assert!(!SigningRecord::find(&home.data_dir()).unwrap().recovered.lost);

    let (_sandbox, home) = home_with(&["data/signing.mark"]);
    let (mut record, mark) = (bytes("data/signing.record"), bytes("data/signing.mark"));
    let key = &mark[mark.len() - 8..];
    let last = (4096..record.len()).step_by(4096).find(|&at| record[at..].starts_with(key));
    record[last.unwrap()] ^= 1;
    fs::write(SigningRecord::path(&home.data_dir()), record).unwrap();
    assert!(SigningRecord::find(&home.data_dir()).unwrap().recovered.lost);
}

#[test]
fn the_fence_is_written_to_the_same_bytes() {
    let ((_sandbox, home), name) = (home_with(&[]), "data/sealed/999999999999.sealed");
    open(&home).shut_out_release_0_2().unwrap();
    assert_eq!(fs::read(home.dir().join(name)).unwrap(), bytes(name));
}

#[test]
fn the_addresses_and_the_stop_are_read() {
    let (sandbox, home) = home_with(&["data/addresses.json", "stopped.json"]);
    let addresses = [(ValidatorId(1), "127.0.0.1:30202".parse().unwrap())];
    assert_eq!(home.learned_addresses(), addresses.into());
    let error = Running::start(&sandbox, &home).stops_by(Height(0));
    assert!(error.contains("at height 44 does not execute here"), "{error}");
}

#[test]
fn a_proof_of_equivocation_is_read_only_in_a_known_format() {
    let sandbox = scratch_copy("release-0.2");
    let home = Home::new(sandbox.path("equivocation"));
    let mut names = files(home.dir()).into_keys();
    let path = home.dir().join(names.find(|name| name.ends_with("3.json")).unwrap());
    fs::write(home.config_path(), "").unwrap();
    place(&home, None);
    let proof = String::from_utf8(bytes("equivocation.json")).unwrap();
    for (text, count) in [(proof.replace("\"format\": 1", "\"format\": 2"), 0), (proof, 1)] {
        fs::write(&path, text).unwrap();
        let mut node = Running::start(&sandbox, &home);
        node.until("it listens", |_| true);
        let report: Equivocations =
            block_on(async { Ok(node.api.get(paths::EQUIVOCATIONS, &()).await?) }).unwrap();
        assert_eq!(report.equivocations.len(), count);
    }
}
