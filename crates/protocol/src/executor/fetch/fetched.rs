//! A peer's body on its way from pieces to trees. Nothing about it is verified.

use std::collections::BTreeMap;

use keyturn_chain::{Body, Certificate, Height, Rejection, decode};
use keyturn_ledger::Hashed;

use crate::Peer;
use crate::sync::Piece;

/// What one peer has sent of a body.
#[derive(Debug)]
pub(super) struct Fetched {
    pub peer: Peer,
    /// By number. The first is there, and all but the last have one length.
    pieces: BTreeMap<usize, Vec<u8>>,
    count: Option<usize>,
    certificate: Option<Certificate>,
}

/// A whole body that is ready to be held against its header.
#[derive(Debug)]
pub(super) struct Offered {
    pub peer: Peer,
    pub bytes: usize,
    pub body: Result<Hashed, Rejection>,
    pub certificate: Option<Certificate>,
}

impl Fetched {
    pub fn new(peer: Peer) -> Self {
        Self { peer, pieces: BTreeMap::new(), count: None, certificate: None }
    }

    pub fn bytes(&self) -> usize {
        self.pieces.values().map(Vec::len).sum()
    }

    /// How many pieces it has in all, once the last has come.
    pub fn count(&self) -> Option<usize> {
        self.count
    }

    /// The number of the first piece that has yet to come.
    pub fn next(&self) -> usize {
        (0..).zip(self.pieces.keys()).take_while(|(number, held)| number == *held).count()
    }

    pub fn lacks(&self, number: usize) -> bool {
        !self.pieces.contains_key(&number) && self.count.is_none_or(|count| number < count)
    }

    pub fn is_pruned(&self) -> bool {
        Body::is_pruned_encoding(&self.pieces[&0])
    }

    pub fn add(&mut self, number: usize, piece: Piece) {
        self.pieces.insert(number, piece.bytes);
        if piece.is_last {
            self.pieces.retain(|held, _| *held <= number);
            (self.count, self.certificate) = (Some(number + 1), piece.certificate);
        }
    }

    pub fn hash(self) -> Offered {
        let (bytes, Self { peer, pieces, certificate, .. }) = (self.bytes(), self);
        let body: Result<Body, _> = match &Vec::from_iter(pieces.into_values())[..] {
            [only] => decode(only),
            pieces => decode(&pieces.concat()),
        };
        Offered { peer, bytes, body: body.map(|body| Hashed::new(body.into())), certificate }
    }
}

/// A whole body, for the verifier to decode and hash.
#[derive(Debug)]
pub struct BodySlice {
    pub(in crate::executor) number: u64,
    height: Height,
    fetched: Fetched,
}

#[derive(Debug)]
pub struct HashedSlice {
    pub(super) number: u64,
    pub(super) height: Height,
    pub(super) offered: Offered,
}

impl BodySlice {
    pub(super) fn new(number: u64, height: Height, fetched: Fetched) -> Self {
        Self { number, height, fetched }
    }

    pub(in crate::executor) fn run(self) -> HashedSlice {
        HashedSlice { number: self.number, height: self.height, offered: self.fetched.hash() }
    }
}
