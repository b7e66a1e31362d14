//! Reads back the headers and handovers that the node holds, and mends the damaged ones.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Result};
use keyturn_chain::{Committee, Handover, Header, HeaderRun, Height};
use keyturn_storage::{ChainWriter, Mending, Proofs};

use super::{Restorer, is_lack, unless_damaged};

impl Restorer<'_> {
    /// Nothing about it is verified. The archive may have several of one number, of which its headers
    /// call for one at most.
    pub fn committee(&mut self, number: u32) -> io::Result<Option<Committee>> {
        let mut unnamed = None;
        for epoch in self.archive.handover_epochs().into_iter().rev() {
            if self.numbers.get(&epoch).is_none_or(|&known| known == number)
                && let Some(Handover { committee, .. }) =
                    unless_damaged(self.archive.handover(epoch))?
                && *self.numbers.entry(epoch).or_insert(committee.number) == number
            {
                match self.archive.named_committee(epoch)? {
                    Some(named) if named == committee.hash() => return Ok(Some(committee)),
                    Some(_) => {}
                    None => unnamed = Some(committee),
                }
            }
        }
        Ok(self.salvage.committee(number)?.or(unnamed))
    }

    /// Puts the handover after the newest committee together, from a copy of its committee and
    /// one of the epoch before it.
    fn next_handover(&mut self) -> io::Result<Option<Handover>> {
        let Some(committee) = self.committee(self.schedule.newest().number + 1)? else {
            return Ok(None);
        };
        let epoch = self.schedule.epochs().of(committee.first_height.back(1));
        let mut runs = self.salvage.runs(epoch, committee.hash())?;
        runs.extend(unless_damaged(self.archive.run(epoch))?);
        runs.retain(|run| run.next_committee == committee.hash());
        let sealed = |run: HeaderRun| {
            Some((Header::clone(run.verify(&self.schedule).ok()?.last()), run.certificate))
        };
        let found = runs.into_iter().find_map(sealed);
        Ok(found.map(|(header, seal)| Handover { header, seal, committee }))
    }

    /// Verifies the node's own committees, and returns the epochs that stay damaged. It goes in order,
    /// since mending an epoch needs its committee, and mending a handover needs the epoch before it.
    pub(super) fn mend_headers(
        &mut self,
        store: &mut impl ChainWriter,
    ) -> Result<BTreeMap<u64, String>> {
        let (tree, mut unmended) = (store.epoch_tree(), BTreeMap::new());
        for epoch in (tree.first..).take(tree.roots.len()) {
            if unless_damaged(store.header_run(epoch))?.is_none() {
                let context = || format!("cannot mend the node's headers of epoch {epoch}");
                match self.mend_epoch(store, epoch).with_context(context) {
                    Err(error) if is_lack(&error) => {
                        _ = unmended.insert(epoch, format!("{error:#}"))
                    }
                    mended => mended?,
                }
            }
            let first = store.epochs().start(epoch + 1);
            if store.committee_hash(first) != store.committee_hash(first.back(1)) {
                let context = || format!("cannot mend the node's handover at height {first}");
                let handover = self.mended_handover(store, first).with_context(context)?;
                self.schedule.hand_over(&handover)?;
            }
        }
        // These follow headers that the node has lost.
        for number in self.schedule.newest().number + 1..=store.newest_committee() {
            let later = match unless_damaged(store.handover(number))?.flatten() {
                None => self.next_handover()?,
                own => own,
            };
            let Some(later) = later else { break };
            self.schedule.hand_over(&later)?;
        }
        Ok(unmended)
    }

    fn mend_epoch(&mut self, store: &mut impl ChainWriter, epoch: u64) -> Result<()> {
        let next = store.committee_hash(store.epochs().start(epoch + 1));
        for hidden in self.salvage.runs(epoch, next)? {
            if store.mend_epoch_from(&hidden, &self.schedule)?.is_ok() {
                return Ok(());
            }
        }
        let mended = store.mend_epoch_from(&self.archive.run(epoch)?, &self.schedule)?;
        mended.context("the archive holds only a part of it, or another history")
    }

    /// The node's handover to the next committee, which starts at `first`.
    fn mended_handover(&mut self, store: &mut impl ChainWriter, first: Height) -> Result<Handover> {
        let number = self.schedule.newest().number + 1;
        if let Some(own) = unless_damaged(store.handover(number))?.flatten() {
            return Ok(own);
        }
        let committee = self.committee(number)?.context("the archive has no good copy of it")?;
        let mended = store.mend_handover_from(committee, first)?;
        mended
            .context("the archive holds another history")?
            .context("the node lacks the block before it")
    }
}
