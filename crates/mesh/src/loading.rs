//! What a node spares itself and its peers while it loads its state (journal/restarts.md).
//!
//! It has no use for votes and batches yet, and on a small machine receiving them takes a quarter
//! of the core that the load needs. So it says in its hello that it loads, and is sent neither. It
//! also accepts no connections yet. It dials every peer itself, and a peer that is loading too has
//! nothing to give it, so no link is made twice and none too early.

use std::collections::VecDeque;
use std::time::Instant;

use super::Mesh;
use super::fault::Fault;
use super::frame::{Encoded, Precedence, Signal};
use super::link::Link;

/// A prepare and a commit, with which the peer can join the open height.
const WITHHELD_VOTES: usize = 2;

/// Which ends of a link still load, as far as they have told each other.
#[derive(Default)]
pub struct Loaders {
    this_node: bool,
    /// If the peer does: the last votes that it would have been sent.
    peer: Option<VecDeque<Encoded>>,
}

impl Loaders {
    pub fn new(this_node: bool) -> Self {
        Self { this_node, peer: None }
    }

    pub fn note_peer(&mut self, is_loading: bool) {
        self.peer = is_loading.then(VecDeque::new);
    }

    pub fn any(&self) -> bool {
        self.this_node || self.peer.is_some()
    }

    /// Whether the peer goes without `message` for now.
    pub fn withholds(&mut self, message: &Encoded) -> bool {
        let Some(votes) = &mut self.peer else { return false };
        if message.precedence == Precedence::Vote {
            votes.push_back(message.clone());
            votes.drain(..votes.len().saturating_sub(WITHHELD_VOTES));
        }
        matches!(message.precedence, Precedence::Vote | Precedence::Transfers)
    }
}

impl Link {
    /// Tells the peer, once, that this node has loaded.
    pub fn tell_loaded(&mut self) {
        if self.session.as_mut().is_some_and(|it| std::mem::take(&mut it.loaders.this_node)) {
            self.signal(&Signal::Loaded);
        }
    }

    pub fn on_peer_loaded(&mut self) -> Result<(), Fault> {
        let session = self.session.as_mut().ok_or(Fault::OutOfTurn)?;
        let votes = session.loaders.peer.take().ok_or(Fault::OutOfTurn)?;
        for vote in votes.iter().filter(|_| self.is_routed) {
            self.channel.outbox.push(vote, self.budget.allowance.queue_bytes);
        }
        Ok(())
    }
}

impl Mesh {
    /// Must come before the first [`Self::poll`].
    pub fn begin_loading(&mut self) {
        self.is_loading = true;
    }

    /// The tick that follows tells every peer, in one write with all else that has waited for this.
    pub fn end_loading(&mut self) {
        self.is_loading = false;
        self.next_tick = Instant::now();
    }
}
