//! Private keys as PKCS#8 files, in the seed form that other libraries read and write.

use pkcs8::der::asn1::{AnyRef, OctetStringRef};
use pkcs8::der::pem::PemLabel;
use pkcs8::der::{self, Decode, Reader, Tag, Tagged};
use pkcs8::pkcs5::pbes2::{Kdf, Parameters};
use pkcs8::pkcs5::scrypt;
use pkcs8::{
    AlgorithmIdentifierRef, EncryptedPrivateKeyInfoRef, LineEnding, ObjectIdentifier,
    PrivateKeyInfoRef, SecretDocument,
};
use zeroize::Zeroizing;

use crate::registry::{Entry, FileForm};
use crate::{Hash, Scheme, SecretKey};

/// Limits on the work that a file may ask for: 256 MiB for scrypt, and a few seconds for PBKDF2.
const MAX_SCRYPT_BLOCKS: u128 = 1 << 21;
const MAX_PBKDF2_ROUNDS: u32 = 10_000_000;

/// The cost of new files is that of scrypt with 128 MiB, spent in eight passes over 16 MiB, since
/// OpenSSL refuses to read a file that asks for 32 MiB or more.
const SCRYPT_LOG_N: u8 = 14;
const SCRYPT_R: u32 = 8;
const SCRYPT_P: u32 = 8;

/// Starts the line that names a file's key. PKCS#8 has no checksum, and every seed is a valid key.
const FINGERPRINT_LABEL: &str = "Fingerprint: ";

/// No message quotes a file's secrets.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PemError {
    #[error("it is not a PKCS#8 private key, in PEM or DER form")]
    Malformed,
    #[error("it holds more than one private key")]
    SeveralKeys,
    #[error("the key is under a passphrase, and none was given")]
    NeedsPassphrase,
    #[error("the passphrase is wrong, or the file is damaged")]
    WrongPassphrase,
    #[error(
        "its encryption is not PBES2 with AES or triple DES; `openssl pkcs8 -topk8 -scrypt` \
         converts it"
    )]
    UnknownEncryption,
    #[error("its encryption asks for too much time or memory")]
    CostlyEncryption,
    #[error("its algorithm, {0}, is not a scheme that this build knows")]
    UnknownAlgorithm(String),
    #[error("it does not hold the key's seed")]
    NoSeed,
    #[error("it is damaged: its seed does not give the {0} that is stored beside it")]
    Inconsistent(&'static str),
    #[error("it is damaged, or is another kind of file; restore it from a backup")]
    Damaged,
    #[error("it holds something that this build does not know")]
    UnknownContent,
}

impl SecretKey {
    /// With a passphrase, the key is encrypted by PBES2 with scrypt and AES-256-CBC.
    pub fn to_pem(&self, passphrase: Option<&str>) -> Zeroizing<String> {
        self.encode(passphrase).expect("a seed encodes, and the system has a random source")
    }

    /// As [`Self::to_pem`], after a line with the key's fingerprint, by which damage shows. RFC 7468
    /// allows text before a block, so other programs still read it.
    pub fn to_file(&self, passphrase: Option<&str>) -> Zeroizing<String> {
        let line = format!("{FINGERPRINT_LABEL}{}\n", self.public().fingerprint());
        Zeroizing::new([line.as_str(), &self.to_pem(passphrase)].concat())
    }

    /// Reads a key file, in PEM or DER form. A key that is not encrypted needs no passphrase, and
    /// ignores one.
    pub fn from_pem(
        file: &(impl AsRef<[u8]> + ?Sized),
        passphrase: Option<&str>,
    ) -> Result<Self, PemError> {
        let mut document = document_of(file.as_ref())?;
        if is_encrypted(&document) {
            document = decrypt(&document, passphrase)?;
        }
        let info: PrivateKeyInfoRef = document.decode_msg().map_err(|_| PemError::Malformed)?;
        let oid = info.algorithm.oid.to_string();
        let entry = Scheme::known().find(|entry| entry.oid == oid);
        let entry = entry.ok_or(PemError::UnknownAlgorithm(oid))?;
        let key = Self::from_private_bytes(entry, info.private_key.as_bytes())?;
        if info.public_key.is_some_and(|public| public.as_bytes() != Some(&key.public().bytes)) {
            return Err(PemError::Inconsistent("public key"));
        }
        if stated_fingerprint(file.as_ref()).is_some_and(|it| it != key.public().fingerprint()) {
            return Err(PemError::Inconsistent("fingerprint"));
        }
        Ok(key)
    }

    /// Another program might read the part beside the seed, and so take the file for another key.
    /// That part must therefore agree.
    fn from_private_bytes(entry: &Entry, private: &[u8]) -> Result<Self, PemError> {
        let derive = |seed| Self::from_own_seed(entry.scheme, seed).ok_or(PemError::NoSeed);
        let seed_len = entry.scheme.algorithm().expect("it is in the registry").seed_len();
        match entry.file_form {
            FileForm::Tagged(tag) => {
                if let Some(seed) = private.strip_prefix(&[tag, seed_len as u8]) {
                    return derive(seed);
                }
                let (seed, expanded) = seed_and_expanded(private).map_err(|_| PemError::NoSeed)?;
                let key = derive(seed)?;
                key.expands_to(expanded)
                    .then_some(key)
                    .ok_or(PemError::Inconsistent("expanded key"))
            }
            FileForm::Whole { shared } => {
                let (seed, rest) = private.split_at_checked(seed_len).ok_or(PemError::NoSeed)?;
                let key = derive(seed)?;
                let agrees = key.public().bytes[shared..] == *rest;
                agrees.then_some(key).ok_or(PemError::Inconsistent("public key"))
            }
        }
    }

    fn encode(&self, passphrase: Option<&str>) -> pkcs8::Result<Zeroizing<String>> {
        let entry = self.public().scheme.entry().expect("only known schemes have secret keys");
        let oid = ObjectIdentifier::new_unwrap(entry.oid);
        let private = self.private_bytes();
        let algorithm = AlgorithmIdentifierRef { oid, parameters: None };
        let info = PrivateKeyInfoRef::new(algorithm, OctetStringRef::new(&private)?);
        let (document, label) = match passphrase {
            Some(passphrase) => {
                let sealed = info.encrypt_with_params(new_encryption()?, passphrase)?;
                (sealed, EncryptedPrivateKeyInfoRef::PEM_LABEL)
            }
            None => (info.try_into()?, PrivateKeyInfoRef::PEM_LABEL),
        };
        Ok(document.to_pem(label, LineEnding::LF)?)
    }
}

/// The file of a secret that is no signing key: a line with its `fingerprint`, and a PEM block. That
/// holds `content` and its hash, and is encrypted as a key is.
pub(crate) fn wrap(
    label: &'static str,
    fingerprint: Hash,
    content: &[u8],
    passphrase: Option<&str>,
) -> Zeroizing<String> {
    let encode = || -> pkcs8::Result<Zeroizing<String>> {
        let sum = Hash::raw(content);
        let parts = vec![OctetStringRef::new(content)?, OctetStringRef::new(&sum.0)?];
        let mut document = SecretDocument::encode_msg(&parts)?;
        if let Some(passphrase) = passphrase {
            let encryption = new_encryption()?;
            let sealed = encryption.encrypt(passphrase, document.as_bytes())?;
            document = SecretDocument::encode_msg(&EncryptedPrivateKeyInfoRef {
                encryption_algorithm: encryption.into(),
                encrypted_data: OctetStringRef::new(&sealed)?,
            })?;
        }
        Ok(document.to_pem(label, LineEnding::LF)?)
    };
    let block = encode().expect("bytes encode, and the system has a random source");
    Zeroizing::new(format!("{FINGERPRINT_LABEL}{fingerprint}\n{}", *block))
}

/// The content of a file from [`wrap`].
pub(crate) fn unwrap(
    label: &str,
    file: &[u8],
    passphrase: Option<&str>,
) -> Result<Zeroizing<Vec<u8>>, PemError> {
    let block = str::from_utf8(file).ok().and_then(|it| Some(it[it.find("-----")?..].trim_end()));
    let read = block.and_then(|it| SecretDocument::from_pem(it).ok()).filter(|it| it.0 == label);
    let mut document = read.ok_or(PemError::Damaged)?.1;
    if is_encrypted(&document) {
        document = decrypt(&document, passphrase)?;
    }
    match document.decode_msg::<Vec<&OctetStringRef>>().as_deref() {
        Ok([content, sum]) if Hash::raw(content.as_bytes()).0 == sum.as_bytes() => {
            Ok(Zeroizing::new(content.as_bytes().to_vec()))
        }
        _ => Err(PemError::Damaged),
    }
}

/// Files of earlier releases and of other programs state none.
fn stated_fingerprint(file: &[u8]) -> Option<Hash> {
    str::from_utf8(file).ok()?.lines().next()?.strip_prefix(FINGERPRINT_LABEL)?.parse().ok()
}

fn new_encryption() -> pkcs8::Result<Parameters> {
    let cost = scrypt::Params::new(SCRYPT_LOG_N, SCRYPT_R, SCRYPT_P).expect("valid constants");
    let (salt, iv): ([u8; 16], _) = rand::random();
    Ok(Parameters::generate_scrypt_aes256cbc(cost, &salt, iv)?)
}

/// The file itself if it is DER, or else its one PEM block that is a private key. RFC 7468 allows
/// text around a block, and `openssl pkey -text` writes some.
fn document_of(file: &[u8]) -> Result<SecretDocument, PemError> {
    if let Ok(document) = SecretDocument::try_from(file) {
        return Ok(document);
    }
    let text = str::from_utf8(file).map_err(|_| PemError::Malformed)?;
    let labels = [PrivateKeyInfoRef::PEM_LABEL, EncryptedPrivateKeyInfoRef::PEM_LABEL];
    let mut blocks = Vec::new();
    for label in labels {
        let end = format!("-----END {label}-----");
        for (start, _) in text.match_indices(&format!("-----BEGIN {label}-----")) {
            let length = text[start..].find(&end).ok_or(PemError::Malformed)? + end.len();
            blocks.push(&text[start..start + length]);
        }
    }
    match blocks[..] {
        [] => Err(PemError::Malformed),
        [block] => Ok(SecretDocument::from_pem(block).map_err(|_| PemError::Malformed)?.1),
        _ => Err(PemError::SeveralKeys),
    }
}

/// An encrypted key is a sequence of its encryption's identifier and the ciphertext.
fn is_encrypted(document: &SecretDocument) -> bool {
    let parts = document.decode_msg::<Vec<AnyRef>>().unwrap_or_default();
    parts.iter().map(Tagged::tag).eq([Tag::Sequence, Tag::OctetString])
}

/// OpenSSL writes an ML-DSA key as a sequence of the seed and the expanded key.
fn seed_and_expanded(private: &[u8]) -> der::Result<(&[u8], &[u8])> {
    AnyRef::from_der(private)?.sequence(|both| {
        let (seed, expanded): (&OctetStringRef, &OctetStringRef) = (both.decode()?, both.decode()?);
        Ok((seed.as_bytes(), expanded.as_bytes()))
    })
}

fn decrypt(
    document: &SecretDocument,
    passphrase: Option<&str>,
) -> Result<SecretDocument, PemError> {
    let info: EncryptedPrivateKeyInfoRef =
        document.decode_msg().map_err(|_| PemError::UnknownEncryption)?;
    let affordable = match info.encryption_algorithm.pbes2().map(|pbes2| &pbes2.kdf) {
        Some(Kdf::Pbkdf2(kdf)) => kdf.iteration_count <= MAX_PBKDF2_ROUNDS,
        Some(Kdf::Scrypt(kdf)) => {
            let lanes = u128::from(kdf.block_size) * u128::from(kdf.parallelization);
            u128::from(kdf.cost_parameter) * lanes <= MAX_SCRYPT_BLOCKS
        }
        _ => return Err(PemError::UnknownEncryption),
    };
    if !affordable {
        return Err(PemError::CostlyEncryption);
    }
    info.decrypt(passphrase.ok_or(PemError::NeedsPassphrase)?)
        .map_err(|_| PemError::WrongPassphrase)
}
