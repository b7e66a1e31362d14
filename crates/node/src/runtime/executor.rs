//! The thread that runs the executor, and passes on what it puts out.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keyturn_protocol::executor::{self, Executor};
use keyturn_protocol::wiring;
use keyturn_storage::Proofs;
use keyturn_store::ChainStore;

use super::inbox::{Command, Inbox};
use super::post::Post;
use super::start_times::StartTimes;
use super::workers::take_all;
use crate::{Home, clock};

pub struct ExecutorShell {
    pub home: Home,
    pub store: ChainStore,
    /// The number of the newest committee that the mesh has.
    pub committee: u32,
    pub post: Post,
    pub origin: Instant,
}

impl ExecutorShell {
    pub fn run(
        mut self,
        mut executor: Executor,
        queue: &Receiver<(executor::Input, usize)>,
        inbox: &Inbox,
    ) -> Result<()> {
        let (mut patience, mut is_loading) = (Duration::ZERO, true);
        let mut start = Some(StartTimes::new());
        while let Some(queued) = take_all(queue, patience) {
            start.iter_mut().for_each(|it| it.begin_turn(executor.start_step()));
            let bytes = queued.iter().map(|(_, bytes)| bytes).sum();
            // The answers to what it asks in this turn need the room.
            self.post.backlog_bytes.fetch_sub(bytes, Relaxed);
            let inputs = queued.into_iter().map(|(input, _)| input).collect();
            let now = clock::now(self.origin);
            let mut route = |output| self.post.batch(|post| wiring::route_output(output, post));
            if let Err(stop) = executor.handle(now, inputs, &mut route) {
                self.home.keep_stop(&stop).with_context(|| format!("{stop}. Do not restart it"))?;
                return Err(stop.into());
            }
            self.tell_committees(inbox)?;
            start.take_if(|it| it.end_turn(executor.start_step()));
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
}
