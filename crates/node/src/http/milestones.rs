//! Logs each step of a change of keys or rules, once, as blocks bring it.

use keyturn_chain::control::view::{GovernanceView, Stage};
use keyturn_chain::control::{Request, Ruling};
use keyturn_chain::{Genesis, Height};
use keyturn_protocol::executor::Committed;

use crate::reader::Reader;

#[derive(Default)]
pub struct Milestones {
    /// As of the last block that could have changed it.
    known: Option<GovernanceView>,
}

impl Milestones {
    pub fn note(&mut self, block: &Committed, genesis: &Genesis, reader: &Reader) {
        let height = block.header.height;
        for (control, ruling) in &block.body.controls {
            if let (Request::Register(registration), Ruling::Applied) = (&control.request, ruling) {
                let (validator, scheme) = (control.validator.0, registration.key.scheme);
                tracing::info!(height = height.0, validator, %scheme, "a validator registered a key");
            }
        }
        // Governance moves only by control messages, at a cut-off, and at an epoch's end.
        let epochs = genesis.epochs();
        let is_due = |known: &GovernanceView| {
            height >= known.next_cut_off
                || epochs.of(height.next()) > epochs.of(known.height.next())
        };
        if block.body.controls.is_empty() && !self.known.as_ref().is_none_or(is_due) {
            return;
        }
        let Ok(governance) = reader.ledger(|ledger| ledger.state.governance().clone()) else {
            return;
        };
        let now = governance.view();
        self.known.iter().for_each(|before| log_changes(before, &now));
        self.known = Some(now);
    }
}

fn log_changes(before: &GovernanceView, now: &GovernanceView) {
    let Height(height) = now.height;
    for closed in now.past.iter().filter(|past| before.closed(past.proposal).is_none()) {
        let (proposal, action) = (closed.proposal, closed.action.as_str());
        let voided_by = closed.voided_by.as_deref();
        tracing::info!(height = closed.height.0, %proposal, action, voided_by, "a proposal was {}", closed.ending);
    }
    for opened in now.open.iter().filter(|open| before.live(open.proposal).is_none()) {
        let (proposal, action) = (opened.proposal, opened.action.as_str());
        tracing::info!(height, %proposal, action, "a proposal was opened");
    }
    let Some(pending) = &now.pending else { return };
    let (proposal, action) = (pending.terms.proposal, pending.terms.action.as_str());
    let activation = pending.terms.activation_height.0;
    let earlier = before.pending.as_ref().filter(|earlier| earlier.terms.proposal == proposal);
    if earlier.is_none() {
        tracing::info!(height, %proposal, action, activation, "a proposal was approved");
    }
    if pending.postponements > earlier.map_or(0, |earlier| earlier.postponements) {
        let cause = pending.postponed_because.as_deref();
        tracing::warn!(height, %proposal, action, activation, cause, "a proposal was postponed");
    }
    if pending.state == Stage::Locked
        && earlier.is_none_or(|earlier| earlier.state != Stage::Locked)
    {
        tracing::info!(height, %proposal, action, activation, "a proposal locked in");
    }
}
