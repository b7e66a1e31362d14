//! What a run signs and sends, and what it makes of the answers.

use std::collections::{BTreeMap, HashSet};

use keyturn_api::ErrorCode;
use keyturn_chain::{Height, Life, Order, Reference};
use keyturn_crypto::Rule;

use super::judging::Evidence;
use super::{Check, ClaimStage, Coverage, Doubt, Goal, Run, SignedOrder, State, View, Wait};
use crate::record::Sent;
use crate::{Dating, Error, Paid, Payment, Record};

/// Orders to send. Each of their members gets an [`Ending`].
#[derive(Debug)]
pub(in crate::pay) struct Attempt {
    pub members: Vec<Member>,
    pub signing: Signing,
    /// When no node may get it any more, in milliseconds since 1970.
    pub give_up_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy)]
pub(in crate::pay) struct Member {
    pub place: usize,
    /// The reference that it claims for the payment. `None` for the payment itself.
    pub claim: Option<Reference>,
}

#[derive(Debug, Clone, Copy)]
pub(in crate::pay) enum Signing {
    Bulks {
        last_valid: Height,
    },
    Atomic {
        last_valid: Height,
    },
    /// It is the signed order with this number.
    Given(usize),
}

/// The last word on one member of an attempt.
#[derive(Debug, Clone)]
pub(in crate::pay) enum Ending {
    /// The receipt of this payment, from any attempt at it.
    Committed(Record),
    /// The receipt of another order under its reference.
    Rival(Record, Box<Order>),
    /// The log's entry under its reference.
    Logged(Sent),
    /// The nodes' word, which proves nothing.
    Refused(Error),
    /// It was given up, or needs other keys.
    Lapsed,
}

#[derive(Default)]
pub(super) struct Sending {
    /// The last valid heights of what this run has sent, which tell its attempts from others.
    sent_until: HashSet<Height>,
    has_begun: bool,
    /// How many payments are under way, and how many claims.
    payments: usize,
    claims: usize,
    /// By place, the claims that have ended and are not weighed yet.
    ended_claims: BTreeMap<usize, (Reference, Ending)>,
    /// How many of the signed orders it has dealt with. It goes back to one that was given up.
    given: usize,
    /// Whether the checks have been made again since its last attempt.
    pub is_rechecked: bool,
}

/// How many runs can sign different orders at one height.
pub(in crate::pay) fn slots(window: u64) -> u64 {
    window / 16 + 1
}

impl Member {
    pub fn payment(self, sender: keyturn_chain::AccountId, payments: &[Payment]) -> Payment {
        self.claim.map_or_else(|| payments[self.place].clone(), |it| Payment::claim(sender, it))
    }
}

impl Run<'_> {
    pub(super) fn is_sending(&self) -> bool {
        self.sending.payments + self.sending.claims > 0
    }

    /// The shell calls it whenever it has room for more.
    pub fn next_attempt(&mut self, view: &View) -> Option<Attempt> {
        // A list keeps its order, and sends nothing if any of its checks fails.
        let may_begin = self.is_shared() || self.sending.has_begun || self.is_quiet();
        if self.failure.is_some() || !may_begin {
            return None;
        }
        let attempt = match &self.setup.goal {
            Goal::LookUp { .. } => None,
            Goal::Submit { .. } => self.next_given(view),
            Goal::Whole if !self.is_quiet() || self.is_sending() => None,
            Goal::Whole if self.open < self.states.len() => self.part_the_whole(),
            _ => self.next_signed(view),
        }?;
        (self.sending.has_begun, self.sending.is_rechecked) = (true, false);
        Some(attempt)
    }

    fn next_signed(&mut self, view: &View) -> Option<Attempt> {
        let window = self.setup.window;
        let oldest = self.marks[*self.ready.front()?].checked;
        // New attempts need most of a window to live in, and so a newer proof that a reference is unused.
        if self.is_dated() && view.height.since(oldest) > window / 4 && !self.sending.is_rechecked {
            let ready = std::mem::take(&mut self.ready);
            ready.into_iter().for_each(|place| self.set(place, State::Waiting(Wait::Sender)));
            return None;
        }
        let (mut members, mut deferred) = (Vec::new(), Vec::new());
        let (mut references, mut timely) = (HashSet::new(), Height(u64::MAX));
        while members.len() < Order::MAX_MEMBERS
            && let Some(place) = self.ready.pop_front()
        {
            let claim =
                self.claim(place).filter(|_| matches!(self.states[place], State::Claimable));
            let last = match self.deadline(place, view).filter(|_| claim.is_none()) {
                Some(deadline) => last_height_before(deadline, view),
                None => Some(Height(u64::MAX)),
            };
            // A claim may have the reference of another caller's payment.
            let reference = claim.unwrap_or(self.payments[place].reference());
            match last {
                None => self.refuse(place, Error::Late),
                Some(_) if self.is_shared() && !references.insert(reference) => {
                    deferred.push(place)
                }
                Some(last) => {
                    timely = timely.min(last);
                    members.push(Member { place, claim });
                }
            }
        }
        self.ready.extend(deferred);
        if matches!(self.setup.goal, Goal::Whole) {
            if members.len() < self.states.len() {
                self.ready.extend(members.iter().map(|it| it.place));
                return self.part_the_whole();
            }
            // They come back in any order, and theirs is a part of their terms.
            members.sort_unstable_by_key(|it| it.place);
        }
        let checked = members.iter().map(|it| self.marks[it.place].checked).min()?;
        let latest = match self.is_dated() {
            // It must not outlive the chain's hold on an order that the check has missed
            // (journal/bugs/dated-retry-outlives-the-hold.md).
            true => checked + (window - window / 4),
            false => view.height + (window - window / 8),
        };
        let slots = slots(window);
        let last_valid = latest.back((latest.0 + slots - self.setup.slot) % slots).min(timely);
        members.iter().for_each(|&member| self.note_sending(member, last_valid));
        let signing = match (&self.setup.goal, members.len()) {
            (Goal::Whole, _) | (Goal::Share { joins: true }, 2..) => Signing::Atomic { last_valid },
            _ => Signing::Bulks { last_valid },
        };
        let unclaimed = members.iter().filter(|it| it.claim.is_none());
        let give_up_ms = unclaimed.filter_map(|it| self.deadline(it.place, view)).min();
        Some(Attempt { members, signing, give_up_ms })
    }

    /// The deadline that the run must keep to. From protocol version 7 the chain does that, and the rejection
    /// of a late order is its outcome. Before, an order names only its last height, so in a halt it outlives
    /// its time (journal/bugs/transaction-settles-after-its-reject-time.md).
    fn deadline(&self, place: usize, view: &View) -> Option<u64> {
        let payment = &self.payments[place];
        payment.deadline.filter(|_| payment.is_timed() && !view.version.has(Rule::CreditTransfers))
    }

    fn note_sending(&mut self, Member { place, claim }: Member, last_valid: Height) {
        if claim.is_some() {
            self.sending.claims += 1;
            self.marks[place].claim = ClaimStage::Sent;
            return self.check_after(place, Check::Claim);
        }
        self.sending.payments += 1;
        self.sending.sent_until.insert(last_valid);
        self.marks[place].was_sent = true;
        self.set(place, State::Sent { last_valid });
    }

    /// Some members of the atomic bulk have ended, so the others cannot be signed.
    fn part_the_whole(&mut self) -> Option<Attempt> {
        let is_dated = self.payments.iter().any(|it| it.details.created.is_some());
        for place in std::mem::take(&mut self.ready) {
            match is_dated {
                // The state at hand may be from before another gateway paid it.
                true => self.doubt(place, Doubt::Apart),
                false => self.refuse(place, Error::Repeats),
            }
        }
        None
    }

    /// The next signed order that may be sent. Its bytes are out, so a payment is called expired or void only on
    /// a proof (journal/bugs/live-draft-called-void.md).
    fn next_given(&mut self, view: &View) -> Option<Attempt> {
        self.sending.has_begun = true;
        loop {
            let Goal::Submit { orders, .. } = &self.setup.goal else { return None };
            let (number, order) = (self.sending.given, orders.get(self.sending.given)?.clone());
            let age = self.age_of_check(&order, view);
            if let Some(age) = age {
                // A slow check that has just ended is taken, unless it has used half of its life.
                let parts = if self.sending.is_rechecked { 2 } else { 4 };
                if age > self.setup.window / parts {
                    self.recheck_cleared();
                }
                if order.places.clone().any(|place| self.is_being_checked(place)) {
                    return None;
                }
            }
            self.sending.given += 1;
            let (last_valid, would_repeat) = (order.last_valid, self.would_repeat(&order));
            let (mut members, mut is_due) = (Vec::new(), false);
            for place in order.places.clone() {
                let (member, absence) =
                    (Member { place, claim: None }, self.absence(place, Coverage::Lives));
                match order.life {
                    _ if !matches!(self.states[place], State::Cleared) => {}
                    _ if absence.is_some_and(|it| it.through() >= last_valid) => {
                        self.refuse(place, Error::Expired { last_valid });
                    }
                    _ if would_repeat => self.refuse(place, Error::Repeats),
                    Life::After(_) => self.doubt(place, Doubt::Void),
                    // Sending it could only fetch its receipt, and would wait for that without end.
                    _ if last_valid <= self.setup.began => {
                        self.doubt(place, Doubt::Lapsed { last_valid, was_sent: false });
                    }
                    _ => {
                        is_due = true;
                        self.note_sending(member, last_valid);
                    }
                }
                members.push(member);
            }
            if is_due {
                // No node may get it once the chain can have let go of an order that the check has missed.
                let window = self.setup.window;
                let blocks = |age: u64| (window / 2).saturating_sub(age) + window / 4;
                let give_up_ms = age.map(|it| view.now_ms + blocks(it) * view.block_ms);
                return Some(Attempt { members, signing: Signing::Given(number), give_up_ms });
            }
        }
    }

    /// The age in blocks of the check of the references of `order`, if it is dated and its unsent members
    /// could outlive that check (journal/bugs/waiting-dated-draft-paid-twice.md).
    fn age_of_check(&self, order: &SignedOrder, view: &View) -> Option<u64> {
        let is_open = |&place: &usize| {
            let is_unsent =
                matches!(self.states[place], State::Cleared) || self.is_being_checked(place);
            is_unsent && self.is_dated() && self.can_be_redated(place)
        };
        let marks = || order.places.clone().filter(is_open).map(|it| &self.marks[it]);
        let checked = marks().map(|it| it.checked).min()?;
        let can_outlive = order.last_valid > checked + (self.setup.window - self.setup.window / 4);
        marks().map(|it| it.age_of_check(view)).max().filter(|_| can_outlive)
    }

    fn is_being_checked(&self, place: usize) -> bool {
        matches!(self.states[place], State::Waiting(_) | State::Seen(_) | State::Doubted(_))
    }

    fn recheck_cleared(&mut self) {
        for place in 0..self.states.len() {
            if matches!(self.states[place], State::Cleared) {
                self.set(place, State::Waiting(Wait::Sender));
            }
        }
    }

    /// Whether a member of `order` has an outcome that does not hold its reference for the order's whole
    /// life, or may have been paid with another creation time.
    fn would_repeat(&self, order: &SignedOrder) -> bool {
        order.places.clone().any(|place| match self.result(place) {
            _ if self.marks[place].is_under_former => true,
            Some(Paid::Refused(cause)) => !cause.is_proved_end(),
            Some(Paid::Before(Record { height, .. }) | Paid::Conflict(Record { height, .. })) => {
                let is_outlived =
                    order.life.is_long() || *height + self.setup.window < order.last_valid;
                !self.is_logged(*height) && is_outlived
            }
            _ => false,
        })
    }

    /// Says that the block at `height` was heard of before the run began.
    pub fn began_after(&mut self, height: Height) {
        self.setup.began = self.setup.began.max(height);
    }

    /// The outcome `record` of the payment at `place`. A node answers a repeat with the first receipt, so this
    /// run made the payment only if that is of its own attempt.
    pub(super) fn own(&self, place: usize, record: Record) -> Paid {
        let is_own =
            self.marks[place].was_sent && self.sending.sent_until.contains(&record.id.last_valid());
        if is_own && self.setup.began < record.height {
            Paid::Now(record)
        } else {
            Paid::Before(record)
        }
    }

    pub fn end_attempt(&mut self, Member { place, claim }: Member, ending: Ending) {
        match (claim, &self.states[place]) {
            (Some(reference), _) => self.end_claim(place, reference, ending),
            (None, &State::Sent { last_valid }) => {
                self.sending.payments -= 1;
                self.end_payment(place, last_valid, ending);
            }
            // A signed order also has the members that had ended.
            (None, _) => {}
        }
    }

    fn end_claim(&mut self, place: usize, reference: Reference, ending: Ending) {
        self.sending.ended_claims.insert(place, (reference, ending));
        self.sending.claims -= 1;
        if self.sending.claims == 0 {
            let places = Vec::from_iter(self.sending.ended_claims.keys().copied());
            places.into_iter().for_each(|place| self.weigh_claim(place));
        }
    }

    /// Does nothing unless the payment at `place` waits only for its claim, and no claim is under way. So
    /// payments go on together, and share a signature again.
    pub(super) fn weigh_claim(&mut self, place: usize) {
        if self.sending.claims > 0 || !matches!(self.states[place], State::Claiming) {
            return;
        }
        let Some((reference, ending)) = self.sending.ended_claims.remove(&place) else { return };
        let seen = |record| Evidence::after(Check::Claim, vec![Sent { reference, record }.into()]);
        self.marks[place].claim = ClaimStage::Weighed;
        match ending {
            Ending::Committed(_) => self.check_after(place, Check::Claimed),
            Ending::Logged(sent) if sent.is_claim(self.sender.id()) => {
                self.check_after(place, Check::Claimed)
            }
            Ending::Rival(first, order) if order.details.created.is_some() => {
                let created = Some(Dating::of(order.details.created));
                let (used, last_valid) = (first.height, first.height + self.setup.window);
                self.refuse(place, Error::Reused { used, last_valid, first, created });
            }
            Ending::Rival(record, _) | Ending::Logged(Sent { record, .. }) => {
                self.weigh(place, seen(record));
            }
            Ending::Refused(cause) if !self.is_outdated(&cause) => self.refuse(place, cause),
            Ending::Refused(_) | Ending::Lapsed => {
                self.marks[place].claim = ClaimStage::Unsent;
                self.lapse(place);
            }
        }
    }

    fn end_payment(&mut self, place: usize, last_valid: Height, ending: Ending) {
        let (payment, is_given) =
            (&self.payments[place], matches!(self.setup.goal, Goal::Submit { .. }));
        let seen = |sent: Sent| Evidence::after(Check::Spellings, vec![sent.into()]);
        match ending {
            Ending::Committed(record) => self.end(place, self.own(place, record)),
            // The chain takes a payment with another creation time once the rival's hold has lapsed.
            Ending::Rival(first, order)
                if !payment.is_made_by(&order)
                    && (order.details.created != payment.details.created
                        || !self.is_logged(first.height)) =>
            {
                let other = order.details.created;
                let created = (other != payment.details.created).then(|| Dating::of(other));
                self.refuse(
                    place,
                    Error::Reused { used: first.height, last_valid, first, created },
                );
            }
            Ending::Rival(record, order) => {
                self.orders.insert(record.id, Ok(*order));
                self.weigh(place, seen(Sent { reference: payment.reference(), record }));
            }
            Ending::Logged(sent) => self.weigh(place, seen(sent)),
            Ending::Refused(cause)
                if cause.api_code() == Some(ErrorCode::NoRoomForHold)
                    && payment.deadline.is_some()
                    && !is_given =>
            {
                self.set(place, State::Waiting(Wait::Room));
            }
            Ending::Refused(cause) if !self.is_outdated(&cause) => self.refuse_sent(place, cause),
            Ending::Lapsed if is_given && self.is_dated() && self.can_be_redated(place) => {
                let Goal::Submit { orders, .. } = &self.setup.goal else { panic!("it is given") };
                let number = orders.partition_point(|it| it.places.end <= place);
                self.sending.given = self.sending.given.min(number);
                self.lapse(place);
            }
            _ if is_given => self.doubt(place, Doubt::Lapsed { last_valid, was_sent: true }),
            Ending::Refused(_) | Ending::Lapsed => self.lapse(place),
        }
    }

    fn refuse_sent(&mut self, place: usize, cause: Error) {
        // The floor can part a dated list, and the members above it may have had an outcome too.
        let is_for_another = cause.api_code() == Some(ErrorCode::BrokenBulk);
        match matches!(self.setup.goal, Goal::Whole) && self.is_dated() && is_for_another {
            true => self.doubt(place, Doubt::Apart),
            false => self.refuse(place, cause),
        }
    }

    /// Whether `cause` says only that the signature is of no use at present.
    fn is_outdated(&self, cause: &Error) -> bool {
        match cause.api_code() {
            // A bulk is stale if another member has failed. That has its answer, and is left out of the next.
            Some(ErrorCode::Expired | ErrorCode::Stale | ErrorCode::TooOld) => true,
            // In a dated account, a new signature would get the same answer for a whole window.
            Some(ErrorCode::OutOfTurn | ErrorCode::AfterRetired | ErrorCode::Pruned) => {
                !self.is_dated()
            }
            _ => false,
        }
    }

    /// Has the payment at `place` signed again, once a dated account's checks have been made again.
    pub(super) fn lapse(&mut self, place: usize) {
        match self.is_dated() {
            true => self.set(place, State::Waiting(Wait::Sender)),
            false => self.check_from(place, Check::Floor),
        }
    }
}

/// The last height that can come by `deadline`, unless none can.
fn last_height_before(deadline: u64, view: &View) -> Option<Height> {
    let blocks = deadline.saturating_sub(view.time_ms) / view.block_ms;
    (blocks > 0 && deadline > view.now_ms).then(|| view.height + blocks)
}
