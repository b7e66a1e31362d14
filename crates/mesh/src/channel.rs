//! One socket with its TLS session: frames in and frames out, never blocking.

use std::io::{self, BufRead, ErrorKind, Read};
use std::net::IpAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::Connection;

use super::fault::Fault;
use super::frame::{Deframer, Incoming};
use super::outbox::Outbox;

pub struct Channel {
    socket: TcpStream,
    pub tls: Connection,
    pub deframer: Deframer,
    pub outbox: Outbox,
    // Readiness is reported by edges, so it is remembered until a call uses it up.
    pub readable: bool,
    writable: bool,
    hung_up: bool,
    traffic: Traffic,
}

/// Whether any bytes have moved, each way.
#[derive(Default, Clone, Copy)]
pub struct Traffic {
    pub has_read: bool,
    pub has_written: bool,
}

impl Channel {
    pub fn new(socket: TcpStream, tls: Connection) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        keyturn_dial::widen_window(&socket)?;
        // What the kernel has queued, no vote can overtake.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(super::limits::UNSENT_BYTES)?;
        let (deframer, outbox, traffic) = Default::default();
        Ok(Self {
            socket,
            tls,
            deframer,
            outbox,
            traffic,
            readable: false,
            writable: true,
            hung_up: false,
        })
    }

    /// Has it wait for its socket to connect.
    pub fn await_connection(&mut self) {
        self.writable = false;
    }

    /// Takes it out of one thread's poll, for another to [enter](Self::enter) it.
    pub fn leave(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    pub fn enter(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// After a failed write. What has come can still be read, up to the end of the stream.
    pub fn give_up_writing(&mut self) {
        (self.writable, self.readable, self.hung_up) = (false, true, true);
    }

    /// This machine's address, as the link uses it.
    pub fn local_ip(&self) -> Option<IpAddr> {
        Some(self.socket.local_addr().ok()?.ip().to_canonical())
    }

    pub fn note(&mut self, event: &mio::event::Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    /// Whether the peer has closed its end. What it sent before may be unread.
    pub fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    /// Reads the socket once, and returns the number of bytes.
    pub fn read(&mut self, scratch: &mut [u8], into: &mut Vec<Incoming>) -> Result<usize, Fault> {
        let count = match self.socket.read(scratch) {
            Ok(0) => return Err(Fault::Closed),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(0),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket, so no second call is needed to learn that.
        self.readable = count == scratch.len() || (self.hung_up && count > 0);
        self.traffic.has_read |= count > 0;
        self.delay_acknowledgements();
        let mut ciphertext = &scratch[..count];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(Fault::Closed);
            }
            let mut unread = self.tls.process_new_packets()?.plaintext_bytes_to_read();
            while unread > 0 {
                let mut reader = self.tls.reader();
                let plaintext = reader.fill_buf()?;
                let length = plaintext.len();
                self.deframer.feed(plaintext, into)?;
                reader.consume(length);
                unread -= length;
            }
        }
        Ok(count)
    }

    /// That since the last call.
    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.traffic)
    }

    /// The memory that only this link holds. Broadcasts are shared, and so not counted.
    pub fn held_bytes(&self) -> usize {
        self.deframer.unfinished_bytes() + self.outbox.bulk_bytes()
    }

    pub fn is_flushed(&self) -> bool {
        !self.tls.wants_write() && self.outbox.is_empty()
    }

    pub fn can_write(&self) -> bool {
        self.writable && !self.is_flushed()
    }

    /// Writes until it has passed `room`, and returns the number of bytes.
    pub fn write(&mut self, room: usize) -> io::Result<usize> {
        let mut total = 0;
        while self.can_write() {
            if !self.tls.wants_write() {
                if total >= room {
                    break;
                }
                self.outbox.write_next(&mut self.tls.writer(), room - total)?;
            }
            match self.tls.write_tls(&mut self.socket) {
                Ok(count) => total += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.traffic.has_written |= total > 0;
        self.delay_acknowledgements();
        Ok(total)
    }

    /// Lets the acknowledgement of a peer's vote ride on this node's next message, which saves a
    /// tenth of all packets (journal/whole-machine.md). Linux forgets the wish whenever a link idles.
    fn delay_acknowledgements(&self) {
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&self.socket).set_tcp_quickack(false);
    }
}
