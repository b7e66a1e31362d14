//! The votes of the last few heights, to find an equivocation whose second vote comes too late to count.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{Height, ValidatorId, Vote};

use super::tuning::{MAX_RECENT_VOTES, RECENT_VOTE_BLOCKS};

/// They are unverified. Only a pair that conflicts is worth a check.
#[derive(Debug, Default)]
pub struct RecentVotes {
    first: Height,
    votes: BTreeMap<(Height, ValidatorId), Vec<Vote>>,
    /// The first pair of each signer and height that has yet to be checked.
    pairs: BTreeMap<(Height, ValidatorId), [Vote; 2]>,
    /// Where a pair has been checked or reported. A forging relay so costs few checks.
    done: BTreeSet<(Height, ValidatorId)>,
}

impl RecentVotes {
    /// Takes a vote or proposal of the open height, or of an earlier one.
    pub fn note(&mut self, vote: &Vote) {
        let key = (vote.statement.height, vote.signer);
        if key.0 < self.first || self.done.contains(&key) {
            return;
        }
        let held = self.votes.entry(key).or_default();
        if let Some(first) = held.iter().find(|it| it.statement.conflicts_with(&vote.statement)) {
            self.pairs.entry(key).or_insert_with(|| [first.clone(), vote.clone()]);
        } else if held.len() < MAX_RECENT_VOTES
            && held.iter().all(|it| it.statement != vote.statement)
        {
            held.push(vote.clone());
        }
    }

    /// The open height's own count has reported this vote's signer.
    pub fn on_reported(&mut self, vote: &Vote) {
        self.done.insert((vote.statement.height, vote.signer));
    }

    /// The pairs to check, of the heights below `open`.
    pub fn take_pairs(&mut self, open: Height) -> Vec<[Vote; 2]> {
        let closed = self.pairs.extract_if(.., |(height, _), _| *height < open);
        closed.filter(|(key, _)| self.done.insert(*key)).map(|(_, pair)| pair).collect()
    }

    /// Keeps nothing from before `committee_begins`, since retired keys may be anybody's.
    pub fn advance(&mut self, open: Height, committee_begins: Height) {
        self.first = open.back(RECENT_VOTE_BLOCKS).max(committee_begins);
        self.votes.retain(|(height, _), _| *height >= self.first);
        self.done.retain(|(height, _)| *height >= self.first);
    }
}
