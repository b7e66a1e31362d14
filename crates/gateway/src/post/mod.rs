//! The messages that the account gets, and the ends of holds. All that is kept here only saves reads, so
//! any copy of the gateway gives the same answers (journal/inbox.md).

mod ends;
mod feed;
mod id;
mod letters;
mod listing;
mod past;
mod patience;
mod recent;
mod returns;

use std::sync::Arc;

use keyturn_chain::{AccountId, Annex, Details, Entry, Height, Pledge, Reference, Role};
use keyturn_client::{Cursor, Incoming, Light};
use keyturn_crypto::Hash;
use keyturn_iso20022::{Currency, Proved};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::JoinSet;

use self::ends::LoggedEnds;
use self::feed::Feed;
pub use self::id::MessageId;
pub use self::letters::Gist;
use self::letters::Letters;
pub use self::listing::{Listed, Stop};
use self::recent::Recent;
use crate::members::Known;
use crate::secret::Keys;

/// The entries that the inbox lists, or that end a hold.
const ROLES: &[Role] = &[Role::Receiver, Role::Creditor, Role::Told, Role::Debtor];
/// The least that is remembered: of entries, and of bytes of ciphertext.
const KEPT_ENTRIES: usize = 1 << 16;
const KEPT_BYTES: usize = 32 << 20;

/// One message can name thousands of blocks.
const READS_AT_ONCE: usize = 32;

/// The version that a report names if it cannot know that of its transaction.
pub const USUAL_TRANSFER: &str = "pacs.008.001.08";

/// Something that many callers want at once, and that only the first of them reads.
type Once<T> = Arc<OnceCell<T>>;

pub struct Post {
    light: Light,
    account: AccountId,
    pub feed: Arc<Feed>,
    logged: LoggedEnds,
    /// The entries that made holds for this account, by their sender and reference.
    holds: Arc<Mutex<Recent<(AccountId, Reference), Entry>>>,
    blocks: Mutex<Recent<Height, Once<past::Entries>>>,
    letters: Mutex<Recent<Height, Once<Letters>>>,
    gists: Mutex<Recent<MessageId, Arc<Gist>>>,
    reads: Semaphore,
    _tasks: JoinSet<()>,
}

/// What reading a message takes.
#[derive(Clone)]
pub struct Reader {
    pub known: Known,
    pub keys: Arc<Keys>,
    pub currency: Currency,
}

/// The account's entries of one block, as far as they have one of [`ROLES`].
pub struct Block {
    /// The place in the statement just before it.
    pub before: Cursor,
    pub time_ms: u64,
    pub entries: Arc<[Entry]>,
}

impl Block {
    fn all_of(page: Incoming) -> Vec<Arc<Self>> {
        let lines = Vec::from_iter(page.payments.into_iter().zip(page.places));
        let blocks = lines.chunk_by(|one, next| one.1.0 == next.1.0).map(|lines| {
            let ((_, time_ms), (before, _)) = lines[0];
            Arc::new(Self {
                before,
                time_ms,
                entries: lines.iter().map(|it| it.0.0.clone()).collect(),
            })
        });
        blocks.collect()
    }
}

impl Post {
    /// It reads nothing until it is asked.
    pub fn start(light: Light, account: AccountId) -> Self {
        let (mut tasks, holds) = (JoinSet::new(), Arc::new(Recent::new(KEPT_ENTRIES).into()));
        let (feed, noted) = (Arc::new(Feed::new(account)), Arc::clone(&holds));
        tasks.spawn(feed.clone().run(light.clone(), move |it| past::note_holds(&noted, it)));
        Self {
            logged: LoggedEnds::start(light.clone(), &mut tasks),
            light,
            account,
            feed,
            holds,
            blocks: Recent::new(KEPT_ENTRIES).into(),
            letters: Recent::new(KEPT_BYTES).into(),
            gists: Recent::new(KEPT_ENTRIES).into(),
            reads: Semaphore::new(READS_AT_ONCE),
            _tasks: tasks,
        }
    }
}

/// The commitment of the message that `entry` is of.
pub fn commitment(entry: &Entry) -> Option<Hash> {
    match entry.annex.as_deref()? {
        Annex::Message(commitment) => Some(*commitment),
        Annex::Declined(_) => None,
    }
}

/// The payment or hold for `receiver` that its `entry` is of.
pub fn pledge(receiver: AccountId, entry: &Entry) -> Pledge {
    let Entry { counterparty: sender, reference, amount, .. } = *entry;
    Pledge { sender, reference, receiver, amount, details: Details::clone(&entry.details) }
}

pub fn proved(entry: &Entry) -> Proved {
    Proved { id: entry.transfer, height: entry.height, outcome: entry.outcome }
}
