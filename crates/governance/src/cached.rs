//! Parts of the state that are shared between copies, and hashed once for each change.

use std::io;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

pub fn part_hash(part: &impl BorshSerialize) -> Hash {
    Hash::of(Domain::new("keyturn/1/governance-part"), part)
}

#[derive(Debug, Clone, Default)]
pub struct Cached<T>(Arc<(T, OnceLock<Hash>)>);

impl<T: Clone + BorshSerialize> Cached<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new((value, OnceLock::new())))
    }

    pub fn hash(&self) -> Hash {
        *self.0.1.get_or_init(|| part_hash(&self.0.0))
    }

    pub fn edit(&mut self) -> &mut T {
        let (value, hash) = Arc::make_mut(&mut self.0);
        hash.take();
        value
    }
}

impl<T> Deref for Cached<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: BorshSerialize> BorshSerialize for Cached<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.0.serialize(writer)
    }
}

impl<T: Clone + BorshSerialize + BorshDeserialize> BorshDeserialize for Cached<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}
