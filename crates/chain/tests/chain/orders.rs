//! Version 5's encodings, and the floor.

use keyturn_chain::{
    AccountId, Action, Amount, Details, Entry, Floor, Height, Life, Memo, Order, Outcome, Payment,
    Reference, Witness, decode, encode,
};
use rand::prelude::*;

/// The bytes of an order before its action or mark.
const HEAD: usize = 56;

fn payment() -> Payment {
    Payment::new(Reference([2; 16]), AccountId([3; 32]), Amount(4))
}

fn plain() -> Order {
    payment().order(AccountId([1; 32]), Height(9))
}

#[test]
fn an_order_has_version_5s_form_exactly_if_it_needs_it() {
    let (old, details) =
        (encode(&plain()), Details { created: Some(5), memo: Memo::new(b"ab").unwrap() });
    let marked = |fields: &[u8]| [&old[..HEAD], &[0xfe], fields, &old[HEAD..]].concat();
    let cancel = [&old[..HEAD], &[0xfe, 0, 0, 0, 5]].concat();
    for (order, bytes) in [
        (Order { life: Life::Long, ..plain() }, marked(&[1, 0, 0])),
        (Order { details, ..plain() }, marked(b"\0\x01\x05\0\0\0\0\0\0\0\x02ab")),
        (Order { action: Action::Cancel, ..plain() }, cancel),
    ] {
        assert_eq!((encode(&order), decode(&bytes)), (bytes, Ok(order)));
    }
    let long_memo = marked(&[&[0, 0, 141][..], &[7; 141]].concat());
    let unmarked_cancel = [&old[..HEAD], &[5]].concat();
    let both_marks = [&old[..HEAD], &[0xff; 33], &marked(&[1, 0, 0])[HEAD..]].concat();
    for bytes in [marked(&[0, 0, 0]), long_memo, unmarked_cancel, both_marks] {
        assert!(decode::<Order>(&bytes).is_err());
    }
}

#[test]
fn witnesses_and_entries_have_no_second_encoding() {
    let witness = |details| {
        let dropped = vec![(1, Payment { details, ..payment() })];
        Witness::Bulk { signatures: Default::default(), members: 2, dropped }
    };
    let [old, new] = [None, Some(5)].map(|created| witness(Details { created, ..Details::NONE }));
    assert_eq!((encode(&new)[0], decode(&encode(&new))), (3, Ok(new)));
    assert!(decode::<Witness>(&[&[3], &encode(&old)[1..], &[0, 0]].concat()).is_err());

    let mut entries = Entry::of_transfer(Height(1), 0, (plain().id(), &plain()), Outcome::Settled);
    let entry = encode(&entries.next().unwrap().1);
    let marked =
        |details: &[u8]| decode::<Entry>(&[&entry[..60], &[0xfe], details, &entry[60..]].concat());
    assert!(marked(&[0, 1, 7]).is_ok() && marked(&[0, 0]).is_err());
}

#[test]
fn the_floor_covers_every_released_payment_no_recent_one_and_never_falls() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (window, busy) = (rng.random_range(10..16), rng.random_range(0.02..1.0));
        let (mut floor, mut paid, mut last) = (Floor::default(), Vec::new(), 0);
        for height in 1..200 {
            let latest_before = |age| {
                paid.iter()
                    .filter(|(at, _)| at + age < height)
                    .map(|&(_, time)| time)
                    .max()
                    .unwrap_or(0)
            };
            let now = floor.at(Height(height));
            assert!(
                (latest_before(window).max(last)..=latest_before(window / 2)).contains(&now),
                "seed {seed}"
            );
            last = now;
            if rng.random_bool(busy) {
                let created = 10 * height + rng.random_range(0..100);
                floor.cover(created, Height(height), window);
                paid.push((height, created));
            }
        }
    }
}
