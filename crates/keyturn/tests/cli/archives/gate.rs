//! A proxy on loopback between nodes and their store, which can fail as a store does.

use std::collections::BTreeSet;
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
    /// It throttles the requests that start so.
    Throttling(&'static str),
    /// It passes the requests that it has hung at before. At a new one it starts `Hanging`.
    Repeating {
        /// The requests that start so get no answer, and hold up no other.
        holds: Option<&'static str>,
    },
    /// It passes a few bytes of each request, and no more.
    Hanging,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    pub method: String,
    pub path: String,
    /// Whether a write to that path has been passed before.
    pub is_written: bool,
}

struct State {
    mode: Mode,
    written: BTreeSet<String>,
    hung: Vec<Request>,
}

impl State {
    /// Takes in the first bytes of a request.
    fn note(&mut self, head: &[u8]) {
        let head = String::from_utf8_lossy(head);
        let mut words = head.split(' ').map(str::to_owned);
        let (method, path) = (words.next().unwrap(), words.next().unwrap());
        // A node draws another mark in each life, until it has left one.
        let path = path.split_inclusive("/nodes/").next().unwrap().to_owned();
        let request = Request { is_written: self.written.contains(&path), method, path };
        if !self.hung.contains(&request) {
            self.mode = Mode::Hanging;
            self.hung.push(request);
        } else if request.method == "PUT" {
            self.written.insert(request.path);
        }
    }
}

pub struct Gate {
    pub port: u16,
    state: Arc<Mutex<State>>,
}

impl Gate {
    pub fn before(store_port: u16) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state = State { mode: Mode::Open, written: BTreeSet::new(), hung: Vec::new() };
        let gate =
            Self { port: listener.local_addr().unwrap().port(), state: Mutex::new(state).into() };
        let state = gate.state.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let state = state.clone();
                thread::spawn(move || {
                    let _ = pass(&client, store_port, &state);
                    client.shutdown(Shutdown::Both)
                });
            }
        });
        gate
    }

    pub fn set(&self, mode: Mode) {
        self.state.lock().unwrap().mode = mode;
    }

    pub fn mode(&self) -> Mode {
        self.state.lock().unwrap().mode
    }

    /// Whether it has ever started to hang at such a request.
    pub fn has_hung(&self, is_it: impl Fn(&Request) -> bool) -> bool {
        self.state.lock().unwrap().hung.iter().any(is_it)
    }
}

fn pass(mut client: &TcpStream, store_port: u16, state: &Mutex<State>) -> io::Result<()> {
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
            let mut state = state.lock().unwrap();
            match state.mode {
                Mode::Repeating { holds: Some(start) } if bytes.starts_with(start.as_bytes()) => {
                    Mode::Hanging
                }
                Mode::Repeating { .. } if is_request => {
                    state.note(bytes);
                    state.mode
                }
                mode => mode,
            }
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
            Mode::Throttling(start) if bytes.starts_with(start.as_bytes()) => {
                write!(
                    client,
                    "HTTP/1.1 503 No\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                )?;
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
