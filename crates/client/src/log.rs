//! What the chain itself remembers of an account's orders, from protocol version 5.

use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_api::ErrorCode;
use keyturn_api::LogProofs;
use keyturn_api::limits::MAX_REFERENCES;
use keyturn_chain::control::BlockSettings;
use keyturn_chain::{
    Account, AccountId, Entry, EpochCount, Floor, Header, Height, LogProof, LogReceipt, Reference,
    Role,
};
use keyturn_crypto::{Hash, Rule};
use tokio::time::{sleep, timeout};

use crate::record::Sent;
use crate::{Error, Light, Node, Notice, Result};

/// How many look-ups in the log are under way at once.
const REQUESTS_AT_ONCE: usize = 4;
/// How long a node's answer waits for another's.
const SECOND_ANSWER: Duration = Duration::from_secs(5);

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

    /// Whether it is lasting, and has sent nothing under protocol version 5.
    pub fn has_been_silent(&self) -> bool {
        self.floor().is_none() && self.account.profile().logged == EpochCount::default()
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

    /// Whether a committee that it knows shows the block at `height` to be of protocol version 5.
    pub fn has_log_at(&self, height: Height) -> bool {
        self.version_at(height).is_some_and(|version| version.has(Rule::LastingReferences))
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

    /// The verified entries of those of `references` that a node shows, in their order. Nothing proves
    /// that the log lacks the others. Each 1,024 take one request, and at most one certificate.
    pub async fn log_entries(
        &self,
        sender: AccountId,
        references: &[Reference],
        mut on_entry: impl FnMut(LogProof),
    ) -> Result<()> {
        let read = async |first: usize| {
            let some = &references[first..references.len().min(first + MAX_REFERENCES)];
            let read = async |node: Node| self.entries_from(&node, sender, some).await;
            self.read_known(read).await.map(|proofs| (proofs, first + some.len()))
        };
        let firsts = (0..references.len()).step_by(MAX_REFERENCES);
        let mut answers = stream::iter(firsts).map(read).buffered(REQUESTS_AT_ONCE);
        while let Some((proofs, done)) = answers.try_next().await? {
            proofs.into_iter().flat_map(|(_, proofs)| proofs).for_each(&mut on_entry);
            self.notify(Notice::References { done, all: references.len() });
        }
        Ok(())
    }

    /// As [`Self::log_entries`], where a hidden entry would cost money. It takes the answers of two
    /// nodes if two answer in time, so an entry may come twice.
    pub async fn log_entries_from_two(
        &self,
        sender: AccountId,
        references: &[Reference],
        mut on_entry: impl FnMut(LogProof),
    ) -> Result<()> {
        let pool = self.pool();
        for (some, count) in references.chunks(MAX_REFERENCES).zip(1..) {
            let ask = |node: usize| self.entries_from(&pool.nodes[node], sender, some);
            let mut asked =
                FuturesUnordered::from_iter(pool.by_nearness().into_iter().take(3).map(ask));
            let mut answers = 0;
            while answers < 2
                && let Ok(Some(answer)) = timeout(SECOND_ANSWER, asked.next()).await
            {
                answers += usize::from(answer.is_ok());
                answer.into_iter().flatten().flat_map(|(_, proofs)| proofs).for_each(&mut on_entry);
            }
            if answers == 0 {
                self.log_entries(sender, some, &mut on_entry).await?;
            }
            let all = references.len();
            self.notify(Notice::References { done: all.min(count * MAX_REFERENCES), all });
        }
        Ok(())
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

    /// The wanted orders in `sender`'s statement under protocol version 5, from the height `from` on.
    /// It must go on from any `known` running hash.
    /// If `dated` has their creation times, it reads only as far as one of them can be.
    pub(crate) async fn stated_orders(
        &self,
        sender: &Sender,
        (from, mut known): (Height, Option<Hash>),
        dated: &[u64],
        is_wanted: &(dyn Fn(&Entry) -> bool + Sync),
    ) -> Result<Vec<Sent>> {
        let latest = dated.iter().copied().max();
        let (mut found, mut from) = (Vec::new(), from.max(sender.log_since));
        let mut to = sender.height;
        while from <= to && !sender.has_been_silent() {
            let page = self.statement_page_after(known, sender.id(), from, to).await?;
            if known.is_some_and(|hash| hash != page.opening_hash) {
                return Err(Error::OtherCursor);
            }
            found.extend(page.entries.iter().filter(|it| is_wanted(it)).filter_map(Sent::of));
            if latest.is_some() && found.len() == dated.len() {
                break;
            }
            // A window after an outcome, the floor has reached its creation time.
            let is_later = |it: &&Entry| it.role != Role::Receiver && it.details.created >= latest;
            if let Some(later) = latest.and_then(|_| page.entries.iter().find(is_later)) {
                to = to.min(later.height + self.genesis().window_blocks);
            }
            (from, known) = (page.through.next(), Some(page.closing_hash));
        }
        Ok(found)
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
