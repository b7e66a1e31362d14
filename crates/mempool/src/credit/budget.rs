//! How much may wait in one queue, so that nothing waits there too long.

use super::Load;

#[derive(Debug, Default)]
pub struct Budget(Option<Load>);

impl Budget {
    pub fn load(&self) -> Load {
        self.0.unwrap_or_default()
    }

    /// Takes in one block, at which the queue's wait could have been `slack` times as long.
    ///
    /// The budget shrinks by that factor at once. It grows by the fourth root, since a rise shows only some
    /// blocks later. It is at least what blocks have `shown` that they take in the allowed wait, and at most
    /// half as much again, or else the `prior`.
    pub fn steer(&mut self, slack: f64, shown: Load, prior: Load) {
        let factor = slack.clamp(0.5, 4.0);
        let next = self.0.unwrap_or(prior).times(factor.min(factor.powf(0.25)));
        // Nothing would not grow again.
        let least = shown.max(prior.times(0.001));
        self.0 = Some(next.min(prior.max(shown.times(1.5))).max(least));
    }

    pub fn lower_to(&mut self, most: Load) {
        self.0 = self.0.map(|it| it.min(most));
    }
}
