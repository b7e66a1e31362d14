//! A bank's secret, which salts what it commits to in public, and the keys that open its messages
//! (docs/specification/clients.md).

use std::fmt;

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Domain, Hash, OpeningKey, PemError, pem};

const SALT: Domain = Domain::new("keyturn/1/message-salt");
const COMMITMENT: Domain = Domain::new("keyturn/1/message-commitment");
const SECRET: Domain = Domain::new("keyturn/1/member-secret");
const MESSAGE_KEY: Domain = Domain::new("keyturn/1/message-key");
const FROM_SEED: Domain = Domain::new("keyturn/1/member-seed");
const PEM_LABEL: &str = "KEYTURN MEMBER SECRET";

type Seed = Zeroizing<[u8; 32]>;

/// How a message is sealed for its receiver. Any number decodes, so a new scheme is no new format.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct MessageScheme(pub u8);

impl MessageScheme {
    /// HPKE with the X-Wing KEM, which joins ML-KEM-768 and X25519.
    pub const X_WING: Self = Self(1);
    const X_WING_NAME: &str = "hpke-x-wing";
}

/// One that this build does not know goes by its number.
impl From<MessageScheme> for String {
    fn from(scheme: MessageScheme) -> Self {
        match scheme {
            MessageScheme::X_WING => MessageScheme::X_WING_NAME.to_owned(),
            MessageScheme(number) => number.to_string(),
        }
    }
}

impl TryFrom<String> for MessageScheme {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        match name.as_str() {
            Self::X_WING_NAME => Ok(Self::X_WING),
            number => number.parse().map(Self).map_err(|_| "it names no scheme for messages"),
        }
    }
}

/// The public key to which others seal a bank's messages.
#[derive(
    Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct MessageKey {
    pub scheme: MessageScheme,
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
}

impl MessageKey {
    pub fn fingerprint(&self) -> Hash {
        Hash::of(MESSAGE_KEY, self)
    }
}

/// Keeps a reader of one commitment from confirming a guess. It opens no other commitment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub [u8; 32]);

impl Salt {
    /// The commitment to `content`, which is a message of this `kind`, such as `pacs.008`.
    pub fn commit(&self, kind: &str, content: &str) -> Hash {
        Hash::of(COMMITMENT, &(self, kind, content))
    }
}

/// What all copies of one bank's gateway share.
#[derive(Clone)]
pub struct MemberSecret {
    secret: Seed,
    /// From the oldest, and never empty. Earlier ones still open the messages of their time.
    message_seeds: Vec<(MessageScheme, Seed)>,
}

impl fmt::Debug for MemberSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("MemberSecret").field(&self.fingerprint()).finish()
    }
}

impl MemberSecret {
    pub fn generate() -> Self {
        Self::from_seed(&Zeroizing::new(rand::random()))
    }

    /// A secret and its first message key, neither of which reveals the other.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let part = |number: u8| Zeroizing::new(keyed(seed, FROM_SEED, &[&[number]]));
        Self { secret: part(0), message_seeds: vec![(MessageScheme::X_WING, part(1))] }
    }

    /// Names the secret in public. A new message key leaves it as it is.
    pub fn fingerprint(&self) -> Hash {
        Hash(keyed(&self.secret, SECRET, &[]))
    }

    /// The salt of what the account `sender` sends under `reference`.
    pub fn salt(&self, sender: &[u8; 32], reference: &[u8; 16]) -> Salt {
        Salt(keyed(&self.secret, SALT, &[sender, reference]))
    }

    /// The newest one.
    pub fn message_key(&self) -> MessageKey {
        self.opening_keys().next().expect("it has one").public().clone()
    }

    /// The private halves of its message keys, from the newest.
    pub fn opening_keys(&self) -> impl Iterator<Item = OpeningKey> {
        self.message_seeds.iter().rev().map(|(scheme, seed)| OpeningKey::new(*scheme, seed))
    }

    /// Whether `key` is its newest message key or an earlier one.
    pub fn has(&self, key: &MessageKey) -> bool {
        self.opening_keys().any(|own| own.public() == key)
    }

    /// It with a new message key, which nothing that it had before reveals.
    pub fn rotated(mut self) -> Self {
        self.message_seeds.push((MessageScheme::X_WING, Zeroizing::new(rand::random())));
        self
    }

    /// The text of its file. A passphrase protects it as it does a private key.
    pub fn to_file(&self, passphrase: Option<&str>) -> Zeroizing<String> {
        let seeds = self.message_seeds.iter().map(|(scheme, seed)| (scheme, &**seed));
        let content = borsh::to_vec(&(&*self.secret, Vec::from_iter(seeds)));
        let content = Zeroizing::new(content.expect("it is written to memory"));
        pem::wrap(PEM_LABEL, self.fingerprint(), &content, passphrase)
    }

    pub fn from_file(file: &[u8], passphrase: Option<&str>) -> Result<Self, PemError> {
        type Stored = ([u8; 32], Vec<(MessageScheme, [u8; 32])>);
        let content = pem::unwrap(PEM_LABEL, file, passphrase)?;
        let is_known = |(_, seeds): &Stored| {
            !seeds.is_empty() && seeds.iter().all(|it| it.0 == MessageScheme::X_WING)
        };
        let stored = borsh::from_slice(&content).ok().filter(is_known);
        let (secret, seeds) = stored.ok_or(PemError::UnknownContent)?;
        let message_seeds = seeds.into_iter().map(|(scheme, seed)| (scheme, seed.into())).collect();
        Ok(Self { secret: secret.into(), message_seeds })
    }
}

/// HMAC-SHA-256 of `domain` and `parts`, whose lengths that domain fixes.
fn keyed(key: &[u8; 32], domain: Domain, parts: &[&[u8]]) -> [u8; 32] {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    context.update(&[domain.name().len() as u8]);
    context.update(domain.name().as_bytes());
    parts.iter().for_each(|part| context.update(part));
    context.sign().as_ref().try_into().expect("it has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn public(secret: &MemberSecret) -> (Hash, Salt, MessageKey) {
        (secret.fingerprint(), secret.salt(&[1; 32], &[2; 16]), secret.message_key())
    }

    #[test]
    fn a_file_gives_its_own_secret_or_none() {
        let secret = MemberSecret::from_seed(&[7; 32]);
        let (text, right) = (secret.to_file(None), public(&secret));
        assert_eq!(right.2.bytes.len(), 1216);
        let read = |file: &[u8]| MemberSecret::from_file(file, None).map(|it| public(&it));
        assert_eq!(read(text.replace('\n', "\r\n").as_bytes()), Ok(right.clone()));
        for at in 0..text.len() {
            let mut flipped = text.as_bytes().to_vec();
            flipped[at] ^= 1;
            for damaged in [&flipped, &text.as_bytes()[..at]] {
                assert!(read(damaged).ok().is_none_or(|it| it == right), "at {at}");
            }
        }
    }

    #[test]
    fn a_file_under_a_passphrase_opens_with_no_other() {
        let secret = MemberSecret::generate();
        let text = secret.to_file(Some("right"));
        let read = |words| MemberSecret::from_file(text.as_bytes(), words).map(|it| public(&it));
        assert_eq!(read(Some("right")), Ok(public(&secret)));
        assert_eq!(read(Some("wrong")), Err(PemError::WrongPassphrase));
        assert_eq!(read(None), Err(PemError::NeedsPassphrase));
    }
}
