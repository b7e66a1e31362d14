//! The one canonical encoding.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Rejection;

/// The version of every stored, signed and exported format.
pub const FORMAT_VERSION: u16 = 1;

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes every write")
}

/// Decodes all of `bytes`. Trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Rejection> {
    borsh::from_slice(bytes).map_err(|error| Rejection::Malformed(error.to_string()))
}
