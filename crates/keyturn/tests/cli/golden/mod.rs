//! The files that each release wrote, which every later build must read as that one did.

mod archive_by_hash;
mod format_1;
mod home;
mod overfull_log;
mod release_0_2;
mod release_0_3;
mod release_0_4;
mod version_4;
mod version_5;
mod version_6;
mod version_7;

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use keyturn_chain::encode;
use keyturn_crypto::Hash;
use keyturn_store::{Keeper, SigningRecord};

use crate::support::Sandbox;

/// The bytes of every file under `dir`, by its path from there.
fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), PathBuf::from(entry.file_name()));
        if path.is_dir() {
            found.extend(files(&path).into_iter().map(|(inner, bytes)| (name.join(inner), bytes)));
        } else {
            found.insert(name, fs::read(path).unwrap());
        }
    }
    found
}

fn golden(folder: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden").join(folder));
    files.remove(Path::new("README.md"));
    files
}

fn digest(folder: &str) -> String {
    let named = |(path, bytes): (PathBuf, _)| (path.to_str().unwrap().to_owned(), bytes);
    Hash::raw(&encode(&Vec::from_iter(golden(folder).into_iter().map(named)))).to_string()
}

/// A copy in which keys have the mode that git does not keep.
fn scratch_copy(folder: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    for (name, bytes) in golden(folder) {
        let path = sandbox.path("").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, bytes).unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    }
    sandbox
}

#[test]
fn the_signing_record_of_every_release_keeps_its_contents_and_gains_an_id() {
    for folder in ["format-1", "release-0.2", "release-0.3"] {
        let sandbox = scratch_copy(folder);
        let home = keyturn_node::Home::new(sandbox.path("home"));
        let (network, validator) =
            (home.genesis().unwrap().hash(), home.config().unwrap().validator);
        let before = SigningRecord::find(&home.data_dir()).unwrap().recovered;
        assert!(before.ids.is_none() && before.last_vote().is_some(), "{folder}");
        let (_, opened) =
            SigningRecord::open(&home.data_dir(), Keeper { network, validator, signer: None })
                .unwrap();
        let after = SigningRecord::find(&home.data_dir()).unwrap().recovered;
        assert!(
            after.ids.is_some() && after.ids == opened.ids && after.records == before.records,
            "{folder}"
        );
    }
}

#[test]
fn the_archive_of_every_release_restores_an_empty_node() {
    use release_0_2::{Running, ok};
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = silent.local_addr().unwrap();
    for folder in
        ["format-1", "release-0.2", "release-0.3", "version-4", "version-5", "release-0.4"]
    {
        let sandbox = scratch_copy(folder);
        let audit = ok(&sandbox, "audit --genesis archive/genesis.json --archive archive");
        ok(&sandbox, &format!("init --home new --genesis archive/genesis.json --peers {peer}"));
        let restored = ok(&sandbox, "restore --home new --archive archive");
        assert!(
            restored["height"] == audit["blocks"] && restored["bodies_from"] == 1,
            "{folder}: {restored}"
        );
        let node = Running::start(&sandbox, "new", None);
        node.until("it has the last block's state", |now| {
            now.hash.to_string() == audit["head_hash"]
        });
    }
}
