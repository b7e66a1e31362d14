//! A second chain, which a forger grows from a block of the classical era with that era's keys.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Certificate, Genesis, Height, Round, Statement, Vote};
use keyturn_crypto::{Signer, Suite};
use keyturn_protocol::executor::{Executor, Input, Now, Output, Settings};
use keyturn_protocol::{Block, Done, Task, Tip};
use keyturn_storage::MemoryChain;

use crate::sim::schemes::break_key;
use crate::sim::world::SNAPSHOT_WORK;

pub struct Fork {
    pub chain: MemoryChain,
    executor: Executor,
    tip: Option<Arc<Tip>>,
    built: Option<Arc<Block>>,
    clock_ms: u64,
}

impl Fork {
    /// `chain` is a copy of a disk that holds a state of the classical era.
    pub fn from(genesis: &Genesis, chain: MemoryChain) -> Self {
        let settings = Settings { snapshot_work: SNAPSHOT_WORK, ..Settings::default() };
        let executor = Executor::new(genesis, settings, chain.clone()).expect("the disk is sound");
        let mut fork = Self { chain, executor, tip: None, built: None, clock_ms: genesis.time_ms };
        fork.perform(None);
        fork
    }

    pub fn height(&self) -> Height {
        self.tip.as_ref().map_or(Height::GENESIS, |tip| tip.height)
    }

    fn perform(&mut self, mut task: Option<Task>) {
        let now = Now { monotonic: Duration::from_secs(1), wall_ms: self.clock_ms };
        while task.is_some() || self.executor.wake_at().is_zero() {
            let inputs = task.take().map(Input::Task).into_iter().collect();
            let mut take = |output| match output {
                Output::Done(Done::Advanced(tip)) => self.tip = Some(tip),
                Output::Done(Done::Built(block)) => self.built = Some(block),
                Output::Job(job) => job.run().expect("memory can be written"),
                Output::Store(syncing) => syncing.run(&mut drop),
                _ => {}
            };
            self.executor.handle(now, inputs, &mut take).expect("the fork is a valid chain");
        }
    }

    /// Adds an empty block, unless a change of suite was locked in before the fork began.
    pub fn grow(&mut self) -> Option<()> {
        let tip = self.tip.clone()?;
        let (height, round) = (tip.height.next(), Round(0));
        let committee = Some(tip.schedule.committee_at(height));
        let committee = committee.filter(|committee| committee.suite == Suite::CLASSICAL)?;
        self.clock_ms += 1;
        self.perform(Some(Task::Build {
            height,
            round,
            dating: keyturn_protocol::Dating::Clock(0),
            candidates: Vec::new(),
        }));
        let block = self.built.take()?;
        let statement = Statement { height, round, ballot: Ballot::Commit(block.header.hash()) };
        let signers = committee.keyed().map(|member| {
            let signer = Signer::new(member.keys.iter().map(break_key)).expect("it has one key");
            let network = tip.schedule.network();
            (
                member.id,
                Vote::sign(network, committee.hash(), statement, member.id, &signer).signatures,
            )
        });
        let certificate = Certificate { statement, signers: signers.collect() };
        let certificate = Arc::new(tip.schedule.verify(certificate).expect("all have signed"));
        self.perform(Some(Task::Commit { block, batches: Vec::new(), certificate, votes: None }));
        Some(())
    }
}
