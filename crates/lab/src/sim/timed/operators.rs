//! The operators of a timed run, who register keys and approve each migration.

use keyturn_chain::control::view::KeyState;
use keyturn_chain::control::{Author, Change, Control, Proposal, Request, Share};
use keyturn_crypto::Signer;
use keyturn_governance::Governance;

use super::stage::Stage;

/// How many epochs before an activation they begin.
const NOTICE_EPOCHS: u64 = 4;
/// They look at the chain once in this many blocks, and send again what is not on it.
pub const PAUSE_BLOCKS: u64 = 3;

/// Each operator's next control message, with its validator.
pub fn next_steps(stage: &Stage, governance: &Governance) -> Vec<(usize, Control)> {
    let (view, epochs) = (governance.view(), stage.genesis.epochs());
    let migrations = &stage.scenario.migrations;
    let done = migrations.iter().position(|(_, suite)| *suite == view.suite).map_or(0, |at| at + 1);
    let Some(&(time, suite)) = migrations.get(done) else { return Vec::new() };
    let planned = stage.epoch_start_near(time);
    if view.height + NOTICE_EPOCHS * epochs.0 < planned {
        return Vec::new();
    }
    let step = |(index, own): (usize, &keyturn_chain::control::view::ValidatorView)| {
        let keyring = &stage.keyrings[index];
        let active = own.keys.iter().filter(|key| key.state == KeyState::Active);
        let signer = Signer::new(active.filter_map(|key| key.secret(keyring)).cloned()).ok()?;
        let (network, validator, sequence) = (view.network, own.validator, own.sequence);
        let author = Author { network, validator, sequence, suite: view.suite, signer };
        let lacks =
            |scheme| suite.contains(scheme) && own.keys.iter().all(|it| it.scheme != scheme);
        if let Some(key) = keyring.0.iter().find(|key| lacks(key.public().scheme)) {
            return Some((index, author.register(key)));
        }
        let request = match view.open.first() {
            _ if view.pending.is_some() => return None,
            Some(open) if open.approvals.contains(&validator) => return None,
            Some(open) => Request::Approve(open.proposal),
            None if index != stage.scenario.topology.witness() => return None,
            None => {
                let activation = planned.max(epochs.start(epochs.of(view.height) + 2));
                let proposal = Proposal::new(Change::Suite(suite), activation, epochs);
                Request::Propose(Proposal { min_ready: Share::LEAST_READY, ..proposal })
            }
        };
        Some((index, author.sign(request)))
    };
    view.validators.iter().enumerate().filter_map(step).collect()
}
