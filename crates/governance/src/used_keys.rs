//! The fingerprint of every validator key that was ever used.
//!
//! The set only grows, by millions if keys rotate every epoch for years. So it is a tree, split by
//! the fingerprints' bits, whose copies share their nodes: a new key copies and hashes one path.
//! Its shape follows from its contents alone.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::Committee;
use keyturn_crypto::{Hash, Suite};

use crate::cached::part_hash;

/// A set of more keys is split in halves.
const LEAF_KEYS: usize = 256;
/// The most keys in a snapshot's manifest, and in one of its chunks.
const CHUNK_KEYS: u32 = 16_384;
// The snapshot of genesis, which nodes and archives pass on, has chunks of accounts alone.
const _: () = assert!(Committee::MAX_MEMBERS * Suite::MAX_SCHEMES <= CHUNK_KEYS as usize);
const BITS: usize = 8 * size_of::<Hash>();

/// The whole set, or those of its keys that share their first bits.
#[derive(Debug, Clone)]
pub struct UsedKeys(Arc<Node>);

#[derive(Debug)]
struct Node {
    count: u32,
    hash: OnceLock<Hash>,
    contents: Contents,
}

#[derive(Debug)]
enum Contents {
    /// In rising order.
    Leaf(Box<[Hash]>),
    /// The keys whose next bit is 0, and those where it is 1.
    Halves([UsedKeys; 2]),
    /// In a decoded manifest, until its chunk has come.
    Absent,
}

/// The keys of one chunk of a snapshot.
#[derive(Debug, Clone)]
pub struct KeyChunk {
    keys: UsedKeys,
    /// How many bits they share.
    depth: usize,
}

fn half(key: &Hash, depth: usize) -> usize {
    usize::from(key.0[depth / 8] >> (7 - depth % 8) & 1)
}

impl UsedKeys {
    fn node(count: u32, contents: Contents) -> Self {
        Self(Arc::new(Node { count, hash: OnceLock::new(), contents }))
    }

    /// The set of rising `keys` that share `depth` bits. Any other list gets a hash of its own.
    fn of(keys: &[Hash], depth: usize) -> Self {
        if keys.len() <= LEAF_KEYS || depth == BITS {
            return Self::node(keys.len() as u32, Contents::Leaf(keys.into()));
        }
        let (low, high) = keys.split_at(keys.partition_point(|key| half(key, depth) == 0));
        let halves = [low, high].map(|keys| Self::of(keys, depth + 1));
        Self::node(keys.len() as u32, Contents::Halves(halves))
    }

    pub fn count(&self) -> u32 {
        self.0.count
    }

    pub fn hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| match &self.0.contents {
            Contents::Leaf(keys) => part_hash(keys),
            Contents::Halves(halves) => {
                part_hash(&(self.count(), halves.each_ref().map(|of| (of.count(), of.hash()))))
            }
            Contents::Absent => unreachable!("an absent node is decoded with its hash"),
        })
    }

    pub fn contains(&self, key: &Hash) -> bool {
        let (mut node, mut depth) = (self, 0);
        while let Contents::Halves(halves) = &node.0.contents {
            (node, depth) = (&halves[half(key, depth)], depth + 1);
        }
        node.leaf().binary_search(key).is_ok()
    }

    pub fn insert(&mut self, key: Hash) {
        if !self.contains(&key) {
            *self = self.with(key, 0);
        }
    }

    fn with(&self, key: Hash, depth: usize) -> Self {
        let Contents::Halves(halves) = &self.0.contents else {
            let (low, high) = self.leaf().split_at(self.leaf().partition_point(|old| *old < key));
            return Self::of(&[low, &[key], high].concat(), depth);
        };
        let (mut halves, side) = (halves.clone(), half(&key, depth));
        halves[side] = halves[side].with(key, depth + 1);
        Self::node(self.count() + 1, Contents::Halves(halves))
    }

    fn leaf(&self) -> &[Hash] {
        let Contents::Leaf(keys) = &self.0.contents else { panic!("a chunk of keys is missing") };
        keys
    }

    fn to_vec(&self) -> Vec<Hash> {
        match &self.0.contents {
            Contents::Halves(halves) => halves.iter().flat_map(Self::to_vec).collect(),
            _ => self.leaf().to_vec(),
        }
    }

    /// Its halves, if it is too large for one chunk.
    fn large_halves(&self) -> Option<&[Self; 2]> {
        match &self.0.contents {
            Contents::Halves(halves) if self.count() > CHUNK_KEYS => Some(halves),
            _ => None,
        }
    }

    /// The chunks that a snapshot holds beside this set's encoding, in order.
    pub fn chunks(&self) -> Vec<KeyChunk> {
        let mut chunks = Vec::new();
        if self.count() > CHUNK_KEYS {
            self.push_chunks(0, &mut chunks);
        }
        chunks
    }

    fn push_chunks(&self, depth: usize, chunks: &mut Vec<KeyChunk>) {
        match self.large_halves() {
            Some(halves) => halves.iter().for_each(|half| half.push_chunks(depth + 1, chunks)),
            None => chunks.push(KeyChunk { keys: self.clone(), depth }),
        }
    }

    /// The decoded set, made whole by what [`KeyChunk::check`] gave for each of its chunks.
    pub fn filled(&self, chunks: &mut impl Iterator<Item = Self>) -> Self {
        match self.large_halves() {
            Some(halves) => {
                let halves = halves.each_ref().map(|half| half.filled(chunks));
                Self::node(self.count(), Contents::Halves(halves))
            }
            // A small set has no chunks, and is whole already.
            None => chunks.next().unwrap_or_else(|| self.clone()),
        }
    }

    fn write_outline(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.count().serialize(writer)?;
        match self.large_halves() {
            Some(halves) => halves.iter().try_for_each(|half| half.write_outline(writer)),
            None => self.hash().serialize(writer),
        }
    }

    fn read_outline(count: u32, depth: usize, reader: &mut impl io::Read) -> io::Result<Self> {
        if count <= CHUNK_KEYS {
            let hash = Hash::deserialize_reader(reader)?.into();
            return Ok(Self(Arc::new(Node { count, hash, contents: Contents::Absent })));
        }
        if depth == BITS {
            return Err(io::Error::other("the used keys are split by more bits than they have"));
        }
        let mut half = || Self::read_outline(u32::deserialize_reader(reader)?, depth + 1, reader);
        Ok(Self::node(count, Contents::Halves([half()?, half()?])))
    }
}

impl KeyChunk {
    pub fn keys(&self) -> Vec<Hash> {
        self.keys.to_vec()
    }

    /// The part of the set that `keys` make, if they are this chunk's.
    pub fn check(&self, keys: &[Hash]) -> Option<UsedKeys> {
        Some(UsedKeys::of(keys, self.depth)).filter(|offered| offered.hash() == self.keys.hash())
    }
}

impl FromIterator<Hash> for UsedKeys {
    fn from_iter<I: IntoIterator<Item = Hash>>(keys: I) -> Self {
        Self::of(&Vec::from_iter(BTreeSet::from_iter(keys)), 0)
    }
}

/// A small set is written whole. A large one is written down to its chunks' counts and hashes.
impl BorshSerialize for UsedKeys {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.count() > CHUNK_KEYS {
            self.write_outline(writer)
        } else {
            self.to_vec().serialize(writer)
        }
    }
}

impl BorshDeserialize for UsedKeys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        if count > CHUNK_KEYS {
            return Self::read_outline(count, 0, reader);
        }
        let keys = (0..count).map(|_| Hash::deserialize_reader(reader));
        Ok(Self::of(&keys.collect::<io::Result<Vec<_>>>()?, 0))
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{decode, encode};
    use keyturn_crypto::Domain;

    use super::*;

    fn key(number: u32) -> Hash {
        Hash::raw(&number.to_le_bytes())
    }

    /// The specification's `trie`, word for word.
    fn trie(keys: &BTreeSet<Hash>, depth: usize) -> Hash {
        let domain = Domain::new("keyturn/1/governance-part");
        if keys.len() <= 256 {
            return Hash::of(domain, keys);
        }
        let (high, low): (BTreeSet<_>, _) =
            keys.iter().partition(|key| key.0[depth / 8] & (0x80 >> (depth % 8)) != 0);
        let named = |half: &BTreeSet<_>| (half.len() as u32, trie(half, depth + 1));
        Hash::of(domain, &(keys.len() as u32, named(&low), named(&high)))
    }

    #[test]
    fn the_hash_is_as_specified_however_the_set_grew() {
        let mut set = UsedKeys::from_iter([]);
        for count in 1..=1100 {
            let before = set.clone();
            set.insert(key(count));
            set.insert(key(count / 2 + 1));
            assert!(set.contains(&key(count)) && !before.contains(&key(count)));
            if [1, 256, 257, 1100].contains(&count) {
                assert_eq!(set.hash(), trie(&(1..=count).map(key).collect(), 0));
            }
        }
    }

    /// The golden files have too few keys to split. These two values were worked out apart from this
    /// code, and never change: the hash is in the state root, and the outline in snapshots.
    #[test]
    fn a_large_set_has_the_hash_and_the_outline_of_format_1() {
        let set: UsedKeys = (0..40_000).map(key).collect();
        assert_eq!(
            [set.hash(), Hash::raw(&encode(&set))].map(|hash| hash.to_string()),
            [
                "f711b277d982d1c03a4c9082f5a4aeae11eaeca5076dd5de2bdb16aafa1ebdbc",
                "206ed37a453e27a3f7cec264121b9e244cd5a040034ea3ed7e43990cb85a47e8",
            ]
        );
    }

    #[test]
    fn keys_that_were_ground_to_share_their_first_bits_fill_no_chunk_past_its_limit() {
        let ground = |number| {
            let mut key = key(number);
            key.0[..3].fill(0xa5);
            key
        };
        let set: UsedKeys = (0..40_000).map(ground).collect();
        let sizes: Vec<_> = set.chunks().iter().map(|chunk| chunk.keys().len()).collect();
        assert_eq!(sizes.iter().sum::<usize>(), 40_000);
        assert!(sizes.iter().all(|&size| size <= CHUNK_KEYS as usize), "{sizes:?}");
    }

    #[test]
    fn no_byte_of_an_outline_can_be_altered() {
        let set: UsedKeys = (0..40_000).map(key).collect();
        let bytes = encode(&set);
        let is_accepted =
            |bytes: &[u8]| decode(bytes).is_ok_and(|read: UsedKeys| read.hash() == set.hash());
        assert!(is_accepted(&bytes));
        for at in 0..bytes.len() {
            assert!(!is_accepted(&[&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat()));
        }
    }

    #[test]
    fn endless_outlines_and_chunks_of_one_key_are_refused() {
        assert!(decode::<UsedKeys>(&[0xff; 1 << 20]).is_err());
        let set: UsedKeys = (0..20_000).map(key).collect();
        assert!(set.chunks()[0].check(&[key(0); 1000]).is_none());
    }
}
