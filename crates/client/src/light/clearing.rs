//! Assets, and what has become of a hold.

use std::collections::HashSet;
use std::pin::pin;

use futures_util::future::{Either, select};
use futures_util::{FutureExt, TryFutureExt};
use keyturn_api::paths::{self, fill};
use keyturn_api::{Assets, ErrorCode, HoldProofs, HoldRecord, StateQuery};
use keyturn_chain::{
    AccountId, Asset, AssetId, AssetTerms, Entry, Header, Height, Hold, Outcome, Pledge, Role,
    TransferId, encode,
};
use keyturn_crypto::Rule;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Duration, sleep};

use super::newest::{GRACE, proof_in};
use super::{Light, behind};
use crate::{Error, Node, Record, Result};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HoldState {
    /// It has not ended up to this height.
    Open { through: Height },
    /// With its sender's entry for that end, whose outcome is `Settled`, `Declined` or `Expired`. In a
    /// closed network, its receiver has its own entry here.
    Ended(Entry),
}

impl HoldState {
    /// The block that ended it, or else one up to which it is open.
    pub fn height(&self) -> Height {
        match *self {
            Self::Open { through: height } | Self::Ended(Entry { height, .. }) => height,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Open { .. } => "held",
            Self::Ended(Entry { outcome: Outcome::Settled, .. }) => "accepted",
            Self::Ended(Entry { outcome: Outcome::Declined, .. }) => "declined",
            Self::Ended(_) => "expired",
        }
    }
}

/// Whether a later `entry` of `account` ends the hold with this `pledge`. A dated payer can pay under the
/// reference again, and its receiver's entry then differs from an acceptance's only in the details.
fn is_end(pledge: &Pledge, account: AccountId, entry: &Entry) -> bool {
    let parties = match (entry.role, entry.outcome) {
        (_, Outcome::Held) => return false,
        (Role::Debtor, _) => (account, entry.counterparty),
        (Role::Receiver | Role::Creditor, _) => (entry.counterparty, account),
        _ => return false,
    };
    let Pledge { sender, reference, receiver, amount, ref details } = *pledge;
    (parties, entry.reference, entry.amount, &entry.details)
        == ((sender, receiver), reference, amount, details)
}

impl Light {
    /// All assets in order of id, proved at a height that is not below any that it has verified. Before
    /// protocol version 5 there is only that of genesis.
    pub async fn assets(&self) -> Result<Vec<Asset>> {
        if self.height() == Height::GENESIS {
            self.tip().await?;
        }
        if !self.has_log() {
            return Ok(vec![Asset { terms: None, supply: self.genesis().accounts.supply }]);
        }
        let floor = self.floor();
        let read = async |node: Node| {
            self.assets_in(self.current(&node, self.assets_route()).await?, &node, floor).await
        };
        self.read(read).await
    }

    /// Nodes of release 0.4 have only the supply, which has the same fields and more.
    fn assets_route(&self) -> &'static str {
        if self.version().has(Rule::Closure) { paths::ASSETS } else { paths::SUPPLY }
    }

    async fn assets_in(&self, said: Assets, node: &Node, floor: Height) -> Result<Vec<Asset>> {
        let proved = said.proof.zip(said.header).filter(|(_, header)| header.0.height >= floor);
        let (proof, header) = proved.ok_or_else(|| behind(node, floor))?;
        proof.0.check(&header.0).map_err(|cause| node.bad_answer(cause))?;
        self.confirm(node, &header.0, Duration::ZERO).await.map(|()| proof.0.assets)
    }

    /// The terms of the asset of the account `id`, at the verified `height` or later. The last state of a
    /// halted chain will do, since an account keeps its asset, and an asset its terms.
    pub async fn terms_since(&self, id: AccountId, height: Height) -> Result<Option<AssetTerms>> {
        if !self.has_log() {
            return Ok(None);
        }
        let any_state = &StateQuery { stale: Some(true) };
        let read = async |node: Node| {
            let assets = self
                .assets_in(node.get(self.assets_route(), any_state).await?, &node, height)
                .await?;
            if assets.iter().all(|it| it.terms.is_none()) {
                return Ok(None);
            }
            let record = node.get(&fill(paths::ACCOUNT, id), any_state).await?;
            let (header, proof) = proof_in(record, &node, id)?;
            self.confirm(&node, &header, Duration::ZERO).await?;
            Ok(assets.get(proof.account.standing.asset().index()).and_then(|it| it.terms))
        };
        self.read(read).await
    }

    /// `None` while the first asset has no terms.
    pub async fn asset_terms(&self, asset: AssetId) -> Result<Option<AssetTerms>> {
        Ok(self.assets().await?.get(asset.index()).and_then(|asset| asset.terms))
    }

    /// The hold that the order `id` has made, and what has become of it. One that has ended needs the
    /// blocks of its life.
    pub async fn hold(&self, id: TransferId) -> Result<(Hold, HoldState)> {
        self.hold_from(id, self.present().await?.height).await
    }

    /// As [`Self::hold`], as of the block `tip` or a later one.
    pub async fn hold_from(&self, id: TransferId, tip: Height) -> Result<(Hold, HoldState)> {
        let (path, denial) = (fill(paths::HOLD, id), Notify::new());
        let read = async |node: Node| {
            // A proof at `tip` needs no word of the node's peers, which a slow link takes seconds for.
            let record = match node
                .get::<HoldRecord>(&path, &StateQuery { stale: Some(true) })
                .await
            {
                Ok(record) if record.header.0.height < tip => self.current(&node, &path).await?,
                record => record?,
            };
            self.open_hold(&node, record, id, tip).await
        };
        let open = self.pool().ask(|node| read(node).inspect_err(|_| denial.notify_one()));
        // A silent node must not delay this. But at pruned nodes, only the other read can succeed.
        let stated = denial.notified().then(|()| self.hold_in_statement(id, tip));
        match select(pin!(open), pin!(stated)).await {
            Either::Left((Ok(found), _)) | Either::Right((Ok(found), _)) => Ok(found),
            Either::Left((Err(_), stated)) => stated.await,
            Either::Right((Err(error), open)) => open.await.or(Err(error)),
        }
    }

    /// The party to a transfer whose account this client can read. That is the sender, unless the network
    /// is closed and it speaks only for the receiver.
    pub fn own_party(&self, sender: AccountId, receiver: AccountId) -> AccountId {
        let knows = |id| self.passes().has(Some(id));
        if self.is_closed() && knows(receiver) && !knows(sender) { receiver } else { sender }
    }

    /// As [`Self::hold`], from its receipt and its sender's statement through `tip`.
    async fn hold_in_statement(&self, id: TransferId, tip: Height) -> Result<(Hold, HoldState)> {
        let receipt = self.receipt(id).await?;
        let hold =
            Hold::of(&receipt.transfer.order, receipt.header.height, self.genesis().window_blocks);
        let hold = hold.filter(|_| receipt.outcome == Outcome::Held);
        let hold = hold.ok_or(Error::Unfit("this transfer has made no hold"))?;
        let (mut from, through) = (receipt.header.height, tip.max(receipt.header.height));
        let own = self.own_party(hold.pledge.sender, hold.pledge.receiver);
        let mut has_begun = false;
        while from <= through {
            // Nearly every hold has ended by its last height, so the later entries are seldom needed.
            let to = if from <= hold.until { through.min(hold.until) } else { through };
            let page = self.statement_page(own, from, to).await?;
            from = page.through.next();
            for entry in page.entries {
                if has_begun && is_end(&hold.pledge, own, &entry) {
                    return Ok((hold, HoldState::Ended(entry)));
                }
                has_begun |= entry.transfer == id;
            }
        }
        Ok((hold, HoldState::Open { through }))
    }

    /// Calls `on_open` once for each of up to 256 holds that a node proves to be open. If all are, that
    /// takes one request to a near node. Its block may not be the newest, which will do for someone who
    /// means to end them, since the chain rejects a second end. [`Self::hold`] tells of the others.
    pub async fn open_holds(&self, ids: HashSet<TransferId>, on_open: impl Fn(Hold, HoldState)) {
        let (floor, missing, answer) = (self.floor(), Mutex::new(ids), Notify::new());
        let read = async |node: Node| {
            let ids = encode(&Vec::from_iter(missing.lock().iter()));
            if let Some(proofs) = node.post_binary::<Option<HoldProofs>>(paths::HOLDS, ids).await? {
                proofs.check().map_err(|cause| node.bad_answer(cause))?;
                let state = self.open_at(&node, &proofs.header, floor).await?;
                let new = proofs.holds.into_iter().filter(|(_, it)| missing.lock().remove(&it.id));
                new.for_each(|(_, hold)| on_open(hold, state.clone()));
            }
            answer.notify_one();
            let lacks = || node.lacks(ErrorCode::NotFound, "some of the holds are not open");
            missing.lock().is_empty().then_some(()).ok_or_else(lacks)
        };
        tokio::select! {
            _ = self.pool().ask(read) => {}
            () = answer.notified().then(|()| sleep(GRACE)) => {}
        }
    }

    /// Its sender's entry for the end of the hold that `record` has made. `None` if that is open, or it
    /// made none.
    pub async fn end_of(&self, record: &Record) -> Result<Option<Entry>> {
        if record.outcome == Outcome::Held
            && let (_, HoldState::Ended(end)) = self.hold(record.id).await?
        {
            return Ok(Some(end));
        }
        Ok(None)
    }

    async fn open_hold(
        &self,
        node: &Node,
        HoldRecord { proof, header, .. }: HoldRecord,
        id: TransferId,
        floor: Height,
    ) -> Result<(Hold, HoldState)> {
        let (proof, header) = (proof.0, header.0);
        proof.check(&header).map_err(|cause| node.bad_answer(cause))?;
        if proof.hold.id != id {
            return Err(node.bad_answer("its proof is of another hold"));
        }
        Ok((proof.hold, self.open_at(node, &header, floor).await?))
    }

    /// The state of the holds that `node` has proved under `header`.
    async fn open_at(&self, node: &Node, header: &Header, floor: Height) -> Result<HoldState> {
        if header.height < floor {
            return Err(behind(node, floor));
        }
        self.confirm(node, header, Duration::ZERO).await?;
        Ok(HoldState::Open { through: header.height })
    }
}
