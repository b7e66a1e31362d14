use std::sync::Arc;

use keyturn_chain::control::{Author, Control, Refusal, Ruling};
use keyturn_chain::{Founder, Genesis, Height, ValidatorId, Weight, encode};
use keyturn_crypto::Suite;
use keyturn_ledger::{Batch, Bundle, Restore, SnapshotError, State};

use crate::bank::{Bank, funded, genesis, signer};
use crate::snapshots::restore;

const VALIDATORS: u32 = 150;
const EPOCHS: u32 = 110;

/// Registers the key numbered `key` for validator `id`.
fn register(bank: &Bank, state: &State, id: u32, key: u32) -> Control {
    let (network, validator) = (bank.genesis.hash(), ValidatorId(id));
    let sequence = state.governance().sequence(validator);
    let author =
        Author { network, validator, sequence, suite: Suite::CLASSICAL, signer: signer(id) };
    author.register(&signer(key).secrets()[0])
}

/// A chain whose every validator has registered a new key in every epoch.
fn restless_bank() -> Bank {
    let founder = |id| Founder::sign("test", format!("op{id}"), Weight(1), &signer(id));
    let validators = (0..VALIDATORS).map(founder).collect();
    let mut bank = Bank::of(Genesis { validators, ..genesis(&funded(1)) }, funded(1));
    for epoch in 1..=EPOCHS {
        let rotate = |id| register(&bank, &bank.state, id, epoch * VALIDATORS + id);
        let bundle = Bundle { controls: (0..VALIDATORS).map(rotate).collect(), transfers: vec![] };
        let batch = Arc::new(Batch::new(ValidatorId(0), Height(1), bundle));
        let (header, execution) = bank.execute(&[batch.into()]);
        assert!(execution.body.controls.iter().all(|(_, ruling)| *ruling == Ruling::Applied));
        bank.apply(header, execution);
        bank.idle(9);
    }
    bank
}

#[test]
fn rotated_keys_travel_in_chunks_and_a_restored_state_still_refuses_them() {
    let mut bank = restless_bank();
    let (frozen, used) = (bank.state.freeze(), (EPOCHS + 1) * VALIDATORS);
    let manifest = frozen.manifest();
    assert!(encode(&manifest).len() < 32 * used as usize / 10);
    assert_eq!(manifest.chunks(), 1 + 2);

    let chunks: Vec<_> = frozen.into_chunks().collect();
    let mut lied_to = Restore::new(&bank.genesis, manifest, bank.tip()).unwrap();
    let mut other_key = chunks[1].clone();
    other_key[1000] ^= 1;
    for lie in [&other_key, &chunks[2], &encode(&0_u32)] {
        assert_eq!(lied_to.add(1, lie), Err(SnapshotError::Chunk(1)));
    }
    lied_to.add(0, &chunks[0]).unwrap();
    assert_eq!(lied_to.finish().unwrap_err(), SnapshotError::Missing(1));

    let restored = restore(&bank, bank.state.freeze());
    let ruling = |key| restored.governance().dry_run(&register(&bank, &restored, 0, key)).unwrap();
    for old in (1..used).step_by(97) {
        assert_eq!(ruling(old), Ruling::Refused(Refusal::DuplicateKey), "key {old}");
    }
    assert_eq!(ruling(used), Ruling::Applied);
    assert!(restored.freeze().into_parts().eq(bank.state.freeze().into_parts()));
    bank.state = restored;
    bank.idle(1);
}
