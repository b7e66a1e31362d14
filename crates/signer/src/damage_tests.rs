//! A signer's start, after damage to each of its files in turn.

use std::fs;
use std::path::{Path, PathBuf};

use keyturn_chain::{Ballot, Statement};
use keyturn_consensus::Warrant;
use keyturn_crypto::{Keys, SecretKey, Suite};
use tempfile::TempDir;

use crate::fingerprints::{last_served, note_served, served_path};
use crate::tests::{A, B, Running, at, of_suite, take, vote};
use crate::{Coverage, Guard, Mirrored, Server, TokenSettings, local_store};

type Files = Vec<(PathBuf, Vec<u8>)>;

fn read_all(dir: &Path) -> Files {
    let folders = ["", "keys"].map(|folder| fs::read_dir(dir.join(folder)));
    let paths = folders.into_iter().flatten().flatten().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| (path.strip_prefix(dir).unwrap().into(), fs::read(&path).unwrap());
    paths.filter(|path| path.is_file() && !path.ends_with(".lock")).map(read).collect()
}

fn lay_out(files: &Files) -> TempDir {
    let dir = TempDir::new().unwrap();
    for (name, bytes) in files {
        let path = dir.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        keyturn_files::files::create_private(&path, bytes).unwrap();
    }
    dir
}

/// A signer's files at two times, its keys, and the votes that it must remember at the later time.
fn history() -> (Files, Files, Keys, Vec<Statement>) {
    let signer = Running::new();
    let older = read_all(signer.0.path());
    let keys = of_suite(&take(&mut signer.lease()).0, Suite::HYBRID);
    let votes = (5..7)
        .flat_map(|height| [Ballot::Prepare(A), Ballot::Commit(A)].map(|it| at(height, 0, it)));
    let votes: Vec<_> = votes.map(|statement| vote(&keys, statement).unwrap().statement).collect();
    (older, read_all(signer.0.path()), keys.keys(), votes)
}

/// A bit flipped at the start, middle and end, and in every page; cuts; and the older copy.
fn damaged(bytes: &[u8], older: Option<&Vec<u8>>) -> Vec<Vec<u8>> {
    let length = bytes.len();
    let places = [0, length / 2, length * 3 / 4, length - 1].into_iter();
    let flip = |at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
    let flips = places.chain((40..length).step_by(4096)).map(flip);
    let cuts = [0, length / 2, length.saturating_sub(4096)].map(|length| bytes[..length].to_vec());
    flips.chain(cuts).chain(older.cloned()).collect()
}

fn assert_whole(dir: &Path, keys: &Keys, votes: &[Statement]) {
    let keys = local_store(dir).unwrap().keyring().unwrap().signer(keys).unwrap();
    let mut guard = Guard::open(dir).unwrap();
    for signed in votes {
        assert!(guard.votes().iter().any(|held| held.statement == *signed), "{signed:?} is lost");
        let other = Statement { ballot: Ballot::Prepare(B), ..*signed };
        assert!(guard.sign((other, Warrant::Vacant), b"another block", &keys).is_err());
    }
}

/// A signer has started beside the unreadable key file `name`, which then gets its `bytes` back.
fn assert_goes_on_without(dir: &Path, (name, bytes): (&Path, &[u8])) {
    let said = local_store(dir).unwrap().list().unwrap_err().to_string();
    assert!(said.contains(name.to_str().unwrap()), "{said}");
    let scheme = name.file_name().unwrap().to_str().unwrap().split('.').next().unwrap();
    let other = SecretKey::generate(scheme.parse().unwrap());
    fs::write(dir.join(name), other.to_file(None).as_bytes()).unwrap();
    assert!(format!("{:#}", Server::open(dir).err().unwrap()).contains("has changed"));
    fs::write(dir.join(name), bytes).unwrap();
    Server::open(dir).unwrap();
}

#[test]
fn a_start_mends_any_one_damaged_file_or_names_it_and_the_remedy() {
    let (older, files, keys, votes) = history();
    assert!(files.len() >= 8);
    for (place, (name, bytes)) in files.iter().enumerate() {
        let older = older.iter().find(|(of, _)| of == name).map(|(_, bytes)| bytes);
        for bad in damaged(bytes, older) {
            let mut laid = files.clone();
            laid[place].1 = bad;
            let dir = lay_out(&laid);
            if let Err(error) = Server::open(dir.path()) {
                let said = format!("{error:#}");
                assert!(said.contains(name.to_str().unwrap()), "{name:?}: {said}");
                let remedies = ["restore", "delete", "A lost guard"];
                assert!(remedies.iter().any(|remedy| said.contains(remedy)), "{said}");
                assert!(Server::open(dir.path()).is_err(), "{said}");
                for (other, _) in files.iter().filter(|(other, _)| other != name) {
                    assert!(dir.path().join(other).exists(), "{other:?} is gone");
                }
                fs::write(dir.path().join(name), bytes).unwrap();
                Server::open(dir.path()).unwrap();
            } else if name.starts_with("keys") && local_store(dir.path()).unwrap().list().is_err() {
                assert_goes_on_without(dir.path(), (name, bytes));
            } else if name.ends_with("node.json") || name.ends_with("operator.json") {
                let parse = |bytes| serde_json::from_slice::<serde_json::Value>(bytes).unwrap();
                assert_eq!(parse(&laid[place].1), parse(bytes));
            }
            assert_whole(dir.path(), &keys, &votes);
        }
    }
}

#[test]
fn a_start_does_without_any_one_lost_file_or_names_it_and_a_good_copy_heals_it() {
    let (_, files, keys, votes) = history();
    for (name, bytes) in &files {
        let others = Vec::from_iter(files.iter().filter(|(other, _)| other != name).cloned());
        let dir = lay_out(&others);
        let refusal = Server::open(dir.path()).err().map(|error| format!("{error:#}"));
        for (other, _) in &others {
            assert!(dir.path().join(other).exists(), "{other:?} is gone with {name:?}");
        }
        refusal.iter().for_each(|said| assert!(said.contains(name.to_str().unwrap()), "{said}"));
        if refusal.is_some() || name.starts_with("keys") {
            keyturn_files::files::create_private(&dir.path().join(name), bytes).unwrap();
        }
        Server::open(dir.path()).unwrap();
        assert_whole(dir.path(), &keys, &votes);
    }
}

#[test]
fn a_record_that_is_put_back_after_later_starts_is_mended_for_good() {
    let (older, files, keys, votes) = history();
    let dir = lay_out(&files);
    let [record, copy] = Mirrored::paths(dir.path());
    fs::remove_file(&copy).unwrap();
    Server::open(dir.path()).unwrap();
    let (_, backup) = older.iter().find(|(name, _)| record.ends_with(name)).unwrap();
    fs::write(&record, backup).unwrap();
    assert_whole(dir.path(), &keys, &votes);
    fs::remove_file(&copy).unwrap();
    assert_whole(dir.path(), &keys, &votes);
}

#[test]
fn the_files_that_release_0_3_added_are_still_read() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden");
    let mut files = read_all(&golden.join("release-0.2/signer"));
    files.retain(|(name, _)| name != Path::new("served.json"));
    files.extend(read_all(&golden.join("signer-0.3")));
    let dir = lay_out(&files);
    let token = TokenSettings::read(dir.path()).unwrap().unwrap();
    assert_eq!(token.keys.unwrap().owner, [1, 2, 3, 4, 5, 6, 7, 8]);
    fs::remove_file(TokenSettings::path(dir.path())).unwrap();

    fs::remove_file(&Mirrored::paths(dir.path())[0]).unwrap();
    Guard::init(dir.path(), Coverage::All).unwrap();
    Server::open(dir.path()).unwrap();
    let guard = Guard::open(dir.path()).unwrap();
    assert_eq!(guard.votes().iter().map(|vote| vote.statement.height.0).max(), Some(83));
}

#[test]
fn the_note_of_the_served_node_gains_a_format_and_a_later_one_is_refused() {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden");
    let dir = TempDir::new().unwrap();
    let served = last_served(&golden.join("release-0.2/signer")).unwrap().unwrap();
    note_served(dir.path(), served).unwrap();
    let text = fs::read_to_string(served_path(dir.path())).unwrap();
    assert_eq!(text, fs::read_to_string(golden.join("signer-0.3/served.json")).unwrap());

    fs::write(served_path(dir.path()), text.replace("\"format\": 1", "\"format\": 2")).unwrap();
    let error = format!("{:#}", last_served(dir.path()).err().unwrap());
    assert!(error.contains(&keyturn_chain::Rejection::UnknownFormat(2).to_string()), "{error}");
}

#[test]
fn a_signer_starts_beside_a_damaged_key_file_unless_it_can_read_none() {
    let mut files = history().1;
    files.push(("keys/ml-dsa-87.0.key".into(), b"damaged".to_vec()));
    assert!(Server::open(lay_out(&files).path()).is_ok(), "one bad file stops the signer");
    files.retain(|(name, bytes)| !name.starts_with("keys") || bytes == b"damaged");
    let said = format!("{:#}", Server::open(lay_out(&files).path()).err().unwrap());
    assert!(said.contains("ml-dsa-87.0.key") && said.contains("restore"), "{said}");
}
