//! The index leads to an account's transfers within a body.

use std::io;

use keyturn_archive::index::{Direction, EpochKeys, Finder, Key, Root, Span, Trusted};
use keyturn_archive::{Kind, Tables};
use keyturn_chain::{
    AccountId, Action, Amount, Body, Entry, Height, Life, Order, Outcome, Posting, Reference,
    Transfer, Tree, Witnesses, encode,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::Scratch;

struct Only(Root);

impl Trusted for Only {
    fn root(&self, _: Span) -> Option<Root> {
        Some(self.0)
    }

    fn report(&self, _: Span, error: &io::Error) {
        panic!("{error}");
    }
}

/// Payments among 200 accounts, some to their own senders, and long orders among them.
fn body(rng: &mut StdRng) -> Body {
    let payment = |_| {
        let [sender, receiver] = [(); 2].map(|()| AccountId([rng.random_range(0..200); 32]));
        let receiver = if rng.random_bool(0.1) { sender } else { receiver };
        let action = Action::Pay { receiver, amount: Amount(1) };
        let (reference, after) =
            (Reference(rng.random()), rng.random_bool(0.3).then(Default::default));
        let order = Order {
            sender,
            reference,
            last_valid: Height(30),
            life: Life::after(after),
            details: Default::default(),
            action,
        };
        (Transfer::bare(order), Outcome::Settled)
    };
    let transfers = Vec::from_iter((0..60).map(payment));
    let named = transfers.iter().flat_map(|(it, _)| [it.order.sender, it.order.effect().1]);
    let named = std::collections::BTreeSet::from_iter(named).into_iter();
    let postings = named.map(|account| Posting::opening(account, Amount(1000))).collect();
    Body { transfers, postings, witnesses: Witnesses::Kept(Vec::new()), ..Body::default() }
}

#[test]
fn excerpts_give_the_entries_that_whole_bodies_do_in_a_tenth_of_the_bytes() {
    let (scratch, mut rng) = (Scratch::new(), StdRng::seed_from_u64(1));
    let (archive, bodies) = (&scratch.archive, Vec::from_iter((0..10).map(|_| body(&mut rng))));
    let (series, mut keys) =
        (archive.series(Kind::Bodies, 1), EpochKeys::new(archive, 1, scratch.dir.path()));
    let filled = series.fill(10..20, |at| Ok(bodies.get(at as usize - 10)), |_, _| Ok(()));
    series.put_table(&Vec::from_iter(filled.unwrap().places.into_iter().flatten())).unwrap();
    // A node that has only copies without signatures works out the same index.
    for (height, body) in (10..).zip(&bodies) {
        let witnesses = Witnesses::Pruned(Tree::of::<u8>(&[]));
        keys.add(Height(height), &Body { witnesses, ..body.clone() }).unwrap();
    }
    let (root, finder) = (Only(keys.put_index().unwrap()), Finder::new(archive.clone()));
    let (tables, mut read_bytes, mut whole_bytes) = (Tables::new(archive.clone()), 0, 0);
    for account in (0..200).map(|number| AccountId([number; 32])) {
        let heights = Height(10)..=Height(19);
        let mut search = finder.search(&root, Key::account(&account), heights, Direction::Rising);
        for (height, body) in (10..).map(Height).zip(&bodies) {
            let Some((_, posting)) = body.posting(&account) else { continue };
            assert_eq!(search.next().unwrap().unwrap(), height);
            let bytes = tables.bodies(&[(height, search.excerpt())]).remove(0).unwrap();
            let mut entries = search.excerpt().unwrap().entries(&account, height, &bytes).unwrap();
            Entry::set_balances(&mut entries, posting.balance);
            assert_eq!(entries, Entry::of_account(&account, height, body));
            (read_bytes, whole_bytes) =
                (read_bytes + bytes.len(), whole_bytes + encode(body).len());
        }
    }
    assert!(0 < read_bytes && read_bytes < whole_bytes / 10, "{read_bytes} of {whole_bytes}");
}
