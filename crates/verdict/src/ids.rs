//! The ids under which a signing record holds every vote.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::SeatId;

use super::Warrant;

/// The ids of a guard's starts since its record was made, or last found lost. They are stored with it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatIds {
    current: SeatId,
    /// Whether the guard may have signed a notice that asks the chain to name `current`.
    is_offered: bool,
    /// Oldest first, each with whether it was offered.
    earlier: Vec<(SeatId, bool)>,
    /// The id of its last vote, which no number of starts pushes out.
    last_used: Option<SeatId>,
    /// Likewise the id that the chain named at its last claim.
    last_named: Option<SeatId>,
    /// In a node with a signer: those under which the node signed by itself, before its keys moved.
    #[borsh(skip)]
    of_the_node: Vec<SeatId>,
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
        let (mut earlier, mut pinned) = (Vec::new(), [None; 2]);
        if let Some(stored) = stored {
            (earlier, pinned) = (stored.earlier, [stored.last_used, stored.last_named]);
            earlier.push((stored.current, stored.is_offered));
        }
        if earlier.len() > Self::MAX_EARLIER {
            // The chain can never name an id that was not offered, so the oldest of those goes first.
            let worth = |&at: &usize| (pinned.contains(&Some(earlier[at].0)), earlier[at].1);
            earlier.remove((0..earlier.len()).min_by_key(worth).expect("it is not empty"));
        }
        let [last_used, last_named] = pinned;
        // A first id counts as offered at once, which spares its claim of a vacant seat a sync.
        let is_offered = earlier.is_empty();
        Self {
            current: SeatId(random),
            is_offered,
            earlier,
            last_used,
            last_named,
            of_the_node: Vec::new(),
        }
    }

    /// A signer's ids, as a node uses them whose own record has the ids `own`. No other node has those, so
    /// that record goes on holding every vote under them.
    pub fn beside(self, own: Option<Self>) -> Self {
        let own = own.into_iter().flat_map(|own| own.earlier);
        Self { of_the_node: own.map(|(id, _)| id).collect(), ..self }
    }

    /// `warrant` as the guard is shown it. A signer must take its node's word for the node's own ids.
    pub fn shown(&self, warrant: Warrant) -> Warrant {
        match warrant {
            Warrant::Inherited(id) if self.of_the_node.contains(&id) => Warrant::Adopted(id),
            other => other,
        }
    }

    /// Whether so many starts have offered their ids, since the one that the chain has `named`, that
    /// further offers could push out an id whose offer is still open.
    pub fn is_crowded(&self, named: Option<SeatId>) -> bool {
        let later = self.earlier.iter().rev().take_while(|(id, _)| Some(*id) != named);
        later.filter(|(_, is_offered)| *is_offered).count() >= Self::MAX_EARLIER / 2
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

    /// Notes that the current id is offered in place of `named`, and returns whether the ids should be
    /// stored again.
    pub fn note_offer(&mut self, named: Option<SeatId>) -> bool {
        let before = (self.is_offered, self.last_named);
        (self.is_offered, self.last_named) = (true, named.or(self.last_named));
        before != (self.is_offered, self.last_named)
    }

    /// The record has proved to lack a vote, so it speaks for no earlier start.
    pub fn forget_earlier(&mut self) {
        self.earlier.clear();
        self.of_the_node.clear();
    }

    pub fn has_earlier(&self) -> bool {
        !self.earlier.is_empty() || !self.of_the_node.is_empty()
    }

    pub fn title(&self, id: SeatId) -> Title {
        match id {
            _ if id == self.current => Title::Current,
            _ if self.earlier.iter().any(|it| it.0 == id) => Title::Earlier,
            _ if self.of_the_node.contains(&id) => Title::Earlier,
            _ => Title::Strange,
        }
    }
}
