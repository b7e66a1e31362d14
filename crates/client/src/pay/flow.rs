//! How many bytes of payments may wait for their receipts. A request that is late is sent again, so
//! more than the uplink carries in a few seconds would fill it with copies
//! (journal/bugs/pay-floods-its-uplink.md).

use keyturn_chain::Transfer;

/// About four seconds of 0.25 Mbit/s, and 1,500 payments in bulks.
const FIRST_BYTES: usize = 128 << 10;
const LEAST_BYTES: usize = 32 << 10;

/// It grows with each answer, and halves when the client has had to send something twice.
pub(super) struct Flow {
    limit: usize,
    open: usize,
    /// The client's count of copies, as last seen.
    copied: u64,
    /// The bytes that were open at the last halving, and still are. Their copies count as the same one.
    before_halving: usize,
    has_halved: bool,
}

impl Flow {
    pub fn new(copied: u64) -> Self {
        Self { limit: FIRST_BYTES, open: 0, copied, before_halving: 0, has_halved: false }
    }

    pub fn has_room(&self) -> bool {
        self.open < self.limit
    }

    /// Returns the bytes that each member of `transfer` gives back when it ends.
    pub fn open(&mut self, transfer: &Transfer) -> usize {
        let members = transfer.order.member_count();
        let share = borsh::object_length(transfer).expect("it has an encoding").div_ceil(members);
        self.open += share * members;
        share
    }

    pub fn close(&mut self, bytes: usize, copied: u64) {
        let is_in_use = 2 * self.open >= self.limit;
        self.open -= bytes;
        let is_late = std::mem::replace(&mut self.copied, copied) < copied;
        if self.before_halving > 0 {
            self.before_halving = self.before_halving.saturating_sub(bytes);
        } else if is_late {
            self.limit = (self.limit / 2).max(LEAST_BYTES);
            (self.before_halving, self.has_halved) = (self.open, true);
        } else if is_in_use {
            self.limit += if self.has_halved { bytes / 4 } else { bytes };
        }
    }
}
