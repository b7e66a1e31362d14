//! A list that grows without ever moving what it holds.
//!
//! A run's rows come to gigabytes. A vector would copy them each time that it doubles, while every
//! receipt waits for the lock, and that pause would count as the network's.

const CHUNK_ITEMS: usize = 4096;

#[derive(Debug)]
pub(super) struct Pile<T>(Vec<Vec<T>>);

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Pile<T> {
    pub fn push(&mut self, item: T) {
        if self.0.last().is_none_or(|chunk| chunk.len() == CHUNK_ITEMS) {
            self.0.push(Vec::with_capacity(CHUNK_ITEMS));
        }
        self.0.last_mut().expect("there is a chunk with room").push(item);
    }

    pub fn into_vec(self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.0.iter().map(Vec::len).sum());
        self.0.into_iter().for_each(|chunk| items.extend(chunk));
        items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_order_and_their_addresses() {
        let mut pile = Pile::default();
        pile.push(0);
        let first = pile.0[0].as_ptr();
        (1..3 * CHUNK_ITEMS + 1).for_each(|item| pile.push(item));
        assert_eq!(pile.0[0].as_ptr(), first);
        assert_eq!(pile.into_vec(), Vec::from_iter(0..3 * CHUNK_ITEMS + 1));
    }
}
