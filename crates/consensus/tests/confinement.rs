//! Nothing in a node but this crate signs a vote, and this crate knows no clock, peer or batch.

use std::fs;
use std::path::{Path, PathBuf};

const NOWHERE: [PathBuf; 0] = [];

/// The product's files under `dir` that mention `text`.
fn mentioning(dir: &Path, text: &str) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.file_stem().is_some_and(|name| name == "tests") {
            continue;
        }
        if path.is_dir() {
            found.extend(mentioning(&path, text));
        } else if String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(text) {
            found.push(path);
        }
    }
    found
}

fn source_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src")
}

#[test]
fn only_the_core_signs_votes() {
    let signing = |name| mentioning(&source_of(name), "Vote::sign");
    assert_eq!(signing("consensus"), [source_of("consensus").join("guard/signer.rs")]);
    for name in ["protocol", "node", "keyturn"] {
        assert_eq!(signing(name), NOWHERE);
        assert_eq!(mentioning(&source_of(name), ".vote(seat"), NOWHERE);
    }
}

#[test]
fn the_core_knows_no_clock_and_no_link() {
    for name in ["std::time", "std::net", "std::thread", "keyturn_ledger"] {
        assert_eq!(mentioning(&source_of("consensus"), name), NOWHERE);
    }
}
