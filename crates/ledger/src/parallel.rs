//! Spreads large jobs over the cores that the process gave to rayon.

use rayon::prelude::*;

/// Enough transfers or accounts to be worth handing to another core.
pub const ITEMS_A_JOB: usize = 1024;

/// Does both, side by side if they are about more than a job's worth of `items`.
pub fn join(items: usize, one: impl FnOnce() + Send, other: impl FnOnce() + Send) {
    if items > ITEMS_A_JOB && rayon::current_num_threads() > 1 {
        rayon::join(one, other);
    } else {
        one();
        other();
    }
}

/// A length of at most `longest` that cuts `items` into chunks which keep every core equally busy.
/// Up to half of that stay in one chunk.
pub fn even_chunks(items: usize, longest: usize) -> usize {
    if items <= longest / 2 {
        return items;
    }
    items
        .div_ceil(items.div_ceil(longest).next_multiple_of(rayon::current_num_threads()))
        .max(ITEMS_A_JOB)
}

/// Maps `items` in chunks of `chunk_len`, and joins the results in order.
///
/// One chunk stays on the calling thread and never starts the pool.
pub fn flat_map<T: Sync, U: Send>(
    items: &[T],
    chunk_len: usize,
    map: impl Fn(&[T]) -> Vec<U> + Sync + Send,
) -> Vec<U> {
    if items.len() <= chunk_len {
        return map(items);
    }
    let parts: Vec<_> = if rayon::current_num_threads() > 1 {
        items.par_chunks(chunk_len).map(map).collect()
    } else {
        items.chunks(chunk_len).map(map).collect()
    };
    let mut joined = Vec::with_capacity(parts.iter().map(Vec::len).sum());
    parts.into_iter().for_each(|part| joined.extend(part));
    joined
}
