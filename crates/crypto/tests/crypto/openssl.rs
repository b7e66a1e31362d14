//! No Rust library of SLH-DSA is audited, so ours must agree with OpenSSL 3.5.

use std::fs;
use std::path::Path;
use std::process::Command;

use keyturn_crypto::registry::Claim;
use keyturn_crypto::{Scheme, SecretKey, Signer};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

/// A public key, a message and a signature.
type Case = [Vec<u8>; 3];

struct OpenSsl(TempDir);

impl OpenSsl {
    fn run(&self, words: &str) -> Option<Vec<u8>> {
        let token = std::env::var("KEYTURN_PKCS11_MODULE").expect("KEYTURN_PKCS11_MODULE is set");
        let program = Path::new(&token).with_file_name("env/bin/openssl");
        let done = Command::new(program).args(words.split(' ')).current_dir(&self.0).output();
        Some(done.unwrap()).filter(|done| done.status.success()).map(|done| done.stdout)
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        fs::write(self.0.path().join(name), bytes).unwrap();
    }

    fn sign(&self, message: &[u8], options: &str) -> Vec<u8> {
        self.write("message", message);
        self.run(&format!("pkeyutl -sign -rawin -inkey private -in message{options}")).unwrap()
    }

    /// `frame` is what comes before a raw public key in its DER file.
    fn verifies(&self, frame: &[u8], [key, message, signature]: &Case) -> bool {
        self.write("public", &[frame, key].concat());
        self.write("message", message);
        self.write("signature", signature);
        let key = "-pubin -keyform DER -inkey public";
        self.run(&format!("pkeyutl -verify -rawin {key} -in message -sigfile signature")).is_some()
    }
}

/// One flipped bit in each twentieth of the signature, at both its ends, in each half of the key and
/// in the message. Then signatures that are too short, too long and blank.
fn damaged(good: &Case, random: &mut StdRng) -> Vec<Case> {
    let len = good[2].len();
    let mut places = vec![(0, 3), (0, 31), (1, 0), (2, 0), (2, len - 1)];
    places.extend((0..20).map(|part| (2, part * len / 20 + random.random_range(0..len / 20))));
    let flipped = places.into_iter().map(|(field, at): (usize, usize)| {
        let mut bad = good.clone();
        bad[field][at] ^= 1 << random.random_range(0..8);
        bad
    });
    let others = [good[2][..len - 1].to_vec(), [&good[2][..], &[0]].concat(), vec![0; len]];
    flipped.chain(others.map(|signature| [good[0].clone(), good[1].clone(), signature])).collect()
}

#[test]
#[ignore = "needs the OpenSSL 3.5 that scripts/build-token puts beside KEYTURN_PKCS11_MODULE"]
fn slh_dsa_keys_and_signatures_agree_with_openssl_both_ways_and_when_damaged() {
    let (openssl, mut random) = (OpenSsl(TempDir::new().unwrap()), StdRng::seed_from_u64(205));
    for scheme in [Scheme::SLH_DSA_128F, Scheme::SLH_DSA_128S] {
        let theirs = openssl.run(&format!("genpkey -algorithm {scheme}")).unwrap();
        let ours = SecretKey::from_seed(scheme, &random.random()).to_file(None);
        for file in [&theirs, ours.as_bytes()] {
            openssl.write("private", file);
            let secret = SecretKey::from_pem(file, None).unwrap();
            assert_eq!(openssl.run("pkey -in private").unwrap(), secret.to_pem(None).as_bytes());
            let key = secret.public().bytes.clone();
            let public = openssl.run("pkey -in private -pubout -outform DER").unwrap();
            let frame = public.strip_suffix(&key[..]).unwrap();
            let verdicts = |case: &Case| {
                let claim = Claim { key: &case[0], message: &case[1], signature: &case[2] };
                [scheme.algorithm().unwrap().verify(claim), openssl.verifies(frame, case)]
            };

            let message: Vec<u8> =
                (0..random.random_range(1..5000)).map(|_| random.random()).collect();
            let by_us = Signer::from(secret).sign_encoded(&message).unwrap().0.to_vec();
            assert!(by_us == openssl.sign(&message, " -pkeyopt deterministic:1"), "{scheme}");
            for signature in [by_us, openssl.sign(&message, "")] {
                let good = [key.clone(), message.clone(), signature];
                assert_eq!(verdicts(&good), [true; 2], "{scheme}");
                for (number, bad) in damaged(&good, &mut random).iter().enumerate() {
                    assert_eq!(verdicts(bad), [false; 2], "{scheme}, damage {number}");
                }
            }
        }
    }
}
