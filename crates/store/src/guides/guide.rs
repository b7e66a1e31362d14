//! The bytes of one body's guide, and the reads that it leads.
//!
//! A body's transfers, and then its postings, are cut into groups. After its [`Sizes`], a guide has:
//!
//! | Part | Each item |
//! |---|---|
//! | Buckets, and one more | The number of rows before it |
//! | Rows | Some bits of an account's hash, and a group that names the account |
//! | Groups | How far before the body's end it starts, and its length |
//! | The tree of postings, level by level from the groups' roots up | A hash |
//! | The body's `Contents` | |
//!
//! Places count from the body's end, since a copy may lack the signatures at its start.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{AccountId, Anchor, Body, Contents, Entry, Height, Posting};
use keyturn_crypto::Hash;
use keyturn_storage::damaged;

use crate::frame_file::Place;

/// A group of transfers is about a page of the disk, and one of postings is a whole subtree.
const GROUP_ITEMS: usize = 16;
const BUCKET_ROWS: usize = 16;
/// What comes before the items of a list.
const COUNT_BYTES: u32 = 4;
/// A row's low bits name its group.
const GROUP_MASK: u32 = (1 << 20) - 1;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Sizes {
    buckets: u32,
    rows: u32,
    transfer_groups: u32,
    posting_groups: u32,
}

impl Sizes {
    const BYTES: u64 = 16;

    fn bucket_at(self, bucket: u32) -> u64 {
        Self::BYTES + 4 * u64::from(bucket)
    }

    fn row_at(self, row: u32) -> u64 {
        self.bucket_at(self.buckets) + 4 + 4 * u64::from(row)
    }

    fn group_at(self, group: u32) -> u64 {
        self.row_at(self.rows) + 8 * u64::from(group)
    }

    /// Where each level of the tree starts, and its number of nodes.
    fn levels(self) -> impl Iterator<Item = (u64, u64)> {
        let groups = u64::from(self.posting_groups);
        let lowest = (self.group_at(self.transfer_groups) + 8 * groups, groups);
        std::iter::successors(Some(lowest), |&(at, nodes)| {
            (nodes > 1).then(|| (at + 32 * nodes, nodes.div_ceil(2)))
        })
    }
}

/// An account's bucket, and the high bits of its rows. Accounts that share both in one block do not
/// in the next.
fn slot(account: &AccountId, height: Height, buckets: u32) -> (u32, u32) {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let id = u64::from_le_bytes(*account.0.last_chunk().expect("an id has 32 bytes"));
    let hash = id.wrapping_mul(height.0.wrapping_mul(ODD) | 1);
    ((((hash >> 32) * u64::from(buckets)) >> 32) as u32, hash as u32 & !GROUP_MASK)
}

/// The guide to `body`.
pub(super) struct Guide<'a> {
    pub height: Height,
    pub body: &'a Body,
    pub contents: Contents,
}

impl Guide<'_> {
    /// The buckets, the rows in their order, and the length of each group.
    fn table(&self) -> io::Result<(Vec<u32>, Vec<u32>, Vec<u32>)> {
        let Body { transfers, postings, .. } = self.body;
        let most = 2 * transfers.len() + postings.len();
        let (buckets, mut slots) = ((most / BUCKET_ROWS + 1) as u32, Vec::with_capacity(most));
        let mut add = |account: &AccountId, group: usize| {
            assert!(group as u32 <= GROUP_MASK, "no block has 16 million transfers and postings");
            let (bucket, high) = slot(account, self.height, buckets);
            slots.push((bucket, high | group as u32));
        };
        let mut lengths = Vec::with_capacity(most / GROUP_ITEMS);
        for group in transfers.chunks(GROUP_ITEMS) {
            // The members of a bulk need one row for their sender.
            let mut last = None;
            for (transfer, _) in group {
                let known = last.replace(&transfer.order.sender);
                let new = transfer.order.accounts().filter(|it| known != Some(it));
                new.for_each(|it| add(&it, lengths.len()));
            }
            lengths.push(borsh::object_length(group)? as u32 - COUNT_BYTES);
        }
        for group in postings.chunks(GROUP_ITEMS) {
            group.iter().for_each(|posting| add(&posting.account, lengths.len()));
            lengths.push(borsh::object_length(group)? as u32 - COUNT_BYTES);
        }
        // A counting sort, which keeps each bucket's groups in order.
        let mut starts = vec![0; buckets as usize + 1];
        slots.iter().for_each(|(bucket, _)| starts[*bucket as usize + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let (mut next, mut rows) = (starts.clone(), vec![0; slots.len()]);
        for (bucket, row) in slots {
            rows[next[bucket as usize] as usize] = row;
            next[bucket as usize] += 1;
        }
        Ok((starts, rows, lengths))
    }
}

/// Adds the places of the groups of a list, from the last to the first. `from_end` moves to the list's start.
fn place_groups(lengths: &[u32], from_end: &mut u32, places: &mut Vec<(u32, u32)>) {
    for &length in lengths.iter().rev() {
        *from_end += length;
        places.push((*from_end, length));
    }
    *from_end += COUNT_BYTES;
}

impl BorshSerialize for Guide<'_> {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let (Body { transfers, postings, .. }, (starts, rows, lengths)) =
            (self.body, self.table()?);
        let (of_transfers, of_postings) = lengths.split_at(transfers.len().div_ceil(GROUP_ITEMS));
        let (mut from_end, mut places) = (0, Vec::new());
        place_groups(of_postings, &mut from_end, &mut places);
        place_groups(of_transfers, &mut from_end, &mut places);
        let (transfer_groups, posting_groups) =
            (of_transfers.len() as u32, of_postings.len() as u32);
        let (buckets, leaves) = (starts.len() as u32 - 1, merkle::leaves(postings));
        let sizes = Sizes { buckets, rows: rows.len() as u32, transfer_groups, posting_groups };
        sizes.serialize(to)?;
        starts.iter().chain(&rows).try_for_each(|word| word.serialize(to))?;
        places.iter().rev().try_for_each(|place| place.serialize(to))?;
        let mut level = (0..GROUP_ITEMS.ilog2()).fold(leaves, |below, _| merkle::parents(&below));
        for _ in sizes.levels() {
            level.iter().try_for_each(|node| node.serialize(to))?;
            level = merkle::parents(&level);
        }
        self.contents.serialize(to)
    }
}

/// A stored body, of which only the parts that concern an account are read.
///
/// No checksum covers such a part. The reader proves what it gets by the account's running hash.
#[derive(Debug)]
pub struct GuidedBody {
    height: Height,
    guide: Place,
    body: Place,
    sizes: Sizes,
}

/// All the items that fill `bytes` of a frame's payload.
fn items<T: BorshDeserialize>(frame: &Place, bytes: Range<u64>) -> io::Result<Vec<T>> {
    if bytes.start > bytes.end || bytes.end > frame.payload_bytes() {
        return Err(damaged("a guide points outside a frame"));
    }
    let mut read = vec![0; (bytes.end - bytes.start) as usize];
    frame.read_at(&mut read, bytes.start)?;
    let (mut rest, mut items) = (&read[..], Vec::new());
    while !rest.is_empty() {
        items.push(T::deserialize(&mut rest).map_err(damaged)?);
    }
    Ok(items)
}

fn item<T: BorshDeserialize>(frame: &Place, start: u64, length: u64) -> io::Result<T> {
    let found = items(frame, start..start + length)?.pop();
    found.ok_or_else(|| damaged("a guide is cut short"))
}

impl GuidedBody {
    pub(super) fn open(height: Height, guide: Place, body: Place) -> io::Result<Self> {
        Ok(Self { height, sizes: item(&guide, 0, Sizes::BYTES)?, guide, body })
    }

    /// The account's entries, without their balances.
    pub fn entries(&self, account: &AccountId) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for group in self.groups(account)?.into_iter().filter(|it| *it < self.sizes.transfer_groups)
        {
            let first = group * GROUP_ITEMS as u32;
            entries.extend(Entry::among(account, self.height, first, &self.group(group)?));
        }
        Ok(entries)
    }

    /// About how many transfers [`Self::entries`] would decode.
    pub fn transfers_near(&self, account: &AccountId) -> io::Result<usize> {
        Ok(self.groups(account)?.len() * GROUP_ITEMS)
    }

    /// As [`Anchor::in_body`].
    pub fn anchor(&self, account: &AccountId) -> io::Result<Option<Anchor>> {
        for group in self.groups(account)? {
            let Some(number) = group.checked_sub(self.sizes.transfer_groups) else { continue };
            let postings: Vec<Posting> = self.group(group)?;
            let Some(at) = postings.iter().position(|it| it.account == *account) else { continue };
            let (mut path, mut end) = (Levels::new(merkle::leaves(&postings)).path(at), 0);
            for (up, (start, nodes)) in self.sizes.levels().enumerate() {
                let sibling = (u64::from(number) >> up) ^ 1;
                if sibling < nodes {
                    path.push(item::<Hash>(&self.guide, start + 32 * sibling, 32)?);
                }
                end = start + 32 * nodes;
            }
            let contents = item(&self.guide, end, self.guide.payload_bytes().saturating_sub(end))?;
            let (posting, position) = (postings[at], number * GROUP_ITEMS as u32 + at as u32);
            return Ok(Some(Anchor::Posting { posting, position, path, contents }));
        }
        Ok(None)
    }

    /// The groups that may name `account`, rising.
    fn groups(&self, account: &AccountId) -> io::Result<Vec<u32>> {
        let (bucket, high) = slot(account, self.height, self.sizes.buckets);
        let (first, end) = item(&self.guide, self.sizes.bucket_at(bucket), 8)?;
        let mut rows: Vec<u32> =
            items(&self.guide, self.sizes.row_at(first)..self.sizes.row_at(end))?;
        rows.retain(|row| row & !GROUP_MASK == high);
        rows.dedup();
        Ok(rows.into_iter().map(|row| row & GROUP_MASK).collect())
    }

    fn group<T: BorshDeserialize>(&self, group: u32) -> io::Result<Vec<T>> {
        let (from_end, length): (u32, u32) = item(&self.guide, self.sizes.group_at(group), 8)?;
        let start = self.body.payload_bytes().saturating_sub(from_end.into());
        items(&self.body, start..start + u64::from(length))
    }
}
