//! How much of one connection is read: at most its allowance's rate, and unasked at most the replica's
//! [ration](keyturn_protocol::Replica::ration).

use std::collections::BTreeMap;

use keyturn_chain::ValidatorId;

use super::limits::{Allowance, MESSAGE_COST_BYTES, TICKS_A_SECOND};

/// After a request or a pull, its peer is read at the link's full rate for this long.
const ASKED_TICKS: u32 = 20;
/// An unused ration is kept for at most this many ticks, which is about one block.
const BURST_TICKS: isize = 5;

/// What the replica has the mesh read less of.
#[derive(Default)]
pub struct Rations {
    /// The bytes a second that each link is read for unasked, if that is limited.
    pub unasked: Option<usize>,
    /// The validators that are read slowly, each with the ticks for which that lasts.
    pub throttled: BTreeMap<ValidatorId, u32>,
}

#[derive(Debug)]
pub struct Budget {
    pub allowance: Allowance,
    /// The bytes that may be read before the next tick.
    credit: isize,
    /// The same by the ration, while one holds.
    rationed: Option<isize>,
    asked_ticks: u32,
}

impl Budget {
    pub fn new(allowance: Allowance) -> Self {
        let credit = allowance.bytes_a_second as isize;
        Self { allowance, credit, rationed: None, asked_ticks: 0 }
    }

    pub fn allow(&mut self, allowance: Allowance) {
        let [old, new] = [self.allowance, allowance].map(|it| it.bytes_a_second as isize);
        self.credit = new.min(self.credit + (new - old).max(0));
        self.allowance = allowance;
    }

    pub fn has_room(&self) -> bool {
        self.credit > 0 && self.rationed.is_none_or(|credit| credit > 0)
    }

    pub fn spend(&mut self, bytes: usize, messages: usize) {
        self.charge(bytes + messages * MESSAGE_COST_BYTES);
        self.rationed = self.rationed.map(|credit| credit - bytes as isize);
    }

    /// For work that costs as much as reading so many `bytes`.
    pub fn charge(&mut self, bytes: usize) {
        self.credit -= bytes as isize;
    }

    pub fn note_request(&mut self) {
        (self.rationed, self.asked_ticks) = (None, ASKED_TICKS);
    }

    /// `ration` is in bytes a second. Returns whether the peer's silence is this node's doing. One
    /// that is deep in debt is left to time out.
    pub fn tick(&mut self, ration: Option<usize>) -> bool {
        self.asked_ticks = self.asked_ticks.saturating_sub(1);
        self.rationed = ration.filter(|_| self.asked_ticks == 0).map(|rate| {
            let a_tick = rate as isize / TICKS_A_SECOND as isize;
            let burst = BURST_TICKS * a_tick;
            self.rationed.map_or(burst, |credit| burst.min(credit + a_tick))
        });
        let (rate, was_spent) = (self.allowance.bytes_a_second as isize, self.credit <= 0);
        self.credit = rate.min(self.credit + rate / TICKS_A_SECOND as isize);
        was_spent && self.credit > -rate
    }
}
