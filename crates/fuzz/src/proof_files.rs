//! A proof file has one spelling, and no change to a true one proves anything else.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use keyturn_chain::{ProofFile, Subject, Trust};

/// The root of trust of a golden network, and its true files.
struct Network {
    trust: Trust,
    files: Vec<Vec<u8>>,
    subjects: Vec<Subject>,
}

impl Network {
    fn read(folder: &str, proofs: &str, is_proof: fn(&Path) -> bool) -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden").join(folder);
        let genesis = keyturn::files::read_genesis(&folder.join("genesis.json")).unwrap();
        let paths = fs::read_dir(folder.join(proofs)).unwrap().map(|it| it.unwrap().path());
        let files = Vec::from_iter(paths.filter(|it| is_proof(it)).map(|it| fs::read(it).unwrap()));
        let subjects = files.iter().map(|it| ProofFile::from_bytes(it).unwrap().subject).collect();
        Self { trust: Trust::new(&genesis, None).unwrap(), files, subjects }
    }
}

/// The second has the proofs of a credit transfer's order and end.
static NETWORKS: LazyLock<[Network; 2]> = LazyLock::new(|| {
    let is_proof = |path: &Path| path.extension().is_some_and(|it| it == "proof");
    [
        Network::read("format-1", "receipts", |_| true),
        Network::read("chains/recorded-7", "", is_proof),
    ]
});

pub fn check(input: &[u8]) {
    let Ok(proof) = ProofFile::from_bytes(input) else { return };
    assert_eq!(proof.to_bytes(), input, "a second spelling");
    let is_it = |subject: &Subject| match &proof.subject {
        Subject::Block(_) => subject.header() == proof.subject.header(),
        receipt => subject == receipt,
    };
    for network in NETWORKS.iter().filter(|it| proof.verify(&mut it.trust.clone()).is_ok()) {
        assert!(network.subjects.iter().any(is_it), "a forgery verifies");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    NETWORKS.iter().flat_map(|it| it.files.clone()).collect()
}

#[test]
fn the_proofs_of_a_credit_transfer_verify() {
    let Network { trust, files, .. } = &NETWORKS[1];
    let proofs = files.iter().map(|it| ProofFile::from_bytes(it).unwrap());
    let facts = proofs.filter(|it| matches!(it.subject, Subject::Fact(_)));
    assert_eq!(Vec::from_iter(facts.map(|it| it.verify(&mut trust.clone()).is_ok())), [true; 2]);
}
