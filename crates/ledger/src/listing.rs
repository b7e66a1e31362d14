//! How a body records the transfers that got outcomes. A header needs only the trees over that.

use std::borrow::Cow;

use borsh::BorshSerialize;
use keyturn_chain::{Enclosures, Outcome, Transfer, Tree, Witness, Witnesses, merkle};
use keyturn_crypto::{Hash, ProtocolVersion, Rule};

use crate::parallel;
use crate::pre_verify::Prepared;
use crate::settle::Outcomes;
use crate::trees::Subtrees;

/// An offered transfer, with the outcome of each member that was not dropped.
#[derive(Clone, Copy)]
pub(crate) struct Offered<'a> {
    transfer: &'a Transfer,
    outcomes: &'a [Option<Outcome>],
}

/// `outcomes` has one for each member of each of `transfers`.
pub(crate) fn offered<'a>(
    transfers: impl Iterator<Item = &'a Transfer> + Clone,
    mut outcomes: &'a [Option<Outcome>],
) -> impl Iterator<Item = Offered<'a>> + Clone {
    transfers.map(move |transfer| {
        let own = outcomes.split_off(..transfer.order.member_count()).expect("each has one");
        Offered { transfer, outcomes: own }
    })
}

impl<'a> Offered<'a> {
    /// The place of each member that has an outcome, with that.
    #[inline]
    fn taken(self) -> impl Iterator<Item = (usize, Outcome)> + 'a {
        self.outcomes.iter().enumerate().filter_map(|(index, outcome)| Some((index, (*outcome)?)))
    }

    #[inline]
    fn listed(self, is_apart: bool, index: usize) -> Transfer {
        match is_apart {
            true => Transfer::bare(self.transfer.order.member(index)),
            false => self.transfer.clone(),
        }
    }

    fn witness(self) -> Option<Witness> {
        self.taken().next()?;
        let dropped = (0..).zip(self.outcomes).filter(|(_, outcome)| outcome.is_none());
        Some(Witness::of(self.transfer, dropped.map(|(place, _)| place).collect()))
    }
}

/// Adds to `listed` what a body of `version` lists for `offered`, and shows each part to `see`.
pub(crate) fn list<'a>(
    version: ProtocolVersion,
    offered: impl Iterator<Item = Offered<'a>>,
    listed: &mut Vec<(Transfer, Outcome)>,
    mut see: impl FnMut(&[(Transfer, Outcome)]),
) {
    let is_apart = version.has(Rule::WitnessesApart);
    for one in offered {
        let first = listed.len();
        if is_apart && one.outcomes.iter().all(Option::is_some) {
            one.transfer.order.list_members(listed, |index, member| {
                (Transfer::bare(member), one.outcomes[index].unwrap_or(Outcome::Settled))
            });
        } else {
            listed.extend(one.taken().map(|(at, outcome)| (one.listed(is_apart, at), outcome)));
        }
        see(&listed[first..]);
    }
}

pub(crate) fn witnesses<'a>(
    version: ProtocolVersion,
    offered: impl Iterator<Item = Offered<'a>>,
) -> Witnesses {
    match version.has(Rule::WitnessesApart) {
        true => Witnesses::Kept(offered.filter_map(Offered::witness).collect()),
        false => Witnesses::Inline,
    }
}

/// Long signatures keep their batches alive, which have `bytes` in all. Unless they are most of that,
/// they are copied, so that a body never holds much more memory than its length shows.
pub(crate) fn let_go_of_batches(witnesses: &mut Witnesses, bytes: usize) {
    let Witnesses::Kept(witnesses) = witnesses else { return };
    if 2 * witnesses.iter().map(|it| it.signatures().0.len()).sum::<usize>() < bytes {
        witnesses.iter_mut().for_each(|it| it.signatures_mut().0.detach());
    }
}

pub(crate) fn enclosures<'a>(offered: impl Iterator<Item = Offered<'a>>) -> Enclosures {
    let (mut enclosures, mut position) = (Enclosures::default(), 0);
    for one in offered {
        let count = one.taken().count() as u32;
        if let Some(dispatch) = one.transfer.order.as_dispatch().filter(|_| count > 0) {
            enclosures.add(dispatch, one.taken().map(|(index, _)| index).zip(position..));
        }
        position += count;
    }
    enclosures
}

/// The tree over what [`list`] gives and the expiries, and that over [`witnesses`]. It hashes only the
/// leaves that were not prepared.
pub(crate) fn trees<'a>(
    version: ProtocolVersion,
    stretches: &[Prepared<'a>],
    outcomes: &Outcomes,
) -> (Subtrees, Option<Tree>) {
    let is_apart = version.has(Rule::WitnessesApart);
    let leaves_of = |stretch: &Prepared<'a>| {
        let own = &outcomes.each[stretch.places.clone()];
        let settled = stretch.hashes().filter(|_| is_apart).map(|it| &it.settled_leaves[..]);
        let offered = offered(stretch.transfers().iter(), own);
        let transfers = match settled {
            Some(all) if own.iter().all(|it| *it == Some(Outcome::Settled)) => Cow::Borrowed(all),
            _ => transfer_leaves(is_apart, offered.clone(), settled).into(),
        };
        let mut witnesses = Leaves::with_capacity(stretch.transfers().len());
        for (one, known) in offered.zip(stretch.witness_leaves()).filter(|_| is_apart) {
            match known.filter(|_| !one.outcomes.contains(&None)) {
                Some(leaf) => witnesses.hashes.push(leaf),
                None => one.witness().into_iter().for_each(|it| witnesses.push_item(it)),
            }
        }
        (transfers, witnesses.finish())
    };
    let each = parallel::map_jobs(outcomes.each.len(), stretches.iter().collect(), leaves_of);
    let (mut transfers, witnesses): (Vec<_>, Vec<_>) = each.into_iter().unzip();
    transfers.push(merkle::leaves(&outcomes.expiries).into());
    (Subtrees::over(&transfers), is_apart.then(|| Subtrees::over(&witnesses).tree()))
}

/// `settled` has the leaf that each member has if it settles.
fn transfer_leaves<'a>(
    is_apart: bool,
    offered: impl Iterator<Item = Offered<'a>>,
    settled: Option<&[Hash]>,
) -> Vec<Hash> {
    let (mut leaves, mut first) = (Leaves::with_capacity(settled.map_or(0, <[_]>::len)), 0);
    for one in offered {
        for (index, outcome) in one.taken() {
            match settled.filter(|_| outcome == Outcome::Settled) {
                Some(settled) => leaves.hashes.push(settled[first + index]),
                None => leaves.push_item((one.listed(is_apart, index), outcome)),
            }
        }
        first += one.outcomes.len();
    }
    leaves.finish()
}

/// Leaves in order, of which the unknown ones are hashed together at the end.
struct Leaves<T> {
    hashes: Vec<Hash>,
    unknown: Vec<(usize, T)>,
}

impl<T: BorshSerialize> Leaves<T> {
    fn with_capacity(count: usize) -> Self {
        Self { hashes: Vec::with_capacity(count), unknown: Vec::new() }
    }

    fn push_item(&mut self, item: T) {
        self.unknown.push((self.hashes.len(), item));
        self.hashes.push(Hash::default());
    }

    fn finish(mut self) -> Vec<Hash> {
        if !self.unknown.is_empty() {
            let fresh = merkle::leaves(self.unknown.iter().map(|(_, item)| item));
            self.unknown.iter().zip(fresh).for_each(|((at, _), leaf)| self.hashes[*at] = leaf);
        }
        self.hashes
    }
}
