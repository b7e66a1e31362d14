//! The transfers that clients wait for, and the one result that each of their payments gets.

use std::cell::LazyCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyturn_api::{ApiError, ErrorCode, LogProofs};
use keyturn_chain::{Height, Order, Outcome, Reference, Transfer};
use keyturn_crypto::Rule;
use keyturn_ledger::{Admissibility, Place, Refusal};
use smallvec::SmallVec;

use super::Committed;
use super::delivery::Moment;
use super::holders::{Holders, Key};
use super::reply::{Found, Prover, Reply};
use super::shares::{Client, Places};
use super::window::Window;
use super::{Denial, Output, explain, is_opening};
use crate::credit::Load;
use crate::{OfferName, REOFFER_BLOCKS};

/// A resend is compared with only this many attempts, so that a flood of variants stays cheap.
const COMPARED_ATTEMPTS: usize = 8;

/// Names one call of a client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(u64);

/// Names one check of one attempt. A verdict on an older ticket is void.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ticket {
    attempt: AttemptId,
    check: u32,
}

/// One payment of an attempt, by its place there.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Member {
    pub(super) ticket: Ticket,
    pub(super) place: u32,
}

/// Rises with each attempt.
type AttemptId = u64;

struct Request {
    client: Client,
    deadline: Duration,
    /// Its payments that have had no result.
    open: usize,
}

#[derive(Clone, Copy)]
struct Waiter {
    request: RequestId,
    /// Where in its request the results of the attempt's payments start.
    first_index: u32,
}

/// Whether the ledger is known to have every block that was committed when an attempt's requests came.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Doubt {
    #[default]
    Unasked,
    Asked,
    Confirmed,
}

/// One signed transfer, and all who sent exactly those bytes. Attempts that share a reference are
/// judged apart, so a forged one harms no other.
struct Attempt {
    transfer: Transfer,
    /// What each waiter holds of the window.
    places: Places,
    /// The reference of each payment that has had no result.
    open: SmallVec<[Option<Reference>; 1]>,
    open_count: usize,
    check: u32,
    doubt: Doubt,
    /// The payments for which a search is under way, by place, with the check that started it.
    searches: BTreeMap<u32, u32>,
    first_offer: Option<Moment>,
    /// The last committed height when it was last offered. `None` while it needs a verdict.
    offered_at: Option<Height>,
    waiters: SmallVec<[Waiter; 1]>,
}

#[derive(Default)]
pub struct Waiting {
    pub window: Window,
    pub outputs: Vec<Output>,
    /// The attempts that were offered and have ended, since the outputs were last taken.
    pub ended: Vec<OfferName>,
    /// Those for which a confirmation has become necessary since then.
    pub doubted: Vec<Ticket>,
    requests: BTreeMap<RequestId, Request>,
    attempts: BTreeMap<AttemptId, Box<Attempt>>,
    holders: Holders,
    unchecked: VecDeque<Ticket>,
    /// The last block that was looked through.
    height: Height,
    last_number: u64,
    /// For how long the ledger holds a reference.
    window_blocks: u64,
    /// The first height whose lasting references the ledger never forgets.
    pub logs_since: Option<Height>,
}

/// Results by request, oldest first, so that each request gets one frame for all of them.
type Results<T> = BTreeMap<RequestId, Vec<(u32, T)>>;

impl Waiting {
    pub fn new(window_blocks: u64) -> Self {
        Self { window_blocks, ..Self::default() }
    }

    /// Registers waiters while the window has room, and tells the rest "busy". That comes before
    /// any check, so no commit can fall between the two. With a `refusal`, it takes nothing.
    pub fn register(
        &mut self,
        client: Client,
        deadline: Duration,
        transfers: Vec<(u32, Transfer)>,
        refusal: Option<ApiError>,
    ) -> RequestId {
        self.last_number += 1;
        let request = RequestId(self.last_number);
        let (mut transfers, mut open) = (transfers.into_iter().peekable(), 0);
        while let Some((_, next)) = transfers.peek().filter(|_| refusal.is_none()) {
            let (count, openings) = (next.order.member_count(), is_opening(next).into());
            let lasting = next.order.lasting_count();
            let places = Places { transfers: count, openings, lasting, ..Places::default() };
            let places = places.with(Load::of(next));
            let is_too_long = count > Order::MAX_MEMBERS;
            if !is_too_long && !self.window.take(client, places) {
                break;
            }
            let (first_index, transfer) = transfers.next().expect("it has just been seen");
            if is_too_long {
                let error = explain(&Refusal::TooManyPayments(count));
                self.fail(request, (first_index..).take(count), error);
            } else {
                self.attempt_at(transfer, places).waiters.push(Waiter { request, first_index });
                open += count;
            }
        }
        if transfers.len() > 0 {
            let indexes = transfers.flat_map(|(first, it)| (first..).take(it.order.member_count()));
            self.fail(request, indexes, refusal.unwrap_or_else(busy));
        }
        if open == 0 {
            self.outputs.push(Output::Finished(request));
        } else {
            self.requests.insert(request, Request { client, deadline, open });
        }
        request
    }

    /// Answers payments that were never registered.
    fn fail(&mut self, request: RequestId, indexes: impl Iterator<Item = u32>, error: ApiError) {
        let failed = Reply::Failed(indexes.map(|index| (index, error.clone())).collect());
        self.outputs.push(Output::Reply(request, failed));
    }

    /// The attempt that holds these very bytes and has had no result, or else a new one. A
    /// confirmation says nothing to a request that comes after it was asked for.
    fn attempt_at(&mut self, transfer: Transfer, places: Places) -> &mut Attempt {
        let sender = transfer.order.sender;
        let (mut same, mut compared) = (None, 0);
        self.holders.visit(Key::of(&sender, &transfer.order.reference), |(id, _)| {
            let attempt = &self.attempts[&id];
            let is_fresh =
                attempt.open_count == attempt.open.len() && attempt.doubt == Doubt::Unasked;
            (same, compared) =
                ((is_fresh && attempt.transfer == transfer).then_some(id), compared + 1);
            same.is_none() && compared < COMPARED_ATTEMPTS
        });
        let id = same.unwrap_or(self.last_number + 1);
        self.attempts.entry(id).or_insert_with(|| {
            self.last_number = id;
            let open: SmallVec<[_; 1]> = transfer.order.references().map(Some).collect();
            for (place, reference) in (0..).zip(open.iter().flatten()) {
                self.holders.add(Key::of(&sender, reference), (id, place));
            }
            self.unchecked.push_back(Ticket { attempt: id, check: 0 });
            let open_count = open.len();
            let (check, doubt, searches, first_offer, offered_at, waiters) = Default::default();
            Box::new(Attempt {
                transfer,
                places,
                open,
                open_count,
                check,
                doubt,
                searches,
                first_offer,
                offered_at,
                waiters,
            })
        })
    }

    fn current(&self, ticket: Ticket) -> Option<&Attempt> {
        self.attempts
            .get(&ticket.attempt)
            .map(Box::as_ref)
            .filter(|attempt| attempt.check == ticket.check)
    }

    /// A search may outlast many verdicts. Its result counts unless one has found the payment fit.
    pub fn takes_result(&self, Member { ticket, place }: Member) -> bool {
        self.attempts.get(&ticket.attempt).is_some_and(|attempt| {
            attempt.check == ticket.check || attempt.searches.get(&place) == Some(&ticket.check)
        })
    }

    pub fn request_of(&self, Member { ticket, place }: Member) -> Option<RequestId> {
        let attempt = self.attempts.get(&ticket.attempt)?;
        attempt.open[place as usize].and(attempt.waiters.first()).map(|waiter| waiter.request)
    }

    /// The payment, while it has had no result.
    pub fn order_of(&self, Member { ticket, place }: Member) -> Option<Order> {
        let attempt = self.attempts.get(&ticket.attempt)?;
        attempt.open[place as usize].map(|_| attempt.transfer.order.member(place as usize))
    }

    fn first_valid(&self, order: &Order) -> Height {
        order.last_valid.back(order.life_blocks(self.window_blocks)).max(Height(1))
    }

    /// Whether the log has the outcome of this payment, if it has had one.
    fn is_logged(&self, order: &Order) -> bool {
        let is_new =
            |since| order.since().has(Rule::LastingReferences) || self.first_valid(order) >= since;
        order.is_lasting(0) && self.logs_since.is_some_and(is_new)
    }

    /// Whether the payment may have had an outcome that the ledger no longer knows.
    fn may_be_forgotten(&self, order: &Order, denial: &Denial) -> bool {
        use ErrorCode::{AfterRetired, Expired, OutOfTurn, TooOld};
        match denial {
            _ if self.is_logged(order) => false,
            // Whatever denies it now, it may have had its one outcome at any earlier height.
            _ if order.details.created.is_some() => true,
            Denial::Refused(it) => matches!(it.code, Expired | OutOfTurn | AfterRetired | TooOld),
            Denial::Held(holder) => {
                self.first_valid(order) < holder.height.back(self.window_blocks)
            }
        }
    }

    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// The oldest attempts that need a verdict.
    pub fn take_unchecked(&mut self, most: usize) -> (Vec<Ticket>, Vec<Transfer>) {
        let mut unchecked = std::mem::take(&mut self.unchecked);
        let tickets = std::iter::from_fn(|| unchecked.pop_front());
        let wanted = tickets.filter_map(|it| Some((it, self.current(it)?.transfer.clone())));
        let taken = wanted.take(most).unzip();
        self.unchecked = unchecked;
        taken
    }

    /// Whether the attempt has ever been offered. `None` if the verdict on `ticket` is not wanted.
    pub fn was_offered(&self, ticket: Ticket) -> Option<bool> {
        self.current(ticket).map(|attempt| attempt.first_offer.is_some())
    }

    pub fn is_on_offer(&self, ticket: Ticket) -> bool {
        self.current(ticket).is_some_and(|attempt| attempt.offered_at.is_some())
    }

    /// Whether a denial may be given now. Every denial passes here, since the payment may have a receipt
    /// that the ledger has yet to see, or has forgotten. This asks for what rules out each.
    fn may_deny(&mut self, member: Member, denial: Denial) -> bool {
        let Member { ticket, place } = member;
        let Some(order) = self.current(ticket).and(self.order_of(member)) else { return false };
        let may_be_forgotten = self.may_be_forgotten(&order, &denial);
        let attempt = self.attempts.get_mut(&ticket.attempt).expect("it is current");
        if attempt.doubt == Doubt::Unasked {
            attempt.doubt = Doubt::Asked;
            self.doubted.push(ticket);
        }
        if attempt.doubt != Doubt::Confirmed {
            return false;
        }
        if may_be_forgotten && let Entry::Vacant(search) = attempt.searches.entry(place) {
            search.insert(ticket.check);
            self.outputs.push(Output::Search(member, order, denial));
        }
        !may_be_forgotten
    }

    /// Takes the ledger's refusals.
    pub fn deny(&mut self, mut refusals: Vec<(Member, ApiError)>) {
        refusals.retain(|(member, error)| self.may_deny(*member, Denial::Refused(error.clone())));
        self.refuse(refusals);
    }

    /// A block may have voided these tickets meanwhile, but the confirmation holds for their attempts.
    pub fn confirmed(&mut self, tickets: Vec<Ticket>, confirmation: Result<(), ApiError>) {
        let mut unconfirmed = Vec::new();
        for Ticket { attempt: id, .. } in tickets {
            let Some(attempt) = self.attempts.get_mut(&id) else { continue };
            match &confirmation {
                _ if attempt.doubt != Doubt::Asked => {}
                Ok(()) => {
                    attempt.doubt = Doubt::Confirmed;
                    self.unchecked.push_back(attempt.void_verdict(id));
                }
                Err(error) => {
                    unconfirmed.push((Ticket { attempt: id, check: attempt.check }, error.clone()))
                }
            }
        }
        self.refuse_whole(unconfirmed);
    }

    /// Notes that an attempt is fit, and is offered now.
    pub fn admit(&mut self, ticket: Ticket, verdicts: &[Admissibility], time: Duration) {
        let attempt = self.attempts.get_mut(&ticket.attempt).expect("its verdict is wanted");
        attempt.searches.retain(|place, _| verdicts[*place as usize] != Admissibility::Fit);
        attempt.offered_at = Some(self.height);
        attempt.first_offer.get_or_insert(Moment { time, height: self.height });
    }

    pub fn offer(&mut self, transfers: Vec<Transfer>, again: bool) {
        if !transfers.is_empty() {
            self.outputs.push(Output::Offer { transfers, again });
        }
    }

    /// Offers again what has waited too long. One client's payments keep the order in which they came.
    /// The client that holds least goes first, since a full block drops the end of a batch.
    /// If a backlog has only reached the offers of height `front`, later ones are queued and not
    /// lost, and copies would take the room of other transfers.
    pub fn offer_again(&mut self, front: Option<Height>) {
        let is_lost = |at| self.height >= at + REOFFER_BLOCKS && front.is_none_or(|it| at < it);
        let mut lost = Vec::new();
        for (&id, attempt) in &mut self.attempts {
            if attempt.offered_at.is_some_and(is_lost) {
                // Its sender may have used up its room in the log through other nodes.
                if attempt.places.lasting > 0 && self.logs_since.is_some() {
                    self.unchecked.push_back(Ticket { attempt: id, check: attempt.check });
                }
                attempt.offered_at = Some(self.height);
                let clients = attempt.waiters.iter().map(|it| self.requests[&it.request].client);
                let held = clients.map(|client| self.window.held_by(client).transfers).min();
                lost.push((held, attempt.transfer.clone()));
            }
        }
        lost.sort_by_key(|(held, _)| *held);
        self.offer(lost.into_iter().map(|(_, transfer)| transfer).collect(), true);
    }

    /// Hands back the attempts that are stuck, by their first offers, and says whether any was.
    pub fn hand_back(&mut self, is_stuck: impl Fn(Moment) -> bool, cause: &str) -> bool {
        let stuck: Vec<_> = (self.attempts.iter())
            .filter(|(_, it)| it.offered_at.is_some())
            .filter(|(_, it)| it.first_offer.is_some_and(&is_stuck))
            .map(|(&attempt, it)| (Ticket { attempt, check: it.check }, undecided(cause)))
            .collect();
        let has_any = !stuck.is_empty();
        self.refuse_whole(stuck);
        has_any
    }

    pub fn refuse(&mut self, refusals: impl IntoIterator<Item = (Member, ApiError)>) {
        let mut failures = Results::new();
        for (member, error) in refusals {
            if self.takes_result(member) {
                self.close(member.ticket.attempt, [(member.place, error)], &mut failures);
            }
        }
        self.send(failures, Reply::Failed);
    }

    /// Gives each open payment of these attempts the error.
    pub fn refuse_whole(&mut self, refusals: impl IntoIterator<Item = (Ticket, ApiError)>) {
        let mut members = Vec::new();
        for (ticket, error) in refusals {
            let places = self.current(ticket).into_iter().flat_map(Attempt::open_places);
            members.extend(places.map(|place| (Member { ticket, place }, error.clone())));
        }
        self.refuse(members);
    }

    /// Takes the transfers that hold these payments' references in the ledger.
    pub fn repeat(&mut self, block: &Committed, mut repeats: Vec<(Member, u32)>) {
        let (height, mut early) = (block.header.height, Vec::new());
        repeats.retain(|&(member, position)| {
            let holder = &block.body.transfers[position as usize];
            let attempt = self.attempts.get(&member.ticket.attempt);
            if attempt.is_some_and(|it| is_decided_by(&it.member(member.place), holder)) {
                return true;
            }
            if self.may_follow(member, &holder.0.order, height) {
                let cause = format!(
                    "an attempt that was rejected at height {height} holds the reference, and this \
                    long order may take effect after that"
                );
                early.push((member, ErrorCode::OutOfTurn.because(cause)));
                return false;
            }
            self.may_deny(member, Denial::Held(Place { height, position }))
        });
        self.answer(block, repeats);
        self.deny(early);
    }

    /// Whether this is a long order for the payment that was `rejected` at `height`, which outlives
    /// that hold, and which that attempt has not made void by taking its turn.
    fn may_follow(&self, member: Member, rejected: &Order, height: Height) -> bool {
        let Some(attempt) = self.attempts.get(&member.ticket.attempt) else { return false };
        let own = &attempt.transfer.order;
        own.after().is_some()
            && own.life != rejected.life
            && own.last_valid > height + self.window_blocks
            && own.member(member.place as usize).is_same_payment(rejected)
    }

    /// Answers from the next committed block. With `new_rules`, any verdict may have changed.
    /// Returns the earliest height at which this node first offered anything that the block holds.
    pub fn commit(&mut self, block: &Committed, new_rules: bool) -> Option<Height> {
        let doubts_all = new_rules || block.header.height != self.height.next();
        self.height = block.header.height;
        if self.attempts.is_empty() {
            return None;
        }
        let (listed, mut held) = (&block.body.transfers, Vec::new());
        // Nothing else is done in this loop, so that the processor waits for many look-ups at once.
        for (position, fingerprint) in (0..).zip(&block.overview.fingerprints) {
            self.holders.visit(Key(*fingerprint), |holder| {
                held.push((holder, position));
                true
            });
        }
        let (mut displaced, mut front) = (HashSet::new(), None);
        let (mut answers, mut found) = (Answers::new(block), Vec::new());
        // The members of a bulk lie side by side.
        for run in held.chunk_by(|(a, _), (b, _)| a.0 == b.0) {
            let ((id, _), _) = run[0];
            let Some(attempt) = self.attempts.get(&id) else { continue };
            for &((_, place), position) in run {
                let (own, listed) = (attempt.member(place), &listed[position as usize]);
                if (own.sender, own.reference) != (listed.0.order.sender, listed.0.order.reference)
                {
                    continue;
                }
                front = front.into_iter().chain(attempt.first_offer.map(|it| it.height)).min();
                if is_decided_by(&own, listed) {
                    found.push((place, answers.find(attempt, own, position)));
                } else {
                    displaced.insert(id);
                }
            }
            self.close(id, found.drain(..), &mut answers.results);
        }
        self.send_answers(answers);
        let changed = HashSet::<_>::from_iter(
            block.overview.rekeyed.iter().chain(&block.overview.restrained),
        );
        let height = self.height;
        let senders = block.body.transfers.iter().map(|(transfer, _)| transfer.order.sender);
        let senders = LazyCell::new(|| senders.collect::<HashSet<_>>());
        self.check_again(|id, attempt| {
            let order = &attempt.transfer.order;
            let has_expired = attempt.offered_at.is_some() && order.last_valid <= height;
            // Any other order of its sender voids a long one, which may not expire for days.
            let may_be_void = order.after().is_some() && senders.contains(&order.sender);
            doubts_all
                || has_expired
                || displaced.contains(&id)
                || may_be_void
                || (order.is_atomic() && attempt.open_count < attempt.open.len())
                || changed.contains(&order.sender)
        });
        front
    }

    /// Tells each request whose deadline is at most `until` that its outcomes are unknown.
    pub fn give_up(&mut self, until: Duration, cause: &str) {
        let is_over = |request: &Request| request.deadline <= until;
        if !self.requests.values().any(is_over) {
            return;
        }
        let error = undecided(cause);
        let (mut failures, mut unwanted) = (Results::new(), Vec::new());
        for (&id, attempt) in &mut self.attempts {
            let waiters = std::mem::take(&mut attempt.waiters).into_iter();
            let over: SmallVec<[_; 1]>;
            (over, attempt.waiters) = waiters.partition(|it| is_over(&self.requests[&it.request]));
            for Waiter { request, first_index } in over {
                self.window.release(self.requests[&request].client, attempt.places);
                let failed =
                    attempt.open_places().map(|place| (first_index + place, error.clone()));
                failures.entry(request).or_default().extend(failed);
            }
            if attempt.waiters.is_empty() {
                unwanted.extend(attempt.open_places().map(|place| (id, place)));
            }
        }
        for (id, place) in unwanted {
            self.close(id, [(place, ())], &mut Results::new());
        }
        self.send(failures, Reply::Failed);
    }

    /// Voids the verdicts that may have changed.
    fn check_again(&mut self, is_in_doubt: impl Fn(AttemptId, &Attempt) -> bool) {
        for (&id, attempt) in &mut self.attempts {
            if is_in_doubt(id, attempt) {
                self.unchecked.push_back(attempt.void_verdict(id));
            }
        }
    }

    pub fn answer(&mut self, block: &Committed, found: Vec<(Member, u32)>) {
        let mut answers = Answers::new(block);
        for (Member { ticket, place }, position) in found {
            let Some(attempt) = self.attempts.get(&ticket.attempt) else { continue };
            let found = answers.find(attempt, attempt.member(place), position);
            self.close(ticket.attempt, [(place, found)], &mut answers.results);
        }
        self.send_answers(answers);
    }

    fn send_answers(&mut self, Answers { block, results, .. }: Answers<'_>) {
        let prover = Prover::of(block);
        self.send(results, |listings| Reply::Committed(prover.clone(), listings));
    }

    /// The indexes in `proofs` are places in `members`.
    pub fn answer_from_log(&mut self, members: &[Member], proofs: LogProofs) {
        let (LogProofs { header, sender, inclusions }, mut results) = (proofs, Results::new());
        for (at, inclusion) in inclusions {
            let Member { ticket, place } = members[at as usize];
            self.close(ticket.attempt, [(place, inclusion)], &mut results);
        }
        self.send(results, |inclusions| {
            let (header, sender) = (header.clone(), sender.clone());
            Reply::Logged(Box::new(LogProofs { header, sender, inclusions }))
        });
    }

    /// Gives every waiter the results of these payments of an attempt, by their places, but for those
    /// that have had one. An attempt ends with its last payment.
    fn close<T: Clone>(
        &mut self,
        id: AttemptId,
        outcomes: impl IntoIterator<Item = (u32, T)>,
        results: &mut Results<T>,
    ) {
        let Entry::Occupied(mut entry) = self.attempts.entry(id) else { return };
        let Attempt { transfer, open, open_count, waiters, .. } = &mut **entry.get_mut();
        let mut closed = outcomes.into_iter().filter(|(place, _)| {
            let Some(reference) = open[*place as usize].take() else { return false };
            self.holders.remove(Key::of(&transfer.order.sender, &reference), (id, *place));
            *open_count -= 1;
            true
        });
        let mut give = |Waiter { request, first_index }, closed: &mut dyn Iterator<Item = _>| {
            let mut indexed = closed.map(|(place, it)| (first_index + place, it)).peekable();
            if indexed.peek().is_some() {
                results.entry(request).or_default().extend(indexed);
            }
        };
        if let [only] = waiters[..] {
            give(only, &mut closed);
        } else {
            let closed = Vec::from_iter(closed);
            waiters.iter().for_each(|waiter| give(*waiter, &mut closed.iter().cloned()));
        }
        if *open_count > 0 {
            return;
        }
        let attempt = entry.remove();
        for waiter in &attempt.waiters {
            self.window.release(self.requests[&waiter.request].client, attempt.places);
        }
        let (Order { sender, reference, .. }, mut has_rival) = (&attempt.transfer.order, false);
        self.holders.visit(Key::of(sender, reference), |_| {
            has_rival = true;
            false
        });
        if attempt.first_offer.is_some() && !has_rival {
            self.ended.push(OfferName::of(&attempt.transfer));
        }
    }

    fn send<T>(&mut self, results: Results<T>, frame: impl Fn(Vec<(u32, T)>) -> Reply) {
        for (id, results) in results {
            let request = self.requests.get_mut(&id).expect("a request outlives its waiters");
            request.open -= results.len();
            self.outputs.push(Output::Reply(id, frame(results)));
            if request.open == 0 {
                self.requests.remove(&id);
                self.outputs.push(Output::Finished(id));
            }
        }
    }
}

/// The results that one block gives.
struct Answers<'a> {
    block: &'a Committed,
    results: Results<Found>,
    /// The transfers that they quote, by position.
    others: BTreeMap<u32, Arc<Transfer>>,
}

impl<'a> Answers<'a> {
    fn new(block: &'a Committed) -> Self {
        Self { block, results: Results::new(), others: BTreeMap::new() }
    }

    /// The result of the `member` of a `submitted` transfer whose reference is held at `position`.
    fn find(&mut self, submitted: &Attempt, member: Order, position: u32) -> Found {
        let (listed, outcome) = &self.block.body.transfers[position as usize];
        let is_own = match self.block.contents.witnesses {
            None => *listed == submitted.transfer,
            Some(_) => *listed == Transfer::bare(member),
        };
        let shared =
            || self.others.entry(position).or_insert_with(|| Arc::new(listed.clone())).clone();
        let other = (!is_own).then(shared);
        let was_open = submitted.first_offer.is_some_and(|it| it.height < self.block.header.height);
        Found { other, outcome: *outcome, position, is_new: is_own && was_open }
    }
}

/// Whether that is this very order, has paid it, or has its creation time. No other block can then have
/// a better answer.
fn is_decided_by(own: &Order, (listed, outcome): &(Transfer, Outcome)) -> bool {
    let listed = &listed.order;
    let is_same_attempt = (own.last_valid, &own.life) == (listed.last_valid, &listed.life);
    (own.details.created.is_some() && own.details.created == listed.details.created)
        || (own.is_same_payment(listed) && (is_same_attempt || !outcome.is_rejected()))
}

impl Attempt {
    fn member(&self, place: u32) -> Order {
        self.transfer.order.member(place as usize)
    }

    /// Returns the ticket for its next verdict.
    fn void_verdict(&mut self, id: AttemptId) -> Ticket {
        (self.check, self.offered_at) = (self.check + 1, None);
        Ticket { attempt: id, check: self.check }
    }

    fn open_places(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.open).filter_map(|(place, open)| open.map(|_| place))
    }
}

fn undecided(cause: &str) -> ApiError {
    let advice = "the transfer may still commit, so send the same bytes again";
    ErrorCode::Undecided.because(format!("{cause}; {advice}"))
}

pub fn busy() -> ApiError {
    ErrorCode::Busy.because("the node is busy and has not taken this")
}
