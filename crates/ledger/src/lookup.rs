//! How execution learns which lasting references are used, without reading a disk.
//!
//! A state holds every reference of the last window. Only for older ones does it need an index of the
//! log, which it asks by a [`Query`]. So an index may lag by up to a window, an [`Answer`] lasts about as
//! long, and no uncommitted entry is ever looked up.

use std::sync::Arc;

use hashbrown::HashMap;
use keyturn_chain::{Header, Height, LogEntry, LogKey, Place, Transfer};
use keyturn_crypto::Hash;

use crate::gate::Gated;
use crate::{Admissibility, Audited, Execution, Mismatch, State};

/// The lasting references of some transfers, for an index to look up on any thread.
#[derive(Debug, Clone)]
pub struct Query {
    keys: Vec<LogKey>,
    needs_through: Height,
    /// The height of the state that asks. A sender with no account there had used no reference.
    asked_at: Height,
    pub(crate) batch: Option<Hash>,
}

/// Which of a query's references were used up to some height.
#[derive(Debug, Clone)]
pub struct Answer {
    through: Height,
    pub(crate) used: Used,
    pub(crate) batch: Option<Hash>,
}

/// Some used references, with the transfers that used them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Used(Option<Arc<HashMap<LogKey, Place>>>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the index of lasting references ends at height {through}, and must reach {needed}")]
pub struct Lagging {
    pub through: Height,
    pub needed: Height,
}

impl Query {
    pub fn keys(&self) -> &[LogKey] {
        &self.keys
    }

    /// The height up to which an index must have every entry.
    pub fn needs_through(&self) -> Height {
        self.needs_through
    }

    /// `places` has one item for each key, from an index that already had every entry up to the height
    /// `through` when it was first read.
    pub fn answer(self, through: Height, places: Vec<Option<Place>>) -> Result<Answer, Lagging> {
        assert_eq!(places.len(), self.keys.len(), "each key is looked up");
        if through < self.needs_through {
            return Err(Lagging { through, needed: self.needs_through });
        }
        let through = through.min(self.asked_at);
        let found =
            self.keys.into_iter().zip(places).filter_map(|(key, place)| Some((key, place?)));
        let used: HashMap<_, _> = found.filter(|(_, place)| place.height <= through).collect();
        let used = Used((!used.is_empty()).then(|| Arc::new(used)));
        Ok(Answer { through, used, batch: self.batch })
    }
}

impl Used {
    pub fn of(answer: Option<&Answer>) -> Self {
        answer.map(|answer| answer.used.clone()).unwrap_or_default()
    }

    /// Makes repeats of the lasting members that have these references, whatever the gate made of them.
    pub fn mark<'a>(&self, transfers: impl IntoIterator<Item = &'a Transfer>, gated: &mut [Gated]) {
        let Some(used) = &self.0 else { return };
        for (Transfer { order, .. }, gated) in transfers.into_iter().zip(gated) {
            let Some(sender) = gated.number else { continue };
            let dropped = order.references().enumerate().filter_map(|(at, reference)| {
                let place =
                    used.get(&LogKey { sender, reference }).filter(|_| order.is_lasting(at));
                Some((at as u32, place.copied().map(Admissibility::Repeat).or(gated.dropped(at))?))
            });
            gated.drop_members(dropped.collect(), order);
        }
    }
}

impl State {
    pub fn query<'a>(&self, transfers: impl IntoIterator<Item = &'a Transfer>) -> Query {
        let orders = transfers.into_iter().map(|transfer| &transfer.order);
        let orders =
            Vec::from_iter(orders.filter(|it| (0..it.member_count()).any(|at| it.is_lasting(at))));
        let numbers = self.accounts.numbers(orders.iter().map(|order| &order.sender));
        let mut keys = Vec::with_capacity(orders.len());
        for (order, number) in orders.iter().zip(numbers) {
            let Some(sender) = number else { continue };
            let lasting = order.references().enumerate().filter(|(at, _)| order.is_lasting(*at));
            keys.extend(lasting.map(|(_, reference)| LogKey { sender, reference }));
        }
        Query { keys, needs_through: self.released_through(), asked_at: self.height(), batch: None }
    }

    /// The query about `transfers`, unless this state and the `known` answer about them leave no gap.
    pub(crate) fn open_query<'a>(
        &self,
        transfers: impl IntoIterator<Item = &'a Transfer>,
        known: Option<&Answer>,
    ) -> Option<Query> {
        let released = self.released_through();
        self.log().filter(|log| log.since <= released && log.frontier.size() > 0)?;
        let is_known = known.is_some_and(|it| (released..=self.height()).contains(&it.through));
        (!is_known).then(|| self.query(transfers)).filter(|query| !query.keys.is_empty())
    }

    /// The last height whose references it no longer holds.
    fn released_through(&self) -> Height {
        self.height().back(self.window_blocks)
    }
}

/// An index of the whole log, for chains that are short enough to keep one in memory.
#[derive(Debug, Clone, Default)]
pub struct MemoryIndex {
    through: Height,
    places: HashMap<LogKey, Place>,
}

impl MemoryIndex {
    /// Takes in all the entries that it lacks up to the height `through`.
    pub fn add(&mut self, through: Height, entries: &[LogEntry]) {
        self.places.extend(entries.iter().map(|entry| (entry.key, entry.place())));
        self.through = through;
    }

    pub fn answer(&self, query: Query) -> Result<Answer, Lagging> {
        let places = query.keys.iter().map(|key| self.places.get(key).copied()).collect();
        query.answer(self.through, places)
    }

    /// [`State::audit`], with its look-ups.
    ///
    /// # Panics
    /// If this index lags `state` by more than a window.
    pub fn audit(
        &self,
        state: &State,
        header: &Header,
        mut body: Audited,
    ) -> Result<Execution, Mismatch> {
        if let Some(query) = body.query(state) {
            body.take_answer(self.answer(query).expect("the index keeps up with its state"));
        }
        state.audit(header, body)
    }
}
