//! The cores that a node's threads share.

use std::collections::VecDeque;
use std::time::Duration;

pub use crate::sim::queues::Thread;

/// How long a thread keeps the core while others wait for it.
const SLICE: Duration = Duration::from_millis(2);
const INSTANT: Duration = Duration::from_nanos(1);

impl Thread {
    /// Such a thread runs only while no other wants to.
    fn is_low_priority(self) -> bool {
        matches!(self, Self::Serve | Self::Upkeep)
    }
}

/// What a thread does next. `E` is what its work brings about.
enum Step<E> {
    Work(Duration, Option<E>),
    /// It waits for the disk, and leaves the core to the others.
    Block(Duration),
}

/// What the core has come to.
pub enum Next<E> {
    /// The thread has nothing left to do, and has been woken: it looks at its queue.
    Turn(Thread),
    Effect(E),
}

struct State<E> {
    steps: VecDeque<Step<E>>,
    is_woken: bool,
    is_queued: bool,
    timer: Duration,
    blocked_until: Option<Duration>,
}

pub struct Core<E> {
    count: u32,
    threads: [State<E>; Thread::ALL.len()],
    /// The threads that want a core, of normal and of low priority. The first ones have them.
    queues: [VecDeque<Thread>; 2],
    slice_left: Duration,
    /// No timer or wait for the disk ends before this.
    next_alarm: Duration,
}

impl<E> Core<E> {
    pub fn new(count: u32) -> Self {
        let idle = |_| State {
            steps: VecDeque::new(),
            is_woken: false,
            is_queued: false,
            timer: Duration::MAX,
            blocked_until: None,
        };
        let (threads, queues) = (Thread::ALL.map(idle), Default::default());
        Self { count, threads, queues, slice_left: SLICE, next_alarm: Duration::MAX }
    }

    /// Gives `thread` another turn, once it has done what it is doing.
    pub fn wake(&mut self, thread: Thread) {
        self.threads[thread as usize].is_woken = true;
        self.enqueue(thread);
    }

    /// Replaces the thread's timer.
    pub fn wake_at(&mut self, thread: Thread, time: Duration) {
        self.threads[thread as usize].timer = time;
        self.next_alarm = self.next_alarm.min(time);
    }

    pub fn work(&mut self, thread: Thread, cost: Duration, effect: Option<E>) {
        self.threads[thread as usize].steps.push_back(Step::Work(cost, effect));
        self.enqueue(thread);
    }

    pub fn block(&mut self, thread: Thread, span: Duration) {
        self.threads[thread as usize].steps.push_back(Step::Block(span));
        self.enqueue(thread);
    }

    fn enqueue(&mut self, thread: Thread) {
        let state = &mut self.threads[thread as usize];
        if state.blocked_until.is_none() && !std::mem::replace(&mut state.is_queued, true) {
            self.queues[usize::from(thread.is_low_priority())].push_back(thread);
        }
    }

    fn ring_alarms(&mut self, now: Duration) {
        self.next_alarm = Duration::MAX;
        for thread in Thread::ALL {
            let state = &mut self.threads[thread as usize];
            let is_unblocked = state.blocked_until.take_if(|until| *until <= now).is_some();
            let is_due = state.timer <= now;
            if is_due {
                (state.timer, state.is_woken) = (Duration::MAX, true);
            }
            let alarm = state.timer.min(state.blocked_until.unwrap_or(Duration::MAX));
            self.next_alarm = self.next_alarm.min(alarm);
            if is_due || is_unblocked {
                self.enqueue(thread);
            }
        }
    }

    /// Moves `now` on, until something comes of the threads' work or it reaches `limit`.
    pub fn advance(&mut self, now: &mut Duration, limit: Duration) -> Option<Next<E>> {
        while *now < limit {
            if self.next_alarm <= *now {
                self.ring_alarms(*now);
            }
            let Some(thread) = self.running().find(|it| self.work_left(*it).is_zero()) else {
                *now += self.run(limit.min(self.next_alarm) - *now);
                continue;
            };
            let state = &mut self.threads[thread as usize];
            match state.steps.pop_front() {
                Some(Step::Work(_, Some(effect))) => return Some(Next::Effect(effect)),
                Some(Step::Work(_, None)) => continue,
                Some(Step::Block(span)) => {
                    state.blocked_until = Some(*now + span);
                    self.next_alarm = self.next_alarm.min(*now + span);
                }
                None if std::mem::take(&mut state.is_woken) => return Some(Next::Turn(thread)),
                None => {}
            }
            (state.is_queued, self.slice_left) = (false, SLICE);
            self.queues[usize::from(thread.is_low_priority())].retain(|it| *it != thread);
        }
        None
    }

    fn running(&self) -> impl Iterator<Item = Thread> {
        self.queues[0].iter().chain(&self.queues[1]).copied().take(self.count as usize)
    }

    fn work_left(&self, thread: Thread) -> Duration {
        match self.threads[thread as usize].steps.front() {
            Some(Step::Work(left, _)) => *left,
            Some(Step::Block(_)) | None => Duration::ZERO,
        }
    }

    /// Lets the running threads work until one is done, for `most` at most. Returns for how long.
    fn run(&mut self, most: Duration) -> Duration {
        let Some(first) = self.running().next() else { return most };
        // The verifier is a pool, and takes the cores that are left over.
        let spare = self.count - self.running().count() as u32;
        let speed = |thread| if thread == Thread::Verifier { 1 + spare } else { 1 };
        let ends = self.running().map(|it| (self.work_left(it) / speed(it)).max(INSTANT));
        let spent = ends.fold(most.min(self.slice_left), Duration::min);
        for &thread in self.queues[0].iter().chain(&self.queues[1]).take(self.count as usize) {
            if let Some(Step::Work(left, _)) = self.threads[thread as usize].steps.front_mut() {
                *left = left.saturating_sub(spent * speed(thread));
            }
        }
        self.slice_left -= spent;
        if self.slice_left.is_zero() {
            self.queues[usize::from(first.is_low_priority())].rotate_left(1);
            self.slice_left = SLICE;
        }
        spent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_share_the_core_and_a_wait_for_the_disk_frees_it() {
        let (mut core, mut now) = (Core::new(1), Duration::ZERO);
        let millis = Duration::from_millis;
        core.work(Thread::Upkeep, millis(1), Some("upkeep"));
        core.block(Thread::Log, millis(30));
        core.work(Thread::Log, millis(1), Some("log"));
        core.work(Thread::Executor, millis(10), Some("executor"));
        core.work(Thread::Net, millis(3), Some("net"));
        let ends = std::iter::from_fn(|| match core.advance(&mut now, millis(100))? {
            Next::Effect(name) => Some((name, now.as_millis())),
            Next::Turn(thread) => panic!("{thread:?} was not woken"),
        });
        let ends: Vec<_> = ends.collect();
        assert_eq!(ends, [("net", 7), ("executor", 13), ("upkeep", 14), ("log", 31)]);
    }

    #[test]
    fn the_verifier_takes_the_cores_that_other_threads_leave() {
        let (mut core, mut now) = (Core::new(4), Duration::ZERO);
        let millis = Duration::from_millis;
        core.work(Thread::Executor, millis(10), Some(()));
        core.work(Thread::Verifier, millis(70), Some(()));
        let ends = std::iter::from_fn(|| core.advance(&mut now, millis(100)).map(|_| now));
        assert_eq!(Vec::from_iter(ends), [millis(10), millis(20)]);
    }
}
