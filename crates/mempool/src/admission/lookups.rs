//! Finds the first outcomes of transfers that are sent again.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_api::{ApiError, ErrorCode, LogProofs};
use keyturn_chain::{AccountId, Height, Order, Reference};
use keyturn_ledger::Place;

use super::{Admission, Committed, Denial, Member};

/// A proof from the log takes about a kilobyte, so this bounds a frame and a turn at the disk.
const MAX_PROVED_AT_ONCE: usize = 256;

/// The reads of the chain that find the first receipts of resent transfers.
///
/// A shell first searches for each of [`Self::payments`] in its index, and then loads the blocks that
/// [`Self::found`] names. For one that it lacks, it turns to the log of references.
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
                // That refusal leaves open whether the payment has an outcome, so a node that prunes may give it.
                (Err(miss), Denial::Refused(error))
                    if (miss.code, error.code) == (ErrorCode::Pruned, ErrorCode::TooOld) =>
                {
                    refused.push((member, error))
                }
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

    /// With no block, it returns the payments that the log can answer, by sender.
    #[must_use]
    pub fn answer(
        self,
        admission: &mut Admission,
        block: Result<Arc<Committed>, ApiError>,
    ) -> Vec<Unproved> {
        let Self { height, holders, answers } = self;
        let error = match block {
            Ok(block) => {
                admission.repeat(&block, holders);
                admission.answer(&block, answers);
                return Vec::new();
            }
            Err(error) => error,
        };
        let held = format!("a transfer at height {height} holds this reference");
        let error = error.code.because(format!("{held}, but {error}"));
        let (mut by_sender, mut refused) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (member, _) in holders.into_iter().chain(answers) {
            match admission.waiting.order_of(member).filter(|it| it.is_lasting(0)) {
                Some(order) => {
                    by_sender.entry(order.sender).or_default().push((member, order.reference))
                }
                None => refused.push((member, error.clone())),
            }
        }
        admission.refuse(refused);
        let mut unproved = Vec::new();
        for (sender, payments) in by_sender {
            for some in payments.chunks(MAX_PROVED_AT_ONCE) {
                let (members, references) = some.iter().copied().unzip();
                unproved.push(Unproved { sender, references, members, error: error.clone() });
            }
        }
        unproved
    }
}

/// Payments of one sender, whose references were used in a block that the node lacks.
pub struct Unproved {
    pub sender: AccountId,
    pub references: Vec<Reference>,
    members: Vec<Member>,
    /// Why it lacks the block.
    error: ApiError,
}

impl Unproved {
    /// The indexes in `proofs` are places in [`Self::references`]. The log lacks those that were used
    /// before protocol version 5.
    pub fn answer(self, admission: &mut Admission, proofs: Result<Option<LogProofs>, ApiError>) {
        let answer = |proofs| admission.waiting.answer_from_log(&self.members, proofs);
        let error = proofs.map(|proofs| proofs.map(answer)).err().unwrap_or(self.error);
        admission.refuse(self.members.into_iter().map(|member| (member, error.clone())).collect());
    }
}
