//! What a reader gets of two histories, by their names alone.

use std::fs;

use keyturn_archive::{Archive, Catalog, Location};
use keyturn_chain::{Checkpoint, Height};
use keyturn_crypto::Hash;

use crate::support::genesis;

#[test]
fn a_history_that_ends_within_an_epoch_gets_no_handover_of_the_other_at_its_end() {
    let (directory, genesis) = (tempfile::tempdir().unwrap(), genesis());
    let manifests = directory.path().join("manifests");
    fs::create_dir(&manifests).unwrap();
    let list = |block: Checkpoint, rest: &str| {
        fs::write(manifests.join(format!("{:012}-{}{rest}", block.height.0, block.hash)), "")
            .unwrap();
    };
    let [short, long] = [(1, 14), (2, 19)].map(|(history, end)| {
        let block = |height: u8| Checkpoint {
            height: Height(height.into()),
            hash: Hash([history + height; 32]),
        };
        list(block(9), &format!("-{}.headers", genesis.hash()));
        list(block(end), &format!("-{}.headers", block(9).hash));
        block(end)
    });
    list(long, ".handovers");
    let archive = Archive::open(&Location::Directory(directory.path().into()), &genesis).unwrap();
    for (trusted, handovers) in [(long, vec![2]), (short, vec![])] {
        let mut catalog = Catalog::read(vec![archive.clone()], &genesis).unwrap();
        catalog.follow(trusted).unwrap();
        assert_eq!(catalog.handover_epochs(), handovers);
    }
}
