//! Holds a link to the replica's [ration](keyturn_protocol::Replica::ration) of bytes that this node
//! has not asked for.

use super::Mesh;
use super::limits::TICKS_A_SECOND;

/// After a request or a pull, its peer is read at the link's full rate for this long.
const ASKED_TICKS: u32 = 20;
/// Unused credit is kept for at most this many ticks, which is about one block.
const BURST_TICKS: isize = 5;

#[derive(Default)]
pub struct Ration {
    /// The bytes that may be read before the next tick, unless any number may.
    credit: Option<isize>,
    asked_ticks: u32,
}

impl Ration {
    pub fn has_room(&self) -> bool {
        self.credit.is_none_or(|credit| credit > 0)
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit = self.credit.map(|credit| credit - bytes as isize);
    }

    pub fn note_request(&mut self) {
        *self = Self { credit: None, asked_ticks: ASKED_TICKS };
    }

    pub fn tick(&mut self, bytes_a_second: Option<usize>) {
        self.asked_ticks = self.asked_ticks.saturating_sub(1);
        self.credit = bytes_a_second.filter(|_| self.asked_ticks == 0).map(|rate| {
            let a_tick = rate as isize / TICKS_A_SECOND as isize;
            let burst = BURST_TICKS * a_tick;
            self.credit.map_or(burst, |credit| burst.min(credit + a_tick))
        });
    }
}

impl Mesh {
    /// It holds for every link from the next tick on.
    pub fn set_ration(&mut self, bytes_a_second: Option<usize>) {
        self.ration = bytes_a_second;
    }
}
