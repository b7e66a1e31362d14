//! What the archive lacks of a span. `archive.gaps` keeps that, so that a restart hides no gap.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_archive::index::Span;
use keyturn_chain::{Epochs, Height};
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, Stock};
use keyturn_store::{ChainStore, Preamble, ValueFile};

pub type LackFile = ValueFile<BTreeMap<Span, Lack>>;

pub fn file(data: &Path, network: Hash) -> LackFile {
    ValueFile::new(data.join("archive.gaps"), Preamble::new(*b"agap", network))
}

/// Each text is a cause.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lack {
    /// Of a tier, its index.
    pub bodies: Option<String>,
    pub signatures: Option<String>,
    pub snapshot: Option<String>,
    /// This is no gap of the archive's: the node lacks them too, and shows that.
    pub certificates: bool,
    /// What the node had to give when it last tried.
    pub held: Held,
}

impl Lack {
    pub fn is_empty(&self) -> bool {
        self.cause(false).is_none() && !self.certificates
    }

    pub fn cause(&self, forgoes_signatures: bool) -> Option<&str> {
        let signatures = self.signatures.as_deref().filter(|_| !forgoes_signatures);
        self.bodies.as_deref().or(signatures).or(self.snapshot.as_deref())
    }

    /// Whether the node has since got all of a kind that the archive lacks.
    pub fn has_come(&self, now: Held) -> bool {
        (self.bodies.is_some() && now.bodies && !self.held.bodies)
            || (self.signatures.is_some() && now.signatures && !self.held.signatures)
            || (self.certificates && now.certificates && !self.held.certificates)
    }
}

/// The kinds of which the node holds all of an epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Held {
    bodies: bool,
    signatures: bool,
    certificates: bool,
}

impl Held {
    pub fn and(self, other: Self) -> Self {
        Self {
            bodies: self.bodies && other.bodies,
            signatures: self.signatures && other.signatures,
            certificates: self.certificates && other.certificates,
        }
    }
}

/// What the node holds at one moment.
pub struct Holdings {
    epochs: Epochs,
    stock: Stock,
    certificates_from: Height,
}

impl Holdings {
    pub fn of(store: &ChainStore) -> Self {
        let certificates_from = store.earliest_certificate();
        Self { epochs: store.epochs(), stock: store.stock(), certificates_from }
    }

    pub fn held(&self, span: Span) -> Held {
        let first = self.epochs.first_header(span.epochs().start);
        let heights = first.0..self.epochs.start(span.epochs().end).0;
        Held {
            bodies: self.stock.bodies.gaps(&heights).next().is_none(),
            signatures: self.stock.signed.gaps(&heights).next().is_none(),
            certificates: self.certificates_from <= first,
        }
    }
}
