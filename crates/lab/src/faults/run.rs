//! One fault run, from a new network to its record.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{Format, Height};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::clients::{BALANCE, Clients};
use super::disks;
use super::operators::Operators;
use super::record::{Event, Preface, Record, Request};
use super::recorder::Recorder;
use super::storm::Storm;
use super::wires::Wires;
use crate::probe::await_status;
use crate::sim::rng::{Seed, SimRng};

/// How long after their time the migrations may still be under way.
const MIGRATION_PATIENCE: Duration = Duration::from_secs(600);

pub struct Run<'a> {
    pub localnet: &'a Localnet,
    pub seed: u64,
    pub length: Duration,
    pub rate: u32,
}

impl Run<'_> {
    /// Once the network is up, whatever goes wrong is part of the record, and no error.
    pub async fn record(&self) -> Result<Record> {
        let localnet = self.localnet;
        let (wires, operators) = (Wires::lay(localnet).await?, Operators::new(localnet)?);
        localnet.all().into_iter().try_for_each(|node| disks::back_up(&localnet.home(node)))?;
        let accounts = TestAccounts::read(&localnet.dir)?;
        let owners: Vec<_> = (0..accounts.count).map(|index| accounts.signer(index)).collect();
        let preface = Preface {
            format: Format,
            seed: self.seed,
            genesis: localnet.genesis()?,
            accounts: owners.iter().map(|owner| (owner.keys(), BALANCE)).collect(),
        };
        // Not `up`, so that a fault can strike before the first commit.
        localnet.start_until_voting().await?;
        let recorder = Arc::new(Recorder::new(localnet)?);
        let clients = Clients { recorder: recorder.clone(), owners };
        let ended = async {
            self.weather(&recorder, &wires, clients, operators).await?;
            self.read_back(&recorder).await
        };
        if let Err(error) = ended.await {
            recorder.note(Event::Aborted(format!("{error:#}")));
        }
        Ok(Record { preface, entries: recorder.take_entries() })
    }

    async fn weather(
        &self,
        recorder: &Recorder,
        wires: &Wires,
        clients: Clients,
        operators: Operators,
    ) -> Result<()> {
        let (mut rng, end) = (SimRng::new(Seed(self.seed)), Instant::now() + self.length);
        let stop = watch::Sender::new(false);
        let clients = tokio::spawn(clients.run(self.rate, rng.fork(), stop.subscribe()));
        let migrations = tokio::spawn(operators.migrate(self.length));
        let mut storm = Storm::new(self.localnet, recorder, wires, rng);
        while Instant::now() < end || !migrations.is_finished() || !storm.has_dealt_every_kind() {
            let is_late = !migrations.is_finished() && end.elapsed() > MIGRATION_PATIENCE;
            ensure!(!is_late, "the migrations never ended");
            storm.episode().await?;
        }
        migrations.await??;
        stop.send_replace(true);
        timeout(self.localnet.timeout, clients)
            .await
            .context("a payment never got an outcome")??;
        recorder.note(Event::Ended);
        Ok(())
    }

    /// Audits every node, and reads the whole chain from each.
    async fn read_back(&self, recorder: &Recorder) -> Result<()> {
        progress("Auditing every node, and reading its chain");
        let shown = *recorder.height.borrow();
        for node in self.localnet.all() {
            await_status(self.localnet, node, "held all history", |status| {
                status.height >= shown && status.earliest.bodies <= Height(1)
            })
            .await?;
        }
        let nodes = || 0..recorder.nodes();
        join_all(nodes().map(|node| recorder.ask(node, Request::Audit))).await;
        let head = *recorder.height.borrow();
        join_all(nodes().map(|node| recorder.ask(node, Request::Chain(head)))).await;
        Ok(())
    }
}
