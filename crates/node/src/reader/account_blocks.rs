//! What the blocks on the disk and in the archive hold of one account.

use std::ops::RangeInclusive;
use std::{io, thread};

use keyturn_archive::index::Direction;
use keyturn_chain::{AccountId, Anchor, Body, Entry, Height, Posting};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::{ChainStore, GuidedBody};

use super::Past;

/// What was read of a block that gave an account entries. Of less than the whole, the reader has to
/// prove what it takes by the running hash.
pub enum BlockRead {
    Whole(Body),
    Guided(GuidedBody),
    /// From the archive.
    Entries(Vec<Entry>),
}

pub struct Posted {
    pub height: Height,
    pub read: BlockRead,
    pub posting: Posting,
}

/// The blocks that gave an account entries, from the disk and perhaps from the archive. Nothing
/// proves that none is left out: the account's running hash does that.
#[derive(Clone, Copy)]
pub struct AccountBlocks<'a> {
    store: &'a ChainStore,
    /// With the height below which it answers.
    past: Option<(Past<'a>, Height)>,
    account: AccountId,
    reads_excerpts: bool,
}

impl<'a> AccountBlocks<'a> {
    pub fn on_disk(store: &'a ChainStore, account: AccountId) -> Self {
        Self { store, past: None, account, reads_excerpts: false }
    }

    pub fn with_past(past: Past<'a>, account: AccountId, tip: Height) -> Self {
        let local = past.store.extent().earliest_body(tip);
        Self { store: past.store, past: Some((past, local)), account, reads_excerpts: false }
    }

    /// It then reads only the account's transfers, however large the block is.
    pub fn in_excerpts(self) -> Self {
        Self { reads_excerpts: true, ..self }
    }

    /// The account's entries without their balances, and about how many transfers were decoded for them.
    pub fn entries(&self, height: Height, read: &BlockRead) -> io::Result<(Vec<Entry>, usize)> {
        let entries = match read {
            BlockRead::Whole(body) => Entry::among(&self.account, height, 0, &body.transfers),
            BlockRead::Guided(body) => body.entries(&self.account)?,
            BlockRead::Entries(entries) => entries.clone(),
        };
        let decoded = match (read, &entries[..]) {
            (BlockRead::Whole(body), _) => body.transfers.len(),
            (BlockRead::Entries(_), [first, .., last]) => (last.position - first.position) as usize,
            _ => entries.len(),
        };
        Ok((entries, decoded))
    }

    /// About the most entries that the account can have in the block.
    pub fn most_entries(&self, read: &BlockRead) -> io::Result<usize> {
        match read {
            BlockRead::Whole(body) => Ok(body.transfers.len()),
            BlockRead::Guided(body) => body.transfers_near(&self.account),
            BlockRead::Entries(entries) => Ok(entries.len()),
        }
    }

    pub fn anchor(&self, height: Height, read: &BlockRead) -> io::Result<Option<Anchor>> {
        match read {
            BlockRead::Whole(body) => Ok(Anchor::in_body(&self.account, body)),
            BlockRead::Guided(body) => body.anchor(&self.account),
            BlockRead::Entries(_) => {
                let (past, _) = self.past.expect("they are from the archive");
                Ok(Anchor::in_body(&self.account, &past.body(height)?))
            }
        }
    }

    /// A block, with the account's posting if it has one.
    fn posted(&self, (height, read): (Height, BlockRead)) -> io::Result<Option<Posted>> {
        let posting = match &read {
            BlockRead::Whole(body) => body.posting(&self.account).map(|(_, posting)| *posting),
            _ => self.anchor(height, &read)?.map(|anchor| *anchor.posting()),
        };
        Ok(posting.map(|posting| Posted { height, read, posting }))
    }

    pub fn reads_archive(&self) -> bool {
        self.past.is_some()
    }

    pub fn store(&self) -> &'a ChainStore {
        self.store
    }

    /// The results of two reads. From an archive they run at once, since each mostly waits.
    pub fn both<A: Send, B>(
        &self,
        one: impl FnOnce() -> A + Send,
        other: impl FnOnce() -> B,
    ) -> (A, B) {
        if self.past.is_none() {
            return (one(), other());
        }
        thread::scope(|scope| {
            let (one, other) = (scope.spawn(one), other());
            (one.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), other)
        })
    }

    /// Whether the disk has lost blocks that this does not ask the archive for.
    pub fn was_pruned_meanwhile(&self, tip: Height) -> bool {
        self.store.extent().earliest_body(tip) > self.local_from()
    }

    fn local_from(&self) -> Height {
        self.past.map_or(Height::GENESIS, |(_, local)| local)
    }

    fn local(&self, height: Height) -> io::Result<(Height, BlockRead)> {
        if !self.reads_excerpts {
            // Whole bodies are read only once excerpts have failed.
            self.store.doubt_guide(height);
        } else if let Some(body) = self.store.guided_body(height)? {
            return Ok((height, BlockRead::Guided(body)));
        }
        Ok((height, BlockRead::Whole(self.store.body(height)?.unwrap_or_default())))
    }

    /// The last one below `end`.
    pub fn last_before(&self, end: Height) -> io::Result<Option<Posted>> {
        let visit = |height| self.posted(self.local(height)?);
        let on_disk =
            self.store.visit_account(&self.account, self.local_from()..=end.back(1), visit)?;
        let (None, Some((past, local))) = (&on_disk, self.past) else { return Ok(on_disk) };
        let heights = Height(1)..=end.min(local).back(1);
        let found = past.account_heights(&self.account, heights, Direction::Falling).next();
        let Some(height) = found.transpose()? else { return Ok(None) };
        self.posted((height, BlockRead::Whole(past.body(height)?)))
    }

    /// The first `limit` of them in `heights`. It may stop with the first at or above `enough`.
    pub fn within(
        self,
        heights: RangeInclusive<Height>,
        enough: Height,
        limit: usize,
    ) -> io::Result<impl Iterator<Item = io::Result<(Height, BlockRead)>> + 'a> {
        let ((from, to), mut archived) = (heights.into_inner(), Vec::new());
        let wants_more = |found: &[(Height, _)]| {
            found.len() < limit && found.last().is_none_or(|last| last.0 < enough)
        };
        if let Some((past, local)) = self.past {
            let heights = from.max(Height(1))..=to.min(local.back(1));
            let mut found =
                past.account_heights(&self.account, heights, Direction::Rising).for_many();
            while wants_more(&archived)
                && let Some(height) = found.next()
            {
                archived.push((height?, found.excerpt().filter(|_| self.reads_excerpts)));
            }
        }
        let (rest, room) = (from.max(self.local_from())..=to, limit - archived.len());
        let on_disk =
            wants_more(&archived).then(|| self.store.account_heights(&self.account, rest, room));
        let on_disk = on_disk.transpose()?.into_iter().flatten().map(move |it| self.local(it));
        let archived = self.past.map(|(past, _)| {
            past.fetch(archived, move |height, excerpt, bytes| match excerpt {
                Some(excerpt) => {
                    let bytes = bytes.inspect_err(|error| past.blame(height, error))?;
                    excerpt.entries(&self.account, height, &bytes).map(BlockRead::Entries)
                }
                None => past.verify(height, bytes).map(BlockRead::Whole),
            })
        });
        Ok(archived.into_iter().flatten().chain(on_disk))
    }
}
