//! What a body keeps of that which travelled beside its transfers. No pruning drops it.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::merkle::{self, Levels};
use crate::{Body, Capsule, Contents, Dispatch, Header, Rejection, Tree};

/// The listed messages of one dispatch to one receiver.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub capsule: Capsule,
    /// Each message's position in its block, rising, with its ciphertext.
    pub letters: Vec<(u32, Arc<[u8]>)>,
}

impl Envelope {
    /// The ciphertext of the transfer at `position`, if it has that.
    pub fn letter(&self, position: u32) -> Option<&Arc<[u8]>> {
        at_position(&self.letters, position)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enclosures {
    /// Each with the position of its transfer, rising.
    pub deadlines: Vec<(u32, u64)>,
    pub envelopes: Vec<Envelope>,
}

/// What a block's contents hold of its enclosures, unless it has none.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnclosureTrees {
    pub deadlines: Tree,
    pub envelopes: Tree,
}

fn at_position<T>(all: &[(u32, T)], position: u32) -> Option<&T> {
    Some(&all[all.binary_search_by_key(&position, |(at, _)| *at).ok()?].1)
}

impl Enclosures {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.deadlines.is_empty() && self.envelopes.is_empty()
    }

    /// That of the transfer at `position`.
    #[inline]
    pub fn deadline(&self, position: u32) -> Option<u64> {
        at_position(&self.deadlines, position).copied()
    }

    /// Adds what came beside those members of `dispatch` that are `listed`: each by its place there and
    /// its position in the body, both rising.
    pub fn add(&mut self, dispatch: &Dispatch, listed: impl Iterator<Item = (usize, u32)>) {
        let mut letters = BTreeMap::<_, Vec<_>>::new();
        for (index, position) in listed {
            let part = dispatch.part(index);
            self.deadlines.extend(part.deadline.map(|deadline| (position, deadline)));
            if let Some((place, bytes)) = dispatch.capsule_place(index).zip(part.ciphertext.clone())
            {
                letters.entry(place).or_default().push((position, bytes));
            }
        }
        self.envelopes.extend(letters.into_iter().map(|(place, letters): (usize, _)| Envelope {
            capsule: dispatch.capsules()[place].clone(),
            letters,
        }));
    }

    pub fn trees(&self) -> Option<EnclosureTrees> {
        self.trees_with(Tree::of)
    }

    /// [`Self::trees`], for a caller that has a quicker way to hash the `envelopes`.
    pub fn trees_with(&self, envelopes: impl Fn(&[Envelope]) -> Tree) -> Option<EnclosureTrees> {
        (!self.is_empty()).then(|| EnclosureTrees {
            deadlines: Tree::of(&self.deadlines),
            envelopes: envelopes(&self.envelopes),
        })
    }

    /// About how many bytes they take.
    pub fn bytes(&self) -> usize {
        if self.is_empty() { 0 } else { borsh::object_length(self).expect("counting cannot fail") }
    }
}

/// Shows the ciphertexts of some messages of the block whose header holds the hash of `contents`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeProof {
    pub envelope: Envelope,
    pub index: u32,
    pub path: Vec<Hash>,
    pub contents: Contents,
}

impl EnvelopeProof {
    /// The proof of each envelope of `body` that is `wanted`. `contents` must be the body's.
    pub fn in_body(
        body: &Body,
        contents: Contents,
        wanted: impl Fn(&Envelope) -> bool,
    ) -> Vec<Self> {
        let all = &body.enclosures.envelopes;
        let tree = std::cell::LazyCell::new(|| Levels::new(merkle::leaves(all)));
        let prove = |(index, envelope): (u32, &Envelope)| Self {
            envelope: envelope.clone(),
            index,
            path: tree.path(index as usize),
            contents,
        };
        (0..).zip(all).filter(|(_, envelope)| wanted(envelope)).map(prove).collect()
    }

    /// Checks that `header` commits to the envelope. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        self.contents.check(header)?;
        let trees = self.contents.enclosures.ok_or(Rejection::Contents)?;
        trees.envelopes.check(&self.envelope, self.index, &self.path)
    }
}
