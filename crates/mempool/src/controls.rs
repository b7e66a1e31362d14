//! The control messages that wait for this node's next batch.

use std::time::Duration;

use keyturn_chain::control::Control;
use keyturn_ledger::cost;

use crate::Limits;
use crate::queue::Queue;

/// A batch takes control messages until they cost this much. A leader may leave it for a later block.
const CONTROLS_COST: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub struct Controls(Queue<Control>);

impl Controls {
    /// Of a validator's messages on one topic a block takes one, so copies cannot crowd out the
    /// others. A later notice replaces an earlier one.
    pub fn add(&mut self, controls: Vec<Control>, limits: Limits) {
        for control in controls {
            let place = |it: &Control| (it.validator, it.topic());
            let age = |it: &Control| it.notice().map(|notice| notice.after);
            self.0.retain(|it| place(it) != place(&control) || age(it) >= age(&control));
            if self.0.iter().all(|queued| place(queued) != place(&control)) {
                self.0.extend([control], limits.block / 4);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.bytes() == 0
    }

    /// The control messages of the next batch that holds any.
    pub fn take(&mut self) -> Vec<Control> {
        let (mut taken, mut spent) = (Vec::new(), Duration::ZERO);
        while spent < CONTROLS_COST
            && let Some(control) = self.0.take(&mut 1).pop()
        {
            spent += cost::of_control(&control);
            taken.push(control);
        }
        taken
    }
}
