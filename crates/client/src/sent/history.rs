//! All that an account has sent, in a form that proves itself to a signer with no network.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    Account, AccountId, AccountProof, Entry, Header, Height, ProofFile, Reference, SentOrder,
    Standing, Subject, Trust,
};
use keyturn_crypto::Hash;

use super::{ORIGIN, Point, Sent};
use crate::{Error, Light, Result};

/// What leads from zero to a hash of an account's sent record. A long order takes effect only right
/// after its `after`, so a history that leads there is all that the account will have sent before it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// Those from before protocol version 4, of any role.
    entries: Vec<Entry>,
    orders: Vec<SentOrder>,
}

/// An account as a committed block left it. A short order follows no hash, so this ties a [`History`]
/// to a height in its place.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedState {
    state: AccountProof,
    block: ProofFile,
}

impl ProvedState {
    /// In hex, this and the longest history fit in a file that a signer reads.
    const MAX_BYTES: usize = 256 << 20;

    /// Whether it is of protocol version 5, so that the account's sent record is frozen.
    pub fn has_log(&self) -> bool {
        self.state.state.log.is_some()
    }

    /// The account, and the height that it is proved at.
    pub fn verify(&self, trust: &mut Trust) -> Result<(&Account, Height)> {
        let header = self.block.verify(trust)?;
        self.state.check(&header)?;
        Ok((&self.state.account, header.height))
    }
}

impl History {
    /// The most entries and orders that are gathered, which makes a draft of about 120 MB.
    const MAX_LINKS: u64 = 1 << 20;

    fn of(entries: Vec<Entry>, orders: Vec<Sent>) -> Self {
        Self { entries, orders: orders.into_iter().map(Sent::link).collect() }
    }

    /// The hash that it leads to.
    pub fn hash(&self) -> Hash {
        let start = self.entries.iter().fold(ORIGIN.hash, |hash, entry| entry.hash_after(&hash));
        self.orders.iter().fold(start, |hash, order| order.hash_after(&hash))
    }

    /// The references that the account has used.
    pub fn references(&self) -> impl Iterator<Item = Reference> {
        self.early_references().chain(self.orders.iter().map(|order| order.reference))
    }

    /// Those that it used before protocol version 4.
    pub fn early_references(&self) -> impl Iterator<Item = Reference> {
        self.entries.iter().filter_map(SentOrder::of).map(|order| order.reference)
    }

    /// A new reference that no history of `after` can hold, since that hash would have to cover
    /// itself. So a long order may use it with no search.
    pub fn fresh_reference(after: Hash) -> Reference {
        salted(after, rand::random())
    }

    /// Whether [`Self::fresh_reference`] can give `reference` for `after`.
    pub fn is_fresh(reference: Reference, after: Hash) -> bool {
        reference == salted(after, *reference.0.first_chunk().expect("a reference has 16 bytes"))
    }
}

/// The salt keeps two drafts that follow the same order from being one payment.
fn salted(after: Hash, salt: [u8; 4]) -> Reference {
    let hash = Hash::raw(&[b"keyturn/1/fresh-reference".as_slice(), &after.0, &salt].concat());
    Reference(*[salt.as_slice(), &hash.0].concat().first_chunk().expect("a hash has 32 bytes"))
}

impl Light {
    /// The present history of the account `id`, with the proof that it is whole. `None` if either is
    /// too long, or no node has it.
    pub async fn proved_history(&self, id: AccountId) -> Result<Option<(History, ProvedState)>> {
        let (state, header) = self.account_proof(id).await?;
        let Some(history) = self.history(&state.account, header.height).await? else {
            return Ok(None);
        };
        Ok(self.with_block(state, header).await?.map(|proof| (history, proof)))
    }

    /// The present state of the account `id`, for a signer with no network. `None` if it is too long.
    pub async fn proved_state(&self, id: AccountId) -> Result<Option<ProvedState>> {
        let (state, header) = self.account_proof(id).await?;
        self.with_block(state, header).await
    }

    async fn with_block(&self, state: AccountProof, header: Header) -> Result<Option<ProvedState>> {
        let block = match self.prove(Subject::Block(header.into())).await {
            Err(Error::ProofTooLong) => return Ok(None),
            block => block?,
        };
        let fits = borsh::object_length(&block).is_ok_and(|bytes| bytes <= ProvedState::MAX_BYTES);
        Ok(fits.then_some(ProvedState { state, block }))
    }

    /// The history of `account`, which is proved at `height`. `None` if it is too long, or no node has it.
    pub async fn history(&self, account: &Account, height: Height) -> Result<Option<History>> {
        if account.sent().count > History::MAX_LINKS {
            return Ok(None);
        }
        // Such an account has had no entry under version 4, which may not be in force yet.
        if account.standing == Standing::Unrecorded && account.posting.entries > 0 {
            return self.history_if_version_3_ended(account, height).await;
        }
        if let Some(orders) = self.listed_path(account, ORIGIN).await {
            return Ok(Some(History::of(Vec::new(), orders)));
        }
        let mut tried = Vec::new();
        while let Some((node, end)) = self.said_end_of_version_3(account, height, &tried).await {
            if let Some(history) = self.history_if_version_3_ended(account, end).await? {
                return Ok(Some(history));
            }
            tried.push((node, end));
        }
        match tried.iter().any(|&(_, end)| end == Height::GENESIS) {
            true => Ok(None),
            false => self.history_if_version_3_ended(account, Height::GENESIS).await,
        }
    }

    /// `None` if the entries through `end` and the orders after it are pruned, or are not the history.
    async fn history_if_version_3_ended(
        &self,
        account: &Account,
        end: Height,
    ) -> Result<Option<History>> {
        let gather = async {
            let (mut entries, mut start) = (Vec::new(), ORIGIN);
            if end > Height::GENESIS {
                let early = self.statement(account.posting.account, Height::GENESIS, end).await?;
                (entries, start) = (early.entries, Point { height: end, hash: early.closing_hash });
            }
            Ok(self.orders_after(account, start).await?.map(|orders| History::of(entries, orders)))
        };
        gather.await.or_else(|error: Error| if error.is_pruned() { Ok(None) } else { Err(error) })
    }
}
