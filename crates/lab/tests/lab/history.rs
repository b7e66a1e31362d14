//! Generated histories, held against the audit.

use std::fs;
use std::path::Path;

use keyturn::files::read_genesis;
use keyturn_archive::Location;
use keyturn_audit::{ArchiveSource, Options, Problem, Report, audit};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};

use crate::lab;

/// Three eras of three epochs each. Two thirds of six validators is a whole number.
fn generate(options: &str) -> (TempDir, Value) {
    let dir = tempdir().unwrap();
    let size = "--blocks 89 --validators 6 --epoch-blocks 10";
    let written = lab(&format!("history --archive {} {size} {options}", dir.path().display()));
    (dir, written)
}

fn report(dir: &Path) -> Report {
    let genesis = read_genesis(&dir.join("genesis.json")).unwrap();
    let dir = &Location::Directory(dir.to_owned());
    audit(&genesis, &ArchiveSource::open(dir, &genesis).unwrap(), Options::default(), &drop)
}

fn verdict(dir: &Path) -> Option<(Problem, u64)> {
    report(dir).failure.map(|failure| (failure.problem, failure.first_bad_height.0))
}

#[test]
fn a_generated_history_has_three_equal_eras_and_passes() {
    let (dir, written) = generate("");
    let report = json!(report(dir.path()));
    assert_eq!((&report["ok"], &report["blocks"]), (&json!(true), &json!(89)));
    assert_eq!(report["head_hash"], written["head_hash"]);
    let eras = [(0, "ed25519"), (30, "ed25519+ml-dsa-65"), (60, "ml-dsa-65")];
    let eras = eras.map(|(height, suite)| json!({"from_height": height, "suite": suite}));
    assert_eq!(report["eras"], json!(eras));
}

#[test]
fn every_kind_of_corrupt_seal_is_found_at_its_epoch_in_every_era() {
    for kind in ["wrong-scheme", "stripped-half", "short-quorum"] {
        // The first and the last epoch of each era, whose seal is also a handover's.
        for (height, first) in [(0, 1), (29, 20), (30, 30), (55, 50), (61, 60), (89, 80)] {
            let (dir, _) = generate(&format!("--corrupt {kind}@{height}"));
            assert_eq!(verdict(dir.path()), Some((Problem::Bad, first)), "{kind}@{height}");
        }
    }
}

#[test]
fn a_damaged_or_absent_handover_is_found_at_the_epoch_that_it_starts() {
    for epoch in [3, 6] {
        let (dir, _) = generate("");
        let manifests = fs::read_dir(dir.path().join("manifests")).unwrap();
        let path = manifests.map(|it| it.unwrap().path()).find(|path| {
            let name = path.file_name().unwrap().to_str().unwrap();
            name.starts_with(&format!("{:012}", epoch * 10 - 1)) && name.ends_with("handovers")
        });
        let path = path.unwrap();
        let intact = fs::read(&path).unwrap();
        for at in (0..intact.len()).step_by(intact.len() / 20) {
            let mut damaged = intact.clone();
            damaged[at] ^= 0x80;
            fs::write(&path, damaged).unwrap();
            assert_eq!(verdict(dir.path()), Some((Problem::Bad, epoch * 10)), "byte {at}");
        }
        fs::remove_file(&path).unwrap();
        assert_eq!(verdict(dir.path()), Some((Problem::Missing, epoch * 10)));
    }
}
