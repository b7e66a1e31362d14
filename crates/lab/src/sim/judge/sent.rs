//! The check of what accounts have sent, and of the long orders that depend on it.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{AccountId, Body, Height, Life, Order, Sent, Transfer};
use keyturn_crypto::{Domain, Hash, ProtocolVersion};
use keyturn_ledger::State;

use super::{Verdict, require};

const LONG_WINDOWS: u64 = 512;
const NOTHING: Sent = Sent { count: 0, hash: Hash([0; 32]), height: Height(0) };

/// Each account's sent record, as the specification defines it.
pub struct SentRecords {
    window_blocks: u64,
    /// An account with no entry is missing.
    records: BTreeMap<AccountId, Sent>,
}

impl SentRecords {
    pub fn new(window_blocks: u64) -> Self {
        Self { window_blocks, records: BTreeMap::new() }
    }

    fn of(&self, account: &AccountId) -> Sent {
        self.records.get(account).copied().unwrap_or(NOTHING)
    }

    pub fn hash_of(&self, account: &AccountId) -> Hash {
        self.of(account).hash
    }

    /// `signed` are the transfers of `body`, with bulks whole.
    pub fn enter(
        &mut self,
        (height, version): (Height, ProtocolVersion),
        body: &Body,
        signed: &[Transfer],
    ) -> Verdict {
        let mut senders = BTreeSet::new();
        for order in signed.iter().map(|it| &it.order) {
            let (Order { sender, reference, last_valid, .. }, after) = (order, order.after());
            let life =
                self.window_blocks * if order.life == Life::Window { 1 } else { LONG_WINDOWS };
            let is_near = *last_valid <= height + life;
            require!(is_near, ExactlyOnce, "{reference} is valid for too long after {height}")?;
            let has_turn = senders.insert(sender) && version == ProtocolVersion::V4;
            let is_due = after.is_none_or(|it| has_turn && *it == self.hash_of(sender));
            require!(is_due, ExactlyOnce, "block {height} holds the void long order {reference}")?;
        }
        if version > ProtocolVersion::V4 {
            // The records are frozen.
            return Ok(());
        } else if version < ProtocolVersion::V4 {
            for posting in &body.postings {
                let start = Sent { count: posting.entries, hash: posting.entries_hash, ..NOTHING };
                self.records.insert(posting.account, start);
            }
            return Ok(());
        }
        for (Transfer { order, .. }, outcome) in &body.transfers {
            let Sent { count, hash, .. } = self.of(&order.sender);
            let link = (hash, id_of(order), order.reference, outcome);
            let hash = Hash::of(Domain::new("keyturn/1/sent"), &link);
            self.records.insert(order.sender, Sent { count: count + 1, hash, height });
        }
        Ok(())
    }

    /// `state` must be at the height of the last block entered.
    pub fn agree_with(&self, state: &State, body: &Body) -> Verdict {
        body.postings.iter().map(|posting| &posting.account).try_for_each(|id| {
            let (held, right) = (state.account(id).map(|account| account.sent()), self.of(id));
            require!(held == Some(right), ExactlyOnce, "{id} has sent {right:?}, not {held:?}")
        })
    }
}

/// The id of an order as a block lists it, which is without a proof.
pub fn id_of(order: &Order) -> [u8; 32] {
    let Hash(mut id) = Hash::of(Domain::new("keyturn/1/transfer-id"), order);
    id[..8].copy_from_slice(&order.last_valid.0.to_be_bytes());
    id[0] |= u8::from(order.life != Life::Window) << 7;
    id
}
