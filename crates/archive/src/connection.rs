//! A directory or a cloud's bucket as a [`Store`].

use std::error::Error;
use std::ffi::OsString;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt, fs, io, iter};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tracing::subscriber::{NoSubscriber, with_default};

use crate::bucket::READ_BYTES;
use crate::errors::{AWAY, absent, cut_short, if_present};
use crate::repeats::{Failure, REFUSAL, Repeats};
use crate::{Bucket, COLD, Location, Read, Store, Traffic, Variables};

const PARALLEL_READS: usize = 64;
/// Each request to a frozen mount keeps a thread until the mount answers.
const MOST_FILE_THREADS: usize = 128;
/// These come with the status 404, and say nothing of any object.
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
/// How S3 and Azure refuse an object in cold storage. Google's coldest class can be read at once.
const IN_COLD_STORAGE: [&str; 3] = ["InvalidObjectState", "BlobArchived", "BlobBeingRehydrated"];

/// How a store is reached.
#[derive(Clone)]
pub struct Access {
    /// By default, those of the process.
    pub variables: Variables,
    /// How many requests may be under way. Each takes a socket or a file.
    pub requests: usize,
    /// Whether a directory is made if it does not exist. A bucket must exist.
    pub creates: bool,
    /// How long a directory may take over one request. A frozen mount gives no error of its own.
    pub patience: Duration,
    /// How long a request is repeated after a failure that may pass.
    pub repeats_for: Duration,
    pub traffic: Arc<Traffic>,
}

impl Default for Access {
    fn default() -> Self {
        let text = |(name, value): (OsString, OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self {
            variables: env::vars_os().filter_map(text).collect(),
            requests: Semaphore::MAX_PERMITS,
            creates: false,
            patience: Duration::from_secs(60),
            repeats_for: Duration::from_secs(30),
            traffic: Arc::default(),
        }
    }
}

impl Bucket {
    /// Sends no request. Its threads inherit the caller's priority.
    pub fn open(location: &Location, access: Access) -> io::Result<Self> {
        let Access { variables, requests, creates, patience, repeats_for, traffic } = access;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(2).max_blocking_threads(MOST_FILE_THREADS).thread_name("bucket");
        let threads = Threads(Some(builder.enable_all().build()?));
        let place = location.clone();
        let connect = move || {
            creates.then(|| place.prepare()).transpose()?;
            place.connect(&variables)
        };
        let (store, secrets) =
            threads.block_on(within(patience, &location.to_string(), on_a_thread(connect)))?;
        let directory = match location {
            Location::Directory(directory) => Some(directory.clone()),
            Location::Bucket { .. } => None,
        };
        let (turns, repeats) = (Semaphore::new(requests), Repeats::within(repeats_for));
        let connection =
            Connection { store, directory, patience, secrets, turns, repeats, threads };
        Ok(Self::over(Arc::new(connection), location.clone(), traffic))
    }
}

struct Connection {
    store: Box<dyn ObjectStore>,
    directory: Option<PathBuf>,
    patience: Duration,
    secrets: Vec<String>,
    turns: Semaphore,
    repeats: Repeats,
    threads: Threads,
}

/// Only `drop` takes the runtime.
struct Threads(Option<Runtime>);

impl Threads {
    /// The library logs the addresses of failed requests, so it runs with no log.
    fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        let runtime = self.0.as_ref().expect("it is not dropped");
        with_default(NoSubscriber::default(), || runtime.block_on(work))
    }

    fn each<T>(&self, work: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
        self.block_on(stream::iter(work).buffered(PARALLEL_READS).collect())
    }
}

impl Drop for Threads {
    /// A plain drop would wait for a frozen mount, and would panic on the thread of another runtime.
    fn drop(&mut self) {
        self.0.take().expect("it is dropped once").shutdown_background();
    }
}

async fn on_a_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// A write that is given up may still arrive, which does no harm: its name fixes its bytes.
async fn within<T>(
    patience: Duration,
    name: &str,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(patience, work).await.unwrap_or_else(|_| {
        let seconds = patience.as_secs_f64();
        let cause = format!("{name}: the file system has not answered for {seconds} s");
        Err(io::Error::new(AWAY, cause))
    })
}

impl Connection {
    /// The library gives a cloud's requests timeouts of their own.
    async fn in_turn<T>(
        &self,
        name: &str,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let _turn = self.turns.acquire().await.expect("it is never closed");
        if self.directory.is_some() { within(self.patience, name, work).await } else { work.await }
    }

    async fn request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        name: &str,
        request: impl Fn() -> F,
    ) -> io::Result<T> {
        let repeated =
            async { self.repeats.of(request).await.map_err(|it| self.explain(name, &it)) };
        self.in_turn(name, repeated).await
    }

    /// A store's refusal can quote the request with its credentials, so only its code or its
    /// status is kept.
    fn explain(&self, name: &str, error: &object_store::Error) -> io::Error {
        let root = iter::successors(Some(error as &dyn Error), |&it| it.source()).last();
        let text = root.expect("there is the error itself").to_string();
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
        let status = || text.strip_prefix(REFUSAL)?.split_once(':');
        let mut cause: String = code.or_else(status).map_or(&*text, |(code, _)| code).to_owned();
        let kind = match error {
            _ if IN_COLD_STORAGE.contains(&&*cause) => {
                let cause = format!("{name} is in cold storage, and must be restored first");
                return io::Error::new(COLD, cause);
            }
            object_store::Error::NotFound { .. } if !NO_BUCKET.contains(&&*cause) => {
                return absent(name);
            }
            object_store::Error::AlreadyExists { .. } => io::ErrorKind::AlreadyExists,
            _ if Failure::of(error).is_passing() => AWAY,
            _ => io::ErrorKind::Other,
        };
        for secret in &self.secrets {
            cause = cause.replace(secret, "...");
        }
        io::Error::new(kind, format!("{name}: the store fails: {cause}"))
    }

    async fn read_start(&self, name: &str) -> io::Result<(u64, Bytes)> {
        let read = || async {
            let found = self.store.get(&name.into()).await?;
            let size = found.meta.size;
            Ok((size, if size <= READ_BYTES { found.bytes().await? } else { Bytes::new() }))
        };
        self.request(name, read).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<(u64, Bytes)> {
        let (path, len) = (name.into(), range.end - range.start);
        match self.request(name, || self.store.get_range(&path, range.clone())).await {
            Ok(bytes) if bytes.len() as u64 == len => Ok((len, bytes)),
            Ok(_) => Err(cut_short(name)),
            Err(error) if error.kind() != io::ErrorKind::Other => Err(error),
            // A range that starts past the end fails as any other request does.
            Err(error) => match self.request(name, || self.store.head(&path)).await {
                Ok(found) if found.size < range.end => Err(cut_short(name)),
                _ => Err(error),
            },
        }
    }

    /// The library's listing of a directory leaves out a file that it cannot look at.
    async fn list_directory(&self, folder: &str, path: PathBuf) -> io::Result<Vec<String>> {
        let list = move || {
            let entries = if_present(fs::read_dir(&path))?.into_iter().flatten();
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        };
        let fails = |error| io::Error::other(format!("{folder}/: the store fails: {error}"));
        let repeated = self.repeats.of(|| on_a_thread(list.clone()));
        self.in_turn(folder, async { repeated.await.map_err(fails) }).await
    }

    /// The library follows the pages of a long listing.
    async fn list_bucket(&self, folder: &str) -> io::Result<Vec<String>> {
        let path = Path::from(folder);
        let list = || self.store.list_with_delimiter(Some(&path));
        let ListResult { objects, common_prefixes, .. } = self.request(folder, list).await?;
        let paths = objects.into_iter().map(|it| it.location).chain(common_prefixes);
        // A web console makes a folder as an empty object that has the folder's own name.
        Ok(paths
            .filter(|it| *it != path)
            .filter_map(|it| Some(it.filename()?.to_owned()))
            .collect())
    }
}

impl Store for Connection {
    fn read(&self, reads: &[Read]) -> Vec<io::Result<(u64, Bytes)>> {
        self.threads.each(reads.iter().map(async |(name, range)| match range {
            Some(range) => self.read_range(name, range.clone()).await,
            None => self.read_start(name).await,
        }))
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        let path = name.into();
        let found = self.threads.block_on(self.request(name, || self.store.head(&path)));
        Ok(if_present(found)?.is_some())
    }

    fn list(&self, folders: &[String]) -> Vec<io::Result<Vec<String>>> {
        self.threads.each(folders.iter().map(async |folder| match &self.directory {
            Some(directory) => self.list_directory(folder, directory.join(folder)).await,
            None => self.list_bucket(folder).await,
        }))
    }

    fn put(&self, name: &str, bytes: Bytes, replaces: bool) -> io::Result<()> {
        let path = name.into();
        let put = |mode: PutMode| {
            let put = || self.store.put_opts(&path, bytes.clone().into(), mode.clone().into());
            self.threads.block_on(self.request(name, put)).map(drop)
        };
        if replaces {
            return put(PutMode::Overwrite);
        }
        match put(PutMode::Create) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            // The library creates a file by a hard link, which many shares lack. It replaces by renaming.
            Err(error) if error.kind() == io::ErrorKind::Other && self.directory.is_some() => {
                if self.has(name)? {
                    Err(error)
                } else {
                    put(PutMode::Overwrite)
                }
            }
            created => created,
        }
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connection").finish_non_exhaustive()
    }
}
