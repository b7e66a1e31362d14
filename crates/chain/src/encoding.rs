//! The one canonical encoding, and its version.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Rejection;

/// The version of every stored, signed and exported format.
pub const FORMAT_VERSION: u16 = 1;

/// The first field of a versioned value. It is written as [`FORMAT_VERSION`] and read as nothing
/// else, so another version is named before the fields after it are misread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u16", try_from = "u16")]
pub struct Format;

impl From<Format> for u16 {
    fn from(Format: Format) -> Self {
        FORMAT_VERSION
    }
}

impl TryFrom<u16> for Format {
    type Error = Rejection;

    fn try_from(version: u16) -> Result<Self, Rejection> {
        if version == FORMAT_VERSION { Ok(Self) } else { Err(Rejection::UnknownFormat(version)) }
    }
}

impl BorshSerialize for Format {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&FORMAT_VERSION, writer)
    }
}

impl BorshDeserialize for Format {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(u16::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes every write")
}

/// Decodes all of `bytes`. Trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Rejection> {
    let malformed = |error: io::Error| Rejection::Malformed(error.to_string());
    borsh::from_slice(bytes).map_err(|error| error.downcast().unwrap_or_else(malformed))
}

/// Writes a field that a later protocol version has added, behind its `mark`, or nothing. The next
/// field never starts with that mark, so a value without the field keeps its earlier encoding.
#[inline]
pub fn write_marked<const N: usize>(
    writer: &mut impl io::Write,
    mark: [u8; N],
    field: Option<impl BorshSerialize>,
) -> io::Result<()> {
    field.map_or(Ok(()), |field| BorshSerialize::serialize(&(mark, field), writer))
}

/// Reads what [`write_marked`] wrote, and the field after it.
#[inline]
pub fn read_marked<const N: usize, Field: BorshDeserialize, Next: BorshDeserialize>(
    reader: &mut impl Read,
    mark: [u8; N],
) -> io::Result<(Option<Field>, Next)> {
    let start = <[u8; N]>::deserialize_reader(reader)?;
    if start == mark {
        Ok((Some(Field::deserialize_reader(reader)?), Next::deserialize_reader(reader)?))
    } else {
        Ok((None, Next::deserialize_reader(&mut start.chain(reader))?))
    }
}
