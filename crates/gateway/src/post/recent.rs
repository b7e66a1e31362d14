//! A map that forgets its oldest part.

use std::collections::HashMap;
use std::hash::Hash;

/// It holds at least the last `least` of weight, and about twice that at most.
pub struct Recent<K, V> {
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
    weight: usize,
    least: usize,
}

impl<K: Eq + Hash, V: Clone> Recent<K, V> {
    pub fn new(least: usize) -> Self {
        Self { newer: HashMap::new(), older: HashMap::new(), weight: 0, least }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.newer.get(key).or_else(|| self.older.get(key)).cloned()
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.weigh(1);
        self.newer.insert(key, value);
    }

    pub fn get_or_default(&mut self, key: K) -> V
    where
        V: Default,
    {
        self.get(&key).unwrap_or_else(|| {
            let value = V::default();
            self.insert(key, value.clone());
            value
        })
    }

    /// Counts what a value has gained since it was put in.
    pub fn weigh(&mut self, weight: usize) {
        if self.weight >= self.least {
            (self.older, self.weight) = (std::mem::take(&mut self.newer), 0);
        }
        self.weight += weight;
    }
}
