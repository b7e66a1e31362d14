//! Why a block would drop a transfer, or one member of a bulk.

use keyturn_chain::{Dispatch, Height, Order};
use keyturn_crypto::SignatureError;

/// Why a transfer is not fit for the open height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the transfer is longer than {0} bytes")]
    TooLarge(usize),
    #[error("the bulk has {0} payments, and may have at most {most}", most = Order::MAX_MEMBERS)]
    TooManyPayments(usize),
    #[error("bulks and claims need protocol version 3, which the network has not activated")]
    NeedsVersion3,
    #[error(
        "joint accounts, long orders and signatures on a digest need protocol version 4, which the \
         network has not activated"
    )]
    NeedsVersion4,
    #[error(
        "memos, dated accounts, cancellations, assets, holds, atomic bulks and long orders without \
         `after` need protocol version 5, which the network has not activated"
    )]
    NeedsVersion5,
    #[error(
        "messages, deadlines, bulks of holds, the register and locks need protocol version 7, which the \
         network has not activated"
    )]
    NeedsVersion7,
    #[error("protocol version 5 takes no order with an `after`: draft and sign the payment again")]
    AfterRetired,
    #[error("only a dated account's orders say when they were created, and no change of keys does")]
    NotDated,
    /// This is final, and says nothing of whether the payment has had an outcome.
    #[error("the payment was created at or before its account's floor, {floor} ms after 1970")]
    TooOld { floor: u64 },
    /// A later block can take it.
    #[error(
        "the payment's creation is ahead of the chain's time, and may be at most {most} ms after 1970"
    )]
    CreatedAhead { most: u64 },
    #[error("the sender has used all the lasting references that an account may use in an epoch")]
    LastingLimit,
    #[error(
        "the long order is not its sender's next: it has its outcome already, another order has \
         voided it, or the one before it has not settled"
    )]
    OutOfTurn,
    #[error("the sender has no account")]
    UnknownSender,
    #[error("the transfer expired at height {last_valid}, and the next block is {open}")]
    Expired { last_valid: Height, open: Height },
    #[error("the last valid height is {last_valid}, and may be at most {most}")]
    TooFarAhead { last_valid: Height, most: Height },
    #[error(
        "the sender's account is frozen, since it has no post-quantum key, or only retired ones"
    )]
    Frozen,
    #[error("the issuer has locked the sender's account")]
    Locked,
    /// The same bytes can take effect once the account is reinstated.
    #[error("the issuer has stopped debits from the sender's account")]
    Suspended,
    /// The same bytes can take effect if that member's trouble passes.
    #[error(
        "another member of the atomic bulk has a used reference or is refused, so none is taken"
    )]
    BrokenBulk,
    #[error("two members of the atomic bulk have the same reference, or accept the same hold")]
    RepeatsItself,
    #[error("an order that ends a hold can have no memo")]
    MemoOnAnEnd,
    #[error("an end is not long, and has no creation time")]
    BadEnd,
    #[error("the reference of every end starts with ff616e737772, and that of no other order does")]
    ReferenceOfEnds,
    #[error("a message is signed only in a dispatch, which has its ciphertext")]
    UnsealedMessage,
    #[error(
        "a message's ciphertext has 1 to {} bytes, and an encapsulation 1 to {}",
        Dispatch::MAX_CIPHERTEXT_BYTES,
        Dispatch::MAX_ENCAPSULATION_BYTES
    )]
    MessageLength,
    /// The same bytes can take effect if the receiver publishes that key.
    #[error(
        "the message is not sealed to a key that its receiver has now: read the register again"
    )]
    StaleMessageKey,
    /// Only admission refuses this. A later block can take it.
    #[error("the sender has all the open holds for which there is room")]
    NoRoomForHold,
    #[error("the account is not frozen, or no proposal in force grants it these keys")]
    NotGranted,
    /// Only admission refuses this. A block would drop that member and publish it, still signed.
    #[error(
        "a payment of this bulk already has an outcome, at height {outcome}, and the bulk would \
         outlive the hold on its reference: sign the others again without it"
    )]
    OutlivesHold { outcome: Height },
    /// Only admission refuses this, before version 6. A block would take it past the limits on the log.
    #[error(
        "the atomic bulk begins with a member that has a creation time, and a later one has none: give \
         each a time, or put one without a time first"
    )]
    DatedBeforeLasting,
    /// Only admission refuses this. Every block would drop it.
    #[error(
        "no block has room for an atomic bulk of {members} members under the network's limits: split it"
    )]
    NoBlockHasRoom { members: usize },
    #[error("the transfer is not signed by the sender's keys: {0}")]
    Signature(SignatureError),
}
