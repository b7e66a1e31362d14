//! Searches the indexes of a range of heights, many at once.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keyturn_chain::Height;
use keyturn_crypto::Hash;

use super::{Entry, Excerpt, IndexId, Key, Page, ROOT_TAG, Root, Span};
use crate::cache::Cache;
use crate::errors::damaged;
use crate::{Archive, Lineage, is_loss};

/// A branch takes up to 20 KB.
const CACHED_BRANCHES: usize = 2048;
/// How many indexes a search reads at once, step by step. Most end in the first two.
const WIDTHS: [usize; 3] = [2, 16, 64];
/// No true index has more levels, or more pages with one key. A forged one could.
const MAX_LEVELS: usize = 6;
const MAX_PAGES: usize = 128;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Rising,
    Falling,
}

/// What the searcher knows by itself.
pub trait Trusted {
    /// The root that it has worked out from verified bodies.
    fn root(&self, span: Span) -> Option<Root>;

    /// Hears that the index under such a root is lost or damaged, or could not be read.
    fn report(&self, span: Span, error: &io::Error);
}

#[derive(Debug)]
pub struct Finder {
    archive: Archive,
    lineage: Arc<dyn Lineage>,
    branches: Cache<Hash, Arc<Page>>,
}

/// The heights that may have a key, in order. Nothing after an error counts.
pub struct Search<'a> {
    finder: &'a Finder,
    trusted: &'a dyn Trusted,
    key: Key,
    heights: RangeInclusive<Height>,
    direction: Direction,
    queue: VecDeque<Step>,
    rounds: usize,
    is_proved: bool,
    excerpt: Option<Excerpt>,
}

enum Step {
    Read(Span),
    Found(Height, Option<Excerpt>),
    /// What follows rests on a root that only the store vouches for.
    Unproved,
    Failed(io::Error),
}

/// One index on the way down: the pages to read next, and the entries found so far.
struct Descent {
    span: Span,
    is_proved: bool,
    offsets: RangeInclusive<u32>,
    pages: Vec<(IndexId, Root)>,
    found: io::Result<Vec<Entry>>,
}

impl Finder {
    pub fn new(archive: Archive, lineage: Arc<dyn Lineage>) -> Self {
        Self { archive, lineage, branches: Cache::new(CACHED_BRANCHES) }
    }

    pub fn search<'a>(
        &'a self,
        trusted: &'a dyn Trusted,
        key: Key,
        heights: RangeInclusive<Height>,
        direction: Direction,
    ) -> Search<'a> {
        let (finder, queue) = (self, VecDeque::new());
        let mut search = Search {
            finder,
            trusted,
            key,
            heights,
            direction,
            queue,
            rounds: 0,
            is_proved: true,
            excerpt: None,
        };
        if !search.heights.is_empty() {
            let len = Span { tier: Span::TOP_TIER, number: 0 }.epochs().end;
            let (first, last) = search.epochs().into_inner();
            let tops =
                (first / len..=last / len).map(|number| Span { tier: Span::TOP_TIER, number });
            search.queue = search.in_order(tops.flat_map(|top| search.cover(top))).into();
        }
        search
    }

    /// Takes each index one level down.
    fn descend(&self, key: Key, descents: &mut [Descent]) {
        let (mut wanted, mut pages) = (Vec::new(), Vec::new());
        for (at, descent) in descents.iter_mut().enumerate() {
            for (id, root) in std::mem::take(&mut descent.pages) {
                let cached = self.branches.get(root.hash);
                let (names, range) = id.place(root);
                wanted.extend(cached.is_none().then_some((names, Some(range))));
                pages.push((at, id, root, cached));
            }
        }
        let mut fetched = self.archive.bucket().get_either(&wanted).into_iter();
        for (at, id, root, cached) in pages {
            let descent = &mut descents[at];
            let mut fetch = || {
                let bytes = fetched.next().expect("it was asked for")?;
                let page = Arc::new(id.open(root, &bytes)?);
                if matches!(*page, Page::Branch(_)) {
                    self.branches.insert(root.hash, page.clone());
                }
                Ok(page)
            };
            match cached.map_or_else(&mut fetch, Ok) {
                Ok(page) => descent.visit(key, id, &page),
                Err(error) => descent.found = Err(error),
            }
        }
    }
}

impl Descent {
    fn visit(&mut self, key: Key, id: IndexId, page: &Page) {
        let Ok(found) = &mut self.found else { return };
        let (low, high) = ((key, *self.offsets.start()), (key, *self.offsets.end()));
        match page {
            Page::Leaf(entries) => {
                found.extend(entries.iter().filter(|it| (low..=high).contains(&it.rank())));
            }
            Page::Branch(children) => {
                let from =
                    children.partition_point(|(first, _)| first.rank() <= low).saturating_sub(1);
                let within = children[from..].iter().take_while(|(first, _)| first.rank() <= high);
                self.pages.extend(within.map(|&(_, child)| (id, child)));
            }
        }
        if self.pages.len() > MAX_PAGES {
            self.give_up();
        }
    }

    fn give_up(&mut self) {
        self.pages.clear();
        self.found = Err(damaged(
            &format!("the index of epochs {:?}", self.span.epochs()),
            "it leads to too many pages",
        ));
    }
}

impl Search<'_> {
    /// For a caller that takes many heights: it reads many indexes at once from the start.
    pub fn for_many(self) -> Self {
        Self { rounds: WIDTHS.len() - 1, ..self }
    }

    /// Whether it has left out no height so far, by roots that the searcher trusts.
    pub fn is_proved(&self) -> bool {
        self.is_proved
    }

    /// Where the account's transfers are in the block that it gave last.
    pub fn excerpt(&self) -> Option<Excerpt> {
        self.excerpt
    }

    fn epochs(&self) -> RangeInclusive<u64> {
        let epochs = self.finder.archive.epochs();
        epochs.of(*self.heights.start())..=epochs.of(*self.heights.end())
    }

    fn epochs_in(&self, span: Span) -> RangeInclusive<u64> {
        let (wanted, own) = (self.epochs(), span.epochs());
        own.start.max(*wanted.start())..=(own.end - 1).min(*wanted.end())
    }

    fn in_order(&self, rising: impl Iterator<Item = Step>) -> Vec<Step> {
        let mut steps: Vec<_> = rising.collect();
        if self.direction == Direction::Falling {
            steps.reverse();
        }
        steps
    }

    /// The indexes to read for the wanted part of `span`, rising.
    fn cover(&self, span: Span) -> Vec<Step> {
        let epochs = self.epochs_in(span);
        if span.tier == 0 || !self.key.is_in_tiers() || epochs.clone().nth(2).is_none() {
            return epochs.map(Span::epoch).map(Step::Read).collect();
        }
        let is_known = |span| self.trusted.root(span).is_some();
        // The store's own index of the span serves a node that has yet to check its epochs.
        if is_known(span) || !epochs.map(Span::epoch).any(is_known) {
            return vec![Step::Read(span)];
        }
        span.children().flat_map(|child| self.cover(child)).collect()
    }

    fn begin(&self, spans: &[Span]) -> Vec<Descent> {
        let archive = &self.finder.archive;
        let named = |&span: &Span| {
            (span, IndexId::of(span, &*self.finder.lineage), self.trusted.root(span))
        };
        let known = Vec::from_iter(spans.iter().map(named));
        let unknown = known.iter().filter(|it| it.2.is_none()).filter_map(|it| it.1.as_ref().ok());
        let unknown = Vec::from_iter(unknown.map(|id| (id.root_names(), None)));
        let mut claimed = archive.bucket().get_either(&unknown).into_iter();
        let mut claim = |id: IndexId| {
            let ([name, _], bytes) = (id.root_names(), claimed.next().expect("it was asked for")?);
            let (of, root): (Span, Root) = archive.unwrap(ROOT_TAG, &name, &bytes)?;
            if of == id.span { Ok(root) } else { Err(damaged(&name, "it is of other epochs")) }
        };
        let descent = |(span, id, known): (Span, io::Result<IndexId>, Option<Root>)| {
            let top = id.and_then(|id| Ok((id, known.map_or_else(|| claim(id), Ok)?)));
            let (pages, found) = match top {
                Ok(top) => (vec![top], Ok(Vec::new())),
                Err(error) => (Vec::new(), Err(error)),
            };
            Descent { span, is_proved: known.is_some(), offsets: self.offsets(span), pages, found }
        };
        known.into_iter().map(descent).collect()
    }

    fn offsets(&self, span: Span) -> RangeInclusive<u32> {
        let epochs = self.finder.archive.epochs();
        let (base, (first, last)) = match span.tier {
            0 => {
                let last = epochs.last(span.number).min(*self.heights.end());
                (epochs.start(span.number).0, (self.heights.start().0, last.0))
            }
            _ => (span.epochs().start, self.epochs_in(span).into_inner()),
        };
        first.saturating_sub(base) as u32..=(last - base) as u32
    }

    /// What takes the place of an index that has been read.
    fn outcome(&self, Descent { span, is_proved, found, .. }: Descent) -> Vec<Step> {
        let mut entries = match found {
            Ok(entries) => entries,
            Err(error) => {
                if is_proved {
                    self.trusted.report(span, &error);
                }
                if span.tier == 0 || !is_loss(&error) {
                    return vec![Step::Failed(error)];
                }
                return self.in_order(span.children().flat_map(|child| self.cover(child)));
            }
        };
        entries.sort_unstable();
        entries.dedup_by_key(|entry| entry.offset);
        let step = |Entry { offset, excerpt, .. }| match span.tier {
            0 => Step::Found(
                self.finder.archive.epochs().start(span.number) + u64::from(offset),
                excerpt,
            ),
            _ => Step::Read(Span::epoch(span.epochs().start + u64::from(offset))),
        };
        let doubt = (!is_proved).then_some(Step::Unproved);
        doubt.into_iter().chain(self.in_order(entries.into_iter().map(step))).collect()
    }

    /// Reads the next few indexes of the queue.
    fn advance(&mut self) {
        let width = WIDTHS[self.rounds.min(WIDTHS.len() - 1)];
        self.rounds += 1;
        let spans = self.queue.iter().filter_map(|step| match step {
            Step::Read(span) => Some(*span),
            _ => None,
        });
        let mut descents = self.begin(&Vec::from_iter(spans.take(width)));
        for _ in 0..MAX_LEVELS {
            self.finder.descend(self.key, &mut descents);
        }
        descents.iter_mut().filter(|it| !it.pages.is_empty()).for_each(Descent::give_up);
        let mut descents = descents.into_iter();
        for step in std::mem::take(&mut self.queue) {
            match matches!(step, Step::Read(_)).then(|| descents.next()).flatten() {
                Some(descent) => self.queue.extend(self.outcome(descent)),
                None => self.queue.push_back(step),
            }
        }
    }
}

impl Iterator for Search<'_> {
    type Item = io::Result<Height>;

    fn next(&mut self) -> Option<io::Result<Height>> {
        loop {
            match self.queue.pop_front()? {
                Step::Found(height, excerpt) => {
                    self.excerpt = excerpt;
                    return Some(Ok(height));
                }
                Step::Unproved => self.is_proved = false,
                Step::Failed(error) => {
                    self.is_proved = false;
                    return Some(Err(error));
                }
                unread @ Step::Read(_) => {
                    self.queue.push_front(unread);
                    self.advance();
                }
            }
        }
    }
}
