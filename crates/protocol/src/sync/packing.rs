//! Pieces of bodies in LZ4's block format (journal/catching-up.md).
//!
//! A body repeats its senders, receivers and times, so a packed one takes under half of the link.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::Rejection;

use super::{Piece, Reply};

/// So much of a piece stays as it is, which shows whether the body has its signatures.
const PLAIN_BYTES: usize = 64;
/// A shorter piece is not worth packing.
const LEAST_BYTES: usize = 16 << 10;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedPiece {
    /// With its first bytes, or with all if none are packed.
    pub start: Piece,
    rest: Vec<u8>,
    /// How long the sender says that those are once they are unpacked.
    rest_bytes: u32,
}

impl From<Piece> for PackedPiece {
    fn from(start: Piece) -> Self {
        Self { start, rest: Vec::new(), rest_bytes: 0 }
    }
}

impl PackedPiece {
    /// It leaves a piece as it is unless packing saves an eighth, which signatures do not.
    fn new(mut piece: Piece) -> Self {
        let Some(rest) = piece.bytes.get(PLAIN_BYTES..).filter(|it| it.len() >= LEAST_BYTES) else {
            return piece.into();
        };
        let (rest_bytes, rest) = (rest.len(), lz4_flex::block::compress(rest));
        if rest.len() > rest_bytes - rest_bytes / 8 {
            return piece.into();
        }
        piece.bytes.truncate(PLAIN_BYTES);
        Self { start: piece, rest, rest_bytes: rest_bytes as u32 }
    }

    /// Whether what is packed hides nothing that must be seen at once.
    pub(crate) fn shows_its_start(&self) -> bool {
        self.rest_bytes == 0 || self.start.bytes.len() >= PLAIN_BYTES
    }

    pub(crate) fn unpacked_bytes(&self) -> usize {
        self.start.bytes.len() + self.rest_bytes as usize
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.start.bytes.len() + self.rest.len()
    }

    /// The piece's bytes, if none of them are packed.
    pub(crate) fn plain(&self) -> Option<&[u8]> {
        (self.rest_bytes == 0).then_some(&self.start.bytes)
    }

    /// Appends the piece's bytes. The caller has bounded their number.
    pub fn unpack_onto(&self, bytes: &mut Vec<u8>) -> Result<(), Rejection> {
        bytes.extend_from_slice(&self.start.bytes);
        let (start, length) = (bytes.len(), self.rest_bytes as usize);
        bytes.resize(start + length, 0);
        let unpack = |into| lz4_flex::block::decompress_into(&self.rest, into).ok();
        match length == 0 || unpack(&mut bytes[start..]) == Some(length) {
            true => Ok(()),
            false => Err(Rejection::Malformed("a piece does not unpack to its length".to_owned())),
        }
    }
}

impl Reply {
    /// The answer to [`Ask::PackedBodies`](super::Ask::PackedBodies).
    pub(super) fn packing(pieces: Vec<Piece>) -> Self {
        let pieces = Vec::from_iter(pieces.into_iter().map(PackedPiece::new));
        match pieces.iter().all(|it| it.plain().is_some()) {
            true => Self::Bodies(pieces.into_iter().map(|it| it.start).collect()),
            false => Self::PackedBodies(pieces),
        }
    }
}
