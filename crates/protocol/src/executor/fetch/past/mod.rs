//! Checks the past that the chain has skipped, from the newest epoch back.
//!
//! Each epoch's last header must hash to the parent of the epoch after it, so old keys cannot forge
//! any of it. Its seal is still checked against its own committee, as an audit would.

mod check;

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use keyturn_chain::{Committee, Handover, HeaderRun, Rejection};
use keyturn_storage::Gap;

use self::check::PastCheck;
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
    fn next_check(&self, chain: &mut Chain, gap: Gap, most_epochs: u64) -> Option<PastCheck> {
        let earlier = gap.earlier_tips.iter().map(|&block| RequiredBlock {
            block,
            source: "the chain in its data directory".to_owned(),
        });
        let check = PastCheck {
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
