//! The registers in a snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    AssetId, Height, Outline, RegistersSummary, Row, Tree, decode, encode, merkle,
};
use keyturn_crypto::Hash;

use super::{Book, Registers};

/// A power of two, so that each chunk lies under one node. It has about half a megabyte at most.
const CHUNK_ROWS: usize = 256;

/// What a snapshot's manifest has of the registers.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct RegisterChunks {
    since: Height,
    each: BTreeMap<AssetId, BookChunks>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct BookChunks {
    is_on: bool,
    rows: u32,
    roots: Vec<Hash>,
}

impl Registers {
    /// `None` before protocol version 7.
    pub fn outline_chunks(&self) -> Option<RegisterChunks> {
        let of_book = |book: &Book| {
            let leaves = Vec::from_iter(book.rows().map(|it| it.leaf));
            let roots = leaves.chunks(CHUNK_ROWS).map(|some| merkle::root(some.iter().copied()));
            BookChunks { is_on: book.is_on, rows: leaves.len() as u32, roots: roots.collect() }
        };
        let each = self.books.iter().map(|(asset, book)| (*asset, of_book(book))).collect();
        Some(RegisterChunks { since: self.summary?.since, each })
    }

    /// Its chunks in a snapshot. Each is encoded when it is asked for.
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        Arc::unwrap_or_clone(self.books).into_values().flat_map(|book| {
            let rows = Vec::from_iter(book.rows().cloned());
            (0..rows.len()).step_by(CHUNK_ROWS).map(move |first| {
                encode(&Vec::from_iter(rows[first..].iter().take(CHUNK_ROWS).map(|it| &it.row)))
            })
        })
    }
}

impl RegisterChunks {
    pub fn count(&self) -> usize {
        self.each.values().map(|book| book.roots.len()).sum()
    }

    /// `None` unless there is one root for each chunk.
    pub fn summary(&self) -> Option<RegistersSummary> {
        let outline = |(asset, BookChunks { is_on, rows, roots }): (&AssetId, &BookChunks)| {
            let tree = Tree { size: *rows, root: merkle::root(roots.iter().copied()) };
            let is_whole = roots.len() == (*rows as usize).div_ceil(CHUNK_ROWS);
            is_whole.then_some((*asset, Outline { is_on: *is_on, rows: tree }))
        };
        let outlines = self.each.iter().map(outline).collect::<Option<_>>()?;
        Some(RegistersSummary::new(self.since, &outlines))
    }

    /// The rows of the chunk `at`, if these are its `bytes`.
    pub fn check(&self, at: usize, bytes: &[u8]) -> Option<Vec<Row>> {
        let mut trees = self.each.values().flat_map(|book| {
            (0..book.rows).step_by(CHUNK_ROWS).zip(&book.roots).map(|(first, root)| Tree {
                size: (book.rows - first).min(CHUNK_ROWS as u32),
                root: *root,
            })
        });
        let (tree, rows): (_, Vec<Row>) = (trees.nth(at)?, decode(bytes).ok()?);
        (Tree::of(&rows) == tree).then_some(rows)
    }

    /// `rows` must be those of all its [checked](Self::check) chunks, in order.
    pub fn assemble(&self, mut rows: impl Iterator<Item = Row>) -> Registers {
        let book = |(asset, own): (&AssetId, &BookChunks)| {
            (*asset, Book::of_rows(own.is_on, rows.by_ref().take(own.rows as usize)).into())
        };
        Registers::new(self.since, self.each.iter().map(book).collect())
    }
}
