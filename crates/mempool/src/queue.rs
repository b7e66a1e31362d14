//! A queue that is measured in the bytes of its items' encodings.

use std::collections::VecDeque;

use borsh::BorshSerialize;

pub fn size(item: &impl BorshSerialize) -> usize {
    borsh::object_length(item).expect("measuring writes nothing")
}

#[derive(Debug)]
pub struct Queue<T> {
    items: VecDeque<T>,
    bytes: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T: BorshSerialize> Queue<T> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter()
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.items.retain(|item| {
            let is_kept = keep(item);
            self.bytes -= if is_kept { 0 } else { size(item) };
            is_kept
        });
    }

    /// Adds items until it holds `cap` bytes. Whoever waits for the rest offers them again.
    pub fn extend(&mut self, items: impl IntoIterator<Item = T>, cap: usize) {
        for item in items {
            if self.bytes < cap {
                self.bytes += size(&item);
                self.items.push_back(item);
            }
        }
    }

    /// Takes the oldest items until they have used up `room`.
    pub fn take(&mut self, room: &mut usize) -> Vec<T> {
        let mut taken = Vec::new();
        while *room > 0
            && let Some(item) = self.items.pop_front()
        {
            let bytes = size(&item);
            self.bytes -= bytes;
            *room = room.saturating_sub(bytes);
            taken.push(item);
        }
        taken
    }
}
