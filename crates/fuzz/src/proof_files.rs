//! A proof file has one spelling, and no change to a true one proves anything else.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use keyturn_chain::{ProofFile, Subject, Trust};

fn golden(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/format-1").join(name)
}

static TRUST: LazyLock<Trust> = LazyLock::new(|| {
    Trust::new(&keyturn::files::read_genesis(&golden("genesis.json")).unwrap(), None).unwrap()
});

static TRUE: LazyLock<Vec<Subject>> = LazyLock::new(|| {
    seeds().iter().map(|seed| ProofFile::from_bytes(seed).unwrap().subject).collect()
});

pub fn check(input: &[u8]) {
    let Ok(proof) = ProofFile::from_bytes(input) else { return };
    assert_eq!(proof.to_bytes(), input, "a second spelling");
    if proof.verify(&mut TRUST.clone()).is_ok() {
        let is_it = |subject: &Subject| match &proof.subject {
            Subject::Block(_) => subject.header() == proof.subject.header(),
            receipt => subject == receipt,
        };
        assert!(TRUE.iter().any(is_it), "a forgery verifies");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let files = fs::read_dir(golden("receipts")).unwrap();
    files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}
