//! Fetches the headers after the stored ones: from one peer at a time while the tip is near, and by
//! epochs from many when the [`Trail`] proves that it is far.

use std::ops::Range;

use keyturn_chain::{HeaderRun, Height};
use rayon::prelude::*;

use super::fork;
use super::peers::{Peers, Worth};
use super::queues::{Order, Queue, Wanted};
use super::trail::Trail;
use crate::Peer;
use crate::executor::{Chain, Failure, Stop};
use crate::sync::{Ask, MAX_ITEMS, Stretch};

/// How many requests' worth of epochs may wait for an earlier one.
const REQUESTS_AHEAD: u64 = 64;
/// Epochs of this many blocks are worth checking on other threads.
pub(super) const PARALLEL_BLOCKS: u64 = 1000;
/// The epochs that one thread checks between two looks at the executor's inputs.
const RUNS_A_THREAD: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Headers {
    runs: Queue<HeaderRun>,
}

impl Headers {
    /// `bodies` is as in [`Ask::Next`].
    pub fn plan(&mut self, chain: &Chain, trail: &Trail, peers: &mut Peers, bodies: u8) {
        let numbers = trail.whole_epochs(chain);
        self.runs.keep_only(numbers.clone());
        // A skip may spare these headers, and checking them would slow the handovers that lead there.
        if chain.is_cut_off() || trail.is_following(peers) {
            return;
        }
        let per_reply = Queue::<HeaderRun>::per_reply(chain.epochs(), chain.schedule().newest());
        let numbers = numbers.start..numbers.end.min(numbers.start + REQUESTS_AHEAD * per_reply);
        let wanted = Wanted { numbers, order: Order::Rising, per_reply, window: usize::MAX };
        self.runs.ask(peers, chain.epochs(), &wanted);
        let open = chain.open_epoch();
        let is_coming = |ask: &Ask| match ask.epochs() {
            Some(epochs) => epochs.contains(&open) && open == chain.first_untouched_epoch(),
            None => matches!(ask, Ask::Next { .. }),
        };
        if self.runs.get(open).is_none() && !peers.pending().any(is_coming) {
            let (after, committees) = (chain.height(), chain.schedule().newest().number + 1);
            let needed = chain.required().map_or(after.next(), |required| required.block.height);
            peers.ask(Ask::Next { after, committees, bodies }, needed);
        }
    }

    /// Takes the answer to [`Ask::Next`].
    pub fn on_stretches(
        chain: &mut Chain,
        mut after: Height,
        stretches: Vec<Stretch>,
    ) -> Result<Worth, Failure> {
        let mut worth = if stretches.is_empty() { Worth::Empty } else { Worth::Stale };
        for mut stretch in stretches.into_iter().take(MAX_ITEMS) {
            let held = chain.height().since(after) as usize;
            after = after + stretch.headers.len() as u64;
            if after > chain.height() {
                stretch.headers.drain(..held);
                if !chain.append_stretch(stretch)? {
                    return Ok(Worth::Empty);
                }
                worth = Worth::Useful;
            }
        }
        Ok(worth)
    }

    pub fn on_runs(
        &mut self,
        (chain, trail): (&Chain, &Trail),
        peer: Peer,
        asked: Range<u64>,
        runs: Vec<HeaderRun>,
    ) -> Result<Worth, Failure> {
        Ok(self.runs.on_runs((peer, chain.epochs()), asked, runs, &trail.whole_epochs(chain))?)
    }

    pub fn has_work(&self, chain: &Chain) -> bool {
        let open = chain.open_epoch();
        chain.is_usable() && open == chain.first_untouched_epoch() && self.runs.get(open).is_some()
    }

    /// Verifies and stores some of the epochs that follow the stored ones.
    pub fn work(
        &mut self,
        chain: &mut Chain,
        trail: &Trail,
        peers: &mut Peers,
    ) -> Result<(), Stop> {
        let Some(schedule) = trail.schedule().filter(|_| self.has_work(chain)) else {
            return Ok(());
        };
        let is_parallel = chain.epochs().0 >= PARALLEL_BLOCKS && rayon::current_num_threads() > 1;
        let threads = if is_parallel { rayon::current_num_threads() } else { 1 };
        let next = (chain.open_epoch()..).map_while(|epoch| self.runs.get(epoch).cloned());
        let runs: Vec<_> = next.take(threads * RUNS_A_THREAD).collect();
        let verdicts: Vec<_> = if is_parallel {
            runs.par_iter().map(|(_, run)| run.verify(schedule)).collect()
        } else {
            runs.iter().map(|(_, run)| run.verify(schedule)).collect()
        };
        for ((peer, run), verdict) in runs.into_iter().zip(verdicts) {
            let appended = verdict.map_err(Failure::from).and_then(|checked| {
                let successor = schedule.committee_at(checked.last().height.next());
                chain.append_run(&run, &checked, successor)
            });
            if let Some(lie) = Failure::lie(appended)? {
                self.runs.disown(peers, peer, lie);
                fork::probe(chain, peers, peer);
                break;
            }
        }
        Ok(chain.sync()?)
    }
}
