//! Checkpoints: blocks that a verifier trusts from outside the chain.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{Header, Height};

/// Written `HEIGHT:HASH`. One from the post-quantum era defeats a history forged with old keys.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub height: Height,
    pub hash: Hash,
}

impl Checkpoint {
    pub fn of(header: &Header) -> Self {
        Self { height: header.height, hash: header.hash() }
    }
}

/// All the checkpoints that a verifier is given: one by name, and one beside its genesis. A history
/// must include both.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Checkpoints {
    /// Where the verifier starts, since the keys after the other may be broken by now.
    pub latest: Option<Checkpoint>,
    pub earlier: Option<Checkpoint>,
}

impl Checkpoints {
    pub fn of(named: Option<Checkpoint>, beside: Option<Checkpoint>) -> Self {
        let mut both = [beside.filter(|_| beside != named), named];
        both.sort_by_key(|it| it.map(|block| block.height));
        Self { latest: both[1], earlier: both[0] }
    }

    /// The latest first.
    pub fn iter(self) -> impl Iterator<Item = Checkpoint> {
        self.latest.into_iter().chain(self.earlier)
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.height, self.hash)
    }
}

impl FromStr for Checkpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(height, hash): (&str, &str)| {
            Some(Self { height: height.parse().ok()?, hash: hash.parse().ok()? })
        };
        let checkpoint = text.trim().split_once(':').and_then(parse);
        checkpoint
            .filter(|checkpoint| checkpoint.height > Height::GENESIS)
            .ok_or("expected HEIGHT:HASH, with a height above 0 and 64 hex digits")
    }
}

keyturn_crypto::serde_as_text!(Checkpoint);

/// Whether a verifier's checkpoint anchors it, as far as the committees that it has verified show.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CheckpointStatus {
    Missing,
    Anchored(Checkpoint),
    /// Blocks after it, up to the height `least`, rest on classical or retired schemes alone.
    TooOld {
        checkpoint: Checkpoint,
        least: Height,
    },
}

impl CheckpointStatus {
    /// `least` comes from [`Schedule::least_checkpoint`](crate::Schedule::least_checkpoint).
    pub fn of(checkpoint: Option<Checkpoint>, least: Option<Height>) -> Self {
        let Some(checkpoint) = checkpoint else { return Self::Missing };
        match least {
            Some(least) if checkpoint.height < least => Self::TooOld { checkpoint, least },
            _ => Self::Anchored(checkpoint),
        }
    }

    pub fn is_anchored(self) -> bool {
        matches!(self, Self::Anchored(_))
    }

    /// What to tell the holder of a checkpoint that is too old.
    pub fn warning(self) -> Option<String> {
        let Self::TooOld { checkpoint, least } = self else { return None };
        Some(format!(
            "the checkpoint of height {} is too old, so whoever breaks classical or retired keys \
             can forge what follows it. Get one of height {least} or later from the operators",
            checkpoint.height
        ))
    }
}
