//! Where the processes of a benchmark run: on loopback, or on machines in regions.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use anyhow::{Context, ensure};
use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::{Builds, Localnet};
use keyturn_node::{Config, Home};
use parking_lot::Mutex;

use super::slow_disk::SlowDisk;
use super::topology::{REGIONS, Topology};
use crate::bench::regions::{Carried, Health, Links, Place, Regions, address};

/// Its machines are the validators', then one for each region's client, then the observer's.
pub struct Testbed {
    regions: Option<Regions>,
    validators: usize,
    /// What each validator is started with, unless that is this build's `keyturn`.
    programs: Mutex<Vec<Option<PathBuf>>>,
    slow_disk: Option<SlowDisk>,
}

impl Testbed {
    /// Makes this thread the observer. Threads that began earlier cannot reach the validators.
    pub fn set(links: Links, topology: &Topology) -> Result<Self> {
        let nodes = topology.0.iter().map(|member| Place::Node(member.region()));
        let others = (0..REGIONS).map(Place::Client).chain([Place::Observer]);
        let places: Vec<_> = nodes.chain(others).collect();
        let validators = topology.0.len();
        let programs = Mutex::new(vec![None; validators]);
        let testbed =
            Self { regions: links.emulate(&places)?, validators, programs, slow_disk: None };
        testbed.enter(places.len() - 1).map(|()| testbed)
    }

    pub fn with_builds(self, builds: &Builds) -> Self {
        let programs = (0..self.validators).map(|index| builds.other(index).map(Path::to_owned));
        Self { programs: Mutex::new(programs.collect()), ..self }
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

    /// Passes `closed` on, unless the nodes' addresses would need TLS for that.
    pub fn may_close(&self, closed: bool) -> Result<bool> {
        anyhow::ensure!(!closed || self.regions.is_none(), "--closed needs the nodes on loopback");
        Ok(closed)
    }

    /// Changes a home's settings. One that stays as it is keeps the text that its build wrote.
    pub fn configure(home: &Home, change: impl FnOnce(&mut Config)) -> Result<()> {
        let (old, mut new) = (home.config()?, home.config()?);
        change(&mut new);
        if new != old {
            home.write_config(&new)?;
        }
        Ok(())
    }

    /// Moves this thread to the client's machine of `region`.
    pub fn enter_client(&self, region: usize) -> Result<()> {
        self.enter(self.validators + region)
    }

    /// As [`Self::enter_client`], for a client that also calls a process on its own machine.
    pub fn enter_bank(&self, region: usize) -> Result<()> {
        self.enter_client(region)?;
        if self.regions.is_some() {
            let up = Command::new("ip").args(["link", "set", "lo", "up"]).status();
            ensure!(up.context("cannot run ip")?.success(), "the machine's loopback stays down");
        }
        Ok(())
    }

    /// Starts each validator on its machine, all at once.
    pub fn start(&self, localnet: &Localnet, members: &[usize]) -> Result<()> {
        each(members, |index| {
            self.regions.iter().try_for_each(|regions| regions.power_on(index))?;
            self.enter(index)?;
            localnet.clone().with_binary(self.program(localnet, index)).start(&[index]).map(drop)
        })
    }

    /// From their next start on, these run this build.
    pub fn upgrade(&self, members: &[usize]) {
        members.iter().for_each(|&index| self.programs.lock()[index] = None);
    }

    /// From their next start on, these have a disk that can be made slow. Its files go into `dir`.
    pub fn mount_slow_disk(
        &mut self,
        dir: &Path,
        localnet: &Localnet,
        members: &[usize],
    ) -> Result<()> {
        let disk = SlowDisk::build(dir)?;
        for &index in members {
            let launcher = disk.launcher(index, &self.program(localnet, index))?;
            self.programs.get_mut()[index] = Some(launcher);
        }
        self.slow_disk = Some(disk);
        Ok(())
    }

    pub fn slow_disk(&self) -> Option<&SlowDisk> {
        self.slow_disk.as_ref()
    }

    pub fn set_health(&self, members: &[usize], health: Health) -> Result<()> {
        let regions = self.regions.as_ref().context("links on loopback cannot be harmed")?;
        members.iter().for_each(|&index| regions.set_health(index, health));
        Ok(())
    }

    pub fn share_line(&self, region: usize, mbit: u32) -> Result<()> {
        self.regions.as_ref().context("loopback has no regions")?.share_line(region, mbit);
        Ok(())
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

    fn program(&self, localnet: &Localnet, index: usize) -> PathBuf {
        self.programs.lock()[index].clone().unwrap_or_else(|| localnet.binary.clone())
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
