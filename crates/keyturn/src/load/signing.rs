//! Signs a run's transfers shortly before they are due, off the path that is timed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_chain::{AccountId, Action, Height, Order, Reference, Transfer};
use keyturn_client::Light;
use keyturn_crypto::{Hash, Signer, Suite};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::mpsc;

use super::plan::{Payment, Planned, Rows};
use crate::test_accounts::TestAccounts;

/// Under a Zipf law, this many cached accounts cover most draws from ten million.
const CACHED_ACCOUNTS: u64 = 1 << 17;
/// Rows that are due within this time of each other are signed together.
const CHUNK_TIME: Duration = Duration::from_millis(50);
const CHUNK_ROWS: usize = 8192;
/// A smaller share of a chunk is not worth waking a thread for.
const ROWS_PER_THREAD: usize = 16;
const MAX_LEAD: Duration = Duration::from_secs(1);

pub(super) type Chunk = Vec<(Planned, Transfer)>;

struct Holder {
    index: u64,
    id: AccountId,
    signer: Signer,
}

pub(super) struct Signing {
    accounts: TestAccounts,
    suite: Suite,
    light: Light,
    cache: Vec<Mutex<Option<Arc<Holder>>>>,
}

impl Signing {
    pub fn new(accounts: TestAccounts, suite: Suite, light: Light) -> Self {
        let cache = (0..accounts.count.min(CACHED_ACCOUNTS)).map(|_| Mutex::default()).collect();
        Self { accounts, suite, light, cache }
    }

    /// How long before its due time a transfer is signed: a small part of its life.
    pub fn lead(&self) -> Duration {
        let genesis = self.light.genesis();
        MAX_LEAD
            .min(Duration::from_millis(genesis.window_blocks * u64::from(genesis.block_ms) / 10))
    }

    /// Signs `rows` for a run that begins at `start`, until they end or nobody takes them.
    pub fn run(self, rows: Rows, start: Instant, chunks: mpsc::Sender<Chunk>) {
        let (mut rows, network) = (rows.peekable(), self.light.network());
        let mut shared = HashMap::new();
        while let Some(first) = rows.peek().map(|row| row.due) {
            // When signing is behind, larger chunks keep every thread at work.
            let horizon =
                (Instant::now() + self.lead()).saturating_duration_since(start).max(first);
            let is_near = |row: &Planned| row.due < horizon + CHUNK_TIME;
            let planned: Vec<_> =
                std::iter::from_fn(|| rows.next_if(is_near)).take(CHUNK_ROWS).collect();
            let wait = (start + first).saturating_duration_since(Instant::now() + self.lead());
            std::thread::sleep(wait);
            let last_valid = self.light.last_valid(self.light.height());
            let sign = |row: Planned| (row, self.sign(&network, row.payment, last_valid));
            let mut chunk: Chunk =
                planned.into_par_iter().with_min_len(ROWS_PER_THREAD).map(sign).collect();
            for (row, transfer) in &mut chunk {
                if let Some(original) = row.original {
                    *transfer = shared.entry(original).or_insert_with(|| transfer.clone()).clone();
                }
            }
            if chunks.blocking_send(chunk).is_err() {
                return;
            }
        }
    }

    fn sign(
        &self,
        network: &Hash,
        Payment { from, to, amount }: Payment,
        last_valid: Height,
    ) -> Transfer {
        let (sender, action) =
            (self.holder(from), Action::Pay { receiver: self.holder(to).id, amount });
        // The reference never comes from the seed, so that runs with one seed do not collide.
        let order =
            Order { sender: sender.id, reference: Reference(rand::random()), last_valid, action };
        order.sign(network, &sender.signer)
    }

    fn holder(&self, index: u64) -> Arc<Holder> {
        let slot = &self.cache[(index % CACHED_ACCOUNTS) as usize];
        let cached = slot.lock().clone().filter(|holder| holder.index == index);
        cached.unwrap_or_else(|| {
            let signer = self.accounts.signer_of_suite(index, self.suite);
            let holder = Arc::new(Holder { index, id: AccountId::of(&signer.keys()), signer });
            slot.lock().insert(holder).clone()
        })
    }
}
