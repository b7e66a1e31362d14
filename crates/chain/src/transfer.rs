//! Transfers: everything that an account signs.

use std::borrow::Borrow;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Domain, Hash, Keys, Owner, ProtocolVersion, Rule, Signable, Signatures, Signer, hex_bytes,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::control::GrantPath;
use crate::forms::Form;
use crate::long::life_blocks;
use crate::{
    AccountKind, Amendment, Amount, AssetCode, Details, Dispatch, End, Height, Leg, Life, Message,
    Payment, Pledge, Publication, Step, Suspension,
};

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
        Self::of_owner(&first_keys.clone().into())
    }

    /// The id of a lasting account.
    pub fn of_owner(first_keys: &Owner) -> Self {
        Self::of_kind(AccountKind::Lasting, first_keys)
    }

    /// The id covers the kind, so whoever opens an account for others cannot choose that.
    pub fn of_kind(kind: AccountKind, first_keys: &Owner) -> Self {
        let domain = match kind {
            AccountKind::Lasting => Domain::new("keyturn/1/account"),
            AccountKind::Dated => Domain::new("keyturn/1/dated-account"),
        };
        Self(Hash::of(domain, first_keys).0)
    }

    /// It covers the asset for the same reason. `None` is the first asset, whether or not that has a code.
    pub fn in_asset(asset: Option<AssetCode>, kind: AccountKind, first_keys: &Owner) -> Self {
        const DOMAIN: Domain = Domain::new("keyturn/1/asset-account");
        match asset {
            None => Self::of_kind(kind, first_keys),
            Some(code) => Self(Hash::of(DOMAIN, &(code, kind, first_keys)).0),
        }
    }
}

impl TransferId {
    /// Is added to the last valid height in the id of a long order.
    const LONG: u64 = 1 << 63;

    fn start(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("an id has 32 bytes"))
    }

    pub fn last_valid(&self) -> Height {
        Height(self.start() & !Self::LONG)
    }

    pub fn is_long(&self) -> bool {
        self.start() & Self::LONG != 0
    }

    /// The lowest height whose block can hold it. A search that starts later may miss it.
    pub fn first_valid(&self, window_blocks: u64) -> Height {
        self.last_valid().back(life_blocks(self.is_long(), window_blocks))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    Pay {
        receiver: AccountId,
        amount: Amount,
    },
    /// Opens the account of `keys`, and pays it `amount`.
    Open {
        keys: Owner,
        amount: Amount,
        kind: AccountKind,
        /// That of the sender's own asset, or `None` for the first asset.
        asset: Option<AssetCode>,
    },
    /// Replaces the sender's keys from the next block on. `proof` is the new keys' [`Rekeying`].
    Rekey {
        keys: Owner,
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
        keys: Owner,
        grant: GrantPath,
    },
    /// Uses up the reference, so that no other order with it takes effect. Its outcome is always the
    /// rejection [`Reason::Cancelled`], which nobody can mistake for a payment.
    Cancel,
    /// The issuer adds to its own balance, and so to its asset's supply.
    Issue {
        amount: Amount,
    },
    /// The reverse.
    Redeem {
        amount: Amount,
    },
    /// The issuer sets what an account of its asset is kept from, from the next block on.
    Suspend {
        account: AccountId,
        suspension: Suspension,
    },
    /// Reserves `amount` for `receiver`, for so many `blocks` after the one that takes it. It names no
    /// height, so that a later attempt is the same payment.
    Hold {
        receiver: AccountId,
        amount: Amount,
        blocks: u32,
        /// With the digest of some terms, only an atomic bulk that has them can accept it.
        terms: Option<Arc<Hash>>,
    },
    /// Pays a hold to its receiver.
    Accept(Arc<Pledge>),
    /// The receiver gives a hold back to its sender.
    Decline(Arc<Pledge>),
    /// The chain does so. It is rejected from any account.
    Expire(Arc<Pledge>),
    /// A bulk whose members all settle, or else move nothing.
    Atomic {
        leg: Leg,
        rest: Arc<[Step]>,
    },
    /// Commits to a sealed message, and may pay or hold. It is signed only as a member of a dispatch.
    Message(Arc<Message>),
    End(Arc<End>),
    Dispatch(Arc<Dispatch>),
    /// The issuer changes its asset's register.
    Amend(Arc<Amendment>),
    /// The sender sets its message key.
    Publish(Arc<Publication>),
    /// The issuer has an account of its asset count as frozen from the next block on, or no longer.
    Lock {
        account: AccountId,
        is_locked: bool,
    },
}

impl Action {
    /// Opens a lasting account.
    pub fn open(keys: impl Into<Owner>, amount: Amount) -> Self {
        Self::Open { keys: keys.into(), amount, kind: AccountKind::Lasting, asset: None }
    }

    /// Whether it stands for members, and so has no id or outcome of its own.
    #[inline]
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Bulk { .. } | Self::Atomic { .. } | Self::Dispatch(_))
    }

    /// The keys that it gives to an account.
    #[inline]
    pub fn keys(&self) -> Option<&Owner> {
        match self {
            Self::Open { keys, .. } => Some(keys),
            other => other.new_keys(),
        }
    }

    /// The keys that the sender has from the next block on, if this settles.
    #[inline]
    pub fn new_keys(&self) -> Option<&Owner> {
        match self {
            Self::Rekey { keys, .. } | Self::Claim { keys, .. } => Some(keys),
            _ => None,
        }
    }

    /// Whether it enters the log, and has no `created`, in a dated account too. So no floor can keep a
    /// stolen key in force, or stop an issuer, and every message counts toward its sender's limit.
    #[inline]
    pub fn is_always_lasting(&self) -> bool {
        match self {
            Self::Issue { .. } | Self::Redeem { .. } | Self::Suspend { .. } => true,
            Self::Amend(_) | Self::Publish(_) | Self::Lock { .. } | Self::Message(_) => true,
            other => other.new_keys().is_some(),
        }
    }
}

/// What new keys sign, to show that the account's owner holds them.
#[derive(BorshSerialize)]
pub struct Rekeying<'a> {
    pub account: AccountId,
    pub reference: Reference,
    pub keys: &'a Owner,
}

impl Signable for Rekeying<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/rekey");
}

/// The signed part of a transfer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Order {
    pub sender: AccountId,
    pub reference: Reference,
    pub last_valid: Height,
    pub life: Life,
    /// In a bulk, those of its first member.
    pub details: Details,
    pub action: Action,
}

impl Signable for Order {
    const DOMAIN: Domain = Domain::new("keyturn/1/transfer");
}

impl Order {
    const ID_DOMAIN: Domain = Domain::new("keyturn/1/transfer-id");

    /// An order that lives for a window at most, and has no details.
    #[inline]
    pub fn new(
        sender: AccountId,
        reference: Reference,
        last_valid: Height,
        action: Action,
    ) -> Self {
        Self { sender, reference, last_valid, life: Life::Window, details: Details::NONE, action }
    }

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
        let mark = if self.life.is_long() { TransferId::LONG } else { 0 };
        id[..8].copy_from_slice(&(self.last_valid.0 | mark).to_be_bytes());
        TransferId(id)
    }

    /// Whether `other` is an attempt at the same payment: alike in all but expiry and signatures.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        let same_action = match (&self.action, &other.action) {
            (Action::Rekey { keys, .. }, Action::Rekey { keys: others, .. })
            | (Action::Claim { keys, .. }, Action::Claim { keys: others, .. }) => keys == others,
            (action, others) => action == others,
        };
        same_action
            && self.details == other.details
            && (self.sender, self.reference) == (other.sender, other.reference)
    }

    /// The first protocol version that has this kind of order. A node that knows no later version
    /// than its network's cannot decode any other.
    #[inline]
    pub fn since(&self) -> ProtocolVersion {
        let rule = match &self.action {
            Action::Message(_) | Action::End(_) | Action::Dispatch(_) => Rule::CreditTransfers,
            Action::Amend(_) | Action::Publish(_) | Action::Lock { .. } => Rule::Registers,
            _ if self.form() == Form::V5 => Rule::LastingReferences,
            _ if self.after().is_some() => Rule::LongOrders,
            action if matches!(action.keys(), Some(Owner::Joint(_))) => Rule::JointAccounts,
            Action::Bulk { .. } => Rule::Bulks,
            Action::Claim { .. } => Rule::Grants,
            _ => return ProtocolVersion::FIRST,
        };
        rule.since()
    }

    /// Signs it so that every protocol version which has this kind of order takes it.
    pub fn sign(self, network: &Hash, signer: &Signer) -> Transfer {
        let version = self.since();
        self.sign_in(version, network, signer)
    }

    /// Signs it for a network that has `version`, with as short a message as that allows.
    pub fn sign_in(self, version: ProtocolVersion, network: &Hash, signer: &Signer) -> Transfer {
        Transfer { signatures: signer.sign_in(version, network, &self), order: self }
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
    /// The longest encoding of a transfer in any protocol version. Eight hybrid holders who have each
    /// added a hash-based key can all sign, and prove the keys that replace theirs.
    pub const MAX_BYTES: usize = 192 << 10;
    /// The longest encoding of a joint account's keys, which every node stores.
    pub const MAX_OWNER_BYTES: usize = 16 * 1024;

    /// The longest encoding of a transfer in `version`. A longer one is dropped.
    #[inline]
    pub const fn max_bytes(version: ProtocolVersion) -> usize {
        if version.has(Rule::WiderTransfers) {
            Self::MAX_BYTES
        } else if version.has(Rule::WideTransfers) {
            64 << 10
        } else {
            32 << 10
        }
    }

    /// Whether `owner` is small enough to have an account. Whichever of its holders sign, they must
    /// be able to replace it by one like it, or a stolen key would stay for good.
    pub fn has_room_for(owner: &Owner, version: ProtocolVersion) -> bool {
        /// A long rekey, less its keys and the bytes of its proof and its signatures.
        const FRAME_BYTES: usize = 98;
        let keys = borsh::object_length(owner).expect("measuring writes nothing");
        let fits = |signatures| FRAME_BYTES + keys + 2 * signatures <= Self::max_bytes(version);
        keys <= Self::MAX_OWNER_BYTES && owner.longest_signatures().is_some_and(fits)
    }

    /// `order` with no signatures and no proof, as a block lists it from protocol version 3.
    #[inline(always)]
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
    /// The money is reserved, and nobody is paid yet.
    Held,
    /// These two have given held money back.
    Declined,
    Expired,
    /// A message with no money is in its receiver's statement.
    Delivered,
}

impl Outcome {
    pub fn is_rejected(self) -> bool {
        matches!(self, Self::Rejected(_))
    }

    /// Whether a block of `version` can have it, as far as protocol version 7 has added to these.
    pub fn fits(self, version: ProtocolVersion) -> bool {
        let is_new = match self {
            Self::Rejected(reason) => reason as u8 >= Reason::Late as u8,
            other => other == Self::Delivered,
        };
        !is_new || version.has(Rule::CreditTransfers)
    }

    /// Its form in the log. Those of holds count down from the top, so that reasons can be added.
    #[inline]
    pub fn to_byte(self) -> u8 {
        match self {
            Self::Settled => 0,
            Self::Rejected(reason) => 1 + reason as u8,
            Self::Held => 255,
            Self::Declined => 254,
            Self::Expired => 253,
            Self::Delivered => 252,
        }
    }

    #[inline]
    pub fn from_byte(byte: u8) -> io::Result<Self> {
        match byte {
            0 => Ok(Self::Settled),
            255 => Ok(Self::Held),
            254 => Ok(Self::Declined),
            253 => Ok(Self::Expired),
            252 => Ok(Self::Delivered),
            _ => Reason::try_from_slice(&[byte - 1]).map(Self::Rejected),
        }
    }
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
    #[error(
        "a key is malformed, weak or of a scheme outside the protocol version, or the holders' keys \
         and signatures are too long"
    )]
    BadKeys,
    #[error("the new keys' proof of possession is not valid")]
    BadProof,
    #[error("the new keys would be weaker against a quantum computer than the present ones")]
    WeakerKeys,
    #[error("the sender is not among the accounts that may open others")]
    NotAnOpener,
    #[error("the network opens no more accounts with classical keys, or with these retired ones")]
    ClassicalClosed,
    #[error("the network has as many accounts as it allows")]
    TooManyAccounts,
    #[error("the common room for new accounts is used up, and the sender has no quota left")]
    NoQuota,
    #[error("the sender has cancelled the reference")]
    Cancelled,
    #[error("the two accounts are of different assets")]
    WrongAsset,
    #[error("the sender is not the issuer of its asset")]
    NotTheIssuer,
    #[error("the asset's supply would be above the largest amount")]
    SupplyOverflow,
    #[error("the issuer has stopped credits to the receiver's account")]
    ReceiverSuspended,
    #[error("a hold lasts for at least one block, and at most 512 windows")]
    BadDuration,
    #[error("an open hold of the sender has the same reference")]
    HoldExists,
    #[error("the sender has its share of the open holds")]
    TooManyHolds,
    #[error("no such hold is open")]
    NoSuchHold,
    #[error("only a hold's receiver can accept or decline it")]
    NotTheReceiver,
    #[error("the issuer has stopped debits from the account that made the hold")]
    PayerSuspended,
    #[error("the hold is bound to terms, and only an atomic bulk that has them can accept it")]
    WrongTerms,
    #[error("another member of its atomic bulk was rejected")]
    BulkFailed,
    #[error("the sender's balance is too low for the whole of its atomic bulk")]
    BulkUnfunded,
    #[error("the block's time is past the deadline")]
    Late,
    #[error("the agent has had another account, and the order does not allow a move")]
    AgentMoved,
    #[error("the register has no such listing")]
    UnknownAgent,
    #[error("the register has no room for another listing, or for this account's message key")]
    RegisterFull,
    #[error("the register has another secret for the account")]
    OtherSecret,
    #[error("the issuer has locked the account, or the one that made the hold")]
    Locked,
}
