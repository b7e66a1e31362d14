//! A filter over one block's references, so small that it stays in the cache where a table does not.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use hashbrown::DefaultHashBuilder;
use keyturn_chain::LogKey;

/// With so many to a word, it wrongly holds one key in sixty.
const KEYS_A_WORD: usize = 4;

/// It holds every mark that it was given, and seems to hold a few others.
#[derive(Debug, Clone)]
pub struct Sieve(Vec<u64>);

/// What a sieve knows a reference by. Its seed is random, and no result depends on that.
#[inline]
pub fn mark(key: &LogKey) -> u32 {
    static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);
    HASHER.hash_one((key.sender, u128::from_le_bytes(key.reference.0))) as u32
}

impl Sieve {
    pub fn with_capacity(keys: usize) -> Self {
        Self(vec![0; keys / KEYS_A_WORD + 1])
    }

    /// Says whether it seemed to hold `mark` before.
    #[inline]
    pub fn insert(&mut self, mark: u32) -> bool {
        let (held, (word, bits)) = (self.may_hold(mark), self.place(mark));
        self.0[word] |= bits;
        held
    }

    #[inline]
    pub fn may_hold(&self, mark: u32) -> bool {
        let (word, bits) = self.place(mark);
        self.0[word] & bits == bits
    }

    #[inline]
    fn place(&self, mark: u32) -> (usize, u64) {
        let word = (u64::from(mark) * self.0.len() as u64) >> u32::BITS;
        (word as usize, 1 << (mark % 64) | 1 << (mark / 64 % 64))
    }
}
