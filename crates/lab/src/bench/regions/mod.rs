//! Machines in several regions, emulated on this one: a network namespace each, and a relay that
//! delays their packets and holds their links to a rate.

pub mod hosting;
mod machine;
mod relay;
mod wire;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use keyturn::failure::Result;

use self::machine::Machine;
pub use self::machine::address;
pub use self::relay::Carried;
use self::relay::Relay;
use self::wire::{Conditions, Wire};
pub use self::wire::{Health, Place};

const USUAL_ROUND_TRIP_MS: u64 = 80;

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Links {
    /// Emulate four regions with this round trip between any two. Needs root [default: loopback]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(..=2000))]
    round_trip_ms: Option<u64>,
    /// The rate of each validator's link, each way
    #[arg(long, value_name = "M", default_value_t = 1000, requires = "round_trip_ms")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    mbit: u32,
    /// The largest packet
    #[arg(long, value_name = "BYTES", default_value_t = 1500, requires = "round_trip_ms")]
    #[arg(value_parser = clap::value_parser!(u16).range(576..=65000))]
    mtu: u16,
    /// A link drops the packets that would wait longer than this
    #[arg(long, value_name = "MS", default_value_t = 200, requires = "round_trip_ms")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10_000))]
    queue_ms: u64,
    /// Tell the validators the rate of their links, as `uplink_mbit_s`
    #[arg(long, requires = "round_trip_ms")]
    paced: bool,
}

/// Machines are known by their indexes in the list of places.
pub struct Regions {
    relay: Relay,
    mtu: u16,
}

impl Links {
    /// Emulates regions, with the usual round trip if none was given.
    pub fn in_regions(self) -> Self {
        Self { round_trip_ms: self.round_trip_ms.or(Some(USUAL_ROUND_TRIP_MS)), ..self }
    }

    pub fn uplink_mbit_s(self) -> Option<NonZeroU32> {
        NonZeroU32::new(self.mbit).filter(|_| self.paced)
    }

    /// Boots a machine at each place, unless the run is on loopback.
    pub fn emulate(self, places: &[Place]) -> Result<Option<Regions>> {
        let Self { round_trip_ms: Some(round_trip_ms), mbit, mtu, queue_ms, .. } = self else {
            return Ok(None);
        };
        let machines = (0..places.len()).map(|index| Machine::boot(index, mtu));
        let machines = machines.collect::<Result<_>>()?;
        let [round_trip, queue] = [round_trip_ms, queue_ms].map(Duration::from_millis);
        let conditions = Conditions { delay: round_trip / 2, mbit, queue };
        let wire = Wire::new(conditions, places, Instant::now());
        Ok(Some(Regions { relay: Relay::start(wire, machines), mtu }))
    }
}

impl Regions {
    /// Moves this thread to a machine, with the threads and processes that it starts from now on.
    pub fn enter(&self, index: usize) -> Result<()> {
        self.relay.machine(index).read().as_ref().context("its power is off")?.enter()
    }

    /// The file by which another process enters a machine.
    fn namespace_file(&self, index: usize) -> Result<PathBuf> {
        Ok(self.relay.machine(index).read().as_ref().context("its power is off")?.namespace_file())
    }

    /// No packet leaves or reaches the machine any more, not even its kernel's.
    pub fn power_off(&self, index: usize) {
        // Removing a device is slow, so it happens after the relay has the lock back.
        let machine = self.relay.machine(index).write().take();
        drop(machine);
    }

    /// If the machine is off, it comes back with its address and none of its connections.
    pub fn power_on(&self, index: usize) -> Result<()> {
        if self.relay.machine(index).read().is_none() {
            let machine = Machine::boot(index, self.mtu)?;
            *self.relay.machine(index).write() = Some(machine);
        }
        Ok(())
    }

    pub fn set_health(&self, index: usize, health: Health) {
        self.relay.wire().set_health(index, health);
    }

    pub fn share_line(&self, region: usize, mbit: u32) {
        self.relay.wire().share_line(region, mbit, Instant::now());
    }

    pub fn finish(self) -> Result<Carried> {
        self.relay.finish()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use keyturn::failure::code_of;

    use super::*;

    #[test]
    fn root_gets_a_far_machine_that_dies_silently_and_others_get_an_error() {
        let links =
            Links { round_trip_ms: Some(80), mbit: 1000, mtu: 1500, queue_ms: 200, paced: false };
        let regions = match links.emulate(&[Place::Node(0), Place::Client(1)]) {
            Err(error) => return assert_eq!(code_of(&error), "not_root", "{error:#}"),
            Ok(regions) => regions.unwrap(),
        };
        regions.enter(0).unwrap();
        let listener = TcpListener::bind((address(0), 7600)).unwrap();
        regions.enter(1).unwrap();
        let start = Instant::now();
        let mut client = TcpStream::connect((address(0), 7600)).unwrap();
        assert!(start.elapsed() >= Duration::from_millis(80));

        let server = listener.accept().unwrap();
        regions.power_off(0);
        drop((server, listener));
        regions.power_on(0).unwrap();
        client.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        client.write_all(b"still there?").unwrap();
        client.set_read_timeout(None).unwrap();
        assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}
