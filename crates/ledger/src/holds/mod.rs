//! The open holds (journal/clearing-ledger.md).

mod pending;
mod room;
mod slots;

use std::collections::BTreeSet;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use keyturn_chain::{
    AccountId, AssetId, Height, Hold, HoldProof, Reference, StateSummary, TransferId,
};
use keyturn_crypto::{Hash, Rule};
pub(crate) use pending::{Pending, Written};
use room::Group;
pub(crate) use room::Room;
pub(crate) use slots::{Page, SlotChunks, Slots};

use crate::State;

/// The slots, and indexes that follow from them.
#[derive(Debug, Clone)]
pub(crate) struct Holds {
    pub slots: Slots,
    indexes: Indexes,
}

#[derive(Debug, Clone, Default)]
struct Indexes {
    by_name: HashMap<(AccountId, Reference), u32>,
    by_id: HashMap<TransferId, u32>,
    /// How many each group has, if it has any.
    counts: HashMap<Group, u32>,
    /// In the order in which they expire: all by height, and those with a deadline by that too.
    untils: BTreeSet<(Height, u32)>,
    deadlines: BTreeSet<(u64, u32)>,
    empty: BTreeSet<u32>,
}

/// What one block does to the holds.
#[derive(Debug, Clone)]
pub(crate) struct Change {
    pub slots: Slots,
    written: Vec<u32>,
}

impl Default for Holds {
    fn default() -> Self {
        Self::new(Slots::from_iter([]))
    }
}

impl Holds {
    pub fn new(slots: Slots) -> Self {
        let mut indexes = Indexes::default();
        (0..slots.count()).for_each(|slot| indexes.add(slot, slots.get(slot)));
        Self { slots, indexes }
    }

    pub fn open(&self) -> u32 {
        self.indexes.untils.len() as u32
    }

    fn count(&self, group: Group) -> u32 {
        self.indexes.counts.get(&group).copied().unwrap_or(0)
    }

    pub fn has_room_for(&self, sender: AccountId, room: Room) -> bool {
        room.takes(sender, |group| self.count(group))
    }

    pub fn change(&self, written: &Written) -> Change {
        let in_order = written.in_order();
        let written = in_order.iter().map(|(slot, _)| *slot).collect();
        Change { slots: self.slots.with(&in_order), written }
    }

    pub fn apply(&mut self, Change { slots, written }: Change) {
        self.indexes.empty.extend(self.slots.count()..slots.count());
        // All go out first, since a name can have moved to another slot.
        written.iter().for_each(|&slot| self.indexes.remove(slot, self.slots.get(slot)));
        written.iter().for_each(|&slot| self.indexes.add(slot, slots.get(slot)));
        self.slots = slots;
    }
}

impl Indexes {
    fn add(&mut self, slot: u32, hold: Option<&Hold>) {
        let Some(hold) = hold else {
            self.empty.insert(slot);
            return;
        };
        self.by_name.insert(hold.pledge.name(), slot);
        self.by_id.insert(hold.id, slot);
        self.untils.insert((hold.until, slot));
        self.deadlines.extend(hold.deadline.map(|deadline| (deadline, slot)));
        Group::of(hold).for_each(|group| *self.counts.entry(group).or_default() += 1);
    }

    fn remove(&mut self, slot: u32, hold: Option<&Hold>) {
        let Some(hold) = hold else {
            self.empty.remove(&slot);
            return;
        };
        self.by_name.remove(&hold.pledge.name());
        self.by_id.remove(&hold.id);
        self.untils.remove(&(hold.until, slot));
        if let Some(deadline) = hold.deadline {
            self.deadlines.remove(&(deadline, slot));
        }
        for group in Group::of(hold) {
            if let Entry::Occupied(count) = self.counts.entry(group) {
                count.replace_entry_with(|_, count| Some(count - 1).filter(|left| *left > 0));
            }
        }
    }
}

impl State {
    /// The hold that the order `id` has made, while it is open.
    pub fn prove_hold(&self, id: &TransferId) -> Option<HoldProof> {
        let (slot, hold) = self.hold_with_slot(id)?;
        Some(HoldProof { hold, slot, path: self.holds.slots.path(slot), state: self.summary })
    }

    pub fn hold_with_slot(&self, id: &TransferId) -> Option<(u32, Hold)> {
        let slot = *self.holds.indexes.by_id.get(id)?;
        Some((slot, self.holds.slots.get(slot)?.clone()))
    }

    /// What a proof of many holds is made from: the state's summary, and the nodes of the tree over the
    /// slots, by level and place.
    pub fn hold_tree(&self) -> (StateSummary, impl FnMut(usize, usize) -> Hash + use<>) {
        (self.summary, self.holds.slots.clone().into_nodes())
    }

    /// The room on which a hold draws, if the account of this `number`, id and `asset` makes it for `receiver`.
    pub(crate) fn room_for(
        &self,
        (number, sender, asset): (u32, &AccountId, AssetId),
        receiver: &AccountId,
    ) -> Room {
        if [sender, receiver].iter().all(|it| self.registers.has_member(asset, it)) {
            Room::Interbank { receiver: *receiver }
        } else if self.governance.has(Rule::ReservedHolds) {
            Room::reserved(number, self.governance.genesis_accounts())
        } else {
            Room::Common
        }
    }

    pub fn open_holds(&self) -> u32 {
        self.holds.open()
    }
}
