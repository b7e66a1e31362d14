//! What the API's thread sees of a running node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use keyturn_chain::{Checkpoint, Genesis, Height, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::Bundle;
use keyturn_mesh::Board;
use keyturn_protocol::executor::{Committed, Reached, Shared};
use keyturn_protocol::{Attendance, Event, Input, Lateness, Status};
use keyturn_storage::ChainReader;
use keyturn_store::ChainStore;
use parking_lot::RwLock;
use tokio::sync::{broadcast, watch};

use crate::archive::ArchiveState;
use crate::runtime::{Command, DiskWatch, Inbox, OwnKeys};
use crate::{Config, Home};

/// The replica as of its last change of standing, height or round.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct View {
    pub status: Status,
    /// A change of these alone wakes nobody.
    pub lateness: Arc<BTreeMap<ValidatorId, Lateness>>,
    pub latest_attendance: Arc<BTreeMap<ValidatorId, Attendance>>,
}

/// Figures of the mesh and the threads, for metrics.
#[derive(Debug, Default)]
pub struct Counters {
    pub mesh: Arc<keyturn_mesh::Counters>,
    /// Syncs of the signing record, and the time that they took.
    pub log_syncs: AtomicU64,
    pub log_sync_micros: AtomicU64,
}

#[derive(Clone)]
pub struct Handle {
    pub home: Home,
    pub genesis: Arc<Genesis>,
    pub config: Arc<Config>,
    pub ledger: Shared,
    pub reached: Arc<RwLock<Reached>>,
    pub store: ChainStore,
    pub(crate) archive: Option<Arc<ArchiveState>>,
    pub view: watch::Receiver<View>,
    pub counters: Arc<Counters>,
    pub board: Arc<Board>,
    pub(crate) disk: DiskWatch,
    /// The fingerprints of the keys that the node can sign with.
    pub usable_keys: Arc<RwLock<Vec<Hash>>>,
    pub(crate) own_keys: OwnKeys,
    /// The height of the last vote that its record or its signer's guard had at the start.
    pub(crate) voted_at: Height,
    /// Whether it is a standby: its signer serves another node.
    pub stands_by: Arc<AtomicBool>,
    /// Why its signer gives it no keys, or no signatures.
    pub signer_trouble: Arc<RwLock<Option<String>>>,
    /// Subscribe to hear the replica's events. A receiver that lags loses the oldest.
    pub events: broadcast::Sender<Event>,
    /// Likewise for blocks, once they are durable.
    pub commits: broadcast::Sender<Arc<Committed>>,
    pub(crate) inbox: Inbox,
    /// The replica's times count from here.
    pub(crate) origin: Instant,
    /// When its lane next takes transfers, in microseconds.
    pub(crate) collects_at: Arc<AtomicU64>,
}

impl Handle {
    /// Hands transfers and control messages to the replica's lane. Each call may wake its thread,
    /// so offer many at once. It never blocks: the caller bounds how much it has on offer.
    pub fn offer(&self, bundle: Bundle, again: bool) {
        self.inbox.push(Command::Input(Input::Offer { bundle, again }));
    }

    /// Takes the operator's request to resume, if that still stands and is for this node's last block.
    pub(crate) fn resume_if_asked(&self) {
        let Reached { height, hash, .. } = *self.reached.read();
        let last = Checkpoint { height, hash };
        let headers = self.store.extent().headers;
        if headers > height {
            tracing::warn!("it is not resumed, since it has verified blocks up to {headers}");
        } else if self.home.take_resume_request(last) {
            tracing::warn!(at = %last, "the operator asks to resume");
            self.inbox.push(Command::Input(Input::Resume));
        } else {
            tracing::warn!(
                "it is not resumed, since the request has lapsed or names another block"
            );
        }
    }
}
