//! An order that has left, and whose receipts have not come.
//!
//! If its run is killed and nodes then prune its block, nobody can say what became of it. But there
//! are few possibilities, and only the true one leads to the account's proved hash
//! (journal/bugs/killed-payment-stops-a-wallet.md).

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{Height, Outcome, Reference, TransferId};
use keyturn_crypto::Hash;

use crate::Point;
use crate::record::{Record, Sent};

/// A guess has at most this many orders that were dropped, rejected or overtaken.
const MAX_SURPRISES: usize = 4;
/// Guessing ends after this many hashes, beyond those of the first guess.
const MAX_HASHES: usize = 1 << 21;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unanswered {
    /// It had no outcome up to this height.
    after: Height,
    members: Vec<(TransferId, Reference)>,
}

/// Orders that follow each other in the account's sent record, if they are in it.
#[derive(Clone, Copy)]
struct Step<'a> {
    orders: &'a [Sent],
    is_guessed: bool,
}

struct Guessing {
    proved: Hash,
    hashes_left: usize,
}

impl Unanswered {
    /// Whether all its payments are among the `answered` ones.
    pub fn is_among(&self, answered: &HashSet<TransferId>) -> bool {
        self.members.iter().all(|(id, _)| answered.contains(id))
    }

    fn if_settled(&self) -> Vec<Sent> {
        let (height, outcome) = (Height::GENESIS, Outcome::Settled);
        let sent = |&(id, reference)| Sent { reference, record: Record { id, height, outcome } };
        self.members.iter().map(sent).collect()
    }
}

/// The orders that lead from `start` to the hash `proved`, if those are the `known` ones and some of
/// the `unanswered`. The latter come with no height.
pub(crate) fn guess_path(
    start: Point,
    proved: Hash,
    mut known: Vec<Sent>,
    unanswered: &[Unanswered],
) -> Option<Vec<Sent>> {
    let answered: HashSet<_> = known.iter().map(|sent| sent.record.id).collect();
    let is_open = |it: &&Unanswered| !it.is_among(&answered);
    let open: Vec<_> =
        unanswered.iter().filter(is_open).map(|it| (it.after, it.if_settled())).collect();
    if open.is_empty() {
        return None;
    }
    let guessed: HashSet<_> = open.iter().flat_map(|(_, it)| it).map(|it| it.record.id).collect();
    let settled = known.iter().filter(|sent| sent.record.outcome == Outcome::Settled);
    let paid: HashSet<_> = settled.map(|sent| sent.reference).collect();
    known.retain(|sent| sent.record.height > start.height && !guessed.contains(&sent.record.id));
    let blocks = known.chunk_by(|one, next| one.record.height == next.record.height);
    let known_steps =
        blocks.map(|orders| (orders[0].record.height, Step { orders, is_guessed: false }));
    let open_steps = open.iter().map(|(after, orders)| (*after, Step { orders, is_guessed: true }));
    let mut steps: Vec<_> = known_steps.chain(open_steps).collect();
    steps.sort_by_key(|(height, _)| *height);
    let steps: Vec<_> = steps.into_iter().map(|(_, step)| step).collect();
    let guess = |steps: &[Step], tries: &[Vec<usize>]| {
        let hashes_left = MAX_HASHES + known.len() + guessed.len();
        Guessing { proved, hashes_left }.search_tries(start.hash, steps, tries)
    };
    let is_spare =
        |step: &Step| step.is_guessed && step.orders.iter().all(|it| paid.contains(&it.reference));
    let likely = steps.iter().copied().filter(|step| !is_spare(step)).collect_vec();
    let tries = repeated_tries(&likely);
    let has_repeats = !tries.is_empty() || likely.len() < steps.len();
    // Two tries can both have an outcome if the chain's hold on their reference lapsed between them.
    guess(&likely, &tries).or_else(|| has_repeats.then(|| guess(&steps, &[]))?)
}

/// For each payment or bulk that was signed more than once, the places of those tries in `steps`.
fn repeated_tries(steps: &[Step]) -> Vec<Vec<usize>> {
    let references = |&at: &usize| steps[at].orders.iter().map(|it| it.reference).collect_vec();
    let guessed = (0..steps.len()).filter(|&at| steps[at].is_guessed);
    guessed.into_group_map_by(references).into_values().filter(|it| it.len() > 1).sorted().collect()
}

impl Guessing {
    /// As [`Self::search`], with ever more surprises. Of each list of `tries` it takes only one.
    fn search_tries(
        &mut self,
        hash: Hash,
        steps: &[Step],
        tries: &[Vec<usize>],
    ) -> Option<Vec<Sent>> {
        for surprises in 0..=MAX_SURPRISES {
            for chosen in tries.iter().multi_cartesian_product() {
                let mut kept: Vec<_> = steps.iter().copied().map(Some).collect();
                tries.iter().flatten().for_each(|&at| kept[at] = None);
                chosen.into_iter().for_each(|&at| kept[at] = Some(steps[at]));
                let path = self.search(hash, &kept.into_iter().flatten().collect_vec(), surprises);
                if path.is_some() || self.hashes_left == 0 {
                    return path;
                }
            }
        }
        None
    }

    /// The start of `steps` that leads from `hash` to the proved one, with at most so many `surprises`.
    fn search(&mut self, mut hash: Hash, steps: &[Step], surprises: usize) -> Option<Vec<Sent>> {
        let mut taken = 0;
        let tail = loop {
            if hash == self.proved {
                break Vec::new();
            }
            let (step, later) = steps[taken..].split_first()?;
            if step.is_guessed
                && surprises > 0
                && let Some(tail) = self.search_otherwise(hash, *step, later, surprises - 1)
            {
                break tail;
            }
            self.hashes_left = self.hashes_left.saturating_sub(step.orders.len());
            if self.hashes_left == 0 {
                return None;
            }
            hash = step.orders.iter().fold(hash, |hash, sent| sent.link().hash_after(&hash));
            taken += 1;
        };
        Some(steps[..taken].iter().flat_map(|step| step.orders).copied().chain(tail).collect())
    }

    /// As [`Self::search`], if `step` was dropped, rejected, or overtaken by some `later` ones.
    fn search_otherwise(
        &mut self,
        hash: Hash,
        step: Step,
        later: &[Step],
        surprises: usize,
    ) -> Option<Vec<Sent>> {
        if let Some(path) = self.search(hash, later, surprises) {
            return Some(path);
        }
        if let &[Sent { reference, record }] = step.orders {
            for reason in (0..=u8::MAX).map_while(|code| borsh::from_slice(&[code]).ok()) {
                let record = Record { outcome: Outcome::Rejected(reason), ..record };
                let rejected = Step { orders: &[Sent { reference, record }], is_guessed: false };
                if let Some(path) = self.search(hash, &[&[rejected], later].concat(), surprises) {
                    return Some(path);
                }
            }
        }
        (1..=later.len()).find_map(|place| {
            let moved = (self.hashes_left > 0)
                .then(|| [&later[..place], &[step], &later[place..]].concat());
            self.search(hash, &moved?, surprises)
        })
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::Reason;

    use super::*;

    fn signed(count: u8, members: u8) -> Vec<Unanswered> {
        let member = |order, member| {
            (TransferId(Hash::raw(&[order, member]).0), Reference([order ^ member; 16]))
        };
        let members = |order| (0..members).map(|it| member(order, it)).collect();
        (0..count).map(|it| Unanswered { after: Height(1), members: members(it) }).collect()
    }

    fn is_found(truth: &[Sent], known: &[Sent], signed: &[Unanswered]) -> bool {
        let proved = truth.iter().fold(Hash::default(), |hash, sent| sent.link().hash_after(&hash));
        guess_path(Point::default(), proved, known.to_vec(), signed)
            .is_some_and(|path| path == truth)
    }

    #[test]
    fn any_of_four_bulks_are_found_in_any_order() {
        let signed = signed(4, 16);
        for order in (1..=4).flat_map(|count| signed.iter().permutations(count)) {
            let truth: Vec<_> = order.into_iter().flat_map(Unanswered::if_settled).collect();
            assert!(is_found(&truth, &[], &signed));
        }
    }

    #[test]
    fn a_rejection_is_found_before_or_after_a_receipt_and_a_strangers_order_never() {
        let signed = signed(2, 1);
        let [mut lost, mut known] = [0, 1].map(|it| signed[it].if_settled()[0]);
        (lost.record.outcome, known.record.height) =
            (Outcome::Rejected(Reason::NoQuota), Height(5));
        assert!(is_found(&[lost, known], &[known], &signed));
        assert!(is_found(&[known, lost], &[known], &signed));
        assert!(!is_found(&[lost, known], &[], &signed[..1]));
    }

    #[test]
    fn any_one_of_many_tries_of_each_payment_is_found() {
        let mut signed = signed(24, 1);
        for (place, order) in signed.iter_mut().enumerate() {
            order.members[0].1 = Reference([u8::from(place < 12); 16]);
        }
        for places in (0..12).cartesian_product(12..24) {
            let truth = <[usize; 2]>::from(places).map(|it| signed[it].if_settled()[0]);
            assert!(is_found(&truth, &[], &signed), "{places:?}");
            assert!(is_found(&truth[1..], &[], &signed), "{places:?}");
        }
    }

    #[test]
    fn lost_tries_of_payments_that_have_settled_are_no_surprise() {
        let signed = signed(9, 1);
        let mut truth: Vec<_> = signed.iter().flat_map(Unanswered::if_settled).collect();
        for retry in &mut truth[..8] {
            retry.record.id = TransferId(Hash::raw(&retry.reference.0).0);
            retry.record.height = Height(1);
        }
        assert!(is_found(&truth, &truth[..8], &signed));
    }

    #[test]
    #[should_panic(expected = "too many lost tries")]
    fn known_limit_lost_tries_whose_repeats_are_in_the_record_are_no_surprise() {
        let signed = signed(6, 1);
        assert!(is_found(&signed[5].if_settled(), &[], &signed[1..]));
        assert!(is_found(&signed[5].if_settled(), &[], &signed), "too many lost tries");
    }

    #[test]
    #[should_panic(expected = "too many orders to try")]
    fn known_limit_many_bulks_that_were_in_flight_are_found_in_any_order() {
        let signed = signed(30, 16);
        let truth: Vec<_> = signed.iter().rev().flat_map(Unanswered::if_settled).collect();
        assert!(is_found(&truth, &[], &signed), "too many orders to try");
    }
}
