//! Writes an index. These sizes are part of the format, since all writers must get the same bytes.

use std::{io, iter, mem};

use bytes::Bytes;
use itertools::Itertools;
use keyturn_chain::encode;
use keyturn_crypto::Hash;
use keyturn_store::Preamble;

use super::sort::merge;
use super::{Entry, IndexId, PAGE, PAGES_TAG, Page, ROOT_TAG, Root, Span};
use crate::{Archive, Lineage, is_cold};

const LEAF_ENTRIES: usize = 1024;
const BRANCH_CHILDREN: usize = 256;
const PART_BYTES: usize = 8 << 20;
/// The pages of one index that a merge fetches at once.
const READ_AHEAD: usize = 64;

/// Writes each page after its children, so it holds only one open page of each level.
struct Builder<'a> {
    archive: &'a Archive,
    id: IndexId,
    part: u32,
    bytes: Vec<u8>,
    levels: Vec<Vec<(Entry, Root)>>,
}

impl Builder<'_> {
    fn write(&mut self, page: &Page) -> io::Result<Root> {
        if self.bytes.len() >= PART_BYTES {
            self.end_part()?;
        }
        if self.bytes.is_empty() {
            self.bytes = Preamble::new(PAGES_TAG, self.archive.network()).to_bytes();
        }
        let (bytes, offset) = (encode(page), self.bytes.len() as u32);
        self.bytes.extend(&bytes);
        let hash = Hash::of(PAGE, &bytes[..]);
        Ok(Root { hash, part: self.part, offset, len: bytes.len() as u32 })
    }

    fn end_part(&mut self) -> io::Result<()> {
        let (names, bytes) = (self.id.part_names(self.part), mem::take(&mut self.bytes));
        self.part += 1;
        self.put(names, bytes.into())
    }

    /// Writes an object, unless the old layout has it.
    fn put(&self, [name, old]: [String; 2], bytes: Bytes) -> io::Result<()> {
        match self.archive.may_be_in_old_layout(&name).then(|| self.archive.bucket().get(&old)) {
            Some(Ok(found)) if found == bytes => Ok(()),
            Some(Err(error)) if is_cold(&error) => Err(error),
            _ => self.archive.bucket().ensure(&name, bytes),
        }
    }

    fn add(&mut self, level: usize, first: Entry, page: &Page) -> io::Result<()> {
        let root = self.write(page)?;
        self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
        self.levels[level].push((first, root));
        if self.levels[level].len() == BRANCH_CHILDREN { self.close(level) } else { Ok(()) }
    }

    fn close(&mut self, level: usize) -> io::Result<()> {
        let children = mem::take(&mut self.levels[level]);
        let Some(&(first, _)) = children.first() else { return Ok(()) };
        self.add(level + 1, first, &Page::Branch(children))
    }

    fn finish(mut self) -> io::Result<Root> {
        let mut level = 0;
        let root = loop {
            match &self.levels[level..] {
                [] => break self.write(&Page::Leaf(Vec::new()))?,
                [top] if top.len() == 1 => break top[0].1,
                _ => self.close(level)?,
            }
            level += 1;
        };
        self.end_part()?;
        let bytes = self.archive.wrap(ROOT_TAG, 0, &(self.id.span, root))?;
        self.put(self.id.root_names(), bytes).map(|()| root)
    }
}

impl Archive {
    /// Writes what the archive lacks of the index with these rising entries, and mends the rest.
    pub(super) fn put_index(
        &self,
        id: IndexId,
        entries: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Root> {
        let mut builder =
            Builder { archive: self, id, part: 0, bytes: Vec::new(), levels: Vec::new() };
        let mut entries =
            entries.dedup_by(|one, next| matches!((one, next), (Ok(one), Ok(next)) if one == next));
        loop {
            let leaf: Vec<_> = entries.by_ref().take(LEAF_ENTRIES).try_collect()?;
            let Some(&first) = leaf.first() else { return builder.finish() };
            builder.add(0, first, &Page::Leaf(leaf))?;
        }
    }

    /// Sees to it that the archive has the index of `span`, given the roots of its children.
    pub fn put_tier(
        &self,
        span: Span,
        lineage: &dyn Lineage,
        children: &[Root],
    ) -> io::Result<Root> {
        let ids: Vec<_> = span.children().map(|child| IndexId::of(child, lineage)).try_collect()?;
        let each =
            ids.into_iter().zip_eq(children).map(|(id @ IndexId { span: child, .. }, &root)| {
                let moved = (child.epochs().start - span.epochs().start) as u32;
                let entries = self.leaves(id, root).flatten_ok();
                let kept =
                    entries.take_while(|it| !it.as_ref().is_ok_and(|it| !it.key.is_in_tiers()));
                kept.map_ok(move |Entry { key, offset, .. }| Entry {
                    key,
                    excerpt: None,
                    offset: moved + if child.tier == 0 { 0 } else { offset },
                })
            });
        self.put_index(IndexId::of(span, lineage)?, merge(each))
    }

    /// The leaves of an index in order, each checked against its hash.
    fn leaves(&self, id: IndexId, root: Root) -> impl Iterator<Item = io::Result<Vec<Entry>>> {
        // The next page is last, with its bytes if they were fetched.
        let mut stack = vec![(root, None)];
        iter::from_fn(move || {
            loop {
                if stack.last()?.1.is_none() {
                    let from = stack.len().saturating_sub(READ_AHEAD);
                    if let Err(error) = self.fetch_pages(id, &mut stack[from..]) {
                        return Some(Err(error));
                    }
                }
                let (root, bytes) = stack.pop()?;
                match id.open(root, &bytes.expect("it was fetched")) {
                    Ok(Page::Branch(next)) => {
                        stack.extend(next.iter().rev().map(|it| (it.1, None)))
                    }
                    Ok(Page::Leaf(entries)) => return Some(Ok(entries)),
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    }

    /// Fetches the last of `pages`, and in the same request those before it that follow it in its part.
    fn fetch_pages(&self, id: IndexId, pages: &mut [(Root, Option<Bytes>)]) -> io::Result<()> {
        let first = pages[pages.len() - 1].0;
        let (names, mut range) = id.place(first);
        for (next, _) in pages.iter().rev().skip(1) {
            if (next.part, u64::from(next.offset)) != (first.part, range.end) {
                break;
            }
            range.end += u64::from(next.len);
        }
        let mut bytes = self.bucket().get_either(&[(names, Some(range))]).remove(0)?;
        for (page, fetched) in pages.iter_mut().rev() {
            if bytes.is_empty() {
                break;
            }
            *fetched = Some(bytes.split_to(page.len as usize));
        }
        Ok(())
    }
}
