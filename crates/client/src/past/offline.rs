//! What a draft carries for a signer with no network.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    Account, AccountId, AccountProof, Entry, Height, ProofFile, Reference, SentOrder, Subject,
    Trust,
};
use keyturn_crypto::Hash;

use crate::{Error, Light, Result};

/// What leads from zero to a hash of an account's sent record. A long order takes effect only right
/// after its `after`, so a history that leads there is all that the account will have sent before it.
/// Release 0.3 put one in each draft.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// Those from before protocol version 4, of any role.
    entries: Vec<Entry>,
    orders: Vec<SentOrder>,
}

/// An account as a committed block left it. It shows a signer the frozen record, or before protocol
/// version 5 ties a [`History`] to a height.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedState {
    state: AccountProof,
    block: ProofFile,
}

impl ProvedState {
    /// In hex, it fits in a file that a signer reads.
    const MAX_BYTES: usize = 256 << 20;

    /// Whether it is of protocol version 5 or later, so that the account's sent record is frozen.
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
    /// The hash that it leads to.
    pub fn hash(&self) -> Hash {
        let start =
            self.entries.iter().fold(Hash::default(), |hash, entry| entry.hash_after(&hash));
        self.orders.iter().fold(start, |hash, order| order.hash_after(&hash))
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
    /// The present state of the account `id`, for a signer with no network. `None` if it is too long.
    pub async fn proved_state(&self, id: AccountId) -> Result<Option<ProvedState>> {
        let (state, header) = self.account_proof(id).await?;
        let block = match self.prove(Subject::Block(header.into())).await {
            Err(Error::ProofTooLong) => return Ok(None),
            block => block?,
        };
        let fits = borsh::object_length(&block).is_ok_and(|bytes| bytes <= ProvedState::MAX_BYTES);
        Ok(fits.then_some(ProvedState { state, block }))
    }
}
