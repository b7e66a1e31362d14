//! What a node needs to know of all of a body's transfers. A large body has left the cache by the time
//! it commits, so this is gathered in one pass while it is made.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use hashbrown::DefaultHashBuilder;
use keyturn_chain::{AccountId, Action, Outcome, Reference, Transfer};

/// Of some transfers that a body lists.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Overview {
    /// The [`fingerprint`] of each.
    pub fingerprints: Vec<u64>,
    /// The length of their encodings.
    pub bytes: usize,
    /// How many are orders to open an account.
    pub openings: usize,
    /// How many are [lasting](keyturn_chain::Order::is_lasting) orders of accounts.
    pub lasting: usize,
    /// The accounts that get new keys, and so void the verdicts on what their old ones signed.
    pub rekeyed: Vec<AccountId>,
    /// Those that an issuer suspends, locks or frees, so that the next block may judge their orders otherwise.
    pub restrained: Vec<AccountId>,
}

/// Tells most payments apart. It differs from process to process, so a client cannot aim at another's.
#[inline]
pub fn fingerprint(sender: &AccountId, reference: &Reference) -> u64 {
    static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);
    HASHER.hash_one((crate::accounts::key(sender), u128::from_le_bytes(reference.0)))
}

impl Overview {
    pub fn of(listed: &[(Transfer, Outcome)]) -> Self {
        let mut overview = Self::with_capacity(listed.len());
        overview.add(listed);
        overview
    }

    pub(crate) fn with_capacity(transfers: usize) -> Self {
        Self { fingerprints: Vec::with_capacity(transfers), ..Self::default() }
    }

    pub(crate) fn add(&mut self, listed: &[(Transfer, Outcome)]) {
        for item @ (Transfer { order, .. }, outcome) in listed {
            self.fingerprints.push(fingerprint(&order.sender, &order.reference));
            self.bytes += borsh::object_length(item).expect("measuring writes nothing");
            self.openings += usize::from(matches!(order.action, Action::Open { .. }));
            self.lasting += usize::from(*outcome != Outcome::Expired && order.is_lasting(0));
            match &order.action {
                _ if *outcome != Outcome::Settled => {}
                Action::Suspend { account, .. } | Action::Lock { account, .. } => {
                    self.restrained.push(*account);
                }
                other => self.rekeyed.extend(other.new_keys().map(|_| order.sender)),
            }
        }
    }

    pub(crate) fn append(&mut self, later: Self) {
        let Self { fingerprints, bytes, openings, lasting, rekeyed, restrained } = later;
        self.fingerprints.extend(fingerprints);
        self.bytes += bytes;
        self.openings += openings;
        self.lasting += lasting;
        self.rekeyed.extend(rekeyed);
        self.restrained.extend(restrained);
    }
}
