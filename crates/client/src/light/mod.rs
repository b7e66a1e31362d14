//! The light client: it asks any node, and believes only what it can verify.

mod commits;
mod reads;
mod survey;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keyturn_api::{Commit, ErrorCode};
use keyturn_chain::{
    Body, Checkpoint, Distrust, Genesis, Handover, Header, Height, Schedule, Support, Trust,
    Verified,
};
use keyturn_crypto::Hash;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Mutex as Turn, watch};
use tokio::time::timeout;

pub use self::commits::Commits;
pub use self::reads::{Lookup, Statement};
pub use self::survey::Survey;
use crate::pool::Pool;
use crate::{Node, Result};

/// Verifies headers, receipts, balances and statements from nodes that it need not trust.
///
/// It follows committee changes only. Clones share what they have verified.
#[derive(Debug, Clone)]
pub struct Light(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    genesis: Genesis,
    pool: Pool,
    trust: RwLock<Trust>,
    /// Every change of committee that is trusted, for proof files.
    handovers: Mutex<Vec<Handover>>,
    /// The newest trusted height. It signals each newly trusted header, older ones too.
    tip: watch::Sender<Height>,
    /// The first sign of two certified histories. From then on nothing is believed.
    conflict: Mutex<Option<Distrust>>,
    /// These make each certificate and handover the work of one task, however many wait for it.
    verifying: Turn<()>,
    following: Turn<()>,
    fetching: Mutex<HashMap<Height, Weak<Turn<()>>>>,
}

impl Light {
    /// Starts from `genesis`, anchored at `checkpoint` if there is one. It asks nothing yet.
    pub fn new(genesis: Genesis, checkpoint: Option<Checkpoint>, nodes: &[String]) -> Result<Self> {
        Ok(Self(Arc::new(Shared {
            trust: RwLock::new(Trust::new(&genesis, checkpoint)?),
            genesis,
            pool: Pool::new(nodes)?,
            handovers: Mutex::default(),
            tip: watch::Sender::default(),
            conflict: Mutex::default(),
            verifying: Turn::default(),
            following: Turn::default(),
            fetching: Mutex::default(),
        })))
    }

    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The genesis hash, which transfers are signed for.
    pub fn network(&self) -> Hash {
        *self.0.trust.read().schedule().network()
    }

    /// The checkpoint that anchors it. Without one, keys of past committees can deceive it.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.0.trust.read().checkpoint()
    }

    /// The committees that it has followed so far.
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

    pub(crate) fn pool(&self) -> &Pool {
        &self.0.pool
    }

    pub(crate) fn block_time(&self) -> Duration {
        Duration::from_millis(self.0.genesis.block_ms.into())
    }

    /// The committed header at `height`, with what proves it.
    pub async fn block(&self, height: Height) -> Result<(Header, Support)> {
        self.read(async |node| self.block_from(&node, height).await).await
    }

    /// As [`Self::block`], from one node.
    pub(crate) async fn block_from(
        &self,
        node: &Node,
        height: Height,
    ) -> Result<(Header, Support)> {
        let (header, support) = self.unverified_block(node, height).await?;
        if matches!(support, Support::Certificate { .. }) {
            self.follow_committees(node, &header).await?;
        }
        self.verify(header.clone(), support.clone(), node).await?;
        Ok((header, support))
    }

    async fn unverified_block(&self, node: &Node, height: Height) -> Result<(Header, Support)> {
        let (header, support) = match self.checkpoint() {
            Some(checkpoint) if height == checkpoint.height => (
                self.checkpoint_header(node).await?.expect("it is anchored"),
                Support::Checkpoint(None),
            ),
            Some(checkpoint) if height < checkpoint.height => {
                let record = node.ancestry(height, checkpoint.height).await?;
                (record.header.0, Support::Checkpoint(Some(record.ancestry.0)))
            }
            _ => node.evidence(height).await?.into_support(),
        };
        if header.height != height {
            return Err(node.bad_answer(format_args!("block {} for {height}", header.height)));
        }
        Ok((header, support))
    }

    /// Checks that `header`, which `node` gave, is committed. It first waits up to `grace` for the
    /// commit stream to bring the certificate.
    pub(crate) async fn confirm(
        &self,
        node: &Node,
        header: &Header,
        grace: Duration,
    ) -> Result<()> {
        if timeout(grace, self.known(header)).await.is_err() {
            tokio::select! {
                () = self.known(header) => {}
                fetched = self.fetch_once(header) => fetched?,
            }
            if !self.knows(header) {
                return Err(node.bad_answer(format_args!("its block {} is forged", header.height)));
            }
        }
        self.no_conflict()
    }

    /// Checks a frame of `node`'s commit stream, unless its header is trusted already. The body is
    /// left unchecked.
    pub(crate) async fn accept_commit(
        &self,
        node: &Node,
        commit: Commit,
    ) -> Result<(Header, Option<Body>)> {
        let Commit { header, evidence, body } = commit;
        match evidence.filter(|_| !self.0.trust.read().needs_path(header.height)) {
            Some(evidence) if !self.knows(&header) => {
                self.follow_committees(node, &header).await?;
                let _turn = self.0.verifying.lock().await;
                if !self.knows(&header) {
                    self.verify(header.clone(), evidence.into_support().1, node).await?;
                }
            }
            _ => self.confirm(node, &header, Duration::ZERO).await?,
        }
        Ok((header, body))
    }

    fn knows(&self, header: &Header) -> bool {
        self.0.trust.read().knows(header)
    }

    async fn known(&self, header: &Header) {
        let mut heights = self.heights();
        while !self.knows(header) {
            heights.changed().await.expect("the light client owns the sender");
        }
    }

    async fn fetch_once(&self, header: &Header) -> Result<()> {
        let turn = {
            let mut fetching = self.0.fetching.lock();
            fetching.retain(|_, turn| turn.strong_count() > 0);
            let turn = fetching.get(&header.height).and_then(Weak::upgrade).unwrap_or_default();
            fetching.insert(header.height, Arc::downgrade(&turn));
            turn
        };
        let _turn = turn.lock().await;
        if self.knows(header) {
            return Ok(());
        }
        self.pool().ask(async |node| self.block_from(&node, header.height).await).await.map(drop)
    }

    async fn verify(&self, header: Header, support: Support, node: &Node) -> Result<()> {
        let trust = self.0.trust.read().clone();
        let verified = off_thread(move || trust.verify(&header, &support)).await;
        self.remember(&verified.map_err(|distrust| node.bad_answer(distrust))?)
    }

    fn remember(&self, header: &Verified<Header>) -> Result<()> {
        if let Err(conflict) = self.0.trust.write().remember(header) {
            self.0.conflict.lock().get_or_insert(conflict);
        }
        self.0.tip.send_modify(|tip| *tip = header.height.max(*tip));
        self.no_conflict()
    }

    fn no_conflict(&self) -> Result<()> {
        self.0.conflict.lock().clone().map_or(Ok(()), |conflict| Err(conflict.into()))
    }

    /// The checkpoint's header, if it is anchored.
    pub(crate) async fn checkpoint_header(&self, node: &Node) -> Result<Option<Header>> {
        let Some(checkpoint) = self.checkpoint() else { return Ok(None) };
        if self.0.trust.read().checkpoint_header().is_none() {
            let header = node.block(checkpoint.height).await?.header;
            let header = header.ok_or_else(|| node.bad_answer("a block has no header"))?;
            let learnt = self.0.trust.write().learn_checkpoint(header.0);
            learnt.map_err(|distrust| node.bad_answer(distrust))?;
        }
        Ok(self.0.trust.read().checkpoint_header().cloned())
    }

    /// Fetches from `node` the changes of committee that lead to those which `header` names.
    async fn follow_committees(&self, node: &Node, header: &Header) -> Result<()> {
        self.checkpoint_header(node).await?;
        let holds = |committee| self.0.trust.read().holds(committee);
        if holds(header.committee) {
            return Ok(());
        }
        // A node that hangs with the turn in hand must not hold up the others for long.
        let _turn = timeout(self.block_time(), self.0.following.lock()).await;
        if !holds(header.committee) {
            self.fetch_handovers(node).await?;
        }
        if holds(header.committee) {
            return Ok(());
        }
        Err(node.lacks(ErrorCode::NotFound, "no change of committee leads to its block"))
    }

    /// Takes the changes of committee that `node` has beyond those trusted.
    pub(crate) async fn fetch_handovers(&self, node: &Node) -> Result<()> {
        let (mut unaccepted, mut more) = (Vec::new(), true);
        // Each page is checked before the next is asked for, so a liar cannot go on for ever.
        let mut schedule = self.schedule();
        while more {
            let page;
            (page, more) = node.handovers(schedule.newest().number).await?;
            let checked = off_thread(move || {
                page.iter().try_for_each(|next| schedule.hand_over(next)).map(|()| (schedule, page))
            });
            let (extended, page) = checked.await.map_err(|rejection| node.bad_answer(rejection))?;
            schedule = extended;
            unaccepted.extend(page);
        }
        let mut trust = self.0.trust.write();
        let known = trust.schedule().newest().number;
        trust.adopt(schedule).map_err(|distrust| node.bad_answer(distrust))?;
        unaccepted.retain(|next| next.committee.number > known);
        self.0.handovers.lock().extend(unaccepted);
        Ok(())
    }
}

/// A hybrid certificate takes milliseconds to check, which would hold up other tasks.
async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
