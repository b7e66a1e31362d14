//! Objects by name, with blocking calls.

use std::error::Error;
use std::ffi::OsString;
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{env, io, iter, thread};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tracing::subscriber::{NoSubscriber, with_default};

use crate::claim::{GENESIS, ID};
use crate::{Location, Variables};

/// The most that one request reads, so that a thin link finishes it within the client's timeout.
pub(crate) const READ_BYTES: u64 = 16 << 20;
const PARALLEL_READS: usize = 64;
/// How the library starts to tell of a refusal. The status and the whole answer follow.
const REFUSAL: &str = "Server returned non-2xx status code: ";
/// Its words for a listing that was granted and did not arrive whole. It does not repeat that request.
const BROKEN_LISTING: [&str; 2] = ["Error getting list response body", "Got invalid list response"];
const LISTING_REPEATS: usize = 3;
/// These come with the status 404, and say nothing of any object.
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];

/// Whether an object is absent or is not what was written, as against out of reach for now.
pub fn is_loss(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
}

pub(crate) fn damaged(name: &str, cause: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{name}: {cause}"))
}

/// An object that the store fails to give, again and again, while it gives others. That is how a
/// store with checksums of its own tells of rot, and a disk of a bad sector.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unreadable(String);

pub(crate) fn unreadable(cause: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Unreadable(cause))
}

/// Whether a [loss](is_loss) is only that the store fails to give the object, which may pass.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Unreadable>())
}

pub(crate) fn absent(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} is absent"))
}

pub(crate) fn cut_short(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, format!("{name} is cut short"))
}

/// Turns "no such object" into `None`.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    let is_absent = result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    (!is_absent).then_some(result).transpose()
}

/// What was asked of a store so far.
#[derive(Debug, Default)]
pub struct Traffic {
    pub requests: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// A connection to a store, which clones share.
#[derive(Debug, Clone)]
pub struct Bucket {
    shared: Arc<Shared>,
    pace: Option<Arc<Pace>>,
    /// One for each request that may be under way.
    turns: Arc<Semaphore>,
    repairs: bool,
    written_bytes: Arc<AtomicU64>,
}

#[derive(Debug)]
struct Pace {
    bytes_a_second: u64,
    burst: Duration,
    /// When all that has been moved would be through, at that rate.
    through_at: Mutex<Instant>,
}

struct Shared {
    location: Location,
    store: Box<dyn ObjectStore>,
    secrets: Vec<String>,
    traffic: Arc<Traffic>,
    /// Only `drop` takes it.
    runtime: Option<Runtime>,
}

impl Bucket {
    /// Sends no request. Its threads inherit the caller's priority.
    pub fn open(location: &Location, traffic: Arc<Traffic>) -> io::Result<Self> {
        let text = |(name, value): (OsString, OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self::open_with(location, traffic, &env::vars_os().filter_map(text).collect())
    }

    /// The same, with other variables than those of the process.
    pub fn open_with(
        location: &Location,
        traffic: Arc<Traffic>,
        variables: &Variables,
    ) -> io::Result<Self> {
        let (store, secrets) = location.connect(variables)?;
        let mut runtime = Builder::new_multi_thread();
        let runtime = Some(runtime.worker_threads(2).thread_name("bucket").enable_all().build()?);
        let shared = Shared { location: location.clone(), store, secrets, traffic, runtime };
        let turns = Arc::new(Semaphore::new(Semaphore::MAX_PERMITS));
        let written_bytes = Arc::default();
        Ok(Self { shared: Arc::new(shared), pace: None, turns, repairs: false, written_bytes })
    }

    /// A handle whose clones together stay under this rate, once they are `burst` ahead of it.
    pub fn paced(&self, bytes_a_second: u64, burst: Duration) -> Self {
        let pace = Pace { bytes_a_second, burst, through_at: Mutex::new(Instant::now()) };
        Self { pace: Some(Arc::new(pace)), ..self.clone() }
    }

    /// A handle whose clones together have this many requests under way at most. Each takes a socket
    /// or a file.
    pub fn limited(&self, requests: usize) -> Self {
        Self { turns: Arc::new(Semaphore::new(requests)), ..self.clone() }
    }

    /// A handle for a writer. It takes an unreadable object for a lost one, and mends flaws unasked.
    pub fn for_repairs(&self) -> Self {
        Self { repairs: true, ..self.clone() }
    }

    /// A handle whose clones have their own count of [`Self::written_bytes`].
    pub fn counted_apart(&self) -> Self {
        Self { written_bytes: Arc::default(), ..self.clone() }
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub(crate) fn repairs(&self) -> bool {
        self.repairs
    }

    /// Runs `read`, and for a writer tells an [`Unreadable`] object from a store that fails.
    fn read_one<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let may_be_rot = |result: &io::Result<T>| {
            let has_failed = self.repairs && result.as_ref().is_err_and(|error| !is_loss(error));
            has_failed && [GENESIS, ID].iter().any(|other| self.block_on(self.fetch(other)).is_ok())
        };
        let first = read();
        if !may_be_rot(&first) {
            return first;
        }
        let second = read();
        if may_be_rot(&second) { second.map_err(|it| unreadable(it.to_string())) } else { second }
    }

    pub fn location(&self) -> &Location {
        &self.shared.location
    }

    /// The library logs the addresses of failed requests, so it runs with no log.
    fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        let runtime = self.shared.runtime.as_ref().expect("it is not dropped");
        with_default(NoSubscriber::default(), || runtime.block_on(work))
    }

    async fn request<T>(
        &self,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<T> {
        let _turn = self.turns.acquire().await.expect("it is never closed");
        self.shared.traffic.requests.fetch_add(1, Relaxed);
        request.await.map_err(|error| self.explain(name, &error))
    }

    /// A store's refusal can quote the request with its credentials, so only its code or its
    /// status is kept.
    fn explain(&self, name: &str, error: &object_store::Error) -> io::Error {
        let root = iter::successors(Some(error as &dyn Error), |&it| it.source()).last();
        let text = root.expect("there is the error itself").to_string();
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
        let status = || text.strip_prefix(REFUSAL)?.split_once(':');
        let mut cause: String = code.or_else(status).map_or(&*text, |(code, _)| code).to_owned();
        for secret in &self.shared.secrets {
            cause = cause.replace(secret, "...");
        }
        let kind = match error {
            object_store::Error::NotFound { .. } if !NO_BUCKET.contains(&&*cause) => {
                return absent(name);
            }
            object_store::Error::AlreadyExists { .. } => io::ErrorKind::AlreadyExists,
            _ => io::ErrorKind::Other,
        };
        io::Error::new(kind, format!("{name}: the store fails: {cause}"))
    }

    fn count(&self, counter: &AtomicU64, bytes: usize) {
        counter.fetch_add(bytes as u64, Relaxed);
        let Some(pace) = &self.pace else { return };
        let (mut through_at, now) = (pace.through_at.lock(), Instant::now());
        let takes = Duration::from_secs_f64(bytes as f64 / pace.bytes_a_second as f64);
        *through_at = through_at.max(now) + takes;
        let rest = (*through_at - now).saturating_sub(pace.burst);
        drop(through_at);
        thread::sleep(rest);
    }

    async fn fetch(&self, name: &str) -> io::Result<(u64, Bytes)> {
        let fetch = async {
            let found = self.shared.store.get(&name.into()).await?;
            let size = found.meta.size;
            Ok((size, if size <= READ_BYTES { found.bytes().await? } else { Bytes::new() }))
        };
        self.request(name, fetch).await
    }

    /// Makes many reads at once, and gives each one's result.
    fn read_each(
        &self,
        reads: impl Iterator<Item = impl Future<Output = io::Result<Bytes>>>,
    ) -> Vec<io::Result<Bytes>> {
        let results: Vec<_> = self.block_on(stream::iter(reads).buffered(PARALLEL_READS).collect());
        self.count(&self.shared.traffic.read_bytes, results.iter().flatten().map(Bytes::len).sum());
        results
    }

    /// The object's size, and all of its bytes unless it is too long for one request.
    pub(crate) fn open_object(&self, name: &str) -> io::Result<(u64, Bytes)> {
        let (size, bytes) = self.read_one(|| self.block_on(self.fetch(name)))?;
        self.count(&self.shared.traffic.read_bytes, bytes.len());
        Ok((size, bytes))
    }

    /// Objects that one request each can read.
    pub(crate) fn get_each(&self, names: &[String]) -> Vec<io::Result<Bytes>> {
        self.read_each(names.iter().map(async |name| match self.fetch(name).await? {
            (size, bytes) if size == bytes.len() as u64 => Ok(bytes),
            _ => Err(damaged(name, "it is too long")),
        }))
    }

    pub(crate) fn get(&self, name: &str) -> io::Result<Bytes> {
        self.read_one(|| self.get_each(&[name.to_owned()]).remove(0))
    }

    pub(crate) fn read_range_of(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.read_one(|| self.read_ranges(&[(name.to_owned(), range.clone())]).remove(0))
    }

    pub(crate) fn size(&self, name: &str) -> io::Result<Option<u64>> {
        let found = self.block_on(self.request(name, self.shared.store.head(&name.into())));
        Ok(if_present(found)?.map(|found| found.size))
    }

    pub(crate) fn read_ranges(&self, wanted: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        self.read_each(wanted.iter().map(|(name, range)| self.read_range(name, range.clone())))
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let (store, path) = (&self.shared.store, name.into());
        match self.request(name, store.get_range(&path, range.clone())).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Ok(_) => Err(cut_short(name)),
            Err(error) if is_loss(&error) => Err(error),
            // A range that starts past the end fails as any other request does.
            Err(error) => match self.request(name, store.head(&path)).await {
                Ok(found) if found.size < range.end => Err(cut_short(name)),
                _ => Err(error),
            },
        }
    }

    fn put(&self, name: &str, bytes: Bytes, mode: PutMode) -> io::Result<()> {
        let (len, path) = (bytes.len(), name.into());
        let put = self.shared.store.put_opts(&path, bytes.into(), mode.into());
        self.block_on(self.request(name, put))?;
        self.written_bytes.fetch_add(len as u64, Relaxed);
        self.count(&self.shared.traffic.written_bytes, len);
        Ok(())
    }

    /// Writes a whole object or none, unless there is one of that name.
    pub(crate) fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match self.put(name, bytes, PutMode::Create) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    /// Writes over an object that is known to be wrong, and that holds nothing intact which is not
    /// also elsewhere. If it can be read, it is first copied to a new name in `damaged/`.
    pub(crate) fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        tracing::warn!(name, "replacing a damaged object of the archive");
        let (from, to) =
            (name.into(), format!("damaged/{name}.{:016x}", rand::random::<u64>()).into());
        let copied = self.block_on(self.request(name, self.shared.store.copy(&from, &to)));
        if let Err(error) = if_present(copied)
            && !self.open_object(name).is_err_and(|it| is_unreadable(&it))
        {
            return Err(error);
        }
        self.put(name, bytes, PutMode::Overwrite)
    }

    /// Sees to it that the object reads back as `bytes`, which every honest writer agrees on.
    pub(crate) fn ensure(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match if_present(self.open_object(name)) {
            Ok(Some((_, found))) if found == bytes => return Ok(()),
            Ok(None) => self.create(name, bytes.clone())?,
            Err(error) if !is_unreadable(&error) => return Err(error),
            _ => self.replace(name, bytes.clone())?,
        }
        if self.get(name)? == bytes { Ok(()) } else { Err(damaged(name, "it reads back changed")) }
    }

    /// The library follows the pages of a long listing.
    fn listing(&self, folder: &str) -> io::Result<ListResult> {
        let path = folder.into();
        let list = || self.shared.store.list_with_delimiter(Some(&path));
        self.block_on(self.request(folder, async {
            for _ in 0..LISTING_REPEATS {
                match list().await {
                    Err(error)
                        if BROKEN_LISTING.iter().any(|it| error.to_string().contains(it)) => {}
                    listed => return listed,
                }
            }
            list().await
        }))
    }

    /// The objects of a folder, with their sizes.
    pub(crate) fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let objects = self.listing(folder)?.objects;
        Ok(objects.iter().map(|it| (last_name(&it.location), it.size)).collect())
    }

    /// The objects and folders in a folder.
    pub(crate) fn names(&self, folder: &str) -> io::Result<Vec<String>> {
        let ListResult { objects, common_prefixes, .. } = self.listing(folder)?;
        Ok(objects.iter().map(|it| &it.location).chain(&common_prefixes).map(last_name).collect())
    }
}

fn last_name(path: &object_store::path::Path) -> String {
    path.filename().unwrap_or_default().to_owned()
}

impl std::fmt::Debug for Shared {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Display::fmt(&self.location, f)
    }
}

impl Drop for Shared {
    /// A plain drop would panic on the thread of another runtime.
    fn drop(&mut self) {
        self.runtime.take().expect("it is dropped once").shutdown_background();
    }
}
