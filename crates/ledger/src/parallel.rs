//! Spreads large jobs over the cores that the process gave to rayon. No result depends on how many
//! those are. A small job stays on the calling thread, and never starts the pool.

use rayon::prelude::*;

/// Enough transfers or accounts to be worth handing to another core.
pub const ITEMS_A_JOB: usize = 1024;

/// How many cores can share work on this many `items`.
pub fn cores_for(items: usize) -> usize {
    if items > ITEMS_A_JOB {
        rayon::current_num_threads().min(items.div_ceil(ITEMS_A_JOB))
    } else {
        1
    }
}

/// Does both, side by side if they are about more than a job's worth of `items`.
pub fn join<A: Send, B: Send>(
    items: usize,
    one: impl FnOnce() -> A + Send,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    if cores_for(items) > 1 { rayon::join(one, other) } else { (one(), other()) }
}

/// Does each of `jobs`, which together are about this many `items`.
pub fn for_each<T: Send>(items: usize, jobs: Vec<T>, work: impl Fn(T) + Sync + Send) {
    map_jobs(items, jobs, work);
}

/// Maps each of `jobs`, which together are about this many `items`.
pub fn map_jobs<T: Send, U: Send>(
    items: usize,
    jobs: Vec<T>,
    map: impl Fn(T) -> U + Sync + Send,
) -> Vec<U> {
    if cores_for(items) > 1 {
        jobs.into_par_iter().with_max_len(1).map(map).collect()
    } else {
        jobs.into_iter().map(map).collect()
    }
}

/// As [`map_jobs`], for `jobs` of which the first take longest. Each core takes the next one, so that
/// they end together. The results are in any order.
pub fn map_longest_first<T: Send, U: Send>(
    items: usize,
    jobs: Vec<T>,
    map: impl Fn(T) -> U + Sync + Send,
) -> Vec<U> {
    if cores_for(items) > 1 {
        jobs.into_iter().par_bridge().map(map).collect()
    } else {
        jobs.into_iter().map(map).collect()
    }
}

/// Does `work` on this many `items` on a thread of the pool, if it is large. From outside the pool, each
/// of its steps would wake one thread at its start and another at its end.
pub fn within<T: Send>(items: usize, work: impl FnOnce() -> T + Send) -> T {
    if cores_for(items) > 1 { rayon::scope(|_| work()) } else { work() }
}

/// Maps each of `items`, straight into its place in the result.
pub fn map<T: Sync, U: Send>(items: &[T], map: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
    if cores_for(items.len()) > 1 {
        items.par_iter().with_min_len(ITEMS_A_JOB / 2).map(map).collect()
    } else {
        items.iter().map(map).collect()
    }
}

/// Adds `count` copies of `value` to `list`.
pub fn fill<T: Clone + Send>(list: &mut Vec<T>, count: usize, value: T) {
    match cores_for(count) {
        1 => list.extend(std::iter::repeat_n(value, count)),
        _ => list.par_extend(rayon::iter::repeat_n(value, count).with_min_len(ITEMS_A_JOB)),
    }
}

/// Maps `jobs`, which together are about this many `items`, while this thread makes the later ones.
pub fn map_as_they_come<T: Send, U: Send>(
    items: usize,
    jobs: impl ExactSizeIterator<Item = T>,
    map: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    if cores_for(items) == 1 {
        return jobs.map(map).collect();
    }
    let (mut results, map) = (Vec::from_iter((0..jobs.len()).map(|_| None)), &map);
    rayon::in_place_scope(|scope| {
        for (job, result) in jobs.zip(&mut results) {
            scope.spawn(move |_| *result = Some(map(job)));
        }
    });
    results.into_iter().flatten().collect()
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
