//! The jobs that have failed. Each waits aside, so that one bad object holds up nothing else.

use std::collections::{BTreeMap, HashMap};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use crate::Job;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// All other work, and `resume`, wait for a survey.
const LONGEST_SURVEY_PAUSE: Duration = Duration::from_secs(4);
/// A start in a halt waits this long for an archive that comes up late, so the pause does not grow yet.
const START_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Retries {
    failures: BTreeMap<Job, Failure>,
    queues: HashMap<Discriminant<Job>, Queue>,
}

#[derive(Debug)]
struct Failure {
    first_at: Duration,
    last_at: Duration,
    backoff: Backoff,
    cause: String,
}

#[derive(Debug, Default)]
struct Queue {
    /// A store that refuses every write is not offered a whole backlog.
    backoff: Backoff,
    has_just_retried: bool,
}

#[derive(Debug, Default)]
struct Backoff {
    pause: Duration,
    until: Duration,
}

impl Backoff {
    fn lengthen(&mut self, now: Duration, job: Job) {
        let longest = match job {
            Job::Survey if now < START_TIME => FIRST_PAUSE,
            Job::Survey => LONGEST_SURVEY_PAUSE,
            _ => LONGEST_PAUSE,
        };
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, longest);
        self.until = now + self.pause;
    }
}

impl Retries {
    pub fn note_failure(&mut self, now: Duration, job: Job, cause: String) {
        let earlier = self.failures.remove(&job);
        let (first_at, mut backoff) =
            earlier.map_or((now, Backoff::default()), |it| (it.first_at, it.backoff));
        backoff.lengthen(now, job);
        self.failures.insert(job, Failure { first_at, last_at: now, backoff, cause });
        self.queues.entry(discriminant(&job)).or_default().backoff.lengthen(now, job);
    }

    pub fn note_success(&mut self, job: Job) {
        self.failures.remove(&job);
        self.queues.entry(discriminant(&job)).or_default().backoff = Backoff::default();
    }

    pub fn failing_since(&self, job: Job) -> Option<Duration> {
        self.failures.get(&job).map(|failure| failure.first_at)
    }

    /// Why the archive is away, or else why the last job failed that `counts` and has yet to succeed.
    pub fn cause(&self, counts: impl Fn(Job) -> bool) -> Option<&str> {
        let counted = self.failures.iter().filter(|(job, _)| counts(**job)).map(|it| it.1);
        let last = || counted.max_by_key(|failure| failure.last_at);
        self.failures.get(&Job::Survey).or_else(last).map(|failure| &*failure.cause)
    }

    /// The next job of the queue of `like`. Failed jobs and `wanted` ones take turns.
    pub fn choose(
        &self,
        now: Duration,
        like: Job,
        mut wanted: impl Iterator<Item = Job>,
        can_begin: impl Fn(Job) -> bool,
    ) -> Option<Job> {
        let queue = self.queues.get(&discriminant(&like));
        if queue.is_some_and(|queue| now < queue.backoff.until) {
            return None;
        }
        let due = self.failures.iter().filter(|&(&job, failure)| {
            job.shares_queue_with(like) && failure.backoff.until <= now && can_begin(job)
        });
        let retry = due.min_by_key(|(_, failure)| failure.last_at).map(|(&job, _)| job);
        let fresh = wanted.find(|&job| !self.failures.contains_key(&job) && can_begin(job));
        match queue.is_some_and(|queue| queue.has_just_retried) {
            true => fresh.or(retry),
            false => retry.or(fresh),
        }
    }

    pub fn note_begun(&mut self, job: Job) {
        let is_retry = self.failures.contains_key(&job);
        self.queues.entry(discriminant(&job)).or_default().has_just_retried = is_retry;
    }
}
