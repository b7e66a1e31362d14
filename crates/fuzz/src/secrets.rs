//! A bank's secret and its name are each refused, or read as they are written. Any key that a bank publishes
//! is refused or sealed to, and only the capsule and the ciphertext that were sealed open.

use std::sync::LazyLock;

use keyturn_chain::{AccountId, Agent, Capsule, Opener, Reference, Sealer, decode, encode};
use keyturn_crypto::{Hash, MemberSecret, MessageKey, OpeningKey};

const NETWORK: Hash = Hash([5; 32]);
const BANK: AccountId = AccountId([1; 32]);
const NAME: (Reference, Hash) = (Reference([2; 16]), Hash([3; 32]));
const PLAINTEXT: &[u8] = b"a message";

static SECRET: LazyLock<MemberSecret> = LazyLock::new(|| MemberSecret::from_seed(&[1; 32]));
static KEY: LazyLock<OpeningKey> =
    LazyLock::new(|| SECRET.opening_keys().next().expect("it has one"));

fn seal(key: &MessageKey) -> Option<(Capsule, Vec<u8>)> {
    let sealer = Sealer::new(key, NETWORK, BANK, BANK)?;
    Some((sealer.capsule(), sealer.seal(NAME.0, NAME.1, PLAINTEXT).to_vec()))
}

pub fn check(input: &[u8]) {
    if let Ok(secret) = MemberSecret::from_file(input, None) {
        let again = MemberSecret::from_file(secret.to_file(None).as_bytes(), None).unwrap();
        assert_eq!(again.fingerprint(), secret.fingerprint());
        assert!(again.has(&secret.message_key()), "its file has lost a key");
    }
    if let Ok(agent) = String::from_utf8_lossy(input).parse::<Agent>() {
        assert_eq!(agent.as_str().parse().as_ref(), Ok(&agent), "it names another bank");
        assert_eq!(decode(&encode(&agent)).ok(), Some(agent), "the chain would refuse it");
    }
    if let Ok(key) = decode::<MessageKey>(input) {
        assert_eq!(seal(&key).is_some(), key.is_usable());
    }
    if let Ok((capsule, ciphertext)) = decode::<(Capsule, Vec<u8>)>(input) {
        let opener = Opener::new((&KEY, &capsule), NETWORK, BANK, BANK);
        let opened = opener.and_then(|it| it.open(NAME.0, NAME.1, &ciphertext));
        assert!(opened.is_none_or(|it| it == PLAINTEXT), "a forgery opens");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let file = MemberSecret::from_seed(&[1; 32]).rotated().to_file(None);
    let binary = [encode(KEY.public()), encode(&seal(KEY.public()).expect("it is usable"))];
    binary.into_iter().chain([&*file, " bnpafrpp", "USABA:021040078"].map(Vec::from)).collect()
}
