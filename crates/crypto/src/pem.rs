//! Private keys as PKCS#8 text, in the seed form that other libraries read and write.

use pkcs8::der::asn1::{AnyRef, OctetStringRef};
use pkcs8::der::pem::PemLabel;
use pkcs8::der::{self, Decode, Reader};
use pkcs8::pkcs5::pbes2::Kdf;
use pkcs8::{
    AlgorithmIdentifierRef, EncryptedPrivateKeyInfoRef, LineEnding, ObjectIdentifier,
    PrivateKeyInfoRef, SecretDocument,
};
use zeroize::Zeroizing;

use crate::{Scheme, SecretKey, Seed};

/// Limits on the work that a file may ask for: 256 MiB for scrypt, and a few seconds for PBKDF2.
const MAX_SCRYPT_BLOCKS: u128 = 1 << 21;
const MAX_PBKDF2_ROUNDS: u32 = 10_000_000;

/// No message quotes the file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PemError {
    #[error("it is not a PKCS#8 private key in PEM form, of version 1 or 2")]
    Malformed,
    #[error("the key is under a passphrase, and none was given")]
    NeedsPassphrase,
    #[error("the passphrase is wrong, or the file is damaged")]
    WrongPassphrase,
    #[error("its encryption is not PBES2, or asks for too much time or memory")]
    Encryption,
    #[error("its algorithm, {0}, is not a scheme that this build knows")]
    UnknownAlgorithm(String),
    #[error("it does not hold the key's 32-byte seed")]
    NoSeed,
}

impl SecretKey {
    /// With a passphrase, the key is encrypted by PBES2 with scrypt and AES-256-CBC.
    pub fn to_pem(&self, passphrase: Option<&str>) -> Zeroizing<String> {
        self.encode(passphrase).expect("a seed encodes, and the system has a random source")
    }

    /// A key that is not encrypted needs no passphrase, and ignores one.
    pub fn from_pem(text: &str, passphrase: Option<&str>) -> Result<Self, PemError> {
        let (label, mut document) =
            SecretDocument::from_pem(text.trim()).map_err(|_| PemError::Malformed)?;
        if label == EncryptedPrivateKeyInfoRef::PEM_LABEL {
            document = decrypt(&document, passphrase)?;
        }
        let info: PrivateKeyInfoRef = document.decode_msg().map_err(|_| PemError::Malformed)?;
        let oid = info.algorithm.oid.to_string();
        let entry = Scheme::known().find(|entry| entry.oid == oid);
        let entry = entry.ok_or(PemError::UnknownAlgorithm(oid))?;
        let private = info.private_key.as_bytes();
        let seed = private.strip_prefix(&seed_prefix(entry.seed_tag));
        let seed = seed.or_else(|| seed_beside_expanded_key(private).ok());
        let seed = seed.and_then(|seed| <&Seed>::try_from(seed).ok()).ok_or(PemError::NoSeed)?;
        Ok(Self::from_seed(entry.scheme, seed))
    }

    fn encode(&self, passphrase: Option<&str>) -> pkcs8::Result<Zeroizing<String>> {
        let entry = self.public().scheme.entry().expect("only known schemes have secret keys");
        let oid = ObjectIdentifier::new_unwrap(entry.oid);
        let private = Zeroizing::new([&seed_prefix(entry.seed_tag), &self.seed()[..]].concat());
        let algorithm = AlgorithmIdentifierRef { oid, parameters: None };
        let info = PrivateKeyInfoRef::new(algorithm, OctetStringRef::new(&private)?);
        let (document, label) = match passphrase {
            Some(passphrase) => (info.encrypt(passphrase)?, EncryptedPrivateKeyInfoRef::PEM_LABEL),
            None => (info.try_into()?, PrivateKeyInfoRef::PEM_LABEL),
        };
        Ok(document.to_pem(label, LineEnding::LF)?)
    }
}

fn seed_prefix(tag: u8) -> [u8; 2] {
    [tag, size_of::<Seed>() as u8]
}

/// OpenSSL writes an ML-DSA key as a sequence of the seed and the expanded key.
fn seed_beside_expanded_key(private: &[u8]) -> der::Result<&[u8]> {
    AnyRef::from_der(private)?.sequence(|both| {
        let (seed, _expanded): (&OctetStringRef, &OctetStringRef) =
            (both.decode()?, both.decode()?);
        Ok(seed.as_bytes())
    })
}

fn decrypt(
    document: &SecretDocument,
    passphrase: Option<&str>,
) -> Result<SecretDocument, PemError> {
    let info: EncryptedPrivateKeyInfoRef =
        document.decode_msg().map_err(|_| PemError::Malformed)?;
    let affordable = match info.encryption_algorithm.pbes2().map(|pbes2| &pbes2.kdf) {
        Some(Kdf::Pbkdf2(kdf)) => kdf.iteration_count <= MAX_PBKDF2_ROUNDS,
        Some(Kdf::Scrypt(kdf)) => {
            let lanes = u128::from(kdf.block_size) * u128::from(kdf.parallelization);
            u128::from(kdf.cost_parameter) * lanes <= MAX_SCRYPT_BLOCKS
        }
        _ => false,
    };
    if !affordable {
        return Err(PemError::Encryption);
    }
    info.decrypt(passphrase.ok_or(PemError::NeedsPassphrase)?)
        .map_err(|_| PemError::WrongPassphrase)
}
