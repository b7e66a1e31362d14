use keyturn_crypto::{PemError, Scheme, SecretKey, Seed};
use pkcs8::der::pem;
use pkcs8::pkcs5::EncryptionScheme;
use pkcs8::pkcs5::pbes2::Kdf;
use pkcs8::{EncryptedPrivateKeyInfoRef, LineEnding, SecretDocument};

// Python's cryptography 48 wrote these three, for the seed 0, 1, 2, ... 31.
const ED25519: &str = "\
-----BEGIN PRIVATE KEY-----
MC4CAQAwBQYDK2VwBCIEIAABAgMEBQYHCAkKCwwNDg8QERITFBUWFxgZGhscHR4f
-----END PRIVATE KEY-----
";
const ML_DSA_65: &str = "\
-----BEGIN PRIVATE KEY-----
MDQCAQAwCwYJYIZIAWUDBAMSBCKAIAABAgMEBQYHCAkKCwwNDg8QERITFBUWFxgZ
GhscHR4f
-----END PRIVATE KEY-----
";
const ML_DSA_65_UNDER_SESAME: &str = "\
-----BEGIN ENCRYPTED PRIVATE KEY-----
MIGjMF8GCSqGSIb3DQEFDTBSMDEGCSqGSIb3DQEFDDAkBBC1dMLvWKQnwFhF4e9e
XjAYAgIIADAMBggqhkiG9w0CCQUAMB0GCWCGSAFlAwQBKgQQW18O0j0Sp8QXRNjX
3f+RBgRAUv1wUNYqEpmGUunh8g9J7q1b+KJ5M61wJWNerJtq4pdzz0cO4YVvHavB
phiGhwtPGnhDriWhc3cPgYyUihkZCA==
-----END ENCRYPTED PRIVATE KEY-----
";

fn seed() -> Seed {
    std::array::from_fn(|index| index as u8)
}

fn read(text: &str, passphrase: Option<&str>) -> Result<(Scheme, Seed), PemError> {
    SecretKey::from_pem(text, passphrase).map(|key| (key.public().scheme, *key.seed()))
}

fn plain(der_hex: &str) -> String {
    pem::encode_string("PRIVATE KEY", LineEnding::LF, &hex::decode(der_hex).unwrap()).unwrap()
}

#[test]
fn key_files_are_byte_for_byte_those_of_another_library() {
    for (scheme, text) in [(Scheme::ED25519, ED25519), (Scheme::ML_DSA_65, ML_DSA_65)] {
        assert_eq!(*SecretKey::from_seed(scheme, &seed()).to_pem(None), text);
        assert_eq!(read(text, None), Ok((scheme, seed())));
        assert_eq!(read(&text.replace('\n', "\r\n"), Some("unneeded")), Ok((scheme, seed())));
    }
    assert_eq!(read(ML_DSA_65_UNDER_SESAME, Some("sesame")), Ok((Scheme::ML_DSA_65, seed())));
}

#[test]
fn a_sealed_key_opens_only_with_its_passphrase() {
    for entry in Scheme::known() {
        let text = SecretKey::from_seed(entry.scheme, &seed()).to_pem(Some("sesame"));
        assert_eq!(read(&text, Some("sesame")), Ok((entry.scheme, seed())));
        assert_eq!(read(&text, Some("barley")), Err(PemError::WrongPassphrase));
        assert_eq!(read(&text, None), Err(PemError::NeedsPassphrase));
    }
}

#[test]
fn a_seed_is_found_beside_an_expanded_key_and_missed_without_one() {
    let (algorithm, seed_hex) = ("300b0609608648016503040312", hex::encode(seed()));
    let both = plain(&format!("303a020100{algorithm}042830260420{seed_hex}0402abcd"));
    assert_eq!(read(&both, None), Ok((Scheme::ML_DSA_65, seed())));
    let expanded = plain(&format!("3016020100{algorithm}04040402abcd"));
    assert_eq!(read(&expanded, None), Err(PemError::NoSeed));
}

#[test]
fn a_cut_file_and_a_key_of_another_algorithm_are_refused_by_name() {
    for length in 0..ED25519.trim_end().len() {
        assert_eq!(read(&ED25519[..length], None), Err(PemError::Malformed));
    }
    let x25519 = plain(&format!("302e020100300506032b656e04220420{}", hex::encode(seed())));
    assert_eq!(read(&x25519, None), Err(PemError::UnknownAlgorithm("1.3.101.110".into())));
}

#[test]
fn a_file_that_asks_for_a_terabyte_is_refused_before_any_work() {
    let text = SecretKey::from_seed(Scheme::ED25519, &seed()).to_pem(Some("sesame"));
    let (_, document) = SecretDocument::from_pem(&text).unwrap();
    let mut info: EncryptedPrivateKeyInfoRef = document.decode_msg().unwrap();
    let EncryptionScheme::Pbes2(pbes2) = &mut info.encryption_algorithm else {
        panic!("not PBES2")
    };
    let Kdf::Scrypt(scrypt) = &mut pbes2.kdf else { panic!("not scrypt") };
    scrypt.cost_parameter = 1 << 30;
    let label = "ENCRYPTED PRIVATE KEY";
    let text = SecretDocument::encode_msg(&info).unwrap().to_pem(label, LineEnding::LF).unwrap();
    assert_eq!(read(&text, Some("sesame")), Err(PemError::Encryption));
}

#[test]
fn debug_output_shows_only_the_public_half() {
    let key = SecretKey::from_seed(Scheme::ED25519, &seed());
    assert_eq!(format!("{key:?}"), format!("SecretKey({:?})", key.public()));
}
