//! Who has declined the last candidate for a committee. The state forgets that with the candidate.

use std::collections::BTreeSet;
use std::path::Path;

use keyturn_chain::control::view::{GovernanceView, Stage};
use keyturn_chain::control::{Notice, Request, Ruling, Word};
use keyturn_chain::{Epochs, ValidatorId};
use keyturn_files::files::{read_json, write_json};
use keyturn_protocol::executor::Committed;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Declines {
    /// The last epoch in which a node answered a candidate.
    epoch: u64,
    validators: BTreeSet<ValidatorId>,
}

impl Declines {
    /// They only advise, so a file that is lost or damaged names nobody.
    pub fn load(path: &Path) -> Self {
        read_json(path, "a list of declines").unwrap_or_default()
    }

    pub fn save(&self, path: &Path) {
        if let Err(error) = write_json(path, self) {
            tracing::warn!(%error, "cannot note who has declined");
        }
    }

    /// Says whether it now names others.
    pub fn note(&mut self, block: &Committed, epochs: Epochs) -> bool {
        let (epoch, before) = (epochs.of(block.header.height), self.validators.clone());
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
        self.validators != before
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
