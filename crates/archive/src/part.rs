//! Reads one object of a series. Damage to a frame hides no other.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use keyturn_store::{Head, Preamble};

use crate::bucket::READ_BYTES;
use crate::errors::{cut_short, damaged};
use crate::{Archive, Bucket, Kind, is_loss};

/// Where a frame's payload is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Place {
    /// Of its part.
    pub name: Arc<str>,
    pub offset: u64,
    pub len: u32,
}

/// A frame whose checksums are right.
#[derive(Debug)]
pub(crate) struct Frame {
    pub place: Place,
    pub payload: Bytes,
    /// What is wrong with the bytes just before or after it.
    pub flaw: Option<io::Error>,
}

#[derive(Debug)]
pub(crate) struct Part {
    bucket: Bucket,
    kind: Kind,
    preamble: Preamble,
    name: Arc<str>,
    /// The key after the last that it can have.
    end: u64,
    size: u64,
    offset: u64,
    /// The bytes from `offset` on that have been fetched.
    ahead: Bytes,
    /// The key that follows the last frame which was passed.
    next: u64,
}

impl Part {
    pub fn open(
        archive: &Archive,
        kind: Kind,
        name: Arc<str>,
        keys: Range<u64>,
    ) -> io::Result<Self> {
        let (bucket, preamble) =
            (archive.bucket().clone(), Preamble::new(kind.tag(), archive.network()));
        let ((size, ahead), Range { start: next, end }) = (bucket.open_object(&name)?, keys);
        Ok(Self { bucket, kind, preamble, name, end, size, offset: 0, ahead, next })
    }

    /// The next bytes, which stay next. So no length can claim more than the object has.
    fn peek(&mut self, len: usize) -> io::Result<Bytes> {
        if len as u64 > self.size - self.offset {
            return Err(cut_short(&self.name));
        }
        if self.ahead.len() < len {
            let mut ahead = BytesMut::from(&self.ahead[..]);
            while ahead.len() < len {
                let from = self.offset + ahead.len() as u64;
                let range = from..self.size.min(from + READ_BYTES);
                ahead.extend_from_slice(&self.bucket.get_range(&self.name, range)?);
            }
            self.ahead = ahead.freeze();
        }
        Ok(self.ahead.slice(..len))
    }

    fn skip(&mut self, len: u64) {
        self.offset = self.size.min(self.offset + len);
        // An empty slice is of no buffer, so a part that has been read holds no memory.
        self.ahead = self.ahead.slice(self.ahead.len().min(len as usize)..);
        if self.ahead.is_empty() {
            self.ahead = Bytes::new();
        }
    }

    fn broken(&self) -> io::Error {
        damaged(&self.name, format_args!("the checksum fails from byte {} on", self.offset))
    }

    /// Passes the preamble, and says what is wrong with it. It fails if that is of another format.
    fn pass_preamble(&mut self) -> io::Result<Option<io::Error>> {
        let (preamble, name) = (self.preamble, self.name.clone());
        let starts =
            self.peek(Preamble::BYTES).and_then(|it| preamble.starts(Path::new(&*name), &it));
        let flaw = match starts {
            Ok(is_right) => (!is_right).then(|| self.broken()),
            Err(error) if is_loss(&error) => Some(error),
            Err(error) => return Err(error),
        };
        self.skip(Preamble::BYTES as u64);
        Ok(flaw)
    }

    fn head(&mut self) -> io::Result<Head> {
        let bytes = self.peek(Head::BYTES)?;
        self.preamble.framing().head(&bytes).ok_or_else(|| self.broken())
    }

    /// Moves on to the next bytes that are the head of a frame of this series, or to the end.
    fn find_head(&mut self) -> io::Result<()> {
        let (framing, keys) = (self.preamble.framing(), self.next..self.end);
        let is_head = |bytes: &[u8]| {
            let key = u64::from_le_bytes(*bytes.first_chunk().expect("a head is longer"));
            keys.contains(&key) && framing.head(bytes).is_some()
        };
        self.skip(1);
        while self.size - self.offset >= Head::BYTES as u64 {
            self.peek(Head::BYTES)?;
            if let Some(at) = self.ahead.windows(Head::BYTES).position(is_head) {
                self.skip(at as u64);
                return Ok(());
            }
            self.skip((self.ahead.len() + 1 - Head::BYTES) as u64);
        }
        self.skip(Head::BYTES as u64);
        Ok(())
    }

    /// The frame of `key`, which is above any that was asked for before. It gives `None` if the part
    /// ends below that, and an error if damage lies where the frame would be.
    pub fn frame(&mut self, key: u64) -> io::Result<Option<Frame>> {
        let mut flaw = None;
        if self.offset == 0 {
            flaw = self.pass_preamble()?;
        }
        while self.offset < self.size {
            let head = match self.head() {
                Ok(head) => head,
                Err(error) if is_loss(&error) => {
                    flaw.get_or_insert(error);
                    self.find_head()?;
                    continue;
                }
                Err(error) => return Err(error),
            };
            // A frame of headers has the key of its last.
            if head.key == key || (self.kind == Kind::Headers && head.key > key) {
                // Damage before an earlier key's place is that key's.
                return self.take(head, flaw.filter(|_| self.next == key)).map(Some);
            }
            if self.next == key {
                let cause = format_args!("it holds {}, not {key}", head.key);
                flaw.get_or_insert(damaged(&self.name, cause));
            }
            if head.key > key {
                break;
            }
            if head.key >= self.next {
                (self.next, flaw) = (head.key + 1, None);
            }
            self.skip(head.frame_bytes());
        }
        flaw.map_or(Ok(None), Err)
    }

    fn take(&mut self, head: Head, mut flaw: Option<io::Error>) -> io::Result<Frame> {
        let (offset, broken) = (self.offset + Head::BYTES as u64, self.broken());
        let bytes = self.peek(head.frame_bytes() as usize);
        self.skip(head.frame_bytes());
        self.next = head.key.saturating_add(1);
        let payload = bytes?.slice(Head::BYTES..);
        if !head.matches(&payload) {
            return Err(broken);
        }
        if self.next == self.end && self.offset < self.size {
            match self.head() {
                Err(error) if !is_loss(&error) => return Err(error),
                after => flaw = flaw.or(after.err()),
            }
        }
        let place = Place { name: self.name.clone(), offset, len: head.len };
        Ok(Frame { place, payload, flaw })
    }
}
