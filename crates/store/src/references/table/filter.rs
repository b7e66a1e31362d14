//! A split-block Bloom filter, in pieces that are written, read and kept in memory one by one.

use borsh::{BorshDeserialize, BorshSerialize};

use super::slot::Tag;

/// A tag sets one bit in each word of one block, so a test touches one line of the cache.
const BLOCK_WORDS: usize = 8;
const BLOCK_BYTES: usize = BLOCK_WORDS * size_of::<u32>();
const PIECE_BLOCKS: u64 = 2048;
pub(super) const PIECE_BYTES: u64 = PIECE_BLOCKS * BLOCK_BYTES as u64;

/// A needless read costs the same in any run, and bits are cheap in a small one. These sizes let
/// through 1 in 2,400 absent keys, and 1 in 180.
const SMALL_RUN_SLOTS: u64 = 1 << 24;
const SMALL_RUN_BITS: u64 = 20;
const LARGE_RUN_BITS: u64 = 12;

/// How many pieces the filter of a run has.
pub(super) fn pieces(slots: u64) -> u64 {
    let bits = if slots <= SMALL_RUN_SLOTS { SMALL_RUN_BITS } else { LARGE_RUN_BITS };
    (slots * bits).div_ceil(8 * PIECE_BYTES)
}

/// The bits of one tag. Rising tags have rising pieces.
pub(super) struct Probe {
    pub piece: usize,
    first_byte: usize,
    mixed: u64,
}

impl Probe {
    #[inline]
    pub fn new(tag: Tag, pieces: u64) -> Self {
        let block = tag.among(pieces * PIECE_BLOCKS);
        let first_byte = (block % PIECE_BLOCKS) as usize * BLOCK_BYTES;
        Self { piece: (block / PIECE_BLOCKS) as usize, first_byte, mixed: tag.mixed() }
    }

    #[inline]
    fn bit(&self, word: usize) -> u32 {
        1 << ((self.mixed >> (59 - 5 * word)) & 31)
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Piece(Vec<u8>);

impl Default for Piece {
    fn default() -> Self {
        Self(vec![0; PIECE_BYTES as usize])
    }
}

impl Piece {
    #[inline]
    pub fn set(&mut self, probe: &Probe) {
        let (words, _) = self.0[probe.first_byte..][..BLOCK_BYTES].as_chunks_mut();
        for (at, word) in words.iter_mut().enumerate() {
            *word = (u32::from_le_bytes(*word) | probe.bit(at)).to_le_bytes();
        }
    }

    #[inline]
    pub fn has(&self, probe: &Probe) -> bool {
        let (words, _) = self.0[probe.first_byte..][..BLOCK_BYTES].as_chunks();
        let unset =
            words.iter().enumerate().map(|(at, it)| !u32::from_le_bytes(*it) & probe.bit(at));
        unset.fold(0, |all, bit| all | bit) == 0
    }
}
