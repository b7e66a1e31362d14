//! Transfers: everything that an account signs.

use std::borrow::Borrow;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Domain, Hash, Keys, ProtocolVersion, Signable, Signatures, Signer, hex_bytes,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::control::GrantPath;
use crate::{Amount, Height, Payment};

hex_bytes!(
    /// Names an account. It comes from the account's first keys, and outlives them.
    AccountId,
    32
);
hex_bytes!(
    /// Chosen by the sender. Attempts at one payment share it, so at most one takes effect.
    Reference,
    16
);
hex_bytes!(
    /// An order's hash, with its first eight bytes replaced by its last valid height. So an id tells
    /// which blocks can hold it, and no index over all of history is needed.
    TransferId,
    32
);

impl AccountId {
    pub fn of(first_keys: &Keys) -> Self {
        Self(Hash::of(Domain::new("keyturn/1/account"), first_keys).0)
    }
}

impl TransferId {
    pub fn last_valid(&self) -> Height {
        Height(u64::from_be_bytes(*self.0.first_chunk().expect("an id has 32 bytes")))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Pay {
        receiver: AccountId,
        amount: Amount,
    },
    /// Opens the account of `keys`, and pays it `amount`.
    Open {
        keys: Keys,
        amount: Amount,
    },
    /// Replaces the sender's keys from the next block on. `proof` is the new keys' [`Rekeying`].
    Rekey {
        keys: Keys,
        proof: Signatures,
    },
    /// Stands for a `Pay` under the order's reference, and one for each of `rest`. Only those
    /// [members](Order::members) have ids and outcomes, so no block lists a bulk.
    Bulk {
        receiver: AccountId,
        amount: Amount,
        rest: Arc<[Payment]>,
    },
    /// Gives a frozen account the keys that a proposal has granted it. Those keys sign the order.
    Claim {
        keys: Keys,
        grant: GrantPath,
    },
}

impl Action {
    /// Whether `version` has this kind of action. A node that knows no later one cannot decode it
    /// otherwise.
    #[inline]
    pub fn is_usable_in(&self, version: ProtocolVersion) -> bool {
        version >= ProtocolVersion::V3 || !matches!(self, Self::Bulk { .. } | Self::Claim { .. })
    }

    /// The keys that the sender has from the next block on, if this settles.
    #[inline]
    pub fn new_keys(&self) -> Option<&Keys> {
        match self {
            Self::Rekey { keys, .. } | Self::Claim { keys, .. } => Some(keys),
            Self::Pay { .. } | Self::Open { .. } | Self::Bulk { .. } => None,
        }
    }
}

/// What new keys sign, to show that the account's owner holds them.
#[derive(BorshSerialize)]
pub struct Rekeying<'a> {
    pub account: AccountId,
    pub reference: Reference,
    pub keys: &'a Keys,
}

impl Signable for Rekeying<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/rekey");
}

/// The signed part of a transfer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub sender: AccountId,
    pub reference: Reference,
    pub last_valid: Height,
    pub action: Action,
}

impl Signable for Order {
    const DOMAIN: Domain = Domain::new("keyturn/1/transfer");
}

impl Order {
    const ID_DOMAIN: Domain = Domain::new("keyturn/1/transfer-id");

    /// A bulk has none of use: take those of its [members](Self::members).
    pub fn id(&self) -> TransferId {
        self.id_from(Hash::of(Self::ID_DOMAIN, &WithoutProof(self)))
    }

    /// [`Self::id`] of each, faster than one by one.
    pub fn ids(
        orders: impl Iterator<Item = impl Borrow<Self>> + Clone,
    ) -> impl Iterator<Item = TransferId> {
        let hashes = Hash::of_each(Self::ID_DOMAIN, orders.clone().map(WithoutProof));
        orders.zip(hashes).map(|(order, hash)| order.borrow().id_from(hash))
    }

    #[inline]
    fn id_from(&self, Hash(mut id): Hash) -> TransferId {
        id[..8].copy_from_slice(&self.last_valid.0.to_be_bytes());
        TransferId(id)
    }

    /// Whether `other` is an attempt at the same payment: alike in all but expiry and signatures.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        let same_action = match (&self.action, &other.action) {
            (Action::Rekey { keys, .. }, Action::Rekey { keys: others, .. })
            | (Action::Claim { keys, .. }, Action::Claim { keys: others, .. }) => keys == others,
            (action, others) => action == others,
        };
        same_action && (self.sender, self.reference) == (other.sender, other.reference)
    }

    pub fn sign(self, network: &Hash, signer: &Signer) -> Transfer {
        Transfer { signatures: signer.sign(network, &self), order: self }
    }
}

/// An order as its id covers it. A proof is a signature, and no id depends on one.
struct WithoutProof<T>(T);

impl<T: Borrow<Order>> BorshSerialize for WithoutProof<T> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0.borrow() {
            order @ Order { action: Action::Rekey { .. }, .. } => {
                Transfer::bare(order.clone()).order.serialize(writer)
            }
            order => order.serialize(writer),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub order: Order,
    pub signatures: Signatures,
}

impl Transfer {
    /// The longest encoding of a transfer. A longer one is malformed.
    pub const MAX_BYTES: usize = 32 * 1024;

    /// `order` with no signatures and no proof, as a block lists it from protocol version 3.
    #[inline]
    pub fn bare(mut order: Order) -> Self {
        if let Action::Rekey { proof, .. } = &mut order.action {
            *proof = Signatures::default();
        }
        Self { order, signatures: Signatures::default() }
    }
}

/// The one final outcome of a transfer that was not dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Settled,
    Rejected(Reason),
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    #[error("the sender's balance is too low")]
    InsufficientFunds,
    #[error("the receiver has no account")]
    UnknownReceiver,
    #[error("the amount is zero")]
    ZeroAmount,
    #[error("the account is already open")]
    AccountExists,
    #[error("a key is malformed, weak or of a scheme outside the protocol version")]
    BadKeys,
    #[error("the new keys' proof of possession is not valid")]
    BadProof,
    #[error("the new keys would be weaker against a quantum computer than the present ones")]
    WeakerKeys,
    #[error("the sender is not among the accounts that may open others")]
    NotAnOpener,
    #[error("the network opens no more accounts with classical keys")]
    ClassicalClosed,
    #[error("the network has as many accounts as it allows")]
    TooManyAccounts,
    #[error("the common room for new accounts is used up, and the sender has no quota left")]
    NoQuota,
}
