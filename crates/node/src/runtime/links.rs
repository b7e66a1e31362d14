//! The data thread, which has all of the mesh but the vote connections.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use keyturn_mesh::{Counters, DataLinks, News};
use keyturn_protocol::wiring::{self, Mail};
use keyturn_protocol::{Message, executor};

use super::post::Post;

/// Takes sync's messages to the executor and the server, past the replica.
pub struct SyncMail {
    pub post: Post,
    pub counters: Arc<Counters>,
}

impl SyncMail {
    /// Hands back what is for the replica.
    fn take(&self, news: News) -> Option<News> {
        match news {
            News::Arriving(peer) => {
                self.post.offer_executor(executor::Input::Arriving(peer), 0);
            }
            News::Message(peer, message @ (Message::Request(_) | Message::Response(_)), bytes) => {
                wiring::route_message(peer, message, |mail| match mail {
                    Mail::Executor(input) => {
                        let is_taken = self.post.offer_executor(input, bytes);
                        self.counters.dropped_messages.fetch_add((!is_taken).into(), Relaxed);
                    }
                    mail => self.post.batch(|post| post(mail)),
                });
            }
            News::Unlinked(peer) => {
                self.post.forget_requests(peer);
                return Some(news);
            }
            news => return Some(news),
        }
        None
    }
}

pub fn run_data(mut links: DataLinks, sync: &SyncMail) -> Result<()> {
    loop {
        links.turn(Duration::MAX, |news| sync.take(news))?;
    }
}
