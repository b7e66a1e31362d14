//! The thread that runs the executor, and passes on what it puts out.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keyturn_protocol::executor::{self, Committed, Executor, Now, Output, Slice};
use keyturn_protocol::{Input, Message, To};
use keyturn_storage::Proofs;
use keyturn_store::ChainStore;
use tokio::sync::broadcast;

use super::inbox::{Command, Inbox};
use super::upkeep::Chore;
use super::workers::take_all;
use crate::mesh::Encoded;
use crate::{Home, clock};

pub struct ExecutorShell {
    pub home: Home,
    pub store: ChainStore,
    /// The number of the newest committee that the mesh has.
    pub committee: u32,
    pub verifier: Sender<Slice>,
    pub upkeep: Sender<Chore>,
    pub commits: broadcast::Sender<Arc<Committed>>,
    pub backlog_bytes: Arc<AtomicUsize>,
    pub origin: Instant,
}

impl ExecutorShell {
    /// Each input comes with the bytes that it adds to the backlog.
    pub fn run(
        mut self,
        mut executor: Executor,
        queue: &Receiver<(executor::Input, usize)>,
        inbox: &Inbox,
    ) -> Result<()> {
        let (mut patience, mut is_loading) = (Duration::ZERO, true);
        while let Some(queued) = take_all(queue, patience) {
            let bytes = queued.iter().map(|(_, bytes)| bytes).sum();
            let inputs = queued.into_iter().map(|(input, _)| input).collect();
            let now = Now { monotonic: self.origin.elapsed(), wall_ms: clock::wall_ms() };
            if let Err(stop) = executor.handle(now, inputs, &mut |it| self.route(it, inbox)) {
                self.home.keep_stop(&stop).with_context(|| format!("{stop}. Do not restart it"))?;
                return Err(stop.into());
            }
            self.backlog_bytes.fetch_sub(bytes, Relaxed);
            self.tell_committees(inbox)?;
            if is_loading && !executor.is_reading_disk() {
                is_loading = false;
                inbox.push(Command::Loaded);
            }
            patience = executor.wake_at().saturating_sub(self.origin.elapsed());
        }
        Ok(())
    }

    fn tell_committees(&mut self, inbox: &Inbox) -> Result<()> {
        let committees = self.store.link_committees(self.committee + 1);
        let committees = committees.context("cannot read the schedule")?;
        if let Some(newest) = committees.last() {
            self.committee = newest.number;
            inbox.push(Command::Committees(committees));
        }
        Ok(())
    }

    fn route(&self, output: Output, inbox: &Inbox) {
        match output {
            Output::Done(done) => inbox.push(Command::Input(Input::Done(done))),
            Output::Send(peer, request) => {
                inbox.push(Command::Send(To::One(peer), Encoded::new(&Message::Request(request))));
            }
            Output::Committed(committed) => {
                let _ = self.commits.send(committed);
                let _ = self.upkeep.send(Chore::Maintain);
            }
            Output::Verify(slice) => drop(self.verifier.send(slice)),
            Output::Job(job) => drop(self.upkeep.send(Chore::Snapshot(job))),
        }
    }
}
