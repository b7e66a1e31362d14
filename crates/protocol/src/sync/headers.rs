//! Fetches headers: from one peer at a time while the tip is near, and by epochs from many when a
//! certificate proves that it is far.

use std::collections::BTreeMap;

use keyturn_chain::{Certificate, Handover, Header, HeaderRun, Height, Rejection};
use rayon::prelude::*;

use super::peers::{Peers, Worth};
use super::wire::{MAX_ITEMS, REPLY_BYTES};
use super::{Ask, Stretch};
use crate::Peer;
use crate::executor::{Chain, Failure, Stop};

/// From this many epochs behind on, fetching them side by side pays for the extra round trip.
const FAR_EPOCHS: u64 = 4;
/// How many requests' worth of epochs may wait for an earlier one.
const REQUESTS_AHEAD: u64 = 64;
/// Epochs of this many blocks are worth checking on other threads.
const PARALLEL_BLOCKS: u64 = 1000;
/// The epochs that one thread checks between two looks at the executor's inputs.
const RUNS_A_THREAD: usize = 4;
const STORED_HEADER_BYTES: usize = 76;

#[derive(Debug, Default)]
pub(super) struct Headers {
    /// The highest height whose certificate has been verified ahead of the stored headers.
    proven: Height,
    /// Unverified, by epoch.
    runs: BTreeMap<u64, (Peer, HeaderRun)>,
}

impl Headers {
    /// Whether whole epochs are known to be missing.
    pub fn are_far(&self, chain: &Chain) -> bool {
        chain.epochs().of(self.proven.next()) > chain.open_epoch()
    }

    /// `bodies` is as in [`Ask::Next`].
    pub fn plan(&mut self, chain: &Chain, peers: &mut Peers, bodies: u8) {
        let committees = chain.schedule().committees().len() as u32;
        if !peers.pending().any(|ask| matches!(ask, Ask::Handovers { .. })) {
            peers.ask(Ask::Handovers { first: committees }, self.far(chain));
        }
        self.runs = self.runs.split_off(&chain.first_untouched_epoch());
        self.plan_runs(chain, peers);
        let open = chain.open_epoch();
        let is_coming = |ask: &Ask| match ask.epochs() {
            Some(epochs) => epochs.contains(&open) && open == chain.first_untouched_epoch(),
            None => matches!(ask, Ask::Next { .. }),
        };
        if !self.runs.contains_key(&open) && !peers.pending().any(is_coming) {
            let after = chain.height();
            peers.ask(Ask::Next { after, committees, bodies }, after.next());
        }
    }

    fn far(&self, chain: &Chain) -> Height {
        chain.height().max(self.proven) + FAR_EPOCHS * chain.epochs().0
    }

    fn plan_runs(&self, chain: &Chain, peers: &mut Peers) {
        let (epochs, committee) = (chain.epochs(), chain.schedule().newest());
        let seal_bytes = committee.members.len() * committee.suite.signatures_len().unwrap_or(0);
        let run_bytes = epochs.0 as usize * STORED_HEADER_BYTES + seal_bytes;
        let most = (REPLY_BYTES / run_bytes).clamp(1, MAX_ITEMS);
        let mut first = chain.first_untouched_epoch();
        let end = epochs.of(self.proven.next()).min(first + REQUESTS_AHEAD * most as u64);
        while first < end {
            let is_wanted = |epoch: &u64| {
                let mut asked = peers.pending().filter_map(Ask::epochs);
                !self.runs.contains_key(epoch) && !asked.any(|asked| asked.contains(epoch))
            };
            let count = (first..end).take(most).take_while(is_wanted).count() as u8;
            if count > 0 && !peers.ask(Ask::Runs { first, count }, epochs.last(first)) {
                return;
            }
            first += u64::from(count.max(1));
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
                chain.append_stretch(stretch)?;
                worth = Worth::Useful;
            }
        }
        Ok(worth)
    }

    pub fn on_handovers(
        &mut self,
        chain: &mut Chain,
        handovers: &[Handover],
        tip: Option<&(Header, Certificate)>,
    ) -> Result<Worth, Failure> {
        let before = self.proven;
        for handover in handovers.iter().take(MAX_ITEMS) {
            if handover.committee.number > chain.schedule().newest().number {
                let header = chain.schedule().verify_commit(&handover.header, &handover.seal)?;
                chain.hand_over(&header, &handover.seal, handover.committee.clone().into())?;
                self.proven = self.proven.max(header.height);
            }
        }
        if let Some((header, certificate)) = tip.filter(|(tip, _)| tip.height > self.proven) {
            self.proven = chain.schedule().verify_commit(header, certificate)?.height;
        }
        // A peer that claims far more than it proves would otherwise be asked again at once.
        let is_far = self.proven.since(before) >= chain.epochs().0;
        Ok(if is_far { Worth::Useful } else { Worth::Empty })
    }

    pub fn on_runs(
        &mut self,
        chain: &Chain,
        peer: Peer,
        asked: std::ops::Range<u64>,
        runs: Vec<HeaderRun>,
    ) -> Result<Worth, Failure> {
        let epochs = chain.epochs();
        let mut worth = if runs.is_empty() { Worth::Empty } else { Worth::Stale };
        for (epoch, run) in asked.zip(runs) {
            let first = epochs.first_header(epoch);
            if run.epoch != epoch || first + run.headers.len() as u64 != epochs.start(epoch + 1) {
                return Err(Rejection::BrokenChain(first).into());
            }
            if first > chain.height() && !self.runs.contains_key(&epoch) {
                self.runs.insert(epoch, (peer, run));
                worth = Worth::Useful;
            }
        }
        Ok(worth)
    }

    pub fn has_work(&self, chain: &Chain) -> bool {
        let open = chain.open_epoch();
        open == chain.first_untouched_epoch() && self.runs.contains_key(&open)
    }

    /// Verifies and stores some of the epochs that follow the stored ones.
    pub fn work(&mut self, chain: &mut Chain, peers: &mut Peers) -> Result<(), Stop> {
        if !self.has_work(chain) {
            return Ok(());
        }
        let is_parallel = chain.epochs().0 >= PARALLEL_BLOCKS && rayon::current_num_threads() > 1;
        let threads = if is_parallel { rayon::current_num_threads() } else { 1 };
        let next = (chain.open_epoch()..).map_while(|epoch| self.runs.remove(&epoch));
        let runs: Vec<_> = next.take(threads * RUNS_A_THREAD).collect();
        let schedule = chain.schedule().clone();
        let verify = |(_, run): &(Peer, HeaderRun)| run.verify(&schedule);
        let verdicts: Vec<_> = if is_parallel {
            runs.par_iter().map(verify).collect()
        } else {
            runs.iter().map(verify).collect()
        };
        for ((peer, run), verdict) in runs.into_iter().zip(verdicts) {
            let appended = match verdict {
                Ok(checked) if run.epoch == chain.open_epoch() => chain.append_run(&run, &checked),
                Ok(_) => {
                    self.runs.insert(run.epoch, (peer, run));
                    continue;
                }
                Err(rejection) => Err(rejection.into()),
            };
            if let Some(lie) = Failure::lie(appended)? {
                peers.ban(peer, lie);
                self.runs.retain(|_, (sender, _)| *sender != peer);
            }
        }
        Ok(chain.sync()?)
    }
}
