//! What leaders say that they are about to propose.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_ledger::Batch;

use super::{BatchStore, Limits};

/// The batches that a leader has begun to build a block from, so that its peers can execute them
/// meanwhile. It is unsigned and binds nobody: a false one only wastes that execution and a pull.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub height: Height,
    pub round: Round,
    /// By the first bytes of their hashes.
    pub batches: Vec<u64>,
    /// As in a proposal. A draft is shorter, so it shows the pace better on a thin link.
    pub late_us: u32,
}

/// A node that lags needs a leader's drafts for as many heights as it keeps its proposals.
const HEIGHTS_A_LEADER: usize = 4;

/// The latest of each validator for a few heights, since one may come before this node knows who
/// leads its height.
#[derive(Debug, Default)]
pub struct Drafts(BTreeMap<(ValidatorId, Height), (Draft, Duration)>);

impl Drafts {
    /// `due` is when its sender held the block to be due, by this node's clock.
    pub fn note(&mut self, from: ValidatorId, draft: Draft, due: Duration, open: Height) {
        self.0.retain(|_, (held, _)| held.height >= open);
        let is_fit = draft.batches.len() <= Limits::BATCHES
            && BTreeSet::from_iter(&draft.batches).len() == draft.batches.len();
        if is_fit {
            // The leader's own copy follows the relayed one, and would show a later due time.
            let due = self.due(from, (draft.height, draft.round)).map_or(due, |it| it.min(due));
            self.0.insert((from, draft.height), (draft, due));
            let of_leader = self.0.keys().rev().filter(|(leader, _)| *leader == from);
            if let Some(oldest) = of_leader.copied().nth(HEIGHTS_A_LEADER) {
                self.0.remove(&oldest);
            }
        }
    }

    fn get(&self, leader: ValidatorId, at: (Height, Round)) -> Option<&(Draft, Duration)> {
        self.0.get(&(leader, at.0)).filter(|(draft, _)| draft.round == at.1)
    }

    pub fn due(&self, leader: ValidatorId, at: (Height, Round)) -> Option<Duration> {
        self.get(leader, at).map(|(_, due)| *due)
    }

    /// What `leader`'s draft for this round names, and is not here.
    pub fn lacking(
        &self,
        leader: ValidatorId,
        at: (Height, Round),
        batch_store: &BatchStore,
    ) -> Vec<u64> {
        let named = self.get(leader, at).into_iter().flat_map(|(draft, _)| &draft.batches);
        named.copied().filter(|&named| batch_store.get_short(named).is_none()).collect()
    }

    /// The batches of `leader`'s draft for this round, once all are here, if they fit in a block.
    pub fn batches(
        &self,
        leader: ValidatorId,
        at: (Height, Round),
        batch_store: &BatchStore,
        limits: Limits,
    ) -> Option<Vec<Arc<Batch>>> {
        let (draft, _) = self.get(leader, at)?;
        let batches = draft.batches.iter().map(|&named| batch_store.get_short(named).cloned());
        let batches: Vec<_> = batches.collect::<Option<_>>()?;
        let bytes: usize = batches.iter().map(|batch| batch.bytes() as usize).sum();
        (bytes <= limits.block).then_some(batches)
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Action, Amount, Order, Reference, Transfer};
    use keyturn_ledger::Bundle;

    use super::*;
    use crate::short;

    const LEADER: ValidatorId = ValidatorId(3);
    const AT: (Height, Round) = (Height(1), Round(0));

    fn drafted(batch: &Batch, times: usize) -> Drafts {
        let (mut drafts, batches) = (Drafts::default(), vec![short(batch.hash()); times]);
        let draft = Draft { height: AT.0, round: AT.1, batches, late_us: 0 };
        drafts.note(LEADER, draft, Duration::ZERO, AT.0);
        drafts
    }

    #[test]
    fn a_draft_counts_once_its_batches_are_here_and_only_within_the_limits() {
        let (account, amount) = (AccountId([1; 32]), Amount(1));
        let order = Order::new(
            account,
            Reference([0; 16]),
            AT.0,
            Action::Pay { receiver: account, amount },
        );
        let bundle = Bundle { transfers: vec![Transfer::bare(order)], ..Bundle::default() };
        let batch = Arc::new(Batch::new(ValidatorId(0), AT.0, bundle));
        let limits = Limits { block: 2 * batch.bytes() as usize, share: 0, transfer: 32_768 };
        let (drafts, mut batch_store) = (drafted(&batch, 1), BatchStore::default());
        assert_eq!(drafts.batches(LEADER, AT, &batch_store, limits), None);
        batch_store.push(&batch, batch.lane(), limits, Duration::ZERO);
        assert_eq!(drafts.batches(LEADER, AT, &batch_store, limits), Some(vec![batch.clone()]));
        assert_eq!(drafts.batches(ValidatorId(2), AT, &batch_store, limits), None);
        assert_eq!(drafts.batches(LEADER, (AT.0, Round(1)), &batch_store, limits), None);
        assert_eq!(
            drafts.batches(
                LEADER,
                AT,
                &batch_store,
                Limits { block: 1, share: 0, transfer: 32_768 }
            ),
            None
        );
        assert_eq!(drafted(&batch, 2).batches(LEADER, AT, &batch_store, limits), None);
    }
}
