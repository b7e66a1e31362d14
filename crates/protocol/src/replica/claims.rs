//! Sends the core's claim to its validator's seat, until the chain answers it.

use keyturn_chain::Height;
use keyturn_chain::control::Word;
use keyturn_consensus::SeatClaim;
use keyturn_mempool::REOFFER_BLOCKS;

use super::Context;

/// The last claim that was sent, and the open height at that time.
#[derive(Debug, Default)]
pub struct Claims(Option<(SeatClaim, Height)>);

impl Claims {
    pub fn act(&mut self, cx: &mut Context) {
        let (Some(claim), open) = (cx.core.claim(), cx.core.height()) else { return };
        if self.0.is_none_or(|(last, at)| last != claim || open >= at + REOFFER_BLOCKS) {
            self.0 = Some((claim, open));
            cx.send_notice(Word::Seat { previous: claim.previous, new: claim.new }, None);
        }
    }
}
