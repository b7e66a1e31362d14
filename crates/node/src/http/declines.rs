//! Who has declined the last candidate for a committee. The state forgets that with the candidate.

use std::collections::BTreeSet;

use keyturn_chain::control::view::{GovernanceView, Stage};
use keyturn_chain::control::{Notice, Request, Ruling, Word};
use keyturn_chain::{Epochs, ValidatorId};
use keyturn_protocol::executor::Committed;

#[derive(Debug, Default)]
pub struct Declines {
    /// The last epoch in which a node answered a candidate.
    epoch: u64,
    validators: BTreeSet<ValidatorId>,
}

impl Declines {
    pub fn note(&mut self, block: &Committed, epochs: Epochs) {
        let epoch = epochs.of(block.header.height);
        for (control, _) in block.body.controls.iter().filter(|it| it.1 == Ruling::Applied) {
            let Request::Notice(Notice { word, .. }) = &control.request else { continue };
            let declines = match word {
                Word::Seat { .. } => continue,
                Word::Accept { .. } => false,
                Word::Decline { .. } => true,
            };
            if epoch != self.epoch {
                *self = Self { epoch, ..Self::default() };
            }
            match declines {
                true => self.validators.insert(control.validator),
                false => self.validators.remove(&control.validator),
            };
        }
    }

    /// Those who stand behind the last postponement in `view`.
    pub fn behind(&self, view: &GovernanceView) -> Vec<ValidatorId> {
        let has_failed = view
            .pending
            .as_ref()
            .is_some_and(|it| it.state == Stage::Postponed && it.was_not_accepted);
        if has_failed { self.validators.iter().copied().collect() } else { Vec::new() }
    }
}
