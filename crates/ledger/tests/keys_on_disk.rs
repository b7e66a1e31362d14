//! A ledger whose long keys are all on disk. The store belongs to the process, so this has its own.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "accounts/bank.rs"]
mod bank;

use std::io;
use std::sync::{Arc, Mutex};

use bank::{Bank, open, signer_of};
use keyturn_chain::control::Change;
use keyturn_chain::{AccountId, Action, Amount, Order, Outcome, Rekeying};
use keyturn_crypto::{ProtocolVersion, Signer, Suite};
use keyturn_ledger::{
    Part, PartFile, Rebuild, Restore, Scratch, SnapshotError, State, spill_keys_to,
};

static DISK: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct Disk;

impl Scratch for Disk {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut disk, start) = (DISK.lock().unwrap(), offset as usize);
        let len = disk.len().max(start + bytes.len());
        disk.resize(len, 0);
        disk[start..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        bytes.copy_from_slice(&DISK.lock().unwrap()[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

#[derive(Debug)]
struct File(Vec<u8>);

impl PartFile for File {
    fn read_at(&self, bytes: &mut [u8], offset: u32) -> io::Result<()> {
        bytes.copy_from_slice(&self.0[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

fn stored(bytes: Vec<u8>) -> Part {
    Part { file: Some(Arc::new(File(bytes.clone()))), bytes }
}

/// How many accounts' keys the disk has room for.
fn places() -> usize {
    DISK.lock().unwrap().len() / keyturn_chain::encode(&lattice(0).keys()).len()
}

fn lattice(seed: u32) -> Signer {
    signer_of(Suite::LATTICE, seed)
}

#[test]
fn accounts_pay_and_rekey_in_both_forms_of_leaf_and_a_snapshot_keeps_the_keys_of_its_height() {
    spill_keys_to(Disk, 0);
    let mut bank = Bank::with((0..3).map(|who| (lattice(who).keys(), Amount(9))).collect());
    let sender = AccountId::of(&lattice(0).keys());
    assert_eq!(places(), 3);
    let settle = |bank: &mut Bank, number, signer: &Signer, action| {
        let order = Order { sender, ..bank.order(0, number, action) };
        assert_eq!(bank.commit(&[bank.sign(order, signer)]), [Outcome::Settled]);
    };
    settle(&mut bank, 100, &lattice(0), open(&lattice(3), 1));
    assert_eq!(places(), 4);
    bank.state.begin_increment();
    let base: Vec<_> = bank.state.freeze().into_parts().map(stored).collect();
    let (frozen, header) = (bank.state.freeze(), bank.tip().cloned());

    let mut present = lattice(0);
    for number in 10..30 {
        if number == 20 {
            bank.enact(Change::Version(ProtocolVersion::V3));
        }
        let (new, reference) = (lattice(number), bank::reference(number));
        let keys = new.keys().into();
        let rekeying = Rekeying { account: sender, reference, keys: &keys };
        let proof = new.sign(&bank.genesis.hash(), &rekeying);
        settle(&mut bank, number, &present, Action::Rekey { keys, proof });
        present = new;
    }
    let proof = bank.state.prove_account(&sender).unwrap();
    proof.check(bank.tip().unwrap()).unwrap();
    assert_eq!(proof.account.keys, present.keys());
    // One for the keys that only the snapshot has, and one for new keys while the old are still there.
    assert_eq!(places(), 6);

    // A start leaves the keys in the files that it loads.
    let manifest = |part: &Part| keyturn_chain::decode(&part.bytes).unwrap();
    let mut loaded = Restore::new(&bank.genesis, manifest(&base[0]), header.as_ref()).unwrap();
    (0..).zip(&base[1..]).for_each(|(at, part)| loaded.add_part(at, part).unwrap());
    let loaded = loaded.finish().unwrap();
    let increment: Vec<_> =
        bank.state.freeze().into_increment(loaded.height()).map(stored).collect();
    let manifests = (manifest(&base[0]), manifest(&increment[0]));
    let mut rebuild =
        Rebuild::new(&bank.genesis, manifests.0, manifests.1, bank.tip().unwrap()).unwrap();
    for part in &increment[1..] {
        rebuild
            .add(part, |chunk| Ok::<_, SnapshotError>(base[chunk as usize + 1].clone()))
            .unwrap();
    }
    let chunks = |state: &State| state.freeze().into_chunks().collect::<Vec<_>>();
    assert_eq!(
        chunks(&rebuild.into_redo().unwrap().finish(bank.tip()).unwrap()),
        chunks(&bank.state)
    );
    assert_eq!((loaded.account(&sender).unwrap().keys, places()), (lattice(0).keys().into(), 6));

    let mut restore = Restore::new(&bank.genesis, frozen.manifest(), header.as_ref()).unwrap();
    (0..).zip(frozen.into_chunks()).for_each(|(at, chunk)| restore.add(at, &chunk).unwrap());
    assert_eq!(restore.finish().unwrap().account(&sender).unwrap().keys, lattice(0).keys());
}
