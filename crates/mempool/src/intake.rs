//! A lane's own limits on what peers pass to it.

use std::collections::BTreeMap;

use keyturn_ledger::Bundle;

use crate::fair::{Ask, FairQueue};
use crate::{Limits, Peer, size};

#[derive(Debug, Default)]
pub struct Intake {
    /// The bytes that each peer has passed at this height.
    passed_by: BTreeMap<Peer, usize>,
    /// What all guests have passed at this height.
    passed_by_guests: usize,
    guests: FairQueue<Peer>,
}

impl Intake {
    /// Whether a peer may still have this lane check and carry `bundle` at this height. A peer passes
    /// a share a height, and its heights begin at other moments.
    ///
    /// Guests have one such allowance together, since anyone can link again under a new name.
    pub fn admits(&mut self, from: Peer, bundle: &Bundle, limits: Limits) -> bool {
        let (used, bytes) = (self.passed_by.get(&from).map_or(0, |it| *it), size(bundle));
        if used >= 2 * limits.share || bytes > limits.batch() {
            return false;
        }
        if let Peer::Guest(_) = from {
            let part = |bytes| bytes as f64 / (2 * limits.share) as f64;
            let ask = Ask { size: part(bytes), own: part(used), all: part(self.passed_by_guests) };
            if !self.guests.admits(from, ask) {
                return false;
            }
            self.passed_by_guests += bytes;
        }
        self.passed_by.insert(from, used + bytes);
        true
    }

    pub fn advance(&mut self) {
        (self.passed_by, self.passed_by_guests) = Default::default();
        self.guests.advance();
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Action, Amount, Height, Order, Reference, Transfer};
    use keyturn_crypto::Signatures;

    use super::*;

    const LIMITS: Limits = Limits { block: 32 << 20, share: 100_000, transfer: 32_768 };

    fn payments(sender: u8, count: usize) -> Bundle {
        let (sender, reference) = (AccountId([sender; 32]), Reference([2; 16]));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order::new(sender, reference, Height(9), action);
        let transfer = Transfer { order, signatures: Signatures(vec![0; 64].into()) };
        Bundle { controls: Vec::new(), transfers: vec![transfer; count] }
    }

    /// A lane after guests 0 to 2 have passed all that it admits.
    fn with_busy_guests() -> Intake {
        let mut lane = Intake::default();
        for guest in (0..3).map(Peer::Guest) {
            while lane.admits(guest, &payments(1, 100), LIMITS) {}
        }
        lane
    }

    #[test]
    fn busy_guests_shut_out_no_quiet_one() {
        assert!(with_busy_guests().admits(Peer::Guest(3), &payments(2, 100), LIMITS));
        let (mut lane, mut long) = (with_busy_guests(), payments(2, 1));
        long.transfers[0].signatures.0 = vec![0; 30_000].into();
        assert!(lane.admits(Peer::Guest(3), &long, LIMITS));
        (4..63).for_each(|guest| _ = lane.admits(Peer::Guest(guest), &long, LIMITS));
        assert!(lane.admits(Peer::Guest(63), &payments(2, 1), LIMITS));
    }

    #[test]
    fn guests_that_link_again_and_again_pass_a_bounded_amount() {
        let (mut lane, one) = (Intake::default(), payments(1, 1));
        let admitted = (0..10_000).filter(|it| lane.admits(Peer::Guest(*it), &one, LIMITS));
        assert!(admitted.count() <= 4 * LIMITS.share / size(&one) + 3);
    }

    #[test]
    fn busy_guests_take_turns() {
        let (mut lane, much, mut turns) = (Intake::default(), payments(1, 700), [0; 6]);
        for _ in 0..12 {
            lane.advance();
            for (guest, turns) in (0..).zip(&mut turns) {
                *turns += usize::from(lane.admits(Peer::Guest(guest), &much, LIMITS));
            }
        }
        let due = 12 * 2 * LIMITS.share / size(&much) / turns.len();
        assert!(due > 2 && turns.iter().all(|it| *it >= due - 1), "{turns:?}");
    }
}
