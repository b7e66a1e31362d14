//! Deals faults in episodes, within the fault bound.
//!
//! An episode harms under a third of the nodes, perhaps adds an outage of all, and heals. The next
//! begins only once every node votes with a sound record, so lost records never add up to a third.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::disks;
use super::record::{Event, Harm, Outage};
use super::recorder::Recorder;
use super::wires::Wires;
use crate::probe::await_status;
use crate::sim::rng::SimRng;

const HARMS: [Harm; 9] = {
    use Harm::*;
    [Kill, Stop, Pause, OldDisk, TornDisk, EmptyDisk, MissingKey, CutOff, Muted]
};
const OUTAGES: [Option<Outage>; 4] = [Some(Outage::KillAll), Some(Outage::Split), None, None];

pub struct Storm<'a> {
    localnet: &'a Localnet,
    recorder: &'a Recorder,
    wires: &'a Wires,
    rng: SimRng,
    /// Kinds of fault are dealt like cards, so that even a short run has them all.
    harms: Vec<Harm>,
    outages: Vec<Option<Outage>>,
    dealt: (usize, usize),
    victims: BTreeMap<usize, Harm>,
}

impl Harm {
    fn leaves_a_process(self) -> bool {
        matches!(self, Self::Pause | Self::MissingKey | Self::CutOff | Self::Muted)
    }
}

impl<'a> Storm<'a> {
    pub fn new(
        localnet: &'a Localnet,
        recorder: &'a Recorder,
        wires: &'a Wires,
        rng: SimRng,
    ) -> Self {
        let (harms, outages, dealt, victims) = Default::default();
        Self { localnet, recorder, wires, rng, harms, outages, dealt, victims }
    }

    pub fn has_dealt_every_kind(&self) -> bool {
        self.dealt.0 >= HARMS.len() && self.dealt.1 >= OUTAGES.len()
    }

    pub async fn episode(&mut self) -> Result<()> {
        let nodes = self.rng.shuffled(self.localnet.all());
        for &node in &nodes[..(nodes.len() - 1) / 3] {
            let harm = deal(&mut self.harms, HARMS, &mut self.rng);
            self.dealt.0 += 1;
            self.tell(format_args!("node {node}: {harm:?}"));
            self.recorder.note(Event::Harmed { node, harm });
            self.victims.insert(node, harm);
            block_in_place(|| self.strike(node, harm))?;
        }
        self.await_blocks().await?;
        self.dealt.1 += 1;
        if let Some(outage) = deal(&mut self.outages, OUTAGES, &mut self.rng) {
            self.tell(format_args!("all: {outage:?}"));
            self.outage(outage).await?;
            // Otherwise the victims return into the stall.
            if self.rng.percent(50) {
                self.await_blocks().await?;
            }
        }
        self.heal()?;
        for node in self.localnet.all() {
            await_status(self.localnet, node, "voted again", |it| it.voting && !it.record_lost)
                .await?;
        }
        Ok(())
    }

    fn tell(&self, words: std::fmt::Arguments) {
        let (seconds, height) =
            (self.recorder.now_ms() as f64 / 1e3, *self.recorder.height.borrow());
        progress(format_args!("{seconds:6.1} s, height {height}: {words}"));
    }

    /// Faults last for blocks and not for seconds, so one that halts the chain cannot pass unseen.
    async fn await_blocks(&mut self) -> Result<()> {
        let mut heights = self.recorder.height.subscribe();
        let goal = *heights.borrow() + self.rng.number(2..=self.recorder.genesis.epoch_blocks + 4);
        let reached = timeout(self.localnet.timeout, heights.wait_for(|&height| height >= goal));
        let reached = reached.await.map(drop);
        self.require_no_exits()?;
        reached.with_context(|| format!("the chain never reached height {goal}"))
    }

    fn require_no_exits(&self) -> Result<()> {
        for node in self.localnet.all().into_iter().filter(|node| self.should_run(*node)) {
            let process = self.localnet.process(node);
            ensure!(process.is_running()?, process.exited());
        }
        Ok(())
    }

    fn should_run(&self, node: usize) -> bool {
        self.victims.get(&node).is_none_or(|harm| harm.leaves_a_process())
    }

    fn strike(&mut self, node: usize, harm: Harm) -> Result<()> {
        let (localnet, home) = (self.localnet, self.localnet.home(node));
        let running = match harm {
            Harm::CutOff | Harm::Muted => {
                self.cut(&[]);
                return Ok(());
            }
            Harm::Pause => localnet.pause(&[node])?,
            Harm::Stop => localnet.stop(&[node])?,
            _ => localnet.kill(&[node])?,
        };
        ensure!(running == [node], localnet.process(node).exited());
        match harm {
            Harm::Kill | Harm::Stop => disks::back_up(&home),
            Harm::OldDisk => disks::restore(&home),
            Harm::TornDisk => disks::tear(&home, &mut self.rng),
            Harm::EmptyDisk => disks::wipe(&home),
            Harm::MissingKey => {
                disks::hide_key(&home, &mut self.rng)?;
                self.start(&[node])
            }
            Harm::Pause | Harm::CutOff | Harm::Muted => Ok(()),
        }
    }

    async fn outage(&mut self, outage: Outage) -> Result<()> {
        let (began_ms, mut nodes) =
            (self.recorder.now_ms(), self.rng.shuffled(self.localnet.all()));
        let length = self.rng.millis(200..=4000);
        match outage {
            Outage::KillAll => {
                block_in_place(|| self.localnet.kill(&nodes))?;
                // A paused node is now a killed one.
                let paused = self.victims.values_mut().filter(|harm| **harm == Harm::Pause);
                paused.for_each(|harm| *harm = Harm::Kill);
                nodes.retain(|node| self.should_run(*node));
                sleep(length.min(Duration::from_secs(1))).await;
                block_in_place(|| self.start(&nodes))?;
            }
            Outage::Split => {
                self.cut(&nodes[..nodes.len() / 2]);
                sleep(length).await;
                self.cut(&[]);
            }
        }
        self.recorder.note_since(began_ms, Event::Outage(outage));
        Ok(())
    }

    /// Cuts the victims' wires, and those between `side` and the rest.
    fn cut(&self, side: &[usize]) {
        let is_cut = |(from, to): &(usize, usize)| {
            side.contains(from) != side.contains(to)
                || matches!(self.victims.get(from), Some(Harm::CutOff | Harm::Muted))
                || self.victims.get(to) == Some(&Harm::CutOff)
        };
        let nodes = self.recorder.nodes();
        let directions = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        self.wires.cut(directions.filter(is_cut).collect());
    }

    fn start(&self, nodes: &[usize]) -> Result<()> {
        nodes.iter().for_each(|&node| self.recorder.note(Event::Restarted { node }));
        self.localnet.start(nodes).map(drop)
    }

    fn heal(&mut self) -> Result<()> {
        self.tell(format_args!("healing"));
        for (node, harm) in std::mem::take(&mut self.victims) {
            disks::return_keys(&self.localnet.home(node))?;
            self.localnet.resume(&[node])?;
            if !harm.leaves_a_process() {
                block_in_place(|| self.start(&[node]))?;
            }
            self.recorder.note(Event::Healed { node });
        }
        self.cut(&[]);
        Ok(())
    }
}

fn deal<T, const N: usize>(deck: &mut Vec<T>, kinds: [T; N], rng: &mut SimRng) -> T {
    if deck.is_empty() {
        *deck = rng.shuffled(kinds);
    }
    deck.pop().expect("there is at least one kind")
}
