//! The mesh, as the replica's thread has it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use keyturn_chain::ValidatorId;
use keyturn_mesh::{Counters, DataLinks, Mesh, News, Order, VoteLinks};
use keyturn_protocol::wiring::{self, Mail};
use keyturn_protocol::{Message, Peer, executor};
use mio::Waker;

use super::post::Post;

pub enum Links {
    /// Another thread has the rest of the mesh.
    Votes(Box<VoteLinks>),
    /// With `vote_links` off, all links are on this thread and have one connection each.
    All(Box<Mesh>),
}

impl Links {
    pub fn new(mesh: Mesh, has_vote_links: bool) -> io::Result<(Self, Option<DataLinks>)> {
        if !has_vote_links {
            return Ok((Self::All(mesh.into()), None));
        }
        mesh.split().map(|(votes, data)| (Self::Votes(votes.into()), Some(data)))
    }

    pub fn waker(&self) -> Arc<Waker> {
        match self {
            Self::Votes(votes) => votes.waker(),
            Self::All(mesh) => mesh.waker(),
        }
    }

    pub fn poll(
        &mut self,
        patience: Duration,
        sync: &SyncMail,
        news: &mut Vec<News>,
    ) -> io::Result<()> {
        match self {
            Self::Votes(votes) => votes.poll(patience, news),
            Self::All(mesh) => {
                mesh.poll(patience, news)?;
                *news = news.drain(..).filter_map(|news| sync.take(news)).collect();
                Ok(())
            }
        }
    }

    pub fn obey(&mut self, order: Order) {
        match self {
            Self::Votes(votes) => votes.obey(order),
            Self::All(mesh) => mesh.obey(order),
        }
    }

    pub fn flush(&mut self) {
        match self {
            Self::Votes(votes) => votes.flush(),
            Self::All(mesh) => mesh.flush(),
        }
    }

    pub fn is_flushed(&self) -> bool {
        match self {
            Self::Votes(votes) => votes.is_flushed(),
            Self::All(mesh) => mesh.is_flushed(),
        }
    }

    pub fn unsent(&mut self) -> Vec<(Peer, usize)> {
        match self {
            Self::Votes(votes) => votes.unsent(),
            Self::All(mesh) => mesh.unsent(),
        }
    }

    pub fn listed_validators(&self) -> &[ValidatorId] {
        match self {
            Self::Votes(votes) => votes.listed_validators(),
            Self::All(mesh) => mesh.listed_validators(),
        }
    }
}

/// Takes sync's messages to the executor and the server, past the replica.
#[derive(Clone)]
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

/// The data thread.
pub fn run_data(mut links: DataLinks, sync: &SyncMail) -> Result<()> {
    loop {
        links.turn(Duration::MAX, |news| sync.take(news))?;
    }
}
