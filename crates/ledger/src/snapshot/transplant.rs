//! A state for the end of a generated history, whose blocks were never executed.

use std::sync::Arc;

use keyturn_chain::merkle::Frontier;
use keyturn_chain::{Committee, Genesis, Height};

use crate::clock::Clock;
use crate::{Log, State};

impl State {
    /// The accounts of this state of genesis, as if `height` had been reached at `time_ms` under
    /// `committee`. No chain of real blocks leads there, so only a generated header names its root.
    pub fn transplanted(
        self,
        genesis: &Genesis,
        (height, time_ms): (Height, u64),
        committee: Arc<Committee>,
    ) -> Self {
        assert_eq!(self.height(), Height::GENESIS, "a later state holds references");
        let (governance, clock) =
            (self.governance.transplanted(height, committee), Clock::starting_at(time_ms));
        Self::assemble(
            genesis,
            height,
            (self.accounts, self.holds, self.registers),
            (self.references, None),
            governance,
            clock,
        )
    }

    /// This transplanted state, as if the blocks before it had made the log whose tree is `frontier`.
    pub fn with_log(self, genesis: &Genesis, frontier: Frontier) -> Self {
        let (height, log) = (self.height(), Some(Log { since: Height(1), frontier }));
        let Self { accounts, holds, registers, references, governance, clock, .. } = self;
        Self::assemble(
            genesis,
            height,
            (accounts, holds, registers),
            (references, log),
            governance,
            clock,
        )
    }
}
