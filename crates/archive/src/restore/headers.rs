//! Takes an archive's headers, once they are known to be of the history that the node trusts.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keyturn_chain::{
    Checkpoint, Checkpoints, Handover, Header, HeaderRun, Height, History, Rejection, Schedule,
    TrustAnchor,
};
use keyturn_crypto::Hash;
use keyturn_history::Headers;
use keyturn_storage::{Append, ChainReader, ChainWriter, EpochStart, Proofs, damaged};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Restorer, is_lack, unless_damaged};
use crate::{Catalog, Inventory, Lineage, RunId, agree, is_loss};

/// The epochs whose headers are fetched and verified at once.
const WINDOW_EPOCHS: u64 = 64;

struct Trusted {
    checkpoints: Checkpoints,
    anchor: Option<TrustAnchor>,
}

impl Trusted {
    fn blocks(&self) -> impl Iterator<Item = (Checkpoint, &'static str)> {
        let anchor = self.anchor.as_ref().map(|it| (it.block(), "this node's anchor"));
        let given = "the checkpoint in config.toml or genesis.checkpoint";
        self.checkpoints.iter().map(move |it| (it, given)).chain(anchor)
    }

    fn check(&self, found: Checkpoint) -> Result<()> {
        for (block, source) in self.blocks().filter(|it| it.0.height == found.height) {
            ensure!(
                block == found,
                "the archive holds another history than {source}: it has block {found}, not {block}"
            );
        }
        Ok(())
    }
}

struct Walk<'a> {
    archive: &'a Catalog,
    schedule: &'a Schedule,
    trusted: &'a Trusted,
    /// The node's own epochs that damage has hidden. They take the place of the archive's.
    hidden: BTreeMap<u64, HeaderRun>,
    /// The epoch after the last that can be taken.
    end: u64,
    /// Why the walk ends before the archive does.
    hole: Option<anyhow::Error>,
    /// The last block of each epoch that was walked. The store may answer a second walk otherwise.
    walked: BTreeMap<u64, Hash>,
}

impl Walk<'_> {
    /// Verifies the epochs that follow `history`, up to `last_epoch`, and shows `take` each with
    /// its last header, and its root if it has ended. Returns the last header that it has seen.
    fn run(
        &mut self,
        mut history: History,
        last_epoch: u64,
        mut take: impl FnMut(HeaderRun, &Header, Option<Hash>) -> Result<()>,
    ) -> Result<Option<Header>> {
        let (epochs, end) = (self.archive.epochs(), self.end.min(last_epoch.saturating_add(1)));
        let mut seen = None;
        for first in (history.sealed().size()..end).step_by(WINDOW_EPOCHS as usize) {
            let verify = |epoch| {
                let run = match self.hidden.get(&epoch) {
                    Some(own) => own.clone(),
                    None if epoch + 1 == self.end => self.archive.intact_run(epoch)?,
                    None => self.archive.run(epoch)?,
                };
                if !self.hidden.contains_key(&epoch) {
                    self.archive.require_no_shorter_rival(&run)?;
                }
                anyhow::Ok((run.verify(self.schedule)?, run))
            };
            let window = (first..end.min(first + WINDOW_EPOCHS)).into_par_iter();
            for (epoch, verified) in (first..).zip(window.map(verify).collect::<Vec<_>>()) {
                let joined = verified
                    .and_then(|(checked, run)| Ok((history.extend(&checked)?, checked, run)));
                let joined = joined.with_context(|| format!("cannot take epoch {epoch}"));
                let (root, checked, run) = match joined {
                    Err(error) if is_lack(&error) => {
                        (self.end, self.hole) = (epoch, Some(error));
                        return Ok(seen);
                    }
                    joined => joined?,
                };
                let last = seen.insert(Header::clone(checked.last()));
                ensure!(
                    *self.walked.entry(run.epoch).or_insert(last.hash()) == last.hash(),
                    "the archive's headers of epoch {} changed while they were read",
                    run.epoch
                );
                if self.trusted.blocks().any(|it| epochs.of(it.0.height) == run.epoch) {
                    let mut blocks = Vec::new();
                    run.expand(epochs, last.committee, |header, _| {
                        blocks.push(Checkpoint::of(&header))
                    });
                    blocks.into_iter().try_for_each(|block| self.trusted.check(block))?;
                }
                // An export may end with a part of an epoch, or before a handover.
                let next = self.schedule.committee_at(last.height.next());
                let has_next = next.hash() == last.next_committee;
                if has_next {
                    take(run, last, root)?;
                }
                if !(has_next && root.is_some()) && epoch + 1 < self.end {
                    self.end = epoch + 1;
                    self.hole.get_or_insert(anyhow!(
                        "the archive lacks the end of epoch {epoch}, or the handover after it"
                    ));
                    return Ok(seen);
                }
            }
        }
        Ok(seen)
    }

    /// Follows the history as far as the trusted blocks, and keeps nothing. A checkpoint may lie
    /// beyond the archive's end, as a fresh one does, and the node then checks it against its peers.
    fn require_trusted(&mut self, store: &impl ChainWriter, history: History) -> Result<()> {
        let Some(highest) = self.trusted.blocks().map(|it| it.0.height).max() else {
            return Ok(());
        };
        for (block, _) in self.trusted.blocks() {
            // A start checks one in a damaged epoch, once that is mended.
            unless_damaged(store.header(block.height))?
                .flatten()
                .map_or(Ok(()), |it| self.trusted.check(Checkpoint::of(&it)))?;
        }
        let (epochs, listed_end) = (self.archive.epochs(), self.end);
        let seen = self.run(history, epochs.of(highest), |_, _, _| Ok(()))?;
        // The archive may hold two histories, and nothing shows that the lower is the trusted one.
        if let Some(rejected) = self.hole.take_if(|it| it.is::<Rejection>()) {
            return Err(rejected);
        }
        let reached =
            seen.as_ref().map_or(Height::GENESIS, |it| it.height).max(store.extent().headers);
        let mut beyond = self.trusted.checkpoints.iter().filter(|it| it.height > reached);
        if beyond.any(|it| epochs.of(it.height).max(self.end) < listed_end)
            && let Some(hole) = self.hole.take()
        {
            return Err(hole.context(format!(
                "nothing is taken, since nothing shows that the blocks up to {reached} lead to the \
                 node's checkpoint. Add a copy that has what this archive lacks with a second \
                 --archive, or name a checkpoint among those blocks"
            )));
        }
        let last = seen.or(store.header(store.extent().headers)?);
        // The keys of any earlier committee may be in a forger's hands.
        if let Some((anchor, last)) = self.trusted.anchor.as_ref().zip(last) {
            ensure!(
                last.height >= anchor.block().height || last.committee == anchor.committee.hash(),
                "the archive ends at block {0}, before this node's anchor {1}, so nothing shows that it \
                 holds the same history. Restore from a later archive, or start the node as it is. If \
                 no node or archive has the later blocks, and all operators give them up, first run \
                 `keyturn node --give-up-above {0}`",
                last.height,
                store.anchor_name()
            );
        }
        Ok(())
    }
}

/// The walk starts at the node's open epoch, so it compares nothing of an archive that ends below that.
fn other_history(
    archive: &Catalog,
    store: &impl ChainReader,
    epoch: u64,
) -> Result<Option<anyhow::Error>> {
    let own = unless_damaged(store.header_run(epoch))?.flatten();
    let pair = own.zip(unless_damaged(archive.intact_run(epoch))?);
    let differs = pair.is_some_and(|(own, found)| !agree(&own, &found));
    Ok(differs
        .then(|| anyhow!("the archive holds another history of epoch {epoch} than this node")))
}

/// Adds what `store` lacks of a verified run, whose last header is `last`.
fn append(
    store: &mut impl ChainWriter,
    schedule: &Schedule,
    (run, last, root): (&HeaderRun, &Header, Option<Hash>),
) -> Result<()> {
    let (first, tip) = (store.epochs().first_header(run.epoch), store.extent().headers);
    let held = if tip < first { Vec::new() } else { store.stored_headers(first..=tip)? };
    ensure!(
        held.iter().zip(&run.headers).all(|(held, found)| held == found),
        "the archive holds another history of epoch {} than this node",
        run.epoch
    );
    if last.height <= tip {
        return Ok(());
    }
    let next = schedule.committee_at(last.height.next());
    if last.next_committee != last.committee {
        let (header, seal, committee) = (last.clone(), run.certificate.clone(), (**next).clone());
        let handover = Handover { header, seal, committee };
        if next.number > store.newest_committee() {
            store.append_handover(&handover)?;
        } else if unless_damaged(store.handover(next.number))?.is_none() {
            let is_same = store.committee_hash(next.first_height) == next.hash();
            ensure!(is_same, "the archive holds another committee {} than this node", next.number);
            store.mend_handover(&handover)?;
        }
    }
    Ok(store.append_headers(Append {
        start: EpochStart { parent: run.parent, earlier_epochs: run.earlier_epochs },
        headers: &run.headers[held.len()..],
        last,
        certificate: &run.certificate,
        epoch_root: root,
    })?)
}

impl Restorer<'_> {
    /// Mends the headers that `store` holds, and adds the archive's later ones. `lost_epochs` are those
    /// that the store once had above its last.
    pub fn take_headers(
        &mut self,
        store: &mut (impl ChainWriter + Lineage),
        checkpoints: Checkpoints,
        lost_epochs: Range<u64>,
    ) -> Result<Headers> {
        let trusted = &Trusted { checkpoints, anchor: store.anchor()? };
        self.follow(trusted.blocks().map(|(block, _)| block))?;
        self.archive.follow_own(|epoch| store.end_of(epoch).ok())?;
        (self.progress)("the headers that the node holds".to_owned());
        let unmended = self.mend_headers(store)?;
        let (epochs, tip) = (store.epochs(), store.extent().headers);
        // Nothing can be shown to follow a block whose header is damaged.
        if unmended.contains_key(&epochs.of(tip)) {
            return Ok(Headers { unmended, ..Headers::default() });
        }
        let (inventory, listed) = (self.archive.inventory()?, self.archive.listed_epochs());
        let reached = lost_epochs.end.max(epochs.of(tip.next()));
        if let Some(&first) = listed.first().filter(|&&first| first > reached) {
            bail!(
                "the archive begins at block {}, and the node ends at block {tip}. First restore from \
                 an archive that has the blocks between",
                epochs.start(first)
            );
        }
        let mut end = match listed.last() {
            Some(&last) => last + u64::from(self.intact_run(last)?.is_some()),
            None => 0,
        };
        let mut hole = self.verify_handovers(end)?;
        let mut history = store.history(self.genesis.hash())?.expect("it has no gap");
        let open_epoch = history.sealed().size();
        // The store may hold a part of an epoch, and a run is verified from the epoch's start.
        if let Some(start) = store.epoch_start(open_epoch)? {
            history = History::after_epochs(epochs, history.sealed().clone(), start.parent);
        }
        if (1..=open_epoch).contains(&end) {
            hole = other_history(&self.archive, store, end - 1)?.or(hole);
        }
        let hidden = self.hidden_runs(lost_epochs)?;
        if !hidden.is_empty() {
            let last = end.saturating_sub(1);
            let next = |run| epochs.of(RunId::of(epochs, &run).last.height.next());
            let lacked = self.intact_run(last)?.map_or(last, next);
            let beyond = (lacked.max(open_epoch)..).take_while(|it| hidden.contains_key(it));
            end = beyond.last().map_or(end, |last| last + 1);
        }
        let Self { archive, schedule, progress, .. } = &*self;
        let mut walk =
            Walk { archive, schedule, trusted, hidden, end, hole, walked: BTreeMap::new() };
        walk.require_trusted(store, history.clone())?;
        let seen = walk.run(history, u64::MAX, |run, last, root| {
            append(store, schedule, (&run, last, root))?;
            if (run.epoch + 1).is_multiple_of(WINDOW_EPOCHS) {
                store.sync()?;
                progress(format!("the headers up to height {}", last.height));
            }
            Ok(())
        })?;
        store.sync()?;
        let loss = walk.hole.or(self.loss_above(store.extent().headers, &inventory)?);
        let last = seen.map_or(Height::GENESIS, |last| last.height);
        Ok(Headers { last, loss: loss.map(|it| format!("{it:#}")), unmended })
    }

    fn intact_run(&self, epoch: u64) -> Result<Option<HeaderRun>> {
        Ok(unless_damaged(self.archive.intact_run(epoch))?)
    }

    /// Adds the archive's committees up to that of epoch `end`. Returns why it stopped before, if it did.
    fn verify_handovers(&mut self, end: u64) -> Result<Option<anyhow::Error>> {
        let Self { archive, schedule, .. } = self;
        let later = archive.epochs().of(schedule.newest().first_height) + 1..=end;
        for epoch in archive.handover_epochs().into_iter().filter(|epoch| later.contains(epoch)) {
            if archive.named_committee(epoch)? == Some(schedule.newest().hash()) {
                continue;
            }
            let taken =
                archive.handover(epoch).and_then(|it| schedule.hand_over(&it).map_err(damaged));
            match taken.with_context(|| format!("cannot take the handover to epoch {epoch}")) {
                Err(error) if is_lack(&error) => return Ok(Some(error)),
                taken => taken?,
            };
        }
        Ok(None)
    }

    /// The node's own copies of `epochs` that a search finds, and that their committees have sealed.
    fn hidden_runs(&mut self, epochs: Range<u64>) -> Result<BTreeMap<u64, HeaderRun>> {
        let (schedule, mut hidden) = (&self.schedule, BTreeMap::new());
        for epoch in epochs {
            let next = schedule.committee_at(schedule.epochs().start(epoch + 1)).hash();
            let mut found = self.salvage.runs(epoch, next)?.into_iter();
            hidden.extend(found.find(|run| run.verify(schedule).is_ok()).map(|run| (epoch, run)));
        }
        Ok(hidden)
    }

    /// Why the archive lacks headers above `tip` that its other objects show it to have had.
    fn loss_above(&self, tip: Height, inventory: &Inventory) -> Result<Option<anyhow::Error>> {
        let claimed = inventory.last_epoch.filter(|&epoch| tip < self.archive.epochs().last(epoch));
        match claimed.map(|epoch| self.archive.run(epoch)).transpose() {
            Err(error) if is_loss(&error) => return Ok(Some(error.into())),
            read => read?,
        };
        let unfinished = inventory.unfinished.filter(|&height| height > tip);
        Ok(unfinished.map(|height| anyhow!("no manifest has those up to block {height}")))
    }
}
