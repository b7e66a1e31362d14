//! The thread that runs the reconciler. Each job gets a thread of its own, so this one never waits for
//! the archive, and no failure of the archive ends it.

use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use keyturn_archive::index::Finder;
use keyturn_archive::{Access, Archive, Bucket, Location, Mark, Tables, Worker};
use keyturn_chain::{Genesis, Schedule};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_files::files;
use keyturn_history::{Assignment, Disk, Job, Outcome, Reconciler, Settings, Span, Verdict};
use keyturn_mesh::descriptors::Descriptors;
use keyturn_protocol::Input;
use keyturn_storage::ChainReader;
use keyturn_store::ChainStore;
use rangemap::RangeSet;

use super::ArchiveState;
use super::lacks::LackFile;
use super::roots::RootFile;
use crate::runtime::Command;
use crate::{Config, Handle, Home};

/// The node's [`Mark`]. It is in the home, so that a wiped node still knows its archive.
const MARK_FILE: &str = "archive.id";
/// How often it looks at the disk while no job ends.
const TICK: Duration = Duration::from_millis(250);
/// Look-ups may read this far ahead of their rate, so that a single one does not wait.
const LOOKUP_BURST: Duration = Duration::from_secs(2);

pub struct Shell {
    pub state: Arc<ArchiveState>,
    location: Location,
    roots: RootFile,
    lacks: LackFile,
}

/// What the jobs' threads share.
struct Workshop {
    node: Handle,
    state: Arc<ArchiveState>,
    location: Location,
    /// The first survey that can open the archive sets it. No other job begins before that.
    worker: OnceLock<Worker<ChainStore>>,
    /// The archive's directory, while it is [locked](Self::shut_out_release_0_2).
    lock: OnceLock<File>,
}

struct Finished {
    job: Job,
    outcome: Outcome,
    at: Instant,
    /// Whether it is a survey that began after the operator had asked to resume the node.
    may_resume: bool,
}

impl Shell {
    /// Reads the node's own files, if it has an archive.
    pub fn open(home: &Home, config: &Config, genesis: &Genesis) -> Result<Option<Self>> {
        let Some(location) = &config.archive else { return Ok(None) };
        let (data, network) = (home.data_dir(), genesis.hash());
        let (roots, rooted) =
            RootFile::open(&data, network).context("cannot open the archive's roots")?;
        let (lacks, lacking) =
            LackFile::open(&data, network).context("cannot read the archive's gaps")?;
        let settings = Settings {
            epochs: genesis.epochs(),
            epoch_time: Duration::from_millis(genesis.epoch_blocks * u64::from(genesis.block_ms)),
            forgoes_signatures: config.retention.discard_last_copy,
            seed: rand::random(),
        };
        let (readers, is_resume_asked, traffic) = Default::default();
        let reconciler = Reconciler::new(settings, rooted, lacking).into();
        let state = Arc::new(ArchiveState { reconciler, readers, is_resume_asked, traffic });
        Ok(Some(Self { state, location: location.within(home.dir()), roots, lacks }))
    }

    /// Runs for as long as the node does. It fails only if it cannot write the node's own files.
    pub fn run(mut self, node: &Handle) -> Result<()> {
        let (state, location) = (self.state.clone(), self.location.clone());
        let (worker, lock) = Default::default();
        let workshop = Arc::new(Workshop { node: node.clone(), state, location, worker, lock });
        let ((sender, finished), origin) = (mpsc::channel(), Instant::now());
        loop {
            let disk = look_at_disk(node);
            let mut reconciler = self.state.reconciler();
            let is_resume_asked = self.state.is_resume_asked.load(Relaxed);
            if is_resume_asked {
                reconciler.ask_for_survey();
            }
            let begun =
                Vec::from_iter(std::iter::from_fn(|| reconciler.begin(origin.elapsed(), &disk)));
            let wanted = reconciler.wanted_from_peers(&disk);
            drop(reconciler);
            node.store.note_wanted_for_archive(wanted);
            for assignment in begun {
                let (job, workshop, sender) = (assignment.job, workshop.clone(), sender.clone());
                let may_resume =
                    job == Job::Survey && self.state.is_resume_asked.swap(false, Relaxed);
                thread::Builder::new().name("archive-job".to_owned()).spawn(move || {
                    let outcome = workshop.perform(&assignment);
                    sender.send(Finished { job, outcome, at: Instant::now(), may_resume }).ok();
                })?;
            }
            if let Ok(finished) = finished.recv_timeout(TICK) {
                self.finish(node, origin, finished).context("cannot note what the archive has")?;
            }
        }
    }

    fn finish(&mut self, node: &Handle, origin: Instant, finished: Finished) -> io::Result<()> {
        let Finished { job, outcome, at, may_resume } = finished;
        let disk = look_at_disk(node);
        let mut reconciler = self.state.reconciler();
        let root_of = |known: &Reconciler| Some((job.span()?, known.root(job.span()?)?));
        let failure_of = |known: &Reconciler| known.failure().map(str::to_owned);
        let (earlier_root, earlier_failure) = (root_of(&reconciler), failure_of(&reconciler));
        let verdict = reconciler.finish(origin.elapsed(), job, outcome, &disk);
        let (root, failure) = (root_of(&reconciler), failure_of(&reconciler));
        let lack = job.span().map(|span| (span, reconciler.lack(span).cloned()));
        // Before the status can show a gap, and before the root, which alone would call the epoch whole.
        lack.map_or(Ok(()), |(span, lack)| self.lacks.save(span, lack))?;
        let stock = reconciler.stock();
        if let Some(survey) = reconciler.survey().filter(|_| job == Job::Survey) {
            node.inbox.push(Command::Input(Input::Archived(survey.end)));
        }
        drop(reconciler);

        if let Some(cause) = failure.filter(|cause| earlier_failure.as_ref() != Some(cause)) {
            tracing::warn!(cause, "cannot keep the archive, and prunes nothing that it lacks");
        }
        node.store.note_archived(stock);
        match verdict {
            Verdict::Unchanged => {}
            Verdict::Withdraw(epochs) => node.store.withdraw_releases(epochs),
            Verdict::Release(epoch) => {
                node.store.release(&RangeSet::from_iter([Span::epoch(epoch).epochs()]), at);
                node.store.note_read_from_archive(epoch);
            }
        }
        if let Some((span, root)) = root.filter(|_| root != earlier_root) {
            self.roots.add(span, root)?;
            tracing::info!(epochs = ?span.epochs(), "archived");
        }
        if may_resume {
            self.resume_unless_behind(node);
        }
        Ok(())
    }

    /// The status tells of a refusal.
    fn resume_unless_behind(&self, node: &Handle) {
        match self.state.lead_over(node.store.extent().headers) {
            Some(cause) => tracing::warn!(cause, "it is not resumed"),
            None => node.resume_if_asked(),
        }
    }
}

fn look_at_disk(node: &Handle) -> Disk {
    let (store, tip) = (&node.store, node.reached.read().height);
    let kept = node.config.store_retention().blocks(node.genesis.window_blocks);
    Disk {
        certificates_from: store.earliest_certificate(),
        due: store.due().epochs(),
        asked: store.to_read_from_archive(),
        ..Disk::of(store, tip, kept)
    }
}

impl Workshop {
    fn perform(&self, assignment: &Assignment) -> Outcome {
        let perform = || {
            let worker = match self.worker.get() {
                Some(worker) => worker,
                None => self.open().map(|worker| self.worker.get_or_init(|| worker))?,
            };
            let (outcome, path) =
                (worker.perform(assignment), self.node.home.dir().join(MARK_FILE));
            if matches!(outcome, Outcome::Surveyed(_)) && !path.try_exists()? {
                files::write_json(&path, &worker.mark().id())?;
            }
            if !matches!(outcome, Outcome::Away(_)) {
                self.shut_out_release_0_2();
            }
            io::Result::Ok(outcome)
        };
        perform().unwrap_or_else(|error| Outcome::Away(error.to_string()))
    }

    /// An export of release 0.2 cuts a file of the old layout off at a damaged frame. It leaves a locked
    /// directory alone, and any network that was founded after protocol version 3.
    fn shut_out_release_0_2(&self) {
        if let Location::Directory(dir) = &self.location
            && self.node.genesis.version <= ProtocolVersion::V3
            && self.lock.get().is_none()
            && dir.join("bodies").exists()
            && let Some(locked) = File::open(dir).ok().filter(|it| it.try_lock_shared().is_ok())
        {
            self.lock.get_or_init(|| locked);
        }
    }

    fn open(&self) -> io::Result<Worker<ChainStore>> {
        let Handle { home, config, genesis, store, .. } = &self.node;
        let path = home.dir().join(MARK_FILE);
        let mark = match path.try_exists()? {
            true => Mark::Left(files::read_json(&path, "archive's id").map_err(io::Error::other)?),
            false => Mark::Drawn(Hash(rand::random())),
        };
        let access = Access {
            requests: Descriptors::of_this_process().archive_requests,
            creates: matches!(mark, Mark::Drawn(_)),
            // The reconciler repeats a failed job, and a client a look-up that got `busy`.
            repeats_for: Duration::ZERO,
            traffic: self.state.traffic.clone(),
            ..Access::default()
        };
        // Look-ups have their own connection and rate, so that clients and uploads never wait for each other.
        let open = |burst| {
            let bucket = Bucket::open(&self.location, access.clone())?;
            let rate = u64::from(config.sync_rate().get()) * 1_000_000 / 8;
            io::Result::Ok(Archive::new(bucket.paced(rate, burst), genesis))
        };
        let (lookups, lineage) = (open(LOOKUP_BURST)?, Arc::new(store.clone()));
        let finder = Finder::new(lookups.clone(), lineage.clone());
        self.state.readers.get_or_init(|| (finder, Tables::new(lookups, lineage)));
        Ok(Worker {
            archive: open(Duration::ZERO)?,
            disk: store.clone(),
            genesis: Genesis::clone(genesis),
            schedule: Schedule::new(genesis).map_err(io::Error::other)?,
            mirrors: config.mend_from.iter().map(|it| it.supplier(&self.node)).collect(),
            keeps_certificates: config.retention.keep_certificates,
            scratch: home.data_dir(),
            mark: mark.into(),
            memory: Default::default(),
        })
    }
}
