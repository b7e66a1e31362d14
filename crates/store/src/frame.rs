//! The bytes that every file shares: a preamble, and then checksummed frames.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::os::unix::fs::FileExt;
use keyturn_chain::{FORMAT_VERSION, Rejection, encode};
use keyturn_crypto::Hash;

use crate::rereading::patiently;

const MAGIC: [u8; 8] = *b"keyturn\n";

/// The error for bytes that are not what was written, or not what this build writes.
pub(crate) fn damaged(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{}: {cause}", path.display()))
}

/// Whether a read of something that was written failed because it is no longer there.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

pub(crate) trait ReadStored {
    /// Fills `bytes`. A read that keeps failing counts as damage, which is how a bad sector shows, and any
    /// rot on a file system with checksums.
    fn read_stored(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
}

impl ReadStored for fs_err::File {
    fn read_stored(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match patiently(self.path(), || self.read_exact_at(bytes, offset)) {
            Err(error) if !is_damage(&error) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, error))
            }
            read => read,
        }
    }
}

/// How many pieces of history or state this process has found damaged on its disk.
pub static DAMAGE_FOUND: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_damage() {
    DAMAGE_FOUND.fetch_add(1, Ordering::Relaxed);
}

fn with_checksum(mut bytes: Vec<u8>, seed: u32) -> Vec<u8> {
    bytes.extend(checksum(seed, &bytes).to_le_bytes());
    bytes
}

fn decode_checksummed<T: BorshDeserialize>(bytes: &[u8], seed: u32) -> Option<T> {
    let (fields, sum) = bytes.split_last_chunk()?;
    (checksum(seed, fields).to_le_bytes() == *sum).then(|| borsh::from_slice(fields).ok())?
}

fn checksum(seed: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(bytes);
    hasher.finalize()
}

/// What a file holds, in four letters.
pub type Kind = [u8; 4];

/// The first bytes of a file. Every later version keeps this layout, so that each can name another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    magic: [u8; 8],
    kind: Kind,
    version: u16,
    /// The genesis hash, or in the signing record random bytes.
    pub owner: Hash,
}

impl Preamble {
    pub const BYTES: usize = 50;

    pub fn new(kind: Kind, owner: Hash) -> Self {
        Self { magic: MAGIC, kind, version: FORMAT_VERSION, owner }
    }

    /// The same, in a format version that older releases refuse.
    pub fn of_version(self, version: u16) -> Self {
        Self { version, ..self }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        with_checksum(encode(&self), 0)
    }

    /// The bytes at the place of a file's preamble.
    pub(crate) fn bytes_of(path: &Path) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let mut start = io::Read::take(fs_err::File::open(path)?, Self::BYTES as u64);
        io::Read::read_to_end(&mut start, &mut bytes).map(|_| bytes)
    }

    pub(crate) fn intact(bytes: &[u8]) -> Option<Self> {
        decode_checksummed::<Self>(bytes.get(..Self::BYTES)?, 0).filter(|it| it.magic == MAGIC)
    }

    /// Reads the start of a file. Damage gives `None`, and an unknown version an error.
    pub fn parse(path: &Path, kind: Kind, bytes: &[u8]) -> io::Result<Option<Self>> {
        match Self::intact(bytes) {
            Some(Self { version, .. }) if version != FORMAT_VERSION => {
                let cause = format!("{}: {}", path.display(), Rejection::UnknownFormat(version));
                Err(io::Error::new(io::ErrorKind::Unsupported, cause))
            }
            found => Ok(found.filter(|found| found.kind == kind)),
        }
    }

    /// Whether a file starts with this preamble. One of another version or network is an error.
    pub fn starts(&self, path: &Path, bytes: &[u8]) -> io::Result<bool> {
        let is_of_kind = Self::parse(path, self.kind, bytes)?.is_some();
        if is_of_kind { self.require_owner(path, bytes).map(|()| true) } else { Ok(false) }
    }

    /// Fails for a file of another network, whatever its version.
    pub(crate) fn require_owner(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let Some(Self { owner, .. }) = Self::intact(bytes).filter(|it| it.owner != self.owner)
        else {
            return Ok(());
        };
        let cause = format!(
            "{} is of another network, whose genesis hash is {owner}. If it should be of this one, \
             put back a good copy of genesis.json",
            path.display()
        );
        Err(io::Error::new(io::ErrorKind::InvalidInput, cause))
    }

    pub fn framing(&self) -> Framing {
        Framing(checksum(0, &encode(self)))
    }
}

/// What stands before a frame's payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// A height, an epoch or a sequence number.
    pub key: u64,
    pub len: u32,
    payload_checksum: u32,
}

impl Head {
    pub const BYTES: usize = 20;

    pub fn frame_bytes(&self) -> u64 {
        Self::BYTES as u64 + u64::from(self.len)
    }

    /// Tells the frame from others of its key.
    pub fn stamp(&self) -> (u32, u32) {
        (self.len, self.payload_checksum)
    }

    pub fn matches(&self, payload: &[u8]) -> bool {
        payload.len() == self.len as usize && checksum(0, payload) == self.payload_checksum
    }
}

/// Works out the head of a payload that comes in pieces.
#[derive(Default)]
pub(crate) struct Payload {
    len: usize,
    checksum: crc32fast::Hasher,
}

impl Payload {
    pub fn add(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        self.checksum.update(bytes);
    }

    pub fn head(self, key: u64) -> io::Result<Head> {
        let len = self.len.try_into().map_err(|_| io::Error::other("a frame is over 4 GiB"))?;
        Ok(Head { key, len, payload_checksum: self.checksum.finalize() })
    }
}

/// Writes and reads heads. Their checksums start from the preamble's, so a frame is valid only in
/// a file of its own kind and owner.
#[derive(Debug, Clone, Copy)]
pub struct Framing(u32);

impl Framing {
    /// That of a staged frame, whose head is not valid in this framing.
    pub fn provisional(self) -> Self {
        Self(!self.0)
    }

    /// Appends a frame to `buffer`.
    pub fn push(
        self,
        buffer: &mut Vec<u8>,
        key: u64,
        value: &(impl BorshSerialize + ?Sized),
    ) -> io::Result<Head> {
        let start = buffer.len();
        buffer.extend([0; Head::BYTES]);
        value.serialize(buffer)?;
        let ((head, bytes), mut payload) =
            (buffer[start..].split_at_mut(Head::BYTES), Payload::default());
        payload.add(bytes);
        let fields = payload.head(key)?;
        head.copy_from_slice(&self.head_bytes(fields));
        Ok(fields)
    }

    pub fn head_bytes(self, head: Head) -> Vec<u8> {
        with_checksum(encode(&head), self.0)
    }

    /// The head with which `bytes` start, if it is intact.
    pub fn head(self, bytes: &[u8]) -> Option<Head> {
        decode_checksummed(bytes.get(..Head::BYTES)?, self.0)
    }

    /// Whether `bytes` start with an intact head, and have room for its payload.
    pub fn starts_whole_frame(self, bytes: &[u8]) -> bool {
        // Most bytes fail by the length alone, which spares a search their checksums.
        let len = bytes.get(size_of::<u64>()..).and_then(<[u8]>::first_chunk);
        let fits = |len| Head::BYTES + u32::from_le_bytes(len) as usize <= bytes.len();
        len.copied().is_some_and(fits) && self.head(bytes).is_some()
    }

    /// The value of the frame with this `key`, which lies within the `bytes` of `file` and starts them.
    pub(crate) fn read<T: BorshDeserialize>(
        self,
        file: &fs_err::File,
        bytes: Range<u64>,
        key: u64,
    ) -> io::Result<T> {
        let mut read = vec![0; (bytes.end - bytes.start) as usize];
        file.read_stored(&mut read, bytes.start)?;
        let frame = self.split(&read).filter(|(head, _)| head.key == key);
        let cause =
            || damaged(file.path(), format!("the frame at byte {} is damaged", bytes.start));
        frame.and_then(|(_, payload)| borsh::from_slice(payload).ok()).ok_or_else(cause)
    }

    /// The head and payload with which `bytes` start, if both are intact.
    pub fn split(self, bytes: &[u8]) -> Option<(Head, &[u8])> {
        let head = self.head(bytes)?;
        let payload = bytes[Head::BYTES..].get(..head.len as usize)?;
        head.matches(payload).then_some((head, payload))
    }
}
