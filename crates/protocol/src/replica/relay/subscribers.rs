//! What each peer wants from this node, and the votes that wait to be passed on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Height, Statement, ValidatorId, Vote};

use super::{Columns, is_relayed};
use crate::replica::effects::{Effects, to};
use crate::replica::peers::Peers;
use crate::replica::tuning::{MAX_RELAYED_A_SIGNER, RELAY_WAIT, max_subscribers};
use crate::{Consensus, Feed};

#[derive(Debug, Default)]
pub struct Subscribers {
    columns: Columns,
    open: Height,
    /// The peers that want this node's whole column, and those that want nothing.
    of_column: BTreeSet<ValidatorId>,
    of_nothing: BTreeSet<ValidatorId>,
    /// What was last sent again to each peer: a height, and the number of this node's votes there.
    repeated: BTreeMap<ValidatorId, (Height, usize)>,
    /// What has been taken for passing on, of the heights beside the open one.
    taken: BTreeMap<ValidatorId, Vec<Statement>>,
    waiting: Vec<Vote>,
    due: Option<Duration>,
}

impl Subscribers {
    pub fn advance(&mut self, open: Height, columns: Columns) {
        (self.open, self.columns) = (open, columns);
        self.taken.values_mut().for_each(|taken| taken.retain(|it| it.height.next() >= open));
    }

    pub fn set(&mut self, peer: ValidatorId, feed: Feed) {
        self.of_column.remove(&peer);
        self.of_nothing.remove(&peer);
        match feed {
            // One that is turned away finds its votes missing, and asks elsewhere.
            Feed::Column if self.of_column.len() < max_subscribers(self.columns.count) => {
                self.of_column.insert(peer);
            }
            Feed::Nothing => drop(self.of_nothing.insert(peer)),
            Feed::Start | Feed::Own | Feed::Column => {}
        }
    }

    /// Whether a peer that asks for this node's `count` votes has not been sent just those before.
    pub fn may_repeat(&mut self, peer: ValidatorId, count: usize) -> bool {
        self.repeated.insert(peer, (self.open, count)) != Some((self.open, count))
    }

    pub fn is_direct(&self, peer: ValidatorId) -> bool {
        !self.of_column.contains(&peer) && !self.of_nothing.contains(&peer)
    }

    /// The peers that get this node's `vote` directly, farthest first, unless that is all of them.
    pub fn direct(&self, vote: &Statement, peers: &Peers) -> Option<Vec<ValidatorId>> {
        if !is_relayed(vote) || (self.of_column.is_empty() && self.of_nothing.is_empty()) {
            return None;
        }
        let mut direct: Vec<_> = peers.validators().filter(|(id, _)| self.is_direct(*id)).collect();
        direct.sort_by_key(|(_, link)| Reverse(link.round_trip));
        Some(direct.into_iter().map(|(id, _)| id).collect())
    }

    /// Takes a vote that has come from its signer, or from this node's own disk.
    pub fn offer(&mut self, vote: &Vote, me: ValidatorId, now: Duration) {
        let Statement { height, .. } = vote.statement;
        if self.of_column.is_empty()
            || !is_relayed(&vote.statement)
            || !self.columns.is_shared(vote.signer, me)
            || !(self.open.back(1)..=self.open.next()).contains(&height)
        {
            return;
        }
        let taken = self.taken.entry(vote.signer).or_default();
        if taken.len() < MAX_RELAYED_A_SIGNER && !taken.contains(&vote.statement) {
            taken.push(vote.statement);
            self.waiting.push(vote.clone());
            self.due.get_or_insert(now + RELAY_WAIT);
        }
    }

    pub fn act(&mut self, fx: &mut Effects) {
        if self.due.take_if(|due| fx.reached(*due)).is_some() {
            let votes = Arc::new(std::mem::take(&mut self.waiting));
            for &peer in &self.of_column {
                fx.send(to(peer), Consensus::Relayed(votes.clone()));
            }
        }
    }
}
