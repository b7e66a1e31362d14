//! A forger of Ed25519 tries to veto a validator's new hybrid keys: a liar registers their classical
//! half as a rotation of its own, so that the chain would refuse the whole as used.

use keyturn_chain::control::Change;
use keyturn_crypto::{Scheme, Suite};

use crate::sim::schemes::break_key;
use crate::sim::{Group, Simulation};

impl Simulation {
    /// The operators have agreed on `change`.
    pub(in crate::sim) fn try_to_veto(&mut self, change: &Change) {
        if self.is_broken(Scheme::ED25519) {
            self.take_classical_half(self.liars(), change);
        }
    }

    /// Has one of `liars` register the classical half of the hybrid keys that `change` brings in.
    pub fn take_classical_half(&mut self, liars: Group, change: &Change) {
        let (keys, own) = match change {
            Change::Keys(replacement) => (&replacement.keys, Some(replacement.validator)),
            Change::Members(members) if let [applicant] = &members.add[..] => {
                (&applicant.keys, None)
            }
            _ => return,
        };
        let committee = self.judge.committee();
        let can_rotate = |&liar: &usize| {
            let machine = &self.machines[liar];
            Some(machine.validator) != own && machine.signer_in(committee).is_some()
        };
        if keys.suite() == Some(Suite::HYBRID)
            && let Some(liar) = liars.into_iter().find(can_rotate)
            && let Some(half) = keys.get(Scheme::ED25519)
        {
            self.agenda.vetoes += 1;
            self.register_key(liar, break_key(half));
        }
    }
}
