//! What is known of transfers before a block orders them: that they are cleared, and their hashes.

use std::ops::Range;
use std::sync::OnceLock;

use keyturn_chain::{Amount, Order, Outcome, Reference, Transfer, TransferId, merkle};
use keyturn_crypto::Hash;

use crate::State;
use crate::gate::Gated;
use crate::references::Stamp;

/// So few that their orders stay in the cache between being listed and being hashed.
const STRETCH_MEMBERS: usize = 512;

/// A transfer that its sender authorized and that is inside its window. No earlier block holds the
/// reference of any member that is not `dropped`.
#[derive(Debug, Clone)]
pub(crate) struct Cleared {
    /// The number of its sender.
    pub sender: u32,
    /// Its sender's [room in the log](crate::gate::Sender::log_room).
    pub log_room: u32,
    /// Whether the new keys' proof is valid, if the order has one.
    pub proved: bool,
    /// The places of those members, in order.
    pub dropped: Box<[u32]>,
    /// That of the references which it has passed.
    pub stamp: Stamp,
}

impl State {
    /// `proved` is `None` unless its sender signed the transfer. Otherwise it says whether any proof of
    /// new keys is valid.
    #[inline]
    pub(crate) fn clear<K>(&self, gated: &Gated<K>, proved: Option<bool>) -> Option<Cleared> {
        let (sender, proved) = gated.sender.as_ref().ok().zip(proved)?;
        let (dropped, stamp) = (gated.dropped_places().collect(), self.references.stamp());
        Some(Cleared { sender: sender.number, log_room: sender.log_room, proved, dropped, stamp })
    }
}

/// Neighbours in a list of transfers, which one core takes at a time.
#[derive(Debug)]
pub(crate) struct Stretch {
    pub positions: Range<usize>,
    pub members: usize,
    hashes: OnceLock<MemberHashes>,
}

/// One of each for each member. They depend on no state and on no order.
#[derive(Debug)]
pub(crate) struct MemberHashes {
    pub gists: Vec<Gist>,
    /// Its leaf in a body from protocol version 3, if it settles.
    pub settled_leaves: Vec<Hash>,
}

/// What the entries of a plain payment have of its order, but for the accounts. A receiver's entries lie
/// all over a block, so this is one line of the cache.
#[derive(Debug, Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Gist {
    pub id: TransferId,
    pub reference: Reference,
    /// What it pays, if it is a payment.
    pub amount: Amount,
    /// Its `created`, or 0. The gate passes none that is 0.
    pub created: u64,
}

impl Gist {
    /// None of `orders` may be a bulk.
    pub fn of_each<'a>(orders: impl Iterator<Item = &'a Order> + Clone) -> Vec<Self> {
        let gist = |(order, id): (&Order, _)| Self {
            id,
            reference: order.reference,
            amount: order.pays(0).map_or(Amount(0), |(_, amount)| amount),
            created: order.details.created.unwrap_or(0),
        };
        orders.clone().zip(Order::ids(orders)).map(gist).collect()
    }
}

impl Stretch {
    pub fn all_of(transfers: &[Transfer]) -> Vec<Self> {
        let mut all = Vec::<Self>::new();
        for (at, transfer) in transfers.iter().enumerate() {
            let members = transfer.order.member_count();
            match all.last_mut().filter(|last| last.members + members <= STRETCH_MEMBERS) {
                Some(last) => (last.positions.end, last.members) = (at + 1, last.members + members),
                None => all.push(Self { positions: at..at + 1, members, hashes: OnceLock::new() }),
            }
        }
        all
    }

    /// It hashes only the first time. `all` is the list of which it is a stretch.
    pub fn hashes(&self, all: &[Transfer]) -> &MemberHashes {
        self.hashes.get_or_init(|| {
            let mut listed = Vec::with_capacity(self.members);
            for Transfer { order, .. } in &all[self.positions.clone()] {
                order.list_members(&mut listed, |_, member| Transfer::bare(member));
            }
            MemberHashes {
                gists: Gist::of_each(listed.iter().map(|it| &it.order)),
                settled_leaves: merkle::leaves(listed.iter().map(|it| (it, Outcome::Settled))),
            }
        })
    }
}
