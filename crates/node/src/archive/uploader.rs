//! The thread that uploads, lets the store prune, and scrubs. Nothing waits for it, and no failure
//! of the archive ends it.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use keyturn_archive::index::{Finder, Root, Span, Trusted};
use keyturn_archive::{Archive, Bucket, Location, Tables, is_loss};
use keyturn_chain::{Genesis, Height, Schedule};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::Released;
use rangemap::RangeSet;

use super::epoch::Copier;
use super::roots::{self, RootFile};
use super::{ArchiveState, Known};
use crate::Handle;

const IDLE: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// Look-ups may read this far ahead of their rate, so that a single one does not wait.
const LOOKUP_BURST: Duration = Duration::from_secs(2);
/// Each node waits a random part of this share of an epoch, so that one uploads and the rest read.
const STAGGER_SHARE: u64 = 8;

struct Uploader<'a> {
    node: &'a Handle,
    state: &'a ArchiveState,
    copier: Copier,
    roots: &'a mut RootFile,
    /// The epochs that have a root, or have been tried since the start.
    tried: RangeSet<u64>,
    /// The tiers whose children all have roots, and that have none.
    unmerged: Vec<Span>,
    released: Released,
    stagger_blocks: u64,
    /// The epoch of the last snapshot that it has seen to.
    snapshot_epoch: Option<u64>,
    has_genesis_accounts: bool,
    scrub_at: Instant,
    scrubbed: Option<Span>,
    retried: Option<Span>,
}

/// Runs for as long as the node does. It fails only if it cannot open its own file.
pub fn upload(node: &Handle, state: &ArchiveState, location: &Location) -> anyhow::Result<()> {
    let opened = RootFile::open(&node.home.data_dir(), node.genesis.hash());
    let (mut file, roots) = opened.context("cannot open the archive's roots")?;
    let epochs = roots.keys().filter(|span| span.tier == 0).map(|span| span.epochs());
    *state.known.lock() = Known { whole: epochs.collect(), roots, ..Known::default() };
    let mut pause = IDLE;
    let mut note = |failure: Option<io::Error>| {
        let failure = failure.map(|error| error.to_string());
        let earlier = std::mem::replace(&mut state.known.lock().failure, failure.clone());
        match failure {
            Some(cause) => {
                if earlier.as_ref() != Some(&cause) {
                    tracing::warn!(cause, "cannot keep the archive, so nothing more is pruned");
                }
                sleep(pause);
                pause = LONGEST_RETRY.min(2 * pause);
            }
            None => pause = IDLE,
        }
    };
    let copier = loop {
        match open(node, state, location) {
            Ok(copier) => break copier,
            Err(error) => note(Some(error)),
        }
    };
    let mut uploader = Uploader::new(node, state, copier, &mut file);
    loop {
        let step = uploader.step();
        let is_idle = matches!(step, Ok(false));
        note(step.err());
        if is_idle {
            sleep(IDLE);
        }
    }
}

fn open(node: &Handle, state: &ArchiveState, location: &Location) -> io::Result<Copier> {
    if state.known.lock().roots.is_empty() {
        location.prepare()?;
    }
    let schedule = Schedule::new(&node.genesis).map_err(io::Error::other)?;
    let bucket = Bucket::open(location, state.traffic.clone())?;
    let rate = u64::from(node.config.sync_rate().get()) * 1_000_000 / 8;
    let paced = |burst| Archive::new(bucket.paced(rate, burst), &node.genesis);
    let lookups = paced(LOOKUP_BURST);
    state.readers.get_or_init(|| (Finder::new(lookups.clone()), Tables::new(lookups)));
    Ok(Copier {
        archive: paced(Duration::ZERO),
        store: node.store.clone(),
        genesis: Genesis::clone(&node.genesis),
        schedule,
        mirrors: node.config.mend_from.iter().map(|it| it.within(node.home.dir())).collect(),
        keeps_certificates: node.config.retention.keep_certificates,
        scratch: node.home.data_dir(),
    })
}

impl<'a> Uploader<'a> {
    fn new(
        node: &'a Handle,
        state: &'a ArchiveState,
        copier: Copier,
        roots: &'a mut RootFile,
    ) -> Self {
        let (known, epochs) = (state.known.lock(), node.store.epochs());
        let unmerged = known.roots.keys().filter_map(|span| span.parent());
        let mut unmerged = Vec::from_iter(unmerged.filter(|&it| known.can_merge(it)));
        unmerged.dedup();
        Self {
            node,
            state,
            copier,
            roots,
            tried: known.whole.clone(),
            unmerged,
            released: Released { bodies: 0, signatures: epochs.of(node.store.signatures_from()) },
            stagger_blocks: rand::random_range(0..=epochs.0 / STAGGER_SHARE),
            snapshot_epoch: None,
            has_genesis_accounts: false,
            scrub_at: Instant::now(),
            scrubbed: None,
            retried: None,
        }
    }

    /// Does the most pressing piece of work, and says whether there was any.
    fn step(&mut self) -> io::Result<bool> {
        let (store, epochs) = (&self.node.store, self.node.store.epochs());
        let tip = self.node.reached.read().height;
        let ended =
            epochs.of(store.headers_from())..epochs.of(tip.next().back(self.stagger_blocks));
        let mut known = self.state.known.lock();
        let is_in_doubt = std::mem::take(&mut known.is_in_doubt) || known.failure.is_some();
        drop(known);
        if is_in_doubt {
            self.claim()?;
        }
        if self.upload_snapshot()? || self.release(&ended)? {
            return Ok(true);
        }
        let Some(span) = self.pressing(&ended).or_else(|| self.next_to_scrub(&ended)) else {
            return Ok(false);
        };
        self.secure(span, true).map(|()| true)
    }

    /// Fails unless the archive is this network's, and the one that the node has written to.
    fn claim(&self) -> io::Result<()> {
        let archive = &self.copier.archive;
        match archive.claimed_network()? {
            Some(network) if network == archive.network() => Ok(()),
            None if !self.state.known.lock().roots.is_empty() => Err(io::Error::other(format!(
                "the archive has lost its genesis.json, or is not the one that this node has \
                 filled: put it back, or to start a new one remove data/{} and restart",
                roots::FILE
            ))),
            _ => archive.claim(&self.node.genesis),
        }
    }

    /// Audits of a range, and new nodes, start from these. One an epoch is enough.
    fn upload_snapshot(&mut self) -> io::Result<bool> {
        let epochs = self.node.store.epochs();
        let is_wanted = |&height: &Height| match height {
            Height::GENESIS => !self.has_genesis_accounts,
            _ => Some(epochs.of(height)) > self.snapshot_epoch,
        };
        let Some(height) = self.node.store.snapshots().into_iter().find(is_wanted) else {
            return Ok(false);
        };
        self.claim().and_then(|()| self.copier.copy_snapshot(height))?;
        match height {
            Height::GENESIS => self.has_genesis_accounts = true,
            _ => self.snapshot_epoch = Some(epochs.of(height)),
        }
        Ok(true)
    }

    /// Lets the store prune the next epoch that is due, once it has read that back. However lately
    /// it has done so before, the archive may have lost it since.
    fn release(&mut self, ended: &Range<u64>) -> io::Result<bool> {
        let (store, retention) = (&self.node.store, self.node.config.retention);
        let due = |from: u64, blocks| {
            let held = store.epochs().of(store.held_bodies(store.epochs().start(from))?.start);
            (held < store.first_kept_epoch(blocks) && ended.contains(&held)).then_some(held)
        };
        let bodies = due(self.released.bodies, retention.body_blocks);
        let signatures = due(self.released.signatures, retention.signature_blocks);
        let Some(epoch) = bodies.or(signatures) else { return Ok(false) };
        let span = Span::epoch(epoch);
        self.secure(span, self.state.root(span).is_none())?;
        if bodies == Some(epoch) {
            self.released.bodies = epoch + 1;
        }
        self.released.signatures = self.released.signatures.max(epoch + 1);
        store.release(self.released);
        Ok(true)
    }

    /// The oldest epoch that the node has to upload. Failing that, damage, then a tier, and then the
    /// newest epoch that only the archive has, whose index the node has yet to work out.
    fn pressing(&self, ended: &Range<u64>) -> Option<Span> {
        let (store, epochs) = (&self.node.store, self.node.store.epochs());
        let untried = if ended.is_empty() { Vec::new() } else { self.tried.gaps(ended).collect() };
        let first_held = |gap: &Range<u64>| {
            let held = epochs.of(store.held_bodies(epochs.start(gap.start))?.start);
            gap.contains(&held).then_some(Span::epoch(held))
        };
        let known = self.state.known.lock();
        let has_come = |span: &&Span| {
            let (first, end) = (epochs.first_header(span.number), epochs.start(span.number + 1));
            span.tier == 0
                && store.held_bodies(first).is_some_and(|it| it.start == first && it.end >= end)
        };
        let mendable = known.suspects.iter().chain(known.lacking.keys().filter(has_come));
        let mendable = mendable.copied().find(|span| ended.contains(&span.epochs().start));
        let past = untried.last().map(|gap| Span::epoch(gap.end - 1));
        untried.iter().find_map(first_held).or(mendable).or(self.unmerged.last().copied()).or(past)
    }

    /// In the time of an epoch it checks one old span, and tries one that was lacking again. So the
    /// scrub costs what keeping up does. Each node starts elsewhere, and they share the work.
    fn next_to_scrub(&mut self, ended: &Range<u64>) -> Option<Span> {
        if Instant::now() < self.scrub_at || ended.is_empty() {
            return None;
        }
        let mut known = self.state.known.lock();
        let next_lacking = self.retried.and_then(|last| known.lacking.range(..last).next_back());
        self.retried = next_lacking.or(known.lacking.last_key_value()).map(|(&span, _)| span);
        known.suspects.extend(self.retried);
        let genesis = &self.node.genesis;
        self.scrub_at = Instant::now()
            + Duration::from_millis(genesis.epoch_blocks * u64::from(genesis.block_ms));
        // Downwards, since it would never overtake the tip. A tier follows its first child.
        let tier = self.scrubbed.and_then(|last| {
            last.parent().filter(|it| {
                it.epochs().start == last.epochs().start && known.roots.contains_key(it)
            })
        });
        let above = self
            .scrubbed
            .map_or_else(|| rand::random_range(ended.clone()) + 1, |it| it.epochs().start);
        self.has_genesis_accounts &= above > ended.start;
        let epoch = if above > ended.start { above } else { ended.end } - 1;
        self.scrubbed = Some(tier.unwrap_or(Span::epoch(epoch)));
        self.scrubbed
    }

    /// Checks and mends a span, and notes the outcome.
    fn secure(&mut self, span: Span, indexes: bool) -> io::Result<()> {
        self.claim()?;
        let written = || self.state.traffic.written_bytes.load(Relaxed);
        let (before, was_known) = (written(), self.state.root(span).is_some());
        let (root, lacks, mut is_damaged) = match span.tier {
            0 => self.secure_epoch(span.number, indexes)?,
            _ => self.secure_tier(span)?,
        };
        // Whatever had to be written again had been lost.
        is_damaged |= was_known && (written() > before || lacks.is_some());
        if let Some(root) = root.filter(|&root| self.state.root(span) != Some(root)) {
            self.roots.add(span, root)?;
        }
        let mut known = self.state.known.lock();
        let is_news = !known.suspects.remove(&span) && !known.lacking.contains_key(&span);
        known.damage_found += u64::from(is_damaged && is_news);
        known.roots.extend(root.map(|root| (span, root)));
        self.unmerged.retain(|&it| it != span);
        self.unmerged.extend(span.parent().filter(|&it| known.can_merge(it)));
        if span.tier == 0 {
            self.tried.insert(span.epochs());
            match lacks {
                None => known.whole.insert(span.epochs()),
                Some(_) => known.whole.remove(span.epochs()),
            }
        }
        match lacks {
            Some(cause) => drop(known.lacking.insert(span, cause)),
            None => drop(known.lacking.remove(&span)),
        }
        if !was_known && root.is_some() {
            tracing::info!(epochs = ?span.epochs(), "archived");
        }
        Ok(())
    }

    fn secure_epoch(&self, epoch: u64, indexes: bool) -> io::Result<Outcome> {
        let copied = self.copier.copy_epoch(epoch, indexes)?;
        if let Some(error) = &copied.damage {
            tracing::warn!(%error, is_mended = copied.lacks.is_none(), "the archive was damaged");
        }
        let lacks = copied.lacks.map(|height| match &copied.damage {
            Some(error) => error.to_string(),
            None => format!("neither it nor this node has the body of block {height}"),
        });
        Ok((copied.root, lacks, copied.damage.is_some()))
    }

    fn secure_tier(&self, span: Span) -> io::Result<Outcome> {
        let children = span.children().map(|child| self.state.root(child));
        // With a child's root lost from the node's own disk, the tier waits until that is back.
        let Some(children) = children.collect::<Option<Vec<_>>>() else {
            return Ok((None, None, false));
        };
        match self.copier.archive.put_tier(span, &children) {
            Ok(root) => Ok((Some(root), None, false)),
            Err(error) if is_loss(&error) => {
                let mut known = self.state.known.lock();
                if !known.lacking.contains_key(&span) {
                    known.suspects.extend(span.children());
                }
                Ok((None, Some(error.to_string()), true))
            }
            Err(error) => Err(error),
        }
    }
}

/// A span's root if that was worked out, what it lacks, and whether any damage was seen.
type Outcome = (Option<Root>, Option<String>, bool);

impl Known {
    fn can_merge(&self, span: Span) -> bool {
        !self.roots.contains_key(&span) && span.children().all(|it| self.roots.contains_key(&it))
    }
}
