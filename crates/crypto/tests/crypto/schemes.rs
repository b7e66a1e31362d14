use std::collections::BTreeSet;

use keyturn_crypto::registry::Claim;
use keyturn_crypto::{KeyError, ProtocolVersion, PublicKey, Scheme, SecretKey, Suite};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::vectors::{self, bytes};

type Case = [Vec<u8>; 3];

fn zip215() -> Vec<Case> {
    let cases = vectors::read("ed25519-zip215.jsonl", 196);
    let fields = ["public_key", "message", "signature"];
    cases.iter().map(|case| fields.map(|field| bytes(&case[field]))).collect()
}

fn claim([key, message, signature]: &Case) -> Claim<'_> {
    Claim { key, message, signature }
}

#[test]
#[ignore = "needs the public vectors in KEYTURN_VECTORS"]
fn every_zip215_vector_verifies_singly() {
    let cases = zip215();
    for case in &cases {
        assert!(Scheme::ED25519.algorithm().unwrap().verify(claim(case)), "{case:x?}");
    }
}

#[test]
#[ignore = "needs the public vectors in KEYTURN_VECTORS"]
fn batches_and_single_checks_agree_on_shuffled_zip215_vectors_among_good_and_bad_signatures() {
    let cases = zip215();
    let ed25519 = Scheme::ED25519.algorithm().unwrap();
    // Only messages that start with a domain are batched. The vectors hold for any message.
    let statement = |last: u8| [b"\x04kind", &[last][..]].concat();
    let published: Vec<_> = cases.iter().map(claim).collect();
    assert_eq!(ed25519.verify_each(&published), [true; 196]);
    let reworded = |[key, _, signature]: Case| ([key, statement(1), signature], true);
    let mut cases: Vec<_> = cases.into_iter().map(reworded).collect();
    for number in 0..20 {
        let (key, private) = ed25519.expand(&[number; 32]);
        let valid = number % 4 != 0;
        cases.push(([key, statement(valid.into()), private.sign(&statement(1))], valid));
    }
    let mut random = StdRng::seed_from_u64(215);
    for _ in 0..20 {
        cases.shuffle(&mut random);
        for batch in cases.chunks(random.random_range(2..64)) {
            let (claims, valid): (Vec<_>, Vec<_>) =
                batch.iter().map(|(case, valid)| (claim(case), *valid)).unzip();
            assert_eq!(ed25519.verify_each(&claims), valid);
        }
    }
}

#[test]
#[ignore = "needs the public vectors in KEYTURN_VECTORS"]
fn no_small_order_key_of_the_zip215_vectors_may_be_registered() {
    let cases = zip215();
    for [bytes, ..] in cases {
        let key = PublicKey { scheme: Scheme::ED25519, bytes };
        assert_eq!(key.check(ProtocolVersion::FIRST), Err(KeyError::Weak(Scheme::ED25519)));
    }
}

#[test]
#[ignore = "needs the public vectors in KEYTURN_VECTORS"]
fn ml_dsa_65_seeds_give_the_nist_public_keys() {
    let cases = vectors::read("ml-dsa-65-keygen.jsonl", 25);
    for case in cases {
        let seed = bytes(&case["seed"]).try_into().unwrap();
        let key = SecretKey::from_seed(Scheme::ML_DSA_65, &seed);
        assert_eq!(key.public().bytes, bytes(&case["public_key"]));
    }
}

#[test]
fn every_scheme_refuses_a_changed_cut_or_lengthened_key_message_or_signature() {
    for entry in Scheme::known() {
        let (key, private) = entry.algorithm.expand(&vec![7; entry.algorithm.seed_len()]);
        let good = [key, b"message".to_vec(), private.sign(b"message")];
        assert!(entry.algorithm.verify(claim(&good)));
        assert_eq!((good[0].len(), good[2].len()), (entry.key_len, entry.signature_len));
        let damages: [fn(&mut Vec<u8>); 4] =
            [|b| b[3] ^= 1, |b| b.truncate(b.len() - 1), |b| b.push(0), Vec::clear];
        for (field, damage) in (0..3).flat_map(|field| damages.map(|damage| (field, damage))) {
            let mut bad = good.clone();
            damage(&mut bad[field]);
            let verdicts = entry.algorithm.verify_each(&[&good, &bad, &good].map(claim));
            assert_eq!(verdicts, [true, false, true], "{} field {field}", entry.name);
        }
    }
}

#[test]
fn no_two_schemes_share_an_id_a_name_or_an_oid() {
    let labels =
        Scheme::known().flat_map(|e| [e.scheme.0.to_string(), e.name.into(), e.oid.into()]);
    assert_eq!(labels.collect::<BTreeSet<_>>().len(), 3 * Scheme::known().count());
}

#[test]
fn a_scheme_outside_the_version_in_force_is_refused_whether_or_not_it_is_known() {
    let later = Scheme::known().filter(|entry| entry.since > ProtocolVersion::FIRST);
    let later = later.map(|entry| SecretKey::from_seed(entry.scheme, &[1; 32]).public().clone());
    for key in later.chain([PublicKey { scheme: Scheme(200), bytes: vec![1; 32] }]) {
        let outside = KeyError::OutsideVersion(key.scheme, ProtocolVersion::FIRST);
        assert_eq!(key.check(ProtocolVersion::FIRST), Err(outside));
    }
}

#[test]
fn a_suite_has_one_encoding_and_one_printed_form() {
    for text in ["hybrid", " Hybrid", "ml-dsa-65+ED25519"] {
        assert_eq!(text.parse::<Suite>().unwrap().to_string(), "ed25519+ml-dsa-65");
    }
    for text in ["", "+", "rsa", "ed25519+ed25519"] {
        assert!(text.parse::<Suite>().is_err(), "{text:?}");
    }
    let decode = |ids: &[u8]| borsh::from_slice::<Suite>(&borsh::to_vec(ids).unwrap()).ok();
    assert_eq!(decode(&[1, 2]), Some(Suite::HYBRID));
    for ids in [&[][..], &[2, 1], &[1, 1], &[1, 2, 3, 4]] {
        assert_eq!(decode(ids), None, "{ids:?}");
    }
}

#[test]
fn a_blank_lattice_key_is_refused_from_version_3() {
    for blank in [0x00, 0xff] {
        let mut key = SecretKey::from_seed(Scheme::ML_DSA_65, &[1; 32]).public().clone();
        assert_eq!(key.check(ProtocolVersion::V3), Ok(()));
        key.bytes[32..].fill(blank);
        assert_eq!(key.check(ProtocolVersion(2)), Ok(()));
        assert_eq!(key.check(ProtocolVersion::V3), Err(KeyError::Weak(Scheme::ML_DSA_65)));
    }
}
