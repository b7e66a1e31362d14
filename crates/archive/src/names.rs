//! The names of objects. Each has the height and hash of a block, which say whose history it is.
//!
//! ```text
//! parts/HEIGHT-HASH/FIRST-LAST-DIGEST.KIND    frames of the epoch that ends with that block,
//!                                             or of the snapshot at that block
//! manifests/HEIGHT-HASH-PARENT.headers        written last, and listed by readers
//! manifests/HEIGHT-HASH.handovers
//! manifests/HEIGHT-HASH.snapshots
//! ```

use std::ops::Range;

use keyturn_chain::{Ballot, Checkpoint, Epochs, HeaderRun, Height};
use keyturn_crypto::Hash;

pub(crate) const GENESIS: &str = "genesis.json";
pub(crate) const MANIFESTS: &str = "manifests";
pub(crate) const PARTS: &str = "parts";
pub(crate) const REFERENCES: &str = "references";
/// Each node leaves its mark here.
pub(crate) const NODES: &str = "nodes";
const DIGEST_DIGITS: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Headers,
    Handovers,
    Certificates,
    Bodies,
    /// Bodies without their signatures, where no writer had those. They stand apart, so that they
    /// keep out no whole copy.
    Unsigned,
    /// A snapshot's own manifest has the key 0, and its chunks follow.
    Snapshots,
    /// The key counts the tables of one epoch.
    Table,
}

impl Kind {
    pub(crate) fn name(self) -> &'static str {
        self.name_and_tag().0
    }

    pub(crate) fn tag(self) -> [u8; 4] {
        self.name_and_tag().1
    }

    fn name_and_tag(self) -> (&'static str, [u8; 4]) {
        match self {
            Self::Headers => ("headers", *b"head"),
            Self::Handovers => ("handovers", *b"hand"),
            Self::Certificates => ("certificates", *b"cert"),
            Self::Bodies => ("bodies", *b"body"),
            Self::Unsigned => ("unsigned", *b"body"),
            Self::Snapshots => ("snapshots", *b"snap"),
            Self::Table => ("table", *b"plac"),
        }
    }

    /// What comes before its ending, in the name of an object of this kind.
    pub(crate) fn stem(self, name: &str) -> Option<&str> {
        name.strip_suffix(self.name())?.strip_suffix('.')
    }
}

/// Names the headers of an epoch, from its first up to the block `last`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RunId {
    pub last: Checkpoint,
    /// The hash of the last block of the epoch before. So a listing alone shows what follows what.
    pub parent: Hash,
}

impl RunId {
    /// What `run` claims.
    pub fn of(epochs: Epochs, run: &HeaderRun) -> Self {
        let height = (epochs.first_header(run.epoch) + run.headers.len() as u64).back(1);
        let hash = match run.certificate.statement.ballot {
            Ballot::Commit(hash) => hash,
            _ => Hash::default(),
        };
        Self { last: Checkpoint { height, hash }, parent: run.parent }
    }

    pub(crate) fn name(self) -> String {
        format!("{MANIFESTS}/{}-{}.{}", label(self.last), self.parent, Kind::Headers.name())
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (last, parent) = Kind::Headers.stem(name)?.rsplit_once('-')?;
        Some(Self { last: parse_label(last)?, parent: parent.parse().ok()? })
    }
}

fn label(block: Checkpoint) -> String {
    format!("{:012}-{}", block.height.0, block.hash)
}

/// A number of twelve digits, so that no sum with it overflows.
pub(crate) fn parse_number(digits: &str) -> Option<u64> {
    digits.parse().ok().filter(|_| digits.len() == 12)
}

pub(crate) fn parse_label(label: &str) -> Option<Checkpoint> {
    let (height, hash) = label.split_once('-')?;
    Some(Checkpoint { height: Height(parse_number(height)?), hash: hash.parse().ok()? })
}

/// Of the handover after `block`, or of the snapshot at it.
pub(crate) fn manifest(kind: Kind, block: Checkpoint) -> String {
    format!("{MANIFESTS}/{}.{}", label(block), kind.name())
}

pub(crate) fn folder(block: Checkpoint) -> String {
    format!("{PARTS}/{}", label(block))
}

pub(crate) fn part(kind: Kind, block: Checkpoint, keys: &Range<u64>, bytes: &[u8]) -> String {
    if kind == Kind::Snapshots && *keys == (0..1) {
        return manifest(kind, block);
    }
    let (first, last, digest) = (keys.start, keys.end - 1, Hash::raw(bytes).to_string());
    let digest = &digest[..DIGEST_DIGITS];
    format!("{}/{first:012}-{last:012}-{digest}.{}", folder(block), kind.name())
}

/// The keys in a part of this kind, by its name in its folder.
pub(crate) fn keys_of(kind: Kind, name: &str) -> Option<Range<u64>> {
    let mut numbers = kind.stem(name)?.split('-').map(parse_number);
    Some(numbers.next()??..numbers.next()?? + 1).filter(|keys| !keys.is_empty())
}
