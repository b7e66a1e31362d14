//! Runs the machines of a timed run on several threads, with the same result as on one.
//!
//! No packet arrives sooner than the way between two machines takes. So a thread may run its
//! machines that far ahead of another thread's: a long way for another region's.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Duration;

use keyturn_crypto::Suite;
use parking_lot::Mutex;

use super::client::{Client, Experience};
use super::node::{Diary, Node};
use super::stage::{FAR, NEAR, Stage};
use super::wire::{Mailboxes, Wire};
use super::{Prediction, Scenario, Trouble, sharing};
use crate::bench::migration::topology::REGIONS;
use crate::sim::rng::SimRng;
use crate::sim::{Schemes, Seed, schemes};

const SPINS_BEFORE_SLEEP: u32 = 200;

/// Time moves in windows of [`NEAR`], which are counted from 0.
struct Engine<'a> {
    stage: &'a Stage<'a>,
    mailboxes: &'a Mailboxes,
    /// For each thread, its region and the number of windows that it has finished.
    progress: Vec<(usize, AtomicU64)>,
    last_window: AtomicU64,
    has_panicked: AtomicBool,
}

/// Lets the other threads go on when one ends, however it ends.
struct Ending<'a>(&'a AtomicU64, &'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.1.fetch_or(thread::panicking(), Release);
        self.0.store(u64::MAX / 2, Release);
    }
}

fn windows(span: Duration) -> u64 {
    (span.as_nanos() / NEAR.as_nanos()) as u64
}

impl Scenario {
    fn use_schemes(&self) {
        Schemes::FullSize.use_on_this_thread();
        // A batch measures itself, and a spammer's are full of control messages.
        let has_spam = self.faults.iter().any(|it| matches!(it.trouble, Trouble::Spam(_)));
        if self.account_suite == Suite::CLASSICAL && !has_spam {
            schemes::abridge_on_this_thread();
        }
    }

    /// Runs it. A fork, or a node that stops, is a panic.
    pub fn predict(&self, threads_a_region: usize) -> Prediction {
        let run = || {
            self.use_schemes();
            let stage = Stage::set(self);
            let mailboxes: Vec<_> = (0..=stage.client()).map(|_| Mutex::default()).collect();
            let threads = 0..REGIONS * threads_a_region;
            let engine = Engine {
                stage: &stage,
                mailboxes: &mailboxes,
                progress: threads.clone().map(|it| (it % REGIONS, AtomicU64::new(0))).collect(),
                last_window: windows(self.warm_up() + self.length + self.max_drain).into(),
                has_panicked: false.into(),
            };
            let (mut diaries, mut experience) = (Vec::new(), None);
            thread::scope(|scope| {
                let spawn = |index: usize| {
                    let members = self.topology.region(index % REGIONS).into_iter();
                    let own = members.skip(index / REGIONS).step_by(threads_a_region).collect();
                    let engine = &engine;
                    scope.spawn(move || engine.run(index, own))
                };
                for thread in threads.map(spawn).collect::<Vec<_>>() {
                    let (nodes, client) = join(thread);
                    diaries.extend(nodes);
                    experience = experience.take().or(client);
                }
            });
            diaries.sort_by_key(|diary| diary.validator);
            Prediction::of(&stage, &diaries, experience.expect("the first thread has the client"))
        };
        thread::scope(|scope| join(scope.spawn(run)))
    }
}

fn join<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Engine<'_> {
    fn run(&self, thread: usize, validators: Vec<usize>) -> (Vec<Diary>, Option<Experience>) {
        let _ending = Ending(&self.progress[thread].1, &self.has_panicked);
        let stage = self.stage;
        stage.scenario.use_schemes();
        sharing::share_on_this_thread(&stage.executions);
        let parts = |machine: usize| {
            let seed = stage.scenario.seed.rotate_left(16) ^ machine as u64;
            let mut rng = SimRng::new(Seed(seed));
            (Wire::new(stage, self.mailboxes, machine, rng.fork()), rng)
        };
        let node = |validator| Node::new(stage, validator, parts(validator));
        let mut nodes: Vec<_> = validators.into_iter().map(node).collect();
        let mut client = (thread == 0).then(|| Client::new(stage, parts(stage.client())));
        for window in 0.. {
            self.wait_for_others(thread, window);
            if window > self.last_window.load(Acquire) || self.has_panicked.load(Acquire) {
                break;
            }
            let end = NEAR * (window as u32 + 1);
            nodes.iter_mut().for_each(|node| node.run_until(end));
            if let Some(client) = &mut client {
                client.run_until(end);
                if client.is_done() {
                    // No other thread has got that far.
                    self.last_window.fetch_min(window + 2 * windows(FAR), Release);
                }
            }
            self.progress[thread].1.store(window + 1, Release);
        }
        (nodes.into_iter().map(Node::into_diary).collect(), client.map(Client::into_experience))
    }

    /// Waits until all that can arrive in `window` has been posted.
    fn wait_for_others(&self, thread: usize, window: u64) {
        for (region, finished) in &self.progress {
            let way = windows(if *region == self.progress[thread].0 { NEAR } else { FAR });
            for spins in 0.. {
                if finished.load(Acquire) + way > window {
                    break;
                } else if spins < SPINS_BEFORE_SLEEP {
                    thread::yield_now();
                } else {
                    thread::sleep(Duration::from_micros(200));
                }
            }
        }
    }
}
