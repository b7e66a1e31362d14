use aws_lc_rs::encoding::AsRawBytes;
use aws_lc_rs::signature::{ML_DSA_65_SIGNING, PqdsaKeyPair};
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

// OpenSSL 3.0 wrote these from `ED25519`, with `-v2prf hmacWithSHA1`, `-des3`, `-v1` and `-text`.
const SHA1_UNDER_SESAME: &str = "\
-----BEGIN ENCRYPTED PRIVATE KEY-----
MIGNMEkGCSqGSIb3DQEFDTA8MBsGCSqGSIb3DQEFDDAOBAgiCz6hGxQhGgICCAAw
HQYJYIZIAWUDBAEqBBAuGz3ieh61CHG8+lx/HWd5BECvCdmVic8mr5+0W3dsiVJv
d3CZpQO5IIkau9c8zFq6aEPctisrAATHh9JBPmgbIJjcXaYUY3wO/k+UDqzwUY6Y
-----END ENCRYPTED PRIVATE KEY-----
";
const DES3_UNDER_SESAME: &str = "\
-----BEGIN ENCRYPTED PRIVATE KEY-----
MIGKME4GCSqGSIb3DQEFDTBBMCkGCSqGSIb3DQEFDDAcBAjza+4nNH9HEgICCAAw
DAYIKoZIhvcNAgkFADAUBggqhkiG9w0DBwQI2YSYk/MHgQ0EOM/KacMZZvW5svBs
ZSkTF9fI8/fHn4E7BYzn+3DVCDKsBO7ClhUXJ1KmkQI++Q8kqLUteybhwXuo
-----END ENCRYPTED PRIVATE KEY-----
";
const PKCS12_UNDER_SESAME: &str = "\
-----BEGIN ENCRYPTED PRIVATE KEY-----
MFgwHAYKKoZIhvcNAQwBAzAOBAjxFlbGJD2HAQICCAAEOOnugxm/uJhQkLzn7bX8
Q2NSmkluo99VPRdu62i9WImlWam5UeekKMA+XtDOCTaxfN98dcpUanRi
-----END ENCRYPTED PRIVATE KEY-----
";
const WITH_TEXT: &str = "\
-----BEGIN PRIVATE KEY-----
MC4CAQAwBQYDK2VwBCIEIAABAgMEBQYHCAkKCwwNDg8QERITFBUWFxgZGhscHR4f
-----END PRIVATE KEY-----
ED25519 Private-Key:
priv:
    00:01:02:03:04:05:06:07:08:09:0a:0b:0c:0d:0e:
    0f:10:11:12:13:14:15:16:17:18:19:1a:1b:1c:1d:
    1e:1f
pub:
    03:a1:07:bf:f3:ce:10:be:1d:70:dd:18:e7:4b:c0:
    99:67:e4:d6:30:9b:a5:0d:5f:1d:dc:86:64:12:55:
    31:b8
";

fn seed() -> Seed {
    std::array::from_fn(|index| index as u8)
}

fn read(text: &str, passphrase: Option<&str>) -> Result<(Scheme, Seed), PemError> {
    SecretKey::from_pem(text, passphrase)
        .map(|key| (key.public().scheme, key.seed().try_into().unwrap()))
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
        let key = SecretKey::from_seed(entry.scheme, &seed());
        let text = key.to_pem(Some("sesame"));
        let opened = SecretKey::from_pem(&*text, Some("sesame")).unwrap();
        assert_eq!((opened.public(), opened.seed()), (key.public(), key.seed()));
        assert_eq!(read(&text, Some("barley")), Err(PemError::WrongPassphrase));
        assert_eq!(read(&text, None), Err(PemError::NeedsPassphrase));
    }
}

#[test]
fn a_key_opens_in_each_form_that_openssl_writes_or_the_cause_is_named() {
    for text in [SHA1_UNDER_SESAME, DES3_UNDER_SESAME, WITH_TEXT, &format!("\u{feff}{ED25519}")] {
        assert_eq!(read(text, Some("sesame")), Ok((Scheme::ED25519, seed())), "{text}");
    }
    for text in [ED25519, DES3_UNDER_SESAME] {
        let (_, der) = pem::decode_vec(text.as_bytes()).unwrap();
        assert_eq!(*SecretKey::from_pem(&der, Some("sesame")).unwrap().seed(), seed());
    }
    assert_eq!(read(DES3_UNDER_SESAME, Some("barley")), Err(PemError::WrongPassphrase));
    assert_eq!(read(PKCS12_UNDER_SESAME, Some("sesame")), Err(PemError::UnknownEncryption));
    assert_eq!(read(&[ED25519, ML_DSA_65].concat(), None), Err(PemError::SeveralKeys));
}

#[test]
fn a_seed_counts_only_beside_its_own_expanded_key() {
    let algorithm = "300b0609608648016503040312";
    let beside_that_of = |other: &Seed| {
        let pair = PqdsaKeyPair::from_seed(&ML_DSA_65_SIGNING, other).unwrap();
        let expanded = hex::encode(pair.private_key().as_raw_bytes().unwrap().as_ref());
        let both = format!("30820fe60420{}04820fc0{expanded}", hex::encode(seed()));
        read(&plain(&format!("30820ffe020100{algorithm}04820fea{both}")), None)
    };
    assert_eq!(beside_that_of(&seed()), Ok((Scheme::ML_DSA_65, seed())));
    assert_eq!(beside_that_of(&[1; 32]), Err(PemError::Inconsistent("expanded key")));
    let expanded_alone = plain(&format!("3016020100{algorithm}04040402abcd"));
    assert_eq!(read(&expanded_alone, None), Err(PemError::NoSeed));
}

#[test]
fn a_seed_counts_only_beside_its_own_public_key() {
    let beside_that_of = |other: &Seed| {
        let public = hex::encode(&SecretKey::from_seed(Scheme::ED25519, other).public().bytes);
        let seed = hex::encode(seed());
        read(&plain(&format!("3051020101300506032b657004220420{seed}812100{public}")), None)
    };
    assert_eq!(beside_that_of(&seed()), Ok((Scheme::ED25519, seed())));
    assert_eq!(beside_that_of(&[1; 32]), Err(PemError::Inconsistent("public key")));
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
    let blocks = u64::from(scrypt.block_size) * u64::from(scrypt.parallelization);
    assert_eq!(scrypt.cost_parameter * blocks * 128, 128 << 20, "the cost of a new file");
    scrypt.cost_parameter = 1 << 30;
    let label = "ENCRYPTED PRIVATE KEY";
    let text = SecretDocument::encode_msg(&info).unwrap().to_pem(label, LineEnding::LF).unwrap();
    assert_eq!(read(&text, Some("sesame")), Err(PemError::CostlyEncryption));
}

#[test]
fn debug_output_shows_only_the_public_half() {
    let key = SecretKey::from_seed(Scheme::ED25519, &seed());
    assert_eq!(format!("{key:?}"), format!("SecretKey({:?})", key.public()));
}
