//! The shell around a node's admission: it runs the checks, and looks up the blocks of repeats.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_api::{ApiError, ErrorCode, Progress};
use keyturn_chain::{Genesis, Height, Order, Transfer};
use keyturn_mempool::admission::{Admission, Client, Lookups, RequestId, Unproved};
use keyturn_protocol::Input;
use keyturn_protocol::executor::{Committed, Shared};
use keyturn_protocol::wiring::admission::{self as wiring, CHECKED_AT_ONCE, Dispatch};
use keyturn_storage::{ChainReader, MemoryChain, Proofs};

/// As in the node.
const CACHED_BLOCKS: usize = 16;

/// `T` names a request to its client.
pub struct AdmissionShell<T> {
    pub admission: Admission,
    ledger: Shared,
    chain: MemoryChain,
    window_blocks: u64,
    requests: BTreeMap<RequestId, T>,
    blocks: BTreeMap<Height, Arc<Committed>>,
    /// They wait while the ledger's block is not synced, as the node's reads of that block do.
    lookups: Vec<Lookups>,
}

pub enum Outcome<T> {
    Reply(T, Progress),
    Finished(T),
    Offer(Input),
}

pub fn client() -> Client {
    Client::at([192, 0, 2, 1].into())
}

impl<T: Clone> AdmissionShell<T> {
    pub fn new(genesis: &Genesis, ledger: Shared, chain: MemoryChain) -> Self {
        let (admission, window_blocks) = (Admission::new(genesis), genesis.window_blocks);
        let (requests, blocks, lookups) = Default::default();
        Self { admission, ledger, chain, window_blocks, requests, blocks, lookups }
    }

    /// The results count the payments of `transfers`, in order.
    pub fn submit(&mut self, now: Duration, name: T, transfers: Vec<Transfer>) {
        let indexed = transfers.into_iter().scan(0, |next, transfer| {
            let index = *next;
            *next += transfer.order.member_count() as u32;
            Some((index, transfer))
        });
        let request = self.admission.submit(now, client(), indexed.collect());
        self.requests.insert(request, name);
    }

    pub fn commit(&mut self, now: Duration, block: Arc<Committed>) {
        self.admission.commit(now, &block, wiring::census(&self.ledger));
        self.blocks.insert(block.header.height, block);
        if self.blocks.len() > CACHED_BLOCKS {
            self.blocks.pop_first();
        }
    }

    /// Judges the oldest transfers that need it, and says whether there were any.
    pub fn check_some(&mut self, now: Duration) -> bool {
        let Some(check) = self.admission.take_check(CHECKED_AT_ONCE) else { return false };
        let verdicts = wiring::judge((&self.ledger, &*self.chain.log()), &check, 1);
        self.admission.checked(now, check, verdicts);
        true
    }

    pub fn take_outcomes(&mut self) -> Vec<Outcome<T>> {
        let mut outcomes = Vec::new();
        loop {
            let mut doubted = Vec::new();
            let lookups = wiring::route(&mut self.admission, |dispatch| {
                outcomes.extend(match dispatch {
                    Dispatch::Reply(request, reply) => {
                        Some(Outcome::Reply(self.requests[&request].clone(), reply.with_paths()))
                    }
                    Dispatch::Finished(it) => self.requests.remove(&it).map(Outcome::Finished),
                    Dispatch::Replica(input) => Some(Outcome::Offer(input)),
                    Dispatch::Confirm(tickets) => {
                        doubted.extend(tickets);
                        None
                    }
                });
            });
            // The simulator has no barrier for reads, so a node takes its own ledger for current.
            self.admission.confirmed(doubted, Ok(()));
            self.lookups.extend(Some(lookups).filter(|it| !it.is_empty()));
            let is_stored = || {
                let tip = wiring::look_at(&self.ledger, |applied| applied.height);
                tip.map_or(true, |tip| self.chain.is_synced(tip))
            };
            let Some(lookups) = self.lookups.pop_if(|_| is_stored()) else { return outcomes };
            let places = lookups.payments().map(|(_, order)| self.find(order)).collect();
            for repeats in lookups.found(&mut self.admission, places) {
                let block = self.block(repeats.height);
                for unproved in repeats.answer(&mut self.admission, block) {
                    let (log, Unproved { sender, references, .. }) = (self.chain.log(), &unproved);
                    let proofs = wiring::prove_uses((&self.ledger, &*log), sender, references);
                    unproved.answer(&mut self.admission, proofs);
                }
            }
        }
    }

    fn block(&self, height: Height) -> Result<Arc<Committed>, ApiError> {
        let stored = || {
            let (header, body) = (self.chain.header(height).ok()??, self.chain.body(height).ok()??);
            Some(Arc::new(Committed::of(header, body)))
        };
        let block = self.blocks.get(&height).cloned().or_else(stored);
        block.ok_or_else(|| ErrorCode::Pruned.because("the node lacks that block"))
    }

    /// As in the node: the place of this order, or else of an attempt that settled its payment, or else,
    /// if no block is missing, of one that was rejected.
    fn find(&self, order: &Order) -> Result<(Height, u32), ApiError> {
        let tip = wiring::look_at(&self.ledger, |applied| applied.height)?;
        let (id, mut settled, mut missing, mut rejected) = (order.id(), None, None, None);
        let is_dated = order.details.created.is_some();
        let floor = wiring::look_at(&self.ledger, |at| {
            Some(at.state.account(&order.sender)?.standing.floor()?.at(at.height.next()))
        })?;
        if floor < order.details.created {
            return Err(ErrorCode::NotFound.because("the ledger would know of its outcome"));
        }
        let first = if is_dated { Height::GENESIS } else { id.first_valid(self.window_blocks) };
        for height in (first.0.max(1)..=tip.0).map(Height) {
            let Ok(block) = self.block(height).map_err(|it| missing = Some(Err(it))) else {
                continue;
            };
            let mut listed = (0..).zip(&block.body.transfers);
            match listed.find(|(_, (it, _))| order.is_same_payment(&it.order)) {
                Some((at, (it, _))) if is_dated || it.order.id() == id => return Ok((height, at)),
                Some((at, (_, keyturn_chain::Outcome::Settled))) => {
                    settled = settled.or(Some(Ok((height, at))))
                }
                Some((at, _)) => rejected = rejected.or(Some(Ok((height, at)))),
                None => {}
            }
        }
        let absent = || Err(ErrorCode::NotFound.because("no such transfer"));
        settled.or(missing).or(rejected.filter(|_| order.last_valid <= tip)).unwrap_or_else(absent)
    }
}
