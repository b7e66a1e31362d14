//! What a node spares itself and its peers while it loads its state (journal/restarts.md).
//!
//! It accepts no connections yet. It dials every peer itself, and a peer that is loading too has
//! nothing to give it, so no link is made twice and none too early. It says in its hello that it loads,
//! and all of a link's upkeep that can wait then does.

use std::time::Instant;

use super::Mesh;
use super::fault::Fault;
use super::frame::Signal;
use super::link::Link;

/// Which ends of a link still load, as far as they have told each other.
pub struct Loaders {
    pub this_node: bool,
    pub peer: bool,
}

impl Loaders {
    pub fn any(&self) -> bool {
        self.this_node || self.peer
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
        std::mem::take(&mut session.loaders.peer).then_some(()).ok_or(Fault::OutOfTurn)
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
