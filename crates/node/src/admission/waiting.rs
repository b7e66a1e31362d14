//! The transfers that clients wait for. This decides; it reads no clock, ledger or disk.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use keyturn_api::{ApiError, ErrorCode, Inclusion, Progress, Receipts};
use keyturn_chain::{AccountId, Action, Height, Outcome, Reference, Transfer};
use keyturn_protocol::REOFFER_BLOCKS;
use keyturn_protocol::executor::Committed;

use super::shares::Client;
use super::window::Window;

/// A resend is compared with only this many attempts, so that a flood of variants stays cheap.
const COMPARED_ATTEMPTS: usize = 8;

/// One call of a client. Its answer ends when the last of its waiters is gone.
pub struct Request {
    pub client: Client,
    pub deadline: Instant,
    pub reply: Box<dyn Fn(Progress) + Send + Sync>,
}

/// Names one check of one attempt. A verdict on an older ticket is void.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ticket {
    key: Key,
    number: u64,
}

type Key = (AccountId, Reference);

struct Waiter {
    request: Arc<Request>,
    request_number: u64,
    index: u32,
}

/// One signed transfer, and all who sent exactly those bytes. Attempts that share a reference are
/// judged apart, so a forged one harms no other.
struct Attempt {
    ticket: u64,
    transfer: Transfer,
    bytes: usize,
    /// The last committed height when it was last offered. `None` until it is admitted.
    offered_at: Option<Height>,
    waiters: Vec<Waiter>,
}

pub struct Waiting {
    pub window: Window,
    attempts: HashMap<Key, Vec<Attempt>>,
    unchecked: VecDeque<Ticket>,
    /// The last block that was looked through.
    height: Height,
    last_number: u64,
}

/// Results grouped by request, oldest first, so that each request gets one frame for all of them.
struct Results<T>(BTreeMap<u64, (Arc<Request>, Indexed<T>)>);

type Indexed<T> = Vec<(u32, T)>;

impl Waiting {
    pub fn new(window: Window) -> Self {
        let (attempts, unchecked) = Default::default();
        Self { window, attempts, unchecked, height: Height::GENESIS, last_number: 0 }
    }

    /// Registers waiters while the window has room, and tells the rest "busy". That comes before
    /// any check, so no commit can fall between the two.
    pub fn register(&mut self, request: Request, transfers: Vec<(u32, Transfer)>) {
        let request = Arc::new(request);
        self.last_number += 1;
        let request_number = self.last_number;
        let mut transfers = transfers.into_iter();
        while self.window.has_room(request.client)
            && let Some((index, transfer)) = transfers.next()
        {
            let bytes = borsh::object_length(&transfer).expect("counting takes every write");
            self.window.take(request.client, bytes);
            let waiter = Waiter { request: request.clone(), request_number, index };
            let key = key_of(&transfer);
            let attempts = self.attempts.entry(key).or_insert_with(|| Vec::with_capacity(1));
            let mut compared = attempts.iter_mut().take(COMPARED_ATTEMPTS);
            if let Some(attempt) = compared.find(|attempt| attempt.transfer == transfer) {
                attempt.waiters.push(waiter);
                continue;
            }
            self.last_number += 1;
            let (ticket, waiters) = (self.last_number, vec![waiter]);
            attempts.push(Attempt { ticket, transfer, bytes, offered_at: None, waiters });
            self.unchecked.push_back(Ticket { key, number: ticket });
        }
        if transfers.len() > 0 {
            (request.reply)(Progress::Failed(
                transfers.map(|(index, _)| (index, busy())).collect(),
            ));
        }
    }

    /// The oldest attempts that need a verdict.
    pub fn take_unchecked(&mut self, most: usize) -> (Vec<Ticket>, Vec<Transfer>) {
        let tickets = std::iter::from_fn(|| self.unchecked.pop_front());
        let with_transfer = |ticket: Ticket| {
            let attempts = self.attempts.get(&ticket.key)?;
            Some((ticket, attempts[ticket.place(attempts)?].transfer.clone()))
        };
        tickets.filter_map(with_transfer).take(most).unzip()
    }

    /// Notes that an attempt is fit. Returns whether it is still wanted, and so is to be offered.
    pub fn admit(&mut self, ticket: Ticket) -> bool {
        let Some(attempts) = self.attempts.get_mut(&ticket.key) else { return false };
        let Some(place) = ticket.place(attempts) else { return false };
        attempts[place].offered_at = Some(self.height);
        true
    }

    pub fn refuse(&mut self, refusals: impl IntoIterator<Item = (Ticket, ApiError)>) {
        let mut failures = Results::new();
        for (ticket, error) in refusals {
            if let Some(attempt) = self.remove(ticket) {
                failures.add(&mut self.window, attempt.bytes, attempt.waiters, &error);
            }
        }
        failures.send(Progress::Failed);
    }

    /// Answers attempts whose references are held by the transfers at these positions of `block`.
    pub fn repeat(&mut self, block: &Committed, repeats: Vec<(Ticket, u32)>) {
        let found = repeats.into_iter();
        let found = found.filter_map(|(ticket, position)| Some((self.remove(ticket)?, position)));
        let found: Vec<_> = found.collect();
        self.answer(block, found);
    }

    /// Answers from the next committed block. Returns the transfers to offer again.
    pub fn commit(&mut self, block: &Committed) -> Vec<Transfer> {
        let missed_blocks = block.header.height != self.height.next();
        self.height = block.header.height;
        if self.attempts.is_empty() {
            return Vec::new();
        }
        let (mut found, mut rekeyed) = (Vec::new(), HashSet::new());
        for (position, (transfer, outcome)) in (0..).zip(&block.body.transfers) {
            let attempts = self.attempts.remove(&key_of(transfer));
            found.extend(attempts.into_iter().flatten().map(|attempt| (attempt, position)));
            if matches!((&transfer.order.action, outcome), (Action::Rekey { .. }, Outcome::Settled))
            {
                rekeyed.insert(transfer.order.sender);
            }
        }
        self.answer(block, found);
        self.check_again(|sender| missed_blocks || rekeyed.contains(sender));
        self.expire();
        let mut lost = Vec::new();
        for attempt in self.attempts.values_mut().flatten() {
            if attempt.offered_at.is_some_and(|at| self.height >= at + REOFFER_BLOCKS) {
                attempt.offered_at = Some(self.height);
                lost.push((attempt.ticket, attempt.transfer.clone()));
            }
        }
        // One sender's payments keep the order in which they came.
        lost.sort_unstable_by_key(|(ticket, _)| *ticket);
        lost.into_iter().map(|(_, transfer)| transfer).collect()
    }

    /// Tells the waiters of every request that `is_over` that their outcome is unknown.
    pub fn give_up(&mut self, is_over: impl Fn(&Request) -> bool, cause: &str) {
        let advice = "the transfer may still commit, so send the same bytes again";
        let error = ErrorCode::Undecided.because(format!("{cause}; {advice}"));
        self.fail(|_, waiter| is_over(&waiter.request), &error);
    }

    fn expire(&mut self) {
        let height = self.height;
        let error = ErrorCode::Expired
            .because(format!("the transfer expired with no outcome: the chain is at {height}"));
        // One that is not admitted yet may be a repeat, which gets its receipt however late.
        self.fail(
            |attempt, _| {
                attempt.offered_at.is_some() && attempt.transfer.order.last_valid <= height
            },
            &error,
        );
    }

    fn fail(&mut self, fails: impl Fn(&Attempt, &Waiter) -> bool, error: &ApiError) {
        let mut failures = Results::new();
        self.attempts.retain(|_, attempts| {
            attempts.retain_mut(|attempt| {
                let mut waiters = std::mem::take(&mut attempt.waiters);
                let failed = waiters.extract_if(.., |waiter| fails(attempt, waiter));
                failures.add(&mut self.window, attempt.bytes, failed, error);
                attempt.waiters = waiters;
                !attempt.waiters.is_empty()
            });
            !attempts.is_empty()
        });
        failures.send(Progress::Failed);
    }

    /// Voids the verdicts on the transfers of senders for whom they may have changed.
    fn check_again(&mut self, is_in_doubt: impl Fn(&AccountId) -> bool) {
        for (&key, attempts) in self.attempts.iter_mut().filter(|(key, _)| is_in_doubt(&key.0)) {
            for attempt in attempts {
                self.last_number += 1;
                (attempt.ticket, attempt.offered_at) = (self.last_number, None);
                self.unchecked.push_back(Ticket { key, number: attempt.ticket });
            }
        }
    }

    fn answer(&mut self, block: &Committed, found: Vec<(Attempt, u32)>) {
        let mut results = Results::new();
        for (attempt, position) in found {
            let (first, outcome) = &block.body.transfers[position as usize];
            let other = (*first != attempt.transfer).then(|| first.clone());
            let path = block.levels.path(position as usize);
            let inclusion = Inclusion { other, outcome: *outcome, position, path };
            results.add(&mut self.window, attempt.bytes, attempt.waiters, &inclusion);
        }
        results.send(|inclusions| {
            let (header, contents) = (block.header.clone(), block.contents);
            Progress::Committed(Box::new(Receipts { header, contents, inclusions }))
        });
    }

    fn remove(&mut self, ticket: Ticket) -> Option<Attempt> {
        let Entry::Occupied(mut attempts) = self.attempts.entry(ticket.key) else { return None };
        let place = ticket.place(attempts.get())?;
        let attempt = attempts.get_mut().remove(place);
        if attempts.get().is_empty() {
            attempts.remove();
        }
        Some(attempt)
    }
}

pub fn busy() -> ApiError {
    ErrorCode::Busy.because("the node is busy and has not taken this")
}

fn key_of(transfer: &Transfer) -> Key {
    (transfer.order.sender, transfer.order.reference)
}

impl Ticket {
    /// Numbers are handed out in rising order, so the attempts under one reference are sorted.
    fn place(self, attempts: &[Attempt]) -> Option<usize> {
        attempts.binary_search_by_key(&self.number, |attempt| attempt.ticket).ok()
    }
}

impl<T: Clone> Results<T> {
    fn new() -> Self {
        Self(BTreeMap::new())
    }

    fn add(
        &mut self,
        window: &mut Window,
        bytes: usize,
        waiters: impl IntoIterator<Item = Waiter>,
        result: &T,
    ) {
        for Waiter { request, request_number, index } in waiters {
            window.release(request.client, bytes);
            let (_, results) = self.0.entry(request_number).or_insert((request, Vec::new()));
            results.push((index, result.clone()));
        }
    }

    fn send(self, frame: impl Fn(Indexed<T>) -> Progress) {
        for (request, results) in self.0.into_values() {
            (request.reply)(frame(results));
        }
    }
}
