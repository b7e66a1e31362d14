//! Holds back all that the replica would sign or record, while the tip is on its way to the store
//! (journal/early-opening.md).
//!
//! So whatever a crash leaves, no vote, answer or notice rests on a block that the node's disk lacks.

use std::time::Duration;

use crate::{Gated, Standing};

#[derive(Debug)]
pub enum Storing {
    Stored {
        since: Duration,
    },
    Unstored {
        /// What was asked for before this tip, and has yet to be handed on.
        earlier: Option<Gated>,
        /// The node's, at the height before.
        standing: Standing,
    },
}

impl Storing {
    pub fn is_under_way(&self) -> bool {
        matches!(self, Self::Unstored { .. })
    }

    pub fn stored_at(&self) -> Option<Duration> {
        match self {
            Self::Stored { since } => Some(*since),
            Self::Unstored { .. } => None,
        }
    }

    /// The standing to show, where the core has `present`.
    pub fn standing(&self, present: Standing) -> Standing {
        match self {
            Self::Stored { .. } => present,
            Self::Unstored { standing, .. } => standing.clone(),
        }
    }

    /// A height opens on a tip that is not stored. `asked` is what waits for the log so far.
    pub fn begin(&mut self, asked: &mut Option<Gated>, standing: Standing) {
        assert!(!self.is_under_way(), "only the tip can be on its way to the store");
        *self = Self::Unstored { earlier: asked.take(), standing };
    }

    pub fn end(&mut self, asked: &mut Option<Gated>, now: Duration) {
        let before = std::mem::replace(self, Self::Stored { since: now });
        if let Self::Unstored { earlier: Some(mut earlier), .. } = before {
            asked.take().into_iter().for_each(|later| earlier.merge(later));
            *asked = Some(earlier);
        }
    }

    /// Takes what may go to the log now.
    pub fn release(&mut self, asked: &mut Option<Gated>) -> Option<Gated> {
        match self {
            Self::Stored { .. } => asked.take(),
            Self::Unstored { earlier, .. } => earlier.take(),
        }
    }
}
