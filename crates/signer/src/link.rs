//! The link to a signer: TLS with a post-quantum key exchange, on which each end proves a shared
//! secret by a MAC of the session's exporter. Requests and replies then alternate.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::DerefMut;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{ValidatorId, decode, encode};
use keyturn_consensus::SeatIds;
use keyturn_crypto::{Hash, PublicKey, Scheme, Seed};
use keyturn_tls::Tls;
use rustls::{ConnectionCommon, SideData, StreamOwned};
use zeroize::Zeroizing;

use crate::{Claim, Credential, Guarded, Role};

/// That of release 0.4 and later.
const PROTOCOL: &[u8] = b"keyturn-signer/3";
/// The longest statement is an answer that shows a peer of release 0.2 all its votes of a long stall.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// Drawn by a node's process at its start.
pub type ProcessId = [u8; 16];
/// Where validators can be reached, as a node has learned it. A standby is told few addresses by its
/// peers, so the signer hands those of one node on to the next.
pub type Addresses = Vec<(ValidatorId, String)>;

/// The numbers that are left out were those of releases before 0.3.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Request {
    List = 1,
    /// `message` is a statement as it is signed. `keys` are fingerprints, in order of scheme.
    Sign {
        keys: Vec<Hash>,
        message: Vec<u8>,
    } = 2,
    Import(Scheme, Seed) = 4,
    Erase(Hash) = 5,
    /// Asks to be, or to stay, the one node that is served.
    Claim {
        network: Hash,
        validator: ValidatorId,
        process: ProcessId,
        claim: Claim,
        addresses: Addresses,
    } = 6,
    /// Also asks which keys would be missing after the signer's restart.
    ListWithLost = 7,
    /// As `Sign`, with the fields behind a digest, or a vote's warrant.
    SignShown {
        keys: Vec<Hash>,
        message: Vec<u8>,
        grounds: Vec<u8>,
    } = 8,
    /// Makes a key, whose file gets at least this number.
    GenerateFrom(Scheme, u32) = 9,
    /// The seat is here, so the keys with these fingerprints are not at work elsewhere.
    VouchFor(Vec<Hash>) = 10,
    /// As `Import`, for a scheme whose seed has another length.
    ImportLong(Scheme, Vec<u8>) = 11,
}

/// What a node must know of its signer's keys, by their fingerprints.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// The signer's restart would lose these.
    pub lost: Vec<Hash>,
    /// These may have signed elsewhere.
    pub strange: Vec<Hash>,
}

/// These bytes mean nothing any more, but release 0.4 expects them.
pub const KEPT_PADDING: [u8; 5] = [1, 0, 0, 0, 0];

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// This run of the signer gave the process the guard's votes at its start, and has served no other
    /// since. `keys` changes with the lists of keys and of lost keys.
    Kept {
        padding: [u8; 5],
        keys: Hash,
    },
    /// Another node is served.
    Busy,
    Keys(Vec<Listed>),
    Signed(Vec<u8>),
    Added(Listed),
    Erased,
    Refused(String),
    /// The process is served from now on, and must take the guard's votes.
    Taken {
        guarded: Guarded,
        keys: Hash,
        addresses: Addresses,
    },
    /// The lost ones are given by their fingerprints.
    KeysWithLost(Vec<Listed>, Doubts),
    /// Takes the place of `Erased` if the key's file has another name.
    ErasedOneName,
    Noted,
    TakenWithIds {
        guarded: Guarded,
        ids: SeatIds,
        keys: Hash,
        addresses: Addresses,
    },
}

impl Reply {
    pub fn with_ids(self) -> Self {
        match self {
            Self::Taken { mut guarded, keys, addresses } => match guarded.ids.take() {
                Some(ids) => Self::TakenWithIds { guarded, ids, keys, addresses },
                None => Self::Taken { guarded, keys, addresses },
            },
            other => other,
        }
    }
}

/// In the name of a key whose file is a symbolic link, this comes before the target.
pub const LINK_TO: &str = " -> ";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    /// Where the signer keeps it.
    pub name: String,
    pub number: u32,
    pub key: PublicKey,
}

pub fn tls() -> Result<Tls> {
    Ok(Tls::new(vec![PROTOCOL.to_vec()])?)
}

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// An authenticated connection.
pub struct Link {
    stream: Box<dyn Stream>,
    /// The stream's, to set its timeout.
    socket: TcpStream,
}

impl Link {
    /// Every later read and write also fails after `timeout`.
    pub fn dial(credential: &Credential, timeout: Duration) -> Result<Self> {
        let socket = keyturn_dial::connect(credential.address.to_socket_addrs()?, timeout)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let (mut link, exporter) = Self::handshake(tls()?.dial()?, socket)?;
        link.stream.write_all(proof(credential, "client", &exporter).as_ref())?;
        link.stream.flush()?;
        let answer = link.read_proof().context("it does not accept this credential")?;
        let is_genuine =
            verify_slices_are_equal(&answer, proof(credential, "signer", &exporter).as_ref());
        ensure!(is_genuine.is_ok(), "it is not the signer that made this credential");
        Ok(link)
    }

    /// Gives the role of the one of `credentials` that the far end proves.
    pub fn accept(
        tls: &Tls,
        socket: TcpStream,
        credentials: &[Credential],
    ) -> Result<(Self, Role)> {
        let (mut link, exporter) = Self::handshake(tls.accept()?, socket)?;
        let offered = link.read_proof()?;
        let is_proved = |credential: &&Credential| {
            verify_slices_are_equal(&offered, proof(credential, "client", &exporter).as_ref())
                .is_ok()
        };
        let credential = credentials.iter().find(is_proved).context("it proved no credential")?;
        link.stream.write_all(proof(credential, "signer", &exporter).as_ref())?;
        link.stream.flush()?;
        Ok((link, credential.role))
    }

    fn handshake<C, S>(mut connection: C, mut socket: TcpStream) -> Result<(Self, [u8; 32])>
    where
        C: DerefMut<Target = ConnectionCommon<S>> + Send + 'static,
        S: SideData + 'static,
    {
        socket.set_nodelay(true)?;
        while connection.is_handshaking() {
            connection.complete_io(&mut socket).map_err(in_words)?;
        }
        let exporter =
            connection.export_keying_material([0; 32], b"EXPORTER-keyturn-signer", None)?;
        let stream = Box::new(StreamOwned::new(connection, socket.try_clone()?));
        Ok((Self { stream, socket }, exporter))
    }

    /// Sends `request`, and waits up to `timeout` for the reply.
    pub fn ask(&mut self, request: &Request, timeout: Duration) -> Result<Reply> {
        self.socket.set_read_timeout(Some(timeout))?;
        self.send(request)?;
        self.receive()
    }

    fn read_proof(&mut self) -> Result<[u8; 32]> {
        let mut proof = [0; 32];
        self.fill(&mut proof).map(|()| proof)
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<()> {
        self.stream.read_exact(bytes).map_err(in_words)
    }

    pub fn send(&mut self, value: &impl BorshSerialize) -> Result<()> {
        let bytes = Zeroizing::new(encode(value));
        self.stream.write_all(&Zeroizing::new(encode(&*bytes)))?;
        Ok(self.stream.flush()?)
    }

    pub fn receive<T: BorshDeserialize>(&mut self) -> Result<T> {
        let mut length = [0; 4];
        self.fill(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= MAX_FRAME_BYTES, "a message of {length} bytes is too long");
        let mut bytes = Zeroizing::new(vec![0; length]);
        self.fill(&mut bytes)?;
        Ok(decode(&bytes)?)
    }
}

/// A node's status shows only this cause.
fn in_words(error: io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::UnexpectedEof => anyhow!("the connection has closed"),
        ErrorKind::WouldBlock => anyhow!("it has been silent for too long"),
        _ => error.into(),
    }
}

/// It is worth nothing on another session, nor sent back.
fn proof(credential: &Credential, side: &str, exporter: &[u8; 32]) -> hmac::Tag {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &credential.secret);
    hmac::sign(&key, &encode(&(side, credential.role, exporter)))
}
