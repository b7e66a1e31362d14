//! The way into the thread that runs the replica.

use std::mem;
use std::sync::Arc;

use keyturn_chain::{Committee, Height};
use keyturn_mesh::Encoded;
use keyturn_protocol::wiring::LinkNotice;
use keyturn_protocol::{Input, To};
use mio::Waker;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Debug)]
pub enum Command {
    Input(Input),
    Send(To, Encoded),
    Links(LinkNotice),
    /// The store has the handovers to these next committees.
    Committees(Vec<Committee>),
    /// The executor has taken all that a start takes from the disk and, for that, from peers.
    Loaded,
    /// A read waits for the barrier, which sends it the height that the ledger must have.
    Read(oneshot::Sender<Height>),
    /// Say goodbye and end.
    Stop,
    /// Another thread cannot go on.
    Fail(anyhow::Error),
}

/// It needs no bound of its own: all that comes here answers work that is bounded.
#[derive(Clone)]
pub struct Inbox {
    commands: Arc<Mutex<Vec<Command>>>,
    waker: Arc<Waker>,
}

impl Inbox {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { commands: Arc::default(), waker }
    }

    pub fn push(&self, command: Command) {
        self.extend([command]);
    }

    /// Only the first commands since the last [`Self::take`] cost a wake-up.
    pub fn extend(&self, commands: impl IntoIterator<Item = Command>) {
        let mut queue = self.commands.lock();
        let was_empty = queue.is_empty();
        queue.extend(commands);
        let must_wake = was_empty && !queue.is_empty();
        drop(queue);
        if must_wake {
            self.waker.wake().expect("the poll outlives its waker's users");
        }
    }

    pub fn take(&self) -> Vec<Command> {
        mem::take(&mut self.commands.lock())
    }
}
