//! The light client's trust: which committees and headers it believes, and why.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    Ancestry, Certificate, Checkpoint, Evidence, Genesis, Header, Height, Rejection, Schedule,
    Verified,
};

/// How many of the newest trusted blocks are remembered, to notice a node that contradicts them.
const REMEMBERED_BLOCKS: usize = 4096;

/// What shows that a header is committed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Support {
    /// A commit certificate on the header, or on a later one of its epoch that `via` leads to.
    Certificate { via: Option<Ancestry>, certificate: Certificate },
    /// Hashes alone: the header is the checkpoint's, or this path leads to it.
    Checkpoint(Option<Ancestry>),
}

impl Evidence {
    pub fn into_support(self) -> (Header, Support) {
        (self.header, Support::Certificate { via: self.via, certificate: self.certificate })
    }
}

/// Why a light client refuses a header.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Distrust {
    #[error(transparent)]
    Invalid(#[from] Rejection),
    #[error("the proof is of another network, whose genesis hash is {0}")]
    OtherNetwork(Hash),
    #[error(
        "block {0} is not above the checkpoint, so only a hash path to the checkpoint proves it"
    )]
    NeedsPath(Height),
    #[error("the proof rests on the checkpoint {0}, and no checkpoint was given")]
    Unanchored(Checkpoint),
    #[error("the proof leads to {0}, which is not the checkpoint")]
    OtherCheckpoint(Checkpoint),
    #[error("the chain has another block at height {0}")]
    OtherBlock(Height),
    #[error("the checkpoint's header is needed to tie the committees to it")]
    CheckpointHeaderMissing,
    #[error(
        "the proof starts at committee {0}, so it needs a checkpoint that names one of its committees"
    )]
    StartsLate(u32),
    #[error("the committees are not those that the checkpoint names: this is another history")]
    OtherHistory,
    #[error(
        "two certified histories disagree: {trusted} was trusted, and {offered} contradicts it"
    )]
    Conflict { trusted: Checkpoint, offered: Checkpoint },
}

/// Follows committee changes only, and verifies headers against them or against a checkpoint.
#[derive(Debug, Clone)]
pub struct Trust {
    schedule: Schedule,
    checkpoint: Option<Checkpoint>,
    checkpoint_header: Option<Header>,
    remembered: BTreeMap<Height, Hash>,
    newest: Option<Header>,
}

impl Trust {
    /// Without a checkpoint, whoever holds the keys of a past committee can deceive it.
    pub fn new(genesis: &Genesis, checkpoint: Option<Checkpoint>) -> Result<Self, Rejection> {
        let (schedule, remembered) = (Schedule::new(genesis)?, BTreeMap::new());
        Ok(Self { schedule, checkpoint, checkpoint_header: None, remembered, newest: None })
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The checkpoint that anchors it, if any.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint
    }

    pub fn checkpoint_header(&self) -> Option<&Header> {
        self.checkpoint_header.as_ref()
    }

    /// The highest header that it has remembered.
    pub fn newest(&self) -> Option<&Header> {
        self.newest.as_ref()
    }

    /// Whether a certificate cannot prove the block at `height`.
    pub fn needs_path(&self, height: Height) -> bool {
        self.checkpoint.is_some_and(|checkpoint| height <= checkpoint.height)
    }

    /// Takes the checkpoint's own header, which names the committee that later blocks start from.
    pub fn learn_checkpoint(&mut self, header: Header) -> Result<(), Distrust> {
        self.require_checkpoint(&header)?;
        self.checkpoint_header = Some(header);
        Ok(())
    }

    /// Whether `committee` is the hash of a trusted committee, so that no handover is missing.
    pub fn holds(&self, committee: Hash) -> bool {
        let mut committees = self.schedule.committees().iter().rev();
        committees.any(|known| known.hash() == committee)
            && self.require_tied(&self.schedule).is_ok()
    }

    /// Takes a copy of its schedule to which handovers were added.
    ///
    /// A forged handover could be signed with broken keys, and would shut out the true one. So an
    /// anchored client takes only a schedule that leads to the checkpoint's committee.
    pub fn adopt(&mut self, schedule: Schedule) -> Result<(), Distrust> {
        let mut pairs = self.schedule.committees().iter().zip(schedule.committees());
        if schedule.network() != self.schedule.network() {
            return Err(Distrust::OtherNetwork(*schedule.network()));
        }
        if pairs.any(|(trusted, offered)| trusted.hash() != offered.hash()) {
            return Err(Rejection::Handover("another one is already trusted").into());
        }
        if schedule.newest().number >= self.schedule.newest().number {
            self.require_tied(&schedule)?;
            self.schedule = schedule;
        }
        Ok(())
    }

    /// One with the same checkpoint, which believes `schedule` and remembers no block.
    pub(crate) fn with_schedule(&self, schedule: Schedule) -> Self {
        let (checkpoint_header, remembered) = (self.checkpoint_header.clone(), BTreeMap::new());
        Self { schedule, checkpoint_header, remembered, newest: None, ..*self }
    }

    /// Checks that `header` is committed. Follow it with [`Self::remember`].
    pub fn verify(&self, header: &Header, support: &Support) -> Result<Verified<Header>, Distrust> {
        match support {
            Support::Certificate { .. } if self.needs_path(header.height) => {
                Err(Distrust::NeedsPath(header.height))
            }
            Support::Certificate { via, certificate } => {
                self.require_tied(&self.schedule)?;
                Ok(self.schedule.verify_evidence(header, via.as_ref(), certificate)?)
            }
            Support::Checkpoint(path) => {
                self.require_checkpoint(path.as_ref().map_or(header, |path| &path.descendant))?;
                if let Some(path) = path {
                    path.check(self.schedule.epochs(), header)?;
                }
                Ok(Verified::under_checkpoint(header.clone()))
            }
        }
    }

    /// Whether `header` is one of those remembered.
    pub fn knows(&self, header: &Header) -> bool {
        self.remembered.get(&header.height) == Some(&header.hash())
    }

    /// Remembers `header`, unless it contradicts a remembered block at its height or its parent's.
    pub fn remember(&mut self, header: &Verified<Header>) -> Result<(), Distrust> {
        let offered = Checkpoint::of(header);
        let implied = [(header.height.back(1), header.parent), (header.height, offered.hash)];
        for (height, implied_hash) in implied {
            if let Some(&hash) = self.remembered.get(&height).filter(|&&hash| hash != implied_hash)
            {
                return Err(Distrust::Conflict { trusted: Checkpoint { height, hash }, offered });
            }
        }
        while self.remembered.len() >= REMEMBERED_BLOCKS {
            self.remembered.pop_first();
        }
        self.remembered.extend(implied);
        if self.newest.as_ref().is_none_or(|newest| newest.height < header.height) {
            self.newest = Some(Header::clone(header));
        }
        Ok(())
    }

    fn require_checkpoint(&self, header: &Header) -> Result<(), Distrust> {
        let reached = Checkpoint::of(header);
        match self.checkpoint {
            None => Err(Distrust::Unanchored(reached)),
            Some(checkpoint) if checkpoint != reached => Err(Distrust::OtherCheckpoint(reached)),
            Some(_) => Ok(()),
        }
    }

    /// Every committee above the checkpoint then descends from the one that the checkpoint names.
    fn require_tied(&self, schedule: &Schedule) -> Result<(), Distrust> {
        if self.checkpoint.is_none() {
            return Ok(());
        }
        let header = self.checkpoint_header.as_ref().ok_or(Distrust::CheckpointHeaderMissing)?;
        let tied = schedule.committee_at(header.height.next()).hash() == header.next_committee;
        if tied { Ok(()) } else { Err(Distrust::OtherHistory) }
    }
}
