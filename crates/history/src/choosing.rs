//! Which job begins next, and what peers are asked for.

use std::ops::Range;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_storage::{Missing, within, without};
use rangemap::RangeSet;

use crate::reconciler::{Contact, Progress};
use crate::{Assignment, Disk, Job, Lack, Reconciler, Span, Witnesses};

/// A survey lists the whole archive, so one is made only this often unless something calls for it.
const SURVEY_EPOCHS: u32 = 16;
/// Each node waits a random part of this share of an epoch, so that one uploads and the rest read.
const STAGGER_SHARE: u64 = 8;
/// An audit cannot tell an epoch that comes late from one that is lost. So later uploads wait this
/// long for one that fails.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(600);
/// Small epochs spend their time waiting for the store, so a new node reads several at once.
const READERS: usize = 4;
/// Epochs with more bytes of bodies are read one at a time beside an upload or a reading back, since
/// all jobs share one rate.
const SMALL_EPOCH_BYTES: u64 = 8 << 20;
/// Jobs that are under way write into whatever takes the archive's place. At most two of them are on
/// epochs that have a root, so an older copy of the archive still lacks one of this many.
const WITNESSES: usize = 3;
/// Nothing can be looked up by its id in an epoch with holes, since that has no index. So the disk
/// keeps what it holds of the newest few such epochs.
const KEPT_WITH_HOLES: usize = 3;
/// Peers are asked for no further epoch while the disk holds this many that wait to be pruned.
const MOST_WAITING: usize = KEPT_WITH_HOLES + 3;
/// How long after its last check an epoch is mended, once the disk has all that it lacks, or some.
const MEND_PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(30)];

impl Reconciler {
    /// The next job, if any can begin. Call it until it gives none, after each outcome and a few
    /// times a second.
    pub fn begin(&mut self, now: Duration, disk: &Disk) -> Option<Assignment> {
        let job = match self.contact {
            _ if self.is_survey_asked && self.can_begin(Job::Survey) => Some(Job::Survey),
            Contact::Unsurveyed => self.choose(now, Job::Survey, [Job::Survey]),
            Contact::Surveyed { at, .. } => {
                self.advance_scrub(now, disk);
                let is_old = now >= at + SURVEY_EPOCHS * self.settings.epoch_time;
                self.choose(now, Job::Survey, is_old.then_some(Job::Survey))
                    .or_else(|| self.next_snapshot(now, disk))
                    .or_else(|| self.next_release(now, disk))
                    .or_else(|| self.next_untried(now, disk))
                    .or_else(|| self.next_suspect(now, disk))
            }
        }?;
        self.is_survey_asked &= job != Job::Survey;
        self.is_peers_turn ^= matches!(job, Job::Release(_));
        self.begun.insert(job, Progress::Running);
        self.retries.note_begun(job);
        let rooted = self.roots.range(..=Span::epoch(u64::MAX)).map(|(span, _)| span.number);
        let mut rooted = rooted.filter(|epoch| self.ended(disk).start <= *epoch);
        let newest = rooted.clone().rev().take(WITNESSES).collect();
        let children = match job {
            Job::Merge(span) => span.children().map(|child| self.roots[&child]).collect(),
            _ => Vec::new(),
        };
        let has_root = job.span().is_some_and(|span| self.roots.contains_key(&span));
        Some(Assignment {
            job,
            has_root,
            witnesses: Witnesses { first: rooted.next(), newest },
            children,
        })
    }

    /// What the archive lacks, and peers are to put on the disk.
    pub fn wanted_from_peers(&self, disk: &Disk) -> Missing {
        let held = disk.held(self.settings.epochs);
        let has_room = self.waiting(disk).nth(MOST_WAITING - 1).is_none();
        let mut wanted = Missing::default();
        for (_, (lack, _)) in self.lacks.iter().filter(|it| has_room || held.contains(it.0)) {
            wanted.bodies.extend(lack.heights.bodies.iter().cloned());
            if !self.settings.forgoes_signatures {
                wanted.signatures.extend(lack.heights.signatures.iter().cloned());
            }
        }
        wanted
    }

    fn choose(&self, now: Duration, like: Job, jobs: impl IntoIterator<Item = Job>) -> Option<Job> {
        self.choose_up_to(1, now, like, jobs)
    }

    /// The same for a queue that runs so many jobs at once.
    fn choose_up_to(
        &self,
        places: usize,
        now: Duration,
        like: Job,
        jobs: impl IntoIterator<Item = Job>,
    ) -> Option<Job> {
        let taken = self.begun.keys().filter(|job| job.shares_queue_with(like)).count();
        let choose = || self.retries.choose(now, like, jobs.into_iter(), |it| self.can_begin(it));
        (taken < places).then(choose).flatten()
    }

    fn can_begin(&self, job: Job) -> bool {
        let is_in_the_way =
            |it: &Job| *it == job || (job.span().is_some() && it.span() == job.span());
        !self.begun.keys().any(is_in_the_way)
    }

    /// The epochs that the archive is to hold by now, and whose headers the node has.
    fn ended(&self, disk: &Disk) -> Range<u64> {
        let epochs = self.settings.epochs;
        let stagger = self.settings.seed % (epochs.0 / STAGGER_SHARE + 1);
        let first = epochs.of(disk.headers_from);
        first..epochs.of(disk.tip.next().back(stagger)).max(first)
    }

    /// The epochs that are due to be pruned, and can be read back for that.
    fn waiting(&self, disk: &Disk) -> impl DoubleEndedIterator<Item = u64> {
        let due = within(&disk.due, self.ended(disk)).into_iter().flatten();
        due.filter(|&epoch| !self.cold.contains(&Span::epoch(epoch)))
    }

    /// Audits of a range, and new nodes, start from snapshots. One an epoch is enough.
    fn next_snapshot(&self, now: Duration, disk: &Disk) -> Option<Job> {
        let wanted = disk.snapshots.iter().copied().filter(|&height| match height {
            Height::GENESIS => !self.has_genesis_accounts,
            _ => Some(self.settings.epochs.of(height)) > self.snapshot_epoch,
        });
        self.choose(now, Job::Snapshot(Height::GENESIS), wanted.map(Job::Snapshot))
    }

    fn next_release(&self, now: Duration, disk: &Disk) -> Option<Job> {
        let has_holes = |epoch: &u64| self.lacks_bodies(Span::epoch(*epoch));
        let kept = Vec::from_iter(self.waiting(disk).rev().filter(has_holes).take(KEPT_WITH_HOLES));
        // No look-up can search past an epoch that the archive has yet to get, so pruning stops there.
        let due = self.waiting(disk).take_while(|epoch| self.tried.contains(epoch));
        // A store that has just begun to refuse writes could not be mended, so the disk keeps its copies.
        let is_refusing =
            self.untried(disk).into_iter().flatten().any(|it| self.is_given_time(now, it));
        let due = due.filter(|epoch| !is_refusing && !kept.contains(epoch));
        let asked = disk.asked.iter().copied().filter(|epoch| self.whole.contains(epoch));
        let (own, of_peers) = (
            self.choose(now, Job::Release(0), due.map(Job::Release)),
            self.choose(now, Job::Release(0), asked.map(Job::Release)),
        );
        if self.is_peers_turn { of_peers.or(own) } else { own.or(of_peers) }
    }

    fn untried(&self, disk: &Disk) -> RangeSet<u64> {
        let ended = Some(self.ended(disk)).filter(|ended| !ended.is_empty());
        without(ended.into_iter().collect(), self.tried.iter())
    }

    /// Whether the upload of `epoch` has begun to fail only lately.
    fn is_given_time(&self, now: Duration, epoch: u64) -> bool {
        self.retries.failing_since(Job::Upload(epoch)).is_some_and(|at| now < at + UPLOAD_PATIENCE)
    }

    /// The oldest epoch to upload, or else the newest to learn.
    fn next_untried(&self, now: Duration, disk: &Disk) -> Option<Job> {
        let (untried, held, mut is_held_up) =
            (self.untried(disk), disk.held(self.settings.epochs), false);
        let uploads = untried.intersection(&held).flatten().take_while(|&epoch| {
            !std::mem::replace(&mut is_held_up, self.is_given_time(now, epoch))
        });
        let is_small = self.last_epoch_bytes.is_some_and(|it| it <= SMALL_EPOCH_BYTES);
        let places = if is_small { READERS } else { 1 };
        let is_uploading = self.begun.keys().any(|job| matches!(job, Job::Upload(_)));
        // Epochs are written in order. One that the archive lists is only read.
        let may_begin =
            |job: &Job| !is_uploading || job.span().is_some_and(|it| self.is_listed(it.number));
        let upload = self.choose_up_to(places, now, Job::Upload(0), uploads.map(Job::Upload));
        upload.filter(may_begin).or_else(|| {
            let is_releasing = self.begun.keys().any(|job| matches!(job, Job::Release(_)));
            let places = if is_uploading || is_releasing { places } else { READERS };
            let past = without(untried.clone(), held.iter()).into_iter().flatten().rev();
            self.choose_up_to(places, now, Job::Learn(0), past.map(Job::Learn))
        })
    }

    fn next_suspect(&self, now: Duration, disk: &Disk) -> Option<Job> {
        let ended = self.ended(disk);
        let mendable = self.lacks.iter().filter(|&(&epoch, (lack, checked_at))| {
            self.mend_pause(epoch, lack, disk).is_some_and(|pause| now >= *checked_at + pause)
        });
        let suspects = self.suspects.keys().filter(|span| span.tier == 0).map(|span| span.number);
        let epochs = mendable.map(|(&epoch, _)| epoch).chain(suspects);
        let tiers = self.suspects.keys().copied().filter(|span| {
            span.tier > 0
                && ended.contains(&span.epochs().start)
                && span.children().all(|child| self.roots.contains_key(&child))
        });
        self.choose(now, Job::Mend(0), epochs.filter(|it| ended.contains(it)).map(Job::Mend))
            .or_else(|| self.choose(now, Job::Merge(Span::epoch(0)), tiers.map(Job::Merge)))
    }

    /// It is `None` if the disk has nothing that the archive lacks of `epoch`.
    fn mend_pause(&self, epoch: u64, lack: &Lack, disk: &Disk) -> Option<Duration> {
        let come = lack.supplied_by(disk);
        let (come, Missing { bodies, signatures }) =
            ([come.bodies, come.signatures], &lack.heights);
        let has_certificates = disk.certificates_from <= self.settings.epochs.first_header(epoch);
        let has_all = come.iter().zip([bodies, signatures]).any(|(a, b)| !a.is_empty() && a == b);
        if has_all || (lack.certificates && has_certificates) {
            return Some(MEND_PAUSES[0]);
        }
        come.iter().any(|come| !come.is_empty()).then_some(MEND_PAUSES[1])
    }

    /// In the time of an epoch it checks one old epoch, one gap and one cold span. So the scrub
    /// costs what keeping up does. Each node starts elsewhere, and they share the work.
    fn advance_scrub(&mut self, now: Duration, disk: &Disk) {
        let tried = within(&self.tried, self.ended(disk));
        // On a slow store a scrub is always due, and must not pile up before real suspects.
        let is_pending = |span: &Span| {
            span.tier == 0
                && tried.contains(&span.number)
                && self.retries.failing_since(Job::Mend(span.number)).is_none()
        };
        let Some(end) = tried.last().map(|run| run.end) else { return };
        if now < self.scrub.due_at || self.suspects.keys().any(is_pending) {
            return;
        }
        self.scrub.due_at = now + self.settings.epoch_time;
        // Downwards, since it would never overtake the tip.
        let above = self.scrub.epoch.unwrap_or(self.settings.seed % end + 1);
        let below = within(&tried, 0..above).last().map(|run| run.end);
        self.has_genesis_accounts &= below.is_some();
        let epoch = *self.scrub.epoch.insert(below.unwrap_or(end) - 1);
        // A tier is checked with its first epoch, by merging it again.
        let tiers = std::iter::successors(Span::epoch(epoch).parent(), |span| span.parent());
        let tiers = tiers.filter(|it| it.epochs().start == epoch && self.roots.contains_key(it));
        let tiers = Vec::from_iter(tiers);
        self.scrub.gap = next_below(self.gaps().map(|(span, _)| span), self.scrub.gap);
        self.scrub.cold = next_below(self.cold.iter().copied(), self.scrub.cold);
        let spans = [Some(Span::epoch(epoch)), self.scrub.gap, self.scrub.cold];
        self.doubt(spans.into_iter().flatten().chain(tiers));
    }
}

/// The greatest of rising `spans` below `last`, or else the greatest of all.
fn next_below(spans: impl DoubleEndedIterator<Item = Span>, last: Option<Span>) -> Option<Span> {
    let mut falling = spans.rev().peekable();
    let greatest = falling.peek().copied();
    falling.find(|&span| Some(span) < last).or(greatest)
}
