//! The light client: it asks any node, and believes only what it can verify.

mod acknowledged;
mod backwards;
mod catch_up;
mod clearing;
mod commits;
mod committees;
mod following;
mod headers;
mod incoming;
mod interbank;
mod newest;
mod options;
mod proofs;
mod receipts;
mod register;
mod standings;
mod statements;
mod survey;
mod times;

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::TryFutureExt;
use keyturn_api::ErrorCode;
use keyturn_chain::{
    AccountProof, Checkpoint, CheckpointStatus, Genesis, Handover, Header, Height, Schedule,
    Support, Trust, Verified,
};
use keyturn_crypto::{Hash, ProtocolVersion, Retired};
use keyturn_files::{CheckpointFile, files};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Mutex as Turn, watch};
use tokio::time::{Instant, sleep};

pub(crate) use self::backwards::Backwards;
use self::catch_up::CatchUp;
pub use self::clearing::HoldState;
pub use self::commits::Commits;
use self::committees::Anchoring;
pub use self::following::Following;
pub use self::incoming::{Cursor, Incoming};
pub use self::newest::Standing;
pub use self::options::{Notice, Options};
pub use self::statements::Statement;
pub use self::survey::Survey;
use crate::past::OpenNames;
use crate::pool::Pool;
use crate::{Error, Node, Result};

/// How long a read goes on while every node is busy or behind.
const READ_PATIENCE: Duration = Duration::from_secs(10);
const READ_PAUSE: Duration = Duration::from_millis(100);
/// The most that one healthy node is behind another, as two behind one balancer may be.
const MAX_LAG: Duration = Duration::from_millis(500);

/// Verifies headers, receipts, balances and statements from nodes that it need not trust.
///
/// It follows committee changes only, from its checkpoint or from the anchor that an earlier run
/// left. Clones share what they have verified.
#[derive(Debug, Clone)]
pub struct Light(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    genesis: Genesis,
    options: Options,
    pool: Pool,
    trust: RwLock<Trust>,
    /// The trust that it began with.
    first_trust: Trust,
    anchoring: Anchoring,
    /// Some handovers by their committees' numbers, so that a proof file need not fetch them again.
    handovers: Mutex<BTreeMap<u32, Handover>>,
    /// The certificate that was verified last and its block's hash, for the same reason.
    last_support: Mutex<Option<(Hash, Support)>>,
    /// The account that was proved last and its height, since a search often needs it next.
    last_account: Mutex<Option<(AccountProof, Header)>>,
    /// Those of the newest verified blocks.
    times: Mutex<BTreeMap<Height, u64>>,
    /// How long the last page of a statement took to arrive.
    page_time: Mutex<Duration>,
    /// The newest trusted height. It signals each newly trusted header, older ones too.
    tip: watch::Sender<Height>,
    /// A height that the chain is known to have reached, from an earlier run.
    expected: Mutex<Height>,
    /// The first sign of two certified histories. From then on nothing is believed.
    conflict: Mutex<Option<Error>>,
    /// These make each certificate the work of one task, however many wait for it.
    verifying: Turn<()>,
    fetching: Mutex<HashMap<Height, Weak<Turn<()>>>>,
    names: OpenNames,
}

impl Light {
    /// Starts from `genesis`, anchored at `checkpoint` if there is one. It asks nothing yet.
    pub fn new(genesis: Genesis, checkpoint: Option<Checkpoint>, nodes: &[String]) -> Result<Self> {
        Self::with_options(genesis, checkpoint, nodes, Options::default())
    }

    /// As [`Self::new`], from a genesis file and any checkpoint beside it: `genesis.checkpoint` for
    /// `genesis.json`.
    pub fn open(genesis_file: &Path, nodes: &[String]) -> Result<Self> {
        let genesis = files::read_genesis(genesis_file)?;
        let header = CheckpointFile::beside(genesis_file, genesis.hash()).read()?;
        Self::new(genesis, header.as_ref().map(Checkpoint::of), nodes)
    }

    pub fn with_options(
        genesis: Genesis,
        checkpoint: Option<Checkpoint>,
        nodes: &[String],
        options: Options,
    ) -> Result<Self> {
        let network = Some(genesis.hash());
        let node = |url: &String| Node::with_passes(url, options.passes.clone(), network);
        let nodes = nodes.iter().map(node).collect::<Result<_>>()?;
        let mut trust = Trust::new(&genesis, checkpoint)?;
        let anchoring = Anchoring::resume(&mut trust, &options)?;
        let light = Self::assemble(genesis, options, nodes, trust, anchoring)?;
        light.warn_of_old_checkpoint();
        light.note_closure();
        if !light.0.options.allow_stale {
            light.recall_acknowledged();
        }
        Ok(light)
    }

    fn assemble(
        genesis: Genesis,
        options: Options,
        nodes: Vec<Node>,
        trust: Trust,
        anchoring: Anchoring,
    ) -> Result<Self> {
        Ok(Self(Arc::new(Shared {
            genesis,
            options,
            pool: Pool::new(nodes)?,
            first_trust: trust.clone(),
            trust: RwLock::new(trust),
            anchoring,
            handovers: Mutex::default(),
            last_support: Mutex::default(),
            last_account: Mutex::default(),
            times: Mutex::default(),
            page_time: Mutex::default(),
            tip: watch::Sender::default(),
            expected: Mutex::default(),
            conflict: Mutex::default(),
            verifying: Turn::default(),
            fetching: Mutex::default(),
            names: OpenNames::default(),
        })))
    }

    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The genesis hash, which transfers are signed for.
    pub fn network(&self) -> Hash {
        *self.0.trust.read().schedule().network()
    }

    /// Whether its checkpoint anchors it. If not, keys of past committees can deceive it. A
    /// checkpoint becomes too old once the client has followed a migration or a retirement.
    pub fn checkpoint_status(&self) -> CheckpointStatus {
        self.0.trust.read().checkpoint_status()
    }

    /// The checkpoint that it was given.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.0.trust.read().checkpoint()
    }

    /// The committees that it has followed so far, from the one at which it started.
    pub fn schedule(&self) -> Schedule {
        self.0.trust.read().schedule().clone()
    }

    /// The newest header that it trusts.
    pub fn newest(&self) -> Option<Header> {
        self.0.trust.read().newest().cloned()
    }

    /// [`Self::height`], in a form that can be waited on.
    pub fn heights(&self) -> watch::Receiver<Height> {
        self.0.tip.subscribe()
    }

    /// The newest trusted height.
    pub fn height(&self) -> Height {
        *self.0.tip.borrow()
    }

    /// The last valid height for an attempt at a payment that had no outcome up to the verified
    /// height `since`.
    ///
    /// An attempt that commits after `since` holds the reference for a whole window, which
    /// outlasts this height, so at most one takes effect. A node that lags a little accepts it too.
    pub fn last_valid(&self, since: Height) -> Height {
        let window = self.0.genesis.window_blocks;
        since + (window - window / 8)
    }

    /// The time between blocks under the newest committee that it knows.
    pub fn block_time(&self) -> Duration {
        self.0.genesis.block_settings(self.0.trust.read().schedule().newest()).block_time()
    }

    /// The protocol version of the newest committee that it knows.
    pub fn version(&self) -> ProtocolVersion {
        self.0.trust.read().schedule().newest().version
    }

    /// Whether the newest committee that it knows is closed.
    pub fn is_closed(&self) -> bool {
        self.0.trust.read().schedule().newest().access().is_closed
    }

    /// Whether nodes show it all accounts and whole blocks: the network is open, or it is a validator or a reader.
    pub(crate) fn sees_everything(&self) -> bool {
        !self.is_closed() || self.passes().has(None)
    }

    /// Whom it speaks for in a closed network.
    pub fn passes(&self) -> &crate::Passes {
        &self.0.options.passes
    }

    fn note_closure(&self) {
        if self.is_closed() {
            self.passes().note_closed();
        }
    }

    /// The schemes that the newest committee which it trusts has retired.
    pub fn retired(&self) -> Retired {
        self.0.trust.read().schedule().newest().retired().clone()
    }

    /// Where this machine keeps one `kind` of state for this network.
    pub fn state_dir(&self, kind: &str) -> Option<PathBuf> {
        Some(self.0.options.anchors.as_ref()?.join(format!("{}.{kind}", self.network())))
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.0.pool
    }

    pub(crate) fn options(&self) -> &Options {
        &self.0.options
    }

    pub(crate) fn open_names(&self) -> &OpenNames {
        &self.0.names
    }

    pub(crate) fn notify(&self, notice: Notice) {
        (self.0.options.on_notice)(notice);
    }

    /// Asks the nodes in turn.
    pub(crate) async fn read<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Node) -> F,
    ) -> Result<T> {
        self.persist(|| self.pool().ask(&read)).await
    }

    /// As [`Self::read`], for something that is known to be committed.
    pub(crate) async fn read_known<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Node) -> F,
    ) -> Result<T> {
        self.read(|node| read(node).map_err(Error::if_absent_behind)).await
    }

    /// Tries again for a while if the nodes will soon be able to answer, and once if they lack what
    /// is wanted: the caller may have learnt of it from a node that is a moment ahead.
    pub(crate) async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let (mut give_up, mut was_absent) = (Instant::now() + READ_PATIENCE, false);
        let (mut was_lone, mut catch_up) = (false, CatchUp::default());
        loop {
            let pause = match read().await {
                Err(error)
                    if error.api_code() == Some(ErrorCode::CatchingUp)
                        && self
                            .lag()
                            .is_some_and(|lag| catch_up.ends_soon(Instant::now(), lag)) =>
                {
                    give_up = Instant::now() + READ_PATIENCE;
                    READ_PAUSE
                }
                Err(error) if error.is_passing() && Instant::now() < give_up => READ_PAUSE,
                Err(error) if error.api_code() == Some(ErrorCode::NotFound) && !was_absent => {
                    was_absent = true;
                    self.block_time().min(MAX_LAG)
                }
                // One lost connection must not make a second faulty node.
                Err(Error::Mixed { is_lone: true, .. }) if !was_lone => {
                    was_lone = true;
                    READ_PAUSE
                }
                answer => return answer,
            };
            sleep(pause).await;
        }
    }

    fn remember(&self, header: &Verified<Header>) -> Result<()> {
        let remembered = self.0.trust.write().remember(header).map_err(Error::from);
        remembered.map_err(|error| self.stop_if_conflict(error))?;
        self.note_time(header);
        self.note_closure();
        self.0.tip.send_modify(|tip| *tip = header.height.max(*tip));
        self.no_conflict()
    }

    fn stop_if_conflict(&self, error: Error) -> Error {
        if error.is_conflict() {
            self.0.conflict.lock().get_or_insert_with(|| error.clone());
        }
        error
    }

    fn no_conflict(&self) -> Result<()> {
        self.0.conflict.lock().clone().map_or(Ok(()), Err)
    }
}

fn behind(node: &Node, height: Height) -> Error {
    node.lacks(ErrorCode::CatchingUp, format_args!("it has not reached height {height}"))
}

/// For work that would hold up other tasks, such as checking a hybrid certificate.
pub(crate) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
