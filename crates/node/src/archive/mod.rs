//! A node's archive: what it knows of it, and the thread that fills and checks it.
//!
//! The store is not trusted. The node keeps the root of each index that it has worked out from
//! verified bodies, and lets bodies be pruned only just after it has read them back.

mod epoch;
mod identity;
mod lacks;
mod mirrors;
mod restore;
mod rival;
mod roots;
mod tasks;
mod uploader;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, OnceLock};

use keyturn_archive::index::{Finder, Root, Span, Trusted};
use keyturn_archive::{Tables, Traffic, is_loss};
use keyturn_chain::{Body, Epochs, Height, decode};
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, Proofs, damaged, within};
use keyturn_store::ChainStore;
use parking_lot::Mutex;
use rangemap::RangeSet;

use self::identity::ANOTHER_ARCHIVE;
use self::lacks::Lack;
pub use self::mirrors::Mirror;
pub use self::restore::{Restored, restore};
pub use self::roots::FILE as ROOTS_FILE;
pub use self::uploader::upload;

/// How the trouble of a node begins that must not be resumed.
pub const ARCHIVE_IS_AHEAD: &str = "the archive has later blocks than this node";
/// The same for one that cannot tell yet.
pub const ARCHIVE_IS_UNREAD: &str = "the node has yet to look over its archive";

/// What the uploader shares with the API.
#[derive(Debug, Default)]
pub struct ArchiveState {
    known: Mutex<Known>,
    /// Set once the archive could be opened.
    readers: OnceLock<(Finder, Tables)>,
    pub traffic: Arc<Traffic>,
}

#[derive(Debug, Default)]
struct Known {
    roots: BTreeMap<Span, Root>,
    /// The archive's last block when it was last looked over. Nothing about it is verified.
    surveyed_end: Option<Height>,
    /// The epochs that have a root, and were whole when they were last read.
    whole: RangeSet<u64>,
    /// The epochs that are whole, or whose lack is known.
    tried: RangeSet<u64>,
    /// What the archive lacks and this node could not supply.
    lacking: BTreeMap<Span, Lack>,
    /// The gaps from before this start, until they are tried again. The start may have named another copy.
    inherited: BTreeSet<Span>,
    /// Whether the operator lets the last copy of signatures go, so that their lack is no gap.
    forgoes_signatures: bool,
    /// What a look-up has found damaged, until the uploader gets to it.
    suspects: BTreeSet<Span>,
    /// What a look-up could not read. It is suspect if the rest of the store can be read.
    unread: BTreeSet<Span>,
    /// Why the uploader's last step failed, or an earlier one that has yet to succeed.
    failure: Option<String>,
    /// A look-up could not reach the archive, so the uploader tries at once.
    is_in_doubt: bool,
    /// The operator has asked to resume the node, which the uploader does after another survey.
    is_resume_asked: bool,
    /// How often damage was found, mended or not.
    damage_found: u64,
}

impl Known {
    /// What the operator has to see to, with the cause.
    fn gaps(&self) -> impl DoubleEndedIterator<Item = (Span, &str)> {
        let each = self.lacking.iter();
        each.filter_map(|(&span, lack)| Some((span, lack.cause(self.forgoes_signatures)?)))
    }

    fn is_beyond_mending(&self, span: Span) -> bool {
        self.lacks_bodies(span) && !self.inherited.contains(&span)
    }

    fn lacks_bodies(&self, span: Span) -> bool {
        self.lacking.get(&span).is_some_and(|lack| lack.bodies.is_some())
    }
}

/// The archive's part of the status and the metrics.
#[derive(Debug, Default)]
pub struct ArchiveHealth {
    pub archived: Height,
    pub trouble: Option<String>,
    pub is_failing: bool,
    pub lacking: u64,
    pub damage_found: u64,
}

impl ArchiveState {
    pub fn readers(&self) -> Option<&(Finder, Tables)> {
        self.readers.get()
    }

    pub fn ask_to_resume(&self) {
        self.known.lock().is_resume_asked = true;
    }

    pub fn doubt(&self) {
        self.known.lock().is_in_doubt = true;
    }

    /// What look-ups have found damaged, and is not known to be beyond mending.
    pub fn suspects(&self) -> Vec<Span> {
        let known = self.known.lock();
        known.suspects.iter().copied().filter(|&span| !known.is_beyond_mending(span)).collect()
    }

    pub fn is_yet_to_try(&self, spans: &[Span]) -> bool {
        let known = self.known.lock();
        spans.iter().any(|span| known.suspects.contains(span))
    }

    pub fn lacks_all(&self, spans: &[Span]) -> bool {
        let known = self.known.lock();
        spans.iter().all(|&span| known.is_beyond_mending(span))
    }

    /// Why a node whose headers end at `tip` might decide blocks anew if it were resumed.
    pub fn lead_over(&self, tip: Height) -> Option<String> {
        let known = self.known.lock();
        match (known.surveyed_end, &known.failure) {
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

    pub fn health(&self, epochs: Epochs) -> ArchiveHealth {
        let known = self.known.lock();
        let count = known.gaps().count();
        let lacks = known.gaps().next().map(|(span, cause)| {
            let epoch = span.epochs().start;
            let (first, last) = (epochs.first_header(epoch), epochs.last(span.epochs().end - 1));
            format!("the archive has {count} gaps, the first in heights {first} to {last}: {cause}")
        });
        // Below it, each epoch is either safe or shown as a gap.
        let safe = within(&known.whole, known.tried.get(&0).cloned().unwrap_or_default());
        ArchiveHealth {
            archived: safe.last().map_or(Height::GENESIS, |run| epochs.last(run.end - 1)),
            trouble: known.failure.clone().or(lacks),
            is_failing: known.failure.is_some(),
            lacking: count as u64,
            damage_found: known.damage_found,
        }
    }

    /// The height from which on the node can serve every body, if its disk has them from `local` on.
    pub fn earliest_body(&self, epochs: Epochs, local: Height) -> Height {
        let run = self.known.lock().whole.get(&epochs.of(local.back(1))).cloned();
        run.map_or(local, |run| epochs.first_header(run.start))
    }
}

impl Trusted for ArchiveState {
    fn root(&self, span: Span) -> Option<Root> {
        self.known.lock().roots.get(&span).copied()
    }

    fn report(&self, span: Span, error: &io::Error) {
        let mut known = self.known.lock();
        // Clients can ask for a lost block again and again, and each check reads a whole epoch.
        if !known.roots.contains_key(&span) || known.lacks_bodies(span) {
            return;
        }
        if !is_loss(error) {
            known.unread.insert(span);
        } else if known.suspects.insert(span) {
            known.damage_found += 1;
            tracing::warn!(%error, "a look-up found the archive damaged");
        }
    }
}

/// The body in `bytes`, if it is the one whose contents have this hash.
pub fn verified_body(height: Height, contents: &Hash, bytes: &[u8]) -> io::Result<Body> {
    let body = decode::<Body>(bytes).ok().filter(|body| body.contents().hash() == *contents);
    let cause = || format!("the archive's body of block {height} does not match its header");
    body.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, cause()))
}

/// The hash of the contents of a block, by the node's own header, unless it has yet to check that.
pub fn contents_hash(store: &ChainStore, height: Height) -> io::Result<Option<Hash>> {
    if height < store.headers_from() {
        return Ok(None);
    }
    let stored = store.stored_headers(height..=height)?.pop();
    Ok(Some(stored.ok_or_else(|| damaged("a header is missing"))?.contents))
}
