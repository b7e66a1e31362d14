//! The thread that uploads, lets the store prune, and scrubs. Nothing waits for it, and no failure
//! of the archive ends it.

mod choosing;
mod merger;
mod past;
mod securing;

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use keyturn_archive::index::{Finder, Span, Trusted};
use keyturn_archive::{Archive, Bucket, Kind, Location, Tables};
use keyturn_chain::{Genesis, Height, Schedule};
use keyturn_storage::Proofs;
use keyturn_storage::{ChainReader, Stock, without};
use rangemap::RangeSet;

use self::merger::Merger;
use super::epoch::Copier;
use super::identity::{Filled, Identity, TELLING_EPOCHS};
use super::lacks::{self, LackFile};
use super::rival::{Prior, RIVAL};
use super::roots::RootFile;
use super::tasks::{Failed, Task};
use super::{ArchiveState, Known};
use crate::Handle;

const IDLE: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// Until the first survey, for which `resume` waits.
const LONGEST_FIRST_RETRY: Duration = Duration::from_secs(4);
/// Look-ups may read this far ahead of their rate, so that a single one does not wait.
const LOOKUP_BURST: Duration = Duration::from_secs(2);
/// Each node waits a random part of this share of an epoch, so that one uploads and the rest read.
const STAGGER_SHARE: u64 = 8;

struct Uploader<'a> {
    node: &'a Handle,
    state: &'a ArchiveState,
    copier: Copier,
    merger: Merger,
    identity: Identity,
    roots: RootFile,
    lacks: LackFile,
    /// Whether the archive has been looked over since the start, and since it was last away.
    is_surveyed: bool,
    /// The height up to which the node's history was compared with the archive's since then.
    compared: Height,
    failed: Failed,
    /// Whose turn is next among the kinds of work.
    turn: usize,
    /// Whether the epochs of the past that it read last were small, and needed no mending.
    is_past_light: bool,
    /// The tiers whose children all have roots, and that have none or are to be scrubbed.
    unmerged: Vec<Span>,
    stagger_blocks: u64,
    /// The epoch of the last snapshot that it has seen to.
    snapshot_epoch: Option<u64>,
    has_genesis_accounts: bool,
    scrub_at: Instant,
    /// Whether its last spare time went to a scrub.
    has_just_scrubbed: bool,
    scrubbed: Option<Span>,
    retried: Option<Span>,
}

enum Step {
    Worked,
    Idle,
    Failed,
}

/// Runs for as long as the node does. It fails only if it cannot open its own files.
pub fn upload(node: &Handle, state: &ArchiveState, location: &Location) -> anyhow::Result<()> {
    let (data, network) = (node.home.data_dir(), node.genesis.hash());
    let (file, roots) =
        RootFile::open(&data, network).context("cannot open the archive's roots")?;
    let lacks = lacks::file(&data, network);
    let mut known = Known {
        roots,
        lacking: lacks.read_or_default().context("cannot read the archive's gaps")?,
        forgoes_signatures: node.config.retention.discard_last_copy,
        ..Known::default()
    };
    // With its root gone, as for another archive, an epoch is tried anew.
    known.lacking.retain(|span, lack| lack.bodies.is_some() || known.roots.contains_key(span));
    let rooted = known.roots.keys().filter(|span| span.tier == 0);
    known.whole = rooted.filter(|&&it| !known.lacks_bodies(it)).map(|it| it.epochs()).collect();
    let lacking = known.lacking.keys().filter(|span| span.tier == 0);
    known.tried = lacking.map(|it| it.epochs()).chain(known.whole.iter().cloned()).collect();
    // The start may be the one that names another copy.
    known.suspects = known.gaps().map(|(span, _)| span).collect();
    known.inherited = known.suspects.clone();
    known.damage_found = known.suspects.len() as u64;
    *state.known.lock() = known;

    let mut pause = IDLE;
    let mut rest = |step: Step| match step {
        Step::Worked => pause = IDLE,
        Step::Idle => sleep(IDLE),
        Step::Failed => {
            let has_looked = state.known.lock().surveyed_end.is_some();
            pause = pause.min(if has_looked { LONGEST_RETRY } else { LONGEST_FIRST_RETRY });
            let end = Instant::now() + pause;
            while Instant::now() < end && !state.known.lock().is_resume_asked {
                sleep(IDLE);
            }
            pause *= 2;
        }
    };
    let (copier, identity) = loop {
        match open(node, state, location) {
            Ok(opened) => break opened,
            Err(error) => state.note_failure(Some(error.to_string())),
        }
        state.known.lock().is_resume_asked = false;
        rest(Step::Failed);
    };
    let mut uploader = Uploader::new(node, state, (copier, identity), (file, lacks));
    loop {
        let step = uploader.step();
        let away = step.as_ref().err().map(ToString::to_string);
        if away.is_some() {
            // Until the next survey, nobody may prune on the strength of this archive.
            node.store.withdraw_releases(0..u64::MAX);
            node.store.note_archived(Stock::default());
            uploader.is_surveyed = false;
            uploader.merger.void();
        }
        state.note_failure(away.or_else(|| uploader.failed.cause()));
        rest(step.unwrap_or(Step::Failed));
    }
}

fn open(
    node: &Handle,
    state: &ArchiveState,
    location: &Location,
) -> io::Result<(Copier, Identity)> {
    let identity = Identity::read(&node.home)?;
    if !identity.is_known() && state.known.lock().roots.is_empty() {
        location.prepare()?;
    }
    let schedule = Schedule::new(&node.genesis).map_err(io::Error::other)?;
    let bucket = Bucket::open(location, state.traffic.clone())?;
    let rate = u64::from(node.config.sync_rate().get()) * 1_000_000 / 8;
    let requests = keyturn_mesh::descriptors::Descriptors::of_this_process().archive_requests;
    let paced = |burst| bucket.paced(rate, burst).limited(requests);
    let lookups = Archive::new(paced(LOOKUP_BURST), &node.genesis);
    state.readers.get_or_init(|| (Finder::new(lookups.clone()), Tables::new(lookups)));
    let copier = Copier {
        archive: Archive::new(paced(Duration::ZERO).for_repairs(), &node.genesis),
        store: node.store.clone(),
        genesis: Genesis::clone(&node.genesis),
        schedule,
        mirrors: node.config.mend_from.iter().map(|it| it.within(node.home.dir())).collect(),
        keeps_certificates: node.config.retention.keep_certificates,
        scratch: node.home.data_dir(),
    };
    Ok((copier, identity))
}

impl ArchiveState {
    fn note_failure(&self, failure: Option<String>) {
        let earlier = std::mem::replace(&mut self.known.lock().failure, failure.clone());
        if let Some(cause) = failure.filter(|cause| earlier.as_ref() != Some(cause)) {
            tracing::warn!(cause, "cannot keep the archive, and prunes nothing that it lacks");
        }
    }
}

impl<'a> Uploader<'a> {
    fn new(
        node: &'a Handle,
        state: &'a ArchiveState,
        (copier, identity): (Copier, Identity),
        (roots, lacks): (RootFile, LackFile),
    ) -> Self {
        let (known, epochs) = (state.known.lock(), node.store.epochs());
        let unmerged = known.roots.keys().filter_map(|span| span.parent());
        let mut unmerged = Vec::from_iter(unmerged.filter(|&it| known.can_merge(it)));
        unmerged.dedup();
        Self {
            node,
            state,
            merger: Merger::new(Archive::new(
                copier.archive.bucket().counted_apart(),
                &node.genesis,
            )),
            copier,
            identity,
            roots,
            lacks,
            is_surveyed: false,
            compared: Height::GENESIS,
            failed: Failed::default(),
            turn: 0,
            is_past_light: false,
            unmerged,
            stagger_blocks: rand::random_range(0..=epochs.0 / STAGGER_SHARE),
            snapshot_epoch: None,
            has_genesis_accounts: false,
            scrub_at: Instant::now(),
            has_just_scrubbed: false,
            scrubbed: None,
            retried: None,
        }
    }

    /// Does the most pressing piece of work. It fails if the archive as a whole is out of reach.
    fn step(&mut self) -> io::Result<Step> {
        let mut known = self.state.known.lock();
        let (is_in_doubt, unread) =
            (std::mem::take(&mut known.is_in_doubt), std::mem::take(&mut known.unread));
        let is_resume_asked = std::mem::take(&mut known.is_resume_asked);
        drop(known);
        if is_resume_asked && self.node.home.has_resume_request() {
            self.resume_unless_behind()?;
        } else if !self.is_surveyed {
            self.claim().and_then(|()| self.survey())?;
        } else if is_in_doubt || !unread.is_empty() {
            self.claim()?;
            self.state.known.lock().suspects.extend(unread);
        }
        let (task, outcome) = if let Some(merged) = self.merger.take_finished() {
            (Task::Secure(merged.span), self.note_merged(merged))
        } else {
            let Some(task) = self.choose() else { return Ok(Step::Idle) };
            self.claim().and_then(|()| self.compare_histories())?;
            let before = self.written_bytes();
            let outcome = self.perform(task).map(|()| self.written_bytes() > before);
            if outcome.is_ok() && !self.can_begin(task) {
                // It is a merge, whose outcome comes later.
                return Ok(Step::Worked);
            }
            (task, outcome)
        };
        // Another history has come since the survey. The next one finds it, and stops all writing.
        self.is_surveyed &= !outcome.as_ref().is_err_and(|error| error.kind() == RIVAL);
        let step = match outcome {
            Ok(_) => Step::Worked,
            Err(_) => self.claim().map(|()| Step::Failed)?,
        };
        self.failed.note(task, outcome.map_err(|error| error.to_string()));
        Ok(step)
    }

    /// Other nodes may have added to the archive since the last survey. The status tells of a refusal.
    fn resume_unless_behind(&mut self) -> io::Result<()> {
        let surveyed = self.claim().and_then(|()| self.survey());
        surveyed.inspect_err(|_| self.state.known.lock().surveyed_end = None)?;
        match self.state.lead_over(self.node.store.extent().headers) {
            Some(cause) => tracing::warn!(cause, "it is not resumed"),
            None => self.node.resume_if_asked(),
        }
        Ok(())
    }

    fn written_bytes(&self) -> u64 {
        self.copier.archive.bucket().written_bytes()
    }

    fn perform(&mut self, task: Task) -> io::Result<()> {
        match task {
            Task::Snapshot(height) => self.upload_snapshot(height),
            Task::Secure(span) if span.tier > 0 => self.begin_merge(span),
            Task::Secure(span) if self.unread_past().contains(&span.number) => self.read_past(span),
            Task::Secure(_) | Task::Scrub(_) => self.secure(task).map(drop),
            Task::Release(epoch) => self.release(epoch),
        }
    }

    fn claim(&mut self) -> io::Result<()> {
        let known = self.state.known.lock();
        let rooted = known.roots.range(Span::epoch(0)..=Span::epoch(u64::MAX));
        let mut rooted = rooted.map(|(span, _)| span.number);
        let newest = rooted.clone().rev().take(TELLING_EPOCHS).collect();
        let filled = rooted.next().map(|first| Filled { first, newest });
        drop(known);
        self.identity.claim(&self.copier.archive, &self.node.genesis, filled)
    }

    /// A node that is behind its archive may go another way, and must then write nothing at all.
    fn compare_histories(&mut self) -> io::Result<()> {
        let tip = self.node.store.extent().headers;
        let shared = tip.min(self.state.known.lock().surveyed_end.unwrap_or_default());
        let epoch = self.node.store.epochs().of(shared);
        let prior = self.state.root(Span::epoch(epoch)).map_or(Prior::Filled, |_| Prior::Own);
        if shared <= self.compared {
            return Ok(());
        }
        let has_skipped = self.node.store.headers_from() > Height::GENESIS.next();
        if self.copier.require_same_history(epoch, prior)? {
            self.compared = shared;
        } else if has_skipped {
            return Err(io::Error::other(
                "the node writes nothing until it has the old headers to compare with the archive's",
            ));
        }
        Ok(())
    }

    /// Goes by the names in the archive, and has each epoch tried again that cannot be whole.
    fn survey(&mut self) -> io::Result<()> {
        let listed = |kind| {
            let epochs = self.copier.archive.numbers(kind)?.into_iter();
            io::Result::Ok(RangeSet::from_iter(epochs.map(|it| it..it.saturating_add(1))))
        };
        let end = self.copier.archive.last_block(self.node.store.extent().headers)?;
        let named = &listed(Kind::Headers)? & &listed(Kind::Bodies)?;
        let certified = self.copier.keeps_certificates.then(|| listed(Kind::Certificates));
        let (certified, known) = (certified.transpose()?, &mut *self.state.known.lock());
        for epoch in without(known.whole.clone(), named.iter()).into_iter().flatten() {
            // An epoch with no signatures at all is under another name.
            if known.lacking.get(&Span::epoch(epoch)).is_none_or(|it| it.signatures.is_none()) {
                known.whole.remove(epoch..epoch + 1);
                known.tried.remove(epoch..epoch + 1);
            }
        }
        let uncertified = certified.map(|listed| without(known.whole.clone(), listed.iter()));
        for epoch in uncertified.into_iter().flatten().flatten() {
            known.lacking.entry(Span::epoch(epoch)).or_default().certificates = true;
        }
        self.tell_store(known);
        (known.surveyed_end, self.compared, self.is_surveyed) = (Some(end), Height::GENESIS, true);
        Ok(())
    }

    /// Audits of a range, and new nodes, start from these. One an epoch is enough.
    fn upload_snapshot(&mut self, height: Height) -> io::Result<()> {
        if !self.node.store.snapshots().contains(&height) {
            return Ok(());
        }
        self.copier.copy_snapshot(height).and_then(|()| self.claim())?;
        match height {
            Height::GENESIS => self.has_genesis_accounts = true,
            _ => {
                self.snapshot_epoch =
                    self.snapshot_epoch.max(Some(self.node.store.epochs().of(height)))
            }
        }
        Ok(())
    }
}

impl Known {
    fn can_merge(&self, span: Span) -> bool {
        !self.roots.contains_key(&span) && span.children().all(|it| self.roots.contains_key(&it))
    }
}
