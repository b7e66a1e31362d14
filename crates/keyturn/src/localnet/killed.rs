//! A process that runs beside a test network, such as a gateway or a signer.

use std::net::TcpStream;
use std::ops::{Deref, DerefMut};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use rustix::process::{Pid, Signal, kill_process};

use super::process::wait;
use crate::failure::Result;

/// It is killed when this is dropped, so that no failure leaves it behind.
#[derive(Debug)]
pub struct Killed(pub Child);

impl Killed {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        command.spawn().map(Self).with_context(|| format!("cannot run {command:?}"))
    }

    /// Starts a server, and waits until it listens on this loopback port.
    pub fn serving(command: &mut Command, port: u16, patience: Duration) -> Result<Self> {
        let (mut server, name) = (Self::spawn(command)?, format!("the server of port {port}"));
        let (address, ended) = (format!("127.0.0.1:{port}"), || anyhow!("{name} has ended"));
        await_listening(&mut server, (&name, &address), Instant::now() + patience, ended)?;
        Ok(server)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(self), signal)?)
    }
}

/// Waits until the process `name` listens on `address`. If it ends first, this fails with `ended`.
pub(super) fn await_listening(
    child: &mut Child,
    (name, address): (&str, &str),
    deadline: Instant,
    ended: impl Fn() -> anyhow::Error,
) -> Result<()> {
    wait(name, "start", deadline, || match child.try_wait()? {
        Some(_) => Err(ended()),
        None => Ok(TcpStream::connect(address).is_ok()),
    })
}

impl Deref for Killed {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for Killed {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for Killed {
    fn drop(&mut self) {
        // It may have ended already.
        drop(self.kill().and_then(|()| self.wait()));
    }
}
