//! Where the chain starts: at what the disk holds, or after a skip toward what the node trusts.

use std::io;
use std::sync::Arc;

use keyturn_chain::{
    Checkpoint, Committee, Genesis, Handover, Height, History, Schedule, TrustAnchor,
};
use keyturn_storage::{ChainWriter, Gap, Proofs, damaged};

use super::{Chain, require_known};
use crate::executor::trusted::{RequiredBlock, Trusted};
use crate::executor::{Settings, Stop};

/// Where a chain goes on after a skip: the start of an epoch.
pub(crate) struct Landing {
    /// The last block before it.
    pub last: Checkpoint,
    pub history: History,
    pub committee: Committee,
}

impl Chain {
    /// Takes the stored handovers as they are, since each was verified before it was stored. So a
    /// start costs the same however many there are.
    pub fn open(
        genesis: &Genesis,
        storage: Box<dyn ChainWriter + Send>,
        settings: &Settings,
    ) -> Result<Self, Stop> {
        let trusted = Trusted::new(settings, storage.anchor()?, &storage.anchor_name());
        let mut chain = Self {
            schedule: Arc::new(Schedule::new(genesis).map_err(Stop::Schedule)?),
            height: storage.extent().headers,
            history: storage.history(genesis.hash())?,
            tied_to: None,
            anchored: None,
            newest_version: settings.newest_version,
            certificate: None,
            // An earlier life may have written what it never synced.
            is_synced: false,
            syncing: None,
            storage,
            trusted,
        };
        chain.load_schedule()?;
        if let Some(Err(error)) = settings.old_vote.map(|height| chain.cover(height)) {
            tracing::warn!(%error, "cannot load the committee of this node's last vote");
        }
        chain.check_trusted_blocks()?;
        // A checkpoint above the chain is met on the way, and one in a gap only afterwards.
        let is_met = |block: &Checkpoint| block.height >= chain.storage.headers_from();
        let by_anchor = chain.trusted.tied_anchor().and_then(|anchor| anchor.checkpoint);
        chain.tied_to = chain.trusted.checkpoint.filter(is_met).or(by_anchor);
        Ok(chain)
    }

    fn load_schedule(&mut self) -> Result<(), Stop> {
        let number = self.storage.newest_committee();
        let (header, newest) = match self.storage.handover(number)? {
            Some(Handover { header, committee, .. }) => (Some(header), committee),
            None => (None, self.committee(number)?),
        };
        require_known(&newest, self.newest_version)?;
        let schedule = match header {
            Some(header) => self.schedule.starting_at(&header, &newest),
            None => self.schedule.starting_with(&newest),
        };
        self.schedule = Arc::new(schedule.map_err(Stop::Schedule)?);
        self.learn_eras();
        Ok(self.cover(self.height)?)
    }

    /// Below a gap, only the anchor knows the eras.
    fn learn_eras(&mut self) {
        let (stored, schedule) = (self.storage.eras(), Arc::make_mut(&mut self.schedule));
        schedule.learn_earlier_eras(&stored);
        let remembered = self.trusted.anchor.iter().flat_map(|anchor| &anchor.eras);
        let earlier = remembered.filter(|era| era.from_height < stored[0].from_height);
        schedule.learn_earlier_eras(&earlier.copied().collect::<Vec<_>>());
    }

    fn committee(&self, number: u32) -> io::Result<Committee> {
        let committee = self.storage.committee(number)?;
        committee.ok_or_else(|| damaged(format_args!("committee {number} is missing")))
    }

    /// Extends the schedule back to `height`, or as far toward it as the store reaches.
    pub fn cover(&mut self, height: Height) -> io::Result<()> {
        while !self.schedule.covers(height)
            && let Some(handover) = self.storage.handover(self.schedule.first().number)?
        {
            let earlier = self.committee(handover.committee.number - 1)?;
            Arc::make_mut(&mut self.schedule)
                .prepend(&handover.header, &earlier)
                .map_err(damaged)?;
        }
        Ok(())
    }

    fn check_trusted_blocks(&self) -> Result<(), Stop> {
        for required in &self.trusted.blocks {
            match self.storage.header(required.block.height) {
                Ok(Some(header)) => required.check(Checkpoint::of(&header))?,
                // Peers mend that epoch, and the next start checks it.
                Err(_) if self.storage.damage().is_some() => {}
                Ok(None) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Takes note that some of the gap has been filled.
    pub fn on_past_checked(&mut self) -> Result<(), Stop> {
        self.learn_eras();
        if self.storage.gap().is_none() {
            self.check_trusted_blocks()?;
            if self.history.is_none() {
                self.history = self.storage.history(*self.schedule.network())?;
            }
        }
        Ok(())
    }

    /// A trusted block that the chain has yet to reach.
    pub fn required(&self) -> Option<&RequiredBlock> {
        self.trusted.ahead_of(self.height)
    }

    /// Whether it can take no header until it skips, or its gap closes.
    pub fn is_cut_off(&self) -> bool {
        let is_later = |it: &RequiredBlock| self.epochs().of(it.block.height) > self.open_epoch();
        self.history.is_none() || self.required().is_some_and(is_later)
    }

    /// Whether the node may act on its chain: have a state, and vote.
    pub fn is_usable(&self) -> bool {
        self.history.is_some() && self.required().is_none()
    }

    /// Whether a state of `height` can be checked against the chain, and brought up to its tip.
    pub fn can_hold_state(&self, height: Height) -> bool {
        let is_held = self.storage.gap().is_none() || height >= self.storage.headers_from();
        self.is_usable() && is_held && height <= self.height
    }

    /// Whether `stop` comes from damage of which peers can give another copy.
    pub fn can_mend(&self, stop: &Stop) -> bool {
        matches!(stop, Stop::Storage(error) if error.kind() == std::io::ErrorKind::InvalidData)
            && self.storage.damage().is_some()
    }

    /// Leaves a gap up to `landing`. `anchor` is of the schedule that has verified the way there.
    pub fn skip(&mut self, landing: Landing, anchor: Option<TrustAnchor>) -> Result<(), Stop> {
        let Landing { last, history, committee } = landing;
        require_known(&committee, self.newest_version)?;
        self.sync()?;
        let (start, mut earlier_tips) = match self.storage.gap() {
            Some(gap) => (gap.epochs.start, gap.earlier_tips),
            None => (self.open_epoch(), Vec::new()),
        };
        let hash = self.storage.tip_hash(*self.schedule.network())?;
        earlier_tips.push(Checkpoint { height: self.height, hash });
        let anchor = anchor.filter(|anchor| anchor.committee == committee);
        let epochs = start..self.epochs().of(last.height.next());
        // The background check has just closed the gap, and an empty one would never close.
        if epochs.is_empty() {
            return Ok(());
        }
        self.storage.skip(Gap {
            epochs,
            last_hash: last.hash,
            committee: Arc::new(committee),
            sealed: Some(history.sealed().clone()),
            earlier_tips,
        })?;
        tracing::info!(
            from = self.height.0,
            to = last.height.0,
            "skipping ahead; the past is checked later"
        );
        (self.height, self.history) = (last.height, Some(history));
        anchor.map_or(Ok(()), |anchor| self.remember(anchor))?;
        self.load_schedule()
    }

    pub(super) fn remember(&mut self, anchor: TrustAnchor) -> io::Result<()> {
        let anchor = TrustAnchor { checkpoint: self.tied_to, ..anchor };
        self.anchored = Some(anchor.committee.number);
        if self.trusted.anchor.as_ref().is_none_or(|old| anchor.advances(old)) {
            self.storage.advance_anchor(&anchor)?;
            self.trusted.anchor = Some(Arc::new(anchor));
        }
        Ok(())
    }
}
