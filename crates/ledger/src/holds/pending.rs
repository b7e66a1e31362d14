//! The holds as a block's transfers so far leave them.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use keyturn_chain::{AccountId, Height, Hold, Reference};

use super::{Holds, Room};

pub struct Pending<'a> {
    before: &'a Holds,
    pub written: BTreeMap<u32, Option<Hold>>,
    /// The last slot that each new hold's name was given.
    added: HashMap<(AccountId, Reference), u32>,
    counts: HashMap<AccountId, u32>,
    open: u32,
    /// The slots that this block has emptied.
    freed: BTreeSet<u32>,
    /// Of the slots that were empty or absent before the block, it has taken all below this.
    taken_below: u32,
}

impl<'a> Pending<'a> {
    pub fn new(before: &'a Holds) -> Self {
        let (written, added, counts, freed) = Default::default();
        Self { before, written, added, counts, open: before.open(), freed, taken_below: 0 }
    }

    /// The open hold with this sender and reference, and its slot.
    pub fn find(&self, name: (AccountId, Reference)) -> Option<(u32, Hold)> {
        let slot = *self.added.get(&name).or_else(|| self.before.indexes.by_name.get(&name))?;
        let hold =
            self.written.get(&slot).map_or_else(|| self.before.slots.get(slot), Option::as_ref);
        hold.filter(|hold| hold.pledge.name() == name).map(|hold| (slot, hold.clone()))
    }

    pub fn has_room_for(&mut self, sender: AccountId, room: Room) -> bool {
        room.allows(*self.count_of(sender), self.open)
    }

    /// Puts `hold` in the first empty slot.
    pub fn add(&mut self, hold: Hold) {
        let unused = self.before.indexes.empty.range(self.taken_below..).next().copied();
        let unused = unused.unwrap_or(self.taken_below.max(self.before.slots.count()));
        let slot = self.freed.first().map_or(unused, |freed| unused.min(*freed));
        if !self.freed.remove(&slot) {
            self.taken_below = slot + 1;
        }
        self.added.insert(hold.pledge.name(), slot);
        *self.count_of(hold.pledge.sender) += 1;
        self.written.insert(slot, Some(hold));
        self.open += 1;
    }

    pub fn remove(&mut self, slot: u32, hold: &Hold) {
        self.written.insert(slot, None);
        self.freed.insert(slot);
        *self.count_of(hold.pledge.sender) -= 1;
        self.open -= 1;
    }

    /// The holds that expire at the end of the block at `height`, in order. None of those is new.
    pub fn due(&self, height: Height, most: usize) -> Vec<(u32, Hold)> {
        let due = self.before.indexes.deadlines.range(..=(height, u32::MAX));
        let open = due.filter(|(_, slot)| !self.written.contains_key(slot));
        let holds =
            open.filter_map(|&(_, slot)| Some((slot, self.before.slots.get(slot)?.clone())));
        holds.take(most).collect()
    }

    fn count_of(&mut self, sender: AccountId) -> &mut u32 {
        let before = || self.before.indexes.counts.get(&sender).copied().unwrap_or(0);
        self.counts.entry(sender).or_insert_with(before)
    }
}
