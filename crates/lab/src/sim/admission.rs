//! The shell around a node's admission: it runs the checks, and looks up the blocks of repeats.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_api::{ApiError, ErrorCode, Progress};
use keyturn_chain::{Genesis, Height, Transfer, TransferId};
use keyturn_ledger::Bundle;
use keyturn_protocol::Input;
use keyturn_protocol::admission::{Admission, Census, Client, Member, Output, RequestId};
use keyturn_protocol::executor::{Committed, Shared};
use keyturn_storage::{ChainReader, MemoryChain, Proofs};

/// These are as in the node.
const CHECKED_AT_ONCE: usize = 512;
const CACHED_BLOCKS: usize = 16;

/// `T` names a request to its client.
pub struct AdmissionShell<T> {
    pub admission: Admission,
    ledger: Shared,
    chain: MemoryChain,
    window_blocks: u64,
    requests: BTreeMap<RequestId, T>,
    blocks: BTreeMap<Height, Arc<Committed>>,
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
        let (requests, blocks) = Default::default();
        Self { admission, ledger, chain, window_blocks, requests, blocks }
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
        let census = self.ledger.read().as_ref().map(|applied| Census::of(&applied.state));
        self.admission.commit(now, &block, census);
        self.blocks.insert(block.header.height, block);
        if self.blocks.len() > CACHED_BLOCKS {
            self.blocks.pop_first();
        }
    }

    /// Judges the oldest transfers that need it, and says whether there were any.
    pub fn check_some(&mut self, now: Duration) -> bool {
        let Some(check) = self.admission.take_check(CHECKED_AT_ONCE) else { return false };
        let admitting = self.ledger.read().as_ref().map(|it| it.state.admit_many(&check.transfers));
        let verdicts = admitting.map(|admitting| admitting.verify_members(&check.transfers));
        let unloaded = || ErrorCode::CatchingUp.because("the node has no state");
        self.admission.checked(now, check, verdicts.ok_or_else(unloaded));
        true
    }

    pub fn take_outcomes(&mut self) -> Vec<Outcome<T>> {
        let mut outcomes = Vec::new();
        loop {
            let (outputs, mut repeats) = (self.admission.take_outputs(), BTreeMap::new());
            if outputs.is_empty() {
                return outcomes;
            }
            let mut repeat = |member, height, position| {
                repeats.entry(height).or_insert_with(Vec::new).push((member, position));
            };
            for output in outputs {
                match output {
                    Output::Reply(request, reply) => {
                        let name = self.requests[&request].clone();
                        outcomes.push(Outcome::Reply(name, reply.with_paths()));
                    }
                    Output::Finished(request) => {
                        outcomes.extend(self.requests.remove(&request).map(Outcome::Finished));
                    }
                    Output::Offer { transfers, again } => {
                        let bundle = Bundle { controls: Vec::new(), transfers };
                        outcomes.push(Outcome::Offer(Input::Offer { bundle, again }));
                    }
                    Output::Repeat(member, place) => repeat(member, place.height, place.position),
                    Output::Expired(member, id, expired) => match self.find(id) {
                        Ok(Some((height, position))) => repeat(member, height, position),
                        Ok(None) => self.admission.refuse(vec![(member, expired)]),
                        Err(error) => self.admission.refuse(vec![(member, error)]),
                    },
                }
            }
            repeats.into_iter().for_each(|(height, repeats)| self.repeat(height, repeats));
        }
    }

    fn repeat(&mut self, height: Height, repeats: Vec<(Member, u32)>) {
        match self.block(height) {
            Ok(block) => self.admission.repeat(&block, repeats),
            Err(error) => {
                let refused = repeats.into_iter().map(|(member, _)| (member, error.clone()));
                self.admission.refuse(refused.collect());
            }
        }
    }

    fn block(&self, height: Height) -> Result<Arc<Committed>, ApiError> {
        let stored = || {
            let (header, body) = (self.chain.header(height).ok()??, self.chain.body(height).ok()??);
            let (contents, levels) = body.contents_and_paths();
            let (body, levels) = (body.into(), levels.into());
            Some(Arc::new(Committed { header, body, contents, levels, certificate: None }))
        };
        let block = self.blocks.get(&height).cloned().or_else(stored);
        block.ok_or_else(|| ErrorCode::Pruned.because("the node lacks that block"))
    }

    /// The height and position of the transfer `id`, if it has an outcome.
    fn find(&self, id: TransferId) -> Result<Option<(Height, u32)>, ApiError> {
        let last = id.last_valid();
        for height in (id.first_valid(self.window_blocks).0.max(1)..=last.0).map(Height) {
            let block = self.block(height)?;
            if let Some(at) = block.body.transfers.iter().position(|(it, _)| it.order.id() == id) {
                return Ok(Some((height, at as u32)));
            }
        }
        Ok(None)
    }
}
