use std::sync::Arc;

use bytes::Bytes;
use keyturn_chain::{AccountId, Amount, Order, Transfer, decode, encode};
use keyturn_crypto::{Domain, Hash, ProtocolVersion, Suite};
use keyturn_ledger::Batch;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::bank::{Bank, batch, created, funded, pay, payment, signer_of};

/// A bank whose last account has a lattice key, and `count` payments from that one.
fn lattice_payments(count: u32) -> (Bank, Vec<Transfer>) {
    let signer = signer_of(Suite::LATTICE, 9);
    let bank = Bank::of_version_5([funded(2), vec![(signer.keys(), Amount(100))]].concat());
    let sender = AccountId::of(&signer.keys());
    let sign = |number| bank.sign(Order { sender, ..bank.order(0, number, pay(1, 1)) }, &signer);
    let transfers = (0..count).map(sign).collect();
    (bank, transfers)
}

fn of_each_kind() -> Arc<Batch> {
    let (bank, mut transfers) = lattice_payments(1);
    let dated = Order { details: created(5), ..bank.order(0, 7, pay(1, 1)) };
    transfers.push(bank.bulk(0, &[payment(2, 1, 1), payment(3, 1, 10)]));
    transfers.push(bank.sign(dated, &signer_of(Suite::CLASSICAL, 0)));
    batch(&transfers)
}

#[test]
fn a_batch_is_the_same_however_it_was_made() {
    let made = of_each_kind();
    let encoding = encode(&(made.lane(), made.height(), &**made));
    assert_eq!(made.hash(), Hash::of(Domain::new("keyturn/1/batch"), &encoding));
    let longer = Bytes::from([&encoding[..], b"rest"].concat());
    let mut rest = &longer[..];
    assert!(Batch::decode(longer.clone()).is_err());
    let decoded = [
        decode::<Batch>(&encoding).unwrap(),
        Batch::decode(encoding.clone().into()).unwrap(),
        Batch::decode_first(&mut rest).unwrap(),
    ];
    assert!(rest == b"rest" && longer.is_unique());
    for batch in decoded {
        assert_eq!((&batch, &*batch, encode(&batch)), (&*made, &**made, encoding.clone()));
        assert_eq!((batch.cost(), batch.members()), (made.cost(), 4));
        assert!(batch.is_usable_in(ProtocolVersion::V5));
        assert!(!batch.is_usable_in(ProtocolVersion::V4));
    }
}

#[test]
fn a_rekey_keeps_its_proof_in_a_peers_batch() {
    let bank = Bank::of_version_5(funded(1));
    let made = batch(&[bank.transfer(0, 1, bank.rekey(0, 1, &signer_of(Suite::HYBRID, 9)))]);
    let encoding = encode(&made);
    assert_eq!(Batch::decode_first(&mut &encoding[..]).unwrap().transfers, made.transfers);
    assert_eq!(Batch::decode(encoding.into()).unwrap().transfers, made.transfers);
}

/// Otherwise nodes that keep its bytes and nodes that encode it again would give it two hashes.
#[test]
fn whatever_decodes_in_place_has_no_other_encoding() {
    let (whole, mut rng) = (encode(&of_each_kind()), StdRng::seed_from_u64(1));
    let mut decoded = 0;
    for at in (0..120).chain(whole.len() - 420..whole.len()) {
        assert!(Batch::decode(whole[..at].to_vec().into()).is_err());
        for byte in [0, 1, 2, 0xfe, 0xff, rng.random()] {
            let mut bytes = whole.clone();
            bytes[at] = byte;
            let in_place = Batch::decode(bytes.clone().into()).ok();
            assert_eq!(in_place, decode::<Batch>(&bytes).ok(), "{byte} at {at}");
            decoded += usize::from(in_place.is_some());
        }
    }
    assert!(decoded > 1000);
}

#[test]
fn a_body_keeps_its_batches_alive_only_if_it_holds_most_of_their_bytes() {
    let (bank, transfers) = lattice_payments(3);
    for (transfers, is_kept) in [(transfers.clone(), true), (vec![transfers[0].clone(); 3], false)]
    {
        let bytes = Bytes::from(encode(&batch(&transfers)));
        let batch = Arc::new(Batch::decode(bytes.clone()).unwrap());
        let body = bank.execute(&[batch.into()]).1.body;
        assert_eq!(body.signed_transfers().unwrap()[0], transfers[0]);
        assert_eq!(bytes.is_unique(), !is_kept);
    }
}
