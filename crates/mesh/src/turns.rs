//! Shares the mesh's costly steps among hosts, so that no stranger's calls keep a validator's waiting.

use std::collections::HashMap;

use keyturn_mempool::admission::Client;

use super::identity::Side;
use super::link::Link;

/// The calls from one host, or those to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Source {
    host: Client,
    is_caller: bool,
}

impl Source {
    pub fn of(link: &Link) -> Self {
        Self { host: Client::at(link.remote.ip()), is_caller: link.side == Side::Acceptor }
    }
}

/// Each source's first item, then each one's second, and so on. Sources come in random order, so
/// each has the same chance of however few steps there are.
pub fn in_turns<T>(items: impl IntoIterator<Item = (Source, T)>) -> Vec<T> {
    let mut counts = HashMap::<Source, usize>::new();
    let mut ranked = Vec::from_iter(items.into_iter().map(|(source, item)| {
        let count = counts.entry(source).or_default();
        *count += 1;
        ((*count, rand::random::<u32>()), item)
    }));
    ranked.sort_unstable_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, item)| item).collect()
}
