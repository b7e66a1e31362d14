//! The data thread's side.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use keyturn_protocol::wiring;

use super::Bridge;
use crate::limits::{MESSAGE_BYTES_A_TURN, MESSAGE_COST_BYTES, TICK};
use crate::{Mesh, News};

pub struct DataLinks {
    pub(crate) mesh: Mesh,
    bridge: Arc<Bridge>,
    obeyed: u64,
    news: Vec<News>,
}

impl DataLinks {
    pub(super) fn new(mesh: Mesh, bridge: Arc<Bridge>) -> Self {
        Self { mesh, bridge, obeyed: 0, news: Vec::new() }
    }

    /// Carries out the orders that wait, and gives each socket one turn, after waiting at most `patience`
    /// for that. The vote thread gets all the news that `keep` hands back.
    pub fn turn(
        &mut self,
        patience: Duration,
        keep: impl FnMut(News) -> Option<News>,
    ) -> io::Result<()> {
        let orders = mem::take(&mut *self.bridge.orders.lock());
        self.obeyed += orders.len() as u64;
        orders.into_iter().for_each(|order| self.mesh.obey(order));
        self.mesh.flush();
        if !self.publish(patience) {
            return Ok(());
        }
        self.mesh.wait(patience, &mut self.news)?;
        let (news, mut bytes) = (Vec::from_iter(self.news.drain(..).filter_map(keep)), 0);
        for news in &news {
            bytes += MESSAGE_COST_BYTES;
            if let News::Message(peer, message, length) = news {
                bytes += length;
                wiring::heard_of(*peer, message).for_each(|it| self.mesh.hear_of(it));
            }
        }
        if !news.is_empty() {
            let mut tidings = self.bridge.tidings.lock();
            let must_wake = tidings.news.is_empty();
            tidings.news.extend(news);
            tidings.bytes += bytes;
            drop(tidings);
            if must_wake {
                self.bridge.vote_waker.wake()?;
            }
        }
        Ok(())
    }

    /// Leaves word of the links' queues. Returns whether the vote thread has room for more news, since
    /// peers could otherwise fill the memory while it is busy.
    fn publish(&mut self, patience: Duration) -> bool {
        let unsent = self.mesh.unsent();
        let mut tidings = self.bridge.tidings.lock();
        (tidings.obeyed, tidings.unsent) = (self.obeyed, unsent);
        tidings.is_flushed = tidings.is_flushed.map(|_| self.mesh.is_flushed());
        let is_full = |it: &mut super::Tidings| it.bytes >= 2 * MESSAGE_BYTES_A_TURN;
        let was_full = is_full(&mut tidings);
        self.bridge.taken.wait_while_for(&mut tidings, is_full, patience.min(TICK));
        !was_full
    }
}
