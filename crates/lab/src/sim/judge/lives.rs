//! The check of how long orders live, and of the sent records, which version 5 has frozen.

use keyturn_chain::{Body, Height, Life, Order, Sent, Transfer};
use keyturn_crypto::{Domain, Hash};
use keyturn_ledger::State;

use super::{Verdict, require};

const LONG_WINDOWS: u64 = 512;
const NOTHING: Sent = Sent { count: 0, hash: Hash([0; 32]), height: Height(0) };

/// `signed` are the transfers of the block at `height`, with bulks whole.
pub fn check_lives(height: Height, window_blocks: u64, signed: &[Transfer]) -> Verdict {
    signed.iter().try_for_each(|Transfer { order, .. }| {
        let Order { reference, last_valid, .. } = order;
        let life = window_blocks * if order.life == Life::Window { 1 } else { LONG_WINDOWS };
        let is_near = *last_valid <= height + life;
        require!(is_near, ExactlyOnce, "{reference} is valid for too long after {height}")?;
        let is_void = order.after().is_some();
        require!(!is_void, ExactlyOnce, "block {height} holds the void long order {reference}")
    })
}

/// `state` is the one after `body`.
pub fn check_sent_records(state: &State, body: &Body) -> Verdict {
    body.postings.iter().map(|posting| &posting.account).try_for_each(|id| {
        let held = state.account(id).map(|account| account.sent());
        require!(held == Some(NOTHING), ExactlyOnce, "the sent record of {id} is {held:?}")
    })
}

/// The id of an order as a block lists it, which is without a proof.
pub fn id_of(order: &Order) -> [u8; 32] {
    let Hash(mut id) = Hash::of(Domain::new("keyturn/1/transfer-id"), order);
    id[..8].copy_from_slice(&order.last_valid.0.to_be_bytes());
    id[0] |= u8::from(order.life != Life::Window) << 7;
    id
}
