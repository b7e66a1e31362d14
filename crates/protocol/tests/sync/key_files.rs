//! Accounts' long keys are written once, to files that snapshots name.

use std::sync::{Arc, LazyLock};

use keyturn_chain::{
    AccountId, Action, Amount, Genesis, Height, Order, Rekeying, Transfer, ValidatorId, encode,
};
use keyturn_crypto::{Hash, Keys, ProtocolVersion, PublicKey, Scheme, Signer};
use keyturn_ledger::{Batch, Bundle, Restore, State};
use keyturn_storage::{ChainReader, ChainWriter, KeyDisk, MemoryChain, Proofs, named_files};

use crate::network::{Network, account, secret, settings};
use crate::node::Node;

const OPENED: u32 = 4000;

/// A chain of 100 blocks that has opened lattice accounts, and has a snapshot of all of them.
pub static OPENINGS: LazyLock<(Genesis, MemoryChain)> = LazyLock::new(|| {
    let mut network = Network::of(ProtocolVersion::usual(), 0);
    for first in (0..OPENED).step_by(500) {
        open(&mut network, (first..first + 500).map(lattice_keys));
    }
    let opened_at = network.height();
    while network.node.disk.snapshots().last() < Some(&opened_at) {
        network.commit(Vec::new(), 2000);
    }
    network.grow_to(100);
    let written = network.node.disk.keys().written_bytes();
    assert_eq!(written, OPENED as usize * key_bytes(), "each key is written once");
    (network.genesis, network.node.disk)
});

fn lattice_keys(number: u32) -> Keys {
    let bytes = Hash::raw(&number.to_le_bytes()).0.repeat(61);
    PublicKey { scheme: Scheme::ML_DSA_65, bytes }.into()
}

fn key_bytes() -> usize {
    encode(&lattice_keys(0)).len()
}

fn commit(network: &mut Network, transfers: Vec<Transfer>) {
    let bundle = Bundle { controls: Vec::new(), transfers };
    let batch = Batch::new(ValidatorId(0), network.height().next(), bundle);
    let task = network.decide(Arc::new(batch));
    network.node.perform(task);
    network.node.disk.prune();
}

fn open(network: &mut Network, keys: impl Iterator<Item = Keys>) {
    let sender = AccountId::of(&account(0).keys());
    let opening = |keys| {
        let order =
            Order { sender, action: Action::open(keys, Amount(1)), ..network.transfer().order };
        order.sign(&network.genesis.hash(), &account(0))
    };
    let transfers = keys.map(opening).collect();
    commit(network, transfers);
}

/// With every key in it.
pub fn whole_state(node: &Node) -> Vec<Vec<u8>> {
    node.with_state(|state| state.freeze().into_parts().collect())
}

#[test]
fn a_snapshot_names_its_keys_and_a_peer_gets_them_whole_and_may_not_name_them() {
    let (genesis, disk) = (&OPENINGS.0, OPENINGS.1.backup());
    let height = disk.snapshots().pop().unwrap();
    let [stored, sent] = [disk.load_snapshot_part(height, 2), disk.snapshot_part(height, 2)]
        .map(|it| it.unwrap().unwrap());
    assert!(10 * stored.len() < sent.len() && !named_files(&stored).is_empty());
    let manifest = keyturn_chain::decode(&disk.snapshot_part(height, 0).unwrap().unwrap()).unwrap();
    let restore = Restore::new(genesis, manifest, disk.header(height).unwrap().as_ref()).unwrap();
    let mut restore = restore.keeping_keys_in(disk.key_store());
    assert!(restore.add(1, &stored).is_err());
    restore.add(1, &sent).unwrap();
}

#[test]
fn endless_rekeys_and_power_cuts_lose_no_key_and_do_not_fill_the_disk() {
    // Before version 3, a leaf holds the whole key.
    for version in [ProtocolVersion::FIRST, ProtocolVersion::usual()] {
        let mut network = Network::of(version, 0);
        let new_signer = |number| Signer::from(secret(Scheme::ML_DSA_65, "rekeyed", number));
        let mut signers = Vec::from_iter((0..7).map(new_signer));
        let ids = Vec::from_iter(signers.iter().map(|it| AccountId::of(&it.keys())));
        open(&mut network, signers.iter().map(Signer::keys));
        for turn in 1..=200 {
            let rekey = |((account, present), number): ((&AccountId, &mut Signer), u32)| {
                let (order, new) = (network.transfer().order, new_signer(7 * turn + number));
                let (hash, keys) = (network.genesis.hash(), new.keys().into());
                let proof = new.sign(
                    &hash,
                    &Rekeying { account: *account, reference: order.reference, keys: &keys },
                );
                let order =
                    Order { sender: *account, action: Action::Rekey { keys, proof }, ..order };
                order.sign(&hash, &std::mem::replace(present, new))
            };
            let transfers = ids.iter().zip(&mut signers).zip(0..).map(rekey).collect();
            commit(&mut network, transfers);
            // So each file keeps one key that never changes.
            open(&mut network, [lattice_keys(turn)].into_iter());
            if turn % 23 == 0 {
                let before = whole_state(&network.node);
                network.node =
                    Node::start(&network.genesis, network.node.disk.backup(), settings());
                assert!(whole_state(&network.node) == before);
            }
        }
        let keys_of = |id| network.node.with_state(|state| state.account(id).unwrap().keys);
        assert!(ids.iter().zip(&signers).all(|(id, signer)| keys_of(id) == signer.keys()));
        let ended_at = network.height();
        while network.node.disk.oldest_snapshot() < Some(ended_at) {
            network.commit(Vec::new(), 500);
            network.node.disk.prune();
        }
        let held = network.node.disk.keys().held_bytes() / key_bytes();
        assert!(held < 2 * 207, "the disk holds {held} keys");
    }
}

#[test]
fn a_file_of_keys_that_is_lost_or_cut_short_costs_only_time() {
    let whole = whole_state(&Node::start(&OPENINGS.0, OPENINGS.1.backup(), settings()));
    for (is_lost, has_bodies) in [(true, true), (false, true), (false, false)] {
        let disk = OPENINGS.1.backup();
        match is_lost {
            true => disk.keys().remove(9).unwrap(),
            false => disk.keys().harm(9, |bytes| _ = bytes.pop()),
        }
        disk.prune_bodies(Height(if has_bodies { 0 } else { 10 }));
        let mut node = Node::start(&OPENINGS.0, disk, settings());
        if !has_bodies {
            node.link(&OPENINGS.1);
        }
        node.catch_up_with(&OPENINGS.1);
        assert!(whole_state(&node) == whole);
    }
}

#[test]
fn rot_under_keys_that_fit_the_memory_is_mended_by_the_next_snapshot() {
    let mut network = Network::of(ProtocolVersion::usual(), 0);
    open(&mut network, (0..2).map(lattice_keys));
    network.grow_to(30);
    network.node.disk.keys().harm(1, |bytes| bytes[100] ^= 1);
    let first = network.node.disk.snapshots();
    while network.node.disk.snapshots() == first {
        network.commit(Vec::new(), 2);
    }
    let bare = network.node.disk.backup();
    bare.prune_bodies(network.height().next());
    let node = Node::start(&network.genesis, bare, settings());
    assert_eq!(node.with_state(State::root), network.node.with_state(State::root));
    assert!(whole_state(&node) == whole_state(&network.node));
}
