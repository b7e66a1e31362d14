//! Tells a batch that is on its way from one that is missing (journal/vote-links.md).
//!
//! Drafts and votes overtake batches. So before a node pulls a batch or gives up on a relay, it asks the
//! peer that should bring it for a *mark*. The peer sends that behind all its batches so far, and says
//! among its votes that it has. The node then waits until the mark has come, or has stalled.
//!
//! A peer that has died does not answer, and the question leaves so early that this costs no time.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::ValidatorId;

use super::peers::Peers;
use crate::effects::{Effects, to};
use crate::{Consensus, Dialect};

#[derive(Debug, Default)]
pub struct Marks {
    /// The last that was asked of each peer.
    asked: BTreeMap<ValidatorId, Mark>,
    count: u32,
    patience: Patience,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Patience {
    /// For a peer's word that it has sent a mark, beyond the way there and back.
    pub for_word: Duration,
    /// For the mark itself. A liar can make a node wait this long.
    pub for_mark: Duration,
}

#[derive(Debug)]
struct Mark {
    number: u32,
    asked_at: Duration,
    state: State,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Asked,
    Sent,
    Come,
}

/// Batches that have been lacking `since` then, and whose senders are given up on `by` this time.
#[derive(Debug, Clone, Copy)]
pub struct Lack {
    pub since: Duration,
    pub by: Duration,
}

impl Marks {
    pub fn advance(&mut self, patience: Patience) {
        self.asked.clear();
        self.patience = patience;
    }

    /// Whether `peer` may yet bring some of the `lack`. Call it on each turn, so that it can ask in time.
    pub fn awaits(
        &mut self,
        peer: ValidatorId,
        lack: Lack,
        peers: &Peers,
        fx: &mut Effects,
    ) -> bool {
        let link = peers.validator(peer).filter(|link| link.dialect >= Dialect::Five);
        let (Some(link), patience) = (link, self.patience) else { return false };
        let for_word = link.round_trip + patience.for_word;
        if self.asked.get(&peer).is_none_or(|mark| mark.asked_at < lack.since) {
            if !fx.reached(lack.by.saturating_sub(for_word)) {
                return true;
            }
            self.count = self.count.wrapping_add(1);
            let mark = Mark { number: self.count, asked_at: fx.now, state: State::Asked };
            self.asked.insert(peer, mark);
            fx.send(to(peer), Consensus::AskMark(self.count));
        }
        let Mark { asked_at, state, .. } = self.asked[&peer];
        match state {
            State::Asked => !fx.reached(asked_at + for_word),
            State::Sent => !fx.reached(asked_at + link.round_trip + patience.for_mark),
            State::Come => false,
        }
    }

    pub fn on_sent(&mut self, peer: ValidatorId, number: u32) {
        self.note(peer, number, State::Sent);
    }

    pub fn on_come(&mut self, peer: ValidatorId, number: u32) {
        self.note(peer, number, State::Come);
    }

    /// The mark can overtake the word of it.
    fn note(&mut self, peer: ValidatorId, number: u32, state: State) {
        let mark = self.asked.get_mut(&peer);
        if let Some(mark) = mark.filter(|it| it.number == number && it.state != State::Come) {
            mark.state = state;
        }
    }
}
