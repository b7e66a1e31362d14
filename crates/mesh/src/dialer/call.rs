//! One dial of a peer, which takes whichever of its addresses answers first, as RFC 8305 describes.
//! `keyturn-dial` does so with threads, for callers that can block. The mesh's one thread cannot.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::limits::{CONNECT_TICKS, HEAD_START_TICKS, SOCKETS_A_DIAL};

pub struct Call {
    untried: VecDeque<SocketAddr>,
    /// The oldest comes first.
    sockets: Vec<TcpStream>,
    ticks: u32,
    last_error: Option<io::Error>,
}

impl Call {
    pub fn new(addresses: VecDeque<SocketAddr>) -> Self {
        Self { untried: addresses, sockets: Vec::new(), ticks: 0, last_error: None }
    }

    /// Tries the next address if that is due. An error ends the call.
    pub fn tick(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        if self.ticks > CONNECT_TICKS {
            return Err(ErrorKind::TimedOut.into());
        }
        if self.sockets.is_empty() || self.ticks.is_multiple_of(HEAD_START_TICKS) {
            self.try_next(registry, token);
        }
        self.ticks += 1;
        self.require_hope()
    }

    /// The socket that has connected, if one has. An error ends the call.
    pub fn connected(&mut self) -> io::Result<Option<(TcpStream, SocketAddr)>> {
        for socket in std::mem::take(&mut self.sockets) {
            match (socket.take_error(), socket.peer_addr()) {
                (Ok(Some(error)) | Err(error), _) => self.last_error = Some(error),
                (Ok(None), Ok(remote)) => return Ok(Some((socket, remote))),
                (Ok(None), Err(_not_yet)) => self.sockets.push(socket),
            }
        }
        self.require_hope().map(|()| None)
    }

    fn try_next(&mut self, registry: &Registry, token: Token) {
        while let Some(address) = self.untried.pop_front() {
            // The oldest keeps its whole time. Dials begin at each address in turn, so a slow one gets that too.
            self.sockets.truncate(SOCKETS_A_DIAL - 1);
            let started = TcpStream::connect(address).and_then(|mut socket| {
                registry.register(&mut socket, token, Interest::WRITABLE).map(|()| socket)
            });
            match started {
                Ok(socket) => return self.sockets.push(socket),
                Err(error) => self.last_error = Some(error),
            }
        }
    }

    fn require_hope(&mut self) -> io::Result<()> {
        let is_over = self.sockets.is_empty() && self.untried.is_empty();
        self.last_error.take_if(|_| is_over).map_or(Ok(()), Err)
    }
}
