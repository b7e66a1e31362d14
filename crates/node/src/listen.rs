//! Opens the ports of a node or a signer.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

/// A process that was just killed may take a moment to let go of its ports.
const PORT_PATIENCE: Duration = Duration::from_secs(1);
/// A tunnel's address, or a floating one, may come well after the machine has started.
const ADDRESS_PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(20);

/// Listens on the first of `addresses` that this machine has, and waits for a while if it has none.
pub fn listen(addresses: &[SocketAddr]) -> io::Result<TcpListener> {
    let (started, mut has_warned) = (Instant::now(), false);
    loop {
        let mut error = io::Error::new(ErrorKind::InvalidInput, "its name has no address");
        for &address in addresses {
            match bind(address) {
                Ok(listener) => return Ok(listener),
                Err(_) if error.kind() == ErrorKind::AddrInUse => {}
                Err(next) => error = next,
            }
        }
        match error.kind() {
            ErrorKind::AddrInUse if started.elapsed() < PORT_PATIENCE => {}
            ErrorKind::AddrNotAvailable if started.elapsed() < ADDRESS_PATIENCE => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "waiting until this machine has the address {}",
                        addresses[0].ip()
                    );
                }
            }
            _ => return Err(error),
        }
        thread::sleep(PAUSE);
    }
}

/// The backlog has room for a whole committee that dials at once.
fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(2048)?;
    Ok(socket.into())
}
