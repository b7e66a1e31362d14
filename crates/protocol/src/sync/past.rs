//! Checks the past that the chain has skipped, from the newest epoch back.
//!
//! Each epoch's last header must hash to the parent of the epoch after it, so old keys cannot forge
//! any of it. Its seal is still checked against its own committee, as an audit would.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

use keyturn_chain::{Checkpoint, Committee, Handover, HeaderRun, Rejection, Schedule};
use keyturn_crypto::Hash;
use keyturn_storage::{Gap, GapWriter, PastEpochs};

use super::headers::PARALLEL_BLOCKS;
use super::peers::{Peers, Worth};
use super::queues::{Order, Queue, Wanted};
use crate::Peer;
use crate::executor::{Chain, Job, Output, RequiredBlock, Stop};

/// How many requests' worth of epochs, and of handovers, may wait for a later one.
const RUN_REQUESTS_AHEAD: u64 = 96;
const HANDOVER_REQUESTS_AHEAD: u64 = 8;
/// Pending requests for epochs. Sixteen guests' shares of a peer fill a 1 Gbit/s link.
const WINDOW: usize = 16;
/// One job checks at most this many requests' worth of epochs, while the others come in.
const JOB_REQUESTS: u64 = 48;
/// How often a running job is looked at.
const POLL: Duration = Duration::from_millis(5);
const LOG_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Past {
    first_committee: Arc<Committee>,
    runs: Queue<HeaderRun>,
    handovers: Queue<Handover>,
    running: Option<Receiver<Verdict>>,
    logged_at: Duration,
}

/// How a job ended: perhaps with a peer that lied, and its lie.
type Verdict = Result<Option<(Peer, String)>, Stop>;

impl Past {
    pub fn new(first_committee: Committee) -> Self {
        let (runs, handovers, logged_at) = Default::default();
        Self {
            first_committee: Arc::new(first_committee),
            runs,
            handovers,
            running: None,
            logged_at,
        }
    }

    /// The handovers that it needs: to the gap's committee, and to each before it but genesis's.
    pub fn handover_numbers(gap: &Gap) -> Range<u64> {
        1..u64::from(gap.committee.number) + 1
    }

    pub fn on_runs(
        &mut self,
        (chain, gap): (&Chain, &Gap),
        peer: Peer,
        asked: Range<u64>,
        runs: Vec<HeaderRun>,
    ) -> Result<Worth, Rejection> {
        self.runs.on_runs((peer, chain.epochs()), asked, runs, &gap.epochs)
    }

    pub fn on_handovers(
        &mut self,
        gap: &Gap,
        peer: Peer,
        first: u32,
        sent: Vec<Handover>,
    ) -> Worth {
        self.handovers.on_handovers(peer, first, sent, &Self::handover_numbers(gap))
    }

    /// Takes the result of the running job, if that has ended.
    pub fn collect(&mut self, chain: &mut Chain, peers: &mut Peers) -> Result<(), Stop> {
        let liar = match self.running.as_ref().map(Receiver::try_recv) {
            None => return Ok(()),
            Some(Err(TryRecvError::Empty)) => {
                peers.wake_by(peers.now() + POLL);
                return Ok(());
            }
            Some(Err(TryRecvError::Disconnected)) => None,
            Some(Ok(verdict)) => verdict?,
        };
        self.running = None;
        if let Some((liar, lie)) = liar {
            self.runs.disown(peers, liar, lie);
            self.handovers.drop_all_of(liar);
        }
        match chain.storage.gap() {
            Some(_) if peers.now() < self.logged_at + LOG_EVERY => {}
            Some(gap) => {
                self.logged_at = peers.now();
                let checked_from = chain.epochs().start(gap.epochs.end).0;
                tracing::info!(checked_from, "checking the past");
            }
            None => {
                (self.runs, self.handovers) = Default::default();
                tracing::info!("checked every header back to genesis");
            }
        }
        chain.on_past_checked()
    }

    /// Asks for what comes next, and checks what has come. That is the work of a background thread
    /// if `out` is given, and otherwise of this one, which then has nothing better to do.
    pub fn step(
        &mut self,
        chain: &mut Chain,
        peers: &mut Peers,
        out: Option<&mut dyn FnMut(Output)>,
    ) -> Result<(), Stop> {
        let Some(gap) = chain.storage.gap() else { return Ok(()) };
        let per_reply = self.ask(chain, &gap, peers);
        if self.running.is_some() {
            return Ok(());
        }
        let Some(check) = self.next_check(chain, gap, JOB_REQUESTS * per_reply) else {
            return Ok(());
        };
        let (sender, receiver) = mpsc::channel();
        self.running = Some(receiver);
        let job = Job::new("check the past", move || {
            // Nobody is left to tell if the executor has ended.
            sender.send(check.run()).ok();
            Ok(())
        });
        match out {
            Some(out) => out(Output::Job(job)),
            None => job.run()?,
        }
        peers.wake_by(peers.now());
        Ok(())
    }

    /// Returns how many epochs a request asks for.
    fn ask(&mut self, chain: &Chain, gap: &Gap, peers: &mut Peers) -> u64 {
        let top =
            |all: Range<u64>, count: u64| all.start.max(all.end.saturating_sub(count))..all.end;
        let (all, order) = (Self::handover_numbers(gap), Order::Falling);
        self.handovers.keep_only(all.clone());
        self.runs.keep_only(gap.epochs.clone());
        if gap.committee.first_height > chain.epochs().start(gap.epochs.start) {
            let per_reply = Queue::<Handover>::per_reply(&gap.committee);
            let numbers = top(all, (HANDOVER_REQUESTS_AHEAD * per_reply).max(2));
            let wanted = Wanted { numbers, order, per_reply, window: WINDOW / 4 };
            self.handovers.ask(peers, gap.committee.first_height.back(1), &wanted);
        }
        let per_reply = Queue::<HeaderRun>::per_reply(chain.epochs(), &gap.committee);
        let numbers = top(gap.epochs.clone(), RUN_REQUESTS_AHEAD * per_reply);
        self.runs.ask(peers, chain.epochs(), &Wanted { numbers, order, per_reply, window: WINDOW });
        per_reply
    }

    /// The work that can be done with what has come, if any.
    fn next_check(&self, chain: &mut Chain, gap: Gap, most_epochs: u64) -> Option<Check> {
        let earlier = gap.earlier_tips.iter().map(|&block| RequiredBlock {
            block,
            source: "the chain in its data directory".to_owned(),
        });
        let check = Check {
            schedule: chain.schedule().clone(),
            first_committee: self.first_committee.clone(),
            required: earlier.chain(chain.trusted.blocks.iter().cloned()).collect(),
            lowest_epoch: gap.epochs.start.max(gap.epochs.end.saturating_sub(most_epochs)),
            runs: self.runs.clone(),
            handovers: self.handovers.clone(),
            writer: chain.storage.gap_writer(),
            gap,
        };
        check.can_go_on().then_some(check)
    }
}

/// One job: it checks and stores the epochs at hand, one committee's at a time.
struct Check {
    /// Of any committees of the network.
    schedule: Arc<Schedule>,
    first_committee: Arc<Committee>,
    required: Vec<RequiredBlock>,
    gap: Gap,
    lowest_epoch: u64,
    runs: Queue<HeaderRun>,
    handovers: Queue<Handover>,
    writer: Box<dyn GapWriter>,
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

impl Check {
    /// Whether the gap's last epoch is of the committee before the gap's.
    fn is_at_handover(&self) -> bool {
        self.gap.committee.first_height == self.schedule.epochs().start(self.gap.epochs.end)
    }

    fn can_go_on(&self) -> bool {
        let (number, end) = (u64::from(self.gap.committee.number), self.gap.epochs.end);
        let has = |number| number == 0 || self.handovers.get(number).is_some();
        end > self.lowest_epoch
            && self.runs.get(end - 1).is_some()
            && (!self.is_at_handover() || (has(number) && has(number - 1)))
    }

    fn run(mut self) -> Verdict {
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
