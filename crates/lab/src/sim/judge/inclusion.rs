//! The check of P7: nobody is shut out. It reads only the committed chain.

use keyturn_chain::{Height, Reference, ValidatorId};

use super::{Judge, Verdict, require};

/// What an honest node has accepted gets its outcome within this many blocks of honest leaders.
const MAX_WAIT: u64 = 12;
/// Honest validators lead at least the first number of any run of the second number of blocks.
const LEAST_LED: (usize, usize) = (25, 100);

/// Something that an honest node has accepted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Accepted {
    Transfer { reference: Reference, last_valid: Height },
    Control { validator: ValidatorId, sequence: u64, signed_at: Height },
}

/// What the chain has shown while the conditions of P7 held.
#[derive(Debug, Clone, Default)]
pub struct Inclusion {
    /// For each block, whether an honest validator led it.
    pub led: Vec<bool>,
    /// For each transfer and control message, the honest leaders' blocks up to its outcome.
    pub transfer_waits: Vec<u64>,
    pub control_waits: Vec<u64>,
    /// How often a node handed a transfer back, so that its client had to send it again.
    pub resends: u64,
    /// What has had no outcome yet, with its wait so far.
    pub(in crate::sim) open: Vec<(Accepted, u64)>,
}

impl Inclusion {
    /// How many blocks honest validators led, of each run that is long enough to be judged.
    pub fn led_of_each_run(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.led.windows(LEAST_LED.1).map(|run| run.iter().filter(|is_honest| **is_honest).count())
    }
}

impl Accepted {
    fn is(self, transfer: Reference) -> bool {
        matches!(self, Self::Transfer { reference, .. } if reference == transfer)
    }
}

impl Judge {
    pub fn accepted(&mut self, item: Accepted) {
        self.inclusion.iter_mut().for_each(|inclusion| inclusion.open.push((item, 0)));
    }

    pub fn awaits(&self, reference: Reference) -> bool {
        self.inclusion.iter().flat_map(|it| &it.open).any(|(item, _)| item.is(reference))
    }

    /// The transfer is not valid, so nothing is promised for it.
    pub fn refused(&mut self, reference: Reference) {
        self.inclusion.iter_mut().for_each(|it| it.open.retain(|(item, _)| !item.is(reference)));
    }

    /// Judges the newest block, which the books and the state already hold.
    pub(super) fn check_inclusion(&mut self, leader: ValidatorId) -> Verdict {
        let (height, is_honest) = (self.height(), !self.is_liar(leader));
        let Some(mut inclusion) = self.inclusion.take() else { return Ok(()) };
        let Inclusion { led, transfer_waits, control_waits, open, .. } = &mut inclusion;
        let keys_at = |id, height| self.committee_at(height).member(id).map(|it| &it.keys);
        led.push(is_honest);
        for (item, wait) in std::mem::take(open) {
            let wait = wait + u64::from(is_honest);
            match item {
                Accepted::Transfer { reference, .. }
                    if self.books.outcome_of(&reference).is_some() =>
                {
                    transfer_waits.push(wait);
                }
                Accepted::Control { validator, sequence, .. }
                    if self.state.governance().sequence(validator) > sequence =>
                {
                    control_waits.push(wait);
                }
                _ if wait >= MAX_WAIT => {
                    require!(false, Inclusion, "{wait} honest leaders have left out {item:?}")?;
                }
                Accepted::Transfer { last_valid, .. } if last_valid <= height => {}
                // It is no longer valid, since its author has new keys.
                Accepted::Control { validator, signed_at, .. }
                    if keys_at(validator, signed_at) != keys_at(validator, height.next()) => {}
                _ => open.push((item, wait)),
            }
        }
        let (least, run) = LEAST_LED;
        let count = inclusion.led_of_each_run().next_back().unwrap_or(run);
        self.inclusion = Some(inclusion);
        require!(count >= least, Inclusion, "honest validators led {count} of {run} blocks")
    }
}
