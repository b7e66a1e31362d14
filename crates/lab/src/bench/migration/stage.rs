//! Where the processes of a migration run stand: on loopback, or on machines in regions.

use std::path::{Path, PathBuf};
use std::thread;

use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::Localnet;

use super::topology::{REGIONS, Topology};
use crate::bench::regions::{Carried, Links, Place, Regions, address};

/// Its machines are the validators', then one for each region's client, then the observer's.
pub struct Stage {
    regions: Option<Regions>,
    validators: usize,
}

impl Stage {
    /// Makes this thread the observer. Threads that began earlier cannot reach the validators.
    pub fn set(links: Links, topology: &Topology) -> Result<Self> {
        let nodes = topology.0.iter().map(|part| Place::Node(part.region()));
        let others = (0..REGIONS).map(Place::Client).chain([Place::Observer]);
        let places: Vec<_> = nodes.chain(others).collect();
        let stage = Self { regions: links.emulate(&places)?, validators: topology.0.len() };
        stage.enter(places.len() - 1).map(|()| stage)
    }

    /// Writes the validators' addresses into `dir`, unless they are on loopback.
    pub fn hosts(&self, dir: &Path) -> Result<Option<PathBuf>> {
        let write = |_| {
            let lines = (0..self.validators).map(|index| format!("{}\n", address(index)));
            let path = dir.join("hosts");
            files::replace(&path, lines.collect::<String>().as_bytes()).map(|()| path)
        };
        self.regions.as_ref().map(write).transpose()
    }

    /// Moves this thread to the client's machine of `region`.
    pub fn enter_client(&self, region: usize) -> Result<()> {
        self.enter(self.validators + region)
    }

    /// Starts each validator on its machine, all at once.
    pub fn start(&self, localnet: &Localnet, members: &[usize]) -> Result<()> {
        each(members, |index| {
            self.regions.iter().try_for_each(|regions| regions.power_on(index))?;
            self.enter(index)?;
            localnet.start(&[index]).map(drop)
        })
    }

    /// The validators fall silent and close no connection.
    pub fn cut_power(&self, localnet: &Localnet, members: &[usize]) -> Result<()> {
        localnet.pause(members)?;
        // On loopback a freeze is the nearest thing, though the kernel goes on acknowledging.
        let Some(regions) = &self.regions else { return Ok(()) };
        each(members, |index| {
            regions.power_off(index);
            localnet.kill(&[index]).map(drop)
        })
    }

    pub fn finish(self) -> Result<Option<Carried>> {
        self.regions.map(Regions::finish).transpose()
    }

    fn enter(&self, machine: usize) -> Result<()> {
        self.regions.iter().try_for_each(|regions| regions.enter(machine))
    }
}

/// Runs `step` for each validator on a thread of its own.
fn each(members: &[usize], step: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let step = &step;
    thread::scope(|scope| {
        let threads: Vec<_> = members.iter().map(|&at| scope.spawn(move || step(at))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a step does not panic"))
    })
}
