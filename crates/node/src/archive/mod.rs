//! A node's archive: the threads and files around the [`Reconciler`], and what the API reads of it.

mod lacks;
mod mirrors;
mod restore;
mod roots;
mod serving;
mod shell;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use keyturn_archive::index::{Finder, Root, Span, Trusted};
use keyturn_archive::{Tables, Traffic, is_cold, is_loss};
use keyturn_chain::Height;
use keyturn_crypto::Hash;
pub use keyturn_history::Restored;
use keyturn_history::{ArchiveHealth, Reconciler, Suspicion};
use keyturn_storage::{ChainReader, Proofs, damaged};
use keyturn_store::ChainStore;
use parking_lot::{Mutex, MutexGuard};

pub use self::mirrors::Mirror;
pub use self::restore::restore;
pub use self::roots::FILE as ROOTS_FILE;
pub use self::serving::{is_for_archive, serve_peers};
pub use self::shell::Shell;

/// How the trouble of a node begins that must not be resumed.
pub const ARCHIVE_IS_AHEAD: &str = "the archive has later blocks than this node";
/// The same for one that cannot tell yet.
pub const ARCHIVE_IS_UNREAD: &str = "the node has yet to look over its archive";
/// The way on for a node that cannot use its archive, which leaves that as it is.
const ANOTHER_ARCHIVE: &str = "give the node another archive: name an empty place in config.toml, \
     remove archive.id and data/archive.roots, and restart it";

/// What the archive's threads share with the API.
#[derive(Debug)]
pub struct ArchiveState {
    reconciler: Mutex<Reconciler>,
    /// Set once the archive could be opened.
    readers: OnceLock<(Finder, Tables)>,
    /// The operator has asked to resume the node, which the shell does after another survey.
    is_resume_asked: AtomicBool,
    pub traffic: Arc<Traffic>,
}

impl ArchiveState {
    /// No I/O happens under this lock, but for the note of a gap that has changed.
    pub fn reconciler(&self) -> MutexGuard<'_, Reconciler> {
        self.reconciler.lock()
    }

    pub fn readers(&self) -> Option<&(Finder, Tables)> {
        self.readers.get()
    }

    pub fn ask_to_resume(&self) {
        self.is_resume_asked.store(true, Relaxed);
    }

    pub fn health(&self, store: &ChainStore) -> ArchiveHealth {
        let due = store.due().epochs();
        self.reconciler().health(&due)
    }

    /// Why a node whose headers end at `tip` might decide blocks anew if it were resumed.
    pub fn lead_over(&self, tip: Height) -> Option<String> {
        let reconciler = self.reconciler();
        match (reconciler.survey().map(|survey| survey.end), reconciler.failure()) {
            (None, None) => Some(ARCHIVE_IS_UNREAD.to_owned()),
            (None, Some(failure)) => Some(format!(
                "{ARCHIVE_IS_UNREAD}, which may have later blocks: {failure}. If the archive is lost \
                 for good, restore from any copy of it, and then {ANOTHER_ARCHIVE}"
            )),
            (Some(end), _) if end > tip => Some(format!(
                "{ARCHIVE_IS_AHEAD}, up to {end}. If no peer has them, stop the node and run \
                 `keyturn restore`. If that cannot take them from any copy, they are lost. To go on \
                 without them, {ANOTHER_ARCHIVE}"
            )),
            (Some(_), _) => None,
        }
    }
}

impl Trusted for ArchiveState {
    fn root(&self, span: Span) -> Option<Root> {
        self.reconciler().root(span)
    }

    fn report(&self, span: Span, error: &io::Error) {
        let suspicion = if is_loss(error) { Suspicion::Damage } else { Suspicion::Doubt };
        if !is_cold(error) && self.reconciler().suspect(span, suspicion) && is_loss(error) {
            tracing::warn!(%error, "a look-up found the archive damaged");
        }
    }
}

/// The hash of the contents of a block, by the node's own header, unless it has yet to check that.
pub fn contents_hash(store: &ChainStore, height: Height) -> io::Result<Option<Hash>> {
    if height < store.headers_from() {
        return Ok(None);
    }
    let stored = store.stored_headers(height..=height)?.pop();
    Ok(Some(stored.ok_or_else(|| damaged("a header is missing"))?.contents))
}
