//! The one way to a vote's signature, in a node and in a signer: the verdict, the keys, and the disk.

use std::io;

use keyturn_chain::control::Word;
use keyturn_chain::{Height, Statement, Vote};
use keyturn_verdict::{Refusal, SeatIds, Warrant, keeps_from, notice_verdict, verdict};

use crate::{Log, Record, Recovered};

/// What a signing record says, as far as the verdict needs it. Every call takes that same record.
#[derive(Debug, Clone)]
pub struct Guard {
    ids: Option<SeatIds>,
    /// Those of its two newest heights.
    votes: Vec<Vote>,
}

/// Why a request got no vote.
#[derive(Debug, PartialEq, Eq)]
pub enum Denied<E> {
    Refused(Refusal),
    /// The keys failed.
    Unsigned(E),
}

impl Guard {
    pub fn new(record: &Recovered) -> Self {
        let mut guard = Self { ids: record.ids.clone(), votes: Vec::new() };
        record.votes().for_each(|vote| guard.remember(vote));
        guard
    }

    pub fn ids(&self) -> Option<&SeatIds> {
        self.ids.as_ref()
    }

    pub fn votes(&self) -> &[Vote] {
        &self.votes
    }

    pub fn newest(&self) -> Height {
        self.votes.iter().map(|vote| vote.statement.height).max().unwrap_or_default()
    }

    pub fn check(&self, statement: &Statement, warrant: Warrant) -> Result<(), Refusal> {
        verdict(self.ids(), self.votes.iter().map(|vote| &vote.statement), statement, warrant)
            .map(drop)
    }

    /// Signs those of `requests` that the verdict allows, and returns once they and `records` are on disk,
    /// by one sync. A request's function is shown the votes that are held, and may answer with one of them.
    pub fn sign<E, F: FnOnce(&[Vote]) -> Result<Vote, E>>(
        &mut self,
        log: &mut impl Log,
        mut records: Vec<Record>,
        requests: impl IntoIterator<Item = (Statement, Warrant, F)>,
    ) -> io::Result<Vec<Result<Vote, Denied<E>>>> {
        for record in &records {
            if let Record::Signed(adopted) = record {
                self.remember(adopted);
            }
        }
        let outcomes = Vec::from_iter(requests.into_iter().map(|(statement, warrant, sign)| {
            self.check(&statement, warrant).map_err(Denied::Refused)?;
            let vote = sign(&self.votes).map_err(Denied::Unsigned)?;
            if self.ids.as_mut().is_some_and(|ids| ids.note_use(warrant)) {
                log.note_use(warrant);
            }
            if !self.votes.contains(&vote) {
                self.remember(&vote);
                records.push(Record::Signed(vote.clone()));
            }
            Ok(vote)
        }));
        if !records.is_empty() {
            log.append_and_sync(&records)?;
        }
        if let Some(newest) = outcomes.iter().flatten().map(|vote| vote.statement.height).max() {
            log.discard_below(keeps_from(newest))?;
        }
        Ok(outcomes)
    }

    /// Whether a notice may be signed. If it offers the current id, that is on disk first.
    pub fn allow_notice(
        &mut self,
        log: &mut impl Log,
        word: Word,
    ) -> io::Result<Result<(), Refusal>> {
        let verdict = notice_verdict(self.ids(), word);
        let named = match word {
            Word::Seat { previous, .. } => previous,
            Word::Accept { seat: Some(_), .. } => None,
            Word::Accept { seat: None, .. } | Word::Decline { .. } => return Ok(verdict),
        };
        if verdict.is_ok() && self.ids.as_mut().is_some_and(|ids| ids.note_offer(named)) {
            log.note_offer(named)?;
        }
        Ok(verdict)
    }

    /// The record has proved to lack a vote, so it speaks for no earlier start.
    pub fn forget_earlier_ids(&mut self, log: &mut impl Log) -> io::Result<()> {
        self.ids.iter_mut().for_each(SeatIds::forget_earlier);
        log.forget_earlier_ids()
    }

    fn remember(&mut self, vote: &Vote) {
        self.votes.push(vote.clone());
        let floor = self.newest().back(1);
        self.votes.retain(|vote| vote.statement.height >= floor);
    }
}
