//! The `--out` file of `account follow`. It gets each line once, though the command may crash and
//! another program may rotate the file.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_chain::Height;

use crate::destination::{Destination, is_same_file};
use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;

const MAX_LINE_BYTES: u64 = 4096;
const IDENTITY_OFFSET: u64 = 16;
const IDENTITY_BYTES: usize = 24;

/// The lock beside a cursor. It also holds the height of the last line that was begun, so it shows
/// when lines have gone out that the cursor does not know of.
pub struct Lock {
    file: File,
    path: PathBuf,
}

pub struct Lines<'a> {
    to: &'a Destination,
    lock: &'a Lock,
    file: File,
    /// The length that this process has seen the file reach.
    reached: u64,
}

impl Lock {
    /// The cursor's own file is replaced by each write, so the lock is on one beside it.
    pub fn take(cursor: &Path) -> Result<Self> {
        let path = cursor.with_added_extension("lock");
        let file = Destination::new(&path)?.blame(open(&path, 0o666))?;
        let is_taken = |_| failure(BAD_INPUT, "another process is following from this cursor");
        file.try_lock().map_err(is_taken)?;
        Ok(Self { file, path })
    }

    /// Forgets the lines of an earlier cursor.
    pub fn clear(&self) -> Result<()> {
        self.file.set_len(0).with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// The height is there twice, the second time inverted, so damage reads as no height.
    fn note(&self, height: Height) -> io::Result<()> {
        self.file.write_all_at([height.0, !height.0].map(u64::to_be_bytes).as_flattened(), 0)?;
        self.file.sync_data()
    }

    /// Notes which empty file is about to get its first line, or that none is.
    fn note_empty(&self, file: Option<[u8; IDENTITY_BYTES]>) -> io::Result<()> {
        self.file.write_all_at(&file.unwrap_or_default(), IDENTITY_OFFSET)
    }

    /// Whether the last line that was begun was to be the first of `file`, and is not known to be there.
    fn was_first_of(&self, file: &File) -> bool {
        let mut noted = [0; IDENTITY_BYTES];
        self.file.read_exact_at(&mut noted, IDENTITY_OFFSET).is_ok()
            && identity(file) == Some(noted)
    }

    fn last_begun(&self) -> Option<Height> {
        let mut words = [[0; 8]; 2];
        self.file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [height, inverse] = words.map(u64::from_be_bytes);
        (height == !inverse).then_some(Height(height))
    }
}

impl<'a> Lines<'a> {
    pub fn open(to: &'a Destination, lock: &'a Lock) -> Result<Self> {
        Ok(Self { to, lock, file: open_alone(to, 0o666)?, reached: 0 })
    }

    pub fn length(&self) -> Result<u64> {
        self.to.blame(self.file.metadata().map(|metadata| metadata.len()))
    }

    /// Where the lines from the height `next` on belong: at `end`, or at 0 after a rotation.
    pub fn place(&mut self, next: Height, end: u64) -> Result<u64> {
        if self.length()? < self.reached {
            return Err(self.truncated(next));
        }
        if self.is_moved() {
            self.file = open_alone(self.to, self.to.blame(self.file.metadata())?.mode())?;
        }
        self.reached = self.length()?;
        match self.reached {
            0 if self.lock.was_first_of(&self.file) => Ok(0),
            0 if self.lock.last_begun() >= Some(next) => Err(self.in_doubt(next)),
            0 => Ok(0),
            length if length < end => Err(self.mismatch("is shorter than the cursor says")),
            _ if self.height_before(end)? >= Some(next) => {
                Err(self.mismatch("is newer than the cursor"))
            }
            _ => Ok(end),
        }
    }

    /// That of the line which ends at `end`. Lines are often of one length, so a file that was begun
    /// after the cursor was saved may well have one that ends there.
    fn height_before(&self, end: u64) -> Result<Option<Height>> {
        let mut bytes = vec![0; end.min(MAX_LINE_BYTES) as usize];
        self.to.blame(self.file.read_exact_at(&mut bytes, end.saturating_sub(MAX_LINE_BYTES)))?;
        let line = bytes.rsplit(|&byte| byte == b'\n').nth(1).unwrap_or_default();
        let line: serde_json::Value = serde_json::from_slice(line).unwrap_or_default();
        Ok(line["height"].as_u64().map(Height))
    }

    /// Writes `lines` of the heights `first` to `last` at `end`. What a crashed run left there must
    /// be the same lines, so a reader sees each once, and other contents are never overwritten.
    pub fn append(&mut self, end: u64, lines: &[u8], first: Height, last: Height) -> Result<()> {
        let mut there = vec![0; self.reached.saturating_sub(end).min(lines.len() as u64) as usize];
        self.to.blame(self.file.read_exact_at(&mut there, end))?;
        // A loss of power can leave zeros in place of what was being written.
        if there.iter().zip(lines).any(|(&old, &new)| old != new && old != 0) {
            return Err(self.mismatch("has other lines than the cursor has written"));
        }
        let noted = self.lock.last_begun();
        let begun = noted.map_or(last, |noted| noted.max(last));
        let empty = identity(&self.file).filter(|_| self.reached == 0);
        self.to.blame(self.lock.note_empty(empty))?;
        // The note is on disk first, or a loss of power could keep the lines without it.
        let written = self.lock.note(begun).and_then(|()| self.file.write_all_at(lines, end));
        // On a full disk no line may have gone out, and an empty file then shows no rotation.
        if written.is_err() && self.length()? == end {
            match noted {
                Some(noted) => self.to.blame(self.lock.note(noted))?,
                None => self.lock.clear()?,
            }
        }
        self.to.blame(written)?;
        // A file that still has its name holds these lines before anyone compresses it.
        let was_moved = self.is_moved();
        self.to.blame(self.file.sync_data())?;
        if empty.is_some() {
            self.to.blame(self.lock.note_empty(None).and_then(|()| self.lock.note(begun)))?;
        }
        if was_moved {
            return Err(self.in_doubt(first));
        }
        self.reached = self.reached.max(end + lines.len() as u64);
        // A write just after a truncation leaves zeros before it.
        let mut before = [b'\n'];
        if end > 0 && (self.file.read_exact_at(&mut before, end - 1).is_err() || before == [0]) {
            return Err(self.truncated(first));
        }
        Ok(())
    }

    fn is_moved(&self) -> bool {
        let (own, named) = (self.file.metadata(), self.to.path().metadata());
        !matches!((own, named), (Ok(own), Ok(named)) if is_same_file(&own, &named))
    }

    fn truncated(&self, next: Height) -> anyhow::Error {
        failure(
            BAD_INPUT,
            format_args!(
                "{} was truncated, as logrotate's copytruncate does, which loses the lines that are \
             written during the copy. Compare the copy's end with `account statement` up to height \
             {next}, and rotate by moving the file",
                self.to
            ),
        )
    }

    fn in_doubt(&self, next: Height) -> anyhow::Error {
        failure(
            BAD_INPUT,
            format_args!(
                "{} was rotated, and may have had lines from height {next} on, which the cursor does not \
             know of. Put that file back, uncompressed, and run this again. Or remove {} to have \
             those lines written again",
                self.to,
                self.lock.path.display()
            ),
        )
    }

    fn mismatch(&self, how: &str) -> anyhow::Error {
        let remedy = "Put back the file that belongs to the cursor, or start a new cursor and a new \
                      file with --from";
        failure(BAD_INPUT, format_args!("{} {how}. {remedy}", self.to))
    }
}

/// A new file may get the number of one that was removed, but not its time of birth.
fn identity(file: &File) -> Option<[u8; IDENTITY_BYTES]> {
    let metadata = file.metadata().ok()?;
    let born = keyturn_files::files::birth_ns(&metadata)?;
    [&metadata.ino().to_be_bytes()[..], &born.to_be_bytes()].concat().try_into().ok()
}

/// Two followers of one file would write their lines at the same place.
fn open_alone(to: &Destination, mode: u32) -> Result<File> {
    let file = to.blame(open(to.path(), mode))?;
    // A file system that has no locks is no reason to stop.
    if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
        let cause = format!("another process has locked {to}; give each cursor a file of its own");
        return Err(failure(BAD_INPUT, cause));
    }
    Ok(file)
}

fn open(path: &Path, mode: u32) -> io::Result<File> {
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).truncate(false).mode(mode).open(path)?;
    File::open(files::directory_of(path))?.sync_all().map(|()| file)
}
