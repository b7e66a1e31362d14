//! Following changes of committee, and remembering the newest between runs.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use keyturn_api::{Encoded, HandoverDiffs, NextCommittee};
use keyturn_chain::{Checkpoint, Committee, Handover, Header, Schedule, Trust, TrustAnchor};
use keyturn_crypto::{Hash, Suite};
use keyturn_files::{AnchorError, AnchorFile};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Light, Notice, Options, off_thread};
use crate::downloads::Download;
use crate::{Error, Node, Result};

/// The most handovers that stay in memory: 40 MB with 150 hybrid validators.
const KEPT_HANDOVERS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Anchoring {
    file: Option<AnchorFile>,
    /// A stored anchor that is not known to descend from the checkpoint, and so is no place to
    /// start. The history that is believed must still hold it.
    pub required: Option<TrustAnchor>,
    was_stored: bool,
    has_warned: AtomicBool,
    /// The last warning that the checkpoint is too old.
    checkpoint_warning: Mutex<Option<String>>,
    /// Set while only the stored anchor vouches for the checkpoint, and no node has shown its block.
    lacks_checkpoint: AtomicBool,
}

impl Anchoring {
    /// Starts `trust` at the stored anchor, if there is one that suits it.
    pub fn resume(trust: &mut Trust, options: &Options) -> Result<Self> {
        let (network, start) =
            (*trust.schedule().network(), trust.checkpoint().map(|it| it.height));
        let are_earlier = options.earlier_checkpoints.iter().all(|it| Some(it.height) <= start);
        assert!(are_earlier, "a client starts from its latest checkpoint");
        let file = options.anchors.as_ref().map(|dir| AnchorFile::new(dir, network));
        let mut anchoring = Self { file, ..Self::default() };
        let stored = anchoring.file.as_ref().map_or(Ok(None), AnchorFile::read);
        if let Some(anchor) = anchoring.tolerate_io(stored, options)?.flatten() {
            anchoring.was_stored = true;
            anchoring.required = (!trust.resume(&anchor)?).then_some(anchor);
            anchoring.lacks_checkpoint = anchoring.required.is_none().into();
        }
        Ok(anchoring)
    }

    /// One with the same demands, which stores nothing.
    pub fn without_file(&self) -> Self {
        Self {
            required: self.required.clone(),
            lacks_checkpoint: (self.was_stored && self.required.is_none()).into(),
            ..Self::default()
        }
    }

    /// A directory that cannot be used costs safety only against broken keys, so work goes on.
    fn tolerate_io<T>(
        &self,
        result: Result<T, AnchorError>,
        options: &Options,
    ) -> Result<Option<T>> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(error @ AnchorError::Unusable { .. }) => Err(Error::BadAnchor(error.to_string())),
            Err(error @ AnchorError::Conflict { .. }) => {
                Err(Error::AnchorConflict(error.to_string()))
            }
            Err(error @ AnchorError::Io { .. }) => {
                if !self.has_warned.swap(true, Relaxed) {
                    let cost = "so each run trusts the oldest keys again; set XDG_STATE_HOME";
                    (options.on_notice)(Notice::Warning(format!("{error}, {cost}")));
                }
                Ok(None)
            }
        }
    }

    fn conflict(&self, remembered: &TrustAnchor, offered: Checkpoint) -> String {
        let named = self.file.as_ref().map(|file| file.conflict(remembered.block(), offered));
        named.map_or("its history lacks the remembered anchor".to_owned(), |it| it.to_string())
    }
}

impl Light {
    /// The file of the anchor that an earlier run left, if there was one.
    pub fn remembered_anchor(&self) -> Option<&Path> {
        self.0.anchoring.file.as_ref().filter(|_| self.0.anchoring.was_stored).map(AnchorFile::path)
    }

    /// The suite of a trusted header's committee.
    pub async fn suite_of(&self, header: &Header) -> Result<Suite> {
        if let Some(suite) = self.schedule().suite_at(header.height) {
            return Ok(suite);
        }
        // It is before the first committee that is known, and its hash vouches for the right one.
        self.read_known(async |node| {
            let committee = node.next_committee(header.height.back(1)).await?.committee.0;
            let is_own = committee.hash() == header.committee;
            if is_own { Ok(committee.suite) } else { Err(node.bad_answer("another committee")) }
        })
        .await
    }

    /// Fetches from `node` the changes of committee that lead to `committee`.
    pub(crate) async fn follow_committees(&self, node: &Node, committee: Hash) -> Result<()> {
        let holds = || self.0.trust.read().holds(committee) && self.holds_required_anchor();
        if holds() {
            return Ok(());
        }
        // A client that is up to date needs one handover, and cannot wait for a node that hangs.
        let download = match self.newest().is_some_and(|header| self.is_recent(&header)) {
            true => timeout(self.block_time(), self.pool().downloads.begin(node)).await.ok(),
            false => Some(self.pool().downloads.begin(node).await),
        };
        self.start_at_checkpoint(node).await?;
        if !holds() {
            self.fetch_handovers(node, download.as_ref()).await?;
        }
        Ok(())
    }

    /// Whether no certificate may be believed yet, since the checkpoint's header is not known.
    pub(super) fn lacks_start(&self) -> bool {
        let trust = self.0.trust.read();
        trust.checkpoint().is_some() && trust.top().is_none()
    }

    /// Learns the checkpoint's header, and the committee that it names. The caller has the turn.
    pub(super) async fn start_at_checkpoint(&self, node: &Node) -> Result<()> {
        let Some(checkpoint) = self.checkpoint().filter(|_| self.lacks_start()) else {
            return Ok(());
        };
        let mut trust = self.0.trust.read().clone();
        let NextCommittee { header, committee } = node.next_committee(checkpoint.height).await?;
        let started = trust.start_at_checkpoint(header.0, &committee.0);
        started.map_err(|distrust| node.bad_answer(distrust))?;
        for &earlier in &self.0.options.earlier_checkpoints {
            if Checkpoint::of(&*Self::ancestor_from(&trust, node, earlier.height).await?) != earlier
            {
                return Err(lacks_checkpoint(node, earlier));
            }
        }
        let anchoring = &self.0.anchoring;
        if let Some(stored) = &anchoring.required
            && stored.header.height <= checkpoint.height
            && *Self::ancestor_from(&trust, node, stored.header.height).await? != stored.header
        {
            let conflict = Error::AnchorConflict(anchoring.conflict(stored, checkpoint));
            return Err(self.stop_if_conflict(conflict));
        }
        if self.lacks_start() {
            *self.0.trust.write() = trust;
        }
        self.store_anchor().await
    }

    /// A first run gets the checkpoint's block from a node. One that starts at the stored anchor does
    /// not, so it checks once that the nodes' history, of which `header` is, holds that block.
    pub(super) async fn require_checkpoint_below(
        &self,
        node: &Node,
        header: &Header,
    ) -> Result<()> {
        let is_due = self.0.anchoring.lacks_checkpoint.load(Relaxed);
        let all = self.checkpoint().into_iter().chain(self.0.options.earlier_checkpoints.clone());
        for checkpoint in Vec::from_iter(all.filter(|it| is_due && it.height < header.height)) {
            let block = self.ancestor_of(node, checkpoint.height, header).await;
            if Checkpoint::of(&block.map_err(Error::if_absent_behind)?) != checkpoint {
                return Err(lacks_checkpoint(node, checkpoint));
            }
        }
        Ok(())
    }

    /// Comes after the certificate of a header that has passed [`Self::require_checkpoint_below`].
    pub(super) fn note_checkpoint_shown(&self) {
        self.0.anchoring.lacks_checkpoint.store(false, Relaxed);
    }

    /// The stored anchor, if it lies above the checkpoint, so that only handovers can confirm it.
    fn required_above(&self) -> Option<&TrustAnchor> {
        let checkpoint = self.checkpoint()?;
        self.0.anchoring.required.as_ref().filter(|it| it.header.height > checkpoint.height)
    }

    fn holds_required_anchor(&self) -> bool {
        self.required_above().is_none_or(|anchor| self.0.trust.read().includes(anchor))
    }

    /// Takes the changes of committee that `node` has beyond those trusted. Each page is checked and
    /// kept before the next is asked for, so a liar cannot go on for ever and a break loses little.
    async fn fetch_handovers(&self, node: &Node, download: Option<&Download<'_>>) -> Result<()> {
        let mut schedule = self.schedule();
        loop {
            let (page, newest) = handovers_after(node, schedule.newest()).await?;
            let is_last = page.last().is_none_or(|last| last.committee.number >= newest);
            let count = page.len();
            schedule = self.extend(schedule, page).await.map_err(|cause| node.bad_answer(cause))?;
            self.notify(Notice::Committees { done: schedule.newest().number, newest });
            match self.adopt(&schedule) {
                Ok(()) => self.store_anchor().await?,
                Err(cause) if is_last => return Err(node.bad_answer(cause)),
                Err(_not_yet) => {}
            }
            if is_last {
                return Ok(());
            }
            if let Some(download) = download {
                download.note_progress(count).await;
            }
            // Another node may have given more meanwhile.
            schedule = std::cmp::max_by_key(self.schedule(), schedule, |it| it.newest().number);
        }
    }

    /// Takes any of `handovers`, from a file, that follow on from the newest trusted committee.
    pub async fn learn_handovers(&self, handovers: Vec<Handover>) -> Result<()> {
        let schedule = self.schedule();
        let known = schedule.newest().number;
        let new = handovers.iter().filter(|next| next.committee.number > known).cloned().collect();
        if let Ok(schedule) = self.extend(schedule, new).await
            && self.adopt(&schedule).is_ok()
        {
            self.store_anchor().await?;
        }
        self.0.handovers.lock().extend(handovers.into_iter().map(|it| (it.committee.number, it)));
        Ok(())
    }

    async fn extend(&self, mut schedule: Schedule, page: Vec<Handover>) -> Result<Schedule> {
        let (schedule, page) = off_thread(move || {
            page.iter().try_for_each(|next| schedule.hand_over(next)).map(|()| (schedule, page))
        })
        .await?;
        let mut kept = self.0.handovers.lock();
        let room = KEPT_HANDOVERS.saturating_sub(kept.len());
        kept.extend(page.into_iter().take(room).map(|next| (next.committee.number, next)));
        Ok(schedule)
    }

    /// A schedule that was forged with old keys would shut out the true one. So it is taken only
    /// once it reaches the checkpoint's committee, and the remembered one.
    fn adopt(&self, schedule: &Schedule) -> Result<(), String> {
        if let Some(stored) = self.required_above()
            && schedule.committee(stored.committee.number).is_none_or(|it| **it != stored.committee)
        {
            let offered = schedule.naming_header().map(Checkpoint::of).or(self.checkpoint());
            return Err(self.0.anchoring.conflict(stored, offered.expect("it has a checkpoint")));
        }
        self.0.trust.write().adopt(schedule.clone()).map_err(|distrust| distrust.to_string())?;
        self.warn_of_old_checkpoint();
        Ok(())
    }

    /// Warns once, and again only if a still later checkpoint is needed.
    pub(super) fn warn_of_old_checkpoint(&self) {
        let Some(warning) = self.checkpoint_status().warning() else { return };
        let last = self.0.anchoring.checkpoint_warning.lock().replace(warning.clone());
        if last.as_ref() != Some(&warning) {
            self.notify(Notice::Warning(warning));
        }
    }

    async fn store_anchor(&self) -> Result<()> {
        let trust = self.0.trust.read().clone();
        let (Some(file), Some(anchor)) = (self.0.anchoring.file.clone(), trust.anchor()) else {
            return Ok(());
        };
        // This was proved by a hash path or by handovers before anything else was believed.
        let mut confirmed = self.0.anchoring.required.as_ref().map(TrustAnchor::block);
        let stored = loop {
            let (file, anchor, known) = (file.clone(), anchor.clone(), trust.clone());
            let includes =
                move |old: &TrustAnchor| known.includes(old) || Some(old.block()) == confirmed;
            match off_thread(move || file.advance(&anchor, includes)).await {
                // Another run has meanwhile stored a committee from before this one's first.
                Err(AnchorError::Conflict { remembered, .. })
                    if confirmed != Some(remembered)
                        && self.descends_from(&trust, remembered).await? =>
                {
                    confirmed = Some(remembered);
                }
                stored => break stored,
            }
        };
        let stored = self.0.anchoring.tolerate_io(stored, &self.0.options);
        stored.map(drop).map_err(|error| self.stop_if_conflict(error))
    }

    /// Whether a hash path leads from `block` to the top of `trust`.
    async fn descends_from(&self, trust: &Trust, block: Checkpoint) -> Result<bool> {
        if trust.top().is_none_or(|top| top.height < block.height) {
            return Ok(false);
        }
        let read = async |node| Self::ancestor_from(trust, &node, block.height).await;
        Ok(Checkpoint::of(&*self.read_known(read).await?) == block)
    }
}

fn lacks_checkpoint(node: &Node, checkpoint: Checkpoint) -> Error {
    node.bad_answer(format_args!("its history lacks the checkpoint {checkpoint}"))
}

/// The next page of unverified handovers after `committee`, and the number of the node's newest.
pub(super) async fn handovers_after(
    node: &Node,
    committee: &Committee,
) -> Result<(Vec<Handover>, u32)> {
    let HandoverDiffs { newest, diffs } = node.handover_diffs(committee.number).await?;
    let mut page: Vec<Handover> = Vec::new();
    for Encoded(diff) in diffs {
        page.push(diff.apply(page.last().map_or(committee, |last| &last.committee)));
    }
    Ok((page, newest))
}
