//! A proxy on loopback between nodes and their store, which can fail as a store does.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Open,
    /// It closes every connection.
    Away,
    /// Each request waits this long.
    Slow(Duration),
    /// It answers writes with this status and code.
    Refusing(u16, &'static str),
    /// It passes so many more requests. Of the later ones it passes a few bytes, and then hangs.
    Counting(u32),
    Hanging,
}

pub struct Gate {
    pub port: u16,
    mode: Arc<Mutex<Mode>>,
}

impl Gate {
    pub fn before(store_port: u16) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let gate = Self {
            port: listener.local_addr().unwrap().port(),
            mode: Mutex::new(Mode::Open).into(),
        };
        let mode = gate.mode.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let mode = mode.clone();
                thread::spawn(move || {
                    let _ = pass(&client, store_port, &mode);
                    client.shutdown(Shutdown::Both)
                });
            }
        });
        gate
    }

    pub fn set(&self, mode: Mode) {
        *self.mode.lock().unwrap() = mode;
    }

    pub fn mode(&self) -> Mode {
        *self.mode.lock().unwrap()
    }
}

fn pass(mut client: &TcpStream, store_port: u16, mode: &Mutex<Mode>) -> io::Result<()> {
    let mut store = TcpStream::connect(("127.0.0.1", store_port))?;
    store.set_nodelay(true).and(client.set_nodelay(true))?;
    let (mut answers, mut back) = (store.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut answers, &mut back).and(back.shutdown(Shutdown::Both)));
    let mut buffer = vec![0; 1 << 16];
    while let len @ 1.. = client.read(&mut buffer)? {
        let bytes = &buffer[..len];
        let is_request =
            ["GET /", "PUT /", "HEAD /"].iter().any(|it| bytes.starts_with(it.as_bytes()));
        let now = {
            let mut mode = mode.lock().unwrap();
            if let (Mode::Counting(left), true) = (*mode, is_request) {
                *mode = left.checked_sub(1).map_or(Mode::Hanging, Mode::Counting);
            }
            *mode
        };
        match now {
            Mode::Away => break,
            Mode::Slow(delay) if is_request => thread::sleep(delay),
            Mode::Refusing(status, code) if bytes.starts_with(b"PUT /") => {
                // As S3 does, it quotes the request.
                let quoted = String::from_utf8_lossy(&bytes[..len.min(600)]);
                let body = format!("<Error><Code>{code}</Code>{quoted}</Error>");
                let head = format!("connection: close\r\ncontent-length: {}", body.len());
                write!(client, "HTTP/1.1 {status} No\r\n{head}\r\n\r\n{body}")?;
                io::copy(&mut client, &mut io::sink())?;
                break;
            }
            Mode::Hanging => {
                store.write_all(&bytes[..len - 1])?;
                io::copy(&mut client, &mut io::sink())?;
                break;
            }
            _ => {}
        }
        store.write_all(bytes)?;
    }
    store.shutdown(Shutdown::Both)
}
