//! The open payments under each reference.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use keyturn_chain::{AccountId, Reference};

pub type Key = (AccountId, Reference);
/// An attempt, and a place in it.
type Holder = (u64, u32);

/// The map is only looked into, so its order decides nothing.
#[derive(Default)]
pub struct Holders(HashMap<Key, Rivals>);

/// A reference nearly always has one holder, which takes no allocation. But anyone can send
/// thousands, and removing one may not take a pass over them.
struct Rivals {
    first: Holder,
    later: BTreeSet<Holder>,
}

impl Holders {
    /// Holders come in rising order.
    pub fn add(&mut self, key: Key, holder: Holder) {
        let add = |rivals: &mut Rivals| _ = rivals.later.insert(holder);
        self.0
            .entry(key)
            .and_modify(add)
            .or_insert(Rivals { first: holder, later: BTreeSet::new() });
    }

    pub fn of(&self, key: &Key) -> impl Iterator<Item = Holder> {
        self.0.get(key).into_iter().flat_map(|it| [&it.first].into_iter().chain(&it.later)).copied()
    }

    pub fn remove(&mut self, key: Key, holder: Holder) {
        let Entry::Occupied(mut entry) = self.0.entry(key) else { return };
        let rivals = entry.get_mut();
        if rivals.first != holder {
            rivals.later.remove(&holder);
        } else if let Some(next) = rivals.later.pop_first() {
            rivals.first = next;
        } else {
            entry.remove();
        }
    }
}
