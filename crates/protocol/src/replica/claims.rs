//! Sends the core's claim to its validator's seat, until the chain answers it.

use keyturn_chain::Height;
use keyturn_chain::control::{Control, Word};
use keyturn_consensus::SeatClaim;
use keyturn_ledger::Bundle;
use keyturn_mempool::REOFFER_BLOCKS;

use super::Context;
use crate::Consensus;
use crate::effects::to;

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

    /// If `bundle` is this node's signed claim, also hands it to a peer that votes. A node that returns
    /// trails the chain at first, so its lane vouches for its batches to leaders whose turns are over
    /// (journal/bugs/trailing-claims.md).
    pub fn pass_on(bundle: &Bundle, cx: &mut Context) {
        let is_own_claim = |control: &Control| {
            Some(control.validator) == cx.me
                && control.notice().is_some_and(|it| matches!(it.word, Word::Seat { .. }))
        };
        let (Some(me), open) = (cx.me, cx.core.height()) else { return };
        if cx.core.is_voting() || !matches!(&bundle.controls[..], [only] if is_own_claim(only)) {
            return;
        }
        let live = Vec::from_iter(cx.peers.live(open));
        if let Some(turn) = (open.0 as usize + me.0 as usize).checked_rem(live.len()) {
            cx.fx.send(to(live[turn].0), Consensus::Forward(bundle.clone()));
        }
    }
}
