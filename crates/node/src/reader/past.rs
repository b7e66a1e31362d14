//! The blocks that only the archive has. Each is checked against this node's own header.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::{io, iter, thread};

use keyturn_archive::index::{Direction, Finder, Key, Search, Span, Trusted};
use keyturn_archive::{Tables, is_loss};
use keyturn_chain::{AccountId, Body, Height, Order};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;

use super::loaded::LoadedBlock;
use crate::archive::{ArchiveState, contents_hash, decoded_body, verified_body};

/// The bodies that one look-up asks for at once.
const BODIES_AT_ONCE: usize = 64;

/// Its errors say "cannot tell". None of them means that there is no such transfer.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    store: &'a ChainStore,
    state: &'a ArchiveState,
    finder: &'a Finder,
    tables: &'a Tables,
    verifies_bodies: bool,
}

fn unchecked() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "it has yet to check that part of its archive")
}

impl<'a> Past<'a> {
    pub fn new(store: &'a ChainStore, state: &'a ArchiveState) -> io::Result<Self> {
        let (finder, tables) =
            state.readers().ok_or_else(|| io::Error::other("the archive is not open"))?;
        Ok(Self { store, state, finder, tables, verifies_bodies: true })
    }

    /// For a caller that proves by other means all that it takes from the bodies. Hashing them is
    /// most of the work of reading them.
    pub fn unverified(self) -> Self {
        Self { verifies_bodies: false, ..self }
    }

    /// The bodies of `heights` in that order. It ends after the first error.
    pub fn bodies(
        self,
        heights: Vec<Height>,
    ) -> impl Iterator<Item = io::Result<(Height, Body)>> + 'a {
        let (mut heights, mut fetched) = (VecDeque::from(heights), VecDeque::new());
        iter::from_fn(move || {
            if fetched.is_empty() && !heights.is_empty() {
                let next = Vec::from_iter(heights.iter().copied().take(BODIES_AT_ONCE));
                fetched = self.tables.bodies(&next).into();
            }
            let (height, bytes) = heights.pop_front().zip(fetched.pop_front())?;
            let body =
                contents_hash(self.store, height).map_err(io::Error::other).and_then(|contents| {
                    let contents = contents.ok_or_else(unchecked)?;
                    let body = bytes.and_then(|bytes| match self.verifies_bodies {
                        true => verified_body(height, &contents, &bytes),
                        false => decoded_body(height, &bytes),
                    });
                    body.inspect_err(|error| self.blame(height, error))
                });
            if body.is_err() {
                heights.clear();
            }
            Some(body.map(|body| (height, body)))
        })
    }

    fn blame(&self, height: Height, error: &io::Error) {
        if is_loss(error) {
            let epoch = self.store.epochs().of(height);
            self.tables.forget(epoch);
            self.state.report(Span::epoch(epoch), error);
        }
    }

    pub fn body(self, height: Height) -> io::Result<Body> {
        Ok(self.bodies(vec![height]).next().expect("one was asked for")?.1)
    }

    pub(super) fn load(self, height: Height, body: Body) -> io::Result<LoadedBlock> {
        let header = self.store.header(height).map_err(io::Error::other)?;
        Ok(LoadedBlock::new(header.ok_or_else(unchecked)?, body))
    }

    /// The newest transfer in `heights` with this key that `matches`: its height, its position and
    /// its block's body. `None` is proved, and so is "newest" unless only one can match.
    pub fn find(
        self,
        (key, is_unique): (Key, bool),
        heights: RangeInclusive<Height>,
        matches: impl Fn(&Order) -> bool,
    ) -> io::Result<Option<(Height, u32, Body)>> {
        let mut search = self.finder.search(self.state, key, heights, Direction::Falling);
        loop {
            let height = search.next().transpose()?;
            let found = height.map(|height| self.body(height)).transpose()?.and_then(|body| {
                let position = body.transfers.iter().position(|(it, _)| matches(&it.order))?;
                Some((height?, position as u32, body))
            });
            // A forged index could also send the search through every block.
            if !(search.is_proved() || (is_unique && found.is_some())) {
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

/// The blocks that gave an account entries, from the disk and perhaps from the archive. Nothing
/// proves that none is left out: the account's running hash does that.
#[derive(Clone, Copy)]
pub struct AccountBlocks<'a> {
    store: &'a ChainStore,
    /// With the height below which it answers.
    past: Option<(Past<'a>, Height)>,
    account: AccountId,
}

impl<'a> AccountBlocks<'a> {
    pub fn on_disk(store: &'a ChainStore, account: AccountId) -> Self {
        Self { store, past: None, account }
    }

    pub fn with_past(past: Past<'a>, account: AccountId, tip: Height) -> Self {
        let local = past.store.extent().earliest_body(tip);
        Self { store: past.store, past: Some((past, local)), account }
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
    ) -> io::Result<impl Iterator<Item = io::Result<(Height, Body)>> + 'a> {
        let ((from, to), mut archived) = (heights.into_inner(), Vec::new());
        let wants_more = |found: &[Height]| found.len() < limit && found.last() < Some(&enough);
        if let Some((past, local)) = self.past {
            let heights = from.max(Height(1))..=to.min(local.back(1));
            let mut found =
                past.account_heights(&self.account, heights, Direction::Rising).for_many();
            while wants_more(&archived)
                && let Some(height) = found.next()
            {
                archived.push(height?);
            }
        }
        let (rest, room) = (from.max(self.local_from())..=to, limit - archived.len());
        let on_disk =
            wants_more(&archived).then(|| self.store.account_heights(&self.account, rest, room));
        let on_disk =
            on_disk.transpose()?.into_iter().flatten().map(move |height| self.local(height));
        Ok(self.past.map(|(past, _)| past.bodies(archived)).into_iter().flatten().chain(on_disk))
    }
}
