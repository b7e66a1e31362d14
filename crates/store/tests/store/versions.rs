use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use keyturn_chain::Height;
use keyturn_storage::ChainReader;
use keyturn_store::{ChainStore, Custodian, Retention, SigningRecord};
use tempfile::tempdir;

use crate::index::{BLOCKS, crowded};
use crate::record::KEEPER;
use crate::retention::snapshot;
use crate::support::{Chain, files, maintain, raise_version};

const KEEP_ALL: Retention = Retention {
    keep_certificates: true,
    body_blocks: None,
    signature_blocks: None,
    keeper: Custodian::Peer,
};

fn read_everything(chain: &Chain, data: &Path) -> io::Result<()> {
    SigningRecord::open(data, KEEPER)?;
    let store = ChainStore::open(data, &chain.genesis)?;
    store.adopt_retention(KEEP_ALL, Custodian::Nobody)?.unwrap();
    while store.maintain(KEEP_ALL)? {}
    for height in (1..=BLOCKS).map(Height) {
        store.certificate(height)?;
        store.body_bytes(height)?;
        store.snapshot_part(height, 0)?;
    }
    Ok(())
}

#[test]
fn any_file_of_an_unknown_version_is_refused_by_name_and_left_alone() {
    let (dir, chain) = (tempdir().unwrap(), Chain::new(BLOCKS));
    let data = dir.path();
    SigningRecord::init(data).unwrap();
    let mut store = crowded(&chain, data);
    snapshot(&mut store, BLOCKS);
    maintain(&store, KEEP_ALL);
    drop(store);
    read_everything(&chain, data).unwrap();

    let mut kinds = BTreeSet::new();
    for (path, bytes) in files(data) {
        if !kinds.insert(String::from_utf8(bytes[8..12].to_vec()).unwrap()) {
            continue;
        }
        raise_version(&path);
        let newer = fs::read(&path).unwrap();
        let message = read_everything(&chain, data).unwrap_err().to_string();
        let expected = format!("{}: format version 2 is unknown", path.display());
        assert!(message.starts_with(&expected), "{message}");
        assert!(fs::read(&path).unwrap() == newer, "{} was changed", path.display());
        fs::write(&path, bytes).unwrap();
    }
    let all = [
        "body", "cert", "guid", "hand", "indx", "keep", "kper", "outl", "rlog", "root", "seal",
        "sigm", "sign", "snap", "sync", "unsi", "whol",
    ];
    assert_eq!(Vec::from_iter(kinds), all);
}
