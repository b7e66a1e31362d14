//! The holds as a block's transfers so far leave them.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use keyturn_chain::{AccountId, Height, Hold, Reference};

use super::{Group, Holds, Room};

/// The slots that a block has changed. A hold is long, so it stays where it was first put.
#[derive(Default)]
pub struct Written {
    places: HashMap<u32, u32>,
    holds: Vec<Option<Hold>>,
}

impl Written {
    fn get(&self, slot: u32) -> Option<&Option<Hold>> {
        self.places.get(&slot).map(|place| &self.holds[*place as usize])
    }

    fn insert(&mut self, slot: u32, hold: Option<Hold>) {
        self.places.insert(slot, self.holds.len() as u32);
        self.holds.push(hold);
    }

    pub(super) fn in_order(&self) -> Vec<(u32, &Option<Hold>)> {
        let each = self.places.iter().map(|(slot, place)| (*slot, &self.holds[*place as usize]));
        let mut all = Vec::from_iter(each);
        all.sort_unstable_by_key(|(slot, _)| *slot);
        all
    }
}

pub struct Pending<'a> {
    before: &'a Holds,
    pub written: Written,
    /// The last slot that each new hold's name was given.
    added: HashMap<(AccountId, Reference), u32>,
    /// Of the groups that this block has changed.
    counts: HashMap<Group, u32>,
    /// How many holds this block has made.
    pub made: usize,
    /// The slots that this block has emptied.
    freed: BTreeSet<u32>,
    /// Of the slots that were empty or absent before the block, it has taken all below this.
    taken_below: u32,
}

impl<'a> Pending<'a> {
    pub fn new(before: &'a Holds) -> Self {
        let (written, added, counts, freed) = Default::default();
        Self { before, written, added, counts, made: 0, freed, taken_below: 0 }
    }

    /// The open hold with this sender and reference, and its slot.
    pub fn find(&self, name: (AccountId, Reference)) -> Option<(u32, Hold)> {
        let slot = *self.added.get(&name).or_else(|| self.before.indexes.by_name.get(&name))?;
        let hold =
            self.written.get(slot).map_or_else(|| self.before.slots.get(slot), Option::as_ref);
        hold.filter(|hold| hold.pledge.name() == name).map(|hold| (slot, hold.clone()))
    }

    pub fn has_room_for(&self, sender: AccountId, room: Room) -> bool {
        room.takes(sender, |it| {
            self.counts.get(&it).map_or_else(|| self.before.count(it), |it| *it)
        })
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
        Group::of(&hold).for_each(|group| *self.count_of(group) += 1);
        self.written.insert(slot, Some(hold));
        self.made += 1;
    }

    pub fn remove(&mut self, slot: u32, hold: &Hold) {
        self.written.insert(slot, None);
        self.freed.insert(slot);
        Group::of(hold).for_each(|group| *self.count_of(group) -= 1);
    }

    /// The holds that expire at the end of the block at `height`, whose time is at least `earliest_ms`, in
    /// order. None of those is new.
    pub fn due(&self, height: Height, earliest_ms: u64, most: usize) -> Vec<(u32, Hold)> {
        let Holds { indexes, slots } = self.before;
        let open =
            |slot: u32| Some((slot, slots.get(slot).filter(|_| self.written.get(slot).is_none())?));
        let by_height = indexes.untils.range(..=(height, u32::MAX)).filter_map(|it| open(it.1));
        let by_time = indexes.deadlines.range(..(earliest_ms, 0)).filter_map(|it| open(it.1));
        let due = by_height.chain(by_time.filter(|(_, hold)| hold.until > height));
        due.take(most).map(|(slot, hold)| (slot, hold.clone())).collect()
    }

    fn count_of(&mut self, group: Group) -> &mut u32 {
        self.counts.entry(group).or_insert_with(|| self.before.count(group))
    }
}
