//! The search for a payment's receipt among the uses of its reference.
//!
//! Anybody can start one with no signature, and a reference can have any number of uses. So each
//! request has an [`Allowance`] (journal/bugs/search-for-a-payment.md).

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use keyturn_api::{ApiError, ErrorCode, FactProofs, LogProofs};
use keyturn_archive::index::Key;
use keyturn_chain::{AccountId, Body, Fact, Height, Order, Outcome, Reference};
use keyturn_protocol::wiring::admission::{prove_facts, prove_uses};
use keyturn_storage::{ChainReader, Proofs};
use keyturn_store::ChainStore;

use super::newest::bytes_in_memory;
use super::{Effort, Reader, Sought};

/// What the searches of one request may read of bodies that do not end them.
const VAIN_BYTES: usize = 64 << 20;
/// A smaller body counts as this much, since it may cost a round trip to the archive.
const LEAST_BODY_BYTES: usize = 2 << 20;
const KNOWN_BYTES: usize = 16 << 20;
/// What a known use takes beside its order's encoding.
const USE_BYTES: usize = 256;

/// The bytes that one request has spent of [`VAIN_BYTES`]. Its clones share them.
#[derive(Clone, Default)]
pub struct Allowance(Arc<AtomicUsize>);

/// What a block lists under a reference, with its position.
type Use = Option<(u32, Order, Outcome)>;

/// What searches have read, so that a resend gets further than the request that gave up.
#[derive(Default)]
pub struct KnownUses {
    uses: HashMap<(Height, AccountId, Reference), Use>,
    bytes: usize,
    /// The payments of a bulk need the same body, one after another.
    last_body: Option<(Height, Arc<Body>)>,
}

impl KnownUses {
    fn insert(&mut self, key: (Height, AccountId, Reference), listed: Use) {
        if self.bytes > KNOWN_BYTES {
            *self = Self::default();
        }
        self.bytes +=
            USE_BYTES + borsh::object_length(&listed).expect("counting takes every write");
        self.uses.insert(key, listed);
    }
}

struct Seeker {
    reader: Reader,
    order: Order,
    allowance: Allowance,
    /// The first rejected attempt that the search came past.
    rejected: OnceLock<(Height, u32)>,
}

/// Why a search ends at a block.
enum End {
    Decided { position: u32 },
    AllowanceSpent,
}

impl Seeker {
    fn visit(
        &self,
        height: Height,
        read: impl FnOnce() -> io::Result<Option<Body>>,
    ) -> io::Result<Option<(Height, End)>> {
        let (known, Order { sender, reference, .. }) = (&self.reader.shared.uses, &self.order);
        let key = (height, *sender, *reference);
        let (listed, last_body) = {
            let known = known.lock();
            (known.uses.get(&key).cloned(), known.last_body.clone().filter(|it| it.0 == height))
        };
        let learn = |body: Arc<Body>| {
            let mut all = (0..).zip(&body.transfers);
            let listed = all
                .find(|(_, (it, _))| (&it.order.sender, &it.order.reference) == (sender, reference))
                .map(|(position, (it, outcome))| (position, it.order.clone(), *outcome));
            let mut known = known.lock();
            known.insert(key, listed.clone());
            known.last_body = Some((height, body));
            listed
        };
        let (listed, cost) = match (listed, last_body) {
            (Some(listed), _) => (listed, 0),
            (None, Some((_, body))) => (learn(body), 0),
            _ if self.allowance.0.load(Relaxed) >= VAIN_BYTES => {
                return Ok(Some((height, End::AllowanceSpent)));
            }
            _ => {
                let Some(body) = read()? else { return Ok(None) };
                let listed = borsh::object_length(&body.transfers)?;
                let cost = bytes_in_memory(&body, listed).max(LEAST_BODY_BYTES);
                (learn(body.into()), cost)
            }
        };
        match listed.filter(|(_, order, _)| self.order.is_same_payment(order)) {
            Some((position, order, outcome))
                if !Outcome::is_rejected(outcome) || order.details.created.is_some() =>
            {
                return Ok(Some((height, End::Decided { position })));
            }
            Some((position, ..)) => _ = self.rejected.set((height, position)),
            None => {}
        }
        self.allowance.0.fetch_add(cost, Relaxed);
        Ok(None)
    }
}

impl Reader {
    /// As [`prove_uses`].
    pub async fn prove_uses(
        &self,
        sender: AccountId,
        references: Vec<Reference>,
    ) -> Result<Option<LogProofs>, ApiError> {
        let ledger = self.shared.handle.ledger.clone();
        self.slowly(Effort(references.len()), move |store| {
            Ok(prove_uses((&ledger, &*store.references()), &sender, &references))
        })
        .await?
    }

    /// As [`prove_facts`].
    pub async fn prove_facts(&self, facts: Arc<[Fact]>) -> Result<Option<FactProofs>, ApiError> {
        let ledger = self.shared.handle.ledger.clone();
        self.slowly(Effort(facts.len()), move |store| {
            Ok(prove_facts((&ledger, &*store.references()), &facts))
        })
        .await?
    }

    /// `None` unless `sender` is dated.
    pub fn floor_of(&self, sender: &AccountId) -> Result<Option<u64>, ApiError> {
        self.ledger(|at| Some(at.state.account(sender)?.standing.floor()?.at(at.height.next())))
    }

    /// The height and position of `order`, or else of an attempt that settled its payment: one from
    /// while it was valid, or else a later one. Another attempt's rejection denies the payment, so it is
    /// the result only if the search has seen every block, and `order` has expired.
    ///
    /// A dated payment has only one outcome ever, so any attempt at it will do, however early. While it
    /// is above its sender's floor, the ledger has forgotten none, and there is nothing to search for.
    pub async fn find_payment(
        &self,
        order: &Order,
        allowance: Allowance,
    ) -> Result<(Height, u32), ApiError> {
        let (id, last) = (order.id(), order.last_valid);
        let first = match order.details.created {
            Some(created) if self.floor_of(&order.sender)? < Some(created) => {
                return Err(ErrorCode::NotFound.because("the ledger would know of its outcome"));
            }
            Some(_) => Height::GENESIS,
            None => id.first_valid(self.shared.handle.genesis.window_blocks),
        };
        let has_expired = last <= self.tip()?;
        let mut miss = match self.find_transfer(id).await {
            Err(miss) if matches!(miss.code, ErrorCode::NotFound | ErrorCode::Pruned) => miss,
            result => return result,
        };
        let (sender, reference, rejected) = (order.sender, order.reference, OnceLock::new());
        let seeker =
            Arc::new(Seeker { reader: self.clone(), order: order.clone(), allowance, rejected });
        for heights in [first..=last, last.next()..=self.tip()?] {
            let (on_disk, archived, searched) = (seeker.clone(), seeker.clone(), heights.clone());
            let end = self.search(
                heights,
                Sought::Any,
                move |store: &ChainStore| {
                    let visit = |height| on_disk.visit(height, || store.body(height));
                    store.visit_reference(&sender, &reference, searched, visit)
                },
                move |past, unseen| {
                    let visit = |height| archived.visit(height, || past.body(height).map(Some));
                    past.find(Key::reference(&sender, &reference), Sought::Any, unseen, visit)
                },
            );
            match end.await {
                Ok((height, End::Decided { position })) => return Ok((height, position)),
                Ok((_, End::AllowanceSpent)) => {
                    return Err(ErrorCode::Undecided.because(
                        "the search for a receipt has read all that one request may; send the same \
                        bytes again, and it goes on",
                    ));
                }
                Err(error) if error.code == ErrorCode::NotFound => {}
                Err(error) if error.code == ErrorCode::Pruned => miss = error,
                Err(error) => return Err(error),
            }
        }
        let is_final = has_expired && miss.code == ErrorCode::NotFound;
        seeker.rejected.get().copied().filter(|_| is_final).ok_or(miss)
    }
}
