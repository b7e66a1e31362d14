//! The uploader's tasks that have failed while the store worked. Each waits aside, so that one bad
//! object holds up nothing else.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use keyturn_archive::index::Span;
use keyturn_chain::Height;

/// A task that has failed this often beside a working store has a fault of its own.
const STRIKES: u32 = 3;
/// So has one that has failed for this long: a node that others always beat to an upload never writes.
const PATIENCE: Duration = Duration::from_secs(600);
/// Such a task waits this long, unless there is no other work.
const RETRY: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Snapshot(Height),
    /// Uploads, indexes or mends.
    Secure(Span),
    /// The same, and checks the snapshots of its heights.
    Scrub(Span),
    /// Reads an epoch back, and lets the store and peers prune it.
    Release(u64),
}

impl Task {
    pub fn span(self) -> Option<Span> {
        match self {
            Self::Snapshot(_) => None,
            Self::Secure(span) | Self::Scrub(span) => Some(span),
            Self::Release(epoch) => Some(Span::epoch(epoch)),
        }
    }

    fn is_like(self, other: Self) -> bool {
        self == other || (self.span().is_some() && self.span() == other.span())
    }
}

struct Failure {
    task: Task,
    first_at: Instant,
    at: Instant,
    cause: String,
    /// How often it has failed just after the store was seen to work.
    strikes: u32,
}

impl Failure {
    fn may_pass(&self) -> bool {
        self.strikes < STRIKES && self.first_at.elapsed() < PATIENCE
    }
}

#[derive(Default)]
pub struct Failed {
    /// The one that was tried longest ago is first.
    failures: VecDeque<Failure>,
    /// Whether the last task wrote to the store, or succeeded after it had failed.
    has_store_worked: bool,
}

impl Failed {
    pub fn has(&self, task: Task) -> bool {
        self.failures.iter().any(|failure| failure.task.is_like(task))
    }

    /// Whether a failure may have been the store's, and so may soon pass.
    pub fn may_pass(&self) -> bool {
        self.failures.iter().any(Failure::may_pass)
    }

    /// Whether `task` has failed in such a way.
    pub fn may_pass_for(&self, task: Task) -> bool {
        self.failures.iter().any(|failure| failure.task.is_like(task) && failure.may_pass())
    }

    /// A task to try again before any other work.
    pub fn due(&self, can_begin: impl Fn(Task) -> bool) -> Option<Task> {
        let is_due = |it: &&Failure| it.strikes < STRIKES || it.at.elapsed() >= RETRY;
        let mut due = self.failures.iter().filter(is_due).map(|it| it.task);
        due.find(|&task| can_begin(task)).filter(|_| self.has_store_worked)
    }

    pub fn oldest(&self, can_begin: impl Fn(Task) -> bool) -> Option<Task> {
        self.failures.iter().map(|failure| failure.task).find(|&task| can_begin(task))
    }

    /// `outcome` says whether the task wrote, or else why it failed.
    pub fn note(&mut self, task: Task, outcome: Result<bool, String>) {
        let earlier = self.failures.iter().position(|failure| failure.task.is_like(task));
        let earlier = earlier.and_then(|at| self.failures.remove(at));
        let has_worked = matches!(outcome, Ok(has_written) if has_written || earlier.is_some());
        let strike = u32::from(std::mem::replace(&mut self.has_store_worked, has_worked));
        if let Err(cause) = outcome {
            let at = Instant::now();
            let (first_at, strikes) = earlier.map_or((at, 0), |it| (it.first_at, it.strikes));
            let strikes = strikes.saturating_add(strike);
            self.failures.push_back(Failure { task, first_at, at, cause, strikes });
        }
    }

    pub fn cause(&self) -> Option<String> {
        self.failures.back().map(|failure| failure.cause.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_is_put_aside_only_once_it_keeps_failing_beside_others_that_write() {
        let (mut failed, bad, good) = (Failed::default(), Task::Release(1), Task::Release(2));
        (0..9).for_each(|_| failed.note(bad, Err("read-only".into())));
        assert_eq!((failed.due(|_| true), failed.has(Task::Secure(Span::epoch(1)))), (None, true));
        for _ in 0..STRIKES {
            assert!(failed.may_pass());
            failed.note(good, Ok(true));
            assert_eq!(failed.due(|_| true), Some(bad));
            failed.note(bad, Err("rotten".into()));
        }
        assert!(!failed.may_pass());
        failed.note(bad, Ok(false));
        assert_eq!(failed.cause(), None);
    }
}
