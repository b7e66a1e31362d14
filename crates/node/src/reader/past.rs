//! The blocks that only the archive has. Each body is checked against this node's own header.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::{io, iter};

use bytes::Bytes;
use keyturn_archive::index::{Direction, Excerpt, Finder, Key, Search, Span, Trusted};
use keyturn_archive::{Tables, verified_body};
use keyturn_chain::{AccountId, Body, Height};
use keyturn_storage::ChainReader;
use keyturn_store::ChainStore;

use super::Sought;
use super::loaded::LoadedBlock;
use crate::archive::{ArchiveState, contents_hash};

/// The bodies that one look-up asks for at once.
const BODIES_AT_ONCE: usize = 64;

/// Its errors say "cannot tell". None of them means that there is no such transfer.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub(super) store: &'a ChainStore,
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
    pub(super) fn fetch<T>(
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

    pub(super) fn verify(self, height: Height, bytes: io::Result<Bytes>) -> io::Result<Body> {
        let contents = contents_hash(self.store, height).map_err(io::Error::other)?;
        let contents = contents.ok_or_else(unchecked)?;
        let body = bytes.and_then(|bytes| verified_body(height, &contents, &bytes));
        body.inspect_err(|error| self.blame(height, error))
    }

    pub(super) fn blame(&self, height: Height, error: &io::Error) {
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

    pub(super) fn account_heights(
        self,
        account: &AccountId,
        heights: RangeInclusive<Height>,
        direction: Direction,
    ) -> Search<'a> {
        self.finder.search(self.state, Key::account(account), heights, direction)
    }
}
