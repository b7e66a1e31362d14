//! Signed and hashed objects in JSON.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{decode, encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A value that JSON carries as the hex of its canonical encoding.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&hex::encode(encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(from)?;
        decode(&bytes).map(Self).map_err(de::Error::custom)
    }
}
