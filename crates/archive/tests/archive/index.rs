use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use keyturn_archive::index::Direction::{Falling, Rising};
use keyturn_archive::index::{EpochKeys, Finder, Key, Root, Span, Trusted};
use keyturn_archive::{Access, Archive, Bucket, Traffic};
use keyturn_chain::{AccountId, Amount, Body, Height, Posting};
use keyturn_crypto::Hash;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Scratch, end_of, flip, genesis, lineage};

#[derive(Default)]
struct Roots {
    roots: BTreeMap<Span, Root>,
    reported: RefCell<Vec<Span>>,
}

impl Trusted for Roots {
    fn root(&self, span: Span) -> Option<Root> {
        self.roots.get(&span).copied()
    }

    fn report(&self, span: Span, _: &io::Error) {
        self.reported.borrow_mut().push(span);
    }
}

fn account(number: u64) -> AccountId {
    AccountId(Hash::raw(&number.to_le_bytes()).0)
}

/// Indexes `epochs` whose blocks have postings for the accounts that `posted` gives, with tiers.
fn index(scratch: &Scratch, epochs: u64, posted: impl Fn(u64) -> Vec<u64>) -> Roots {
    let mut roots = BTreeMap::new();
    for epoch in 0..epochs {
        let mut keys = EpochKeys::new(&scratch.archive, end_of(epoch), scratch.dir.path());
        for height in (epoch * 10).max(1)..epoch * 10 + 10 {
            let postings =
                posted(height).into_iter().map(|it| Posting::opening(account(it), Amount(0)));
            keys.add(Height(height), &Body { postings: postings.collect(), ..Body::default() })
                .unwrap();
        }
        let mut span = Span::epoch(epoch);
        roots.insert(span, keys.put_index().unwrap());
        while let Some(parent) = span.parent().filter(|it| it.epochs().end == epoch + 1) {
            let children = Vec::from_iter(parent.children().map(|child| roots[&child]));
            roots.insert(parent, scratch.archive.put_tier(parent, &*lineage(), &children).unwrap());
            span = parent;
        }
    }
    Roots { roots, ..Roots::default() }
}

/// The heights up to `last` of an account, and whether that is proved to be all.
fn find(archive: &Archive, roots: &Roots, number: u64, last: u64) -> io::Result<(Vec<u64>, bool)> {
    let (finder, key) = (Finder::new(archive.clone(), lineage()), Key::account(&account(number)));
    let mut search = finder.search(roots, key, Height(1)..=Height(last), Rising);
    let found = search.by_ref().map(|height| Ok(height?.0)).collect::<io::Result<_>>()?;
    Ok((found, search.is_proved()))
}

fn divisors(height: u64) -> Vec<u64> {
    (1..=height).filter(|&number| height.is_multiple_of(number)).collect()
}

#[test]
fn a_search_through_two_tiers_finds_just_what_a_scan_does_and_a_miss_takes_few_reads() {
    let scratch = Scratch::new();
    let (own, none) = (index(&scratch, 290, divisors), Roots::default());
    let traffic = Arc::<Traffic>::default();
    let bucket = Bucket::open(
        scratch.archive.bucket().location(),
        Access { traffic: traffic.clone(), ..Access::default() },
    )
    .unwrap();
    let (finder, mut rng) =
        (Finder::new(Archive::new(bucket, &genesis()), lineage()), StdRng::seed_from_u64(1));
    for _ in 0..200 {
        let number = 1 + rng.random_range(0..4000) / [1, 10, 100][rng.random_range(0..3)];
        let from = rng.random_range(1..2900);
        let to = rng.random_range(from..2900);
        let mut expected = Vec::from_iter((from..=to).filter(|it| it % number == 0).map(Height));
        for (direction, roots) in
            [(Rising, &own), (Falling, &own), (Rising, &none), (Falling, &none)]
        {
            let key = Key::account(&account(number));
            let mut search = finder.search(roots, key, Height(from)..=Height(to), direction);
            assert_eq!(Vec::from_iter(search.by_ref().map(Result::unwrap)), expected);
            assert_eq!(search.is_proved(), !roots.roots.is_empty());
            expected.reverse();
        }
    }
    let before = traffic.requests.load(Relaxed);
    let everywhere = Height(1)..=Height(2899);
    assert_eq!(finder.search(&own, Key::account(&account(0)), everywhere, Falling).count(), 0);
    // One span of 256 epochs, two of 16, and two single epochs.
    assert!(traffic.requests.load(Relaxed) - before <= 5 * 2);
}

#[test]
fn an_index_that_spills_to_disk_and_has_several_parts_and_levels_finds_each_key() {
    let scratch = Scratch::new();
    let roots = index(&scratch, 1, |height| (0..130_000).map(|it| it * height).collect());
    assert!(scratch.parts(0, "pages").len() > 1);
    for number in (0..1_200_000).step_by(5_003) {
        let expected = (1..10).filter(|height| number % height == 0 && number / height < 130_000);
        assert_eq!(find(&scratch.archive, &roots, number, 9).unwrap(), (expected.collect(), true));
    }
}

#[test]
fn a_store_cannot_make_a_key_seem_absent() {
    let (scratch, liar) = (Scratch::new(), Scratch::new());
    let roots = index(&scratch, 2, divisors);
    index(&liar, 2, |height| divisors(height).into_iter().map(|it| it + 100).collect());
    let (pages, truth) = (&scratch.parts(1, "pages")[0], (vec![13], true));
    assert_eq!(find(&scratch.archive, &roots, 13, 19).unwrap(), truth);
    // Only a searcher with no roots of its own is misled, and it knows that it has no proof.
    assert!(find(&liar.archive, &roots, 13, 19).is_err());
    assert_eq!(find(&liar.archive, &Roots::default(), 13, 19).unwrap(), (vec![], false));
    for at in 50..fs::read(pages).unwrap().len() {
        flip(pages, at);
        assert!(find(&scratch.archive, &roots, 13, 19).is_err(), "byte {at}");
        flip(pages, at);
    }
    fs::write(pages, "").unwrap();
    roots.reported.take();
    assert!(find(&scratch.archive, &roots, 13, 19).is_err());
    assert_eq!(roots.reported.take(), [Span::epoch(1)]);
    assert_eq!(index(&scratch, 2, divisors).roots, roots.roots);
    assert_eq!(find(&scratch.archive, &roots, 13, 19).unwrap(), truth);
}

#[test]
fn a_lost_tier_is_reported_and_its_epochs_answer_for_it() {
    let scratch = Scratch::new();
    let roots = index(&scratch, 16, divisors);
    fs::remove_file(&scratch.parts(15, "index-1-000000.pages")[0]).unwrap();
    assert_eq!(find(&scratch.archive, &roots, 70, 159).unwrap(), (vec![70, 140], true));
    assert_eq!(roots.reported.take(), [Span { tier: 1, number: 0 }]);
}
