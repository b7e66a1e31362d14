//! Reads of the current state. A proof shows that something was once true, not that it still is, so
//! these ask every node and take the newest answer (journal/current-state.md).

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::future::{OptionFuture, join_all};
use futures_util::stream::FuturesUnordered;
use keyturn_api::paths::{self, fill};
use keyturn_api::{
    AccountRecord, ErrorCode, Standings, StandingsQuery, StateQuery, Status, Supply,
};
use keyturn_chain::{Account, AccountId, AccountProof, AssetId, Header, Height, Reason};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Light, READ_PATIENCE, READ_PAUSE, behind};
use crate::failover::Reach;
use crate::{Error, Node, Result};

/// How long the other nodes get after the first has answered.
pub(super) const GRACE: Duration = Duration::from_secs(1);
/// How long they get if the newest block so far is old.
const STALE_GRACE: Duration = Duration::from_secs(5);
/// How often a node that sees no commits is asked again whether it is ready.
const RESTART_PROBES: u32 = 4;
/// A block is old after this many block times, and this long. A node then fails its own probe too.
const OLD_BLOCKS: u32 = 10;
const OLD: Duration = Duration::from_secs(5);

/// What can be done with an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It has not been opened, so a payment to it is rejected.
    Unknown,
    Open,
    /// It receives, but cannot pay or rekey.
    Frozen,
    /// It is of another asset than the payer, or its issuer has stopped credits to it. Only
    /// [`Light::said_standings`] tells that.
    Unpayable(Reason),
}

impl Standing {
    pub(super) fn of_known(is_frozen: bool) -> Self {
        if is_frozen { Self::Frozen } else { Self::Open }
    }
}

/// Whose answers a read of the present state waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    /// Those of all nodes that are up, so that one honest node is enough.
    All,
    /// Those of two thirds, and at least three. The one that claims the most is believed last.
    Most,
    /// Those of half. A liar among them can hide only blocks that this client has not yet verified.
    Half,
}

/// What one node says is current.
struct Assertion<'a, C> {
    node: &'a Node,
    height: Height,
    content: C,
    is_doubted: bool,
}

struct Proved<'a, T> {
    node: &'a Node,
    header: Header,
    value: T,
}

impl Light {
    /// The newest block that any node proves.
    ///
    /// # Errors
    /// [`Error::Stale`] if that is old and its node sees no commits.
    pub async fn tip(&self) -> Result<Header> {
        self.tip_awaiting(Awaited::All).await
    }

    /// As [`Self::tip`], from the quicker half of the nodes. It is for reads that many payments wait for.
    pub async fn quick_tip(&self) -> Result<Header> {
        self.tip_awaiting(Awaited::Half).await
    }

    async fn tip_awaiting(&self, whom: Awaited) -> Result<Header> {
        self.tip_by(whom, async |node: &Node| Ok((self.status_from(node).await?.height, ()))).await
    }

    /// As [`Self::tip`], from nodes that have confirmed with their peers that no block is newer. So it
    /// is not below any receipt that was given before the call.
    pub async fn present(&self) -> Result<Header> {
        if self.0.options.allow_stale {
            return self.tip().await;
        }
        let claim = async |node: &Node| {
            // This read waits for that confirmation once. The status does not, and a 404 does thrice.
            // A refusal confirms nothing: it may come before that wait, or from a proxy.
            node.confirm_present().await?;
            Ok((self.status_from(node).await?.height, ()))
        };
        self.tip_by(Awaited::All, claim).await
    }

    async fn tip_by<'a, A: Future<Output = Result<(Height, ())>>>(
        &'a self,
        whom: Awaited,
        claim: impl Fn(&'a Node) -> A,
    ) -> Result<Header> {
        let prove = async |_: &Node, height, ()| Ok((self.claimed_header(height).await?, ()));
        Ok(self.persist(|| self.newest_of(whom, &claim, &prove)).await?.0)
    }

    /// The account, and the height that it is proved at: the newest that any node proves.
    pub async fn account(&self, id: AccountId) -> Result<(Account, Height)> {
        self.account_with_block(id).await.map(|(account, header)| (account, header.height))
    }

    /// As [`Self::account`], with the block's whole header, which has its time.
    pub async fn account_with_block(&self, id: AccountId) -> Result<(Account, Header)> {
        self.account_proof(id).await.map(|(proof, header)| (proof.account, header))
    }

    pub(crate) async fn account_proof(&self, id: AccountId) -> Result<(AccountProof, Header)> {
        self.account_proof_from(Awaited::All, id).await
    }

    /// As [`Self::account_proof`], from the quicker half of the nodes.
    pub(crate) async fn quick_account(&self, id: AccountId) -> Result<(AccountProof, Header)> {
        self.account_proof_from(Awaited::Half, id).await
    }

    /// The account that is about to pay. From protocol version 5 an old state gets nothing paid
    /// twice, so no single node is waited for.
    pub(crate) async fn paying_account(&self, id: AccountId) -> Result<(AccountProof, Header)> {
        self.account_proof_from(if self.has_log() { Awaited::Most } else { Awaited::All }, id).await
    }

    async fn account_proof_from(
        &self,
        whom: Awaited,
        id: AccountId,
    ) -> Result<(AccountProof, Header)> {
        let claim = async |node: &Node| {
            let (header, proof) = proof_in(self.account_record(node, id).await?, node, id)?;
            Ok((header.height, (header, proof)))
        };
        let prove = async |node: &Node, _, (header, proof)| {
            self.confirm(node, &header, Duration::ZERO).await.map(|()| (header, proof))
        };
        let read = self.persist(|| self.newest_of(whom, &claim, &prove)).await;
        if let Err(Error::Api { .. } | Error::BadAnswer { .. } | Error::Mixed { .. }) = &read {
            self.require_network().await?;
        }
        let (header, proof) = read?;
        *self.0.last_account.lock() = Some((proof.clone(), header.clone()));
        Ok((proof, header))
    }

    /// What [`Self::account`] gave last, if that was of `id`.
    pub(crate) fn last_account(&self, id: AccountId) -> Option<(Account, Height)> {
        self.last_account_proof(id).map(|(proof, header)| (proof.account, header.height))
    }

    pub(crate) fn last_account_proof(&self, id: AccountId) -> Option<(AccountProof, Header)> {
        self.0.last_account.lock().clone().filter(|(proof, _)| proof.account.posting.account == id)
    }

    /// Whether some node says that the account exists. This has no proof.
    pub async fn is_said_to_exist(&self, id: AccountId) -> Result<bool> {
        Ok(self.said_standing(id).await? != Standing::Unknown)
    }

    /// What the first node that knows the account says of it. This has no proof.
    pub async fn said_standing(&self, id: AccountId) -> Result<Standing> {
        self.first_standing(async |node| self.standing(&node, id).await).await
    }

    /// As [`Self::said_standing`], from the first node that proves that the account exists.
    pub(super) async fn proved_standing(&self, id: AccountId, asset: AssetId) -> Result<Standing> {
        let read = async |node: Node| {
            let record = match self.shown_account(&node, id).await {
                Ok(Some(record)) => record,
                Err(error) if error.api_code() != Some(ErrorCode::Frozen) => return Err(error),
                _ => return self.said_in_list(&node, id, Some(asset)).await,
            };
            let is_frozen = record.frozen;
            let (header, proof) = proof_in(record, &node, id)?;
            let standing = match proof.account.standing {
                it if it.asset() != asset => Standing::Unpayable(Reason::WrongAsset),
                it if it.suspension().stops_credits() => {
                    Standing::Unpayable(Reason::ReceiverSuspended)
                }
                _ => Standing::of_known(is_frozen),
            };
            self.confirm(&node, &header, Duration::ZERO).await.map(|()| standing)
        };
        self.first_standing(read).await
    }

    async fn first_standing<F: Future<Output = Result<Standing>>>(
        &self,
        read: impl Fn(Node) -> F,
    ) -> Result<Standing> {
        let ask = async || match self.pool().ask(&read).await {
            Err(error) if error.api_code() == Some(ErrorCode::NotFound) => Ok(Standing::Unknown),
            answer => answer,
        };
        self.persist(ask).await
    }

    /// Whether a node says that the account is frozen, and no other denies it. So one node that lies
    /// cannot keep an account from paying. This has no proof.
    pub async fn is_said_to_be_frozen(&self, id: AccountId) -> Result<bool> {
        Ok(self.said_standing(id).await? == Standing::Frozen
            && !self.any_says(id, Standing::Open).await)
    }

    /// Whether any node says that the account is frozen. So one node that lies cannot keep an account
    /// from its recovery. This has no proof.
    pub async fn may_be_frozen(&self, id: AccountId) -> Result<bool> {
        Ok(self.said_standing(id).await? == Standing::Frozen
            || self.any_says(id, Standing::Frozen).await)
    }

    /// It waits only briefly for the rest once two nodes have said otherwise.
    async fn any_says(&self, id: AccountId, wanted: Standing) -> bool {
        let ask = |node| self.persist(move || self.standing(node, id));
        let mut asked: FuturesUnordered<_> = self.pool().nodes.iter().map(ask).collect();
        let (start, mut denials) = (Instant::now(), 0);
        let patience = |denials| if denials < 2 { READ_PATIENCE } else { GRACE };
        while let Ok(Some(said)) = timeout_at(start + patience(denials), asked.next()).await {
            if said == Ok(wanted) {
                return true;
            }
            denials += usize::from(said.is_ok());
        }
        false
    }

    async fn standing(&self, node: &Node, id: AccountId) -> Result<Standing> {
        match self.shown_account(node, id).await {
            Ok(Some(record)) => Ok(Standing::of_known(record.frozen)),
            Ok(None) => self.said_in_list(node, id, None).await,
            // Its keys get no token.
            Err(error) if error.api_code() == Some(ErrorCode::Frozen) => Ok(Standing::Frozen),
            Err(error) => Err(error),
        }
    }

    /// `None` if the network is closed, and does not show this client that account.
    async fn shown_account(&self, node: &Node, id: AccountId) -> Result<Option<AccountRecord>> {
        if self.is_closed() && !self.passes().has(Some(id)) && !self.passes().has(None) {
            return Ok(None);
        }
        match self.account_record(node, id).await {
            Err(error) if error.is_not_permitted() => Ok(None),
            record => record.map(Some),
        }
    }

    /// What a closed network says of another's account, as a receiver of any `asset`.
    async fn said_in_list(
        &self,
        node: &Node,
        id: AccountId,
        asset: Option<AssetId>,
    ) -> Result<Standing> {
        let said: Standings =
            node.get(paths::STANDINGS, &StandingsQuery { ids: id.to_string() }).await?;
        match said.takes.first().copied().flatten().zip(asset) {
            _ if said.unknown.contains(&id) => {
                Err(node.lacks(ErrorCode::NotFound, format_args!("no account {id}")))
            }
            Some((own, paid)) if own != paid => Ok(Standing::Unpayable(Reason::WrongAsset)),
            _ => Ok(Standing::of_known(said.frozen.contains(&id))),
        }
    }

    async fn account_record(&self, node: &Node, id: AccountId) -> Result<AccountRecord> {
        // No node prunes its state, and that refusal would win a tie with another's "not found".
        let record = self.current(node, &fill(paths::ACCOUNT, id)).await;
        record.map_err(|error| if error.is_pruned() { node.bad_answer(error) } else { error })
    }

    /// All money by the suite of its keys. This alone is one node's word, with no proof.
    pub async fn supply(&self) -> Result<Supply> {
        let floor = self.tip().await?.height;
        self.read(async |node| {
            let supply: Supply = self.current(&node, paths::SUPPLY).await?;
            if supply.height < floor { Err(behind(&node, floor)) } else { Ok(supply) }
        })
        .await
    }

    /// A node's status, if it is of this network.
    pub(super) async fn status_from(&self, node: &Node) -> Result<Status> {
        let status = node.status().await?;
        if status.network != self.network() {
            return Err(node.bad_answer(format_args!(
                "it runs another network, whose genesis hash is {}",
                status.network
            )));
        }
        Ok(status)
    }

    /// No answer about the current state may be older than this.
    pub(crate) fn floor(&self) -> Height {
        let base = self.0.trust.read().base().map_or(Height(1), |base| base.height);
        self.height().max(base).max(*self.0.expected.lock())
    }

    /// Raises [`Self::floor`] to a height that an earlier run verified.
    pub(crate) fn expect_height(&self, height: Height) {
        let mut expected = self.0.expected.lock();
        *expected = height.max(*expected);
    }

    /// Whether `header` is of a moment ago, by this machine's clock. A block that is far ahead of the clock
    /// may be of any age.
    pub(crate) fn is_recent(&self, header: &Header) -> bool {
        age(header).max(lead(header)) < self.old_after()
    }

    fn old_after(&self) -> Duration {
        OLD.max(OLD_BLOCKS * self.block_time())
    }

    /// The age of the newest proved block, if that is old.
    pub(super) fn lag(&self) -> Option<Duration> {
        let newest = self.0.trust.read().newest().cloned()?;
        Some(age(&newest)).filter(|it| *it >= self.old_after())
    }

    /// Nodes of another network know none of this one's accounts, which would be the wrong cause.
    pub(super) async fn require_network(&self) -> Result<()> {
        let asked = timeout(GRACE, self.pool().ask(async |node| self.status_from(&node).await));
        match asked.await {
            Ok(Err(other)) if other.code() == "bad_answer" && !other.is_passing() => Err(other),
            _ => Ok(()),
        }
    }

    pub(super) async fn current<T: DeserializeOwned>(&self, node: &Node, path: &str) -> Result<T> {
        self.stale_if_allowed(async |stale| node.get(path, &StateQuery { stale }).await).await
    }

    /// A node that sees no commits gives its state only if the query says that old state will do.
    pub(super) async fn stale_if_allowed<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Option<bool>) -> F,
    ) -> Result<T> {
        match read(None).await {
            Err(error)
                if self.0.options.allow_stale && error.api_code() == Some(ErrorCode::Stalled) =>
            {
                read(Some(true)).await
            }
            answer => answer,
        }
    }

    /// Asks every node for its `claim`, and returns the highest that `prove` accepts.
    async fn newest_of<'a, C, T, A, P>(
        &'a self,
        whom: Awaited,
        claim: &impl Fn(&'a Node) -> A,
        prove: &impl Fn(&'a Node, Height, C) -> P,
    ) -> Result<(Header, T)>
    where
        A: Future<Output = Result<(Height, C)>>,
        P: Future<Output = Result<(Header, T)>>,
    {
        let (pool, floor, sent) = (self.pool(), self.floor(), Instant::now());
        let ask = |index: usize| async move {
            let node = &pool.nodes[index];
            let (height, content) = claim(node).await?;
            pool.note_read(index, sent);
            if height < floor {
                Err(behind(node, floor))
            } else {
                Ok(Assertion { node, height, content, is_doubted: false })
            }
        };
        let ask = |index, pause: Option<Duration>| async move {
            OptionFuture::from(pause.map(sleep)).await;
            (index, ask(index).await)
        };
        let mut asked = FuturesUnordered::from_iter((0..pool.nodes.len()).map(|it| ask(it, None)));
        let up = (0..pool.nodes.len()).filter(|&node| pool.health(node).reach != Reach::Down);
        // Nodes that were down are waited for only once the others' best is old.
        let (mut awaited, mut grace) = (Some(HashSet::<usize>::from_iter(up)), GRACE);
        let (mut best, mut failures) = (None::<Proved<T>>, Vec::new());
        // Each node's last refusal.
        let (mut refusals, mut denials) = (BTreeMap::new(), 0);
        let mut unheard = HashSet::<usize>::from_iter(0..pool.nodes.len());
        let (mut note, most) =
            (|error| failures.push(error), (2 * pool.nodes.len()).div_ceil(3).max(3));
        while !asked.is_empty() {
            let mut claims = Vec::new();
            let mut deadline = best.is_some().then(|| Instant::now() + grace);
            while awaited.as_ref().is_none_or(|it| !it.is_empty()) || deadline.is_none() {
                // "Not found" is the usual answer for a new holder, which a silent node must not hold up.
                let far = match denials {
                    0 => Instant::now() + Duration::from_secs(86_400),
                    1 => sent + READ_PATIENCE,
                    _ => sent + STALE_GRACE,
                };
                let next = timeout_at(deadline.unwrap_or(far), asked.next()).await;
                if next.is_err() && deadline.is_none() {
                    unheard
                        .drain()
                        .for_each(|it| note(pool.nodes[it].unreachable("it does not answer")));
                    asked.clear();
                }
                let Ok(Some((index, answer))) = next else { break };
                unheard.remove(&index);
                refusals.remove(&index);
                // Neither a silent node nor a liar may profit from another's bad moment.
                let has_claim = !claims.is_empty() || best.is_some();
                let is_asked_again = answer.as_ref().is_err_and(|error| match has_claim {
                    true => error.api_code() == Some(ErrorCode::Busy),
                    false => error.is_worth_asking_again() && !unheard.is_empty(),
                });
                asked.extend(is_asked_again.then(|| ask(index, Some(READ_PAUSE))));
                if !is_asked_again || matches!(answer, Err(Error::Unreachable { .. })) {
                    awaited.iter_mut().for_each(|awaited| _ = awaited.remove(&index));
                }
                match answer {
                    Ok(claim) => {
                        deadline.get_or_insert_with(|| Instant::now() + grace);
                        claims.push(claim);
                        if whom == Awaited::Most && claims.len() >= most {
                            claims.sort_by_key(|claim| claim.height);
                            claims[most - 1].is_doubted = true;
                            break;
                        } else if whom == Awaited::Half && 2 * claims.len() >= pool.nodes.len() {
                            break;
                        }
                    }
                    Err(error) => {
                        denials += usize::from(error.api_code() == Some(ErrorCode::NotFound));
                        refusals.insert(index, error);
                    }
                }
            }
            let was_last_chance = best.is_some();
            claims
                .retain(|claim| best.as_ref().is_none_or(|best| claim.height > best.header.height));
            best = self.highest_proved(claims, prove, &mut note).await.or(best);
            self.no_conflict()?;
            match &best {
                Some(best) if was_last_chance || self.is_recent(&best.header) => break,
                Some(_) => (awaited, grace) = (None, STALE_GRACE),
                None => {}
            }
        }
        let Proved { node, header, value } =
            best.ok_or_else(|| Error::of_all(refusals.values().cloned().chain(failures)))?;
        refusals.retain(|_, error| error.api_code() == Some(ErrorCode::Stalled));
        let stalled = Vec::from_iter(refusals.into_keys().map(|index| &pool.nodes[index]));
        // This machine's clock may be wrong, so the node has the last word. But in a halt only a liar
        // gives a state at all, and the others can then say that they are further on.
        let is_further = async |other: &&Node| matches!(timeout(STALE_GRACE, other.status()).await, Ok(Ok(it)) if it.height > header.height);
        if self.0.options.allow_stale
            || (self.is_recent(&header) && (stalled.is_empty() || lead(&header) <= GRACE))
        {
            return Ok((header, value));
        }
        match timeout(STALE_GRACE, node.ready()).await {
            Ok(Ok(())) if !join_all(stalled.iter().map(is_further)).await.contains(&true) => {
                Ok((header, value))
            }
            Ok(Err(cause)) if cause.api_code() == Some(ErrorCode::CatchingUp) => Err(cause),
            Ok(Err(_)) if self.soon_gets_ready(node).await => {
                Err(behind(node, header.height.next()))
            }
            _ => Err(Error::Stale { height: header.height, age_s: age(&header).as_secs() }),
        }
    }

    /// A chain that has just restarted is about to commit.
    async fn soon_gets_ready(&self, node: &Node) -> bool {
        let pause = (self.block_time() / 2).clamp(GRACE / 3, GRACE);
        for _ in 0..RESTART_PROBES {
            tokio::time::sleep(pause).await;
            if let Ok(Ok(())) = timeout(GRACE, node.ready()).await {
                return true;
            }
        }
        false
    }

    /// A false claim may hang instead of failing, so the next is tried beside one that takes long.
    async fn highest_proved<'a, C, T, P: Future<Output = Result<(Header, T)>>>(
        &'a self,
        mut claims: Vec<Assertion<'a, C>>,
        prove: &impl Fn(&'a Node, Height, C) -> P,
        mut note: impl FnMut(Error),
    ) -> Option<Proved<'a, T>> {
        claims.sort_by_key(|claim| (!claim.is_doubted, claim.height));
        let top = claims.last()?.height;
        let (mut proving, mut best) = (FuturesUnordered::new(), None::<Proved<T>>);
        loop {
            let next = claims.pop().filter(|_| best.is_none());
            proving.extend(next.map(|Assertion { node, height, content, .. }| async move {
                let (header, value) = prove(node, height, content).await?;
                Ok(Proved { node, header, value })
            }));
            tokio::select! {
                proved = proving.next() => match proved {
                    None => return best,
                    Some(Ok(proved)) if proved.header.height == top => return Some(proved),
                    Some(Ok(proved)) => {
                        best = best.into_iter().chain([proved]).max_by_key(|it| it.header.height);
                    }
                    Some(Err(error)) => note(error),
                },
                () = self.pool().wait_out(2 * GRACE) => if best.is_some() {
                    return best;
                },
            }
        }
    }
}

/// The header under which `record` proves the account `id`. That header is still to be confirmed.
pub(super) fn proof_in(
    record: AccountRecord,
    node: &Node,
    id: AccountId,
) -> Result<(Header, AccountProof)> {
    let (header, proof) = (record.header.ok_or_else(|| behind(node, Height(1)))?.0, record.proof.0);
    proof.check(&header).map_err(|rejection| node.bad_answer(rejection))?;
    if proof.account.posting.account != id {
        return Err(node.bad_answer("its proof is of another account"));
    }
    Ok((header, proof))
}

/// How far this machine's clock is behind `header`.
fn lead(header: &Header) -> Duration {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(header.time_ms);
    time.duration_since(SystemTime::now()).unwrap_or_default()
}

fn age(header: &Header) -> Duration {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(header.time_ms);
    time.elapsed().unwrap_or_default()
}
