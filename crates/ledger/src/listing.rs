//! How a body records the transfers that got outcomes.

use keyturn_chain::merkle;
use keyturn_chain::{Enclosures, Outcome, Transfer, Tree, Witness, Witnesses};
use keyturn_crypto::{Hash, ProtocolVersion, Rule};

use crate::trees;
use crate::verify::Verdict;

pub(crate) struct Listing {
    pub transfers: Vec<(Transfer, Outcome)>,
    pub witnesses: Witnesses,
    pub enclosures: Enclosures,
    /// The leaf of each witness, where a verdict had it.
    known_leaves: Vec<Option<Hash>>,
}

impl Listing {
    /// `outcomes` has one for each member of each of `offered`, or `None` if it was dropped.
    pub fn new<'a>(
        version: ProtocolVersion,
        offered: impl Iterator<Item = (&'a Transfer, Option<&'a Verdict>)>,
        mut outcomes: &[Option<Outcome>],
    ) -> Self {
        let mut transfers = Vec::with_capacity(outcomes.iter().flatten().count());
        let (mut witnesses, mut known_leaves) = (Vec::new(), Vec::new());
        let mut enclosures = Enclosures::default();
        let is_apart = version.has(Rule::WitnessesApart);
        for (transfer, verdict) in offered {
            let own = outcomes.split_off(..transfer.order.member_count()).expect("each has one");
            let Some(&first) = own.iter().flatten().next() else { continue };
            if !is_apart {
                transfers.push((transfer.clone(), first));
                continue;
            }
            if let Some(dispatch) = transfer.order.as_dispatch() {
                let listed = (0..own.len()).filter(|index| own[*index].is_some());
                enclosures.add(dispatch, listed.zip(transfers.len() as u32..));
            }
            let mut dropped = Vec::new();
            for ((place, member), outcome) in (0..).zip(transfer.order.members()).zip(own) {
                match *outcome {
                    Some(outcome) => transfers.push((Transfer::bare(member), outcome)),
                    None => dropped.push(place),
                }
            }
            known_leaves.push(verdict.and_then(|it| it.witness).filter(|_| dropped.is_empty()));
            witnesses.push(Witness::of(transfer, dropped));
        }
        let witnesses = if is_apart { Witnesses::Kept(witnesses) } else { Witnesses::Inline };
        Self { transfers, witnesses, enclosures, known_leaves }
    }

    /// Long signatures keep their batches alive, which have `bytes` in all. Unless they are most of that,
    /// they are copied, so that a body never holds much more memory than its length shows.
    pub fn let_go_of_batches(&mut self, bytes: usize) {
        let Witnesses::Kept(witnesses) = &mut self.witnesses else { return };
        if 2 * witnesses.iter().map(|it| it.signatures().0.len()).sum::<usize>() < bytes {
            witnesses.iter_mut().for_each(|it| it.signatures_mut().0.detach());
        }
    }

    /// As [`Witnesses::tree`], but it hashes no witness a second time.
    pub fn witness_tree(&self) -> Option<Tree> {
        let Witnesses::Kept(witnesses) = &self.witnesses else { return None };
        let each: Vec<_> = witnesses.iter().zip(&self.known_leaves).collect();
        Some(trees::tree_by(&each, |some| {
            let unknown = some.iter().filter(|(_, leaf)| leaf.is_none());
            let mut fresh = merkle::leaves(unknown.map(|(witness, _)| witness)).into_iter();
            some.iter().filter_map(|(_, leaf)| leaf.or_else(|| fresh.next())).collect()
        }))
    }
}
