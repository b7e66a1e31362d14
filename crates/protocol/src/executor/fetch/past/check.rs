//! The job that verifies and stores epochs of the past.

use std::sync::Arc;
use std::thread;

use keyturn_chain::{Checkpoint, Committee, Handover, HeaderRun, Rejection, Schedule};
use keyturn_crypto::Hash;
use keyturn_storage::{Gap, GapWriter, PastEpochs};

use super::Verdict;
use crate::Peer;
use crate::executor::fetch::headers::PARALLEL_BLOCKS;
use crate::executor::fetch::queues::Queue;
use crate::executor::{RequiredBlock, Stop};

/// One job: it checks and stores the epochs at hand, one committee's at a time.
pub(super) struct PastCheck {
    /// A schedule of this network. It does not matter which committees it holds.
    pub schedule: Arc<Schedule>,
    pub first_committee: Arc<Committee>,
    pub required: Vec<RequiredBlock>,
    pub gap: Gap,
    pub lowest_epoch: u64,
    pub runs: Queue<HeaderRun>,
    pub handovers: Queue<Handover>,
    pub writer: Box<dyn GapWriter>,
}

/// Why a job ends early.
enum Halt {
    Liar(Peer, Rejection),
    Stop(Stop),
}

impl From<Stop> for Halt {
    fn from(stop: Stop) -> Self {
        Self::Stop(stop)
    }
}

impl PastCheck {
    /// Whether the gap's last epoch is of the committee before the gap's.
    fn is_at_handover(&self) -> bool {
        self.gap.committee.first_height == self.schedule.epochs().start(self.gap.epochs.end)
    }

    pub fn can_go_on(&self) -> bool {
        let (number, end) = (u64::from(self.gap.committee.number), self.gap.epochs.end);
        let has = |number| number == 0 || self.handovers.get(number).is_some();
        end > self.lowest_epoch
            && self.runs.get(end - 1).is_some()
            && (!self.is_at_handover() || (has(number) && has(number - 1)))
    }

    pub fn run(mut self) -> Verdict {
        while self.can_go_on() {
            match self.check_one_committee() {
                Ok(Some(rest)) => self.gap = rest,
                Ok(None) => break,
                Err(Halt::Liar(peer, lie)) => return Ok(Some((peer, lie.to_string()))),
                Err(Halt::Stop(stop)) => return Err(stop),
            }
        }
        Ok(None)
    }

    /// The committee of the gap's last epoch, and a schedule from it to the gap's committee.
    fn last_committee(&self) -> Result<(Arc<Committee>, Schedule), Halt> {
        let later = &self.gap.committee;
        let mut schedule = self.schedule.starting_with(later).map_err(Stop::Schedule)?;
        if !self.is_at_handover() {
            return Ok((later.clone(), schedule));
        }
        let (peer, handover) = self.handovers.get(later.number.into()).expect("it can go on");
        let header = &handover.header;
        if header.hash() != self.gap.last_hash {
            return Err(Halt::Liar(*peer, Rejection::BrokenChain(header.height)));
        }
        let (peer, committee) = match self.handovers.get(u64::from(later.number) - 1) {
            Some((peer, earlier)) => (peer, Arc::new(earlier.committee.clone())),
            None => (peer, self.first_committee.clone()),
        };
        schedule.prepend(header, &committee).map_err(|lie| Halt::Liar(*peer, lie))?;
        Ok((committee, schedule))
    }

    /// Returns what is then left of the gap.
    fn check_one_committee(&mut self) -> Result<Option<Gap>, Halt> {
        let (committee, schedule) = self.last_committee()?;
        let lowest = self.lowest_epoch.max(schedule.epochs().of(committee.first_height));
        let epochs = (lowest..self.gap.epochs.end).rev();
        let runs: Vec<_> = epochs.map_while(|epoch| self.runs.get(epoch).cloned()).collect();
        let verdicts = side_by_side(&schedule, &runs, |(_, run)| run.verify(&schedule));
        let mut past = PastEpochs { committee, handover: None, runs: Vec::new() };
        let (mut parent, mut lie) = (self.gap.last_hash, None);
        for ((peer, run), verdict) in runs.into_iter().zip(verdicts) {
            let checked = match verdict {
                Ok(checked) if checked.end().parent() == parent => checked,
                refused => {
                    let broken = refused.map(|run| Rejection::BrokenChain(run.last().height));
                    lie = Some(Halt::Liar(peer, broken.unwrap_or_else(|rejection| rejection)));
                    break;
                }
            };
            self.check_required(&run, past.committee.hash())?;
            if past.runs.is_empty() && self.is_at_handover() {
                let (header, seal) = (checked.last().clone().into_inner(), run.certificate.clone());
                let committee = Committee::clone(&self.gap.committee);
                past.handover = Some(Handover { header, seal, committee });
            }
            parent = run.parent;
            past.runs.push((run, checked.end().root()));
        }
        if !past.runs.is_empty() {
            self.writer.fill(&past).map_err(Stop::from)?;
        }
        lie.map_or_else(|| Ok(self.gap.without(&past)), Err)
    }

    /// Stops the node if a run that is tied to its tip contradicts a block that it trusts.
    fn check_required(&self, run: &HeaderRun, committee: Hash) -> Result<(), Stop> {
        let epochs = self.schedule.epochs();
        let mut blocks =
            vec![Checkpoint { height: epochs.first_header(run.epoch).back(1), hash: run.parent }];
        if self.required.iter().any(|required| epochs.of(required.block.height) == run.epoch) {
            run.expand(epochs, committee, |header, hash| {
                blocks.push(Checkpoint { height: header.height, hash })
            });
        }
        let check = |found: &Checkpoint| self.required.iter().try_for_each(|it| it.check(*found));
        blocks.iter().try_for_each(check)
    }
}

/// Maps `items` on threads of its own, which have the caller's low priority. On the node's pool,
/// each would keep a proposal's signatures waiting.
fn side_by_side<T: Sync, U: Send>(
    schedule: &Schedule,
    items: &[T],
    work: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    let threads = rayon::current_num_threads();
    if threads == 1 || schedule.epochs().0 < PARALLEL_BLOCKS {
        return items.iter().map(work).collect();
    }
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(threads));
        let running: Vec<_> = shares
            .map(|share| scope.spawn(|| share.iter().map(&work).collect::<Vec<_>>()))
            .collect();
        running.into_iter().flat_map(|it| it.join().expect("a check does not panic")).collect()
    })
}
