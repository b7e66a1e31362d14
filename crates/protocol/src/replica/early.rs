//! Votes and proposals for heights that are not open yet, which cannot be verified until then.

use std::collections::{BTreeMap, VecDeque};

use keyturn_chain::{Height, ValidatorId, Vote};

use super::check::Proposed;
use super::tuning::{MAX_EARLY_BLOCKS, MAX_EARLY_VOTES};

/// The latest few from each validator, so that a node that catches up finds the newest height's.
#[derive(Debug, Default)]
pub struct Early(BTreeMap<ValidatorId, VecDeque<(Vote, Option<Proposed>)>>);

impl Early {
    pub fn hold(&mut self, vote: Vote, proposed: Option<Proposed>) {
        let held = self.0.entry(vote.signer).or_default();
        if held.iter().any(|(other, _)| *other == vote) {
            return;
        }
        held.push_back((vote, proposed));
        if held.len() > MAX_EARLY_VOTES {
            held.pop_front();
        }
        let mut blocks = held.iter_mut().rev().filter(|(_, proposed)| proposed.is_some());
        if let Some((_, oldest)) = blocks.nth(MAX_EARLY_BLOCKS) {
            *oldest = None;
        }
    }

    /// Gives up what is held for `height`, and forgets what is older.
    pub fn take(&mut self, height: Height) -> Vec<(Vote, Option<Proposed>)> {
        let mut due = Vec::new();
        self.0.retain(|_, held| {
            for entry in std::mem::take(held) {
                match entry.0.statement.height.cmp(&height) {
                    std::cmp::Ordering::Less => {}
                    std::cmp::Ordering::Equal => due.push(entry),
                    std::cmp::Ordering::Greater => held.push_back(entry),
                }
            }
            !held.is_empty()
        });
        due
    }

    pub fn statements_of(&self, signer: ValidatorId) -> impl Iterator<Item = Vote> {
        self.0.get(&signer).into_iter().flatten().map(|(vote, _)| vote.clone())
    }
}
