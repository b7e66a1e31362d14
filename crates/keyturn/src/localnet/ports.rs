//! Choosing loopback ports for nodes that have not started yet.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{LazyLock, Mutex};

use anyhow::{Context, bail};
use socket2::{Domain, Socket, Type};

use crate::failure::Result;

/// Below the ephemeral range, so no outgoing connection can take a port while its node is down.
const PORTS: Range<u16> = 10_000..32_768;
/// Processes reserve ports in stretches of this many.
const STRETCH: u16 = 32;

/// The first of `count` free loopback ports in a row. Other callers, in any process, avoid them
/// while this process runs, and for at least a minute.
pub fn free_ports(count: u16) -> Result<u16> {
    // A node may be down for longer than a claim lasts, so one process hands ports out in turn.
    static NEXT: LazyLock<AtomicU32> = LazyLock::new(|| u32::from(rand::random::<u16>()).into());
    let next =
        || NEXT.fetch_add(count.into(), Ordering::Relaxed) % u32::from(PORTS.end - PORTS.start);
    // Claimed ports cluster, so go round the whole range. More tries find gaps for a large count.
    let tries = PORTS.len() / usize::from(count) + 200;
    let bases = (0..tries).map(|_| PORTS.start + next() as u16);
    for base in bases.filter(|base| base + count <= PORTS.end) {
        match claim_all(base..base + count) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            claimed => return claimed.map(|()| base).context("cannot try a loopback port"),
        }
    }
    bail!("found no {count} free ports in a row; give --base-port")
}

/// It looks first, so that a row which is partly taken uses up no ports.
fn claim_all(mut ports: Range<u16>) -> io::Result<()> {
    ports.clone().try_for_each(|port| bind(port).map(drop))?;
    (ports.start / STRETCH..ports.end.div_ceil(STRETCH)).try_for_each(reserve)?;
    ports.try_for_each(claim)
}

/// Keeps other processes out of a stretch of ports until this one ends, however long its nodes are down.
fn reserve(stretch: u16) -> io::Result<()> {
    static HELD: Mutex<BTreeMap<u16, UnixDatagram>> = Mutex::new(BTreeMap::new());
    if let Entry::Vacant(place) = HELD.lock().expect("no holder panics").entry(stretch) {
        let name = net::SocketAddr::from_abstract_name(format!("keyturn-ports-{stretch}"))?;
        place.insert(UnixDatagram::bind_addr(&name)?);
    }
    Ok(())
}

/// Leaves a closed connection on `port`, in `TIME_WAIT`. That refuses the next claim, which binds
/// without `SO_REUSEADDR`, but not a node, which binds with it.
fn claim(port: u16) -> io::Result<()> {
    let listener = bind(port)?;
    // Linux lets the node bind only if the closed connection had the option too.
    listener.set_reuse_address(true)?;
    listener.listen(1)?;
    let _caller = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
    // The side that closes first is the one that waits.
    listener.accept().map(drop)
}

fn bind(port: u16) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_chosen_port_is_refused_to_the_next_chooser_but_not_to_a_server() {
        let base = free_ports(3).unwrap();
        for port in base..base + 3 {
            assert_eq!(claim(port).unwrap_err().kind(), io::ErrorKind::AddrInUse);
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        }
    }

    #[test]
    fn the_search_gets_past_a_long_row_of_claimed_ports() {
        let next = free_ports(1).unwrap() + 1;
        // One that is refused is taken already, which serves as well.
        (next..PORTS.end.min(next + 500)).for_each(|port| drop(claim(port)));
        free_ports(1).unwrap();
    }
}
