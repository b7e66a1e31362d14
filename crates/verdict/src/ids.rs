//! The ids under which a signing record holds every vote.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::SeatId;

use super::Warrant;

/// The ids of a guard's starts since its record was made, or last found lost. They are stored with it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatIds {
    current: SeatId,
    /// Oldest first.
    earlier: Vec<SeatId>,
    /// The id of its last vote, which no number of starts pushes out.
    last_used: Option<SeatId>,
}

/// What an id is to a guard.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Title {
    Current,
    Earlier,
    Strange,
}

impl SeatIds {
    pub const MAX_EARLIER: usize = 64;

    /// The ids of a new start, which must be on disk before the new one is used. `stored` is `None` if
    /// this start has found the record missing, damaged or copied.
    pub fn start(stored: Option<Self>, random: [u8; 16]) -> Self {
        let mut ids = Self { current: SeatId(random), earlier: Vec::new(), last_used: None };
        if let Some(Self { current, mut earlier, last_used }) = stored {
            earlier.push(current);
            if earlier.len() > Self::MAX_EARLIER {
                earlier.remove((earlier.first() == last_used.as_ref()).into());
            }
            (ids.earlier, ids.last_used) = (earlier, last_used);
        }
        ids
    }

    pub fn current(&self) -> SeatId {
        self.current
    }

    /// Notes a vote under `warrant`, and returns whether the ids should be stored again.
    pub fn note_use(&mut self, warrant: Warrant) -> bool {
        match warrant {
            Warrant::Held(id) | Warrant::Inherited(id) => self.last_used.replace(id) != Some(id),
            Warrant::Vacant | Warrant::Adopted(_) => false,
        }
    }

    /// The record has proved to lack a vote, so it speaks for no earlier start.
    pub fn forget_earlier(&mut self) {
        self.earlier.clear();
    }

    pub fn has_earlier(&self) -> bool {
        !self.earlier.is_empty()
    }

    pub fn title(&self, id: SeatId) -> Title {
        match id {
            _ if id == self.current => Title::Current,
            _ if self.earlier.contains(&id) => Title::Earlier,
            _ => Title::Strange,
        }
    }
}
