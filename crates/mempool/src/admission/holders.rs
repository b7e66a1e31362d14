//! The open payments under each reference.
//!
//! Every payment of every block is looked up here, so the table is small enough for the processor's
//! caches: it keeps a fingerprint of each reference. Whoever gets a holder compares the reference itself.

use std::collections::BTreeSet;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use keyturn_chain::{AccountId, Reference};
use keyturn_ledger::fingerprint;

/// The [`fingerprint`] of a sender and a reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub u64);

/// An attempt, and a place in it.
pub type Holder = (u64, u32);

#[derive(Default)]
pub struct Holders {
    /// It is only looked into, so its order decides nothing.
    first: HashTable<First>,
    /// A reference nearly always has one holder. But anyone can send thousands, and removing one may
    /// not take a pass over them.
    later: BTreeSet<(Key, Holder)>,
}

struct First {
    key: Key,
    holder: Holder,
}

impl Key {
    pub fn of(sender: &AccountId, reference: &Reference) -> Self {
        Self(fingerprint(sender, reference))
    }
}

impl Holders {
    /// Holders come in rising order.
    pub fn add(&mut self, key: Key, holder: Holder) {
        match self.first.entry(key.0, |it| it.key == key, |it| it.key.0) {
            Entry::Occupied(_) => drop(self.later.insert((key, holder))),
            Entry::Vacant(place) => drop(place.insert(First { key, holder })),
        }
    }

    /// Calls `visit` with each holder until it returns false.
    #[inline]
    pub fn visit(&self, key: Key, mut visit: impl FnMut(Holder) -> bool) {
        let Some(first) = self.first.find(key.0, |it| it.key == key) else { return };
        if visit(first.holder) && !self.later.is_empty() {
            _ = later_of(&self.later, key).all(visit);
        }
    }

    pub fn remove(&mut self, key: Key, holder: Holder) {
        let Ok(mut first) = self.first.find_entry(key.0, |it| it.key == key) else { return };
        let next = later_of(&self.later, key).next();
        if first.get().holder != holder {
            self.later.remove(&(key, holder));
        } else if let Some(next) = next {
            self.later.remove(&(key, next));
            first.get_mut().holder = next;
        } else {
            first.remove();
        }
    }
}

fn later_of(later: &BTreeSet<(Key, Holder)>, key: Key) -> impl Iterator<Item = Holder> {
    later.range((key, (0, 0))..).take_while(move |it| it.0 == key).map(|it| it.1)
}
