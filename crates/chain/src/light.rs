//! The light client's trust: which committees and headers it believes, and why.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    Ancestry, Certificate, Checkpoint, CheckpointStatus, Committee, Evidence, Genesis, Header,
    Height, Rejection, Schedule, TrustAnchor, Verified,
};

/// How many of the newest trusted blocks are remembered, to notice a node that contradicts them.
const REMEMBERED_BLOCKS: usize = 4096;

/// What shows that a header is committed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Support {
    /// A commit certificate on the header, or on a later one of its epoch that `via` leads to.
    Certificate { via: Option<Ancestry>, certificate: Certificate },
    /// Hashes alone: the header is the checkpoint's or the anchor's, or this path leads to it.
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
    /// The header of the anchor that it resumed from, and the checkpoint which that descends from.
    resumed: Option<(Header, Option<Checkpoint>)>,
    remembered: BTreeMap<Height, Hash>,
    newest: Option<Header>,
    /// The highest that a schedule other than its own has shown.
    least_checkpoint: Option<Height>,
}

impl Trust {
    /// Without a checkpoint, whoever holds the keys of a past committee can deceive it.
    pub fn new(genesis: &Genesis, checkpoint: Option<Checkpoint>) -> Result<Self, Rejection> {
        Ok(Self {
            schedule: Schedule::new(genesis)?,
            checkpoint,
            checkpoint_header: None,
            resumed: None,
            remembered: BTreeMap::new(),
            newest: None,
            least_checkpoint: None,
        })
    }

    /// Starts at a remembered anchor, or moves up to its own [`Self::anchor`], and says whether it
    /// did. With a checkpoint, it passes over an anchor that is not known to descend from it.
    pub fn resume(&mut self, anchor: &TrustAnchor) -> Result<bool, Distrust> {
        if anchor.network != *self.schedule.network() {
            return Err(Distrust::OtherNetwork(anchor.network));
        }
        let is_tied = self.checkpoint.is_none() || self.checkpoint == anchor.checkpoint;
        if !is_tied || anchor.committee.number < self.schedule.newest().number {
            return Ok(false);
        }
        self.schedule = self.schedule.starting_at_anchor(anchor)?;
        self.resumed = Some((anchor.header.clone(), anchor.checkpoint));
        Ok(true)
    }

    /// Starts at the committee that the checkpoint's own `header` names, so that no handover below
    /// the checkpoint is needed. It does nothing more if it has got that far already.
    pub fn start_at_checkpoint(
        &mut self,
        header: Header,
        committee: &Committee,
    ) -> Result<(), Distrust> {
        self.require_checkpoint(&header)?;
        let schedule = self.schedule.starting_at(&header, committee)?;
        self.checkpoint_header = Some(header);
        if self.require_tied(&self.schedule).is_err() {
            self.schedule = schedule;
        }
        Ok(())
    }

    /// What to remember for a later run, once it has a committee beyond genesis's.
    pub fn anchor(&self) -> Option<TrustAnchor> {
        self.require_tied(&self.schedule).ok()?;
        let checkpoint = self.checkpoint.or(self.resumed.as_ref().and_then(|(_, tied)| *tied));
        Some(TrustAnchor { checkpoint, ..self.schedule.anchor()? })
    }

    /// Whether `anchor` is known to be of its own history: it holds the anchor's committee, or has
    /// [remembered](Self::remember) the anchor's header.
    pub fn includes(&self, anchor: &TrustAnchor) -> bool {
        let own = self.schedule.committee(anchor.committee.number);
        own.is_some_and(|own| own.hash() == anchor.committee.hash()) || self.knows(&anchor.header)
    }

    /// The block at and below which only a hash path to it proves anything: the higher of the
    /// checkpoint and the anchor that it resumed from.
    pub fn base(&self) -> Option<Checkpoint> {
        let anchor = self.resumed.as_ref().map(|(header, _)| Checkpoint::of(header));
        anchor.into_iter().chain(self.checkpoint).max_by_key(|block| block.height)
    }

    /// The header of [`Self::base`], if it is known.
    pub fn base_header(&self) -> Option<&Header> {
        let known = self.resumed.iter().map(|(header, _)| header).chain(&self.checkpoint_header);
        let height = self.base()?.height;
        known.into_iter().find(|header| header.height == height)
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint
    }

    pub fn checkpoint_status(&self) -> CheckpointStatus {
        let least = self.schedule.least_checkpoint().max(self.least_checkpoint);
        CheckpointStatus::of(self.checkpoint, least)
    }

    /// Lets `anchor` show that the checkpoint is too old, without starting there. One that is not
    /// known to descend from the checkpoint may be forged, and counts for nothing.
    pub fn judge_checkpoint_by_anchor(&mut self, anchor: &TrustAnchor) {
        if anchor.checkpoint == self.checkpoint
            && let Ok(schedule) = self.schedule.starting_at_anchor(anchor)
        {
            self.judge_checkpoint_by(&schedule);
        }
    }

    /// The caller vouches that `schedule` descends from the checkpoint.
    pub(crate) fn judge_checkpoint_by(&mut self, schedule: &Schedule) {
        self.least_checkpoint = self.least_checkpoint.max(schedule.least_checkpoint());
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
        self.base().is_some_and(|base| height <= base.height)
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
        if schedule.network() != self.schedule.network() {
            return Err(Distrust::OtherNetwork(*schedule.network()));
        }
        let differs = |trusted: &Arc<Committee>| {
            let offered = schedule.committee(trusted.number);
            offered.is_some_and(|offered| offered.hash() != trusted.hash())
        };
        if self.schedule.committees().iter().any(differs) {
            return Err(Rejection::Handover("another one is already trusted").into());
        }
        // A copy that was taken before a later start cannot be compared with what is trusted now.
        if schedule.first().number != self.schedule.first().number
            && schedule.committee(self.schedule.first().number).is_none()
        {
            return Ok(());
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
        Self { schedule, checkpoint_header, resumed: None, remembered, newest: None, ..*self }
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
                let reached = path.as_ref().map_or(header, |path| &path.descendant);
                if self.resumed.as_ref().is_none_or(|(anchor, _)| anchor != reached) {
                    self.require_checkpoint(reached)?;
                }
                if let Some(path) = path {
                    path.check(self.schedule.epochs(), header)?;
                }
                Ok(Verified::under_checkpoint(header.clone()))
            }
        }
    }

    /// The highest header that it has remembered, started at, or taken a handover from.
    pub fn top(&self) -> Option<&Header> {
        let known = [self.newest(), self.base_header(), self.schedule.naming_header()];
        known.into_iter().flatten().max_by_key(|header| header.height)
    }

    /// A copy that remembers no block but the newest, and so is quick to make.
    pub fn top_only(&self) -> Self {
        let (checkpoint_header, resumed) = (self.checkpoint_header.clone(), self.resumed.clone());
        let (schedule, newest) = (self.schedule.clone(), self.newest.clone());
        Self { schedule, checkpoint_header, resumed, newest, remembered: BTreeMap::new(), ..*self }
    }

    /// Checks that `header` is [`Self::top`], or that `path` leads from it to that. This rests on no
    /// key of the header's own time, and costs a few hashes in place of a certificate.
    pub fn verify_ancestor(
        &self,
        header: &Header,
        path: Option<&Ancestry>,
    ) -> Result<Verified<Header>, Distrust> {
        let reached = path.map_or(header, |path| &path.descendant);
        if self.top() != Some(reached) {
            return Err(Distrust::OtherBlock(reached.height));
        }
        path.map_or(Ok(()), |path| path.check(self.schedule.epochs(), header))?;
        Ok(Verified::under_checkpoint(header.clone()))
    }

    /// Whether `header` is one of those remembered.
    pub fn knows(&self, header: &Header) -> bool {
        self.remembered.get(&header.height) == Some(&header.hash())
    }

    /// Remembers `header`, unless it contradicts a remembered block at its height or its parent's.
    ///
    /// That is a [`Distrust::Conflict`] only if the newest committee certified `header`. Whoever
    /// holds the keys of an older one could otherwise stop every client.
    pub fn remember(&mut self, header: &Verified<Header>) -> Result<(), Distrust> {
        let offered = Checkpoint::of(header);
        let implied = [(header.height.back(1), header.parent), (header.height, offered.hash)];
        for (height, implied_hash) in implied {
            if let Some(&hash) = self.remembered.get(&height).filter(|&&hash| hash != implied_hash)
            {
                if header.committee != self.schedule.newest().hash() {
                    return Err(Distrust::OtherBlock(height));
                }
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
        if self.checkpoint.is_none() || self.resumed.is_some() {
            return Ok(());
        }
        let header = self.checkpoint_header.as_ref().ok_or(Distrust::CheckpointHeaderMissing)?;
        let next = header.height.next();
        let tied =
            schedule.covers(next) && schedule.committee_at(next).hash() == header.next_committee;
        if tied { Ok(()) } else { Err(Distrust::OtherHistory) }
    }
}
