//! The form of a wallet's small caches: a value's encoding, and then the SHA-256 of that.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = keyturn_chain::encode(value);
    bytes.extend(Hash::raw(&bytes).0);
    bytes
}

/// `None` if it is damaged, or of another format.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (Hash::raw(content).0 == *checksum).then(|| keyturn_chain::decode(content).ok())?
}
