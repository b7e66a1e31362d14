//! Operators: at each tick they sign and send what their keys and their agenda call for.

mod agenda;
mod keys;
mod meddling;

use std::time::Duration;

use keyturn_chain::control::view::{GovernanceView, KeyState, ValidatorView};
use keyturn_chain::control::{Author, Control, Request, Ruling};
use keyturn_crypto::Signer;
use keyturn_ledger::Bundle;
use keyturn_protocol::Input;

pub use self::agenda::{Agenda, Goal};
pub use self::keys::Operator;
use self::keys::lists;
use super::Simulation;

/// How long an operator waits for a control message before it signs and sends it again.
const PATIENCE: Duration = Duration::from_millis(1500);

impl Simulation {
    pub(super) fn tend_operators(&mut self) {
        let kept = self.agenda.view.take().filter(|view| view.height == self.judge.height());
        let is_new = kept.is_none();
        let view = kept.unwrap_or_else(|| self.judge.state.governance().view());
        if is_new {
            self.tend_motion(&view);
        }
        for validator in &view.validators {
            let Some(machine) = self.machine_of(validator.validator) else { continue };
            if is_new && self.agenda.tends_keys {
                self.tend_keys(machine, validator, &view);
            }
            let sent = self.machines[machine].operator.sent;
            let waits =
                sent.is_some_and(|(it, at)| it == validator.sequence && self.now < at + PATIENCE);
            if !waits && !self.rng.percent(self.agenda.sloth) {
                self.act_for(machine, validator, &view);
            }
        }
        self.agenda.view = Some(view);
    }

    /// Signs and sends the operator's next control message, if it has one.
    fn act_for(&mut self, machine: usize, own: &ValidatorView, view: &GovernanceView) {
        if own.keys.is_empty()
            && let Some(claim) = self.claim_of(own.validator, view)
        {
            return self.send_control(machine, claim);
        }
        let operator = &mut self.machines[machine].operator;
        operator.to_register.retain(|key| !lists(own, key.public()));
        if operator.to_register.is_empty() && self.agenda.motion.is_none() {
            return;
        }
        let active = own.keys.iter().filter(|key| key.state == KeyState::Active);
        let secrets = active.filter_map(|key| key.secret(&operator.vault)).cloned();
        let Ok(signer) = Signer::new(secrets) else { return };
        let (network, suite) = (view.network, view.suite);
        let author =
            Author { network, validator: own.validator, sequence: own.sequence, suite, signer };
        let governance = self.judge.state.governance();
        let applies = |control: &Control| governance.dry_run(control) == Ok(Ruling::Applied);
        let mut registrations = operator.to_register.iter().map(|key| author.register(key));
        let control = registrations.find(applies).or_else(|| {
            let request = self.agenda.request(own.validator, view, self.genesis.epochs())?;
            let is_mine = !matches!(request, Request::Propose(_)) || self.rng.percent(15);
            is_mine.then(|| author.sign(request)).filter(applies)
        });
        control.into_iter().for_each(|control| self.send_control(machine, control));
    }

    fn send_control(&mut self, machine: usize, control: Control) {
        self.machines[machine].operator.sent = Some((control.sequence, self.now));
        let elsewhere = self.rng.choose(self.machines_that(|machine| machine.running().is_some()));
        let node = elsewhere.filter(|_| self.rng.percent(30)).unwrap_or(machine);
        self.offer_control_at(node, control);
    }

    fn offer_control_at(&mut self, node: usize, control: Control) {
        let bundle = Bundle { controls: vec![control], transfers: Vec::new() };
        self.tell_replica(node, Input::Offer { bundle, again: false });
    }
}
