//! Adds statement entries to their accounts' running hashes, many accounts side by side.

use keyturn_chain::Entry;

use crate::accounts::Record;

/// Entries that are not hashed yet. They are hashed a group at a time, while they and their
/// accounts are still in the cache.
#[derive(Default)]
pub struct Entries {
    /// The first entry of each account, then each second one, and so on, with the account's slot.
    rounds: Vec<Vec<(usize, Entry)>>,
    /// How many entries of each slot wait.
    waiting: Vec<u32>,
}

impl Entries {
    #[inline]
    pub fn push(&mut self, slot: usize, entry: Entry) {
        if slot >= self.waiting.len() {
            self.waiting.resize(2 * slot + 1, 0);
        }
        let round = self.waiting[slot] as usize;
        self.waiting[slot] += 1;
        if round == self.rounds.len() {
            self.rounds.push(Vec::new());
        }
        self.rounds[round].push((slot, entry));
    }

    /// Hashes all that wait into `accounts`, which are by slot.
    pub fn hash_into(&mut self, accounts: &mut [(u32, Record)]) {
        for round in self.rounds.iter_mut().take_while(|round| !round.is_empty()) {
            let before = |slot: usize| &accounts[slot].1.posting.entries_hash;
            // The busiest account ends alone, where nothing is gained by gathering.
            let hashes = match &round[..] {
                [(slot, entry)] => vec![entry.hash_after(before(*slot))],
                all => Entry::hashes_after(all.iter().map(|(slot, entry)| (before(*slot), entry))),
            };
            for ((slot, _), hash) in round.drain(..).zip(hashes) {
                (accounts[slot].1.posting.entries_hash, self.waiting[slot]) = (hash, 0);
            }
        }
    }
}
