//! The blocks that only the archive has. Each body is checked against this node's own header.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::{io, iter, thread};

use bytes::Bytes;
use keyturn_archive::index::{Direction, Excerpt, Finder, Key, Search, Span, Trusted};
use keyturn_archive::{Tables, verified_body};
use keyturn_chain::{AccountId, Body, Entry, Height};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;

use super::Sought;
use super::loaded::LoadedBlock;
use crate::archive::{ArchiveState, contents_hash};

/// The bodies that one look-up asks for at once.
const BODIES_AT_ONCE: usize = 64;

/// Its errors say "cannot tell". None of them means that there is no such transfer.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    store: &'a ChainStore,
    state: &'a ArchiveState,
    finder: &'a Finder,
    tables: &'a Tables,
}

fn unchecked() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "it has yet to check that part of its archive")
}

impl<'a> Past<'a> {
    pub fn new(store: &'a ChainStore, state: &'a ArchiveState) -> io::Result<Self> {
        let (finder, tables) =
            state.readers().ok_or_else(|| io::Error::other("the archive is not open"))?;
        Ok(Self { store, state, finder, tables })
    }

    /// What `take` makes of each of `blocks` and its unchecked bytes. It ends after the first error.
    fn fetch<T>(
        self,
        blocks: Vec<(Height, Option<Excerpt>)>,
        take: impl Fn(Height, Option<Excerpt>, io::Result<Bytes>) -> io::Result<T>,
    ) -> impl Iterator<Item = io::Result<(Height, T)>> {
        let (mut blocks, mut fetched) = (VecDeque::from(blocks), VecDeque::new());
        iter::from_fn(move || {
            if fetched.is_empty() && !blocks.is_empty() {
                let next = Vec::from_iter(blocks.iter().copied().take(BODIES_AT_ONCE));
                fetched = self.tables.bodies(&next).into();
            }
            let ((height, excerpt), bytes) = blocks.pop_front().zip(fetched.pop_front())?;
            let taken = take(height, excerpt, bytes).inspect_err(|_| blocks.clear());
            Some(taken.map(|taken| (height, taken)))
        })
    }

    /// The bodies of `heights` in that order. It ends after the first error.
    pub fn bodies(
        self,
        heights: Vec<Height>,
    ) -> impl Iterator<Item = io::Result<(Height, Body)>> + 'a {
        let whole = heights.into_iter().map(|height| (height, None)).collect();
        self.fetch(whole, move |height, _, bytes| self.verify(height, bytes))
    }

    fn verify(self, height: Height, bytes: io::Result<Bytes>) -> io::Result<Body> {
        let contents = contents_hash(self.store, height).map_err(io::Error::other)?;
        let contents = contents.ok_or_else(unchecked)?;
        let body = bytes.and_then(|bytes| verified_body(height, &contents, &bytes));
        body.inspect_err(|error| self.blame(height, error))
    }

    fn blame(&self, height: Height, error: &io::Error) {
        let epoch = self.store.epochs().of(height);
        self.tables.forget(epoch);
        self.state.report(Span::epoch(epoch), error);
    }

    pub fn body(self, height: Height) -> io::Result<Body> {
        Ok(self.bodies(vec![height]).next().expect("one was asked for")?.1)
    }

    pub(super) fn load(self, height: Height, body: Body) -> io::Result<LoadedBlock> {
        let header = self.store.header(height).map_err(io::Error::other)?;
        Ok(LoadedBlock::new(header.ok_or_else(unchecked)?, body))
    }

    /// Calls `visit` with each of `heights` that may have `key`, newest first, until it gives a result.
    /// `None` is proved, and so is [`Sought::Newest`].
    pub(super) fn find<T>(
        self,
        key: Key,
        sought: Sought,
        heights: RangeInclusive<Height>,
        visit: impl Fn(Height) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let mut search = self.finder.search(self.state, key, heights, Direction::Falling);
        loop {
            let height = search.next().transpose()?;
            let found = height.map(&visit).transpose()?.flatten();
            // A forged index could also send the search through every block.
            if !(search.is_proved() || (sought == Sought::Any && found.is_some())) {
                return Err(unchecked());
            } else if found.is_some() || height.is_none() {
                return Ok(found);
            }
        }
    }

    fn account_heights(
        self,
        account: &AccountId,
        heights: RangeInclusive<Height>,
        direction: Direction,
    ) -> Search<'a> {
        self.finder.search(self.state, Key::account(account), heights, direction)
    }
}

/// What was read of a block that gave an account entries.
pub enum BlockRead {
    Whole(Body),
    /// Only those entries, with no balances. The reader has to prove them by the running hash.
    Entries(Vec<Entry>),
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

    /// Of an archived block it then reads only the account's transfers, however large the block is.
    pub fn in_excerpts(self) -> Self {
        Self { reads_excerpts: true, ..self }
    }

    pub fn body(&self, height: Height, read: BlockRead) -> io::Result<Body> {
        match read {
            BlockRead::Whole(body) => Ok(body),
            BlockRead::Entries(_) => self.past.expect("they are from the archive").0.body(height),
        }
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

    fn local_from(&self) -> Height {
        self.past.map_or(Height::GENESIS, |(_, local)| local)
    }

    fn local(&self, height: Height) -> io::Result<(Height, Body)> {
        Ok((height, self.store.body(height)?.unwrap_or_default()))
    }

    /// The last one below `end`.
    pub fn last_before(&self, end: Height) -> io::Result<Option<(Height, Body)>> {
        let on_disk =
            self.store.last_account_height(&self.account, self.local_from()..=end.back(1))?;
        let (None, Some((past, local))) = (on_disk, self.past) else {
            return on_disk.map(|height| self.local(height)).transpose();
        };
        let heights = Height(1)..=end.min(local).back(1);
        let found = past.account_heights(&self.account, heights, Direction::Falling).next();
        found.map(|height| height.and_then(|height| Ok((height, past.body(height)?)))).transpose()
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
        let on_disk = on_disk.transpose()?.into_iter().flatten().map(move |height| {
            self.local(height).map(|(height, body)| (height, BlockRead::Whole(body)))
        });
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
