//! Sorts by keys that are parts of hashes, and so are spread evenly unless someone has searched for them.

use std::hint::select_unpredictable;

/// A bucket with more items is left to the general sort, so no choice of keys takes much longer than that.
const CROWDED: u32 = 16;

/// `items` in order. No item may have a lower `key` than one that comes before it in that order.
pub fn sorted<T: Copy + Ord>(items: &[T], key: impl Fn(&T) -> u64) -> Vec<T> {
    // With about one item in a bucket, few are left to move.
    let bits = items.len().max(2).ilog2();
    let bucket = |item: &T| (key(item) >> (u64::BITS - bits)) as usize;
    let mut next = vec![0_u32; 1 << bits];
    items.iter().for_each(|item| next[bucket(item)] += 1);
    let (mut total, mut crowded) = (0, Vec::new());
    for count in &mut next {
        if *count > CROWDED {
            crowded.push(total as usize..(total + *count) as usize);
        }
        (*count, total) = (total, total + *count);
    }
    let mut sorted = items.to_vec();
    for item in items {
        let place = &mut next[bucket(item)];
        sorted[*place as usize] = *item;
        *place += 1;
    }
    crowded.into_iter().for_each(|places| sorted[places].sort_unstable());
    insert_each(&mut sorted);
    sorted
}

/// Sorts `items`, of which none is far from its place.
fn insert_each<T: Copy + Ord>(items: &mut [T]) {
    // These passes have no branch to mispredict, and leave little for the last one.
    for first in [0, 1, 0, 1] {
        for [one, other] in items.get_mut(first..).unwrap_or_default().as_chunks_mut().0 {
            let is_falling = *other < *one;
            (*one, *other) = select_unpredictable(is_falling, (*other, *one), (*one, *other));
        }
    }
    for next in 1..items.len() {
        let (item, mut place) = (items[next], next);
        while place > 0 && item < items[place - 1] {
            items[place] = items[place - 1];
            place -= 1;
        }
        items[place] = item;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_the_general_sort_however_the_keys_crowd() {
        let mut rng = StdRng::seed_from_u64(1);
        for count in (0..40).chain([1000, 70_000]) {
            for mask in [u64::MAX, 0xf000_0000_0000_00ff, 0xffe0_0000_0000_0001, 0] {
                let mut items = Vec::from_iter(
                    (0..count).map(|_| (rng.random::<u64>() & mask, rng.random::<u8>())),
                );
                let sorted = sorted(&items, |(key, _)| *key);
                items.sort_unstable();
                assert!(sorted == items, "{count} items, with the mask {mask:x}");
            }
        }
    }
}
