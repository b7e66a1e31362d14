//! The index leads to an account's transfers within a body.

use std::io;

use keyturn_archive::index::{Direction, EpochKeys, Finder, Key, Root, Span, Trusted};
use keyturn_archive::{Tables, checked};
use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Body, Certificate, Entry, HeaderRun, Height, Life, Order,
    Outcome, Posting, Reference, Round, Statement, StoredHeader, Transfer, Tree, Witnesses, encode,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Scratch, end_of, lineage};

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
/// No account has the id of zeros, which stands for the chain itself.
fn body(rng: &mut StdRng) -> Body {
    let payment = |_| {
        let [sender, receiver] = [(); 2].map(|()| AccountId([rng.random_range(1..=200); 32]));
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

/// Epoch 1, as far as it fixes its bodies.
fn run_of(bodies: &[Body]) -> HeaderRun {
    let (round, none) = (Round(0), end_of(1).hash);
    let stored =
        |it: &Body| StoredHeader { round, time_ms: 0, contents: it.contents().hash(), state: none };
    let statement = Statement { height: Height(19), round, ballot: Ballot::Commit(none) };
    let (headers, certificate) =
        (bodies.iter().map(stored).collect(), Certificate { statement, signers: Vec::new() });
    HeaderRun {
        epoch: 1,
        parent: none,
        earlier_epochs: none,
        headers,
        next_committee: none,
        certificate,
    }
}

#[test]
fn excerpts_give_the_entries_that_whole_bodies_do_in_a_tenth_of_the_bytes() {
    let (scratch, mut rng) = (Scratch::new(), StdRng::seed_from_u64(1));
    let (archive, bodies) = (&scratch.archive, Vec::from_iter((0..10).map(|_| body(&mut rng))));
    let mut keys = EpochKeys::new(archive, end_of(1), scratch.dir.path());
    let supply = |_| checked(|at| Ok(Some(encode(&bodies[at as usize - 10]))));
    archive.copy_bodies((&run_of(&bodies), &[end_of(1)]), supply, |_, _| Ok(())).unwrap();
    // A node that has only copies without signatures works out the same index.
    for (height, body) in (10..).zip(&bodies) {
        let witnesses = Witnesses::Pruned(Tree::of::<u8>(&[]));
        keys.add(Height(height), &Body { witnesses, ..body.clone() }).unwrap();
    }
    let (root, finder) = (Only(keys.put_index().unwrap()), Finder::new(archive.clone(), lineage()));
    let (tables, mut read_bytes, mut whole_bytes) = (Tables::new(archive.clone(), lineage()), 0, 0);
    for account in (1..=200).map(|number| AccountId([number; 32])) {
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
