//! A peer's body on its way from pieces to trees. Nothing about it is verified.

use std::collections::BTreeMap;

use keyturn_chain::{Body, Certificate, Height, Rejection, decode};
use keyturn_ledger::Hashed;

use crate::Peer;
use crate::sync::PackedPiece;

/// What one peer has sent of a body.
#[derive(Debug)]
pub(super) struct Fetched {
    pub peer: Peer,
    /// By number. The first is there, and all but the last have one length.
    pieces: BTreeMap<usize, PackedPiece>,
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

    /// The length of its encoding so far.
    pub fn bytes(&self) -> usize {
        self.pieces.values().map(PackedPiece::unpacked_bytes).sum()
    }

    pub fn held_bytes(&self) -> usize {
        self.pieces.values().map(PackedPiece::held_bytes).sum()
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
        Body::is_pruned_encoding(&self.pieces[&0].start.bytes)
    }

    pub fn add(&mut self, number: usize, mut piece: PackedPiece) {
        if piece.start.is_last {
            self.pieces.retain(|held, _| *held < number);
            (self.count, self.certificate) = (Some(number + 1), piece.start.certificate.take());
        }
        self.pieces.insert(number, piece);
    }

    fn decode(&self) -> Result<Body, Rejection> {
        if let Some(whole) = self.pieces[&0].plain().filter(|_| self.pieces.len() == 1) {
            return decode(whole);
        }
        let mut bytes = Vec::with_capacity(self.bytes());
        self.pieces.values().try_for_each(|piece| piece.unpack_onto(&mut bytes))?;
        decode(&bytes)
    }

    pub fn hash(self) -> Offered {
        let (bytes, body) = (self.bytes(), self.decode().map(|body| Hashed::new(body.into())));
        Offered { peer: self.peer, bytes, body, certificate: self.certificate }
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
