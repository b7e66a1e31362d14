//! How long a search of the statement may hold up the inbox. Messages are listed in their order, so a credit
//! transfer waits for each search before it, and has only seconds to be accepted.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keyturn_chain::{Outcome, Role};
use keyturn_client::Error;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::{Block, Post, commitment};

/// What all searches of one page get in all, if a credit transfer waits.
const WHILE_ONE_WAITS: Duration = Duration::from_secs(1);
/// Otherwise those that run together get so many rounds. A round lasts until a node has answered, so a node's
/// silence uses up only one.
const ROUND: Duration = Duration::from_millis(100);
const MOST_ROUNDS: u32 = 80;

/// That of the searches that run together.
pub(super) struct Patience<'a> {
    post: &'a Post,
    /// The page's blocks, and when its listing began.
    blocks: &'a [Arc<Block>],
    began: Instant,
    rounds: AtomicU32,
    end: OnceCell<()>,
}

impl<'a> Patience<'a> {
    pub fn new(post: &'a Post, blocks: &'a [Arc<Block>], began: Instant) -> Self {
        Self { post, blocks, began, rounds: AtomicU32::new(0), end: OnceCell::new() }
    }

    /// `None` if `search` has run out of time. It fails if no node answers.
    pub async fn allow<T>(&self, search: impl Future<Output = T>) -> Result<Option<T>, Error> {
        tokio::select! {
            biased;
            found = search => Ok(Some(found)),
            end = self.end.get_or_try_init(|| self.run_out()) => end.map(|()| None),
        }
    }

    async fn run_out(&self) -> Result<(), Error> {
        loop {
            Box::pin(self.post.light.tip()).await?;
            let is_hurried = self.began.elapsed() > WHILE_ONE_WAITS && self.is_any_transfer_open();
            if is_hurried || self.rounds.fetch_add(1, Relaxed) >= MOST_ROUNDS {
                return Ok(());
            }
            sleep(ROUND).await;
        }
    }

    /// Whether the page, or what the feed has beyond it, has a credit transfer and not its end.
    fn is_any_transfer_open(&self) -> bool {
        let later = self.blocks.last().and_then(|last| {
            self.post.feed.peek(|it| Some(Vec::from_iter(it.above(last.before.next).cloned())))
        });
        let mut open = HashSet::new();
        for entry in self.blocks.iter().chain(later.iter().flatten()).flat_map(|it| &*it.entries) {
            let name = (entry.counterparty, entry.reference);
            match (entry.role, entry.outcome, commitment(entry)) {
                (Role::Creditor, Outcome::Held, Some(_)) => _ = open.insert(name),
                (Role::Creditor | Role::Receiver, ..) => _ = open.remove(&name),
                _ => {}
            }
        }
        !open.is_empty()
    }
}
