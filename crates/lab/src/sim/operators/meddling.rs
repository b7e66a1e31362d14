//! What gets in the way of a pending change from protocol version 5 on: doubts, and liars' answers.

use std::time::Duration;

use keyturn_chain::control::{Control, Notice, UnsignedNotice, Word};

use crate::sim::Simulation;
use crate::sim::judge::is_under_a_third;
use crate::sim::world::trace;

/// How many answers each liar makes up during one fault.
const ANSWERS: usize = 6;

impl Simulation {
    /// Goes with each fault of a storm, which `lasts` this long.
    pub(in crate::sim) fn meddle(&mut self, doubter: usize, lasts: Duration) {
        let committee = self.judge.committee().clone();
        if self.agenda.motion.is_none() {
            return;
        }
        let is_alone = self.agenda.doubter.is_none()
            && is_under_a_third(self.weight_of(doubter.into(), &committee), &committee);
        if is_alone && self.rng.percent(25) {
            trace!(self, Story, "the operator of m{doubter} has doubts");
            self.agenda.doubter = Some(self.machines[doubter].validator);
            self.after(lasts, |world| world.agenda.doubter = None);
        }
        for liar in self.liars().flat_map(|liar| [liar; ANSWERS]) {
            let wait = self.rng.up_to(lasts);
            self.after(wait, move |world| {
                world
                    .made_up_answer(liar)
                    .into_iter()
                    .for_each(|it| world.offer_control_at(liar, it));
            });
        }
    }

    /// Either answer, by either keys, and now and then out of date or for another committee.
    fn made_up_answer(&mut self, liar: usize) -> Option<Control> {
        let (present, machine) = (self.judge.committee(), &self.machines[liar]);
        let coming = self.judge.state.governance().candidate().filter(|_| !machine.is_honest())?;
        let candidate = if self.rng.percent(90) { coming.hash() } else { present.hash() };
        let word =
            self.rng.one_of([Word::Accept { candidate, seat: None }, Word::Decline { candidate }]);
        let after = self.judge.height().back(self.rng.one_of([0, 0, 0, 1, 3, Notice::LIFE]));
        let keys = &self.rng.one_of([present, coming]).member(machine.validator)?.keys;
        let (validator, suite, notice) = (machine.validator, present.suite, Notice { after, word });
        let signer = machine.keyring.signer(keys).ok()?;
        Some(UnsignedNotice { validator, suite, notice }.sign(self.judge.network(), &signer))
    }
}
