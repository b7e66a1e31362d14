//! Who leads each round of a height.

use keyturn_chain::{Round, ValidatorId};

/// The leaders of one height.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leaders {
    /// The leaders of the fast rounds.
    fast: Vec<ValidatorId>,
    /// Every keyed validator, in the order in which they lead the later rounds.
    turns: Vec<ValidatorId>,
}

impl Leaders {
    /// Benching and early skips apply only to rounds below this one.
    pub const FAST_ROUNDS: Round = Round(6);

    pub fn of(&self, round: Round) -> ValidatorId {
        let round = round.0 as usize;
        let later = || self.turns[(round - self.fast.len()) % self.turns.len()];
        self.fast.get(round).copied().unwrap_or_else(later)
    }
}
