//! Connects to whichever address of a name answers first, as RFC 8305 describes, and readies a
//! connection for bursts.

mod window;

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

pub use self::window::widen_window;

/// How long an address is tried alone before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

/// Each address has `timeout`, but one that is silent delays the next by only a quarter of a second.
/// If none answers, the error is that of the last to fail.
pub fn connect(
    addresses: impl IntoIterator<Item = SocketAddr>,
    timeout: Duration,
) -> io::Result<TcpStream> {
    let attempt = |address| move || TcpStream::connect_timeout(&address, timeout);
    first_success(addresses.into_iter().map(attempt))
}

fn first_success<T: Send + 'static>(
    attempts: impl Iterator<Item = impl FnOnce() -> io::Result<T> + Send + 'static>,
) -> io::Result<T> {
    let (report, results) = mpsc::channel();
    let mut failure = io::Error::new(ErrorKind::NotFound, "its name has no address");
    for attempt in attempts {
        let report = report.clone();
        // Nobody listens once another attempt has won, and this one's connection is then closed.
        thread::Builder::new()
            .name("dial".to_owned())
            .spawn(move || drop(report.send(attempt())))?;
        match results.recv_timeout(HEAD_START) {
            Ok(Ok(connected)) => return Ok(connected),
            Ok(Err(error)) => failure = error,
            Err(_still_silent) => {}
        }
    }
    drop(report);
    for result in results {
        match result {
            Ok(connected) => return Ok(connected),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// Linux drops further calls unanswered while a listener's queue is full.
    fn silent_listener() -> (TcpListener, Vec<TcpStream>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::listen(&listener, 0).unwrap();
        let address = listener.local_addr().unwrap();
        let call = || TcpStream::connect_timeout(&address, HEAD_START).ok();
        (listener, std::iter::from_fn(call).collect())
    }

    #[test]
    fn a_silent_first_address_is_not_waited_out() {
        let ((silent, _queue), live) =
            (silent_listener(), TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = [&silent, &live].map(|it| it.local_addr().unwrap());
        let (timeout, began) = (Duration::from_secs(100), std::time::Instant::now());
        assert_eq!(connect(addresses, timeout).unwrap().peer_addr().unwrap(), addresses[1]);
        assert!(began.elapsed() < timeout);
    }

    #[test]
    fn a_slow_address_is_still_used_if_the_next_one_fails() {
        let attempt = |is_slow| {
            move || match is_slow {
                true => {
                    thread::sleep(2 * HEAD_START);
                    Ok(())
                }
                false => Err(ErrorKind::ConnectionRefused.into()),
            }
        };
        let outcome = |kinds: &[bool]| {
            first_success(kinds.iter().copied().map(attempt)).map_err(|error| error.kind())
        };
        assert_eq!(outcome(&[true, false]), Ok(()));
        assert_eq!(outcome(&[false, false]), Err(ErrorKind::ConnectionRefused));
        assert_eq!(outcome(&[]), Err(ErrorKind::NotFound));
    }
}
