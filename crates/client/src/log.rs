//! What the chain itself remembers of an account's orders, from protocol version 5.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_api::ErrorCode;
use keyturn_api::LogProofs;
use keyturn_api::limits::MAX_REFERENCES;
use keyturn_chain::control::BlockSettings;
use keyturn_chain::{
    Account, AccountId, EpochCount, Floor, Genesis, Header, Height, LogProof, LogReceipt,
    Reference, Rise,
};
use keyturn_crypto::{Hash, Rule};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::failover::Reach;
use crate::{Error, Light, Node, Notice, Result};

/// How many look-ups in the log are under way at once.
const REQUESTS_AT_ONCE: usize = 4;
/// How long the other nodes get after the first has answered from its log, and after the second.
const AFTER_ONE_ANSWER: Duration = Duration::from_secs(5);
const AFTER_TWO_ANSWERS: Duration = Duration::from_secs(1);
const AFTER_BUSY: Duration = Duration::from_millis(100);
/// How long they get after the first, if not all are awaited.
const BRIEFLY: Duration = Duration::from_millis(500);

/// Whose answers a look-up in the log waits for, while it lacks an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Awaited {
    All,
    /// Those of half the nodes, and at least two. It is for reads that many payments wait for.
    Half,
}

/// An account as a block of protocol version 5 left it.
#[derive(Debug, Clone)]
pub(crate) struct Sender {
    pub account: Account,
    pub height: Height,
    /// The first height of protocol version 5.
    pub log_since: Height,
}

impl Sender {
    pub fn id(&self) -> AccountId {
        self.account.posting.account
    }

    /// No later block takes a payment that was created at or before this. `None` unless it is dated.
    pub fn floor(&self) -> Option<u64> {
        self.account.standing.floor().map(|floor| floor.at(self.height.next()))
    }

    pub fn is_below_floor(&self, created: u64) -> bool {
        Some(created) <= self.floor()
    }

    /// Whether the log has any of its references.
    pub fn has_logged(&self) -> bool {
        self.account.profile().logged != EpochCount::default()
    }

    /// Whether its state leaves open that one of its orders had an outcome at these heights.
    pub fn may_have_ordered(&self, genesis: &Genesis, from: Height, to: Height) -> bool {
        let (window, floor) =
            (genesis.window_blocks, self.account.standing.floor().copied().unwrap_or_default());
        // A rise covers the outcomes of half a window, from the one that scheduled it.
        let first_of = |rise: Rise| rise.height.back(window + 1);
        let mut rises = [floor.older, floor.newer].into_iter().filter(|it| *it != Rise::default());
        let last_epoch = u64::from(self.account.profile().logged.epoch);
        rises.any(|rise| first_of(rise) <= to && from <= first_of(rise) + window / 2)
            || (floor.base > 0 && from < first_of(floor.older))
            || (self.has_logged() && genesis.epochs().of(from) <= last_epoch)
    }

    /// The height of its first order from `from` on, if its floor shows that.
    pub fn first_order(&self, genesis: &Genesis, from: Height) -> Option<Height> {
        let floor = self.account.standing.floor()?;
        let mut firsts = [floor.older, floor.newer]
            .map(|it| it.height.back(genesis.window_blocks + 1))
            .into_iter();
        firsts.find(|&it| it > from && !self.may_have_ordered(genesis, from, it.back(1)))
    }

    /// Whether it is lasting, and has sent nothing under protocol version 5.
    pub fn has_been_silent(&self) -> bool {
        self.floor().is_none() && !self.has_logged()
    }
}

impl Light {
    /// Whether the chain refuses every repeat from its next block on, as far as it has verified.
    pub fn has_log(&self) -> bool {
        self.version().has(Rule::LastingReferences)
    }

    /// As [`Self::has_log`], but it asks for the newest block before it says no.
    pub async fn has_log_now(&self) -> Result<bool> {
        if !self.has_log() {
            self.tip().await?;
        }
        Ok(self.has_log())
    }

    /// Fails unless this release pays under the network's protocol version. It asks for the newest block
    /// before it says no.
    pub async fn require_live(&self) -> Result<()> {
        if !self.version().is_live() {
            Box::pin(self.tip()).await?;
        }
        Some(self.version())
            .filter(|it| !it.is_live())
            .map_or(Ok(()), |it| Err(Error::OldVersion(it)))
    }

    /// The present state of the account `id`, which is about to pay.
    pub(crate) async fn live_sender(&self, id: AccountId) -> Result<Sender> {
        self.require_live().await?;
        Ok(Box::pin(self.sender(id)).await?.expect("a live version has the log"))
    }

    /// The hash of the orders that the account `id` sent before protocol version 5, which no longer
    /// changes.
    pub async fn frozen_record(&self, id: AccountId) -> Result<Hash> {
        Ok(self.live_sender(id).await?.account.sent().hash)
    }

    /// Whether the account `id` is proved to be dated.
    pub async fn is_dated(&self, id: AccountId) -> Result<bool> {
        Ok(self.sender(id).await?.is_some_and(|sender| sender.floor().is_some()))
    }

    /// The present state of the account `id`. `None` unless it [has the log](Self::has_log).
    pub(crate) async fn sender(&self, id: AccountId) -> Result<Option<Sender>> {
        if !self.has_log() {
            return Ok(None);
        }
        let mut at_hand = self.last_account_proof(id);
        at_hand.take_if(|(_, header)| !self.is_recent(header) || header.height < self.floor());
        loop {
            let (proof, header) = match at_hand.take() {
                Some(proved) => proved,
                None => self.account_proof(id).await?,
            };
            if let Some(log) = proof.state.log {
                let (account, height) = (proof.account, header.height);
                return Ok(Some(Sender { account, height, log_since: log.since }));
            }
            // The next block is the first of version 5.
            sleep(self.block_time()).await;
        }
    }

    /// The verified entries of those of `references` that any node shows, in their order. Nothing proves
    /// that the log lacks the others. Each 1,024 take one request to every node.
    pub async fn log_entries(
        &self,
        sender: AccountId,
        references: &[Reference],
        on_entry: impl FnMut(LogProof),
    ) -> Result<()> {
        self.log_entries_from(Awaited::All, sender, references, on_entry).await
    }

    pub(crate) async fn log_entries_from(
        &self,
        whom: Awaited,
        sender: AccountId,
        references: &[Reference],
        mut on_entry: impl FnMut(LogProof),
    ) -> Result<()> {
        let is_up = |node: &usize| self.pool().health(*node).reach != Reach::Down;
        let up = Mutex::new((0..self.pool().nodes.len()).filter(is_up).collect());
        let read = async |first: usize| {
            let some = &references[first..references.len().min(first + MAX_REFERENCES)];
            let proofs = self.persist(|| self.entries_from_all(whom, sender, some, &up)).await;
            proofs.map(|proofs| (proofs, first + some.len()))
        };
        let firsts = (0..references.len()).step_by(MAX_REFERENCES);
        let mut answers = stream::iter(firsts).map(read).buffered(REQUESTS_AT_ONCE);
        while let Some((proofs, done)) = answers.try_next().await? {
            proofs.into_iter().for_each(&mut on_entry);
            self.notify(Notice::References { done, all: references.len() });
        }
        Ok(())
    }

    /// Joins the nodes' answers, so that none can hide an entry. It waits only for those that are `up`,
    /// and takes out of that set any that it has waited for in vain.
    async fn entries_from_all(
        &self,
        whom: Awaited,
        sender: AccountId,
        references: &[Reference],
        up: &Mutex<HashSet<usize>>,
    ) -> Result<Vec<LogProof>> {
        let nodes = &self.pool().nodes;
        let ask = |node: usize, pause: Duration| async move {
            sleep(pause).await;
            (node, self.entries_from(&nodes[node], sender, references).await)
        };
        let mut asked =
            FuturesUnordered::from_iter((0..nodes.len()).map(|it| ask(it, Duration::ZERO)));
        let (mut awaited, mut deadline) = (up.lock().clone(), None::<Instant>);
        let (mut found, mut failures) = (HashMap::new(), BTreeMap::new());
        let (mut lacking, patience) = match whom {
            Awaited::All => (nodes.len(), AFTER_ONE_ANSWER),
            Awaited::Half => (nodes.len().div_ceil(2).max(2), BRIEFLY),
        };
        while found.len() < references.len()
            && lacking > 0
            && (deadline.is_none() || !awaited.is_empty())
        {
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, asked.next()).await.ok().flatten(),
                None => asked.next().await,
            };
            let Some((node, answer)) = next else {
                up.lock().retain(|node| !awaited.contains(node));
                break;
            };
            match answer.as_ref().err().and_then(Error::api_code) {
                Some(ErrorCode::Busy) => asked.push(ask(node, AFTER_BUSY)),
                _ => _ = awaited.remove(&node),
            }
            match answer {
                Ok(entries) => {
                    let proofs = entries.into_iter().flat_map(|(_, proofs)| proofs);
                    found.extend(proofs.map(|proof| (proof.entry.key.reference, proof)));
                    let now = Instant::now();
                    let sooner = deadline.map(|it| it.min(now + AFTER_TWO_ANSWERS));
                    (deadline, lacking) = (sooner.or(Some(now + patience)), lacking - 1);
                    failures.remove(&node);
                }
                Err(error) if error.is_final() => return Err(error),
                Err(error) => _ = failures.insert(node, error.if_absent_behind()),
            }
            if failures.len() == nodes.len() {
                return Err(Error::of_all(failures.into_values()));
            }
        }
        Ok(references.iter().filter_map(|reference| found.remove(reference)).collect())
    }

    /// The entry of `sender`'s `reference`, which outlasts the transfer's block. "Not found" is only
    /// the nodes' word.
    pub async fn log_receipt(&self, sender: AccountId, reference: Reference) -> Result<LogReceipt> {
        let read = async |node: Node| {
            let entries = self.entries_from(&node, sender, &[reference]).await?;
            let entry = entries.and_then(|(header, mut proofs)| Some((header, proofs.pop()?)));
            let lacks = || node.lacks(ErrorCode::NotFound, "its log lacks the reference");
            entry.map(|(header, proof)| LogReceipt { header, proof, order: None }).ok_or_else(lacks)
        };
        self.read(read).await
    }

    async fn entries_from(
        &self,
        node: &Node,
        sender: AccountId,
        references: &[Reference],
    ) -> Result<Option<(Header, Vec<LogProof>)>> {
        let Some(answer) = node.log_entries(sender, references).await? else {
            return Ok(None);
        };
        let header = answer.header.clone();
        let proofs = checked(answer, sender, references).map_err(|it| node.bad_answer(it))?;
        self.confirm(node, &header, Duration::ZERO).await?;
        Ok(Some((header, proofs)))
    }

    /// No block below this height, which is at most one above `tip`, holds a payment of `created`.
    pub(crate) async fn first_height_for(&self, created: u64, tip: Height) -> Result<Height> {
        let (schedule, genesis) = (self.schedule(), self.genesis());
        let earliest = |block_ms| {
            created.saturating_sub(Floor::most_ahead_ms(genesis.window_blocks, block_ms))
        };
        let known =
            schedule.committees().iter().map(|it| genesis.block_settings(it).block_ms).max();
        let mut time = earliest(*BlockSettings::BLOCK_MS.end());
        // The committees before a checkpoint are not known, and may have had the slowest blocks.
        let first = schedule.first();
        if first.number == 0 || self.time(first.first_height.min(tip)).await? < time {
            time = earliest(known.expect("a schedule has a committee"));
        }
        let set_backs = schedule.newest().lineage().cloned().unwrap_or_default().time_set_backs;
        for height in set_backs.into_keys() {
            // A search by time skips the blocks whose time had run ahead.
            if self.time(height.back(1)).await? >= time {
                return Ok(Height::GENESIS);
            }
        }
        self.first_height_at(time, tip).await
    }
}

/// The proofs in `answer`, if its header commits to each, and each is of a reference that was asked for.
fn checked(
    answer: LogProofs,
    sender: AccountId,
    references: &[Reference],
) -> Result<Vec<LogProof>, String> {
    answer.sender.check(&answer.header).map_err(|rejection| rejection.to_string())?;
    if !answer.inclusions.is_sorted_by(|(earlier, _), (later, _)| earlier < later) {
        return Err("its proofs are out of order".to_owned());
    }
    let proofs = answer.inclusions.into_iter().map(|(at, inclusion)| {
        let proof = inclusion.proof(&answer.sender);
        proof.check_entry().map_err(|rejection| rejection.to_string())?;
        let named = (proof.sender_id(), Some(&proof.entry.key.reference));
        if named != (sender, references.get(at as usize)) {
            return Err("its proof is of another reference".to_owned());
        }
        Ok(proof)
    });
    proofs.collect()
}
