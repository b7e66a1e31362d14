//! Signs a run's transfers shortly before they are due, off the path that is timed.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use keyturn_chain::{AccountId, AccountKind, Details, Height, Order, Payment, Reference, Transfer};
use keyturn_client::Light;
use keyturn_crypto::{Hash, Signer, Suite};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::mpsc;

use super::plan::{Planned, Rows};
use crate::period::now_ms;
use crate::test_accounts::TestAccounts;

/// Deriving a key costs as much as a signature, so the busiest accounts' keys are kept. A lattice
/// key takes far more room than an Ed25519 one.
const CACHED_CLASSICAL_ACCOUNTS: u64 = 1 << 20;
const CACHED_OTHER_ACCOUNTS: u64 = 1 << 17;
const CACHED_IDS: u64 = 1 << 22;
/// Rows that are due within this time of each other are signed together.
const CHUNK_TIME: Duration = Duration::from_millis(50);
const CHUNK_ROWS: usize = 8192;
/// A smaller share of a chunk is not worth waking a thread for.
const SIGNATURES_PER_THREAD: usize = 16;
const MAX_LEAD: Duration = Duration::from_secs(1);

pub(super) type Chunk = Vec<Signed>;

/// A transfer, and the row of each of its payments.
pub(super) struct Signed {
    pub rows: Vec<Planned>,
    pub transfer: Transfer,
}

struct Holder {
    index: u64,
    id: AccountId,
    signer: Signer,
}

pub(super) struct Signing {
    accounts: TestAccounts,
    suite: Suite,
    kind: AccountKind,
    bulk: u64,
    light: Light,
    cache: Vec<Mutex<Option<Arc<Holder>>>>,
    /// An id takes as long to derive as a signature, and far less room than keys.
    ids: Vec<OnceLock<AccountId>>,
}

impl Signing {
    pub fn new(
        accounts: TestAccounts,
        (suite, kind): (Suite, AccountKind),
        bulk: usize,
        light: Light,
    ) -> Self {
        let cached = match suite {
            Suite::CLASSICAL => CACHED_CLASSICAL_ACCOUNTS,
            _ => CACHED_OTHER_ACCOUNTS,
        };
        let cache = (0..accounts.count.min(cached)).map(|_| Mutex::default()).collect();
        let ids = (0..accounts.count.min(CACHED_IDS)).map(|_| OnceLock::new()).collect();
        Self { accounts, suite, kind, bulk: bulk as u64, light, cache, ids }
    }

    /// Derives now what it would keep anyway. Otherwise that takes half of a fast run's time in its
    /// first minute.
    pub fn derive_ahead(&self) {
        (0..self.cache.len() as u64).into_par_iter().for_each(|index| drop(self.holder(index)));
    }

    /// How long before its due time a transfer is signed: a small part of its life.
    pub fn lead(&self) -> Duration {
        MAX_LEAD
            .min(self.light.block_time().mul_f64(self.light.genesis().window_blocks as f64 / 10.0))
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
            let planned: Vec<_> = std::iter::from_fn(|| rows.next_if(is_near))
                .take(CHUNK_ROWS.next_multiple_of(self.bulk as usize))
                .collect();
            let wait = (start + first).saturating_duration_since(Instant::now() + self.lead());
            std::thread::sleep(wait);
            let last_valid = self.light.last_valid(self.light.height());
            let bulks: Vec<_> =
                planned.chunk_by(|a, b| a.row / self.bulk == b.row / self.bulk).collect();
            let sign = |rows| self.sign(&network, rows, last_valid);
            let mut chunk: Chunk =
                bulks.into_par_iter().with_min_len(SIGNATURES_PER_THREAD).map(sign).collect();
            for Signed { rows, transfer } in &mut chunk {
                if let Some(original) = rows[0].original {
                    *transfer = shared.entry(original).or_insert_with(|| transfer.clone()).clone();
                }
            }
            if chunks.blocking_send(chunk).is_err() {
                return;
            }
        }
    }

    fn sign(&self, network: &Hash, rows: &[Planned], last_valid: Height) -> Signed {
        // Each row is signed once, so its creation time can come from the clock.
        let created = (self.kind == AccountKind::Dated).then(now_ms);
        // A reference never comes from the seed, so that runs with one seed do not collide.
        let payment = |Planned { payment, .. }: &Planned| Payment {
            details: Details { created, ..Details::NONE },
            ..Payment::new(Reference(rand::random()), self.id(payment.to), payment.amount)
        };
        let (sender, payments) = (self.holder(rows[0].payment.from), rows.iter().map(payment));
        let order = Order::bulk(sender.id, last_valid, &payments.collect::<Vec<_>>());
        let transfer = order.expect("there is a row").sign(network, &sender.signer);
        Signed { rows: rows.to_vec(), transfer }
    }

    pub fn id(&self, index: u64) -> AccountId {
        // Not through the cache, where a rare receiver would displace a frequent sender.
        let derive = || self.id_of(&self.accounts.signer_of_suite(index, self.suite));
        self.ids.get(index as usize).map_or_else(derive, |id| *id.get_or_init(derive))
    }

    fn id_of(&self, signer: &Signer) -> AccountId {
        AccountId::of_kind(self.kind, &signer.keys().into())
    }

    fn holder(&self, index: u64) -> Arc<Holder> {
        let slot = &self.cache[index as usize % self.cache.len()];
        let cached = slot.lock().clone().filter(|holder| holder.index == index);
        cached.unwrap_or_else(|| {
            let signer = self.accounts.signer_of_suite(index, self.suite);
            let holder = Arc::new(Holder { index, id: self.id_of(&signer), signer });
            self.ids.get(index as usize).inspect(|id| _ = id.set(holder.id));
            slot.lock().insert(holder).clone()
        })
    }
}
