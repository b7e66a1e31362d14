use keyturn_chain::{AccountId, Amount, Order, Outcome, Rejection, decode, encode};
use keyturn_crypto::{Keys, PublicKey, Scheme, Suite};
use keyturn_ledger::{Frozen, Manifest, Restore, SnapshotError, State};

use crate::bank::{Bank, WINDOW, funded, id, open, pay, reference, signer, signer_of};

/// Restores `frozen`, a snapshot of `bank`'s tip, from its chunks in reverse.
pub fn restore(bank: &Bank, frozen: Frozen) -> State {
    let manifest: Manifest = decode(&encode(&frozen.manifest())).unwrap();
    let mut restore = Restore::new(&bank.genesis, manifest.clone(), bank.tip()).unwrap();
    let chunks: Vec<_> = (0..).zip(frozen.into_chunks()).collect();
    assert_eq!(chunks.len(), manifest.chunks() as usize);
    for (index, chunk) in chunks.iter().rev() {
        assert!(chunk.len() <= (1 << 20) + 4);
        assert_eq!(restore.missing().last(), Some(*index));
        restore.add(*index, chunk).unwrap();
    }
    restore.finish().unwrap()
}

/// A bank with keys of two suites, and references both held and released.
fn small_bank() -> Bank {
    with_some_history(Bank::new(2))
}

fn with_some_history(mut bank: Bank) -> Bank {
    bank.commit(&[bank.transfer(0, 1, open(&signer_of(Suite::LATTICE, 9), 1))]);
    bank.idle(WINDOW);
    bank.commit(&[bank.transfer(0, 2, pay(1, 1)), bank.transfer(1, 2, pay(0, 2))]);
    bank.commit(&[bank.transfer(0, 3, pay(1, 1))]);
    bank
}

/// Every string that differs from `bytes` in one byte, or by one byte of length.
fn alterations(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped =
        (0..bytes.len()).map(|at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat());
    flipped.chain([bytes[..bytes.len() - 1].to_vec(), [bytes, &[0]].concat()])
}

#[test]
fn a_manifest_cannot_give_the_logs_root_in_place_of_its_peaks() {
    let mut bank = Bank::of_version_5(funded(2));
    bank.commit(&[1, 2, 3].map(|number| bank.transfer(0, number, pay(1, 1))));
    let (tree, manifest) =
        (&bank.state.log().unwrap().frontier, encode(&bank.state.freeze().manifest()));
    let peaks = encode(tree.peaks());
    let at = manifest.windows(peaks.len()).position(|some| some == peaks).unwrap();
    let forged =
        [&manifest[..at], &encode(&vec![tree.root()]), &manifest[at + peaks.len()..]].concat();
    let checked = decode::<Manifest>(&forged).unwrap().check(&bank.genesis, bank.tip());
    assert_eq!(checked, Err(SnapshotError::Manifest));
}

#[test]
fn no_field_of_a_manifest_can_be_altered() {
    for bank in [Bank::new(2), small_bank(), with_some_history(Bank::of_version_5(funded(2)))] {
        let accepts = |bytes: &[u8]| {
            decode(bytes).is_ok_and(|read| Restore::new(&bank.genesis, read, bank.tip()).is_ok())
        };
        let bytes = encode(&bank.state.freeze().manifest());
        assert!(accepts(&bytes));
        assert_eq!(alterations(&bytes).position(|altered| accepts(&altered)), None);
    }
}

#[test]
fn a_manifest_of_another_format_is_refused_by_name() {
    let mut bytes = encode(&Bank::new(2).state.freeze().manifest());
    bytes[0] = 2;
    assert_eq!(decode::<Manifest>(&bytes).unwrap_err(), Rejection::UnknownFormat(2));
}

#[test]
fn no_field_of_a_chunk_can_be_altered_and_a_lie_costs_only_that_chunk() {
    let bank = small_bank();
    let frozen = bank.state.freeze();
    let mut restore = Restore::new(&bank.genesis, frozen.manifest(), bank.tip()).unwrap();
    for (index, chunk) in (0..).zip(frozen.into_chunks()) {
        assert_eq!(alterations(&chunk).position(|lie| restore.add(index, &lie).is_ok()), None);
        assert!(!restore.is_complete());
        restore.add(index, &chunk).unwrap();
    }
    assert_eq!(restore.add(2, &[]), Err(SnapshotError::NoSuchChunk(2)));
    assert_eq!(restore.finish().unwrap().root(), bank.state.root());
}

#[test]
fn a_snapshot_must_be_whole_and_of_the_height_that_was_asked_for() {
    let bank = small_bank();
    let start = |header| Restore::new(&bank.genesis, bank.state.freeze().manifest(), header);
    assert_eq!(start(None).unwrap_err(), SnapshotError::Manifest);
    assert_eq!(start(Some(&bank.blocks[11].0)).unwrap_err(), SnapshotError::Manifest);
    assert_eq!(start(bank.tip()).unwrap().finish().unwrap_err(), SnapshotError::Missing(0));
}

#[test]
fn a_frozen_state_stays_as_it_was_while_blocks_go_on() {
    let mut bank = small_bank();
    let (then, frozen) = (bank.clone(), bank.state.freeze());
    for number in 10..25 {
        bank.commit(&[bank.transfer(0, number, open(&signer(number), 1))]);
    }
    let mut restored = restore(&then, frozen);
    for (header, body) in &bank.blocks[then.blocks.len()..] {
        restored.apply(restored.replay(header, body.clone()).unwrap());
    }
    assert_eq!(restored.root(), bank.state.root());
    assert_eq!(restored.holdings(), bank.state.holdings());
}

#[test]
fn chunks_stay_small_where_keys_are_long() {
    let lattice = |number: u32| {
        let bytes = (number + 1).to_le_bytes().repeat(488);
        (Keys::from(PublicKey { scheme: Scheme::ML_DSA_65, bytes }), Amount(1))
    };
    let accounts = [funded(8_300), (0..1_100).map(lattice).collect()].concat();
    let bank = Bank::with(accounts.clone());
    assert_eq!(bank.state.freeze().manifest().chunks(), 1 + 3);
    let restored = restore(&bank, bank.state.freeze());
    for (keys, _) in accounts.iter().step_by(97) {
        let id = AccountId::of(keys);
        assert_eq!(restored.prove_account(&id), bank.state.prove_account(&id));
    }
}

#[test]
fn the_references_of_a_huge_block_span_chunks() {
    let mut bank = Bank::of_version_1(funded(1));
    let (order, signer) = (bank.order(0, 0, pay(0, 1)), signer(0));
    let network = bank.genesis.hash();
    let sign =
        |number| Order { reference: reference(number), ..order.clone() }.sign(&network, &signer);
    let transfers: Vec<_> = (0..33_000).map(sign).collect();
    assert_eq!(bank.commit(&transfers), [Outcome::Settled; 33_000]);
    assert_eq!(bank.state.freeze().manifest().chunks(), 1 + 2);
    let restored = restore(&bank, bank.state.freeze());
    for number in [0, 32_767, 32_768, 32_999] {
        assert_eq!(restored.find(&id(0), &reference(number)).unwrap().position, number);
    }
}
