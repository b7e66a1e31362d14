//! Objects by name, at a limited rate.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::errors::{AWAY, ROTTEN, damaged, is_absent, most_hopeful};
use crate::names::{GENESIS, NODES};
use crate::{Location, is_cold, is_loss};

/// The most that one request reads, and so the most that a broken connection costs.
pub(crate) const READ_BYTES: u64 = 16 << 20;
/// No object that is read whole is longer: it is a part that ends with the longest body.
pub(crate) const MAX_OBJECT_BYTES: u64 = 272 << 20;

/// An object that the store has failed to give is asked for this many more times.
const ROT_TRIES: usize = 2;

/// An object's name, and some of its bytes or all.
pub type Read = (String, Option<Range<u64>>);

/// All that an archive asks of a store. It never deletes.
pub trait Store: Debug + Send + Sync {
    /// For each read, the number of bytes and the bytes. Of a whole object over 16 MiB it may give
    /// only the number.
    fn read(&self, reads: &[Read]) -> Vec<io::Result<(u64, Bytes)>>;

    /// It also answers for an object in cold storage.
    fn has(&self, name: &str) -> io::Result<bool>;

    /// The names of the objects and folders in each folder.
    fn list(&self, folders: &[String]) -> Vec<io::Result<Vec<String>>>;

    /// Writes a whole object or none. Unless it `replaces`, it leaves any object of that name.
    fn put(&self, name: &str, bytes: Bytes, replaces: bool) -> io::Result<()>;
}

/// What was asked of a store so far.
#[derive(Debug, Default)]
pub struct Traffic {
    pub requests: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// A handle on a store, which clones share.
#[derive(Debug, Clone)]
pub struct Bucket {
    store: Arc<dyn Store>,
    location: Arc<Location>,
    traffic: Arc<Traffic>,
    pace: Option<Arc<Pace>>,
    tells_rot: bool,
    written_bytes: Arc<AtomicU64>,
}

#[derive(Debug)]
struct Pace {
    bytes_a_second: u64,
    burst: Duration,
    /// When all that has been moved would be through, at that rate.
    through_at: Mutex<Instant>,
}

impl Bucket {
    pub fn over(store: Arc<dyn Store>, location: Location, traffic: Arc<Traffic>) -> Self {
        Self {
            store,
            location: location.into(),
            traffic,
            pace: None,
            tells_rot: false,
            written_bytes: Arc::default(),
        }
    }

    /// A handle whose clones together stay under this rate, once they are `burst` ahead of it.
    pub fn paced(&self, bytes_a_second: u64, burst: Duration) -> Self {
        let pace = Pace { bytes_a_second, burst, through_at: Mutex::new(Instant::now()) };
        Self { pace: Some(Arc::new(pace)), ..self.clone() }
    }

    /// A handle whose clones have their own answer to [`Self::has_written`].
    pub(crate) fn counted_apart(&self) -> Self {
        Self { written_bytes: Arc::default(), ..self.clone() }
    }

    pub(crate) fn has_written(&self) -> bool {
        self.written_bytes.load(Relaxed) > 0
    }

    pub fn location(&self) -> &Location {
        &self.location
    }

    fn count(&self, requests: usize, counter: &AtomicU64, bytes: usize) {
        self.traffic.requests.fetch_add(requests as u64, Relaxed);
        counter.fetch_add(bytes as u64, Relaxed);
        let Some(pace) = self.pace.as_ref().filter(|_| bytes > 0) else { return };
        let (mut through_at, now) = (pace.through_at.lock(), Instant::now());
        let takes = Duration::from_secs_f64(bytes as f64 / pace.bytes_a_second as f64);
        *through_at = through_at.max(now) + takes;
        let rest = (*through_at - now).saturating_sub(pace.burst);
        drop(through_at);
        thread::sleep(rest);
    }

    /// A handle for a few small requests, which must not wait behind an upload.
    pub(crate) fn unpaced(&self) -> Self {
        Self { pace: None, ..self.clone() }
    }

    /// A handle for which an object is damaged if the store keeps failing for it, and not for others.
    /// That is how a store with checksums of its own tells of rot.
    pub(crate) fn telling_rot(&self) -> Self {
        Self { tells_rot: true, ..self.clone() }
    }

    /// The store must answer just before and after each further try, or an outage would pass for rot.
    fn tell_rot(&self, read: &Read, result: &mut io::Result<(u64, Bytes)>) {
        let answers = || match &*read.0 {
            GENESIS => self.list(NODES).is_ok(),
            _ => self.has(GENESIS).is_ok(),
        };
        for tries_left in (0..=ROT_TRIES).rev() {
            match result {
                Err(error) if error.kind() != io::ErrorKind::Other || !answers() => return,
                Err(error) if tries_left == 0 => {
                    *error = io::Error::new(ROTTEN, error.to_string());
                }
                Err(_) => *result = self.store.read(std::slice::from_ref(read)).remove(0),
                Ok(_) => return,
            }
        }
    }

    fn read(&self, reads: &[Read]) -> Vec<io::Result<(u64, Bytes)>> {
        if reads.is_empty() {
            return Vec::new();
        }
        let mut results = self.store.read(reads);
        for (read, result) in reads.iter().zip(&mut results).filter(|_| self.tells_rot) {
            self.tell_rot(read, result);
        }
        let bytes = results.iter().flatten().map(|(_, bytes)| bytes.len()).sum();
        self.count(reads.len(), &self.traffic.read_bytes, bytes);
        results
    }

    /// The object's size, and all of its bytes unless it is too long for one request.
    pub(crate) fn open_object(&self, name: &str) -> io::Result<(u64, Bytes)> {
        self.read(&[(name.to_owned(), None)]).remove(0)
    }

    /// Makes many reads at once.
    pub(crate) fn get_each(&self, reads: &[Read]) -> Vec<io::Result<Bytes>> {
        let whole = |((name, _), read): (&Read, io::Result<(u64, Bytes)>)| match read? {
            (size, bytes) if size == bytes.len() as u64 => Ok(bytes),
            (size, _) if size > MAX_OBJECT_BYTES => Err(damaged(name, "it is too long")),
            (size, _) => {
                let starts = (0..size).step_by(READ_BYTES as usize);
                let pieces = starts.map(|at| self.get_range(name, at..size.min(at + READ_BYTES)));
                Ok(pieces.collect::<io::Result<Vec<_>>>()?.concat().into())
            }
        };
        reads.iter().zip(self.read(reads)).map(whole).collect()
    }

    /// The same, of objects that have their second name if they lack their first.
    pub(crate) fn get_either(
        &self,
        wanted: &[([String; 2], Option<Range<u64>>)],
    ) -> Vec<io::Result<Bytes>> {
        let read = |at: usize, name: usize| (wanted[at].0[name].clone(), wanted[at].1.clone());
        let mut results = self.get_each(&Vec::from_iter((0..wanted.len()).map(|at| read(at, 0))));
        let lacking = (0..wanted.len()).filter(|&at| results[at].as_ref().is_err_and(is_absent));
        let lacking = Vec::from_iter(lacking);
        let others = self.get_each(&Vec::from_iter(lacking.iter().map(|&at| read(at, 1))));
        for (at, other) in lacking.into_iter().zip(others) {
            let first = std::mem::replace(&mut results[at], Ok(Bytes::new())).err();
            results[at] = other.map_err(|error| most_hopeful(first, error));
        }
        results
    }

    pub(crate) fn get(&self, name: &str) -> io::Result<Bytes> {
        self.get_each(&[(name.to_owned(), None)]).remove(0)
    }

    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.read(&[(name.to_owned(), Some(range))]).remove(0)?.1)
    }

    pub(crate) fn has(&self, name: &str) -> io::Result<bool> {
        self.count(1, &self.traffic.read_bytes, 0);
        self.store.has(name)
    }

    pub(crate) fn list_each(&self, folders: &[String]) -> Vec<io::Result<Vec<String>>> {
        self.count(folders.len(), &self.traffic.read_bytes, 0);
        self.store.list(folders)
    }

    pub(crate) fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.list_each(&[folder.to_owned()]).remove(0)
    }

    pub(crate) fn put(&self, name: &str, bytes: Bytes, replaces: bool) -> io::Result<()> {
        let (len, written) = (bytes.len(), self.store.put(name, bytes, replaces));
        let len = if written.is_ok() { len } else { 0 };
        self.written_bytes.fetch_add(len as u64, Relaxed);
        self.count(1, &self.traffic.written_bytes, len);
        written
    }

    /// Sees to it that the object reads back as `bytes`, which are the ones that its name stands for.
    pub(crate) fn ensure(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.ensure_like(name, bytes, |_| false)
    }

    /// The same, where other bytes are as good if they pass `is_equivalent`.
    ///
    /// This is the only way in which anything is written over, and it only puts back what the name
    /// has always stood for. A cold object is left as it is.
    pub(crate) fn ensure_like(
        &self,
        name: &str,
        bytes: Bytes,
        is_equivalent: impl Fn(&[u8]) -> bool,
    ) -> io::Result<()> {
        let is_right = || self.get(name).map(|found| found == bytes || is_equivalent(&found));
        let mut found = is_right();
        // A store with checksums of its own tells of rot by failing for one object and not for others.
        if found.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Other) {
            self.has(GENESIS)?;
            found = is_right();
        }
        match found {
            Ok(true) => return Ok(()),
            Err(error) if is_cold(&error) || error.kind() == AWAY => return Err(error),
            Err(error) if is_absent(&error) => self.put(name, bytes.clone(), false)?,
            _ => {
                tracing::warn!(name, "writing a damaged object of the archive again");
                self.put(name, bytes.clone(), true)?;
            }
        }
        match is_right() {
            Ok(true) => Ok(()),
            Err(error) if !is_loss(&error) => Err(error),
            _ => Err(io::Error::other(format!("{name} does not read back as it was written"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It fails the requests whose numbers are among the bits of `failing`.
    #[derive(Debug)]
    struct Fitful {
        failing: u64,
        requests: AtomicU64,
    }

    impl Fitful {
        fn answer<T>(&self, value: T) -> io::Result<T> {
            let fails = self.failing >> self.requests.fetch_add(1, Relaxed) & 1 == 1;
            if fails { Err(io::Error::other("the store fails")) } else { Ok(value) }
        }
    }

    impl Store for Fitful {
        fn read(&self, _: &[Read]) -> Vec<io::Result<(u64, Bytes)>> {
            vec![self.answer((0, Bytes::new()))]
        }

        fn has(&self, _: &str) -> io::Result<bool> {
            self.answer(true)
        }

        fn list(&self, _: &[String]) -> Vec<io::Result<Vec<String>>> {
            vec![self.answer(Vec::new())]
        }

        fn put(&self, _: &str, _: Bytes, _: bool) -> io::Result<()> {
            self.answer(())
        }
    }

    #[test]
    fn no_outage_passes_for_rot() {
        let is_lost = |failing| {
            let store = Arc::new(Fitful { failing, requests: 0.into() });
            let bucket = Bucket::over(store, Location::Directory("unused".into()), Arc::default());
            bucket.telling_rot().get("part").is_err_and(|error| is_loss(&error))
        };
        assert_eq!((1..8).find(|requests| is_lost((1 << requests) - 1)), None);
        assert!(is_lost(0b01_0101));
    }
}
