//! A bounded list of blocks in memory.

use std::collections::VecDeque;

use keyturn_chain::Body;

/// About what a transfer takes in memory beyond its encoding, with its id and its part of the tree.
const TRANSFER_BYTES: usize = 200;

/// `listed_bytes` is the length of the encodings of its transfers.
pub fn bytes_in_memory(body: &Body, listed_bytes: usize) -> usize {
    let rest = borsh::object_length(&(&body.controls, &body.postings, &body.enclosures));
    let encoded = body.witnesses_end() + listed_bytes + rest.expect("counting takes every write");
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

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left of items of these sizes, with room for three of them and for 100 bytes.
    fn kept(sizes: &[usize]) -> Vec<usize> {
        let mut newest = Newest::new(3, 100);
        sizes.iter().for_each(|&bytes| newest.push(bytes, bytes));
        newest.iter().copied().collect()
    }

    #[test]
    fn the_oldest_go_when_there_are_too_many() {
        assert_eq!(kept(&[1, 2, 3, 4, 5]), [5, 4, 3]);
    }

    #[test]
    fn the_oldest_go_when_the_bytes_run_out() {
        assert_eq!(kept(&[20, 30, 50]), [50, 30, 20]);
        assert_eq!(kept(&[20, 30, 51]), [51, 30]);
        assert_eq!(kept(&[1, 60, 50]), [50]);
    }

    #[test]
    fn one_that_is_too_large_stays_only_while_it_is_the_newest() {
        assert_eq!(kept(&[1, 500]), [500]);
        assert_eq!(kept(&[1, 500, 2]), [2]);
    }
}
