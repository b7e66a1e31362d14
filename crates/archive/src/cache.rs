//! A few values that were lately read.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::Mutex;

/// Two generations: when the newer is full, whatever was not used since the last time goes.
#[derive(Debug)]
pub(crate) struct Cache<K, V> {
    generations: Mutex<[HashMap<K, V>; 2]>,
    most: usize,
}

impl<K: Hash + Eq + Copy, V: Clone> Cache<K, V> {
    pub fn new(most: usize) -> Self {
        Self { generations: Mutex::default(), most }
    }

    pub fn get(&self, key: K) -> Option<V> {
        let value = self.generations.lock().iter().find_map(|held| held.get(&key)).cloned()?;
        self.insert(key, value.clone());
        Some(value)
    }

    pub fn insert(&self, key: K, value: V) {
        let [newer, older] = &mut *self.generations.lock();
        newer.insert(key, value);
        if newer.len() >= self.most / 2 {
            *older = std::mem::take(newer);
        }
    }

    pub fn remove(&self, key: K) {
        self.generations.lock().iter_mut().for_each(|held| drop(held.remove(&key)));
    }
}
