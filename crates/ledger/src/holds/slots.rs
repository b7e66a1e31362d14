//! The list of slots that the state commits to, in pages that copies share.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{Hold, Tree, decode, encode};
use keyturn_crypto::Hash;

const PAGE_SLOTS: usize = 64;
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

    /// These slots with some `written`. Pages are added as those need.
    pub fn with(&self, written: &BTreeMap<u32, Option<Hold>>) -> Self {
        static EMPTY: LazyLock<Arc<Page>> =
            LazyLock::new(|| Page::new(&[const { None }; PAGE_SLOTS]));
        let Some((&last, _)) = written.last_key_value() else { return self.clone() };
        let (mut pages, mut roots) = (self.pages.to_vec(), self.top.level(0).to_vec());
        pages.resize(pages.len().max(locate(last).0 + 1), EMPTY.clone());
        // Slots are taken in order, so each new page is written.
        roots.resize(pages.len(), Hash::default());
        let each = Vec::from_iter(written.iter().zip(merkle::leaves(written.values())));
        for some in each.chunk_by(|((a, _), _), ((b, _), _)| locate(**a).0 == locate(**b).0) {
            let at = locate(*some[0].0.0).0;
            let page = Arc::make_mut(&mut pages[at]);
            for &((&slot, hold), leaf) in some {
                (page.slots[locate(slot).1], page.leaves[locate(slot).1]) = (hold.clone(), leaf);
            }
            roots[at] = page.tree().root();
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
