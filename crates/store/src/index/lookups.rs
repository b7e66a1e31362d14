//! The questions that the index answers.
//!
//! Each looks only at bodies that are held. One that would have to read many bodies that are not
//! indexed yet fails with [`io::ErrorKind::WouldBlock`].

use std::io;
use std::ops::{Range, RangeInclusive};

use keyturn_chain::{AccountId, Body, Height, Order, Reference, TransferId};
use keyturn_crypto::{Domain, Hash};
use keyturn_storage::Proofs;

use super::Source;
use crate::ChainStore;

/// The most that one lookup reads of bodies that are not indexed yet.
const MAX_UNINDEXED_BYTES: usize = 128 << 20;
const MAX_UNINDEXED_BLOCKS: usize = 16_384;

const REFERENCE_KEY: Domain = Domain::new("keyturn/1/reference-key");

/// Ids are hashes, so any eight of their bytes serve. A transfer's first eight are a height.
fn key(id: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*id.last_chunk().expect("an id has 32 bytes"))
}

/// Finds an account's own orders among the payments that it receives.
fn sender_key(sender: &AccountId) -> u64 {
    !key(&sender.0)
}

fn reference_key(sender: &AccountId, reference: &Reference) -> u64 {
    key(&Hash::of(REFERENCE_KEY, &(sender, reference)).0)
}

pub(super) fn keys(body: &Body, ids: &[TransferId]) -> Vec<u64> {
    /// So few that they stay in the cache between their two uses.
    const AT_A_TIME: usize = 256;
    let mut keys = Vec::with_capacity(3 * ids.len() + body.postings.len());
    for some in body.transfers.chunks(AT_A_TIME) {
        // A bulk's members share their sender, and each copy of its key would have to be sorted.
        let by_sender = some.chunk_by(|(a, _), (b, _)| a.order.sender == b.order.sender);
        keys.extend(by_sender.map(|same| sender_key(&same[0].0.order.sender)));
        let references = some.iter().map(|(it, _)| (&it.order.sender, &it.order.reference));
        keys.extend(Hash::of_each(REFERENCE_KEY, references).iter().map(|hash| key(&hash.0)));
    }
    keys.extend(ids.iter().map(|id| key(&id.0)));
    keys.extend(body.postings.iter().map(|posting| key(&posting.account.0)));
    keys
}

fn still_building() -> io::Error {
    io::Error::new(io::ErrorKind::WouldBlock, "the index is still being built")
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Rising,
    Falling,
}

impl ChainStore {
    /// The height and position of the transfer `id`.
    pub fn find_transfer(&self, id: &TransferId) -> io::Result<Option<(Height, u32)>> {
        let last = id.last_valid();
        let heights = id.first_valid(self.0.window_blocks)..=last;
        self.find_order(key(&id.0), heights, |order| order.last_valid == last && order.id() == *id)
    }

    /// The height and position of the newest transfer in `heights` with this sender and reference.
    pub fn find_reference(
        &self,
        sender: &AccountId,
        reference: &Reference,
        heights: RangeInclusive<Height>,
    ) -> io::Result<Option<(Height, u32)>> {
        let matches = |order: &Order| order.sender == *sender && order.reference == *reference;
        self.find_order(reference_key(sender, reference), heights, matches)
    }

    /// Calls `visit` with each of `heights` whose block may have this sender and reference, newest first,
    /// until it gives a result.
    pub fn visit_reference<T>(
        &self,
        sender: &AccountId,
        reference: &Reference,
        heights: RangeInclusive<Height>,
        visit: impl FnMut(Height) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        self.search(reference_key(sender, reference), heights, Direction::Falling, visit)
    }

    /// The first `limit` of `heights` whose blocks have a posting for `account`. No body is read, so
    /// a block of another account whose key collides may be among them.
    pub fn account_heights(
        &self,
        account: &AccountId,
        heights: RangeInclusive<Height>,
        limit: usize,
    ) -> io::Result<Vec<Height>> {
        self.first_heights(key(&account.0), heights, limit)
    }

    /// The same of the blocks with an order of `sender`. The index of release 0.2 lacks those, so
    /// ask only for blocks of protocol version 4.
    pub fn sender_heights(
        &self,
        sender: &AccountId,
        heights: RangeInclusive<Height>,
        limit: usize,
    ) -> io::Result<Vec<Height>> {
        self.first_heights(sender_key(sender), heights, limit)
    }

    fn first_heights(
        &self,
        key: u64,
        heights: RangeInclusive<Height>,
        limit: usize,
    ) -> io::Result<Vec<Height>> {
        let mut found = Vec::new();
        self.search(key, heights, Direction::Rising, |height| {
            found.push(height);
            Ok((found.len() >= limit).then_some(()))
        })?;
        found.truncate(limit);
        Ok(found)
    }

    /// As [`Self::visit_reference`], of the blocks that may have a posting for `account`.
    pub fn visit_account<T>(
        &self,
        account: &AccountId,
        heights: RangeInclusive<Height>,
        visit: impl FnMut(Height) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        self.search(key(&account.0), heights, Direction::Falling, visit)
    }

    fn find_order(
        &self,
        key: u64,
        heights: RangeInclusive<Height>,
        matches: impl Fn(&Order) -> bool,
    ) -> io::Result<Option<(Height, u32)>> {
        self.search(key, heights, Direction::Falling, |height| {
            let transfers = self.body(height)?.unwrap_or_default().transfers;
            let position = transfers.iter().position(|(transfer, _)| matches(&transfer.order));
            Ok(position.map(|position| (height, position as u32)))
        })
    }

    /// Calls `visit` with each height that may have `key`, until it gives a result.
    fn search<T>(
        &self,
        key: u64,
        heights: RangeInclusive<Height>,
        direction: Direction,
        mut visit: impl FnMut(Height) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let (mut left, mut budget) = (self.0.bodies.held(), Budget::default());
        for outside in [0..heights.start().0, heights.end().next().0..u64::MAX] {
            if !outside.is_empty() {
                left.remove(outside);
            }
        }
        loop {
            let next = match direction {
                Direction::Rising => left.first().map(|run| run.start),
                Direction::Falling => left.last().map(|run| run.end - 1),
            };
            let Some(next) = next else { return Ok(None) };
            let (searched, mut found) = self.search_around(next, key, &mut budget)?;
            if direction == Direction::Falling {
                found.reverse();
            }
            for height in found.into_iter().filter(|height| left.contains(height)) {
                if let Some(result) = visit(Height(height))? {
                    return Ok(Some(result));
                }
            }
            left.remove(searched);
        }
    }

    /// Some range around `height`, and its heights that have `key`.
    fn search_around(
        &self,
        height: u64,
        key: u64,
        budget: &mut Budget,
    ) -> io::Result<(Range<u64>, Vec<u64>)> {
        let index = &self.0.index;
        let keys = match index.source(height) {
            Source::Run(first, run) => {
                let found = run.and_then(|run| Ok((run.heights.clone(), run.find(key)?)));
                // A rebuilt file may be shorter than the merged one that was known by its name.
                let found = index.unless_damaged(first, found)?.filter(|it| it.0.contains(&height));
                return found.ok_or_else(still_building);
            }
            Source::Pending(keys) => keys,
            Source::Unindexed => {
                let (keys, bytes) = index.block_keys(&self.0.bodies, height)?.unwrap_or_default();
                budget.spend(bytes)?;
                keys
            }
        };
        Ok((height..height + 1, keys.binary_search(&key).map(|_| height).into_iter().collect()))
    }
}

#[derive(Default)]
struct Budget {
    blocks: usize,
    bytes: usize,
}

impl Budget {
    fn spend(&mut self, bytes: usize) -> io::Result<()> {
        self.blocks += 1;
        self.bytes += bytes;
        let is_within = self.blocks <= MAX_UNINDEXED_BLOCKS && self.bytes <= MAX_UNINDEXED_BYTES;
        if is_within { Ok(()) } else { Err(still_building()) }
    }
}
