//! Runs a mesh on two threads, so that no vote waits for a batch (journal/vote-links.md).
//!
//! The *data thread* has the [`Mesh`] itself, with all that is slow: handshakes, proofs, batches and
//! history. The *vote thread* has only the established vote connections. A node talks to the latter,
//! which passes on to the former what it does not carry itself.

mod connection;
mod data;
mod votes;

use std::io;
use std::sync::Arc;

pub(crate) use connection::VoteConnection;
pub use data::DataLinks;
use keyturn_protocol::Peer;
use mio::Waker;
use parking_lot::{Condvar, Mutex};
pub use votes::VoteLinks;

use super::{Mesh, News, Order, tls};

/// What the two threads leave for each other.
struct Bridge {
    /// The replica bounds these.
    orders: Mutex<Vec<Order>>,
    data_waker: Arc<Waker>,
    tidings: Mutex<Tidings>,
    /// Tells the data thread that its news was taken.
    taken: Condvar,
    vote_waker: Arc<Waker>,
}

/// From the data thread.
#[derive(Default)]
struct Tidings {
    news: Vec<News>,
    /// What that news holds, as a link's rate counts it.
    bytes: usize,
    /// How many orders it has carried out, and what the links' queues then held.
    obeyed: u64,
    unsent: Vec<(Peer, usize)>,
    /// It takes a pass over all links, and so is worked out only once it has been asked for.
    is_flushed: Option<bool>,
}

impl Mesh {
    /// Must come before the first [`Self::poll`], and after [`Self::set_uplink`].
    pub fn split(mut self) -> io::Result<(VoteLinks, DataLinks)> {
        self.tls = self.tls.clone().also_accepting(tls::FOR_VOTES);
        self.pairs = Some(Default::default());
        let votes = VoteLinks::new(&self)?;
        let data = DataLinks::new(self, votes.bridge.clone());
        Ok((votes, data))
    }
}
