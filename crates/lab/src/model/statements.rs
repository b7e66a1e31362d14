//! Votes' statements as small numbers, and sets of them as bits.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use keyturn_chain::{Ballot, Height, Round, Statement};
use keyturn_crypto::Hash;

/// Beyond what any scenario explores, so that healing has room.
pub const MAX_HEIGHT: Height = Height(19);
pub const MAX_ROUND: Round = Round(5);
const BALLOTS: u32 = 5;

pub fn block(number: u8) -> Hash {
    Hash([number; 32])
}

fn ballots() -> [Ballot; BALLOTS as usize] {
    use Ballot::{Commit, Prepare, Skip};
    [Prepare(block(0)), Prepare(block(1)), Commit(block(0)), Commit(block(1)), Skip]
}

/// A prepare, commit or skip.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Id {
    height: u8,
    bit: u8,
}

impl Id {
    pub fn of(Statement { height, round, ballot }: Statement) -> Option<Self> {
        let kind = ballots().iter().position(|it| *it == ballot)? as u32;
        (height <= MAX_HEIGHT && round <= MAX_ROUND)
            .then(|| Self { height: height.0 as u8, bit: (round.0 * BALLOTS + kind) as u8 })
    }

    pub fn statement(self) -> Statement {
        let (round, kind) = (u32::from(self.bit) / BALLOTS, u32::from(self.bit) % BALLOTS);
        let ballot = ballots()[kind as usize];
        Statement { height: Height(self.height.into()), round: Round(round), ballot }
    }

    /// Whether both are the same kind of vote in one round.
    pub fn is_like(self, other: Self) -> bool {
        let kind =
            |Self { height, bit }| (height, u32::from(bit) / BALLOTS, u32::from(bit) % BALLOTS / 2);
        kind(self) == kind(other)
    }

    pub fn round(self) -> Round {
        self.statement().round
    }

    pub fn is_prepare(self) -> bool {
        matches!(u32::from(self.bit) % BALLOTS, 0 | 1)
    }

    pub fn is_commit(self) -> bool {
        matches!(u32::from(self.bit) % BALLOTS, 2 | 3)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = ["prepare 0", "prepare 1", "commit 0", "commit 1", "skip"];
        let Statement { height, round, .. } = self.statement();
        write!(f, "{} at {height}/{round}", names[usize::from(self.bit) % names.len()])
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Statements([u32; MAX_HEIGHT.0 as usize + 1]);

impl Statements {
    /// Every statement of the first `rounds` of `height`.
    pub fn of_rounds(height: Height, rounds: u32) -> Self {
        (0..rounds * BALLOTS).map(|bit| Id { height: height.0 as u8, bit: bit as u8 }).collect()
    }

    pub fn is_within(self, other: Self) -> bool {
        self - other == Self::default()
    }

    pub fn insert(&mut self, id: Id) {
        self.0[usize::from(id.height)] |= 1 << id.bit;
    }

    pub fn at(&self, height: Height) -> impl Iterator<Item = Id> + use<> {
        let mut bits = self.0[height.0 as usize];
        std::iter::from_fn(move || {
            let bit = bits.trailing_zeros() as u8;
            bits &= bits.checked_sub(1)?;
            Some(Id { height: height.0 as u8, bit })
        })
    }

    /// In rising order of height.
    pub fn iter(self) -> impl Iterator<Item = Id> {
        (0..=MAX_HEIGHT.0).flat_map(move |height| self.at(Height(height)))
    }

    /// The prepare votes on each block whose rivals these votes rule out: by a commit on it, or a skip.
    pub fn without_rivals(self) -> Self {
        let firsts = (0..=MAX_ROUND.0).fold(0, |bits, round| bits | 1 << (round * BALLOTS));
        Self(self.0.map(|bits| ((bits >> 2) & (3 * firsts)) | (3 * ((bits >> 4) & firsts))))
    }

    pub fn since(mut self, height: Height) -> Self {
        self.0[..height.0 as usize].fill(0);
        self
    }

    fn zip(self, other: Self, with: fn(u32, u32) -> u32) -> Self {
        Self(std::array::from_fn(|height| with(self.0[height], other.0[height])))
    }
}

impl FromIterator<Id> for Statements {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        let mut all = Self::default();
        ids.into_iter().for_each(|id| all.insert(id));
        all
    }
}

impl BitAnd for Statements {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.zip(other, |a, b| a & b)
    }
}

impl BitOr for Statements {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.zip(other, |a, b| a | b)
    }
}

impl Sub for Statements {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, |a, b| a & !b)
    }
}

impl fmt::Debug for Statements {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
