//! Finds the first outcomes of transfers that are sent again.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::{Height, Order};
use keyturn_ledger::Place;

use super::{Admission, Committed, Denial, Member};

/// The reads of the chain that find the first receipts of resent transfers.
///
/// A shell first searches for each of [`Self::payments`] in its index, and then loads the blocks that
/// [`Self::found`] names.
#[derive(Default)]
pub struct Lookups {
    /// By block, so that each is loaded once.
    repeats: BTreeMap<Height, Repeats>,
    /// The denial is given only once the index agrees that the payment was never made.
    searches: Vec<(Member, Order, Denial)>,
}

/// Payments whose references were used in the block at `height`, with the positions there.
#[derive(Default)]
pub struct Repeats {
    pub height: Height,
    /// As the ledger has named them.
    holders: Vec<(Member, u32)>,
    /// As a search has left them.
    answers: Vec<(Member, u32)>,
}

impl Lookups {
    fn at(&mut self, height: Height) -> &mut Repeats {
        self.repeats.entry(height).or_insert_with(|| Repeats { height, ..Repeats::default() })
    }

    /// Takes an [`Output::Repeat`](super::Output::Repeat).
    pub fn repeat(&mut self, member: Member, place: Place) {
        self.at(place.height).holders.push((member, place.position));
    }

    /// Takes an [`Output::Search`](super::Output::Search).
    pub fn search(&mut self, member: Member, order: Order, denial: Denial) {
        self.searches.push((member, order, denial));
    }

    pub fn is_empty(&self) -> bool {
        self.repeats.is_empty() && self.searches.is_empty()
    }

    pub fn payments(&self) -> impl Iterator<Item = (Member, &Order)> {
        self.searches.iter().map(|(member, order, _)| (*member, order))
    }

    /// Takes the height and position of an attempt at each of [`Self::payments`], from its first valid
    /// height on, or [`ErrorCode::NotFound`], or why the node cannot tell. The newest blocks come first
    /// in the result, since those are in memory.
    pub fn found(
        mut self,
        admission: &mut Admission,
        places: Vec<Result<(Height, u32), ApiError>>,
    ) -> Vec<Repeats> {
        assert_eq!(places.len(), self.searches.len(), "each payment has a result");
        let mut refused = Vec::new();
        for ((member, _, denial), place) in
            std::mem::take(&mut self.searches).into_iter().zip(places)
        {
            match (place, denial) {
                (Ok((height, position)), _) => self.at(height).answers.push((member, position)),
                (Err(error), _) if error.code != ErrorCode::NotFound => {
                    refused.push((member, error))
                }
                (_, Denial::Refused(error)) => refused.push((member, error)),
                (_, Denial::Held(it)) => self.at(it.height).answers.push((member, it.position)),
            }
        }
        admission.refuse(refused);
        self.repeats.into_values().rev().collect()
    }
}

impl Repeats {
    pub fn is_wanted(&self, admission: &Admission) -> bool {
        self.holders.iter().chain(&self.answers).any(|it| admission.request_of(it.0).is_some())
    }

    pub fn answer(self, admission: &mut Admission, block: Result<Arc<Committed>, ApiError>) {
        let Self { height, holders, answers } = self;
        match block {
            Ok(block) => {
                admission.repeat(&block, holders);
                admission.answer(&block, answers);
            }
            Err(error) => {
                let held = format!("a transfer at height {height} holds this reference");
                let error = error.code.because(format!("{held}, but {error}"));
                let all = holders.into_iter().chain(answers);
                admission.refuse(all.map(|(member, _)| (member, error.clone())).collect());
            }
        }
    }
}
