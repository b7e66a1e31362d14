//! The one scheme for messages: HPKE with X-Wing, and an exported key for each message
//! (docs/specification/credit-transfers.md, "Sealing a message").

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use borsh::BorshSerialize;
use hpke::aead::{AeadCtxR, AeadCtxS, ExportOnlyAead};
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, HpkeError, Kem, OpModeR, OpModeS, Serializable};
use zeroize::Zeroizing;

use crate::{Domain, Hash, MessageKey, MessageScheme};

const ENVELOPE: Domain = Domain::new("keyturn/1/envelope");
const LETTER: Domain = Domain::new("keyturn/1/letter");

type PublicKey = <XWing as Kem>::PublicKey;

impl MessageKey {
    /// Whether this build can seal a message to it. The chain takes any bytes for a key.
    pub fn is_usable(&self) -> bool {
        self.parsed().is_some()
    }

    fn parsed(&self) -> Option<PublicKey> {
        PublicKey::from_bytes(&self.bytes).ok().filter(|_| self.scheme == MessageScheme::X_WING)
    }
}

/// Seals messages to one key.
pub struct SealingContext(AeadCtxS<ExportOnlyAead, HkdfSha256, XWing>);

impl SealingContext {
    /// A fresh one, and the encapsulation from which the receiver derives it. Only the same `parties` open
    /// what it seals. `None` unless the key [is usable](MessageKey::is_usable).
    pub fn new(key: &MessageKey, parties: &impl BorshSerialize) -> Option<(Self, Vec<u8>)> {
        let (key, info) = (key.parsed()?, tagged(ENVELOPE, parties));
        let made = hpke::setup_sender_with_rng(&OpModeS::Base, &key, &info, &mut rand::rng());
        made.ok().map(|(encapsulation, it)| (Self(it), encapsulation.to_bytes().to_vec()))
    }

    /// A `name` gives the key and the nonce, so no two plaintexts may have the same.
    pub fn seal(&self, name: &impl BorshSerialize, plaintext: &[u8]) -> Vec<u8> {
        let (key, nonce) = cipher(name, |label, key| self.0.export(label, key));
        let mut bytes = Vec::with_capacity(plaintext.len() + CHACHA20_POLY1305.tag_len());
        bytes.extend(plaintext);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("it fits in memory");
        bytes
    }
}

/// The private half of a message key.
pub struct OpeningKey {
    key: <XWing as Kem>::PrivateKey,
    public: MessageKey,
}

impl OpeningKey {
    pub(crate) fn new(scheme: MessageScheme, seed: &[u8; 32]) -> Self {
        assert_eq!(scheme, MessageScheme::X_WING, "no other scheme's key is made or read");
        let (key, public) = XWing::derive_keypair(seed);
        Self { key, public: MessageKey { scheme, bytes: public.to_bytes().to_vec() } }
    }

    pub fn public(&self) -> &MessageKey {
        &self.public
    }

    pub fn fingerprint(&self) -> Hash {
        self.public.fingerprint()
    }

    /// `None` if `encapsulation` has the wrong length. Any other wrong one gives a context that opens nothing.
    pub fn context(
        &self,
        encapsulation: &[u8],
        parties: &impl BorshSerialize,
    ) -> Option<OpeningContext> {
        let (encapsulation, info) =
            (Deserializable::from_bytes(encapsulation).ok()?, tagged(ENVELOPE, parties));
        hpke::setup_receiver(&OpModeR::Base, &self.key, &encapsulation, &info)
            .ok()
            .map(OpeningContext)
    }
}

/// Opens what one [`SealingContext`] has sealed.
pub struct OpeningContext(AeadCtxR<ExportOnlyAead, HkdfSha256, XWing>);

impl OpeningContext {
    pub fn open(&self, name: &impl BorshSerialize, ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (key, nonce) = cipher(name, |label, key| self.0.export(label, key));
        let mut bytes = ciphertext.to_vec();
        let length = key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }
}

fn cipher(
    name: &impl BorshSerialize,
    export: impl FnOnce(&[u8], &mut [u8]) -> Result<(), HpkeError>,
) -> (LessSafeKey, Nonce) {
    let mut key = Zeroizing::new([0; 32]);
    export(&tagged(LETTER, name), &mut *key).expect("one hash is not too much to export");
    let key = UnboundKey::new(&CHACHA20_POLY1305, &*key).expect("it has the cipher's length");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

fn tagged(domain: Domain, value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    let written = domain.write(&mut bytes).and_then(|()| value.serialize(&mut bytes));
    written.expect("it is written to memory");
    bytes
}
