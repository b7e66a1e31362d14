//! The accounts that clients follow, and what each new block does to them.
//!
//! One pass over a block serves all followers, and wakes only those whose account it has touched.

use std::collections::HashMap;
use std::sync::Arc;

use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{AccountId, Anchor, Entry, Height, StatementPage};
use keyturn_protocol::executor::Committed;
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};

/// The table of accounts is locked for no more look-ups than this at a time.
const LOOKED_UP_AT_ONCE: usize = 1024;

/// The page of the newest block that touched an account, without its `hash_before`. It is `None` at
/// first, and after blocks that went unseen.
pub type News = Option<Arc<StatementPage>>;

#[derive(Default)]
pub struct Followed(Mutex<HashMap<AccountId, watch::Sender<News>>>);

/// One client's interest in an account, until this is dropped.
pub struct Interest {
    all: Arc<Followed>,
    account: AccountId,
    /// Only `drop` takes it.
    news: Option<watch::Receiver<News>>,
}

impl Interest {
    pub fn news(&mut self) -> &mut watch::Receiver<News> {
        self.news.as_mut().expect("it is not dropped")
    }
}

impl Drop for Interest {
    fn drop(&mut self) {
        self.news = None;
        let mut all = self.all.0.lock();
        if all.get(&self.account).is_some_and(watch::Sender::is_closed) {
            all.remove(&self.account);
        }
    }
}

impl Followed {
    pub fn follow(self: &Arc<Self>, account: AccountId) -> Interest {
        let news = Some(self.0.lock().entry(account).or_default().subscribe());
        Interest { all: self.clone(), account, news }
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// Tells of each of `blocks` on the calling thread, until the node stops.
    pub fn run(&self, mut blocks: broadcast::Receiver<Arc<Committed>>) {
        let mut last = Height::GENESIS;
        loop {
            let block = match blocks.blocking_recv() {
                Ok(block) => block,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            if std::mem::replace(&mut last, block.header.height).next() != last {
                self.0.lock().values().for_each(|account| drop(account.send_replace(None)));
            }
            self.tell(&block);
        }
    }

    fn tell(&self, Committed { header, body, contents, .. }: &Committed) {
        let mut touched = HashMap::new();
        for (first, some) in
            (0..).step_by(LOOKED_UP_AT_ONCE).zip(body.postings.chunks(LOOKED_UP_AT_ONCE))
        {
            let followed = self.0.lock();
            touched.extend((first..).zip(some).filter_map(|(position, posting)| {
                let followers = followed.get(&posting.account)?.clone();
                Some((posting.account, (position, followers, Vec::new())))
            }));
        }
        if touched.is_empty() {
            return;
        }
        for (position, (transfer, outcome)) in (0..).zip(&body.transfers) {
            let order = &transfer.order;
            if order.accounts().any(|it| touched.contains_key(&it)) {
                let each =
                    Entry::of_transfer(header.height, position, (order.id(), order), *outcome);
                for (account, entry) in each {
                    touched.entry(account).and_modify(|(.., entries)| entries.push(entry));
                }
            }
        }
        let tree = Levels::new(merkle::leaves(&body.postings));
        for (position, followers, mut entries) in touched.into_values() {
            let (posting, path) = (body.postings[position], tree.path(position));
            Entry::set_balances(&mut entries, posting.balance);
            let anchor =
                Anchor::Posting { posting, position: position as u32, path, contents: *contents };
            let (hash_before, header) = (Default::default(), header.clone());
            followers
                .send_replace(Some(StatementPage { hash_before, entries, anchor, header }.into()));
        }
    }
}
