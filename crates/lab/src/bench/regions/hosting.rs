//! Hosts another program, which starts its own processes on emulated machines.
//!
//! The program runs on one more machine, next to all. Its standard input is a socket, on which it
//! sends one [`Request`] a line in JSON, and gets one line of JSON for each.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, ensure};
use keyturn::failure::Result;
use keyturn::output::Report;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Links, Place, Regions, address};
use crate::bench::migration::topology::REGIONS;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The number of machines. They take turns at the regions
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    count: u16,
    #[command(flatten)]
    links: Links,
    /// The program and its arguments
    #[arg(required = true, last = true)]
    program: Vec<OsString>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    /// Gives the address of each machine, and last the program's own.
    Addresses,
    /// Gives the file of the machine's network namespace, which holds until its power goes off.
    PowerOn(usize),
    PowerOff(usize),
    /// From now on, exactly these pairs of a sender and a receiver lose all their packets.
    Block(HashSet<(usize, usize)>),
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let count = usize::from(self.count);
        let nodes = (0..count).map(|index| Place::Node(index % REGIONS));
        let places: Vec<_> = nodes.chain([Place::Observer]).collect();
        let links = Links { round_trip_ms: self.links.round_trip_ms.or(Some(0)), ..self.links };
        let regions = Arc::new(links.emulate(&places)?.expect("it has a round trip"));
        regions.enter(count)?;

        let (ours, theirs) = UnixStream::pair()?;
        let mut program = Command::new(&self.program[0]);
        program.args(&self.program[1..]).stdin(OwnedFd::from(theirs));
        let mut program = program.spawn().with_context(|| format!("cannot run {program:?}"))?;
        // The machines outlast the socket, which the program may close or pass on to others.
        let served = Arc::clone(&regions);
        thread::spawn(move || serve(&served, count, &ours));
        let status = program.wait()?;
        let text = format!("The program on the machines ended with {status}");
        Ok(Report::new(&json!({"status": status.code()}), text).ok_if(status.success()))
    }
}

fn serve(regions: &Regions, count: usize, mut socket: &UnixStream) -> std::io::Result<()> {
    for line in BufReader::new(socket).lines() {
        let reply = match obey(regions, count, &line?) {
            Ok(value) => json!({"ok": value}),
            Err(error) => json!({"error": format!("{error:#}")}),
        };
        socket.write_all(format!("{reply}\n").as_bytes())?;
    }
    Ok(())
}

fn obey(regions: &Regions, count: usize, line: &str) -> Result<Value> {
    let request = serde_json::from_str(line)?;
    if let Request::PowerOn(index) | Request::PowerOff(index) = request {
        ensure!(index < count, "there is no machine {index}");
    }
    match request {
        Request::Addresses => return Ok(json!(Vec::from_iter((0..=count).map(address)))),
        Request::PowerOn(index) => {
            regions.power_on(index)?;
            return Ok(json!(regions.namespace_file(index)?));
        }
        Request::PowerOff(index) => regions.power_off(index),
        Request::Block(pairs) => regions.relay.wire().block(pairs),
    }
    Ok(Value::Null)
}
