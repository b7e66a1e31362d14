//! The list of slots that the state commits to, in pages that copies share.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{Hold, Tree, decode, encode};
use keyturn_crypto::Hash;

use crate::parallel;

const PAGE_SLOTS: usize = 64;
const PAGES_A_JOB: usize = parallel::ITEMS_A_JOB / PAGE_SLOTS;
/// A power of two, so that each chunk of a snapshot lies under one node.
const CHUNK_PAGES: usize = 64;
const CHUNK_SLOTS: usize = CHUNK_PAGES * PAGE_SLOTS;

#[derive(Debug, Clone)]
pub struct Page {
    slots: [Option<Hold>; PAGE_SLOTS],
    leaves: Vec<Hash>,
}

impl Page {
    fn new(slots: &[Option<Hold>; PAGE_SLOTS]) -> Arc<Self> {
        Arc::new(Self { slots: slots.clone(), leaves: merkle::leaves(slots) })
    }

    fn tree(&self) -> Levels {
        Levels::new(self.leaves.clone())
    }
}

#[derive(Debug, Clone)]
pub struct Slots {
    pages: Arc<[Arc<Page>]>,
    /// The tree over the pages' roots.
    top: Arc<Levels>,
}

impl FromIterator<Arc<Page>> for Slots {
    fn from_iter<I: IntoIterator<Item = Arc<Page>>>(pages: I) -> Self {
        let pages: Arc<[_]> = pages.into_iter().collect();
        let top = Levels::new(pages.iter().map(|page| page.tree().root()).collect());
        Self { pages, top: top.into() }
    }
}

impl Slots {
    pub fn count(&self) -> u32 {
        (self.pages.len() * PAGE_SLOTS) as u32
    }

    pub fn tree(&self) -> Tree {
        Tree { size: self.count(), root: self.top.root() }
    }

    pub fn get(&self, slot: u32) -> Option<&Hold> {
        let (page, place) = locate(slot);
        self.pages.get(page)?.slots[place].as_ref()
    }

    pub fn path(&self, slot: u32) -> Vec<Hash> {
        let (page, place) = locate(slot);
        [self.pages[page].tree().path(place), self.top.path(page)].concat()
    }

    /// Gives the tree's node at a level and a place in it. It hashes each page at most once.
    pub fn into_nodes(self) -> impl FnMut(usize, usize) -> Hash {
        let mut trees = BTreeMap::new();
        move |up, index| match up.checked_sub(PAGE_SLOTS.ilog2() as usize) {
            Some(above_pages) => self.top.level(above_pages)[index],
            None => {
                let (page, place) = (index / (PAGE_SLOTS >> up), index % (PAGE_SLOTS >> up));
                trees.entry(page).or_insert_with(|| self.pages[page].tree()).level(up)[place]
            }
        }
    }

    /// These slots with some `written`, which are in order. Pages are added as those need.
    pub fn with(&self, written: &[(u32, &Option<Hold>)]) -> Self {
        static EMPTY: LazyLock<Arc<Page>> =
            LazyLock::new(|| Page::new(&[const { None }; PAGE_SLOTS]));
        let Some(&(last, _)) = written.last() else { return self.clone() };
        let (mut pages, mut roots) = (self.pages.to_vec(), self.top.level(0).to_vec());
        pages.resize(pages.len().max(locate(last).0 + 1), EMPTY.clone());
        // Slots are taken in order, so each new page is written.
        roots.resize(pages.len(), Hash::default());
        let by_page = Vec::from_iter(written.chunk_by(|a, b| locate(a.0).0 == locate(b.0).0));
        let rewrite = |some: &[&[(u32, &Option<Hold>)]]| {
            let mut leaves = merkle::leaves(some.concat().iter().map(|it| it.1)).into_iter();
            let new = Vec::from_iter(some.iter().map(|written| {
                let at = locate(written[0].0).0;
                let mut page = pages[at].clone();
                let Page { slots, leaves: own } = Arc::make_mut(&mut page);
                for (&(slot, hold), leaf) in written.iter().zip(&mut leaves) {
                    (slots[locate(slot).1], own[locate(slot).1]) = (hold.clone(), leaf);
                }
                (at, page)
            }));
            // Side by side, the pages fill the accelerator's lanes up to their roots.
            let leaves = Vec::from_iter(new.iter().map(|(_, page)| &page.leaves[..])).concat();
            let roots = (0..PAGE_SLOTS.ilog2()).fold(leaves, |level, _| merkle::parents(&level));
            Vec::from_iter(new.into_iter().zip(roots))
        };
        let jobs = by_page.chunks(PAGES_A_JOB).collect();
        let new = parallel::map_jobs(by_page.len() * PAGE_SLOTS, jobs, rewrite);
        for ((at, page), root) in new.into_iter().flatten() {
            (pages[at], roots[at]) = (page, root);
        }
        Self { pages: pages.into(), top: Levels::new(roots).into() }
    }

    pub fn outline(&self) -> SlotChunks {
        let chunks = self.top.level(0).chunks(CHUNK_PAGES);
        let roots = chunks.map(|roots| merkle::root(roots.iter().copied())).collect();
        SlotChunks { slots: self.count(), roots }
    }

    /// Its chunks in a snapshot. Each is encoded when it is asked for.
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        (0..self.pages.len()).step_by(CHUNK_PAGES).map(move |first| {
            let pages = self.pages[first..].iter().take(CHUNK_PAGES);
            encode(&Vec::from_iter(pages.flat_map(|page| &page.slots)))
        })
    }
}

fn locate(slot: u32) -> (usize, usize) {
    (slot as usize / PAGE_SLOTS, slot as usize % PAGE_SLOTS)
}

/// What a snapshot's manifest has of the slots.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SlotChunks {
    slots: u32,
    roots: Vec<Hash>,
}

impl SlotChunks {
    pub fn count(&self) -> usize {
        self.roots.len()
    }

    /// `None` unless there is one root for each chunk.
    pub fn tree(&self) -> Option<Tree> {
        let is_whole = self.count() == (self.slots as usize).div_ceil(CHUNK_SLOTS);
        is_whole.then(|| Tree { size: self.slots, root: merkle::root(self.roots.iter().copied()) })
    }

    /// The pages of the chunk `at`, if these are its `bytes`.
    pub fn check(&self, at: usize, bytes: &[u8]) -> Option<Vec<Arc<Page>>> {
        // An empty slot takes one byte here and far more in memory, so the count is checked first.
        let count = CHUNK_SLOTS.min(self.slots as usize - at * CHUNK_SLOTS) as u32;
        let slots: Vec<Option<Hold>> =
            bytes.starts_with(&encode(&count)).then(|| decode(bytes))?.ok()?;
        let is_right = Tree::of(&slots).root == self.roots[at];
        is_right.then(|| slots.as_chunks().0.iter().map(Page::new).collect())
    }
}
