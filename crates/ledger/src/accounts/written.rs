//! Which accounts have changed since the last full snapshot.

/// A set of accounts' numbers, at a bit each.
#[derive(Debug, Clone, Default)]
pub struct Numbers(Vec<u64>);

impl Numbers {
    #[inline]
    pub fn insert(&mut self, number: u32) {
        let word = number as usize / 64;
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] |= 1 << (number % 64);
    }

    #[inline]
    pub fn contains(&self, number: u32) -> bool {
        self.0.get(number as usize / 64).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let words = (0..).step_by(64).zip(&self.0).filter(|(_, word)| **word != 0);
        words.flat_map(|(first, _)| first..first + 64).filter(|number| self.contains(*number))
    }
}

#[derive(Debug, Clone, Default)]
pub struct Written {
    pub postings: Numbers,
    /// Those of them that are new, or have other keys.
    pub keys: Numbers,
}

impl Written {
    #[inline]
    pub fn note(&mut self, number: u32, has_new_keys: bool) {
        self.postings.insert(number);
        if has_new_keys {
            self.keys.insert(number);
        }
    }
}
