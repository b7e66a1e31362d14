//! The receive window that a connection begins with (journal/first-seconds.md).

use std::io;
use std::os::fd::AsFd;

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};

/// A lane's batch fits, and so does a round trip of a busy client's payments.
const FIRST_WINDOW_BYTES: usize = 512 << 10;

sockopt_impl!(
    /// How many bytes make a socket readable.
    LowWater,
    SetOnly,
    libc::SOL_SOCKET,
    libc::SO_RCVLOWAT,
    usize
);

/// Lets the peer send a burst at once. Linux begins with a window of 64 KB and widens it as that is used,
/// which takes some round trips, and with very large packets whole seconds.
///
/// It also makes room for a low-water mark, and keeps that room when the mark is taken back. `SO_RCVBUF`
/// would end all later growth, at a size that many kernels cap at 208 KB.
pub fn widen_window(socket: &impl AsFd) -> io::Result<()> {
    if cfg!(target_os = "linux") {
        setsockopt(socket, LowWater, &FIRST_WINDOW_BYTES)?;
        setsockopt(socket, LowWater, &1)?;
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use rustix::net::sockopt::socket_recv_buffer_size;

    use super::*;

    #[test]
    fn a_new_connection_has_room_for_a_burst_and_one_byte_still_wakes_its_reader() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        widen_window(&receiver).unwrap();
        assert!(socket_recv_buffer_size(&receiver).unwrap() >= FIRST_WINDOW_BYTES);
        sender.write_all(&[0]).unwrap();
        let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
        assert_eq!(poll(&mut [PollFd::new(&receiver, PollFlags::IN)], Some(&patience)), Ok(1));
    }
}
