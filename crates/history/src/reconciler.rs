//! What a node knows of its archive, and how each outcome changes that.
//!
//! The store is not trusted. The node believes only what a job has just read there and checked
//! against the node's own headers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keyturn_chain::{Epochs, Height};
use keyturn_storage::{Missing, without};
use rangemap::RangeSet;

use crate::retries::Retries;
use crate::{Checked, Disk, Job, Lack, Outcome, Root, Span, Survey};

#[derive(Debug, Clone, Copy)]
pub struct Settings {
    pub epochs: Epochs,
    /// How long an epoch lasts at the usual pace.
    pub epoch_time: Duration,
    /// The operator lets the last copy of signatures go, so their lack is no gap.
    pub forgoes_signatures: bool,
    /// A random number, by which nodes that share an archive upload and scrub at different times.
    pub seed: u64,
}

/// Why a span is to be checked out of its turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspicion {
    /// Nothing is known to be wrong with it.
    Doubt,
    /// A look-up has found it damaged.
    Damage,
    /// It had a gap before this start, which may be the one that names another copy.
    Inherited,
}

/// What an outcome means for pruning.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    Unchanged,
    /// The archive had all that the disk holds of this epoch, just now.
    Release(u64),
    /// These epochs are in doubt, so an earlier release of them no longer holds.
    Withdraw(Range<u64>),
}

#[derive(Debug)]
pub(crate) enum Contact {
    /// The node has not looked over the archive since its start, or since the archive was away.
    Unsurveyed,
    Surveyed {
        at: Duration,
        survey: Survey,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Running,
    /// The archive has been away since the job began, so its writes may have gone elsewhere.
    Void,
}

#[derive(Debug)]
pub struct Reconciler {
    pub(crate) settings: Settings,
    pub(crate) contact: Contact,
    pub(crate) is_survey_asked: bool,
    /// Releases for peers and for the node itself take turns.
    pub(crate) is_peers_turn: bool,
    /// Of the indexes that the node has worked out from verified bodies.
    pub(crate) roots: BTreeMap<Span, Root>,
    /// The epochs that it has checked, whatever it found.
    pub(crate) tried: RangeSet<u64>,
    /// Those of them that have a root, and had every body.
    pub(crate) whole: RangeSet<u64>,
    /// By epoch, each with the time of its last check.
    pub(crate) lacks: BTreeMap<u64, (Lack, Duration)>,
    pub(crate) cold: BTreeSet<Span>,
    pub(crate) suspects: BTreeMap<Span, Suspicion>,
    pub(crate) begun: BTreeMap<Job, Progress>,
    pub(crate) retries: Retries,
    pub(crate) scrub: Scrub,
    /// The epoch of the last snapshot that it has stored.
    pub(crate) snapshot_epoch: Option<u64>,
    /// Of the bodies of the last epoch that it has uploaded or learned.
    pub(crate) last_epoch_bytes: Option<u64>,
    pub(crate) has_genesis_accounts: bool,
    pub(crate) damage_found: u64,
}

/// Where the rounds through the archive stand.
#[derive(Debug, Default)]
pub(crate) struct Scrub {
    pub due_at: Duration,
    pub epoch: Option<u64>,
    pub gap: Option<Span>,
    pub cold: Option<Span>,
}

impl Reconciler {
    /// `roots` and `lacks` are those that an earlier process has saved.
    pub fn new(settings: Settings, roots: BTreeMap<Span, Root>, lacks: Vec<(u64, Lack)>) -> Self {
        let mut this = Self {
            settings,
            contact: Contact::Unsurveyed,
            is_survey_asked: false,
            is_peers_turn: false,
            roots,
            tried: RangeSet::new(),
            whole: RangeSet::new(),
            lacks: BTreeMap::new(),
            cold: BTreeSet::new(),
            suspects: BTreeMap::new(),
            begun: BTreeMap::new(),
            retries: Retries::default(),
            scrub: Scrub::default(),
            snapshot_epoch: None,
            last_epoch_bytes: None,
            has_genesis_accounts: false,
            damage_found: 0,
        };
        for span in Vec::from_iter(this.roots.keys().copied()) {
            this.note(Duration::ZERO, span, Lack::default());
        }
        for (epoch, lack) in lacks {
            // With its root gone, as for another archive, an epoch is tried anew.
            if lack.bodies.is_some() || this.whole.contains(&epoch) {
                this.note(Duration::ZERO, Span::epoch(epoch), lack);
            }
        }
        let gaps = Vec::from_iter(this.gaps().map(|(span, _)| (span, Suspicion::Inherited)));
        // What the archive has never had is no damage.
        let has_lost =
            |&&(span, _): &&(Span, _)| this.lacks_bodies(span) && this.root(span).is_some();
        this.damage_found = gaps.iter().filter(has_lost).count() as u64;
        this.suspects.extend(gaps);
        this
    }

    /// Has a survey begin at once, whatever else is under way.
    pub fn ask_for_survey(&mut self) {
        self.is_survey_asked = true;
    }

    /// Hears that a look-up could not use `span`. Says whether that is news.
    pub fn suspect(&mut self, span: Span, suspicion: Suspicion) -> bool {
        // Clients can ask for a lost block again and again, and each check reads a whole epoch.
        let is_news = self.roots.contains_key(&span)
            && !self.lacks_bodies(span)
            && self.suspects.get(&span) < Some(&suspicion);
        if is_news {
            self.suspects.insert(span, suspicion);
            self.damage_found += u64::from(suspicion == Suspicion::Damage);
        }
        is_news
    }

    /// Takes the outcome of a job that it has [begun](Self::begin). `disk` is as it is after the job.
    pub fn finish(&mut self, now: Duration, job: Job, outcome: Outcome, disk: &Disk) -> Verdict {
        if self.begun.remove(&job).expect("the job was begun") == Progress::Void {
            return Verdict::Unchanged;
        }
        let verdict = match outcome {
            Outcome::Away(cause) => return self.on_away(now, cause),
            Outcome::Failed(cause) => return self.on_failure(now, job, cause),
            Outcome::Surveyed(survey) => {
                let unlisted = without(self.whole.clone(), survey.epochs.iter());
                self.doubt(unlisted.into_iter().flatten().map(Span::epoch));
                self.contact = Contact::Surveyed { at: now, survey };
                Verdict::Unchanged
            }
            Outcome::Stored => {
                match job {
                    Job::Snapshot(Height::GENESIS) => self.has_genesis_accounts = true,
                    Job::Snapshot(height) => {
                        let epoch = self.settings.epochs.of(height);
                        self.snapshot_epoch = self.snapshot_epoch.max(Some(epoch));
                    }
                    _ => unreachable!("only snapshots are stored"),
                }
                Verdict::Unchanged
            }
            Outcome::Checked(checked) => self.on_checked(now, job, *checked, disk),
        };
        self.retries.note_success(job);
        verdict
    }

    fn on_away(&mut self, now: Duration, cause: String) -> Verdict {
        self.contact = Contact::Unsurveyed;
        self.begun.values_mut().for_each(|progress| *progress = Progress::Void);
        self.retries.note_failure(now, Job::Survey, cause);
        Verdict::Withdraw(0..u64::MAX)
    }

    fn on_failure(&mut self, now: Duration, job: Job, cause: String) -> Verdict {
        // A merge reads its children's indexes, which a check of them mends.
        if let Job::Merge(span) = job
            && self.retries.failing_since(job).is_none()
        {
            self.doubt(span.children());
        }
        self.retries.note_failure(now, job, cause);
        let epoch = job.span().filter(|span| span.tier == 0);
        epoch.map_or(Verdict::Unchanged, |span| Verdict::Withdraw(span.epochs()))
    }

    fn on_checked(&mut self, now: Duration, job: Job, checked: Checked, disk: &Disk) -> Verdict {
        let Checked { root, mut lack, body_bytes, is_cold, has_written, has_met_damage, .. } =
            checked;
        if let Job::Upload(_) | Job::Learn(_) = job {
            self.last_epoch_bytes = Some(body_bytes);
        }
        let span = job.span().expect("only spans are checked");
        let earlier = self.lack(span).cloned().unwrap_or_default();
        // Only a mend looks at snapshots, and a release passes over an index that is known.
        if !matches!(job, Job::Mend(_)) {
            lack.snapshot.clone_from(&earlier.snapshot);
        }
        let suspicion = match job {
            Job::Release(_) => self.suspects.get(&span).copied(),
            _ => self.suspects.remove(&span),
        };
        // Whatever had to be written again had been lost.
        let has_lost = (has_written && earlier.is_empty()) || lack.cause(false).is_some();
        let is_damaged = has_met_damage || (has_lost && self.roots.contains_key(&span));
        let was_counted = suspicion > Some(Suspicion::Doubt) || earlier.cause(false).is_some();
        self.damage_found += u64::from(is_damaged && !was_counted);

        // The blocks that the archive had of this epoch may be of another history.
        self.is_survey_asked |=
            job == Job::Upload(span.number) && has_written && self.is_listed(span.number);
        let has_new_holes = lack.bodies.is_some() && earlier.bodies.is_none();
        // A peer may have brought a body since the job looked for it.
        let has_more = lack.supplied_by(disk) != Missing::default();
        self.roots.extend(root.map(|root| (span, root)));
        self.cold.remove(&span);
        self.cold.extend(is_cold.then_some(span));
        self.note(now, span, lack);
        match job {
            Job::Merge(_) => Verdict::Unchanged,
            Job::Release(epoch) if !is_cold && !has_new_holes && !has_more => {
                Verdict::Release(epoch)
            }
            _ if is_cold || has_new_holes || has_written => Verdict::Withdraw(span.epochs()),
            _ => Verdict::Unchanged,
        }
    }

    /// Whether the archive had `epoch` at the last survey, and only one history.
    pub(crate) fn is_listed(&self, epoch: u64) -> bool {
        self.survey().is_some_and(|it| it.fork.is_none() && it.epochs.contains(&epoch))
    }

    fn note(&mut self, now: Duration, span: Span, lack: Lack) {
        let has_root = |span| self.roots.contains_key(&span);
        if span.tier == 0 {
            self.tried.insert(span.epochs());
            match lack.bodies.is_none() && has_root(span) {
                true => self.whole.insert(span.epochs()),
                false => self.whole.remove(span.epochs()),
            }
            self.lacks.remove(&span.number);
            self.lacks.extend((!lack.is_empty()).then_some((span.number, (lack, now))));
        }
        let unmerged = span.parent().filter(|&it| !has_root(it) && it.children().all(has_root));
        self.doubt(unmerged);
    }

    pub(crate) fn doubt(&mut self, spans: impl IntoIterator<Item = Span>) {
        for span in spans {
            self.suspects.entry(span).or_insert(Suspicion::Doubt);
        }
    }
}
