//! A bounded list of blocks in memory.

use std::collections::VecDeque;

use keyturn_chain::Body;

/// About what a transfer takes in memory beyond its encoding, with its id and its part of the tree.
const TRANSFER_BYTES: usize = 200;

pub fn bytes_in_memory(body: &Body) -> usize {
    let encoded = borsh::object_length(body).expect("counting takes every write");
    encoded + body.transfers.len() * TRANSFER_BYTES
}

pub struct Newest<T> {
    items: VecDeque<(T, usize)>,
    most: usize,
    most_bytes: usize,
}

impl<T> Newest<T> {
    pub fn new(most: usize, most_bytes: usize) -> Self {
        Self { items: VecDeque::new(), most, most_bytes }
    }

    /// The newest is kept whatever its size.
    pub fn push(&mut self, item: T, bytes: usize) {
        let mut total = bytes;
        let fits = |(_, older): &&(T, usize)| {
            total += older;
            total <= self.most_bytes
        };
        self.items.truncate(self.items.iter().take(self.most - 1).take_while(fits).count());
        self.items.push_front((item, bytes));
    }

    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|(item, _)| item)
    }
}
